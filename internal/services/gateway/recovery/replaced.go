package recovery

import (
	"context"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// takeBackOrders queues those orders again that left their batches in the data that was lost.
//
// SECURITY: a batch's member is followed by its reference alone, so it would take the transfer of an order that has replaced it.
func (c Config) takeBackOrders(ctx context.Context) error {
	takeBack := func(p payments.Payment, found store.Finding) error {
		if p.Sponsored && (found == store.Ended || found == store.Replaced || found == store.Refused && p.Status == payments.Sending) {
			return c.Store.Review(ctx, store.KeyID(p), payment.Returned{})
		}
		return nil
	}
	if err := c.each(ctx, payments.Sent, takeBack); err != nil {
		return err
	}
	return c.each(ctx, payments.Sending, takeBack)
}

// findingOf says what it means for an order that its reference has made a payment, which may be nil.
func (c Config) findingOf(ctx context.Context, p *payments.Payment, paid *client.Payment) (store.Finding, error) {
	switch {
	case paid == nil || paid.To != p.Recipient || paid.Amount != p.Amount || paid.Instant:
		return store.NotFound, nil
	case p.Status == payments.Queued || p.Reason.Code == payment.PaidByAnother.Code:
		return store.Made, nil
	}
	known, err := c.Store.Claimants(ctx, store.KeyID(*p))
	if err != nil {
		return store.NotFound, err
	}
	if isAnothers, err := c.Client.LacksAll(ctx, p.Direction, paid.Tx, known); !isAnothers {
		return store.Made, err
	}
	return store.Replaced, nil
}
