package api

import (
	"context"
	"time"

	"trestle.example/trestle/internal/services/api/index"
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

// paced runs a read in its turn, and then keeps the next waiting. So all readers of one queue together use at most half a core,
// however far behind they are, and a quarter while look-ups are being read.
func (s *server) paced(ctx context.Context, queue turn, read func() error) error {
	if err := queue.take(ctx); err != nil {
		return err
	}
	began := time.Now()
	defer func() {
		rest := time.Since(began) + time.Microsecond
		if len(s.lookUpReads) > 0 {
			rest *= 3
		}
		time.AfterFunc(rest, func() { <-queue })
	}()
	return read()
}

// inTurn runs a stream's or an export's read of the index. A client's reads queue among themselves first, so each client gets an
// equal share however many it has.
func (s *server) inTurn(ctx context.Context, queue turn, read func() error) error {
	own := quotaOf(ctx).turn
	if err := own.take(ctx); err != nil {
		return err
	}
	defer func() { <-own }()
	return s.paced(ctx, queue, read)
}

// admitReport waits for a turn among the costly look-ups, of which a client has one at a time.
func (s *server) admitReport(ctx context.Context) (release func(), _ error) {
	own := quotaOf(ctx).reports
	if own.take(ctx) != nil {
		return nil, behindError(errBusy)
	}
	if s.reportReads.take(ctx) != nil {
		<-own
		return nil, behindError(errBusy)
	}
	return func() { <-s.reportReads; <-own }, nil
}

// readForWebhook is read in the webhooks' turn, which no stream can keep from them.
func (s *server) readForWebhook(ctx context.Context, look func(*index.Snapshot) error) error {
	return s.paced(ctx, s.webhookReads, func() error { return s.read(ctx, look) })
}
