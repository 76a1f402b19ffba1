package checker

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestCatchesLoadThatWasNotOffered(t *testing.T) {
	halt := scenario.Fault{Do: scenario.Halt, Target: []scenario.Target{"ashgrove"}}
	for name, c := range map[string]struct {
		offered bool
		play    func(w *world, d *tx)
	}{
		"never sent": {false, func(w *world, _ *tx) { w.sent.Sent[ashgrove][0].Attempts = 0 }},
		"sent late": {false, func(w *world, d *tx) {
			w.sent.Sent[ashgrove][0].SentAt += 6 * time.Second
			w.mine(ashgrove, d)
		}},
		"never included":        {false, func(w *world, _ *tx) { w.idle(ashgrove, 10) }},
		"included late":         {false, func(w *world, d *tx) { w.idle(ashgrove, 40); w.mine(ashgrove, d) }},
		"reverted":              {false, func(w *world, d *tx) { w.mine(ashgrove, &tx{hash: d.hash}) }},
		"stranded by a reorg":   {false, func(w *world, d *tx) { w.mine(ashgrove, d); w.reorg(ashgrove, 1, nil); w.idle(ashgrove, 10) }},
		"a ledger that crashed": {false, func(w *world, _ *tx) { w.idle(brindle, 10) }},
		"lost after a halt":     {false, func(w *world, _ *tx) { w.scenario.Faults = []scenario.Fault{halt}; w.idle(ashgrove, 20) }},
		"held by a halt":        {true, func(w *world, _ *tx) { w.scenario.Faults = []scenario.Fault{halt}; w.idle(brindle, 60) }},
		"refused by a pause":    {true, func(w *world, d *tx) { w.mine(ashgrove, w.pause(), &tx{hash: d.hash}) }},
		"dropped by a reorg":    {true, func(w *world, d *tx) { w.mine(ashgrove, d); w.reorg(ashgrove, 1, nil, d); w.idle(ashgrove, 10) }},
		"sent as the run ended": {true, func(w *world, _ *tx) { w.idle(ashgrove, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if c.play(w, w.send(ashgrove, bob, 100)); c.offered {
				w.expect()
			} else {
				w.expect(LoadNotOffered)
			}
		})
	}
}

func TestClockRunsAgainFromAReorgThatUndoesADelivery(t *testing.T) {
	w := newWorld(t)
	kept, undone := w.send(ashgrove, bob, 10), w.send(ashgrove, bob, 20)
	w.mine(ashgrove, kept, undone)
	w.idle(ashgrove, 2)
	w.mine(brindle, w.deliver(kept.entry))
	mint := w.deliver(undone.entry)
	w.mine(brindle, mint)
	w.reorg(brindle, 1, nil)
	if got := w.expect().Mint.Redelivery; got.Count != 1 || got.P99 != never {
		t.Errorf("before the second delivery: %+v", got)
	}
	w.idle(brindle, 2)
	w.mine(brindle, mint)
	w.reorg(brindle, 1, nil)
	w.mine(brindle, mint) // This quicker one must not hide the other.

	w.scenario.Expect.RedeliveryP99 = &scenario.Duration{Duration: 3 * time.Second}
	if got := w.expect().Mint.Redelivery; got.Count != 1 || got.P99 != 3 {
		t.Errorf("after it: %+v", got)
	}
	w.scenario.Expect.RedeliveryP99.Duration--
	w.expect(Unexpected)
}

func TestClockRunsFromFinalityToFirstDelivery(t *testing.T) {
	w := newWorld(t)
	small, large, refused := w.send(ashgrove, bob, 10), w.send(ashgrove, bob, 2_000), w.send(ashgrove, stuck, 10)
	w.mine(ashgrove, small, large, refused) // at 1 s
	w.idle(ashgrove, 2)                     // lane 0 is final at 2 s, lane 1 at 3 s
	mint := w.deliver(small.entry, refused.entry, large.entry)
	w.mine(brindle, mint) // 4 s
	w.reorg(brindle, 1, nil)
	w.mine(brindle, mint) // 6 s
	w.idle(brindle, 1)
	w.mine(ashgrove, w.deliver(mint.entry)) // 8 s

	r := w.expect()
	for name, c := range map[string][2]Seconds{
		"p50": {r.Mint.P50, 1}, "p99": {r.Mint.P99, 2}, "max": {r.Mint.Max, 2},
		"surviving": {r.Mint.SurvivingP99, 4}, "from submit": {r.Mint.FromSubmitP99, 4},
		"lane 0": {r.Mint.ByLane[0].P99, 2}, "lane 1": {r.Mint.ByLane[1].P99, 1},
		"mints": {Seconds(r.Mint.Count), 2}, "points": {Seconds(len(r.Mint.Series)), 2}, "refund": {r.Refund.P99, 6},
	} {
		if c[0] != c[1] {
			t.Errorf("%s is %s, want %s", name, c[0], c[1])
		}
	}
	w.scenario.Expect.MintP99 = &scenario.Duration{Duration: 2 * time.Second}
	w.expect()
	w.scenario.Expect.MintP99.Duration--
	w.expect(Unexpected)
}

func TestAnUndeliveredTransferIsInfinitelyLate(t *testing.T) {
	w := newWorld(t)
	var burns []*tx
	for range 100 {
		burns = append(burns, w.send(brindle, bob, 10))
	}
	w.mine(brindle, burns...)
	w.idle(brindle, 1)
	var entries []entry
	for _, b := range burns {
		entries = append(entries, b.entry)
	}
	w.mine(ashgrove, w.deliver(entries...))
	w.now = w.now.Add(time.Minute)
	w.finalize(brindle, bob, 10)
	w.scenario.Expect.ReleaseP99 = &scenario.Duration{Duration: time.Hour}
	if r := w.expect().Release; r.P99 != 1 || r.Max != never || r.WorstMinuteP99 != never || r.Undelivered != 1 {
		t.Errorf("with 1 of 101 undelivered: %+v", r)
	}
	w.finalize(brindle, bob, 10)
	w.expect(Unexpected)
}

func TestAStuckLaneShowsBesideOneThatIsOnTime(t *testing.T) {
	w := newWorld(t)
	for range 100 {
		w.mine(ashgrove, w.deliver(w.finalize(brindle, bob, 10).entry))
	}
	w.finalize(brindle, bob, 2_000)
	w.scenario.Expect.ReleaseP99 = &scenario.Duration{Duration: time.Hour}
	w.expect()
	w.scenario.Expect.LaneP99 = w.scenario.Expect.ReleaseP99
	w.expect(Unexpected)
}

func TestExpectedPauses(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.Paused = new(true)
	w.mine(ashgrove, w.pause())
	w.expect(Unexpected)
	w.mine(brindle, w.pause())
	w.expect()
	w.reorg(brindle, 1, nil)
	w.expect(Unexpected)

	w = newWorld(t)
	w.scenario.Expect.Paused = new(false)
	w.mine(brindle, w.pause())
	w.reorg(brindle, 1, nil)
	w.expect(Unexpected)
}

func TestReportHasItsKeysAndReadsBack(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.Drained = new(true)
	d := w.finalize(ashgrove, bob, 100)
	report := w.expect(NotDrained)
	text := string(must.Get(json.Marshal(report)))
	for _, want := range []string{
		`"ok":false`, `"violations":[{"kind":"not_drained"`, `"transactions":["` + d.hash.Hex(),
		`"deposits":{"scheduled":1,"included":1,"finalized":1,"ended":0`, `"burns":{`,
		`"mint":{"count":1,"undelivered":1,"p50_s":null,"p99_s":null,"max_s":null,"worst_minute_p99_s":null,"surviving_p99_s":null,"from_submit_p99_s":null,"by_lane":[`,
		`"release":{"count":0`, `"refund":{`, `"paused":false,"pause_after_s":null`,
		`"stolen":{"minted":0,"paid_out":0,"expired":0}`, `"cap_spent":{"mint":0,"payout":0}`,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
	var again Report
	if err := json.Unmarshal([]byte(text), &again); err != nil || again.Mint.P99 != never {
		t.Errorf("read back a p99 of %s: %v", again.Mint.P99, err)
	}
	var summary strings.Builder
	if err := report.Summary(&summary); err != nil || !strings.Contains(summary.String(), d.hash.Hex()) || !strings.HasSuffix(summary.String(), "FAILED\n") {
		t.Errorf("%v:\n%s", err, summary.String())
	}
}

func TestDrainWaitsForRefundsAndForTheLoad(t *testing.T) {
	w := newWorld(t)
	ends := func(unsent int) bool {
		return w.checker().seal([]Pending{func(chain protocol.Side) (int, common.Hash) {
			return unsent, w.published[chain][len(w.published[chain])-1].Header.Hash()
		}}, false)
	}
	skip := w.deliver(w.finalize(ashgrove, stuck, 100).entry)
	w.mine(brindle, skip)
	w.idle(brindle, 1)
	if ends(0) {
		t.Error("drained with a refund unpaid")
	}
	w.mine(ashgrove, w.deliver(skip.entry))
	if ends(1) || !ends(0) {
		t.Errorf("drained with load pending: %t, with none: %t", ends(1), ends(0))
	}

	c := w.checker()
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	c.Drain(expired, func(protocol.Side) (int, common.Hash) { return 1, common.Hash{} })
	w.reorg(ashgrove, 1, nil)
	if err := c[0].Observe(ashgrove, w.published[ashgrove][len(w.published[ashgrove])-1]); err != nil || !c.Report(w.sent).Drained {
		t.Errorf("a reorg after the drain changed the verdict: %v", err)
	}
}

func TestRefusesAHistoryWithAGap(t *testing.T) {
	w := newWorld(t)
	c := w.checker()
	w.idle(ashgrove, 3)
	if err := c[0].Observe(ashgrove, w.published[ashgrove][0], w.published[ashgrove][2]); err == nil {
		t.Error("block 3 was taken without block 2")
	}
}

func TestGasPerBlockCoversOnlyTrafficInBothDirections(t *testing.T) {
	w := newWorld(t)
	w.scenario.Duration.Duration = 4 * time.Second
	w.scenario.Traffic = []scenario.Phase{{Deposits: 1}, {At: scenario.Duration{Duration: 2 * time.Second}, Deposits: 1, Burns: 1}}
	for _, gas := range []uint64{900, 10, 30, 900} { // one a second
		w.mine(brindle).Header.GasUsed = gas
	}
	if got := w.expect().Brindle.GasPerBlock; got.Mean != 20 || got.Max != 30 {
		t.Errorf("the gas in a block is %+v", got)
	}
}

func TestTheSustainedRateLeavesOutBothEndsOfARun(t *testing.T) {
	var samples []sample
	for second, count := range map[int64]int{0: 5, 100: 24, 112: 24, 124: 24, 136: 24, 500: 5} {
		samples = append(samples, slices.Repeat([]sample{{deliveredIn: &block{published: time.Unix(second, 0)}}}, count)...)
	}
	if got := latencyOf(append(samples, sample{first: never})).SustainedRate; got != 2 {
		t.Errorf("24 transfers every 12 s came to %g a second", got)
	}
}
