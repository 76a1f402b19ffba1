package treasury

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// readOldKeys returns once the database has the keys that an earlier release has pruned, or ctx has ended.
func (t *Treasury) readOldKeys(ctx context.Context, side protocol.Side) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	service.Loop(ctx, t.config.Log.With("task", "old keys", "ledger", t.config.Client.Deployment.Name(side)), nil, checkEvery, func(ctx context.Context) error {
		if err := t.readOldKeysOn(ctx, side); err != nil {
			return fmt.Errorf("new payments wait until the treasury's old logs are read; if no node has them, see `trestle gateway forget-old-keys --help`: %w", err)
		}
		stop()
		return nil
	})
}

// readOldKeysOn carries on from the last page that was stored.
func (t *Treasury) readOldKeysOn(ctx context.Context, side protocol.Side) error {
	reached, err := t.config.Store.OldKeys(ctx, side)
	if err != nil || !reached.IsUnread {
		return err
	}
	ends, err := t.config.Client.ChainEnds(ctx, side, t.config.Key.Address())
	if err != nil {
		return err
	}
	from, reporting := reached.Next, rate.Sometimes{Interval: 10 * time.Second}
	if from == (reading.ChainEnd{}) {
		from = ends.Last
	}
	for links, err := range t.config.Client.LinksBack(ctx, side, t.config.Key.Address(), from) {
		if err != nil {
			return err
		}
		oldest := links[len(links)-1]
		if oldest.Previous.Block <= ends.Final[protocol.Lanes-1].Block {
			reached.Next = oldest.Previous
		}
		if reached.IsUnread = oldest.Previous != (reading.ChainEnd{}); reached.IsUnread {
			reporting.Do(func() {
				t.config.Log.Info("reading old idempotency keys", "ledger", t.config.Client.Deployment.Name(side), "back_to", oldest.Since.UTC())
			})
		}
		if err := t.config.Store.SaveOldKeys(ctx, side, reached, withoutTails(side, links)); err != nil {
			return err
		}
	}
	return t.config.Store.SaveOldKeys(ctx, side, store.OldKeys{}, nil)
}

func withoutTails(side protocol.Side, links []reading.LoggedLink) (found []store.Found) {
	for _, link := range links {
		for _, payment := range link.Payments {
			if payment.Tail == (reading.Tag{}) {
				found = append(found, store.FoundOf(side, payment))
			}
		}
	}
	return found
}
