package main

import (
	"context"
	"math/big"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/scenario"
)

const users = `
duration = "35m"
[users]
count = 2_000_000
hot = 20
hot_share = 0.3
fund_all = true
[[traffic]]
deposits = 300
amounts = [{ share = 1.0, min = 10, max = 1_000 }]
`

// prepare writes the opening state in both schemes, and the blocks that every variant imports.
func prepare(dir string) {
	schedule := must(scenario.Parse("peak", []byte(users))).Schedule()
	parties := genesis.Parties{Admin: common.Address{1}, Issuer: common.Address{2}, Monitor: common.Address{3}, Signers: []common.Address{{4}, {5}, {6}}}
	hashed := filepath.Join(dir, "genesis-hash")
	check(genesis.Spec{Schedule: schedule, Parties: parties}.Write(context.Background(), scenario.Ashgrove, hashed, genesis.Cache(filepath.Join(dir, "cache"))))
	converted := make(chan struct{})
	go func() {
		convert(hashed, filepath.Join(dir, "genesis-path"))
		close(converted)
	}()

	builder, file := open(dir, "builder", "genesis-hash"), must(os.Create(filepath.Join(dir, blocksFile)))
	vault, end := bindings.NewVault(), genesis.Deployment.Ashgrove
	for transfers := range slices.Chunk(schedule.Transfers[scenario.Ashgrove][:blocks*depositsPerBlock], depositsPerBlock) {
		txs := make([]*types.Transaction, len(transfers))
		inParallel(len(txs), func(i int) {
			t := transfers[i]
			txs[i] = types.MustSignNewTx(t.Sender.Key(), builder.Signer(), &types.DynamicFeeTx{
				Nonce: t.Nonce, To: &end.Bridge, Gas: 300_000, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(100 * params.GWei),
				Data: vault.PackDeposit(bindings.IVaultDeposit{Recipient: t.To, Amount: new(big.Int).SetUint64(t.Amount)}),
			})
			must(types.Sender(builder.Signer(), txs[i]))
		})
		draft := must(builder.Draft(builder.Head(), builder.Head().Time+12, 0))
		draft.Fill(txs, noDeadline)
		block := must(draft.Seal())
		check(draft.Store())
		check(builder.SetHead(block))
		check(rlp.Encode(file, block))
	}
	check(file.Close())
	check(builder.Close())
	<-converted
}

// convert stores every trie node under its path, and has go-ethereum derive the flat state that the scheme reads.
func convert(from, to string) {
	root := must(statedir.Root(from))
	check(statedir.Clone(from, filepath.Join(to, "source"), func(source ethdb.Database) error {
		target := rawdb.NewDatabase(must(pebble.New(filepath.Join(to, "db"), 512, 512, "", false)))
		tries, batch := triedb.NewDatabase(source, triedb.HashDefaults), target.NewBatch()
		var walk func(id *trie.ID)
		walk = func(id *trie.ID) {
			nodes := must(must(trie.New(id, tries)).NodeIterator(nil))
			for nodes.Next(true) {
				if nodes.Hash() != (common.Hash{}) {
					rawdb.WriteTrieNode(batch, id.Owner, nodes.Path(), nodes.Hash(), nodes.NodeBlob(), rawdb.PathScheme)
				}
				if nodes.Leaf() && id.Owner == (common.Hash{}) {
					var account types.StateAccount
					check(rlp.DecodeBytes(nodes.LeafBlob(), &account))
					if code := common.Hash(account.CodeHash); code != types.EmptyCodeHash {
						rawdb.WriteCode(batch, code, rawdb.ReadCode(source, code))
					}
					if account.Root != types.EmptyRootHash {
						walk(trie.StorageTrieID(root, common.Hash(nodes.LeafKey()), account.Root))
					}
				}
				if batch.ValueSize() > ethdb.IdealBatchSize {
					check(batch.Write())
					batch.Reset()
				}
			}
			check(nodes.Error())
		}
		walk(trie.StateTrieID(root))
		check(batch.Write())
		check(pathdb.New(target, &pathdb.Config{NoAsyncGeneration: true, TrienodeHistory: -1}, false).Close())
		check(target.Compact(nil, nil))
		return target.Close()
	}))
	check(os.RemoveAll(filepath.Join(to, "source")))
	check(os.WriteFile(filepath.Join(to, "state.json"), must(os.ReadFile(filepath.Join(from, "state.json"))), 0o600))
}
