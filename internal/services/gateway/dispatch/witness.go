package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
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
		sealed, err := l.sealEmpty(ctx, term, empty)
		if len(sealed) > 0 {
			sealedAt, wasFull = time.Now(), sealed[0].IsFull()
		}
		return err
	})
}

// keepLinkedAtHome seals an empty batch on the home ledger, where the other routes look, when a block has passed without a batch of deposits.
func (l *leader) keepLinkedAtHome(term context.Context, witness Witness) {
	repeat(term, l.options.Log.With("task", "link at home"), linkAfter/2, func(ctx context.Context) error {
		_, blockTime := l.tracker.Pace(protocol.Ashgrove)
		if age, err := l.options.Store.UnlinkedAtHome(ctx); err != nil || age < min(blockTime, maxTimedBlock)+linkAfter {
			return err
		}
		empty, waiting, err := witness.EmptyBatch(ctx)
		if err == nil && waiting == 0 {
			_, err = l.sealEmpty(ctx, term, empty)
		}
		return err
	})
}

// sealEmpty returns no batch and no error if another batch has taken its place.
func (l *leader) sealEmpty(ctx, term context.Context, empty store.Batch) ([]store.Batch, error) {
	sealed, err := l.term.Seal(ctx, []store.Batch{empty}, nil)
	switch {
	case err == nil:
		l.take(term, false, sealed...)
	case errors.Is(err, store.ErrChanged):
		return nil, nil
	case !errors.Is(err, store.ErrStale):
		l.end(fmt.Errorf("seal an empty batch: %w", err)) // The commit may have happened.
	}
	return sealed, err
}
