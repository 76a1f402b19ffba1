package api

import (
	"context"
	"time"

	"trestle.example/trestle/internal/index"
)

// turn is a queue for the index. Its capacity is how many may read at once.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// atHalfPace runs a read in its turn, and keeps the next waiting for as long again. So all readers together use at most half a
// core, however far behind they are, and leave the rest to look-ups.
func (t turn) atHalfPace(ctx context.Context, read func() error) error {
	if err := t.take(ctx); err != nil {
		return err
	}
	began := time.Now()
	defer func() { time.AfterFunc(time.Since(began)+time.Microsecond, func() { <-t }) }()
	return read()
}

// inTurn runs a stream's read of the index. A client's streams queue among themselves first, so each client gets an equal share of
// the reads however many streams it has.
func (s *server) inTurn(ctx context.Context, read func() error) error {
	own := quotaOf(ctx).turn
	if err := own.take(ctx); err != nil {
		return err
	}
	defer func() { <-own }()
	return s.streamReads.atHalfPace(ctx, read)
}

// readForWebhook is read in the webhooks' turn, which no stream can keep from them.
func (s *server) readForWebhook(ctx context.Context, look func(*index.Snapshot) error) error {
	return s.webhookReads.atHalfPace(ctx, func() error { return s.read(ctx, look) })
}
