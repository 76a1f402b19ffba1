package store

import (
	"context"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// Promised returns those of some numbers that belong to a queued payment, deferred or not.
func (s *Store) Promised(ctx context.Context, numbers []client.WindowNumber) ([]client.WindowNumber, error) {
	claimOf := func(n client.WindowNumber) claim {
		return claim{protocol.Brindle, n.Owner, protocol.Window.Ref(n.Number)}
	}
	return reading(ctx, s, func(t *session) (promised []client.WindowNumber, _ error) {
		holders, err := t.selectPayments("claim = ANY($1) AND claim <> 0", mapped(mapped(numbers, claimOf), claim.short))
		if err == nil {
			err = t.loadSlots(seqsOf(holders)...)
		}
		if err != nil {
			return nil, err
		}
		isQueued := map[claim]bool{}
		for _, p := range holders {
			if at := t.slot(p.Seq).stage; at == queued || at == deferred {
				isQueued[s.claimOf(p)] = true
			}
		}
		for _, n := range numbers {
			if isQueued[claimOf(n)] {
				promised = append(promised, n)
			}
		}
		return promised, nil
	})
}
