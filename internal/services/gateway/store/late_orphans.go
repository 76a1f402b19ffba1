package store

import (
	"context"
	"time"

	"trestle.example/trestle/protocol"
)

// An order can be given up on the branch that a deep reorg has made, while its delivery from the old branch has yet to run. So each repair
// is compared once with the orders that were given up before it.

// Compared is the last repair with which that was done on one ledger.
type Compared struct {
	Block uint64
	At    time.Time // by which it was final
}

// Compared returns what SaveCompared stored.
func (s *Store) Compared(ctx context.Context, side protocol.Side) (Compared, error) {
	return reading(ctx, s, func(t *session) (Compared, error) { return t.state.Compared[side], nil })
}

// SaveCompared stores one.
func (s *Store) SaveCompared(ctx context.Context, side protocol.Side, last Compared) error {
	return s.write(ctx, func(t *session) error {
		t.state.Compared[side] = last
		return nil
	})
}

// GivenUpOrders returns the first of a ledger's failed or cancelled orders whose Seqs are above one.
func (s *Store) GivenUpOrders(ctx context.Context, side protocol.Side, after int64) ([]Payment, error) {
	queue := [...]Queue{protocol.Ashgrove: SponsoredDeposits, protocol.Brindle: SponsoredBurns}[side]
	return reading(ctx, s, func(t *session) ([]Payment, error) {
		pages, err := t.selectPages("kinds & $1 <> 0 AND number >= $2 ORDER BY number LIMIT $3", kind(failed, queue)|kind(cancelled, queue), after/pageSize, pagesAtOnce)
		if err != nil {
			return nil, err
		}
		var seqs []int64
		for _, p := range pages {
			for seq, at := range p.all() {
				if at.queue == queue && at.stage.isUnpaid() && seq > after {
					seqs = append(seqs, seq)
				}
			}
		}
		return t.payments(seqs)
	})
}
