package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// keptHeads is how many of a ledger's heads a Tracker remembers, to tell how deep a reorg is.
	keptHeads = 128
	// pacedBlocks is how many gaps between blocks give a ledger's block time.
	pacedBlocks = 8
	// reviewAfter is how long a reason is left standing that no block is certain to change, such as a pause or a spent cap.
	reviewAfter = 30 * time.Second
)

// Tracker follows any number of payments, and keeps nothing about them. Track describes some, and returns a small Watch. Due tells
// from that, without a request, when to describe them again. So a block costs requests only for the payments that it moves.
// It is safe for concurrent use.
type Tracker struct {
	client *Client
	mu     sync.Mutex
	sides  [len(protocol.Sides)]trackedLedger
}

// trackedLedger is the last look at a ledger that succeeded. Its slices are only appended to.
type trackedLedger struct {
	view  *view
	state ledgerState
	heads []ethrpc.Header // of the view's branch, oldest first
	forks []uint64        // for each reorg, a height below which it changed nothing
	debts debtMark
}

// debtMark changes whenever a debt is paid, struck or restored.
type debtMark struct{ payments, correctedAt uint64 }

// NewTracker returns a Tracker that has seen no block.
func (c *Client) NewTracker() *Tracker { return &Tracker{client: c} }

func (t *Tracker) ledgers() [len(protocol.Sides)]trackedLedger {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sides
}

// Advance moves on to a ledger's newest block. It returns an error if that is too old. Call it from one goroutine for each ledger.
func (t *Tracker) Advance(ctx context.Context, side protocol.Side) error {
	l := t.ledgers()[side]
	v, err := t.client.source(side.Outbound()).look(ctx)
	if err != nil {
		return err
	} else if l.view != nil && (v.head.Hash == l.view.head.Hash || v.head.Number < l.view.head.Number) {
		return v.behind
	}
	if l.state, err = v.state(ctx); err != nil {
		return err
	}
	if side == protocol.Ashgrove {
		if l.debts.payments, err = v.DebtPayments(ctx, v.head.Hash); err != nil {
			return v.named(err)
		}
		l.debts.correctedAt = l.state.CorrectedAt
	}
	if err := l.extend(ctx, v); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sides[side] = l
	return v.behind
}

// extend adds a view's head to the branch, and notes a reorg.
func (l *trackedLedger) extend(ctx context.Context, v *view) error {
	if l.view == nil && v.head.Number > 0 {
		parent, err := v.header(ctx, v.head.Number-1)
		if err != nil {
			return err
		}
		l.heads = []ethrpc.Header{parent}
	}
	kept, fork := len(l.heads), uint64(0)
	for ; kept > 0; kept-- {
		if stands, err := v.follows(ctx, l.heads[kept-1]); err != nil {
			return err
		} else if stands {
			fork = l.heads[kept-1].Number + 1
			break
		}
	}
	if kept < len(l.heads) {
		l.forks = append(l.forks, fork)
	}
	l.view, l.heads = v, append(slices.Clone(l.heads[max(kept-keptHeads, 0):kept]), v.head)
	return nil
}

// Pace returns the timestamp of a ledger's newest block, and the shortest time that one of its last blocks took. Both are zero at first.
func (t *Tracker) Pace(side protocol.Side) (newest time.Time, blockTime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heads, least := t.sides[side].heads, uint64(math.MaxUint64)
	if len(heads) < 2 {
		return time.Time{}, 0
	}
	for i := max(len(heads)-pacedBlocks, 1); i < len(heads); i++ {
		least = min(least, (heads[i].Time-heads[i-1].Time)/(heads[i].Number-heads[i-1].Number))
	}
	return time.Unix(int64(heads[len(heads)-1].Time), 0), time.Duration(least) * time.Second
}

// Watch is what some payments wait for. In its heights and numbers, zero means none.
type Watch struct {
	sides [len(protocol.Sides)]struct {
		height  uint64                 // at which something becomes final, or is worth another look
		numbers [protocol.Lanes]uint64 // the first entries that this ledger's inbox has yet to take
		signsAt uint64                 // the height from which a delivery is expected
		restsOn uint64                 // the last block that the answers depend on
		forks   int                    // how many reorgs the answers have taken in
	}
	debts    *debtMark
	reviewAt time.Time
}

// NextBlock returns a Watch for payments that are about to be sent on a ledger.
func (t *Tracker) NextBlock(source protocol.Side) *Watch {
	w, l := new(Watch), t.ledgers()[source]
	if w.sides[source].height = 1; l.view != nil {
		w.sides[source].height += l.view.head.Number
	}
	return w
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
func (t *Tracker) Due(w *Watch, now time.Time) Urgency {
	t.mu.Lock()
	defer t.mu.Unlock()
	reached := func(goal, count uint64) bool { return goal != 0 && goal <= count }
	for side := range t.sides {
		l, awaited := &t.sides[side], &w.sides[side]
		if l.view == nil {
			continue
		}
		undoes := func(fork uint64) bool { return fork <= awaited.restsOn }
		if reached(awaited.height, l.view.head.Number) || slices.ContainsFunc(l.forks[awaited.forks:], undoes) {
			return Moved
		}
		for lane, number := range awaited.numbers {
			if reached(number, l.state.Cursors[lane].Count) {
				return Moved
			}
		}
		if w.reviewAt.IsZero() && reached(awaited.signsAt, l.view.head.Number) {
			w.reviewAt = now.Add(reviewAfter)
		}
	}
	if !w.reviewAt.IsZero() && now.After(w.reviewAt) || w.debts != nil && *w.debts != t.sides[protocol.Ashgrove].debts {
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
func (w *Watch) awaitFinal(side protocol.Side, tx *transfer.Tx) bool {
	if tx == nil || tx.Block == 0 || tx.Confirmations.Reached() {
		return false
	}
	lower(&w.sides[side].height, finalAt(*tx))
	w.sides[side].restsOn = max(w.sides[side].restsOn, tx.Block)
	return true
}

// add watches for whatever can next happen to a transfer.
func (w *Watch) add(t *transfer.Transfer, debts *debtMark, now time.Time) {
	if t.Refund != nil { // It was queued by the deposit's delivery, which is final before the refund can end.
		t = t.Refund
	}
	to := t.Direction.Destination()
	source := &w.sides[t.Direction.Source()]
	source.restsOn = max(source.restsOn, t.Source.Block)
	if t.Stage == transfer.Owed {
		w.debts = debts
	}
	switch {
	case t.Ended():
		isDelivering, isRepairing := w.awaitFinal(to, t.Destination), w.awaitFinal(to, &t.Repair)
		if isDelivering || isRepairing || t.Final() {
			return
		}
	case t.Reason == transfer.ForDepth:
		lower(&w.sides[to].numbers[t.ID.Lane], t.ID.Number)
		lower(&source.signsAt, finalAt(t.Source))
		return
	case t.Stage == transfer.Held: // Its number may be taken already, if only because the source is read at an earlier moment.
		w.awaitFinal(t.Direction.Source(), &t.Source)
	default:
		lower(&w.sides[to].numbers[t.ID.Lane], t.ID.Number)
	}
	w.reviewAt = now.Add(reviewAfter)
}
