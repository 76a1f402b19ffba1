// Package admin carries out the decisions of the admin and the guardian on both ledgers, and makes the signers'
// endorsements of those that need one.
//
// A Task compares the ledgers with a goal and proposes the calls that are still missing. Run shows them, and then prints
// them for a multisig or sends them. Every command is idempotent and keeps no state: it first schedules a timelocked call,
// executes that call when it is run again later, and after that has nothing to do.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

// grace is how long a scheduled call stays executable once its timelock is over, as in the contracts.
const grace = uint64(14 * 24 * time.Hour / time.Second)

const (
	pollEvery = 250 * time.Millisecond
	// nudgeEvery is the least time between two empty transactions, for a ledger whose clock is slower than this one.
	nudgeEvery = 5 * time.Second
)

// Call is one call of the Vault, the Minter or a ledger's Governance.
type Call struct {
	Contract *Contract
	To       common.Address
	Summary  string
	Data     []byte
	// MinGas is set for a call whose cost an attacker can raise after it has been estimated.
	MinGas uint64
	// overtakes is set for a call that replaces whatever the key has pending, instead of waiting for it.
	overtakes bool
	// isMoot is set for a call that had better be made twice than late. It reports whether a block has no need of the call, which
	// takes another nonce only if it has. Every other call keeps one nonce, and so is made at most once.
	isMoot func(*viewBatch) bool
	// staysBehind is set for a call that must not take the place of an earlier command's, if a reorg drops that.
	staysBehind bool
	// timelock is nil for a call that takes effect at once.
	timelock *timelock
}

// ID returns the hash by which Governance identifies a timelocked call.
func (c Call) ID() common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(c.To[:], common.HashLength), crypto.Keccak256(c.Data))
}

// Proposal is what is left to do for a Task.
type Proposal struct {
	Notes []string
	// Calls are sent in order, each after the previous one is in a block. Timelocked calls come after the others.
	Calls []Call
	// Urgent means that the calls are sent concurrently, and that one failure does not stop the others.
	Urgent bool
	// Unread is why a ledger is missing from an urgent proposal. Run acts on the other ledger, and then fails with it.
	Unread error
	// Obstacle is why the timelocked calls cannot be executed. They can still be scheduled.
	Obstacle error
	// premises are the blocks that showed the rest of the goal to have been reached.
	premises []premise
	// isUnfinished, if set, tells whether the calls that were sent have left more to do.
	isUnfinished func(context.Context) bool
	// isStep means that the calls need not become final before the next proposal, whose premises will be awaited.
	isStep bool
}

type premise struct {
	contract *Contract
	block    ethrpc.Header
}

func (p premise) String() string {
	return fmt.Sprintf("%s block %d of %s", p.contract.Side, p.block.Number, formatTime(p.block.Time))
}

// asOf names the blocks of which something is true, as the end of a sentence.
func asOf(premises ...premise) string {
	var blocks []string
	for _, premise := range premises {
		blocks = append(blocks, premise.String())
	}
	if len(blocks) == 0 {
		return ""
	}
	return ", as of " + strings.Join(blocks, " and ")
}

// Task proposes calls, and changes nothing.
type Task func(context.Context) (Proposal, error)

// ErrTooEarly is wrapped in the error of a Task that only needs to wait for more blocks.
var ErrTooEarly = errors.New("too early")

