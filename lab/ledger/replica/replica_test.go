package replica_test

import (
	"log/slog"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"

	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/ledger/replica"
	"trestle.example/trestle/lab/ledger/statedir"
)

// The freezer takes the blocks that are 90,000 old, and also, which is quicker to arrange, those marked as finalized.
func TestOrphansOutliveTheFreezer(t *testing.T) {
	cfg := chain.Config{
		DataDir: t.TempDir(), GenesisDir: filepath.Join(t.TempDir(), "genesis"), ChainID: 1337, GasLimit: 30e6, MaxCallGas: 30e6, CacheMiB: 48,
	}
	must.Get(statedir.Write(cfg.GenesisDir, maps.All(types.GenesisAlloc{})))
	open := func() *replica.Replica {
		return must.Get(replica.Open(must.Get(chain.Open(cfg)), 1, true, slog.New(slog.DiscardHandler)))
	}
	r := open()
	defer func() { must.NoError(t, r.Close()) }()
	extend := func(replaced uint64) common.Hash {
		parent, _, err := r.Last(replaced)
		must.NoError(t, err)
		draft := must.Get(r.Draft(parent, parent.Time+1, r.Applied()+1))
		block := must.Get(draft.Seal())
		must.NoError(t, r.Commit(must.Get(r.Prepare(&entry.Entry{Seq: r.Applied() + 1, Blocks: []*types.Block{block}, Replaced: replaced}, draft)), time.Now()))
		return block.Hash()
	}
	orphans := []common.Hash{extend(0), extend(0), extend(0)}
	extend(3)
	frozen := extend(0)
	extend(0)
	extend(0)
	rawdb.WriteFinalizedBlockHash(r.DB(), frozen)
	must.NoError(t, r.Close())
	r = open() // the freezer runs at every start, and closing waits for it
	ledgertest.Eventually(t, "the freezer", func() bool { return must.Get(r.DB().(ethdb.AncientReader).Ancients()) == 3 })
	must.NoError(t, r.Close())
	r = open()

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
		DataDir: t.TempDir(), GenesisDir: filepath.Join(t.TempDir(), "genesis"), ChainID: 1337, GasLimit: 30e6, MaxCallGas: 30e6, CacheMiB: 48,
	}
	key := must.Get(crypto.GenerateKey())
	must.Get(statedir.Write(cfg.GenesisDir, maps.All(types.GenesisAlloc{crypto.PubkeyToAddress(key.PublicKey): {Balance: big.NewInt(1e18)}})))
	c := must.Get(chain.Open(cfg))
	defer func() { must.NoError(t, c.Close()) }()
	stuck := types.MustSignNewTx(must.Get(crypto.GenerateKey()), c.Signer(), &types.LegacyTx{Nonce: 1, Gas: 1e5, GasPrice: big.NewInt(1e12)})
	pause := types.MustSignNewTx(key, c.Signer(), &types.LegacyTx{Gas: 1e5, GasPrice: big.NewInt(1e10)})

	draft := must.Get(c.Draft(c.Head(), c.Head().Time+1, 1))
	draft.Fill(append(slices.Repeat([]*types.Transaction{stuck}, 10_000), pause), time.Now().Add(time.Millisecond))
	if must.Get(draft.Seal()).Transaction(pause.Hash()) == nil {
		t.Error("the only transaction that could run was left out")
	}
}
