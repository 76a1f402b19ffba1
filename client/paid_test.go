package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var sender, admin = common.Address{1}, common.Address{2}

// ledger is a real contract behind a hosted provider whose round trip takes a second.
type ledger struct {
	*testing.T
	*evmtest.Node
	provider *bridgetest.Provider
	route    protocol.Route
	settings bridge.Settings
}

func newLedger(t *testing.T, direction protocol.Direction) *ledger {
	l := &ledger{T: t, route: evmtest.Deployment(admin, 1, 2).Route(direction)}
	l.settings = evmtest.Settings(direction.Source(), admin, []common.Address{{3}, {4}, {5}}, common.Address{6})
	l.Node = &evmtest.Node{Chain: evmtest.NewChain(l.route.Source.ChainID, new(time.Unix(1_800_000_000, 0)))}
	l.provider = bridgetest.Hosted(l.Node, time.Second, new(bridgetest.Meter))
	must.NoError(t, l.Deploy(l.route, admin, admin, l.settings))
	l.SetBalance(l.route.Source.Token, sender, 1<<50)
	return l
}

func (l *ledger) bridge() bridge.Bridge { return bridge.Bridge{RPC: l.provider, End: l.route.Source} }

func (l *ledger) call(from, to common.Address, data []byte) {
	l.Helper()
	must.NoError(l, l.Mine(evmtest.Tx{From: from, To: to, Data: data}))
}

// burns makes an order for each reference. Their amounts alternate between two lanes.
func burns(references ...string) (orders []Order) {
	for _, reference := range references {
		orders = append(orders, Burn(common.Address{9}, protocol.Amount(1+int(reference[len(reference)-1])%2*2_000)*protocol.Unit, reference))
	}
	return orders
}

// lookUp returns the lookup, and what it cost.
func (l *ledger) lookUp(orders []Order) (_ *paymentLookup, paid bool, _ bridgetest.Meter, _ error) {
	*l.provider.Meter = bridgetest.Meter{}
	lookup := newLookup(l.bridge(), sender, orders)
	paid, err := lookup.anyPaid(l.Context(), l.Tip().Header)
	return lookup, paid, *l.provider.Meter, err
}

// send pays some references in a batch, or one by an authorization, without checking them. It returns the transaction.
func (l *ledger) send(asBatch bool, references ...string) common.Hash {
	l.Helper()
	lookup := newLookup(l.bridge(), sender, burns(references...))
	lookup.history, _, _ = lookup.readState(l.Context(), l.Tip().Header)
	var orders []bindings.IMinterBurn
	for _, order := range burns(references...) {
		orders = append(orders, order.asBurn(protocol.Deployment{Ashgrove: l.route.Destination}))
	}
	data := minter.PackBurnFor(orders[0], bindings.Authorization{Owner: sender, ValidBefore: bigOf(1 << 40), Batches: lookup.history.Batches})
	if asBatch {
		data = minter.PackBurnMany(orders, lookup.sequence())
	}
	l.call(sender, l.route.Source.Bridge, data)
	return l.Tip().Hash
}

func TestNoMissingLogMakesAPaidReferenceLookUnpaid(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	for _, references := range [][]string{{"a1", "a2", "a4"}, {"b1"}, {"c1", "c2"}, {"d2", "d1"}} {
		l.send(references[0] != "b1", references...)
	}
	for _, block := range l.Blocks[1:] {
		for _, hidden := range block.Logs {
			l.Hide = func(log types.Log) bool { return log.BlockNumber == hidden.BlockNumber && log.Index == hidden.Index }
			for _, reference := range []string{"a1", "a4", "b1", "c2", "d1"} {
				if _, paid, _, err := l.lookUp(burns(reference)); !paid && !errors.Is(err, errNoLog) {
					t.Errorf("without log %d of block %d, %s looks unpaid: %v", hidden.Index, hidden.BlockNumber, reference, err)
				}
			}
		}
	}
}

func TestATwinThatWasPaidAloneOrInABatchIsFound(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	for i, twin := range []string{"\ufeffa1", "b1\r", "c1 ", "Jose\u0301", "\ufeffe\u03011 \r"} {
		l.send(i%2 == 0, twin)
		raw := burns(twin)
		cleaned := slices.Clone(raw)
		cleaned[0].Reference = transfer.CleanReference(twin)
		if lookup, paid, _, err := l.lookUp(raw); !paid || err != nil || lookup.whole == nil {
			t.Errorf("%+q is not found as it was paid: %v", twin, err)
		}
		if lookup, paid, _, err := l.lookUp(cleaned); !paid || err != nil || lookup.whole != nil {
			t.Errorf("the clean form of %+q is not held back by it: %v", twin, err)
		}
	}
}

