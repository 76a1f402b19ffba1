package fault

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"trestle.example/trestle/lab/ledger/control"
)

// askTimeout bounds a question that is asked only for evidence.
const askTimeout = 2 * time.Second

func reorg(ctx context.Context, a *act) (effect, error) {
	// The key makes a retry safe. Two reorgs to a shorter branch would reach deeper than the scenario says.
	request := control.Reorg{Depth: a.Depth, ReplaceWith: a.NewBlocks(), DropShare: a.DropShare, Key: rand.Text()}
	// A longer branch takes up to a second for each block that it gains.
	timeout := time.Minute + time.Duration(max(0, a.NewBlocks()-a.Depth))*time.Second
	done, err := insist(ctx, a, timeout, func(ctx context.Context) (control.Reorged, error) {
		return a.ledger().Reorg(ctx, request)
	})
	if err != nil {
		return effect{}, err
	}
	a.evidence["committed_s"] = seconds(time.Since(a.start))
	a.evidence["orphaned"], a.evidence["added"] = done.Orphaned, done.Added
	a.evidence["transactions_dropped"], a.evidence["transactions_returned"] = len(done.Dropped), done.Returned+done.Waiting
	if len(done.Orphaned) != a.Depth || len(done.Added) != a.NewBlocks() {
		return effect{}, fmt.Errorf("it replaced %d blocks with %d, not %d with %d", len(done.Orphaned), len(done.Added), a.Depth, a.NewBlocks())
	}
	return effect{}, nil
}

// haltState counts the faults that halt one ledger.
type haltState struct {
	mu    sync.Mutex
	holds int
	// catchUp is whether any of the halts that overlap asked for it. The last of them to end acts on it.
	catchUp bool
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
			if leader.Produced > halted.Produced { // not the head's number, which a reorg may move either way
				return fmt.Errorf("the ledger made %d more blocks after block %d", leader.Produced-halted.Produced, halted.Head.Number)
			}
			return nil
		},
		undo: func(ctx context.Context) error {
			resumed, err := a.changeHalt(ctx, -1)
			// Of halts that overlap, the last to end has the evidence of the catch-up.
			if err != nil || resumed.Halted || (!a.CatchUp && !resumed.CatchUp) {
				return err
			}
			return a.witnessCatchUp(ctx, halted, resumed)
		},
	}, nil
}

func (a *act) changeHalt(ctx context.Context, by int) (control.Status, error) {
	state := &a.ledgerState().halts
	state.mu.Lock()
	defer state.mu.Unlock()
	state.catchUp = a.CatchUp || (state.catchUp && state.holds > 0)
	state.holds += by
	ledger := a.ledger()
	return insist(ctx, a, 5*time.Second, func(ctx context.Context) (control.Status, error) {
		if state.holds == 0 && state.catchUp {
			return ledger.CatchUp(ctx)
		}
		return ledger.Halt(ctx, state.holds > 0)
	})
}

// witnessCatchUp waits until the ledger has made the blocks that it missed, and records how many they were.
func (a *act) witnessCatchUp(ctx context.Context, halted, resumed control.Status) error {
	began := time.Now()
	for {
		_, now, err := a.ledger().Leader(ctx)
		if err != nil {
			return err
		}
		if now.CatchUp {
			sleepUntil(ctx, time.Now().Add(50*time.Millisecond))
			continue
		}
		a.evidence["catch_up_blocks"], a.evidence["catch_up_took_s"] = now.CaughtUp-halted.CaughtUp, seconds(time.Since(began))
		a.evidence["caught_up_at_block"] = now.Head.Number
		if now.CaughtUp == halted.CaughtUp && !now.Halted && resumed.CatchUp {
			return errors.New("the ledger made none of the blocks that it had missed")
		}
		return nil
	}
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
	_, status, err := a.ledger().Leader(ctx)
	return status, err == nil
}
