package fillersim

import (
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// stage returns a world with one filler that is ready.
func stage(t *testing.T, policy func(*filler.RouteConfig)) (*world, *host) {
	t.Parallel()
	w := newWorld(t, 1)
	w.open(audittest.NewDeep(t, depths, accounts()...))
	h := w.hire(policy)
	w.pass(6)
	must.NoError(t, h.process.Report().Stop)
	return w, h
}

func usual(*filler.RouteConfig) {}

// isFilled sends an order, and reports whether its first recipient has been paid by the block after the order's own.
func (w *world) isFilled(o order) bool {
	recipients := w.send(o)
	w.pass(w.blockTicks - w.ticks%w.blockTicks + 1)
	return w.paidBy(recipients[0]) != common.Address{}
}

// paidBy returns a recipient's filler, or zero.
func (w *world) paidBy(recipient common.Address) (filler common.Address) {
	for _, c := range w.readBooks().credits[recipient] {
		filler = c.from
	}
	return filler
}

// lose has a filler pay a deposit that a reorg then drops.
func (w *world) lose(amount protocol.Amount) {
	if !w.isFilled(w.usualOrder(senders[1], amount)) {
		w.t.Fatal("the deposit was not filled")
	}
	w.home.reorg(1, func(evmtest.Tx) []evmtest.Tx { return nil })
	w.calm()
}

func (h *host) requests() (sum int) {
	for _, n := range slices.Concat(h.nodes[:]...) {
		sum += n.requests
	}
	return sum
}

func expectStop(t *testing.T, h *host, words string) {
	t.Helper()
	if stop := h.process.Report().Stop; stop == nil || !strings.Contains(stop.Error(), words) {
		t.Errorf("it should stop for %q, and says %v", words, stop)
	}
}

func TestLargeBatchesAreFilledInOneBlockButForRefusedRecipients(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxTxGas = 5_000_000 })
	recipients := w.send(w.usualOrder(senders[0], slices.Repeat([]protocol.Amount{2 * dollar}, 600)...))
	w.refuse(recipients[255], true)
	w.pass(w.blockTicks + 1)
	if paid := len(w.readBooks().credits); paid != 599 {
		t.Fatalf("%d recipients were paid", paid)
	}
	w.calm()
	want := filler.Totals{Lots: 7, Paid: 599 * 1_999_000, Fees: 599 * 1_000}
	if report := h.process.Report(); report.GasCoins == 0 {
		t.Error("it reports no gas")
	} else if report.GasCoins = 0; report.Totals != want || report.AtRisk != 0 {
		t.Errorf("it reports %+v", report)
	}
	w.judgeEnd()
}

func TestAFeeMustCoverItsGas(t *testing.T) {
	// At a tip of 1,000,000 wei, 1,000 gas then cost a thousandth of a dollar. A new holder takes about 100,000, and the filler first expects 83,000.
	w, h := stage(t, func(c *filler.RouteConfig) { c.CoinPrice = 1_000_000 * dollar })
	for amount, want := range map[protocol.Amount]bool{100: false, 220: false, 400: true} {
		if w.calm(); w.isFilled(w.usualOrder(senders[0], amount*dollar)) != want {
			t.Errorf("a deposit of %d should be filled: %t", amount, want)
		}
	}
	if w.calm(); h.process.Report().Passed["fee"] != 2 {
		t.Errorf("it reports %+v", h.process.Report())
	}
}

func TestAFeeMustCoverTheLedgersChargeForData(t *testing.T) {
	w, _ := stage(t, func(c *filler.RouteConfig) { c.CoinPrice = 5_000 * dollar })
	// An OP Stack chain's oracle asks 50,000 gwei for the data, and as much for the operator. That is 0.50 dollars.
	w.dest.queued = append(w.dest.queued, evmtest.Tx{Effect: func(s *state.StateDB) {
		s.SetCode(common.HexToAddress("0x420000000000000000000000000000000000000F"), common.FromHex("652d79883d20005f5260205ff3"), 0)
	}})
	for feeBps, want := range map[uint16]bool{5: false, 7: true} {
		w.calm()
		order := w.usualOrder(senders[0], 1_000*dollar)
		if order.offer.FeeBps = feeBps; w.isFilled(order) != want {
			t.Errorf("a deposit with a fee of %d should be filled: %t", feeBps, want)
		}
	}
}

func TestItFillsNothingThatTheCapsLeaveNoRoomFor(t *testing.T) {
	w, h := stage(t, usual)
	limits := w.dest.status().Allowance.Limits
	limits.Daily, limits.Burst = uint64(1_000_000*dollar), uint64(1_000_000*dollar)
	w.bridge.Must(w.bridge.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(limits)))
	plain := w.usualOrder(senders[1], slices.Repeat([]protocol.Amount{1_000 * dollar}, 1_000)...)
	plain.offer = protocol.Offer{}
	w.send(plain)
	if w.isFilled(w.usualOrder(senders[0], dollar)) {
		t.Error("it filled a deposit beyond the daily cap")
	}
	expectStop(t, h, "daily cap")
}