func TestScaleALookupGrowsOnlyWithTheSendersBatches(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	l.Age(l.route)
	expect := func(what string, orders []Order, wantPaid bool, roundTrips int) bridgetest.Meter {
		t.Helper()
		_, paid, cost, err := l.lookUp(orders)
		t.Logf("%s: %d requests in %.0f round trips", what, cost.Requests, cost.Elapsed.Seconds())
		if err != nil || paid != wantPaid || cost.Elapsed > time.Duration(roundTrips)*time.Second {
			t.Errorf("%s: paid is %t, %v; want %t within %d round trips", what, paid, err, wantPaid, roundTrips)
		}
		return cost
	}
	l.send(false, "single")
	if cost := expect("a sender who never batched", burns("new"), false, 2); cost.LogBytes > 0 {
		t.Error("it read logs")
	}
	expect("a paid reference", burns("single"), true, 5)

	for i := range 160 {
		l.send(true, fmt.Sprint("row ", i), fmt.Sprint("fee ", i))
	}
	expect("160 batches", burns("new"), false, 13)
	expect("the oldest of them", burns("fee 0"), true, 13)
}

// A sender that keeps its orders as JSON may still have a creation time in them, and the wrong one.
func TestNoTimeInAnOrderHidesTheBatchThatPaidIt(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	l.send(true, "invoice")
	orders := burns("invoice")
	must.NoError(t, json.Unmarshal([]byte(`{"created": "2030-01-01T00:00:00Z"}`), &orders[0]))
	if _, paid, _, err := l.lookUp(orders); !paid {
		t.Errorf("the reference looks unpaid: %v", err)
	}
}

func TestTheGasMarginCoversARunThatAChunkSplits(t *testing.T) {
	gasAfter := func(ahead int) uint64 {
		l := newLedger(t, protocol.Payouts)
		l.send(true, slices.Repeat([]string{"0"}, ahead)...)
		lookup, _, _, err := l.lookUp(burns("2"))
		order := lookup.orders[0].asBurn(protocol.Deployment{Ashgrove: l.route.Destination})
		must.NoError(t, err)
		call := ethereum.CallMsg{From: sender, To: &l.route.Source.Bridge, Data: minter.PackBurnMany([]bindings.IMinterBurn{order, order}, lookup.sequence())}
		return must.Get(l.EstimateGas(t.Context(), call, l.Tip().Hash))
	}
	extra, margin := gasAfter(protocol.ChunkSize-1)-gasAfter(1), splitGas(protocol.DefaultLaneLimits, burns("2", "4"))
	if extra < 1_000 || extra > margin {
		t.Errorf("a split costs %d gas, and the margin is %d", extra, margin)
	}
}

func TestReferencesCarryOverToASuccessor(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	old, paidIn := l.route.Source.Bridge, map[string]common.Hash{"single": l.send(false, "single"), "batched": l.send(true, "batched")}
	l.settings.Predecessor, l.route.Source.Bridge = old, crypto.CreateAddress(admin, l.Tip().State.GetNonce(admin))
	must.NoError(t, l.Mine(evmtest.Creation(admin, l.settings.CreationCode(l.route))))
	successor, predecessor := l.route.Source.Bridge, l.bridge()
	predecessor.Bridge = old
	refuses := func(contract bridge.Bridge, why string) {
		t.Helper()
		s := snapshot{source: viewOf(contract, l.Tip().Header), outbox: must.Get(contract.Status(t.Context(), l.Tip().Hash))}
		if err := s.checkOpen(); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), why) {
			t.Errorf("want a refusal that says %q, got %v", why, err)
		}
	}
	refuses(l.bridge(), "not open yet")

	status := must.Get(predecessor.Status(t.Context(), l.Tip().Hash))
	l.call(admin, status.Governance, bridge.Governance.PackSchedule(old, minter.PackClose(successor)))
	l.call(admin, old, minter.PackClose(successor))
	refuses(predecessor, successor.String())

	l.call(old, status.References, references.PackSetEndpoint(successor)) // This is the handover's effect on references.
	for reference, tx := range paidIn {
		lookup, paid, _, err := l.lookUp(burns(reference))
		if sent, _ := lookup.result(viewOf(l.bridge(), l.Tip().Header), nil); !paid || sent.Tx != tx || !sent.Repeat || sent.OtherBridge != old || !errors.Is(sent.Traceable(), ErrRefused) {
			t.Errorf("%s gave %+v, %v", reference, sent, err)
		}
	}
}
