package store

import (
	"testing"

	"trestle.example/trestle/client/payments"
)

// counted counts the round trips of a transaction.
type counted struct {
	transaction
	trips int
}

func (c *counted) flush() error {
	c.trips++
	return c.transaction.flush()
}

func TestEventsAndPaymentsOfManyBatchesTakeFewRoundTrips(t *testing.T) {
	const batches = 60
	onBoth(t, func(f *fixture) {
		f.deposits(1, batches)
		stored := ok(f.term.Queued(f.Context(), Deposits, batches))
		for range batches {
			b := f.seal(Deposits, 1)
			f.record(b, payments.Sent, b.Members)
		}
		f.is(f.read(f.Context(), func(t *session) error {
			count := &counted{transaction: t.transaction}
			t.transaction = count
			events, described := ok(shownEvents([]*session{t}, 0, 8_192, func(t *session, after int64) ([]event, bool, error) {
				return t.readEvents(after, t.state.LastEvent, 8_192)
			})), ok(t.describe(stored))
			f.equal(mapped(events, func(e payments.Event) payments.Payment { return e.Payment }), described)
			if count.trips > 12 {
				f.Errorf("they took %d round trips", count.trips)
			}
			return nil
		}), nil)
	})
}
