package following

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	// keptHeads is how many of a ledger's heads a Tracker remembers, to tell how deep a reorg is.
	keptHeads = 128
	// pacedBlocks is how many gaps between blocks give a ledger's block time.
	pacedBlocks = 8
)

// Tracker follows any number of payments, and keeps nothing about them. Track describes some, and returns a small Watch. Due tells
// from that, without a request, when to describe them again. So a block costs requests only for the payments that it moves.
// It is safe for concurrent use.
type Tracker struct {
	client *Follower
	mu     sync.Mutex
	sides  trackedLedgers
	last   *lastLedgers
}

type trackedLedgers [len(protocol.Sides)]trackedLedger

// trackedLedger is the last look at a ledger that succeeded. Its slices are only appended to.
type trackedLedger struct {
	view  *reading.View
	state reading.LedgerState
	heads []ethrpc.Header // of the view's branch, oldest first
	forks []uint64        // for each reorg, a height below which it changed nothing
	debts debtMark
	logs  window // empty, except in a Forward
}

// debtMark changes whenever a debt is paid, struck or restored.
type debtMark struct{ payments, correctedAt uint64 }

// NewTracker returns a Tracker that has seen no block.
func (c *Follower) NewTracker() *Tracker { return &Tracker{client: c, last: new(lastLedgers)} }

func (t *Tracker) ledgers() trackedLedgers {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sides
}

// Advance moves on to a ledger's newest block. It returns an error if that is too old. Call it from one goroutine for each ledger.
func (t *Tracker) Advance(ctx context.Context, side protocol.Side) error {
	l := t.ledgers()[side]
	v, err := t.client.Ledgers[side].Look(ctx)
	if err != nil {
		return err
	} else if l.view != nil && (v.Head.Hash == l.view.Head.Hash || v.Head.Number < l.view.Head.Number) {
		return v.Behind
	}
	if l.state, err = v.State(ctx); err != nil {
		return err
	}
	if side == protocol.Ashgrove {
		if l.debts.payments, err = v.DebtPayments(ctx, v.Head.Hash); err != nil {
			return v.Named(err)
		}
		l.debts.correctedAt = l.state.CorrectedAt
	}
	if err := l.extend(ctx, v); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sides[side] = l
	return v.Behind
}

// extend adds a view's head to the branch, and notes a reorg.
func (l *trackedLedger) extend(ctx context.Context, v *reading.View) error {
	if l.view == nil && v.Head.Number > 0 {
		parent, err := v.Header(ctx, v.Head.Number-1)
		if err != nil {
			return err
		}
		l.heads = []ethrpc.Header{parent}
	}
	kept, fork := len(l.heads), uint64(0)
	for ; kept > 0; kept-- {
		if stands, err := v.Follows(ctx, l.heads[kept-1]); err != nil {
			return err
		} else if stands {
			fork = l.heads[kept-1].Number + 1
			break
		}
	}
	if kept < len(l.heads) {
		l.forks = append(l.forks, fork)
	}
	l.view, l.heads = v, append(slices.Clone(l.heads[max(kept-keptHeads, 0):kept]), v.Head)
	return nil
}

// IsPaused reports whether the bridge was paused on a ledger, and not winding down, at the last look that succeeded.
func (t *Tracker) IsPaused(side protocol.Side) bool {
	state := t.ledgers()[side].state
	return state.Paused && !state.WindingDown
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
