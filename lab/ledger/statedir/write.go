package statedir

import (
	"bytes"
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
	"github.com/holiman/uint256"
)

// systemContracts are what Prague's rules call in every block.
var systemContracts = types.GenesisAlloc{
	params.BeaconRootsAddress:        {Nonce: 1, Code: params.BeaconRootsCode},
	params.HistoryStorageAddress:     {Nonce: 1, Code: params.HistoryStorageCode},
	params.WithdrawalQueueAddress:    {Nonce: 1, Code: params.WithdrawalQueueCode},
	params.ConsolidationQueueAddress: {Nonce: 1, Code: params.ConsolidationQueueCode},
}

// Write creates the folder dir from accounts, which come in any order and once each, and returns the
// state root. It adds the system contracts. For a map of accounts, pass maps.All(alloc).
func Write(dir string, accounts iter.Seq2[common.Address, types.Account]) (common.Hash, error) {
	return create("", dir, func(db ethdb.Database) (common.Hash, error) {
		b := builder{db: db}
		for address, account := range systemContracts {
			if err := b.add(address, account); err != nil {
				return common.Hash{}, err
			}
		}
		for address, account := range accounts {
			if err := b.add(address, account); err != nil {
				return common.Hash{}, fmt.Errorf("account %s: %w", address, err)
			}
		}
		root, err := b.hashTrie(b.accounts)
		if err != nil {
			return common.Hash{}, fmt.Errorf("an account is given twice: %w", err)
		}
		return root, b.flush()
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
		tries := triedb.NewDatabase(db, triedb.HashDefaults)
		defer tries.Close()
		world, err := state.New(baseRoot, state.NewDatabase(tries, nil))
		if err != nil {
			return common.Hash{}, err
		}
		for address, change := range changes {
			overwrite(world, address, change)
		}
		root, err := world.Commit(params.Rules{}, 0)
		if err != nil {
			return common.Hash{}, err
		}
		return root, tries.Commit(root, false)
	})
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

// pair is a leaf of a trie, or a node of one.
type pair struct {
	key   common.Hash
	value []byte
}

func sortByKey(pairs []pair) {
	slices.SortFunc(pairs, func(a, b pair) int { return a.key.Cmp(b.key) })
}

// builder hashes tries bottom-up, which takes a fraction of the memory of inserting into them.
type builder struct {
	db       ethdb.Database
	accounts []pair
	nodes    []pair
}

func (b *builder) add(address common.Address, account types.Account) (err error) {
	leaf := types.NewEmptyStateAccount()
	leaf.Nonce = account.Nonce
	if account.Balance != nil {
		leaf.Balance = uint256.MustFromBig(account.Balance)
	}
	if len(account.Code) > 0 {
		hash := crypto.Keccak256Hash(account.Code)
		rawdb.WriteCode(b.db, hash, account.Code)
		leaf.CodeHash = hash[:]
	}
	if len(account.Storage) > 0 {
		if leaf.Root, err = b.hashStorage(account.Storage); err != nil {
			return err
		}
	}
	value, err := rlp.EncodeToBytes(leaf)
	b.accounts = append(b.accounts, pair{crypto.Keccak256Hash(address[:]), value})
	return err
}

func (b *builder) hashStorage(storage map[common.Hash]common.Hash) (common.Hash, error) {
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
	return b.hashTrie(leaves)
}

func (b *builder) hashTrie(leaves []pair) (common.Hash, error) {
	sortByKey(leaves)
	stack := trie.NewStackTrie(func(_ []byte, hash common.Hash, node []byte) {
		b.nodes = append(b.nodes, pair{hash, bytes.Clone(node)})
	})
	for i := range leaves {
		if err := stack.Update(leaves[i].key[:], leaves[i].value); err != nil {
			return common.Hash{}, err
		}
	}
	return stack.Hash(), nil
}

// flush writes the nodes in key order, so that the database's tables do not overlap.
func (b *builder) flush() error {
	sortByKey(b.nodes)
	batch := b.db.NewBatch()
	for _, node := range b.nodes {
		rawdb.WriteLegacyTrieNode(batch, node.key, node.value)
		if batch.ValueSize() >= ethdb.IdealBatchSize {
			if err := batch.Write(); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	if err := batch.Write(); err != nil {
		return err
	}
	// Compacting now saves every clone from doing it, each into files of its own.
	return b.db.Compact(nil, nil)
}
