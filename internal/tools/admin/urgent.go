package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/service"
)

// Pause pauses the contracts, whatever their nodes show. A monitor's key or the guardian's can send it too.
func Pause(contracts []*Contract) Task {
	return apart(contracts, func(ctx context.Context, contract *Contract) (Proposal, error) {
		r := contract.readAnyNode(ctx)
		proposal := Proposal{Calls: []Call{r.pause(r.status, "pause")}}
		if r.err == nil && r.status.InPhase() == bridge.Waiting {
			proposal.Calls = slices.Insert(proposal.Calls, 0, r.pauseVersion1(ctx))
		}
		if r.err != nil {
			return Proposal{}, unreadError{r.err, contract}
		}
		if !slices.Contains(contract.Ends(), r.endpoint()) {
			proposal.Notes = []string{fmt.Sprintf("WARNING: %s: %v.", contract, bridge.MovedError{InService: r.endpoint()})}
		}
		return proposal, nil
	})
}

func (r *viewBatch) pause(end bridge.Status, summary string) Call {
	call := urgent(r.immediate(end.Contracts.Endpoint, endpoint.PackPause(), "%s", summary))
	if end.Contracts.Endpoint == r.endpoint() && r.letsGuardianPause() {
		call.by = append(call.by, r.holder(Guardian))
	}
	call.pauseAgain = endpoint.PackPauseUnlessResumed(end.LastPause.ResumedAt)
	return call
}

// letsGuardianPause reports whether the end is newer than those of release 0.3.0. No failure to tell may hold up a pause.
func (r *viewBatch) letsGuardianPause() bool {
	if r.err != nil {
		return false
	}
	parts, err := bridge.PartsOf(r.ctx, r.branch.RPC, r.endpoint(), r.head.Hash)
	return err != nil || parts != bindings.Parts{}
}

// unreadError is why an urgent call could not be planned: its ledger's nodes did not show the contracts.
type unreadError struct {
	error
	contract *Contract
}

func (e unreadError) Unwrap() error { return e.error }

var errMisdirected = errors.New("it went to a contract that most nodes do not show in service")

// isInService reports whether an urgent command that has run went to the true contracts. An end that has handed over since
// counts, because its successor took over the pause.
//
// SECURITY: one node may have named them, and a reorg may have undone the handover to an end.
func (r *viewBatch) isInService(c command) bool {
	ends := r.branch.Ends()
	targets := append(slices.Clip(ends[:slices.Index(ends, r.endpoint())+1]), r.governance(), r.contract.Version1)
	return !slices.ContainsFunc(c.calls, func(call Call) bool { return !slices.Contains(targets, call.To) })
}

// hasRole reports whether the executor that a command went through, if any, is the admin's or the guardian's.
func (r *viewBatch) hasRole(c command) bool {
	return !c.holder.IsExecutor || c.holder.Address == r.roles().Admin || c.holder.Address == r.roles().Guardian
}

// Cancel cancels a scheduled change on each ledger that has it.
func Cancel(contracts []*Contract, id common.Hash) Task {
	return apart(contracts, func(ctx context.Context, contract *Contract) (Proposal, error) {
		proposal, err := contract.proposeUrgently(ctx, func(r *viewBatch) []Call {
			if r.timelockOf(id).readyAt == 0 {
				return nil
			}
			return []Call{r.cancellation(governance.PackCancel(id), "cancel change %s", id)}
		})
		if err == nil && len(proposal.Calls) == 0 {
			proposal.Notes = []string{contract.String() + ": that change is not scheduled up to the block below. " +
				"If it is newer, add --min-block, or use cancel-all, which always sends."}
		}
		return proposal, err
	})
}

// CancelAll cancels every scheduled change, and the nomination of an admin.
//
// SECURITY: it makes the call whatever the nodes show. One that lags by seconds has not seen the change that a guardian has just
// been alerted of.
func CancelAll(contracts []*Contract) Task {
	return cancelAllIf(contracts, func(*viewBatch) bool { return true })
}

// CancelShown is CancelAll for the ledgers whose nodes show something to cancel.
func CancelShown(contracts []*Contract) Task {
	return cancelAllIf(contracts, func(r *viewBatch) bool {
		return len(r.roles().Scheduled) > 0 || r.roles().NominatedAdmin != common.Address{}
	})
}

