package replica_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/ledger/replica"
	"trestle.example/trestle/lab/ledger/statedir"
)

func extend(t *testing.T, r *replica.Replica, replaced uint64) common.Hash {
	parent, _, err := r.Last(replaced)
	must.NoError(t, err)
	draft := must.Get(r.Draft(parent, parent.Time+1+replaced, r.Applied()+1))
	block := must.Get(draft.Seal())
	must.NoError(t, r.Commit(must.Get(r.Prepare(&entry.Entry{Seq: r.Applied() + 1, Blocks: []*types.Block{block}, Replaced: replaced}, draft)), time.Now()))
	return block.Hash()
}

func emptyChain(t *testing.T) chain.Config {
	cfg := chain.Config{
		DataDir: t.TempDir(), GenesisDir: filepath.Join(t.TempDir(), "genesis"), ChainID: 1337, GasLimit: 30e6, MaxCallGas: 30e6, CacheMiB: 48,
	}
	must.Get(statedir.Write(cfg.GenesisDir, maps.All(types.GenesisAlloc{})))
	return cfg
}

func open(cfg chain.Config) *replica.Replica {
	return must.Get(replica.Open(must.Get(chain.Open(cfg)), 1, true, slog.New(slog.DiscardHandler)))
}

// A loss of power leaves the database's write-ahead log cut short, at any byte.
func TestAReplicaResumesFromAnyPartOfItsUnsyncedWrites(t *testing.T) {
	t.Parallel()
	cfg := emptyChain(t)
	r := open(cfg)
	var blocks []common.Hash
	for range 20 {
		blocks = append(blocks, extend(t, r, 0))
	}
	must.NoError(t, r.Close())
	r = open(cfg) // which writes the state of a block that is about to be orphaned
	var records []entry.Record
	for _, replaced := range []uint64{15, 0, 0, 2, 0} {
		blocks = append(blocks, extend(t, r, replaced))
		records = append(records, must.Get(r.Record(t.Context(), r.Applied())))
	}
	must.NoError(t, r.Close())

	const cuts = 6
	for cut := range int64(cuts) {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			t.Parallel()
			copied := cfg
			copied.DataDir = t.TempDir()
			must.NoError(t, os.CopyFS(copied.DataDir, os.DirFS(cfg.DataDir)))
			log := slices.Max(must.Get(filepath.Glob(filepath.Join(copied.DataDir, "chain", "chaindata", "*.log"))))
			must.NoError(t, os.Truncate(log, must.Get(os.Stat(log)).Size()*(2*cut+1)/(2*cuts)))
			r := open(copied)
			defer func() { must.NoError(t, r.Close()) }()
			if r.Applied() == uint64(len(blocks)) {
				t.Fatal("the cut lost nothing")
			}
			for _, record := range records {
				must.NoError(t, r.Accept(record))
			}
			client := ethclient.NewClient(r.Attach())
			defer client.Close()
			for _, block := range blocks { // EIP-2935 has each block write its parent's hash into the state.
				header := must.Get(client.HeaderByHash(t.Context(), block))
				slot := common.BigToHash(new(big.Int).Sub(header.Number, common.Big1))
				if got := must.Get(client.StorageAtHash(t.Context(), params.HistoryStorageAddress, slot, block)); common.Hash(got) != header.ParentHash {
					t.Errorf("the state of block %d has the parent %x", header.Number, got)
				}
			}
		})
	}
}

// The freezer takes the blocks that are 90,000 old, and also, which is quicker to arrange, those marked as finalized.
func TestOrphansOutliveTheFreezer(t *testing.T) {
	t.Parallel()
	cfg := emptyChain(t)
	r := open(cfg)
	defer func() { must.NoError(t, r.Close()) }()
	orphans := []common.Hash{extend(t, r, 0), extend(t, r, 0), extend(t, r, 0)}
	extend(t, r, 3)
	frozen := extend(t, r, 0)
	extend(t, r, 0)
	extend(t, r, 0)
	rawdb.WriteFinalizedBlockHash(r.DB(), frozen)
	must.NoError(t, r.Close())
	r = open(cfg) // the freezer runs at every start, and closing waits for it
	ledgertest.Eventually(t, "the freezer", func() bool { return must.Get(r.DB().(ethdb.AncientReader).Ancients()) == 3 })
	must.NoError(t, r.Close())
	r = open(cfg)

	client := r.Attach()
	defer client.Close()
	for _, orphan := range orphans {
		ledgertest.Eventually(t, "an orphan's receipts and state", func() bool {
			return r.Receipts(orphan) != nil && client.Call(new(string), "eth_call", map[string]any{"to": common.Address{0xc0}}, orphan) == nil
		})
	}
}

// A transaction behind a gap never pays, so it can offer any tip, and stands first in line for every block.
func TestTransactionsThatCannotRunDoNotUseUpABlocksTime(t *testing.T) {
	cfg := chain.Config{
		DataDir: t.TempDir(), GenesisDir: filepath.Join(t.TempDir(), "genesis"), ChainID: 1337, GasLimit: 90e6, MaxCallGas: 30e6, CacheMiB: 48,
	}
	key := must.Get(crypto.GenerateKey())
	must.Get(statedir.Write(cfg.GenesisDir, maps.All(types.GenesisAlloc{crypto.PubkeyToAddress(key.PublicKey): {Balance: big.NewInt(1e18)}})))
	c := must.Get(chain.Open(cfg))
	defer func() { must.NoError(t, c.Close()) }()
	stuck := types.MustSignNewTx(must.Get(crypto.GenerateKey()), c.Signer(), &types.LegacyTx{Nonce: 1, Gas: 1e5, GasPrice: big.NewInt(1e12)})
	pause := types.MustSignNewTx(key, c.Signer(), &types.LegacyTx{Nonce: 1, Gas: 1e5, GasPrice: big.NewInt(1e10)})

	draft := must.Get(c.Draft(c.Head(), c.Head().Time+1, 1))
	invalid := &types.LegacyTx{Data: []byte{byte(vm.INVALID)}, Gas: 60e6, GasPrice: big.NewInt(1e10)} // Now the deadline applies.
	draft.Fill([]*types.Transaction{types.MustSignNewTx(key, c.Signer(), invalid)}, time.Time{})
	draft.Fill(append(slices.Repeat([]*types.Transaction{stuck}, 10_000), pause), time.Now().Add(time.Millisecond))
	if must.Get(draft.Seal()).Transaction(pause.Hash()) == nil {
		t.Error("the only transaction that could run was left out")
	}
}
