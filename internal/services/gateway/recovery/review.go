package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
)

const lookUpsAtOnce = 16

// ErrUnreviewed means that the recovery has only the operator's decision left to wait for.
var ErrUnreviewed = errors.New("the gateway still answers 503, because the queued payments above may have been cancelled, or have failed, in the data " +
	"that was lost; run this command again with --cancel FILE for those that must not be paid, and with --pay-queued for the rest")

// review brings the payments that the database takes to be unpaid in line with what the ledgers and the operator know.
func (c Config) review(ctx context.Context, witness *ledger) error {
	say := witness.say
	if err := c.takeBackOrders(ctx); err != nil {
		return err
	}
	for _, status := range []payments.Status{payments.Failed, payments.Cancelled} {
		if err := c.each(ctx, status, func(p payments.Payment, found store.Finding) error {
			if found == store.Made {
				say("WARNING: %q was reported as %s, but the ledger has paid it: %s to %s. It will show as paid.", keyOf(p), status, p.Amount, p.Recipient)
				return c.Store.Review(ctx, store.KeyID(p), payment.FoundPaid{})
			} else if found == store.EndedOtherwise {
				return c.Store.EndRecovered(ctx, store.KeyID(p))
			}
			return nil
		}); err != nil {
			return err
		}
	}

	var cancelled, doubted, left int
	var ended []store.ID
	err := c.each(ctx, payments.Queued, func(p payments.Payment, found store.Finding) error {
		isListed := c.isListed(p)
		if found == store.Ended {
			if ended = append(ended, store.KeyID(p)); isListed {
				cancelled++
			}
			say("ended unpaid before the loss: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
			return nil
		}
		if found == store.Orphaned {
			ended = append(ended, store.KeyID(p))
			say("ended before a reorg dropped it: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
			return nil
		}
		if found == store.Made {
			return c.Store.Review(ctx, store.KeyID(p), payment.FoundPaid{})
		}
		if p.Refill || payment.IsWithheld(p.Reason) {
			return nil
		}
		if found == store.Stopped {
			ended = append(ended, store.KeyID(p))
			return nil
		}
		if found == store.KeyUsed {
			say("WARNING: a lost batch has made another payment under the key %q. The one of %s to %s is cancelled.", keyOf(p), p.Amount, p.Recipient)
			return c.Store.CancelRecovered(ctx, store.KeyID(p))
		}
		if found == store.Refused { // SECURITY: its caller may have paid by another way.
			say("cancelled, because its key was refused after an earlier loss: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
			return c.Store.CancelRecovered(ctx, store.KeyID(p))
		}
		if found == store.Doubtful {
			if isListed {
				doubted++
			}
			say("in doubt, because a repair has let a like payment stand: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
			return c.Store.Review(ctx, store.KeyID(p), payment.Doubted{Why: payment.LikeLostOrphan})
		}
		if isListed && p.LedgerReference != "" {
			if mayBe, err := c.mayBeMade(ctx, p, say); mayBe || err != nil {
				return err
			}
		}
		if isListed {
			cancelled++
		}
		if isListed || found == store.Withheld {
			return c.Store.CancelRecovered(ctx, store.KeyID(p))
		}
		if left++; !c.PayQueued {
			say("queued: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(c.Cancel) > 0 {
		if err := witness.noteEnds(ctx); err != nil {
			return err
		}
		say("Cancelled %d payments. %d of the keys name no payment that is queued and unpaid.", cancelled, len(c.Cancel)-cancelled-doubted)
		say("A customer's order may yet be paid, or be in doubt. Pay by another way only once the API shows it as cancelled.")
	}
	if left > 0 && !c.PayQueued {
		return ErrUnreviewed
	}
	for i := 0; i < len(ended) && err == nil; i++ {
		err = c.Store.EndRecovered(ctx, ended[i])
	}
	return err
}

// mayBeMade warns if a payment's ledger reference has made it, or is used and the nodes do not show how. The ledger will not pay that twice.
func (c Config) mayBeMade(ctx context.Context, p payments.Payment, say func(string, ...any)) (bool, error) {
	switch err := treasury.New(treasury.Config{Client: c.Client, Key: c.Key}).CheckUnpaid(ctx, p); {
	case errors.Is(err, store.ErrNotCancellable) || lacksLogs(err):
		say("WARNING: %q is not cancelled, because its ledger reference is used: %v", keyOf(p), err)
		return true, nil
	case errors.Is(err, client.ErrRefused): // It is an unused reference that no client would pay.
		return false, nil
	default:
		return false, err
	}
}

// isListed reports whether Cancel, which Run has sorted, has a payment's ID, or a key of the company's own in either spelling.
func (c Config) isListed(p payments.Payment) bool {
	names := []string{p.ID}
	if both := store.Spellings(p.IdempotencyKey); p.Account == "" {
		names = append(names, both[:]...)
	}
	return slices.ContainsFunc(names, func(name string) bool {
		_, is := slices.BinarySearch(c.Cancel, name)
		return is
	})
}

// keyOf tells the operator whose key a payment has, and how to cancel a partner's.
func keyOf(p payments.Payment) string {
	if p.Account == "" {
		return p.IdempotencyKey
	}
	return fmt.Sprintf("%s of the account %s (%s)", p.IdempotencyKey, p.Account, p.ID)
}

func lacksLogs(err error) bool { return errors.Is(err, ethrpc.ErrNoLog) || ethrpc.IsPruned(err) }

// each visits the payments that have a status, and says of each whether the recovery has found it on a ledger.
func (c Config) each(ctx context.Context, status payments.Status, visit func(_ payments.Payment, found store.Finding) error) error {
	const perPage = 1_000
	for filter := (store.Filter{Status: status, IsOldestFirst: true, Limit: perPage, HasUnwitnessed: true}); ; {
		page, err := c.Store.List(ctx, filter)
		if err != nil {
			return err
		}
		findings, err := c.Store.Findings(ctx, page.Payments)
		if err == nil && (status == payments.Queued || status == payments.Sending) {
			err = c.findOrders(ctx, page.Payments, findings)
		}
		for i := 0; i < len(page.Payments) && err == nil; i++ {
			err = visit(page.Payments[i], findings[store.KeyID(page.Payments[i])])
		}
		if filter.Cursor = page.Next; err != nil || page.Next == "" {
			return err
		}
	}
}

// findOrders adds the customers' orders whose references have made their payments. No batch of the treasury shows those.
func (c Config) findOrders(ctx context.Context, shown []payments.Payment, findings map[store.ID]store.Finding) error {
	var noting sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookUpsAtOnce)
	noted := maps.Clone(findings)
	for i := range shown {
		if p := &shown[i]; p.Sponsored && !slices.Contains([]store.Finding{store.Ended, store.Withheld, store.Stopped, store.Orphaned}, noted[store.KeyID(*p)]) {
			group.Go(func() error {
				order, err := c.Store.Order(ctx, store.KeyID(*p))
				if err != nil {
					return err
				}
				use, err := c.Client.LookUpOrder(ctx, order.From, order.Order)
				finding := store.NotFound
				if err == nil {
					finding, err = c.findingOf(ctx, p, use.Payment)
				}
				noting.Lock()
				defer noting.Unlock()
				switch {
				case errors.Is(err, client.ErrRefused): // It is an unused reference that no client would pay.
					return nil
				case lacksLogs(err): // It stays where it is, and the ledger will not pay it twice.
					_, err = fmt.Fprintf(c.Out, "WARNING: the order of %q may have been paid, but the nodes lack the logs that would show it: %v\n", p.IdempotencyKey, err)
					return err
				case err != nil:
					return fmt.Errorf("look up the order of %q: %w", p.IdempotencyKey, err)
				}
				if finding != store.NotFound {
					findings[store.KeyID(*p)] = finding
				}
				return nil
			})
		}
	}
	return group.Wait()
}
