package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// startTagged returns a world whose Brindle is final by a tag that is the given time behind, on nodes that keep 128 states.
// Its monitor has just started, so it has recorded none of the blocks in between.
func startTagged(t *testing.T, lag time.Duration, configure func(*monitor.Config)) *world {
	t.Parallel()
	w := deployedWith(t, [2]protocol.FinalityTag{brindle: protocol.TagFinalized})
	w.tagLag, w.nodes[brindle].KeepsStates = uint64(lag/time.Second), 128
	w.run(lag + 5*time.Minute)
	configure(&w.config)
	w.restart()
	w.run(30 * time.Second)
	if w.wantCalm(); w.status(ashgrove).Cursors[0].Count == 0 {
		t.Fatal("nothing has been released")
	}
	return w
}

func TestUnderATagADeepReorgALateTagAndAStalledOnePauseNothing(t *testing.T) {
	w := startTagged(t, 10*time.Minute, func(c *monitor.Config) { c.MaxUnverified, c.Brindle.MinFinalityTime.Duration = 1, 9*time.Minute })
	w.nodes[brindle].TagLag = 30
	w.run(90 * time.Second)
	w.wantCalm()
	w.ledgers[brindle].Reorg(500, false)
	w.run(130 * time.Second)
	w.wantCalm()
	w.tagLag = 1 << 20
	w.run(time.Minute)
	w.wantCalm()
}

// This is TestLossUnderTheDefaultCaps with both ledgers' finality half an hour away. SECURITY.md quotes the results.
func TestLossWhileFinalityIsHalfAnHourAway(t *testing.T) {
	t.Parallel()
	past := deployedWith(t, [2]protocol.FinalityTag{protocol.TagFinalized, protocol.TagFinalized})
	past.tagLag = 30 * 60
	past.gift(50_000_000 * unit)
	for _, side := range protocol.Sides {
		past.timelocked(side, past.ends[side].Inbox, bridge.Inbox.PackSetCaps(bridge.PackCaps(protocol.DefaultCaps[side])))
	}
	past.run(33 * time.Minute)
	for name, test := range map[string]struct {
		minFinality, idle time.Duration
		maxUnverified     protocol.Amount
		minter            protocol.Amount // the most that it may lose
	}{
		"by default":                           {minter: 25_000_000},
		"with min_finality_time":               {minFinality: 12 * time.Minute, minter: 7_000_000},
		"Brindle idle for less than that":      {minFinality: 12 * time.Minute, idle: 10 * time.Minute},
		"idle for longer, with max_unverified": {minFinality: time.Minute, idle: 2 * time.Minute, maxUnverified: unit},
	} {
		for _, phase := range []int{0, 1, 10, 11} {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				t.Parallel()
				w := past.branch(t)
				w.tagLag, w.nodes[ashgrove].KeepsStates, w.nodes[brindle].KeepsStates = past.tagLag, 128, 128
				w.config.Ashgrove.MinFinalityTime.Duration, w.config.Brindle.MinFinalityTime.Duration = test.minFinality, test.minFinality
				w.config.MaxUnverified, w.halted[brindle] = test.maxUnverified, test.idle > 0
				w.run(test.idle)
				w.restart()
				w.run(12 * time.Second)
				w.nextBlock(ashgrove)
				w.run(time.Duration(phase) * time.Second)
				w.wantRunning()
				stolen := w.raid()
				if t.Log(stolen); stolen[ashgrove] == 0 || stolen[ashgrove] > 25_000_000*unit || stolen[brindle] > test.minter*unit {
					t.Errorf("the thief took %v", stolen)
				}
			})
		}
	}
}

// A theft below the limit for a halted source stands until that source makes a block.
func TestAForgeryAgainstALongIdleSourceIsFoundByItsNextBlock(t *testing.T) {
	w := startTagged(t, 2*time.Minute, func(*monitor.Config) {})
	w.halted[brindle], w.idle = true, true
	w.forge(ashgrove, 1, w.loot(ashgrove, unit))
	w.run(2 * time.Minute)
	w.wantRunning()
	w.wantAlert(monitor.Blind, brindle)
	w.halted[brindle] = false
	w.wantPaused(13*time.Second, judge.Forgery)
}

func TestUnderATagADonationCountsOnlyOnceItIsFinal(t *testing.T) {
	t.Parallel()
	w := deployedWith(t, [2]protocol.FinalityTag{ashgrove: protocol.TagSafe})
	w.idle, w.nodes[ashgrove].KeepsStates = true, 40
	w.restart()
	l := w.ledgers[ashgrove]
	w.run(time.Minute)
	w.gift(unit)
	w.run(50 * 12 * time.Second)
	l.Reorg(52, false)
	w.gift(unit)
	w.run(50 * 12 * time.Second)
	w.wantRunning()
	for range 2 { // The tag passes the orphaned donation, and then the other.
		l.Finalized = l.Tip().Number - 45
		w.run(50 * 12 * time.Second)
	}
	w.drain(unit)
	w.wantPaused(24*time.Second, judge.Unexplained)
}

func TestUnderATagAForgeryAmongTheWaitingEntriesIsFoundAtOnce(t *testing.T) {
	w := startTagged(t, 10*time.Minute, func(*monitor.Config) {})
	w.idle = true
	w.forge(ashgrove, 2, w.loot(ashgrove, unit)) // The source has more entries and more value than this.
	w.wantPaused(24*time.Second, judge.Forgery)
}

func TestTrueEntriesThatAreDeliveredBeforeTheTag(t *testing.T) {
	t.Parallel()
	for name, minFinality := range map[string]time.Duration{"are proof with min_finality_time": 5 * time.Minute, "are suspicious without": 0} {
		t.Run(name, func(t *testing.T) {
			w := startTagged(t, 10*time.Minute, func(c *monitor.Config) { c.Brindle.MinFinalityTime.Duration = minFinality })
			w.idle = true
			w.relay(ashgrove, [3]uint32{12, 12, 12})
			if w.nextBlock(ashgrove); minFinality > 0 {
				w.wantPaused(24*time.Second, judge.Premature)
				return
			}
			w.run(70 * time.Second)
			w.wantRunning()
			w.wantAlert(monitor.Suspicious, ashgrove)
		})
	}
}
