// Package admin carries out the decisions of the admin and the guardian on both ledgers, and makes the signers'
// endorsements of those that need one.
//
// A Task compares the ledgers with a goal and proposes the calls that are still missing. Run shows them, packs them into
// commands for the role's Executor, and prints those for a multisig or sends them. Nothing keeps state: a task first schedules
// a timelocked call, executes that call when it is run again later, and after that has nothing to do.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

// ErrTooEarly is wrapped in the error of a Task that only needs to wait for more blocks.
var ErrTooEarly = errors.New("too early")

// Options say what Run does with a proposal. By default, Run only shows the proposal.
type Options struct {
	Out io.Writer
	// Calldata prints the transactions for a multisig.
	Calldata bool
	// SafeDir, if set, is a new folder in which to write them for Safe's Transaction Builder.
	SafeDir string
	// As is the multisig's role, for a call that either role may make.
	As Role
	// Expires, if set, is when the multisig's transactions expire.
	Expires time.Time
	// Key, if set, signs and sends the transactions.
	Key        keys.Key
	MaxFeeGwei uint64
	// ReplacePending lets a call replace transactions of the key that this command did not send. A pause always may.
	ReplacePending bool
	// Wait makes Run wait for timelocks and confirmations, instead of asking to be run again.
	Wait bool
	// UntilFinal makes a Run that sends return only once no allowed reorg can undo the goal. It sends a dropped call again.
	UntilFinal bool
	// goesOn is set for a loop that must not stop for most of the nodes to come back, and that reports no result.
	goesOn bool
}

// Run takes a task as far as the options and the ledgers allow.
func Run(ctx context.Context, task Task, options Options) error {
	if options.Key == nil {
		return options.present(ctx, task)
	}
	sender := newSender(options)
	defer sender.sayMinBlock()
	return sender.run(ctx, task)
}

// present is Run without a key.
func (o Options) present(ctx context.Context, task Task) error {
	proposal, err := o.propose(ctx, task)
	if err != nil {
		return err
	}
	unread := proposal.join(ctx)
	switch o.show(proposal); {
	case len(proposal.Calls) == 0 && unread != nil:
	case len(proposal.Calls) == 0:
		o.say("Nothing to do%s.", asOf(proposal.premises...))
	case o.Calldata || o.SafeDir != "":
		err = o.prepareForMultisig(proposal)
	default:
		o.say("Nothing was sent. Add --send to do it, or --safe-dir or --calldata for a multisig.")
	}
	return errors.Join(err, unread)
}

func (s *sender) run(ctx context.Context, task Task) error {
	for {
		proposal, err := s.propose(ctx, task)
		if err != nil {
			return err
		}
		if len(proposal.apart) > 0 {
			return s.runApart(ctx, proposal.apart)
		}
		if again, err := s.carryOut(ctx, proposal); err != nil || !again {
			return err
		}
	}
}

