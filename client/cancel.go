package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxCancel is the most references in one call of Cancel, which keeps its transaction within the ledgers' gas limit.
const MaxCancel = 150

// Cancel uses up those of the key's references that are unused, so that no transaction or signed order can ever pay them.
// It works while the bridge is paused, and is safe to call again. It returns once the state of every reference is final.
//
// A payment may get there first, so check each State. Only Cancelled shows that a payment has not been and will not be made.
func (c *Client) Cancel(ctx context.Context, key Key, direction protocol.Direction, unwanted ...Reference) (Uses, error) {
	if len(unwanted) == 0 || len(unwanted) > MaxCancel {
		return Uses{}, refuse("one call cancels 1 to %d references, not %d", MaxCancel, len(unwanted))
	}
	if err := validateReferences(direction, unwanted); err != nil {
		return Uses{}, err
	}
	found, both, err := c.cancelOn(ctx, key, direction, unwanted)
	if err != nil {
		return Uses{}, err
	}
	if direction != protocol.Deposits || !slices.ContainsFunc(found, claim.isCancelledText) {
		return Uses{usesOf(found), both.asOf()}, nil
	}
	uses, err := read(ctx, c, func(later views) (Uses, error) {
		settled, err := later[protocol.Brindle].withOwnEnds(ctx, found)
		both[protocol.Brindle] = later[protocol.Brindle]
		return Uses{usesOf(settled), both.asOf()}, err
	})
	if err != nil {
		return Uses{}, fmt.Errorf("%w: no deposit can pay the references, but whether one was paid instantly is not known: %s", ErrUnconfirmed, reasonOf(err).Error())
	}
	return uses, nil
}

func (c *Client) cancelOn(ctx context.Context, key Key, direction protocol.Direction, unwanted []Reference) (_ []claim, both views, _ error) {
	var found []claim
	source, _, err := c.ensure(ctx, c.source(direction), key, idempotentCall{
		done: func(at *view) (_ bool, err error) {
			if found, err = at.lookUp(ctx, claimsOf(key.Address(), unwanted)); err != nil {
				return false, err
			}
			return !slices.ContainsFunc(found, func(one claim) bool { return !one.isUsed() }), checkClean(found)
		},
		next: func(at *view) (step, error) { return at.cancellation(ctx, found) },
		final: func(at *view) (_ bool, err error) {
			if at.isAlone {
				return false, at.behind
			}
			if err = at.markFinal(ctx, found); err != nil || !areFinal(found) {
				return false, err
			}
			both[direction.Source()] = at
			both[direction.Destination()], err = c.destination(direction).lookAnyway(ctx)
			return true, err
		},
	})
	if err != nil {
		return nil, both, err
	}
	c.saw(transfer.MinBlockOn(source.side, source.head.Number))
	return found, both, nil
}

// cancellation returns the call that cancels the unused claims.
//
// SECURITY: it leaves out the others. The contract would cancel a text that a batch of version 1 has paid.
func (v *view) cancellation(ctx context.Context, found []claim) (step, error) {
	var refs [][32]byte
	for _, one := range found {
		if !one.isUsed() {
			refs = append(refs, one.ref)
		}
	}
	slices.SortFunc(refs, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) // Numbers cost least in order.
	state, err := v.state(ctx)
	return step{Call: Call{To: state.Contracts.References, Data: references.PackCancel(refs, oldBatchesOf(found))}, spareGas: gasPerRun}, err
}
