package chain

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"

	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/ledger/states"
)

func corrupt(dir string, cause error) error {
	return fmt.Errorf("the chain in %s is unreadable (%w): move the folder away, and the node will catch up from the validators", dir, cause)
}

func create(path string, cfg Config, genesis *types.Block) error {
	drafts, _ := filepath.Glob(path + ".draft-*") // left by a crash during an earlier attempt
	for _, draft := range drafts {
		if err := os.RemoveAll(draft); err != nil {
			return err
		}
	}
	return statedir.Clone(cfg.GenesisDir, path, func(db ethdb.Database) error {
		hash := genesis.Hash()
		rawdb.WriteBlock(db, genesis)
		rawdb.WriteReceipts(db, hash, 0, nil)
		rawdb.WriteCanonicalHash(db, hash, 0)
		rawdb.WriteHeadBlockHash(db, hash)
		rawdb.WriteHeadFastBlockHash(db, hash)
		rawdb.WriteHeadHeaderHash(db, hash)
		rawdb.WriteChainConfig(db, hash, cfg.rules())
		rawdb.WriteTxIndexTail(db, 0) // or receipts would answer "indexing in progress" until block 1
		rawdb.WritePersistentStateID(db, 0)
		return nil
	})
}

func resume(path string, cfg Config, genesis *types.Block) error {
	stored, err := storedGenesis(path)
	if err != nil {
		return corrupt(cfg.DataDir, err)
	}
	if stored != genesis.Hash() {
		return fmt.Errorf("%s holds another ledger: its block 0 is %s, but genesis_dir and [chain] give %s; "+
			"put the config back, or use an empty data_dir", cfg.DataDir, stored, genesis.Hash())
	}
	if err := recoverState(path, cfg.CacheMiB); err != nil {
		return corrupt(cfg.DataDir, err)
	}
	return nil
}

// storedGenesis opens the database read-only, since go-ethereum would "repair" a damaged one by resetting it.
func storedGenesis(path string) (hash common.Hash, err error) {
	defer func() {
		if cause := recover(); cause != nil { // pebble panics on some kinds of damage
			err = fmt.Errorf("%v", cause)
		}
	}()
	store, err := pebble.New(path, 0, 0, "", true)
	if err != nil {
		return hash, err
	}
	defer store.Close()
	db := rawdb.NewDatabase(store)
	head := rawdb.ReadHeadBlock(db)
	if head == nil {
		return hash, errors.New("its head block is missing")
	}
	if crypto.Keccak256Hash(rawdb.ReadAccountTrieNode(db, nil)) != rawdb.ReadSnapshotRoot(db) {
		return hash, errors.New("its state is missing")
	}
	return rawdb.ReadCanonicalHash(db, 0), nil
}

// recoverState writes the head's state, which was in memory when the node stopped. go-ethereum would instead go back to
// the state on disk, or to block 0 if that state is an orphan's.
func recoverState(path string, cacheMiB int) error {
	store, err := pebble.New(path, cacheMiB, databaseHandles, "", false)
	if err != nil {
		return err
	}
	err = states.Recover(store, rawdb.ReadHeadBlock(rawdb.NewDatabase(store)).Root())
	rawdb.WritePersistentStateID(store, 0) // so that go-ethereum expects no history of it
	return errors.Join(err, store.Close())
}
