package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"trestle.example/trestle/lab/ledger/control"
)

// askTimeout bounds a question that is asked only for evidence.
const askTimeout = 2 * time.Second

func reorg(ctx context.Context, a *act) (effect, error) {
	// If a lost answer makes it happen twice, the second is no deeper than the first.
	done, err := insist(ctx, a, time.Minute, func(ctx context.Context) (control.Reorged, error) {
		return a.plan.Ledger(a.target.Chain()).Reorg(ctx, control.Reorg{Depth: a.Depth, DropShare: a.DropShare})
	})
	if err != nil {
		return effect{}, err
	}
	a.evidence["committed_s"] = seconds(time.Since(a.start))
	a.evidence["orphaned"], a.evidence["added"] = done.Orphaned, done.Added
	a.evidence["transactions_dropped"], a.evidence["transactions_returned"] = len(done.Dropped), done.Returned+done.Waiting
	if len(done.Orphaned) != a.Depth {
		return effect{}, fmt.Errorf("it replaced %d blocks, not %d", len(done.Orphaned), a.Depth)
	}
	return effect{}, nil
}

// haltState counts the faults that halt one ledger.
type haltState struct {
	mu    sync.Mutex
	holds int
}

func halt(ctx context.Context, a *act) (effect, error) {
	halted, err := a.changeHalt(ctx, +1)
	if err != nil {
		return effect{}, err
	}
	a.evidence["halted_at_block"] = halted.Head.Number
	return effect{
		witness: func() error {
			leader, found := a.leaderStatus()
			if !found {
				return nil // without a leader it makes no blocks either
			}
			a.evidence["block_at_end"] = leader.Head.Number
			if leader.Head.Number > halted.Head.Number {
				return fmt.Errorf("the ledger went on from block %d to %d", halted.Head.Number, leader.Head.Number)
			}
			return nil
		},
		undo: func(ctx context.Context) error {
			_, err := a.changeHalt(ctx, -1)
			return err
		},
	}, nil
}

func (a *act) changeHalt(ctx context.Context, by int) (control.Status, error) {
	state := &a.halts[a.target.Chain()]
	state.mu.Lock()
	defer state.mu.Unlock()
	state.holds += by
	return insist(ctx, a, 5*time.Second, func(ctx context.Context) (control.Status, error) {
		return a.plan.Ledger(a.target.Chain()).Halt(ctx, state.holds > 0)
	})
}

// insist repeats a command until the ledger takes it. Another fault may take the leader away in mid-call, and
// a young chain may be too short for a reorg.
func insist[Reply any](ctx context.Context, a *act, timeout time.Duration, command func(context.Context) (Reply, error)) (Reply, error) {
	var first error
	for {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		reply, err := command(attempt)
		cancel()
		if err == nil {
			return reply, nil
		}
		if first == nil {
			first, a.evidence["retried_after"] = err, err.Error()
		}
		if !sleepUntil(ctx, time.Now().Add(200*time.Millisecond)) {
			return reply, first
		}
	}
}

// leaderStatus works after the run's context has ended, which is when lasting faults give their evidence.
func (a *act) leaderStatus() (status control.Status, found bool) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	_, status, err := a.plan.Ledger(a.target.Chain()).Leader(ctx)
	return status, err == nil
}
