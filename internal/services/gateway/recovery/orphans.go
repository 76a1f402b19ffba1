package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// findLostOrphans stores the payments that a repair has let stand and that the database lacks. No link shows those.
// It returns the ones that NewSince leaves in doubt once the review is over.
//
// SECURITY: NewSince lifts no doubt before the review if a queued payment was accepted before it, since that shows it to be untrue.
func (c Config) findLostOrphans(ctx context.Context, ledgers []*ledger) (lost []store.Found, _ error) {
	for _, l := range ledgers {
		if err := l.passRepairs(ctx); err != nil {
			return nil, err
		}
	}
	known, err := c.Store.KnownSince(ctx)
	if err != nil {
		return nil, err
	}
	since, oldest := known, c.NewSince
	if !c.NewSince.IsZero() {
		since = c.NewSince
		if oldest, err = c.oldestUnsent(ctx, c.NewSince); err != nil {
			return nil, err
		}
	}
	if lost, err = c.readLostOrphans(ctx, ledgers, since, store.NewSinceAdvice); err != nil {
		return nil, err
	}
	if len(lost) > 0 {
		ledgers[0].say("WARNING: a payment that is like one of those is refused, unless the ledgers show how its key ended. To end that, %s.", store.NewSinceAdvice)
	}
	if !oldest.Before(c.NewSince) {
		return lost, c.Store.SaveLostOrphans(ctx, lost, !c.NewSince.IsZero())
	}
	accepted := oldest.UTC().Format(time.RFC3339)
	ledgers[0].say("A queued payment was accepted at %s, so --new-since holds only for requests that are still to come.", accepted)
	earlier, err := c.readLostOrphans(ctx, ledgers, known, "if no request was first sent before "+accepted+", give that as --new-since")
	if lacksLogs(err) {
		err = c.doubtEarlier(ctx, ledgers[0].say)
	}
	if err != nil {
		return nil, err
	}
	return lost, c.Store.SaveLostOrphans(ctx, slices.Concat(lost, earlier), false)
}

// passRepairs fails while a repair is due, even if nobody has paused yet, and moves the cut past one that has left orphans since.
//
// SECURITY: only a repair says what a reorg has erased. Until it is final, a new payment could be taken for one of its orphans.
func (l *ledger) passRepairs(ctx context.Context) error {
	orphans, err := l.Client.Orphans(ctx, l.side, l.Key.Address(), l.at.Cut.Block)
	if err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	if len(orphans.List) == 0 {
		return nil
	}
	l.say("%s: sending a transaction that follows the repair, and waiting until it is final.", l.name)
	return l.moveCut(ctx)
}

// oldestUnsent returns when the oldest payment that the treasury has yet to send was accepted, or latest if that is earlier.
func (c Config) oldestUnsent(ctx context.Context, latest time.Time) (time.Time, error) {
	err := c.each(ctx, payments.Queued, func(p payments.Payment, found store.Finding) error {
		if isUnsent(p, found) && p.Created.Before(latest) {
			latest = p.Created
		}
		return nil
	})
	return latest, err
}

func isUnsent(p payments.Payment, found store.Finding) bool {
	return !p.Sponsored && !p.Refill && (found == store.NotFound || found == store.Doubtful)
}

// doubtEarlier is for the unsent payments from before NewSince, any of which may be an orphan of a repair whose logs are gone.
func (c Config) doubtEarlier(ctx context.Context, say func(string, ...any)) error {
	return c.each(ctx, payments.Queued, func(p payments.Payment, found store.Finding) error {
		if !isUnsent(p, found) || !p.Created.Before(c.NewSince) {
			return nil
		}
		say("in doubt, because it is older than a repair whose logs the nodes lack: %s to %s, with the key %s", p.Amount, p.Recipient, keyOf(p))
		return c.Store.Review(ctx, store.KeyID(p), payment.Doubted{Why: payment.BeforeUnreadRepair})
	})
}

// readLostOrphans returns those of the repairs since a time. The advice is for when the nodes cannot show these.
func (c Config) readLostOrphans(ctx context.Context, ledgers []*ledger, since time.Time, advice string) (all []store.Found, _ error) {
	for _, l := range ledgers {
		orphans, err := c.Client.OrphansSince(ctx, l.side, since)
		if err != nil {
			return nil, fmt.Errorf("%s: cannot read the bridge's repairs: %w; try again, list nodes with older logs, or, %s", l.name, err, advice)
		}
		lost, err := c.Store.LostOrphans(ctx, l.side, orphans)
		if err != nil {
			return nil, err
		}
		for _, f := range lost {
			l.say("%s: a repair has let stand %s to %s, delivered in transaction %s, and the database lacks its key.", l.name, f.Amount, f.Recipient, f.Ref)
		}
		all = append(all, lost...)
	}
	return all, nil
}
