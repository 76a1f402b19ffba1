package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	witnessEvery = 100 * time.Millisecond
	// linkAfter is how long an acceptance waits for a batch that would be sent anyway.
	linkAfter = time.Second
	// Callers wait for ends, so their links go at once, up to these limits.
	linksApart, mostLinksWaiting = 400 * time.Millisecond, 6
	// stuckAfter is how long an end waits behind batches with payments, before an empty one lets it pass those that the ledger rejects.
	stuckAfter = 2 * time.Second
)

// keepWitnessed seals an empty batch whenever the database has said something that no link follows, until the term ends.
func (l *leader) keepWitnessed(term context.Context, witness Witness) {
	var sealedAt time.Time
	var wasFull bool
	repeat(term, l.options.Log.With("task", "witness"), witnessEvery, func(ctx context.Context) error {
		lack, err := l.options.Store.Lack(ctx)
		hasNotes := lack.HasEnds || lack.HasOrders && (wasFull || time.Since(sealedAt) >= linkAfter)
		if isDue := hasNotes || lack.Unlinked >= linkAfter || lack.Held >= stuckAfter; err != nil || !isDue || !wasFull && time.Since(sealedAt) < linksApart {
			return err
		}
		empty, waiting, err := witness.EmptyBatch(ctx)
		isUrgent := lack.HasEnds || hasNotes && wasFull
		if err != nil || waiting >= mostLinksWaiting || !isUrgent && waiting > 0 || !hasNotes && lack.Unlinked == 0 && time.Since(sealedAt) < lack.Held {
			return err
		}
		sealed, err := l.term.Seal(ctx, []store.Batch{empty}, nil)
		switch {
		case err == nil:
			sealedAt, wasFull = time.Now(), sealed[0].IsFull()
			l.take(term, false, sealed...)
		case errors.Is(err, store.ErrChanged): // Another batch has taken its place.
			return nil
		case !errors.Is(err, store.ErrStale):
			l.end(fmt.Errorf("seal an empty batch: %w", err)) // The commit may have happened.
		}
		return err
	})
}
