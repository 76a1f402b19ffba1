package recovery

import (
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// ErrUnreviewed means that the recovery has only the operator's decision left to wait for.
var ErrUnreviewed = errors.New("the gateway still answers 503, because the queued payments above may have been cancelled, or have failed, in the data " +
	"that was lost; run this command again with --cancel FILE for those that must not be paid, and with --pay-queued for the rest")

// review brings the payments that the database takes to be unpaid in line with what the ledgers and the operator know.
func (c Config) review(ctx context.Context, say func(format string, args ...any)) error {
	for _, status := range []payments.Status{payments.Failed, payments.Cancelled} {
		if err := c.each(ctx, status, func(p payments.Payment, found store.Finding) error {
			if found == store.Made {
				say("WARNING: %q was reported as %s, but a lost batch has paid it: %s to %s. It will show as paid.", p.IdempotencyKey, status, p.Amount, p.Recipient)
				return c.Store.Reopen(ctx, store.IDOf(p.IdempotencyKey))
			}
			return nil
		}); err != nil {
			return err
		}
	}

	unwanted := slices.Compact(slices.Sorted(slices.Values(c.Cancel)))
	var cancelled, left int
	err := c.each(ctx, payments.Queued, func(p payments.Payment, found store.Finding) error {
		if found == store.Made || p.Refill {
			return nil
		}
		if found == store.KeyUsed {
			say("WARNING: a lost batch has made another payment under the key %q. The one of %s to %s is cancelled.", p.IdempotencyKey, p.Amount, p.Recipient)
			return c.Store.CancelRecovered(ctx, store.IDOf(p.IdempotencyKey))
		}
		if _, isUnwanted := slices.BinarySearch(unwanted, p.IdempotencyKey); isUnwanted {
			cancelled++
			return c.Store.CancelRecovered(ctx, store.IDOf(p.IdempotencyKey))
		}
		if left++; !c.PayQueued {
			say("queued: %s to %s, with the key %s", p.Amount, p.Recipient, p.IdempotencyKey)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(unwanted) > 0 {
		say("Cancelled %d payments. %d of the keys name no payment that is queued and unpaid.", cancelled, len(unwanted)-cancelled)
	}
	if left > 0 && !c.PayQueued {
		return ErrUnreviewed
	}
	return nil
}

// each visits the payments that have a status, and says of each whether the recovery has found it on a ledger.
func (c Config) each(ctx context.Context, status payments.Status, visit func(_ payments.Payment, found store.Finding) error) error {
	const perPage = 1_000
	for filter := (store.Filter{Status: status, IsOldestFirst: true, Limit: perPage}); ; {
		page, err := c.Store.List(ctx, filter)
		if err != nil {
			return err
		}
		findings, err := c.Store.Findings(ctx, page.Payments)
		for i := 0; i < len(page.Payments) && err == nil; i++ {
			err = visit(page.Payments[i], findings[page.Payments[i].IdempotencyKey])
		}
		if filter.Cursor = page.Next; err != nil || page.Next == "" {
			return err
		}
	}
}
