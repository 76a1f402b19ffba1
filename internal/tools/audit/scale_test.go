package audit_test

import (
	"context"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

func sized(small, full int) int {
	if os.Getenv("TRESTLE_SCALE") == "full" {
		return full
	}
	return small
}

// hosted returns the world behind pruned nodes that are 50 ms away and have a provider's limits.
func hosted(w *audittest.World) (audit.Contracts, *bridgetest.Meter) {
	contracts, meter := w.Ledgers(), new(bridgetest.Meter)
	for _, side := range protocol.Sides {
		contracts[side].RPC = evmtest.Pruned(w.Source(side.Outbound()), meter)
	}
	return contracts, meter
}

// measure audits through hosted nodes, which is also all the reading that a repair's plan takes.
func measure(t *testing.T, w *audittest.World, what string) (*audit.Report, *bridgetest.Meter) {
	t.Helper()
	contracts, meter := hosted(w)
	s, err := audit.Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	t.Logf("%s: %v, %d requests, %d KB of logs, at most %d KB in a reply", what, meter.Elapsed, meter.Requests, meter.LogBytes>>10, meter.LargestReply>>10)
	if meter.Elapsed > time.Minute {
		t.Errorf("%s took over a minute", what)
	}
	return audit.Judge(s, 0, 0), meter
}

// flood mines one block of one-dollar deposits, each with its own logs.
func flood(w *audittest.World, deposits int) {
	data := bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: bob, Amount: big.NewInt(int64(protocol.Unit)), Lifetime: 1 << 30})
	for range deposits {
		w.Ashgrove.Submit(evmtest.Tx{From: alice, To: vault.Bridge, Data: data})
	}
	w.Ashgrove.Pass(1)
}

func TestScaleAYearOldBridgeIsAuditedAndRepaired(t *testing.T) {
	t.Parallel()
	w := audittest.NewOld(t, alice)
	for _, direction := range protocol.Directions {
		for _, amount := range []protocol.Amount{ten, 200 * ten, 3_000 * ten} {
			w.Send(direction, alice, bob, amount)
		}
	}
	if r, _ := measure(t, w, "an honest bridge"); !r.Sound || r.InFlight != (audit.InFlight{Deposits: 3_201 * ten, Payouts: 3_201 * ten}) || r.Brindle.Delivered < 1e9 {
		t.Fatalf("wrong report:\n%s", r)
	}

	w.Must(w.Deliver(protocol.Deposits, append([]protocol.Entry{forgedMint}, w.Waiting(protocol.Deposits)...)...))
	if r, _ := measure(t, w, "after a theft"); r.Shortfall != ten || !strings.Contains(r.String(), "follows ashgrove's outbox only up to entry 1000000000") {
		t.Fatalf("wrong report:\n%s", r)
	}
	w.Repair()
	w.Resume()
	w.Relay()
	if r, _ := measure(t, w, "after its repair"); !r.Sound || r.InFlight != (audit.InFlight{}) || r.Supply != audittest.Opening+ten || r.Backing != r.Supply || len(r.History) != 1 {
		t.Fatalf("wrong report:\n%s", r)
	}
}

// The block is larger than any reply, and the thief's entry could equal any deposit in it.
func TestScaleOneHugeBlockIsAuditedRepairedAndReplayed(t *testing.T) {
	t.Parallel()
	w, deposits := audittest.New(t, alice), sized(12_000, 72_000)
	flood(w, deposits)
	waiting := w.Waiting(protocol.Deposits)
	w.Must(w.Deliver(protocol.Deposits, waiting[:1_000]...))
	const oneChunk = protocol.ChunkSize * 1_250 // bytes of JSON, for deposits that each have a log
	inFlight := protocol.Amount(deposits-1_000) * protocol.Unit
	if r, meter := measure(t, w, "during a flood"); !r.Sound || r.InFlight.Deposits != inFlight || meter.LogBytes > oneChunk {
		t.Fatalf("wrong or costly report:\n%s", r)
	}

	// The deposits of a reorg, or of a thief who reorders them, are found without reading the backlog behind them.
	early := waiting[1_000]
	early.Detail++
	w.Must(w.Deliver(protocol.Deposits, early))
	if r, meter := measure(t, w, "with an altered deadline"); !slices.Equal(kinds(r.Faults), []audit.Kind{audit.Diverged}) || meter.LogBytes > 6<<20 {
		t.Fatalf("wrong or costly report:\n%s", r)
	}
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	if r, _ := measure(t, w, "with an invented deposit"); r.Shortfall != ten || r.InFlight.Deposits != inFlight-protocol.Unit {
		t.Fatalf("wrong report:\n%s", r)
	}
	w.Repair()

	contracts, meter := hosted(w)
	s, err := new(audit.Replay).ReadNewest(t.Context(), contracts, w.Fresh())
	w.Must(err)
	t.Logf("the replay: %v, %d requests, at most %d KB in a reply", meter.Elapsed, meter.Requests, meter.LargestReply>>10)
	if r := audit.Judge(s, 0, 0); !r.Sound || !r.Full || r.Ashgrove.Unread+r.Brindle.Unread > 0 || meter.LargestReply > 6<<20 {
		t.Errorf("wrong or costly replay:\n%s", r)
	}
}

