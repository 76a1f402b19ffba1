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
	done, err := a.plan.Ledger(a.target.Chain()).Reorg(ctx, control.Reorg{Depth: a.Depth, DropShare: a.DropShare})
	if err != nil {
		return effect{}, err
	}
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
	for {
		// Another fault may take the leader away in mid-call. Saying it twice does no harm.
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		status, err := a.plan.Ledger(a.target.Chain()).Halt(attempt, state.holds > 0)
		cancel()
		if err == nil || !sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return status, err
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