// cancelAging is CancelShown, but leaves the schedule alone while no change is through a quarter of its timelock.
//
// SECURITY: each cancellation voids the guardian's other commands that are under way. If a stolen admin could cause one in every
// block, the guardian could never propose its replacement.
func cancelAging(contracts []*Contract) Task {
	return cancelAllIf(contracts, func(r *viewBatch) bool {
		soon := max(r.head.Time, unix(r.contract.Fresh.Time())) + r.timelockLength()*3/4
		return r.roles().NominatedAdmin != common.Address{} ||
			slices.ContainsFunc(r.roles().Scheduled, func(change bindings.IGovernanceChange) bool { return change.ReadyAt <= soon })
	})
}

func cancelAllIf(contracts []*Contract, isNeeded func(*viewBatch) bool) Task {
	return onEachUrgently(contracts, func(r *viewBatch) []Call {
		if !isNeeded(r) {
			return nil
		}
		call := r.cancellation(governance.PackCancelAll(), "cancel all %d scheduled changes, any later ones, and any nomination", len(r.roles().Scheduled))
		call.MinGas = clearScheduleGas
		return []Call{call}
	})
}

// KeepCancelling cancels what is scheduled now, and then whatever is scheduled later, until ctx ends. Each ledger has a loop of
// its own, so an outage of one cannot let a change through on the other.
func KeepCancelling(ctx context.Context, contracts []*Contract, options Options) {
	var loops sync.WaitGroup
	options.goesOn = true
	sender := newSender(options)
	for _, contract := range contracts {
		loops.Go(func() {
			for said, task := "", CancelShown; ctx.Err() == nil; service.Sleep(ctx, time.Second) {
				proposal, _ := task([]*Contract{contract})(ctx) // Only its parts can fail.
				err := proposal.join(ctx)
				if err = cmp.Or(err, sender.send(ctx, proposal.Calls, false)); err == nil {
					task = cancelAging
				} else if ctx.Err() == nil && err.Error() != said {
					said = err.Error()
					sender.say("Still trying: %s", said)
				}
			}
		})
	}
	loops.Wait()
}

func urgent(call Call) Call {
	call.isUrgent, call.byPlainAccount = true, true
	return call
}

// cancellation is a call of Governance that either role may make.
func (r *viewBatch) cancellation(data []byte, format string, args ...any) Call {
	call := urgent(r.immediate(r.governance(), data, format, args...))
	call.by = []roleHolder{Admin: r.holder(Admin), Guardian: r.holder(Guardian)}
	return call
}

func apart(contracts []*Contract, propose func(context.Context, *Contract) (Proposal, error)) Task {
	var proposal Proposal
	for _, contract := range contracts {
		proposal.apart = append(proposal.apart, func(ctx context.Context) (Proposal, error) { return propose(ctx, contract) })
	}
	return func(context.Context) (Proposal, error) { return proposal, nil }
}

// onEachUrgently is onEach for a call that races a timelock, and so must not depend on the other ledger's nodes.
func onEachUrgently(contracts []*Contract, missing func(*viewBatch) []Call) Task {
	return apart(contracts, func(ctx context.Context, contract *Contract) (Proposal, error) {
		return contract.proposeUrgently(ctx, missing)
	})
}

// proposeUrgently acts on however few or old nodes are left, but does not take their word that the ledger needs no call.
func (c *Contract) proposeUrgently(ctx context.Context, missing func(*viewBatch) []Call) (Proposal, error) {
	soon, cancel := context.WithTimeout(ctx, agreeWithin)
	head, err := c.Fresh.Head(soon, c.Nodes)
	cancel()
	r := c.readAt(ctx, c.Nodes, head, err).followMove()
	doubt := r.err
	if doubt != nil {
		r = c.readAnyNode(ctx)
	}
	calls := missing(r)
	if r.err != nil || len(calls) == 0 && doubt != nil {
		return Proposal{}, unreadError{cmp.Or(r.err, doubt), c}
	}
	return Proposal{Calls: calls, premises: []premise{r.premise()}}, nil
}