// runApart carries out urgent tasks at the same time. One that fails does not stop the others.
func (s *sender) runApart(ctx context.Context, tasks []Task) error {
	var running sync.WaitGroup
	failures := make([]error, len(tasks))
	for i, task := range tasks {
		running.Go(func() {
			for again := true; again && failures[i] == nil; {
				var proposal Proposal
				if proposal, failures[i] = s.proposeOnceRead(ctx, task); failures[i] == nil {
					again, failures[i] = s.carryOut(ctx, proposal)
				}
				revert, _ := errors.AsType[bridge.Revert](failures[i])
				if (revert.Name == "WrongPhase" || errors.Is(failures[i], errMisdirected)) && service.Sleep(ctx, pollEvery) {
					again, failures[i] = true, nil // Another contract is in service, so the call is planned again.
				}
			}
			if failures[i] != nil && s.UntilFinal && ctx.Err() == nil {
				s.say("FAILED: %v", failures[i]) // The others may take minutes yet.
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}

// proposeOnceRead runs one ledger's urgent task, and with Wait outlasts an outage of that ledger.
func (s *sender) proposeOnceRead(ctx context.Context, task Task) (Proposal, error) {
	for {
		proposal, err := task(ctx)
		unread, isUnread := errors.AsType[unreadError](err)
		if !isUnread || !s.Wait || errors.Is(err, bridge.ErrOtherContract) {
			return proposal, err
		}
		if s.explain(unread.contract, err); !service.Sleep(ctx, time.Second) {
			return proposal, errors.Join(ctx.Err(), err)
		}
	}
}

func (o Options) say(format string, args ...any) { fmt.Fprintf(o.Out, format+"\n", args...) }

func (o Options) propose(ctx context.Context, task Task) (Proposal, error) {
	for said := false; ; said = true {
		began := time.Now()
		proposal, err := task(ctx)
		if !errors.Is(err, ErrTooEarly) && !errors.Is(err, ethrpc.ErrCannotTell) {
			return proposal, err
		}
		if !o.Wait {
			return proposal, fmt.Errorf("%w; try again later, or add --wait", err)
		}
		if !said {
			o.say("Waiting: %v.", err)
		}
		if !service.Sleep(ctx, max(time.Second, time.Since(began))) { // A slow task gives the node a rest.
			return proposal, errors.Join(ctx.Err(), err)
		}
	}
}

func (o Options) show(proposal Proposal) {
	for _, note := range proposal.Notes {
		o.say("%s", note)
	}
	if len(proposal.Calls) > 0 && len(proposal.premises) > 0 {
		o.say("To do%s:", asOf(proposal.premises...))
	}
	for _, call := range proposal.Calls {
		o.say("%s: %s", call.Contract, call.Summary)
		if call.timelock != nil {
			o.say("  timelocked as %s: %s", call.ID(), call.timelock)
		}
	}
	if proposal.Obstacle != nil {
		o.say("It can be scheduled now, but not executed: %v.", proposal.Obstacle)
	}
}

// carryOut sends the calls. It reports whether the task must be run again, after a timelock or a reorg.
func (s *sender) carryOut(ctx context.Context, proposal Proposal) (again bool, err error) {
	s.show(proposal)
	if len(proposal.Calls) == 0 {
		// A run that was interrupted may have made the calls only a block ago.
		if again, err = s.awaitPremises(ctx, proposal); err == nil && !again {
			s.say("Nothing to do%s.", asOf(proposal.premises...))
		}
		return again, err
	}
	now, later := split(proposal.Calls)
	switch err := s.send(ctx, now, s.UntilFinal); {
	case err != nil:
		return false, err
	case proposal.isStep:
		return true, nil
	case len(later) == 0:
		return s.awaitPremises(ctx, proposal)
	case errors.Is(proposal.Obstacle, ErrTooEarly) && s.Wait:
		if !service.Sleep(ctx, retryObstacleEvery) {
			return false, errors.Join(ctx.Err(), proposal.Obstacle)
		}
	case proposal.Obstacle != nil:
		return false, fmt.Errorf("scheduled, and not executed: %w", proposal.Obstacle)
	// Nothing is executed until every call is ready, so that the two contracts do not disagree for long.
	case !slices.ContainsFunc(later, Call.isLocked):
		if len(now) > 0 { // The later calls were planned before those, and so name an old history.
			return true, nil
		}
		if err := s.send(ctx, later, s.UntilFinal); err != nil {
			return false, err
		}
		return s.awaitPremises(ctx, proposal)
	case !s.Wait && slices.ContainsFunc(later, func(c Call) bool { return c.isLocked() && !c.Contract.isOverdue(*c.timelock) }):
		s.say("Not executed yet. Run this again when the timelock is over; `trestle admin status` says when.")
		return false, nil
	}

	s.say("Waiting for the timelock.")
	for _, call := range later {
		if err := s.awaitTimelock(ctx, call); err != nil {
			return false, err
		}
	}
	return true, nil
}
