package coordinator

import (
	"slices"
	"time"
)

const (
	// sendAhead is how long before a block is due its deliveries are sent, apart from the way to the node.
	sendAhead = 2 * time.Second
	// maxTimedBlock is the longest block time for which deliveries are timed. Longer gaps are those of a ledger without a schedule.
	maxTimedBlock = 15 * time.Second
	// newFor is for how many heads a new process takes itself to be far from its node, whatever it has measured.
	newFor = 3
	// flowGap is the longest pause between signed checkpoints while traffic is steady.
	flowGap = 1500 * time.Millisecond
	// leastHeld is how many releases must arrive for each block before they are gathered. A coordinator that stops while
	// it holds them costs them that block, which only the gas of heavy traffic is worth.
	leastHeld = 512
)

// timing is what the relayer needs to gather a block's payouts into few deliveries. Each delivery pays for its signatures,
// its cursors and a transfer to every recipient, and is included no sooner for being sent early.
type timing struct {
	signed   uint64
	signedAt time.Time // when that count last changed
	// heldSince is when the work that is being held back could first have been sent, or zero.
	heldSince time.Time
	// Before the block lossyUntil the nodes may drop a batch, so the last one needs time to be missed and sent again.
	lossyUntil uint64
}

func (t *timing) observe(signed uint64, now time.Time) {
	if signed != t.signed {
		t.signed, t.signedAt = signed, now
	}
}

// isTooEarly reports whether a batch should wait for more entries, because it can do so and still make the same block.
// A wrong clock or a lagging node only widens the time in which batches are sent.
func (r *Relayer) isTooEarly(b batch, now time.Time) bool {
	blockTime := r.blockTime()
	if r.status.HasSlot() || blockTime <= sendAhead || blockTime > maxTimedBlock || (b.isFilled && r.isAppraised(b)) {
		return false
	}
	due, lateness, trip := time.Unix(int64(r.head.Time), 0).Add(blockTime), slices.Min(r.clock.lateness[:]), slices.Max(r.roundTrips[:])
	closes := due
	if r.clock.heads > 1 { // The first head may have been there for a while, so it says nothing of the clock.
		closes = due.Add(max(lateness-time.Second, 0))
	}
	lastCall := closes
	if !within(r.signatures.signed(), b.reach) { // If it just missed its block, it would take the next one's room from what it leaves out.
		if r.head.Number < r.timing.lossyUntil {
			trip = max(trip, time.Second/2)
		} else if r.clock.heads <= newFor {
			trip = max(trip, time.Second/4)
		}
		lastCall = closes.Add(-min(4*trip, max(blockTime/6, time.Second)))
	}
	if !now.Before(lastCall) {
		return now.Sub(closes) < blockTime/3 // It is too late for this block, unless that is long overdue.
	}
	// After a failure there must be time to try again. In full blocks, small batches fit the gaps, and early ones win ties.
	if r.simulateNext || r.sendErr != nil || r.head.IsFull() || blockTime < 3*sendAhead || slices.Min(r.arrivals[:]) < leastHeld {
		return false
	}
	return now.Before(r.sendingOpens(now))
}

// sendingOpens returns when the gathering for the next block ends.
func (r *Relayer) sendingOpens(now time.Time) time.Time {
	due := time.Unix(int64(r.head.Time), 0).Add(r.blockTime())
	opens := due.Add(min(slices.Min(r.clock.lateness[:]), 0) - sendAhead - 2*slices.Max(r.roundTrips[:]))
	if signedAt := r.timing.signedAt; signedAt.Before(opens) && now.Sub(signedAt) < flowGap {
		return opens.Add(sendAhead / 2) // The next checkpoint is about to come.
	}
	return opens
}
