package sending

import (
	"context"
	"slices"

	"trestle.example/trestle/internal/engine/reading"
)

// nextAllowed returns the call that carries a carriage's open orders, without any that its caller will not pay for again.
func (c *carriage) nextAllowed(ctx context.Context, at *reading.View, all *submission) (step, error) {
	for {
		next, err := all.next(ctx, at)
		if err != nil || c.Again == nil {
			return next, err
		}
		if areAllowed, err := c.askAgain(ctx, at, fittingBlock(at, all.open())); areAllowed || err != nil {
			return next, err
		}
	}
}

// askAgain has the caller allow one more transaction for each order whose last has used up its nonce, and refuses those that it does not.
//
// SECURITY: a sender can make its order fail after every trial run, and its sponsor pays for each transaction.
func (c *carriage) askAgain(ctx context.Context, at *reading.View, orders []*submitted) (areAllowed bool, _ error) {
	due := slices.DeleteFunc(slices.Clone(c.offers), func(o *Offer) bool { return !o.order.isSpent || !slices.Contains(orders, &o.order) })
	if len(due) == 0 {
		return true, nil
	}
	included, err := at.RPC.Nonce(ctx, accountOf(c.payer).Key.Address(), at.Head.Hash)
	due = slices.DeleteFunc(due, func(o *Offer) bool { return o.order.nonce >= included })
	if err != nil || len(due) == 0 {
		return err == nil, err
	}
	ids := make([]int64, len(due))
	for i, o := range due {
		ids[i] = o.ID
	}
	refusals, err := c.Again(ctx, ids)
	if err != nil {
		return false, err
	}
	for _, o := range due {
		if why := refusals[o.ID]; why != nil {
			o.order.refusal = reading.Refuse("%w", why)
		} else {
			o.order.isSpent = false
		}
	}
	return len(refusals) == 0, nil
}
