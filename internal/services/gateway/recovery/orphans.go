package recovery

import (
	"context"
	"fmt"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/services/gateway/store"
)

// findLostOrphans stores the payments that a repair has let stand and that the database lacks. No link shows those.
func (c Config) findLostOrphans(ctx context.Context, ledgers []*ledger) (err error) {
	since := c.NewSince
	if since.IsZero() {
		if since, err = c.Store.KnownSince(ctx); err != nil {
			return err
		}
	}
	var all []store.Found
	for _, l := range ledgers {
		// SECURITY: until a repair that is due, nothing says what a reorg has erased. This looks for one even if nobody has paused yet.
		if _, err := c.Client.Orphans(ctx, l.side, c.Key.Address(), l.at.Cut.Block); err != nil {
			return fmt.Errorf("%s: %w", l.name, err)
		}
		var orphans []client.Orphan
		if orphans, err = c.Client.OrphansSince(ctx, l.side, since); err != nil {
			return fmt.Errorf("%s: cannot read the bridge's repairs: %w; try again, list nodes with older logs, or, %s", l.name, err, store.NewSinceAdvice)
		}
		lost, err := c.Store.LostOrphans(ctx, l.side, orphans)
		if err != nil {
			return err
		}
		for _, f := range lost {
			l.say("%s: a repair has let stand %s to %s, delivered in transaction %s, and the database lacks its key.", l.name, f.Amount, f.Recipient, f.Ref)
		}
		all = append(all, lost...)
	}
	if len(all) > 0 {
		ledgers[0].say("WARNING: a payment that is like one of those is refused, unless the ledgers show how its key ended. To end that, %s.", store.NewSinceAdvice)
	}
	return c.Store.SaveLostOrphans(ctx, all, !c.NewSince.IsZero())
}
