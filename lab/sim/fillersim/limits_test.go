package fillersim

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestARestartOnNodesThatLagStaysWithinTheLimit(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxAtRisk, c.MaxTxGas = 1_000*dollar, 400_000 })
	w.dest.uptake = 0
	for range 20 {
		w.send(w.usualOrder(senders[0], 50*dollar))
	}
	w.pass(w.blockTicks)
	hidden := w.dest.pool
	w.home.reorg(1, func(evmtest.Tx) []evmtest.Tx { return nil })
	w.dest.pool, w.dest.uptake, h.process = map[slot][]evmtest.Tx{}, 1, nil
	for _, lag := range []time.Duration{time.Duration(w.ticks-1) * time.Second, 0} {
		for _, n := range h.nodes[protocol.Brindle] {
			n.SetLag(lag)
		}
		w.step(h)
	}
	w.pass(6)
	w.lose(1_000 * dollar)
	w.dest.pool = hidden
	w.judgeEnd()
}

func TestItStopsOnNodesThatHavePrunedTheLogsOfItsLosses(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxAtRisk = 1_000 * dollar })
	w.lose(900 * dollar)
	oldest := w.dest.chain.Tip().Number
	for _, n := range h.nodes[protocol.Brindle] {
		n.Hide = func(log types.Log) bool { return log.BlockNumber < oldest }
	}
	h.process = nil
	if w.pass(10); w.isFilled(w.usualOrder(senders[0], 900*dollar)) {
		t.Errorf("it has forgotten its loss, and reports %+v", h.process.Report())
	}
	expectStop(t, h, "pruned the logs")
	for _, n := range h.nodes[protocol.Brindle] {
		n.Hide = nil
	}
	h.process = nil
	if w.calm(); h.process.Report().Lost != 899_550_000 {
		t.Errorf("it reports %+v", h.process.Report())
	}
}

func TestARefundedFillCountsAgainstItsSender(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.MaxPerSender = 1_000 * dollar })
	w.isFilled(w.usualOrder(senders[0], 900*dollar))
	for _, isRefused := range []bool{true, false} {
		w.refuse(h.key.Address(), isRefused)
		w.pass(40)
	}
	for range 2 {
		if w.calm(); h.process.Report().Lost == 0 || w.isFilled(w.usualOrder(senders[0], 900*dollar)) || !w.isFilled(w.usualOrder(senders[1], 900*dollar)) {
			t.Errorf("it reports %+v", h.process.Report())
		}
		w.calm()
		h.process = nil
	}
}

func TestAStallInOneLaneStopsTheOthers(t *testing.T) {
	for _, amounts := range [][]protocol.Amount{{dollar, 4_000 * dollar}, {4_000 * dollar, dollar}} {
		t.Run(amounts[0].String(), func(t *testing.T) {
			w, h := stage(t, func(c *filler.RouteConfig) { c.Confirmations = []filler.Tier{{UpTo: 5_000 * dollar, Blocks: 1}} })
			w.isStalled = true
			w.send(w.usualOrder(senders[0], amounts[0]))
			w.pass(int(slices.Max(depths[:]))*w.blockTicks + 20)
			if expectStop(t, h, "stalled"); w.isFilled(w.usualOrder(senders[1], amounts[1])) {
				t.Error("it has filled a deposit of another lane")
			}
		})
	}
}

func TestItStopsWhileTheFinalityTagStandsStill(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.open(audittest.NewTagged(t, accounts()...))
	h := w.hire(usual)
	w.isStalled = true
	w.pass(6)
	w.dest.chain.Wait(uint64((3 * time.Hour).Seconds()))
	if w.pass(6); w.isFilled(w.usualOrder(senders[0], dollar)) {
		t.Error("it has filled a deposit three hours into the stall")
	}
	expectStop(t, h, "finality tag")
	w.home.chain.Finalized = w.home.chain.Tip().Number
	if w.pass(w.blockTicks); h.process.Report().Stop != nil {
		t.Errorf("once the tag has moved, it reports %+v", h.process.Report())
	}
}

func TestItFillsNothingThatAnotherLaneLeavesNoRoomFor(t *testing.T) {
	w, h := stage(t, func(c *filler.RouteConfig) { c.Confirmations = []filler.Tier{{UpTo: 5_000 * dollar, Blocks: 1}} })
	limits := w.dest.status().Allowance.Limits
	limits.Daily, limits.Burst = uint64(1_000_000*dollar), uint64(1_000_000*dollar)
	w.bridge.Must(w.bridge.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(limits)))
	plain := w.usualOrder(senders[1], slices.Repeat([]protocol.Amount{1_000 * dollar}, 999)...)
	plain.offer = protocol.Offer{}
	w.send(plain)
	if w.isFilled(w.usualOrder(senders[1], 4_000*dollar)) {
		t.Error("it filled a deposit that the smaller ones leave no room for")
	}
	expectStop(t, h, "daily cap")
}

func TestItFillsNothingThatASpentCapCanOutlast(t *testing.T) {
	w, _ := stage(t, usual)
	short := w.usualOrder(senders[0], dollar)
	if short.lifetime = 25 * time.Hour; w.isFilled(short) || !w.isFilled(w.usualOrder(senders[0], dollar)) {
		t.Error("it must leave a deposit of 25 hours, and fill the clients' own")
	}
}