func TestItFillsNothingInAWindDown(t *testing.T) {
	w, h := stage(t, usual)
	w.bridge.OnBoth(bridge.Endpoint.PackPause())
	w.bridge.Must(w.bridge.Execute(protocol.Deposits, bridge.Endpoint.PackWindDown()))
	w.resume()
	w.pass(2)
	expectStop(t, h, "winding down")
}

func TestItFillsNoMoreThanItHolds(t *testing.T) {
	w, h := stage(t, usual)
	away := new(big.Int).SetUint64(uint64(audittest.Opening - 150*dollar))
	w.dest.submit(h.key.Address(), w.bridge.Deployment.Brindle.Token, bridge.Mint.PackTransfer(common.Address{0xee}, away))
	first, second := w.send(w.usualOrder(senders[0], 100*dollar)), w.send(w.usualOrder(senders[1], 100*dollar))
	w.calm()
	if w.paidBy(first[0]) != h.key.Address() || w.paidBy(second[0]) == h.key.Address() || h.process.Report().Passed["tokens"] != 1 {
		t.Errorf("it reports %+v", h.process.Report())
	}
}

func TestALossCountsThroughRestartsUntilTheWindowHasPassed(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxAtRisk = 1_000 * dollar })
	w.lose(900 * dollar)
	for _, restarts := range []bool{false, true} {
		if w.dest.chain.Wait(uint64((3 * 24 * time.Hour).Seconds())); restarts {
			h.process = nil
		}
		if w.calm(); w.isFilled(w.usualOrder(senders[0], 200*dollar)) || !w.isFilled(w.usualOrder(senders[0], 50*dollar)) {
			t.Errorf("it reports %+v", h.process.Report())
		}
		w.calm()
	}
	w.dest.chain.Wait(uint64((25 * time.Hour).Seconds()))
	w.calm()
	running := h.process.Report()
	h.process = nil
	if w.calm(); running.AtRisk != 0 || h.process.Report().AtRisk != 0 {
		t.Errorf("a week after the loss it reports %+v, and after a restart %+v", running, h.process.Report())
	}
}

func TestARestartCostsNoMoreAfterMuchBusiness(t *testing.T) {
	w, h := stage(t, usual)
	w.lose(900 * dollar)
	var costs []int
	for _, fills := range []int{2, 60} {
		for range fills {
			w.isFilled(w.usualOrder(senders[0], 10*dollar))
		}
		w.calm()
		before := h.requests()
		h.process = nil
		if w.pass(6); h.process.Report().Stop != nil || h.process.Report().Lost != 899_550_000 {
			t.Fatalf("it reports %+v", h.process.Report())
		}
		costs = append(costs, h.requests()-before)
	}
	if costs[1] > costs[0]*3/2 {
		t.Errorf("a restart took %d requests after 2 fills, and %d after 60 more", costs[0], costs[1])
	}
}

func TestAnIdleRouteCostsFewRequestsAndNoGas(t *testing.T) {
	w, h := stage(t, usual)
	w.blockTicks = 12
	w.pass(12)
	requests, sent := h.requests(), len(w.dest.signed)
	if w.pass(120); h.requests()-requests > 3*120 || len(w.dest.signed) != sent {
		t.Errorf("in two minutes it made %d requests of its six nodes, and sent %d transactions", h.requests()-requests, len(w.dest.signed)-sent)
	}
}

func TestItFillsWithAnIssuersToken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	fiat := audittest.NewFiat(t, accounts()...)
	fiat.Must(fiat.Execute(protocol.Payouts, bridge.Endpoint.PackSetConfirmations(depths)))
	fiat.Must(fiat.Execute(protocol.Deposits, bridge.Endpoint.PackSetConfirmations(depths)))
	w.open(fiat.World)
	h := w.hire(usual)
	fiat.AsIssuer("mint", h.key.Address(), big.NewInt(int64(1_000*dollar)))
	w.pass(8)

	recipients := w.send(w.usualOrder(senders[0], 100*dollar, 200*dollar))
	fiat.AsIssuer("blacklist", recipients[1])
	w.calm()
	if report := h.process.Report(); w.paidBy(recipients[0]) != h.key.Address() || report.Tokens != 1_000*dollar+50_000 || report.AtRisk != 0 {
		t.Errorf("it reports %+v", report)
	}
	fiat.Allow(50 * dollar)
	if w.isFilled(w.usualOrder(senders[0], 100*dollar)) {
		t.Error("it filled a deposit that the issuer's allowance has no room for")
	}
	expectStop(t, h, "room to mint 50")
}

