package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/lab/ledger/control"
)

// lagInterval is how often a lagging node is told again: a restart makes it forget, and a frozen one cannot hear.
const lagInterval = 100 * time.Millisecond

// startPatience is how long a node may take to open its control port.
const startPatience = 30 * time.Second

// lagState holds the lags in force. The longest one on a node wins.
type lagState struct {
	mu   sync.Mutex
	acts []*act
}

func lag(ctx context.Context, a *act) (effect, error) {
	a.lags.mu.Lock()
	a.lags.acts = append(a.lags.acts, a)
	a.lags.mu.Unlock()

	watching, stop := context.WithCancel(ctx)
	watched := make(chan error, 1)
	go func() { watched <- a.keepLagging(watching) }()
	return effect{
		witness: func() error {
			stop()
			return <-watched
		},
		undo: func(ctx context.Context) error {
			a.lags.mu.Lock()
			a.lags.acts = slices.DeleteFunc(a.lags.acts, func(other *act) bool { return other == a })
			a.lags.mu.Unlock()
			if _, err := a.tellLag(ctx); err != nil {
				a.running.Go(func() { a.tellLagWhenBack(ctx) })
			}
			return nil
		},
	}, nil
}

// keepLagging holds the node to its lag until ctx ends, and records how far behind it got.
func (a *act) keepLagging(ctx context.Context) error {
	var refusal error
	told, held, furthest := false, false, uint64(0)
	for ok := true; ok; ok = sleepUntil(ctx, time.Now().Add(lagInterval)) {
		held = held || a.heldByAnotherFault()
		node, err := a.tellLag(context.WithoutCancel(ctx)) // A short lag may be over before the node has answered.
		if err != nil {
			if refusal == nil {
				refusal = err
			}
			continue
		}
		told = true
		if leader, found := a.leaderStatus(); found && leader.Head.Number > node.Head.Number {
			furthest = max(furthest, leader.Head.Number-node.Head.Number)
		}
	}
	// A node that another fault has only just let go is not excused, but is given time to start.
	for deadline := time.Now().Add(startPatience); held && !told && !a.heldByAnotherFault() && time.Now().Before(deadline); {
		time.Sleep(lagInterval)
		_, refusal = a.tellLag(context.WithoutCancel(ctx))
		told = refusal == nil
	}
	a.evidence["node_confirmed"], a.evidence["most_blocks_behind"] = told, furthest
	if told || a.heldByAnotherFault() {
		return nil
	}
	return fmt.Errorf("the node never took the lag: %w", refusal)
}

func (a *act) heldByAnotherFault() bool {
	return a.supervisor != nil && (a.process().PID() == 0 || a.process().State() == "T")
}

func (a *act) tellLagWhenBack(ctx context.Context) {
	for sleepUntil(ctx, time.Now().Add(lagInterval)) {
		if _, err := a.tellLag(ctx); err == nil {
			return
		}
	}
}

// tellLag gives the target the longest of the lags in force on it, which may be none.
func (a *act) tellLag(ctx context.Context) (control.Status, error) {
	var behind time.Duration
	a.lags.mu.Lock()
	for _, other := range a.lags.acts {
		if other.target == a.target {
			behind = max(behind, other.Behind.Duration)
		}
	}
	a.lags.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	node, _ := a.plan.Member(string(a.target))
	return a.plan.Control(node).Lag(ctx, behind)
}