// Options say what Run does with a proposal. By default, Run only shows the proposal.
type Options struct {
	Out io.Writer
	// Calldata prints the transactions for a multisig.
	Calldata bool
	// SafeDir, if set, is a new folder in which to write them for Safe's Transaction Builder.
	SafeDir string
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
	sender := newSender(options)
	defer sender.sayMinBlock()
	for {
		proposal, err := options.propose(ctx, task)
		if err != nil {
			return err
		}
		options.show(proposal)
		switch {
		case len(proposal.Calls) == 0 && proposal.Unread != nil:
			return proposal.Unread
		case len(proposal.Calls) == 0:
			// A run that was interrupted may have made the calls only a block ago.
			if again, err := sender.awaitPremises(ctx, proposal); err != nil {
				return err
			} else if again {
				continue
			}
			options.say("Nothing to do%s.", asOf(proposal.premises...))
			return nil
		case options.Calldata:
			options.printCalldata(proposal.Calls)
			return proposal.Unread
		case options.SafeDir != "":
			return errors.Join(options.writeSafeBatches(proposal.Calls), proposal.Unread)
		case options.Key == nil:
			options.say("Nothing was sent. Add --send to do it, or --safe-dir or --calldata for a multisig.")
			return proposal.Unread
		}
		if again, err := sender.carryOut(ctx, proposal); err != nil || !again {
			return errors.Join(err, proposal.Unread)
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

// timelock is the state of one call in a ledger's schedule.
type timelock struct {
	governance common.Address
	readyAt    uint64 // zero if the call is not scheduled
	now        uint64 // the ledger's time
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

// schedule returns the calls that put a timelocked call on the schedule, unless it is there.
func (c Call) schedule() (calls []Call) {
	call := func(verb string, data []byte) Call {
		return Call{Contract: c.Contract, To: c.timelock.governance, Summary: verb + " " + c.ID().Hex(), Data: data}
	}
	if c.timelock.lapsed() { // A lapsed change keeps its place, and Governance refuses a duplicate.
		calls = append(calls, call("cancel the lapsed change", governance.PackCancel(c.ID())))
	}
	if !c.timelock.pending() {
		calls = append(calls, call("schedule", governance.PackSchedule(c.To, c.Data)))
	}
	return calls
}

func (o Options) show(proposal Proposal) {
	for _, note := range proposal.Notes {
		o.say("%s", note)
	}
	if len(proposal.Calls) > 0 && len(proposal.premises) > 0 {
		o.say("To do%s:", asOf(proposal.premises...))
	}
	for _, call := range proposal.Calls {
		o.say("%s: %s", call.Contract.Side, call.Summary)
		if call.timelock != nil {
			o.say("  timelocked as %s: %s", call.ID(), call.timelock)
		}
	}
	if proposal.Obstacle != nil {
		o.say("It can be scheduled now, but not executed: %v.", proposal.Obstacle)
	}
}

// split sorts calls into those that can be sent now, and those that wait for a timelock.
func split(calls []Call) (now, later []Call) {
	for _, call := range calls {
		if call.timelock == nil {
			now = append(now, call)
		} else {
			now, later = append(now, call.schedule()...), append(later, call)
		}
	}
	return now, later
}

func (o Options) printCalldata(all []Call) {
	now, later := split(all)
	for i, calls := range [][]Call{now, later} {
		if len(calls) > 0 {
			o.say("\n%s, in this order, with value 0:", [...]string{"Send now", "Send once every timelock is over"}[i])
		}
		for _, call := range calls {
			o.say("  # %s\n  chain %d\n  to    %s\n  data  %s", call.Summary, call.Contract.ChainID, call.To, hexutil.Encode(call.Data))
			if call.MinGas > 0 {
				o.say("  gas   %d or more, whatever the estimate is", call.MinGas)
			}
		}
	}
}

// carryOut sends the calls. It reports whether the task must be run again, after a timelock or a reorg.
func (s *sender) carryOut(ctx context.Context, proposal Proposal) (again bool, err error) {
	now, later := split(proposal.Calls)
	if proposal.isStep {
		err := s.send(ctx, now, false)
		return err == nil, err
	}
	if proposal.Urgent {
		err = s.sendTogether(ctx, now)
	} else {
		err = s.send(ctx, now, s.UntilFinal)
	}
	switch {
	case err != nil:
		return false, err
	case proposal.isUnfinished != nil && proposal.isUnfinished(ctx):
		return true, nil
	case len(later) == 0:
		return s.awaitPremises(ctx, proposal)
	case proposal.Obstacle != nil:
		return false, fmt.Errorf("scheduled, and not executed: %w", proposal.Obstacle)
	// Nothing is executed until every call is ready, so that the two contracts do not disagree for long.
	case !slices.ContainsFunc(later, func(c Call) bool { return !c.timelock.ready() }):
		if err := s.send(ctx, later, s.UntilFinal); err != nil {
			return false, err
		}
		return s.awaitPremises(ctx, proposal)
	case !s.Wait && slices.ContainsFunc(later, func(c Call) bool { return !c.timelock.ready() && !c.Contract.isOverdue(*c.timelock) }):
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

func (s *sender) awaitTimelock(ctx context.Context, call Call) error {
	contract := call.Contract
	for nudged := (time.Time{}); ; {
		r := contract.readAnyAge(ctx)
		state := r.timelockOf(call.ID())
		switch {
		case r.err == nil && r.head.Number < contract.Fresh.MinBlock: // It has yet to show the call that scheduled it.
		case r.err == nil && !state.pending():
			return fmt.Errorf("%s: change %s was cancelled, executed or lost in a reorg%s: run this again", contract.Side, call.ID(), asOf(r.premise()))
		case r.err == nil && state.ready():
			return nil
		case r.err == nil && contract.isOverdue(state) && time.Since(nudged) >= nudgeEvery:
			if err := s.send(ctx, []Call{{Contract: contract, To: s.Key.Address(), Summary: "make a block, which ends the timelock"}}, false); err != nil {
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
}

// isOverdue reports whether a timelock lacks only a block. A ledger's time stands still while it idles.
func (c *Contract) isOverdue(t timelock) bool {
	return c.mayIdle() && t.pending() && !t.ready() && uint64(c.Fresh.Time().Unix()) >= t.readyAt
}
