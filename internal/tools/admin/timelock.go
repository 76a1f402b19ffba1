package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
)

// grace is how long a scheduled call stays executable once its timelock is over, as in the contracts.
const grace = uint64(14 * 24 * time.Hour / time.Second)

const (
	pollEvery = 250 * time.Millisecond
	// nudgeEvery is the least time between two empty transactions, for a ledger whose clock is slower than this one.
	nudgeEvery = 5 * time.Second
	// retryObstacleEvery is how often a task is planned again while only finality keeps it from being executed.
	retryObstacleEvery = 5 * time.Second
)

// timelock is the state of one call in a ledger's schedule.
type timelock struct {
	governance common.Address
	readyAt    uint64 // zero if the call is not scheduled
	now        uint64 // the ledger's time
	length     uint64 // in seconds
}

func (t timelock) lapsed() bool  { return t.readyAt != 0 && t.now > t.readyAt+grace }
func (t timelock) pending() bool { return t.readyAt != 0 && !t.lapsed() }
func (t timelock) ready() bool   { return t.pending() && t.now >= t.readyAt }

func (t timelock) String() string {
	switch {
	case t.lapsed():
		return "lapsed"
	case t.ready():
		return "scheduled, and ready"
	case t.pending():
		return "scheduled, ready at " + formatTime(t.readyAt)
	}
	return "not scheduled"
}

func formatTime(seconds uint64) string {
	return time.Unix(int64(seconds), 0).UTC().Format(time.RFC3339)
}

func unix(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) }

// isLocked reports whether a call has to wait for its own timelock.
func (c Call) isLocked() bool { return c.timelock != nil && !c.timelock.ready() }

// schedule returns the calls that put a timelocked call on the schedule, unless it is there.
func (c Call) schedule() (calls []Call) {
	call := func(verb string, data []byte) Call {
		return Call{Contract: c.Contract, To: c.timelock.governance, Summary: verb + " " + c.ID().Hex(), Data: data, by: c.by, byPlainAccount: c.byPlainAccount}
	}
	if c.timelock.lapsed() { // A lapsed change keeps its place, and Governance refuses a duplicate.
		calls = append(calls, call("cancel the lapsed change", governance.PackCancel(c.ID())))
	}
	if !c.timelock.pending() {
		calls = append(calls, call("schedule", governance.PackSchedule(c.To, c.Data)))
	}
	return calls
}

// split sorts calls into those that can be sent now, and those that wait for a timelock.
func split(calls []Call) (now, later []Call) {
	for _, call := range calls {
		switch {
		case call.timelock != nil:
			now, later = append(now, call.schedule()...), append(later, call)
		case call.part != 0:
			later = append(later, call)
		default:
			now = append(now, call)
		}
	}
	return now, later
}

func (s *sender) awaitTimelock(ctx context.Context, call Call) error {
	contract := call.Contract
	for nudged := (time.Time{}); call.timelock != nil; {
		r := contract.readAnyAge(ctx)
		state := r.timelockOf(call.ID())
		switch {
		case r.err == nil && r.head.Number < contract.Fresh.MinBlock: // It has yet to show the call that scheduled it.
		case r.err == nil && !state.pending():
			return fmt.Errorf("%s: change %s was cancelled, executed or lost in a reorg%s: run this again", contract, call.ID(), asOf(r.premise()))
		case r.err == nil && state.ready():
			return nil
		case r.err == nil && contract.isOverdue(state) && time.Since(nudged) >= nudgeEvery:
			if err := s.send(ctx, []Call{{Contract: contract, Summary: "make a block, which ends the timelock"}}, false); err != nil {
				return err
			}
			nudged = time.Now()
		case r.err != nil && !s.Wait:
			return r.err
		}
		if !service.Sleep(ctx, pollEvery) {
			return errors.Join(ctx.Err(), r.err)
		}
	}
	return nil
}

// isOverdue reports whether a timelock lacks only a block. A ledger's time stands still while it idles.
func (c *Contract) isOverdue(t timelock) bool {
	return c.mayIdle() && t.pending() && !t.ready() && unix(c.Fresh.Time()) >= t.readyAt
}
