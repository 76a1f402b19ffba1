// Package admin carries out the administrator's decisions on both ledgers.
//
// A Task compares the ledgers with a goal and proposes the calls that are still missing. Run shows them, and then
// prints them for a multisig or sends them. Nothing is remembered in between: the same command gives notice of a
// timelocked call, later executes it, and then has nothing to do, so it can always be run again.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

// grace is how long a notice stays good once it is ready, as in the contracts.
const grace = uint64(14 * 24 * time.Hour / time.Second)

const pollEvery = 250 * time.Millisecond

// Call is one call of the Vault or the Minter.
type Call struct {
	End        *End
	Summary    string
	Data       []byte
	Timelocked bool
}

// ID is how the contract knows a timelocked call.
func (c Call) ID() common.Hash { return crypto.Keccak256Hash(c.Data) }

// Proposal is what is left to do for a Task.
type Proposal struct {
	Notes []string
	// Calls are made in this order, each once the last is in a block, but timelocked ones come after the rest.
	Calls []Call
	// Urgent calls are made all at once, and one's failure does not stop another.
	Urgent bool
	// Obstacle is why the timelocked calls cannot be executed. They can still be scheduled.
	Obstacle error
}

// Task proposes calls. It changes nothing.
type Task func(context.Context) (Proposal, error)

// ErrTooEarly is wrapped by a Task that has only to wait for more blocks.
var ErrTooEarly = errors.New("too early")

// Options say what Run does with a proposal. By default it only shows it.
type Options struct {
	Out io.Writer
	// Calldata prints the transactions for a multisig.
	Calldata bool
	// Key sends them.
	Key        keys.Key
	MaxFeeGwei uint64
	// Wait sits out timelocks and confirmations, where Run would otherwise ask to be run again.
	Wait bool
}

// Run takes a task as far as the options and the ledgers allow.
func Run(ctx context.Context, task Task, options Options) error {
	for {
		proposal, err := options.propose(ctx, task)
		if err != nil {
			return err
		}
		steps, err := stage(ctx, proposal)
		if err != nil {
			return err
		}
		options.show(proposal, steps)
		switch {
		case len(steps) == 0:
			options.say("Nothing to do.")
			return nil
		case options.Calldata:
			options.printCalldata(steps)
			return nil
		case options.Key == nil:
			options.say("Nothing was sent. Add --send to do it, or --calldata for a multisig.")
			return nil
		}
		if again, err := options.send(ctx, proposal, steps); err != nil || !again {
			return err
		}
	}
}

func (o Options) say(format string, args ...any) { fmt.Fprintf(o.Out, format+"\n", args...) }

func (o Options) propose(ctx context.Context, task Task) (Proposal, error) {
	for said := false; ; said = true {
		began := time.Now()
		proposal, err := task(ctx)
		if !errors.Is(err, ErrTooEarly) {
			return proposal, err
		}
		if !o.Wait {
			return proposal, fmt.Errorf("%w; try again then, or add --wait", err)
		}
		if !said {
			o.say("Waiting: %v.", err)
		}
		if !service.Sleep(ctx, max(time.Second, time.Since(began))) { // A task may read the whole history.
			return proposal, ctx.Err()
		}
	}
}

// step is a call, with the state of its notice.
type step struct {
	Call
	notice
}

type notice struct {
	readyAt uint64 // zero if it is not scheduled, or has lapsed
	ready   bool
}

func stage(ctx context.Context, proposal Proposal) ([]step, error) {
	steps := make([]step, len(proposal.Calls))
	for i, call := range proposal.Calls {
		steps[i].Call = call
		if call.Timelocked {
			var err error
			if steps[i].notice, err = call.End.notice(ctx, call.ID()); err != nil {
				return nil, err
			}
		}
	}
	return steps, nil
}

func (e *End) notice(ctx context.Context, id common.Hash) (notice, error) {
	r := e.read(ctx)
	readyAt := view(r, chain.Endpoint.PackReadyAt(id), chain.Endpoint.UnpackReadyAt)
	if r.err != nil || readyAt.Sign() == 0 || r.head.Time > readyAt.Uint64()+grace {
		return notice{}, r.err
	}
	return notice{readyAt.Uint64(), r.head.Time >= readyAt.Uint64()}, nil
}

func (n notice) String() string {
	switch {
	case n.readyAt == 0:
		return "not scheduled"
	case n.ready:
		return "scheduled, and ready"
	default:
		return "scheduled, ready at " + time.Unix(int64(n.readyAt), 0).UTC().Format(time.RFC3339)
	}
}

func (s step) schedule() Call {
	return Call{End: s.End, Summary: "give notice of " + s.ID().Hex(), Data: chain.Endpoint.PackSchedule(s.Data)}
}

func (o Options) show(proposal Proposal, steps []step) {
	for _, note := range proposal.Notes {
		o.say("%s", note)
	}
	for _, s := range steps {
		o.say("%s: %s", s.End.Name, s.Summary)
		if s.Timelocked {
			o.say("  timelocked as %s: %s", s.ID(), s.notice)
		}
	}
	if proposal.Obstacle != nil {
		o.say("It can be scheduled now, but not executed: %v.", proposal.Obstacle)
	}
}

// split sorts steps into what can be sent now, and what waits for a timelock.
func split(steps []step) (now, later []Call) {
	for _, s := range steps {
		if !s.Timelocked {
			now = append(now, s.Call)
			continue
		}
		if s.readyAt == 0 {
			now = append(now, s.schedule())
		}
		later = append(later, s.Call)
	}
	return now, later
}

func (o Options) printCalldata(steps []step) {
	now, later := split(steps)
	for i, calls := range [][]Call{now, later} {
		if len(calls) > 0 {
			o.say("\n%s, in this order, with value 0:", [...]string{"Send now", "Send once every notice is ready"}[i])
		}
		for _, call := range calls {
			o.say("  # %s\n  chain %d\n  to    %s\n  data  %s", call.Summary, call.End.ChainID, call.End.Bridge.Bridge, hexutil.Encode(call.Data))
		}
	}
}

// send reports whether the task should be asked again, because its timelocks have run out meanwhile.
func (o Options) send(ctx context.Context, proposal Proposal, steps []step) (again bool, err error) {
	now, later := split(steps)
	if proposal.Urgent {
		return false, o.sendTogether(ctx, now)
	}
	if err := o.sendInOrder(ctx, now); err != nil {
		return false, err
	}
	switch {
	case len(later) == 0:
		return false, nil
	case proposal.Obstacle != nil:
		return false, fmt.Errorf("scheduled, and not executed: %w", proposal.Obstacle)
	// Executing on one ledger long before the other would leave the two ends at odds.
	case !slices.ContainsFunc(steps, func(s step) bool { return s.Timelocked && !s.ready }):
		return false, o.sendInOrder(ctx, later)
	case !o.Wait:
		o.say("Not executed yet. Run this again when the timelock is over; `trestle admin status` says when.")
		return false, nil
	}

	o.say("Waiting for the timelock.")
	for _, call := range later {
		for {
			state, err := call.End.notice(ctx, call.ID())
			if err == nil && state.readyAt == 0 {
				return false, fmt.Errorf("%s: notice %s was cancelled, executed or reorganised away: run this again", call.End.Name, call.ID())
			}
			if state.ready {
				break
			}
			if !service.Sleep(ctx, pollEvery) {
				return false, errors.Join(ctx.Err(), err)
			}
		}
	}
	return true, nil
}
