package statedir

import (
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"
	"github.com/holiman/uint256"

	"trestle.example/trestle/lab/ledger/states"
)

// SystemContracts are what the rules, up to Amsterdam's, call in every block.
var SystemContracts = types.GenesisAlloc{
	params.BeaconRootsAddress:        {Nonce: 1, Code: params.BeaconRootsCode},
	params.HistoryStorageAddress:     {Nonce: 1, Code: params.HistoryStorageCode},
	params.WithdrawalQueueAddress:    {Nonce: 1, Code: params.WithdrawalQueueCode},
	params.ConsolidationQueueAddress: {Nonce: 1, Code: params.ConsolidationQueueCode},
	params.BuilderDepositAddress:     {Nonce: 1, Code: params.BuilderDepositCode},
	params.BuilderExitAddress:        {Nonce: 1, Code: params.BuilderExitCode},
}

// Write creates the folder dir from accounts, which come in any order and once each, and returns the
// state root. It adds the system contracts. For a map of accounts, pass maps.All(alloc).
func Write(dir string, accounts iter.Seq2[common.Address, types.Account]) (common.Hash, error) {
	return create("", dir, func(db ethdb.Database) (common.Hash, error) {
		b := builder{batch: db.NewBatch()}
		for address, account := range SystemContracts {
			if err := b.add(address, account); err != nil {
				return common.Hash{}, err
			}
		}
		for address, account := range accounts {
			if err := b.add(address, account); err != nil {
				return common.Hash{}, fmt.Errorf("account %s: %w", address, err)
			}
		}
		root, err := b.hashTrie(common.Hash{}, b.accounts)
		if err != nil {
			return common.Hash{}, fmt.Errorf("an account is given twice: %w", err)
		}
		return root, b.finish(db, root)
	})
}

// Extend creates the folder dir from base with a few changes, in time that does not depend on base's size.
// A nil balance or code, a zero nonce, and storage that is not named all keep what base has.
func Extend(base, dir string, changes types.GenesisAlloc) (common.Hash, error) {
	baseRoot, err := Root(base)
	if err != nil {
		return common.Hash{}, err
	}
	return create(base, dir, func(db ethdb.Database) (common.Hash, error) {
		tries := states.Tries(db)
		root, err := extend(tries, baseRoot, changes)
		return root, errors.Join(err, tries.Close())
	})
}

func extend(tries *triedb.Database, base common.Hash, changes types.GenesisAlloc) (common.Hash, error) {
	world, err := state.New(base, state.NewDatabase(tries, nil))
	if err != nil {
		return common.Hash{}, err
	}
	for address, change := range changes {
		overwrite(world, address, change)
	}
	root, err := world.Commit(params.Rules{}, 0)
	if err != nil || root == base {
		return root, err
	}
	return root, tries.Commit(root, false)
}

func overwrite(world *state.StateDB, address common.Address, change types.Account) {
	if change.Balance != nil {
		world.SetBalance(address, uint256.MustFromBig(change.Balance), tracing.BalanceIncreaseGenesisBalance)
	}
	if change.Code != nil {
		world.SetCode(address, change.Code, tracing.CodeChangeGenesis)
	}
	if change.Nonce != 0 {
		world.SetNonce(address, change.Nonce, tracing.NonceChangeGenesis)
	}
	for key, value := range change.Storage {
		world.SetState(address, key, value)
	}
}

// pair is a leaf of a trie.
type pair struct {
	key   common.Hash
	value []byte
}

// builder hashes tries bottom-up, which takes a fraction of the memory of inserting into them.
type builder struct {
	batch    ethdb.Batch
	accounts []pair
}

func (b *builder) add(address common.Address, account types.Account) (err error) {
	owner, leaf := crypto.Keccak256Hash(address[:]), types.NewEmptyStateAccount()
	leaf.Nonce = account.Nonce
	if account.Balance != nil {
		leaf.Balance = uint256.MustFromBig(account.Balance)
	}
	if len(account.Code) > 0 {
		hash := crypto.Keccak256Hash(account.Code)
		rawdb.WriteCode(b.batch, hash, account.Code)
		leaf.CodeHash = hash[:]
	}
	if len(account.Storage) > 0 {
		if leaf.Root, err = b.hashStorage(owner, account.Storage); err != nil {
			return err
		}
	}
	value, err := rlp.EncodeToBytes(leaf)
	b.accounts = append(b.accounts, pair{owner, value})
	return err
}

func (b *builder) hashStorage(owner common.Hash, storage map[common.Hash]common.Hash) (common.Hash, error) {
	leaves := make([]pair, 0, len(storage))
	for slot, word := range storage {
		if word == (common.Hash{}) {
			continue
		}
		value, err := rlp.EncodeToBytes(new(big.Int).SetBytes(word[:]))
		if err != nil {
			return common.Hash{}, err
		}
		leaves = append(leaves, pair{crypto.Keccak256Hash(slot[:]), value})
	}
	return b.hashTrie(owner, leaves)
}

// hashTrie writes a trie's nodes, and then its leaves again as flat state. The owner of the accounts' trie is zero.
// Both come nearly in key order, so that the database's tables hardly overlap.
func (b *builder) hashTrie(owner common.Hash, leaves []pair) (common.Hash, error) {
	slices.SortFunc(leaves, func(a, b pair) int { return a.key.Cmp(b.key) })
	stack := trie.NewStackTrie(func(path []byte, hash common.Hash, node []byte) {
		rawdb.WriteTrieNode(b.batch, owner, path, hash, node, rawdb.PathScheme)
	})
	for _, leaf := range leaves {
		if err := errors.Join(stack.Update(leaf.key[:], leaf.value), b.spill()); err != nil {
			return common.Hash{}, err
		}
	}
	root := stack.Hash()
	for _, leaf := range leaves {
		if err := errors.Join(b.writeFlat(owner, leaf), b.spill()); err != nil {
			return common.Hash{}, err
		}
	}
	return root, nil
}

func (b *builder) writeFlat(owner common.Hash, leaf pair) error {
	if owner != (common.Hash{}) {
		rawdb.WriteStorageSnapshot(b.batch, owner, leaf.key, leaf.value)
		return nil
	}
	account, err := types.FullAccount(leaf.value)
	if err == nil {
		rawdb.WriteAccountSnapshot(b.batch, leaf.key, types.SlimAccountRLP(*account))
	}
	return err
}

// spill writes the batch once it is full.
func (b *builder) spill() error {
	if b.batch.ValueSize() < ethdb.IdealBatchSize {
		return nil
	}
	defer b.batch.Reset()
	return b.batch.Write()
}

// finish marks the flat state as complete, and compacts. Otherwise every clone would do both, each into files of its own.
func (b *builder) finish(db ethdb.Database, root common.Hash) error {
	if err := b.batch.Write(); err != nil {
		return err
	}
	config := *pathdb.Defaults
	config.SnapshotNoBuild = true
	tries := pathdb.New(db, &config, false)
	return errors.Join(tries.AdoptSyncedState(root), tries.Close(), db.Compact(nil, nil))
}
