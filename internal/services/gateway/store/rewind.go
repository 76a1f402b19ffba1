package store

import (
	"context"

	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// WasDelivered reports whether the bridge has done more with a member than queue it, so that it must not be sent again.
func (m Member) WasDelivered() bool { return stageOf(m.Progress.Status) > sent }

// Rewind takes in that a ledger's chain of the database's batches stops at a link. It opens again the later batches that count as
// done, which a reorg has dropped. If there were any it ends the leader's term, so that the next one sends them.
func (s *Store) Rewind(ctx context.Context, side protocol.Side, last reads.LinkHash) error {
	const batchesAtOnce = 16
	var number int64 // It goes newest first, so a call that is interrupted leaves the next one its sign.
	return s.writeWhile(ctx, func(t *session) (hasMore bool, _ error) {
		first, err := t.batchAfter(side, last)
		if err != nil || first == 0 || first > t.state.LastBatch {
			return false, err
		}
		open, err := column[int64](t, "SELECT number FROM gateway_progress WHERE number = $1 AND ended = 0", first)
		if err != nil {
			return false, err
		}
		if b, err := t.batch(first); err != nil || len(open) > 0 && !b.IsCarried {
			return false, err
		}
		if number == 0 {
			number = t.state.LastBatch + 1
		}
		numbers, err := column[int64](t, "SELECT number FROM gateway_batches WHERE number >= $1 AND number < $2 ORDER BY number DESC LIMIT $3",
			first, number, batchesAtOnce)
		if err != nil || len(numbers) == 0 {
			return false, err
		}
		for _, number = range numbers {
			if err := t.reopen(side, number); err != nil {
				return false, err
			}
		}
		if number == first {
			delete(t.state.Leases, dispatching)
		}
		return number > first, nil
	})
}

// Reopen takes back Carried for a batch of orders, one of which a reorg has dropped, and returns the batch.
func (term *Term) Reopen(ctx context.Context, number int64) (b Batch, _ error) {
	err := term.write(ctx, func(t *session) (err error) {
		if b, err = t.batch(number); err != nil {
			return err
		}
		b.IsCarried = false
		return t.record(&b, nil, nil)
	})
	return b.withoutLeavers(), err
}

func (t *session) reopen(side protocol.Side, number int64) error {
	b, err := t.batch(number)
	if err != nil || b.Link == (reads.Link{}) || b.Queue.Source() != side {
		return err
	}
	b.IsCarried = false
	return t.record(&b, nil, nil)
}
