package sending

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxCancel is the most references in one call of Cancel.
const MaxCancel = 150

// Cancel uses up those of the key's references that are unused, so that no transaction or signed order can ever pay them.
// It works while the bridge is paused, and is safe to call again. It returns once the state of every reference is final.
//
// A payment may get there first, so check each State. Only Cancelled shows that a payment has not been made and never will be.
// Another route's reference is used up too, and the error then names that route.
// If a reference was sent as a fast deposit, also check MayBeFilled.
func (c *Client) Cancel(ctx context.Context, key reading.Key, direction protocol.Direction, unwanted ...reading.Reference) (reading.Uses, error) {
	found, err := c.cancel(ctx, key, direction, unwanted)
	if err == nil && direction == protocol.Deposits { // Any fill has had the cancellation's finality in which to reach a block.
		c.addStrayFills(ctx, key.Address(), found.Uses, mostRounds)
	}
	return found, err
}

func (c *Client) cancel(ctx context.Context, key reading.Key, direction protocol.Direction, unwanted []reading.Reference) (reading.Uses, error) {
	if len(unwanted) == 0 || len(unwanted) > MaxCancel {
		return reading.Uses{}, reading.Refuse("one call cancels 1 to %d references, not %d", MaxCancel, len(unwanted))
	}
	if err := reading.ValidateReferences(direction, unwanted); err != nil {
		return reading.Uses{}, err
	}
	found, both, err := c.cancelOn(ctx, key, direction, unwanted)
	if err != nil {
		return reading.Uses{}, err
	}
	if err := cmp.Or(c.AddUntied(ctx, both[direction.Source()], found, nil), c.checkUnpaidAreOwn(found)); err != nil {
		return reading.Uses{}, fmt.Errorf("%w: the route %s can no longer pay the references, but %w", reading.ErrUnconfirmed, c.Route.Name, err)
	}
	if direction != protocol.Deposits || !slices.ContainsFunc(found, reading.Claim.IsCancelledText) {
		return reading.Uses{Uses: reading.UsesOf(found), AsOf: both.AsOf()}, nil
	}
	uses, err := reading.Read(ctx, c.Reader, func(later reading.Views) (reading.Uses, error) {
		settled, err := later[protocol.Brindle].WithOwnEnds(ctx, found)
		both[protocol.Brindle] = later[protocol.Brindle]
		return reading.Uses{Uses: reading.UsesOf(settled), AsOf: both.AsOf()}, err
	})
	if err != nil {
		return reading.Uses{}, fmt.Errorf("%w: no deposit can pay the references, but whether one was paid instantly is not known: %s", reading.ErrUnconfirmed, reading.ReasonOf(err).Error())
	}
	return uses, nil
}

func (c *Client) cancelOn(ctx context.Context, key reading.Key, direction protocol.Direction, unwanted []reading.Reference) (_ []reading.Claim, both reading.Views, _ error) {
	var found []reading.Claim
	source, _, err := c.ensure(ctx, c.Source(direction), key, idempotentCall{
		done: func(at *reading.View) (_ bool, err error) {
			if found, err = at.LookUp(ctx, reading.ClaimsOf(key.Address(), unwanted)); err != nil {
				return false, err
			}
			return !slices.ContainsFunc(found, func(one reading.Claim) bool { return !one.IsUsed() }), reading.CheckClean(found)
		},
		next: func(at *reading.View) (step, error) { return cancellation(ctx, at, found) },
		final: func(at *reading.View) (_ bool, err error) {
			if at.IsAlone {
				return false, at.Behind
			}
			if err = at.MarkFinal(ctx, found); err != nil || !reading.AreFinal(found) {
				return false, err
			}
			both[direction.Source()] = at
			both[direction.Destination()], err = c.Destination(direction).LookAnyway(ctx)
			return true, err
		},
	})
	if err != nil {
		return nil, both, err
	}
	c.Saw(transfer.MinBlockOn(source.Side, source.Head.Number))
	return found, both, nil
}

// cancellation returns the call that cancels the unused claims, or as many as one transaction surely holds.
//
// SECURITY: it leaves out the others. The contract would cancel a text that a batch of version 1 has paid.
func cancellation(ctx context.Context, v *reading.View, found []reading.Claim) (step, error) {
	var refs [][32]byte
	for _, one := range found {
		if !one.IsUsed() {
			refs = append(refs, one.Hash)
		}
	}
	slices.SortFunc(refs, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) // Numbers cost least in order.
	refs = refs[:min(len(refs), halfBlock(v).Count(tariff.RunOfNumbers, tariff.Batch))]
	state, err := v.State(ctx)
	return step{Call: Call{To: state.Contracts.References, Data: bridge.References.PackCancel(refs, reading.OldBatchesOf(found))}, spare: tariff.RunOfNumbers}, err
}