func TestScaleEarlierIncidentsCostAFewRequestsEach(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, alice)
	forged := 0
	after := func(incidents int) *bridgetest.Meter {
		forged += 200 * incidents
		for range incidents {
			w.Send(protocol.Deposits, alice, bob, ten)
			w.Must(w.Deliver(protocol.Deposits, slices.Concat(slices.Repeat([]protocol.Entry{forgedMint}, 200), w.Waiting(protocol.Deposits))...))
			w.Repair()
			w.Resume()
			w.Relay()
		}
		r, meter := measure(t, w, "after more incidents")
		if !r.Sound || len(r.History) != forged {
			t.Fatalf("every incident should be listed:\n%s", r)
		}
		return meter
	}
	// Each has a repair on both ledgers, and a refill. Those take a log each, and one header.
	// Its 200 forgeries take eight more (recovery-74). The other lookups vary by a few requests with where the blocks fall.
	if few, many := after(3), after(10); many.Requests > few.Requests+10*12+5 {
		t.Errorf("%d requests after 3 incidents, and %d after 13", few.Requests, many.Requests)
	}
	if r := w.FullAudit(); !r.Sound || len(r.History) != 13*200 {
		t.Errorf("the replay should list every incident:\n%s", r)
	}
}

func TestScaleARepairedIncidentCostsNoMoreAsItAges(t *testing.T) {
	t.Parallel()
	w := audittest.NewOld(t, alice)
	traffic := func(transfers, gap int) {
		for range transfers {
			w.Send(protocol.Payouts, alice, bob, ten)
			w.Brindle.Pass(gap)
		}
		w.Relay()
	}
	traffic(3, 0)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: ten}))
	w.Repair()
	w.Resume()
	traffic(200, 0)

	var requests []int
	for range 2 {
		traffic(sized(200, 1_000), 500)
		r, meter := measure(t, w, "days later")
		if requests = append(requests, meter.Requests); !r.Sound || len(r.History) != 1 {
			t.Fatalf("wrong report:\n%s", r)
		}
	}
	if requests[0] > 35 || requests[1] > requests[0]+5 {
		t.Errorf("the audit took %d requests, and twice as long after the incident it took %d", requests[0], requests[1])
	}
}

// It is not parallel, because it measures the whole process's heap.
func TestScaleTheReplayResumesAndHoldsNoHistory(t *testing.T) {
	w, blocks := audittest.New(t, alice), sized(20, 100)
	for range blocks {
		flood(w, 500)
		w.Relay()
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	file, before, most := filepath.Join(t.TempDir(), "progress.json"), heap(), 0
	replay := func(ctx context.Context, onProgress func(protocol.Side, uint64, uint64)) (*audit.Snapshot, *bridgetest.Meter, error) {
		contracts, meter := hosted(w)
		s, err := (&audit.Replay{File: file, OnProgress: onProgress}).ReadNewest(ctx, contracts, w.Fresh())
		return s, meter, err
	}

	_, _, err := replay(t.Context(), func(side protocol.Side, _, _ uint64) {
		most = max(most, heap()-before)
		if side == protocol.Brindle {
			w.Brindle.Unreadable = func(uint64, common.Hash) bool { return true }
		}
	})
	if err == nil {
		t.Fatal("there was a verdict although a node failed")
	}
	w.Brindle.Unreadable = nil
	s, resumed, err := replay(t.Context(), nil)
	w.Must(errors.Join(err, os.Remove(file)))
	_, whole, err := replay(t.Context(), nil)
	w.Must(err)

	t.Logf("%d transfers: %d KB of heap, %d KB of logs, and %d KB when resumed", 500*blocks, most>>10, whole.LogBytes>>10, resumed.LogBytes>>10)
	if r := audit.Judge(s, 0, 0); !r.Sound || most > 3<<20 || resumed.LogBytes > whole.LogBytes*2/3 {
		t.Errorf("wrong or costly replay:\n%s", r)
	}
}

// misrepair has a call made by hand void a debt of ten to each creditor, or repeat a payout of ten beside that debt. A plan then puts it right.
func misrepair(w *audittest.World, repeats bool, creditors ...common.Address) {
	for _, creditor := range creditors {
		w.Issue(audittest.Dollar.PackBlacklist(creditor))
		w.Send(protocol.Payouts, alice, creditor, ten)
	}
	before := w.Status(protocol.Ashgrove).Cursors[0]
	w.Relay()
	w.OnBoth(bridge.Endpoint.PackPause())
	call := evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove))
	if call.Basis = w.Plan().Basis; repeats {
		call.Cursors[0], call.Values[0] = bindings.Position{Count: before.Count, Hash: before.Hash}, before.Value
	} else {
		for _, creditor := range creditors {
			w.Strike(creditor, 0, ten)
		}
	}
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
	w.Resume()
	for _, creditor := range creditors {
		w.Issue(audittest.Dollar.PackUnBlacklist(creditor))
	}
	w.Relay()
	w.Repair()
	w.Resume()
}

