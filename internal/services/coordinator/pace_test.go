package coordinator

import (
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// newMintBacklog returns two coordinators, of which the first has begun on a backlog that needs every block for over a minute.
func newMintBacklog(t *testing.T) (w *traffic, active, standby *peer) {
	w = newTraffic(t, protocol.Deposits)
	w.caps.Burst *= 10
	w.run(2*time.Second, nil)
	defaults := func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig }
	active, standby = w.join(tick, defaults), w.join(tick, defaults)
	w.arrive(30_000)
	w.run(time.Minute, func() bool { return active.nonce > 3 })
	return w, active, standby
}

// unusedBlocks runs that many blocks, and returns how many had no delivery.
func (w *traffic) unusedBlocks(blocks int) (unused int) {
	before := w.destination.Status.Consumed()
	w.run(time.Duration(blocks)*w.blockTime, func() bool {
		if before == w.destination.Status.Consumed() {
			unused++
		}
		before = w.destination.Status.Consumed()
		return false
	})
	return unused
}

func TestMintsLoseNoBlockToTrafficAtTheSuggestedTip(t *testing.T) {
	t.Parallel()
	w, _, standby := newMintBacklog(t)
	suggested := must.Get(w.destination.SuggestTip(t.Context())).Int64()
	w.space, w.crowdTip, w.highestTip = 10_000, suggested, 0
	if unused := w.unusedBlocks(20); unused > 0 || standby.sent > 0 || w.highestTip > suggested+1 {
		t.Errorf("%d of 20 blocks had no delivery, the standby sent %d, and the tip reached %d", unused, standby.sent, w.highestTip)
	}
}

// showLate has the nodes take that many milliseconds to show each of the next blocks, and returns how many blocks that cost.
func (w *traffic) showLate(delaysMs ...int) (unused int) {
	w.shownAfter = map[uint64]time.Duration{}
	for i, delay := range delaysMs {
		w.shownAfter[must.Get(w.destination.Head(w.Context())).Number+1+uint64(i)] = time.Duration(delay) * time.Millisecond
	}
	return w.unusedBlocks(len(delaysMs) + 4)
}

func TestOnlyTheFirstBlockThatTheNodesShowLateCostsMintsABlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delaysMs   []int
		stallEvery time.Duration
		losesARace bool
	}{
		"every block":                 {delaysMs: slices.Repeat([]int{1100}, 12)},
		"every block, and some steps": {delaysMs: slices.Repeat([]int{1100}, 24), stallEvery: 3 * tick},
		"after one lost race":         {delaysMs: slices.Repeat([]int{1100}, 12), losesARace: true},
		"as measured on busy validators": {delaysMs: []int{
			710, 670, 530, 920, 2550, 2280, 1790, 1150, 1240, 870, 690, 730, 680, 560, 670, 670, 1040, 590, 760, 1010, 1150, 1050, 730, 950, 670,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, active, standby := newMintBacklog(t)
			active.stallEvery = c.stallEvery
			first := w.showLate(1200)
			if c.losesARace {
				active.relayer.loseSlot()
			}
			later := w.showLate(c.delaysMs...)
			if first > 1 || later > 0 || active.reverted > 0 || standby.sent > 0 {
				t.Errorf("%d and then %d blocks had no delivery, %d batches reverted, and the standby sent %d", first, later, active.reverted, standby.sent)
			}
		})
	}
}

// The batch that a full block leaves out meets the next. If the news of that takes over a block, a spoiled batch has
// the block after, and uses up the nonce of its replacement, which costs one more.
func TestMintsRecoverAtOnceAfterEarlyBatchesHaveMet(t *testing.T) {
	t.Parallel()
	for delayMs, mostLost := range map[int]int{700: 1, 1100: 3} {
		w, _, _ := newMintBacklog(t)
		w.showLate(1200)
		full := must.Get(w.destination.Head(t.Context())).Number + 6
		w.space, w.stranger = 10_000, func(block uint64) uint64 { return map[uint64]uint64{full: w.space}[block] }
		if lost := w.showLate(slices.Repeat([]int{delayMs}, 16)...); lost > mostLost {
			t.Errorf("with blocks shown %d ms late, %d had no delivery", delayMs, lost)
		}
	}
}
