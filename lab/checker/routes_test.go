package checker

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

var (
	cedarEscrow = common.Address{0xe6}
	cedarSetup  = Setup{Caps: deployed.Caps, Contracts: [2]Contracts{
		{End: common.Address{0x11}, Inbox: common.Address{0x12}, Custodian: cedarEscrow, Token: deployed.Contracts[ashgrove].Token},
		{End: common.Address{0x14}, Inbox: common.Address{0x15}, Custodian: common.Address{0x16}, Token: common.Address{0x16}},
	}}
)

// twoRoutes is a world, which writes Brindle's route, beside a route to Cedar that is idle unless a test says otherwise.
type twoRoutes struct {
	*world
	counterfeits []control.Counterfeit // on Brindle
}

func newTwoRoutes(t *testing.T) *twoRoutes {
	w := newWorld(t)
	w.scenario.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: w.scenario.Brindle}}
	return &twoRoutes{world: w}
}

func (w *twoRoutes) letBrindleBreak() {
	w.scenario.Expect.Route = map[string]scenario.Expect{"brindle": {}}
}

// counterfeit gives alice tokens in Brindle's next block.
func (w *twoRoutes) counterfeit(units int64) {
	w.counterfeits = append(w.counterfeits, control.Counterfeit{Holder: alice, Amount: uint64(units * unit), Block: uint64(len(w.branch[brindle]) + 1)})
	w.mine(brindle)
}

// expect asserts which kinds of violation each route has.
func (w *twoRoutes) expect(onBrindle, onCedar []Kind) *Report {
	w.Helper()
	schedule := w.scenario.Schedule()
	for chain, all := range w.sent.Sent {
		for _, sent := range all {
			schedule.Transfers[chain] = append(schedule.Transfers[chain], sent.Transfer)
		}
	}
	all := New(schedule, deployed, cedarSetup)
	for _, counterfeit := range w.counterfeits {
		all[0].ObserveCounterfeit(counterfeit)
	}
	must.NoError(w, all[0].Observe(brindle, w.published[brindle]...))
	for _, c := range all {
		must.NoError(w, c.Observe(ashgrove, w.published[ashgrove]...))
	}
	report := all.Report(w.sent, record.Record{Start: w.sent.Start})
	got := map[string][]Kind{}
	for _, v := range report.Violations {
		got[v.Route] = append(got[v.Route], v.Kind)
		w.Logf("%s on %s: %s", v.Kind, v.Route, v.Message)
	}
	for route, want := range map[string][]Kind{"brindle": onBrindle, "cedar": onCedar} {
		if !slices.Equal(slices.Sorted(slices.Values(got[route])), slices.Sorted(slices.Values(want))) {
			w.Fatalf("%s has the violations %v, want %v", route, got[route], want)
		}
	}
	return report
}

func TestOneRoutesTransfersAreNothingToAnother(t *testing.T) {
	w := newTwoRoutes(t)
	w.mine(brindle, w.deliver(w.finalize(ashgrove, bob, 100).entry))
	w.mine(ashgrove, w.deliver(w.finalize(brindle, bob, 30).entry))
	report := w.expect(nil, nil)
	if report.Mint.Count != 1 || report.Routes["brindle"].Release.Count != 1 || report.Routes["cedar"].Mint.Count != 0 {
		t.Errorf("the routes are %+v", report.Routes)
	}
	if backing := report.Routes["cedar"].Reserve.Backing; backing != 10_000_000 {
		t.Errorf("Cedar's Escrow holds %g", backing)
	}
}

// Each holds even if Brindle's route is broken and its keys are stolen.
func TestMoneyThatCrossesBetweenEscrowsIsCaught(t *testing.T) {
	for name, planted := range map[string]struct {
		plant              func(*twoRoutes)
		onBrindle, onCedar []Kind
	}{
		"a release is paid from the other Escrow": {
			func(w *twoRoutes) {
				burned := w.finalize(brindle, bob, 100).entry
				w.mine(ashgrove, w.tx(func(d *draft) {
					d.move(cedarEscrow, bob, burned.amount)
					d.consume(burned)
				}))
			},
			[]Kind{CrossedRoutes, Missing}, []Kind{CrossedRoutes, UnexplainedTokens, SupplyAboveBacking},
		},
		"one Escrow tops up the other": {
			func(w *twoRoutes) { w.mine(ashgrove, w.tx(func(d *draft) { d.move(cedarEscrow, escrow, 100*unit) })) },
			nil, []Kind{CrossedRoutes, UnexplainedTokens, SupplyAboveBacking},
		},
		"a deposit is locked in the other Escrow": {
			func(w *twoRoutes) {
				deposit := w.send(ashgrove, bob, 100)
				honest := deposit.run
				deposit.run = func(d *draft) {
					honest(d)
					d.logs = d.logs[1:]
					d.move(alice, cedarEscrow, 100*unit)
				}
				w.mine(ashgrove, deposit)
			},
			[]Kind{CrossedRoutes, UnexplainedTokens}, nil,
		},
		"the other Vault empties this Escrow": {
			func(w *twoRoutes) {
				w.mine(ashgrove, w.tx(func(d *draft) {
					d.move(escrow, thief, 100*unit)
					d.logs = append(d.logs, &types.Log{Address: cedarSetup.Contracts[ashgrove].End})
				}))
			},
			[]Kind{CrossedRoutes, UnexplainedTokens}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwoRoutes(t)
			w.letBrindleBreak()
			w.counterfeit(1)
			planted.plant(w)
			w.expect(planted.onBrindle, planted.onCedar)
		})
	}
}

