package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

func TestARememberedShortfallStandsUntilACureOfEitherLedger(t *testing.T) {
	t.Parallel()
	for _, late := range protocol.Sides {
		for _, isCured := range []bool{false, true} {
			t.Run(fmt.Sprint(late, " is late, cured=", isCured), func(t *testing.T) {
				w := start(t)
				mint := w.ends[brindle].Custodian
				rebook := func() { w.timelocked(brindle, mint, bridge.Mint.PackRebook(w.books(brindle).Held)) }
				w.inflate(unit)
				w.wantPaused(30*time.Second, judge.Unexplained)
				rebook()
				w.asAdmin(ashgrove, w.resumption(ashgrove))
				w.wantPaused(13*time.Second, judge.Shortfall)

				if w.stop(); isCured {
					w.call(brindle, w.inService(brindle), mint, bridge.Mint.PackRedeem(robber, wide(unit)))
					w.nextBlock(brindle)
					rebook()
				}
				for _, side := range protocol.Sides {
					w.asAdmin(side, w.resumption(side))
				}
				w.nodes[late].Down = true
				w.restart()
				if w.run(24 * time.Second); w.status(late.Other()).Paused == isCured {
					t.Fatalf("the %s has paused=%t", late.Other().Contract(), isCured)
				}
				if w.nodes[late].Down = false; isCured {
					w.run(24 * time.Second)
					w.wantRunning()
				}
			})
		}
	}
}

func TestAMemoryOfTheLastReleaseCoversAnAbsenceLongerThanTheLookback(t *testing.T) {
	w := start(t)
	w.stop()
	w.memory.Bookmarks[ashgrove].Began = time.Time{} // 0.2.0 saved none.
	w.config.Lookback.Duration = time.Minute
	w.gift(1_000 * unit)
	w.run(24 * time.Second)
	w.drain(10 * unit)
	w.run(8 * time.Minute)
	w.restart()
	w.wantPaused(15*time.Second, judge.Unexplained)
}