// Bug recovery-76.
func TestScaleAWrongVoidThatWasPutRightCostsNoMoreAsItAges(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, alice)
	misrepair(w, false, bob, mallory)
	var requests []int
	for range 2 {
		w.Ashgrove.Pass(20_000)
		w.Brindle.Pass(1)
		r, meter := measure(t, w, "days later")
		if requests = append(requests, meter.Requests); !r.Sound || r.Owed != 2*ten {
			t.Fatalf("wrong report:\n%s", r)
		}
	}
	if requests[1] > requests[0]+5 {
		t.Errorf("the audit took %d requests, and twice as long after the incident it took %d", requests[0], requests[1])
	}
}

// Each incident is matched for ever, so none may cost more as it ages.
func TestScaleSeveralIncidentsCostNoMoreAsTheyAge(t *testing.T) {
	t.Parallel()
	w := audittest.NewOld(t, alice)
	traffic := func(transfers, gap int) {
		for range transfers {
			w.Send(protocol.Payouts, alice, bob, ten)
			w.Brindle.Pass(gap)
		}
		w.Relay()
	}
	for range 3 {
		traffic(100, 100)
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: ten}))
		w.Repair()
		w.Resume()
	}
	traffic(200, 0)

	var requests []int
	for range 2 {
		traffic(200, 500)
		r, meter := measure(t, w, "days after three incidents")
		if requests = append(requests, meter.Requests); !r.Sound || len(r.History) != 3 {
			t.Fatalf("wrong report:\n%s", r)
		}
	}
	if requests[1] > requests[0]+5 {
		t.Errorf("the audit took %d requests, and twice as long after the incidents it took %d", requests[0], requests[1])
	}
}

// noDebtSearch is a node that refuses to search more than one block for the Escrow's logs, except by chunk.
type noDebtSearch struct{ *evmtest.Node }

func (n noDebtSearch) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if !slices.Contains(query.Addresses, vault.Bridge) && query.FromBlock.Cmp(query.ToBlock) != 0 {
		return nil, errors.New("that search would outlast the node's state")
	}
	return n.Node.Logs(ctx, query)
}

// Bugs recovery-77 and -88. On an old bridge, a search for parked payouts or payments takes minutes for each creditor.
func TestDebtsAreJudgedWithoutSearchingTheirLogs(t *testing.T) {
	w := audittest.New(t, alice)
	misrepair(w, true, bob, mallory)
	forged := protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: ten}
	for paid := range protocol.Amount(2) {
		w.Issue(audittest.Dollar.PackBlacklist(bob))
		w.Must(w.Deliver(protocol.Payouts, forged))
		contracts := w.Ledgers()
		w.Ashgrove.KeepsStates, contracts[protocol.Ashgrove].RPC = 1, noDebtSearch{w.Ashgrove}
		s, err := audit.Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
		w.Must(err)
		if r := s.Reconciliation; r.Shortfall != paid*ten || !slices.Equal(r.WrongDebts, []history.WrongDebt{{Creditor: bob, NotDue: ten}}) {
			t.Errorf("after %d payments of forged debts:\n%s", uint64(paid), audit.Judge(s, 0, 0))
		}
		w.Issue(audittest.Dollar.PackUnBlacklist(bob))
		w.PayDebt(bob)
	}
}