func TestEndsWithoutFillsAreRefusedByName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.open(audittest.NewPrevious(t, accounts()...))
	h := w.hire(usual)
	if w.pass(6); !errors.Is(h.process.Report().Stop, bridge.ErrMissingFeature) || len(w.dest.signed) > 0 {
		t.Errorf("it sent %d transactions, and says %v", len(w.dest.signed), h.process.Report().Stop)
	}
}

func TestFillsFromBeforeACrashCannotRunAfterIt(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxAtRisk, c.MaxTxGas = 1_000*dollar, 400_000 })
	w.dest.uptake = 0
	for range 20 {
		w.send(w.usualOrder(senders[0], 50*dollar))
	}
	w.pass(w.blockTicks)
	hidden := w.dest.pool
	w.home.reorg(1, func(evmtest.Tx) []evmtest.Tx { return nil })
	w.dest.pool, w.dest.uptake, h.process = map[slot][]evmtest.Tx{}, 1, nil
	w.pass(6)
	w.lose(1_000 * dollar)
	w.dest.pool = hidden
	w.judgeEnd()
}

func TestALateFillDoesNotFollowTheMintOfARenumberedLot(t *testing.T) {
	w, _ := stage(t, usual)
	w.dest.uptake = 0
	ahead := w.usualOrder(senders[0], dollar)
	ahead.offer = protocol.Offer{}
	w.send(ahead)
	recipients := w.send(w.usualOrder(senders[1], dollar))
	w.pass(w.blockTicks)
	signed := maps.Clone(w.dest.pool)
	w.home.reorg(1, func(tx evmtest.Tx) []evmtest.Tx {
		return slices.DeleteFunc([]evmtest.Tx{tx}, func(tx evmtest.Tx) bool { return tx.From == ahead.sender })
	})
	w.calm()
	w.dest.pool, w.dest.uptake = signed, 1
	if w.pass(2); len(w.readBooks().credits[recipients[0]]) != 1 || w.reached["fill signed"] == 0 {
		t.Errorf("the recipient got %v", w.readBooks().credits)
	}
}

func TestATagThatMovesFarAtOnceIsNoStall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.open(audittest.NewTagged(t, accounts()...))
	h := w.hire(usual)
	w.isStalled = true
	w.pass(6)
	h.config.MaxStall.Duration = time.Hour // The judge knows no tags, and the process keeps its own limit.
	w.send(w.usualOrder(senders[0], dollar))
	w.pass(30)
	w.home.chain.Finalized = w.home.chain.Tip().Number
	if !w.isFilled(w.usualOrder(senders[0], dollar)) {
		t.Errorf("it reports %+v", h.process.Report())
	}
	w.pass(12)
	expectStop(t, h, "stalled")
}

func TestItLearnsItsRiskAnewAfterADeepReorgOfTheDestination(t *testing.T) {
	w, h := stage(t, usual)
	w.isStalled = true
	w.isFilled(w.usualOrder(senders[0], 100*dollar))
	w.pass(int(depths[0]))
	w.dest.uptake, w.dest.pool = 0, map[slot][]evmtest.Tx{}
	w.dest.reorg(int(depths[0])+2, nil)
	w.dest.uptake, w.isStalled = 1, false
	if w.judgeEnd(); h.process.Report().Lost != 0 {
		t.Errorf("it reports %+v", h.process.Report())
	}
}

func TestAFillThatAForgeryUsesUpCountsAsLostAndStopsTheFiller(t *testing.T) {
	for name, isRefunded := range map[string]bool{"repaid": false, "refunded": true} {
		t.Run(name, func(t *testing.T) {
			w, h := stage(t, func(c *filler.RouteConfig) { c.MaxStall.Duration = time.Hour })
			w.isStalled = true
			w.isFilled(w.usualOrder(senders[0], 900*dollar))
			w.pass(6 * w.blockTicks)
			status := w.dest.status()
			entries, _, _ := w.home.after(0, status.Consumed()[0])
			lot, _ := entries[0].Lot()
			want := 900*dollar - 1
			if isRefunded {
				lot.Deadline, want = 1, 900*dollar
			}
			forged := evmtest.Deliver(w.bridge.Deployment.Leg(protocol.Deposits), status.Epoch, status.Consumed(), audittest.Signers, lot.Entry(entries[0].Recipient, 1))
			w.dest.submit(audittest.Admin, w.bridge.Deployment.Brindle.Bridge, forged)
			for range 2 {
				w.pass(12)
				if expectStop(t, h, "forged"); h.process.Report().AtRisk != want {
					t.Errorf("it reports %+v", h.process.Report())
				}
				h.process = nil
			}
		})
	}
}
