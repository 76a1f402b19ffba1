package admin

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/service"
)

// Cancel cancels a scheduled change on each ledger that has it.
func Cancel(contracts []*Contract, id common.Hash) Task {
	isAbsent := func(r *viewBatch) bool { return r.timelockOf(id).readyAt == 0 }
	task := onEachUrgently(contracts, func(r *viewBatch) ([]Call, error) {
		if isAbsent(r) {
			return nil, nil
		}
		call := r.immediate(r.status.Governance, governance.PackCancel(id), "cancel change %s", id)
		call.isMoot = isAbsent
		return []Call{call}, nil
	})
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := task(ctx)
		if len(proposal.Calls) == 0 && proposal.Unread == nil {
			proposal.Notes = []string{"That change is not scheduled up to the blocks below. If it is newer, add --min-block, or use cancel-all, which always sends."}
		}
		return proposal, err
	}
}

// CancelAll cancels every scheduled change, and the nomination of an admin.
//
// SECURITY: it makes the call whatever the nodes show. One that lags by seconds has not seen the change that a guardian has just
// been alerted of.
func CancelAll(contracts []*Contract) Task {
	return onEachUrgently(contracts, func(r *viewBatch) ([]Call, error) { return []Call{r.cancelAll()}, nil })
}

// CancelShown is CancelAll for the ledgers whose nodes show something to cancel.
func CancelShown(contracts []*Contract) Task {
	return onEachUrgently(contracts, func(r *viewBatch) ([]Call, error) {
		if r.hasNothingToCancel() {
			return nil, nil
		}
		return []Call{r.cancelAll()}, nil
	})
}

func (r *viewBatch) hasNothingToCancel() bool {
	roles := r.roles()
	return len(roles.Scheduled) == 0 && roles.NominatedAdmin == common.Address{}
}

func (r *viewBatch) cancelAll() Call {
	call := r.immediate(r.status.Governance, governance.PackCancelAll(),
		"cancel all %d scheduled changes, any later ones, and any nomination", len(r.roles().Scheduled))
	call.MinGas, call.isMoot = clearScheduleGas, (*viewBatch).hasNothingToCancel
	return call
}

// KeepCancelling repeats CancelShown until ctx ends. Each ledger has a loop of its own, so an outage of one cannot let a
// change through on the other.
func KeepCancelling(ctx context.Context, contracts []*Contract, options Options) {
	var loops sync.WaitGroup
	options.goesOn = true
	sender := newSender(options)
	for _, contract := range contracts {
		loops.Go(func() {
			for said := ""; ctx.Err() == nil; service.Sleep(ctx, time.Second) {
				proposal, err := CancelShown([]*Contract{contract})(ctx)
				err = errors.Join(err, proposal.Unread, sender.send(ctx, proposal.Calls, false))
				if err != nil && ctx.Err() == nil && err.Error() != said {
					said = err.Error()
					sender.say("Still trying: %s", said)
				}
			}
		})
	}
	loops.Wait()
}

// onEachUrgently is onEach for a call that races a timelock, and so must not depend on the other ledger's nodes. It acts on
// however few or old nodes are left, but does not take their word that a ledger needs no call.
func onEachUrgently(contracts []*Contract, missing func(*viewBatch) ([]Call, error)) Task {
	return func(ctx context.Context) (Proposal, error) {
		all := Proposal{Urgent: true}
		for _, contract := range contracts {
			soon, cancel := context.WithTimeout(ctx, agreeWithin)
			head, doubt := contract.Fresh.Head(soon, contract.Nodes)
			cancel()
			r := contract.readAt(ctx, contract.Nodes, head, doubt)
			if doubt = r.err; doubt != nil {
				anyNode := contract.Nodes.Overtaking(contract.Fresh.MaxAge)
				head, err := anyNode.Head(ctx)
				r = contract.readAt(ctx, anyNode, head, err)
			}
			before := len(all.Calls)
			if err := all.add(r, missing); len(all.Calls) == before {
				all.Unread = errors.Join(all.Unread, cmp.Or(err, doubt))
			}
		}
		return all, nil
	}
}