func TestACounterfeitIsToleratedOnlyOnARouteThatMayBreak(t *testing.T) {
	w := newTwoRoutes(t)
	w.idle(brindle, 1)
	w.counterfeit(5_000)
	w.published[brindle][1].Holding = big.NewInt((10_000_000 + 100 + 5_000) * unit)
	w.mine(ashgrove, w.deliver(w.finalize(brindle, alice, 100).entry))
	w.mine(brindle, w.pause())
	w.mine(ashgrove, w.pause())
	w.expect([]Kind{Counterfeited, SupplyAboveBacking}, nil)

	w.letBrindleBreak()
	if r := w.expect(nil, nil); !r.Broken || r.Routes["cedar"].Broken || r.Stolen.PaidOut != 100 || r.PauseAfter != 7 || len(r.Tolerated) != 2 {
		t.Errorf("broken is %t, with %+v stolen, a pause after %s and %d kinds tolerated", r.Broken, r.Stolen, r.PauseAfter, len(r.Tolerated))
	}
}

func TestABrokenRouteIsStillHeldToItsCaps(t *testing.T) {
	w := newTwoRoutes(t)
	w.letBrindleBreak()
	w.counterfeit(500_000)
	w.mine(ashgrove, w.deliver(w.finalize(brindle, alice, 250_000).entry, w.finalize(brindle, alice, 250_000).entry))
	w.expect([]Kind{CapExceeded}, nil)
}

func TestABrokenRouteThatMustDrainMayLeaveNoPaymentWaiting(t *testing.T) {
	w := newTwoRoutes(t)
	w.letBrindleBreak()
	w.counterfeit(1)
	w.ask(deposit, bob, 100)
	w.expect(nil, nil)

	w.scenario.Expect.Route["brindle"] = scenario.Expect{Drained: new(true)}
	w.expect([]Kind{NotDrained}, nil)
}

func TestOnlyAnEscrowThatCannotPayMayOweAGoodRecipient(t *testing.T) {
	for left, want := range map[int64][]Kind{100: {BrokenRule}, 99: nil} {
		w := newTwoRoutes(t)
		w.letBrindleBreak()
		w.counterfeit(1)
		burned := w.finalize(brindle, bob, 100).entry
		w.mine(ashgrove, w.tx(func(d *draft) {
			d.move(escrow, thief, (10_000_100-left)*unit)
			d.park(burned)
			d.consume(burned)
		}))
		w.expect(append(want, UnexplainedTokens), nil)
	}
}

func TestOnlyATooDeepReorgOfItsDestinationBreaksARoute(t *testing.T) {
	for source, want := range [2][]Kind{ashgrove: {Vanished, SupplyAboveBacking}, brindle: nil} {
		w, chain := newTwoRoutes(t), []protocol.Side{ashgrove, brindle}[source]
		w.letBrindleBreak()
		sent := w.finalize(chain, bob, 100)
		w.mine(chain.Other(), w.deliver(sent.entry))
		w.reorg(chain, 4, nil, sent)
		w.expect(want, nil)
	}
}

func TestATableAloneExcusesNothing(t *testing.T) {
	w := newTwoRoutes(t)
	w.letBrindleBreak()
	w.idle(brindle, 3)
	w.reorg(brindle, 1, nil)
	w.mine(ashgrove, w.deliver(forgery(burn, 1, 100)))
	w.counterfeit(1) // too late to explain the forgery
	w.expect([]Kind{Forged, SupplyAboveBacking}, nil)
}

func TestAMinterTakesManyDeliveriesInABlockOnlyIfItsScenarioSaysSo(t *testing.T) {
	w := newWorld(t)
	w.mine(brindle, w.deliver(w.finalize(ashgrove, bob, 1).entry), w.deliver(w.finalize(ashgrove, bob, 2).entry))
	w.expect(BrokenRule)
	w.scenario.Brindle.OneUpdate = new(false)
	w.expect()
}
