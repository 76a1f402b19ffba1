package following

import (
	"slices"
	"time"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ReviewAfter is how long a reason is left standing that no block is certain to change, such as a pause or a spent cap.
const ReviewAfter = 30 * time.Second

// Watch is what some payments wait for. Each lane has its own part, because the lanes move at different times.
type Watch struct {
	lanes  [protocol.Lanes]laneWatch
	limits protocol.LaneLimits // which gave the lanes of the payments that have no ID
}

// laneWatch is what the payments of one lane wait for. In its heights and numbers, zero means none.
type laneWatch struct {
	sides [len(protocol.Sides)]struct {
		height  uint64 // at which something becomes final, or is worth another look
		number  uint64 // the first entry that this ledger's inbox has yet to take
		signsAt uint64 // the height from which a delivery is expected
		restsOn uint64 // the last block that the answers depend on
		forks   int    // how many reorgs the answers have taken in
	}
	debts    *debtMark
	fillFrom uint64 // the first block of Brindle that may have a fill which the answers lack
	reviewAt time.Time
}

// NextBlock returns a Watch for payments that are about to be sent on a ledger.
func (t *Tracker) NextBlock(source protocol.Side) *Watch {
	w, next := new(Watch), uint64(1)
	if v := t.ledgers()[source].view; v != nil {
		next += v.Head.Number
	}
	for lane := range w.lanes {
		w.lanes[lane].sides[source].height = next
	}
	return w
}

// resume returns a Watch that has only the unchanged lanes of the last one, which may be nil.
func resume(last *Watch, limits protocol.LaneLimits, ledgers *trackedLedgers, now time.Time) (_ *Watch, isUnchanged [protocol.Lanes]bool) {
	w := &Watch{limits: limits}
	for lane := range w.lanes {
		if last != nil && last.limits == limits {
			if kept := last.lanes[lane]; kept.due(lane, ledgers, now) == Unchanged {
				w.lanes[lane], isUnchanged[lane] = kept, true
			}
		}
		for side := range ledgers {
			w.lanes[lane].sides[side].forks = len(ledgers[side].forks)
		}
	}
	return w, isUnchanged
}

// Urgency says whether to Track some payments again.
type Urgency int

// The urgencies, in rising order.
const (
	Unchanged Urgency = iota
	Doubtful          // A reason or a debt may have changed. That can hold for a whole backlog at once.
	Moved
)

// Due judges a Watch by the newest blocks.
func (t *Tracker) Due(w *Watch, now time.Time) (most Urgency) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for lane := range w.lanes {
		most = max(most, w.lanes[lane].due(lane, &t.sides, now))
	}
	return most
}

func (w *laneWatch) due(lane int, ledgers *trackedLedgers, now time.Time) Urgency {
	reached := func(goal, count uint64) bool { return goal != 0 && goal <= count }
	for side := range ledgers {
		l, awaited := &ledgers[side], &w.sides[side]
		if l.view == nil {
			continue
		}
		undoes := func(fork uint64) bool { return fork <= awaited.restsOn }
		if reached(awaited.height, l.view.Head.Number) || reached(awaited.number, l.state.Cursors[lane].Count) ||
			slices.ContainsFunc(l.forks[awaited.forks:], undoes) {
			return Moved
		}
		if protocol.Side(side) == protocol.Brindle && reached(w.fillFrom, l.view.Head.Number) && l.logs.mayHaveFillFrom(w.fillFrom) {
			return Moved
		}
		if w.reviewAt.IsZero() && reached(awaited.signsAt, l.view.Head.Number) {
			w.reviewAt = now.Add(ReviewAfter)
		}
	}
	if !w.reviewAt.IsZero() && now.After(w.reviewAt) || w.debts != nil && *w.debts != ledgers[protocol.Ashgrove].debts {
		return Doubtful
	}
	return Unchanged
}

// lower sets a goal, unless it has an earlier one.
func lower(goal *uint64, value uint64) {
	if *goal == 0 || value < *goal {
		*goal = value
	}
}

func finalAt(tx transfer.Tx) uint64 { return tx.Block + tx.Confirmations.Need - 1 }

// awaitFinal watches a transaction until it is final, and reports whether it has yet to become so.
func (w *laneWatch) awaitFinal(side protocol.Side, tx *transfer.Tx) bool {
	if tx == nil || tx.Block == 0 || tx.Confirmations.Reached() {
		return false
	}
	lower(&w.sides[side].height, finalAt(*tx))
	w.sides[side].restsOn = max(w.sides[side].restsOn, tx.Block)
	return true
}

// add watches for whatever can next happen to a transfer.
func (w *laneWatch) add(t *transfer.Transfer, ledgers *trackedLedgers, now time.Time) {
	ashgrove, brindle := &ledgers[protocol.Ashgrove], &ledgers[protocol.Brindle]
	switch {
	case t.Fill != nil:
		w.awaitFinal(protocol.Brindle, &t.Fill.Tx)
	case t.Offer != nil && t.Destination == nil && !t.Ended() && int64(brindle.view.Head.Time) <= t.Offer.FillBy.Unix():
		w.fillFrom, w.sides[protocol.Brindle].restsOn = brindle.view.Head.Number+1, brindle.view.Head.Number
	case t.Onward != nil && !t.Onward.ForwardBy.IsZero() && !t.Final():
		lower(&w.sides[protocol.Ashgrove].height, ashgrove.view.Head.Number+1)
		if t.Onward.Deposit != nil && t.Reason != transfer.ForDepth && t.Stage != transfer.Owed { // Nothing here follows the last ledger's blocks.
			lower(&w.sides[protocol.Brindle].height, brindle.view.Head.Number+1)
		}
		return
	case t.Onward != nil && t.Onward.Deposit != nil && t.Stage == transfer.Owed:
		w.reviewAt = now.Add(ReviewAfter)
		return
	}
	if t.Refund != nil { // It was queued by the deposit's delivery, which is final before the refund can end.
		t = t.Refund
	}
	to := t.Direction.Destination()
	source := &w.sides[t.Direction.Source()]
	source.restsOn = max(source.restsOn, t.Source.Block)
	if t.Stage == transfer.Owed { // Another branch can have as many payments of debts, but to other creditors.
		w.debts, w.sides[protocol.Ashgrove].restsOn = new(ashgrove.debts), ashgrove.view.Head.Number
	}
	switch {
	case t.Ended():
		isDelivering, isRepairing := w.awaitFinal(to, t.Destination), w.awaitFinal(to, &t.Repair)
		if isDelivering || isRepairing || t.Final() {
			return
		}
	case t.Reason == transfer.ForDepth:
		lower(&w.sides[to].number, t.ID.Number)
		lower(&source.signsAt, finalAt(t.Source))
		return
	case t.Stage == transfer.Held: // Its number may be taken already, if only because the source is read at an earlier moment.
		w.awaitFinal(t.Direction.Source(), &t.Source)
	default:
		lower(&w.sides[to].number, t.ID.Number)
	}
	w.reviewAt = now.Add(ReviewAfter)
}
