package monitor

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// An errand is work that can take long, such as any query of logs. It may outlast the step that began it, so it works on
// copies, and returns a function that hands its results to the monitor.
// SECURITY: a thief can make a query slow. Whatever a step waited for would hold up every pause.
type errand func(context.Context) (finish func(now time.Time))

type chore int

const (
	readingLogs chore = iota
	readingStates
	splitting
	explaining
	reviewing
	replaying
	tracing
	followingTag
	nudging
	inspecting
	testingKey
	readingBacklogs
	weighingForwarder
	matchingRepayments
)

// errandID names a kind of errand, of which at most one is out at a time.
type errandID struct {
	chore chore
	side  protocol.Side
	lane  int
}

type errandOut struct {
	errandID
	done chan func(time.Time)
}

// errands are those that have been begun, and not yet finished.
type errands struct {
	out     []errandOut
	unsent  []ethrpc.Task
	overlap func(func())
}

// Overlap lets errands, and slow reads of a head, outlast their step. start must run its argument in the background. Without it a step waits for them.
func (m *Monitor) Overlap(start func(func())) { m.errands.overlap = start }

// begin calls prepare, unless such an errand is out. prepare returns nil if there is nothing to do.
// SECURITY: each errand has its own budget of replies, so that a flood of logs for one leaves another's proof readable.
func (e *errands) begin(id errandID, prepare func() errand) {
	if slices.ContainsFunc(e.out, func(out errandOut) bool { return out.errandID == id }) {
		return
	}
	if run := prepare(); run != nil {
		done := make(chan func(time.Time), 1)
		e.out = append(e.out, errandOut{id, done})
		e.unsent = append(e.unsent, func(ctx context.Context) error { done <- run(ethrpc.WithBudget(ctx)); return nil })
	}
}

// send runs the errands that have been begun.
func (e *errands) send(ctx context.Context, node ethrpc.Client, now time.Time) {
	tasks := e.unsent
	if e.unsent = nil; e.overlap == nil && len(tasks) > 0 {
		_ = node.Parallel(ctx, tasks...) // No task fails.
		e.collect(now)
		return
	}
	for _, task := range tasks {
		e.overlap(func() { _ = task(ctx) })
	}
}

// collect finishes the errands that have returned.
func (e *errands) collect(now time.Time) {
	e.out = slices.DeleteFunc(e.out, func(out errandOut) bool {
		select {
		case finish := <-out.done:
			finish(now)
			return true
		default:
			return false
		}
	})
}

// snapshot returns a copy of the follower for an errand. Later heads do not change it.
func (f *follower) snapshot() *follower {
	still := *f
	still.outbox = new(*f.outbox)
	return &still
}

// awaitAtMost runs a task that the step needs, and leaves it running if it takes too long. The result tells whether it has ended.
func (e *errands) awaitAtMost(limit time.Duration, task func()) (ended func() bool) {
	if e.overlap == nil {
		task()
		return func() bool { return true }
	}
	running, end := context.WithCancel(context.Background())
	e.overlap(func() { task(); end() })
	service.Sleep(running, limit)
	return func() bool { return running.Err() != nil }
}
