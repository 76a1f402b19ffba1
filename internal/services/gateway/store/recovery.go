package store

import (
	"cmp"
	"context"
	"fmt"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Recovery is how far a recovery has come on one ledger.
type Recovery struct {
	// Cut is the final link that shut out all older batches.
	Cut reads.ChainEnd
	// Next is the newest link that has yet to be read, or zero once enough have been.
	Next reads.ChainEnd
	// IsKnown means that the database has the payments of Next and of all links before it.
	IsKnown bool
	// Found and Amount sum up the payments that the database lacked.
	Found  int64
	Amount protocol.Amount `json:",omitzero"`
}

// ExpectLink takes in the last link that a ledger has run. It marks the database as stale, for some reason, unless it knows the link.
// It returns ErrStale if the database is stale. The other routes then take no new keys, if the ledger is the home one or can show
// a link that proves the loss.
func (s *Store) ExpectLink(ctx context.Context, side protocol.Side, last reads.ChainEnd, why string, show func() reads.Link) error {
	var stale error
	var isUnknown bool
	check := func(t *session) error {
		if stale, isUnknown = t.state.checkFresh(), false; stale != nil && (!t.state.AwaitsProof || side != Witness) {
			return nil
		}
		next, err := t.batchAfter(side, last.Hash)
		// A node that lags can still show one of the lost links, which a recovery has dealt with.
		if err != nil || next != 0 || last.Block <= t.state.CutBlocks[side] {
			return err
		}
		isPruned, err := t.isPrunedLink(last.Hash)
		isUnknown = !isPruned
		return err
	}
	err := s.read(ctx, check)
	if err == nil && isUnknown {
		var shown reads.Link
		if side == Witness {
			shown = show()
		}
		err = s.write(ctx, func(t *session) error {
			err := check(t) // A recovery may have ended meanwhile.
			if err == nil && isUnknown {
				t.state.Stale, t.state.AwaitsProof = cmp.Or(t.state.Stale, why), shown == reads.Link{}
				if side != Witness || t.state.madeAt(shown) > t.state.LinkedAt {
					t.markLost(why)
				}
				stale = t.state.checkFresh()
			}
			return err
		})
	}
	return cmp.Or(err, stale)
}

// Recovery returns what SaveRecovery stored, or zero if no recovery is under way.
func (s *Store) Recovery(ctx context.Context, side protocol.Side) (Recovery, error) {
	return reading(ctx, s, func(t *session) (Recovery, error) { return t.state.Recoveries[side], nil })
}

// SaveRecovery takes a recovery from one step to the next. In the same commit it stores the payments that were found, and does as
// Term.Carried does for each batch in unpaid. It returns ErrChanged if the recovery is not at the first of those steps.
func (s *Store) SaveRecovery(ctx context.Context, side protocol.Side, from, to Recovery, found []Found, unpaid map[int64][]int64) error {
	return s.write(ctx, func(t *session) error {
		if t.state.Stale == "" || t.state.Recoveries[side] != from {
			return ErrChanged
		}
		t.state.Recoveries[side] = to
		booked := &t.state.Books.Ledgers[side]
		booked.widenGap(booked.Next, to.Cut.Block) // Customers' orders that were lost are not found.
		for i := range found {
			booked.widenGap(found[i].Block, to.Cut.Block)
		}
		for number, seqs := range unpaid {
			if b, err := t.batch(number); err != nil {
				return err
			} else if err := t.carried(&b, seqs); err != nil {
				return err
			}
		}
		if len(found) > 0 {
			t.state.FoundAt = t.now
		}
		t.addFound("gateway_found", found)
		return nil
	})
}

// CancelRecovered is Cancel for a recovery that has read both ledgers.
func (s *Store) CancelRecovered(ctx context.Context, id ID) error {
	_, err := s.cancel(ctx, id, func(t *session) error {
		for _, r := range t.state.Recoveries {
			if r == (Recovery{}) || r.Next != (reads.ChainEnd{}) {
				return ErrChanged
			}
		}
		t.isReview = true
		return nil
	})
	return err
}

// Review tells a payment what a recovery has found of it.
func (s *Store) Review(ctx context.Context, id ID, found payment.Event) error {
	return s.write(ctx, func(t *session) error {
		p, _, err := t.get(id)
		if err != nil {
			return err
		}
		if batch := t.slot(p.Seq).batch; batch != NoBatch {
			return t.update(batch, []Report{{p.Seq, found}}, nil)
		}
		return t.tell(p, found, nil)
	})
}

// ErrLimitsClosed leaves its request's key free, so that a lost request can be sent again tomorrow.
var ErrLimitsClosed = fmt.Errorf("%w: the database lost data today, so the gateway cannot tell what is left of this API key's daily limit; "+
	"repeat the request after midnight UTC, or ask the operator for `trestle gateway recover --open-limits`", payments.Unavailable)

// CloseLimits says whether the daily limits are closed for the rest of the day, on all routes, since a limit spans them.
// No ledger says which API key made a lost payment.
func (db *DB) CloseLimits(ctx context.Context, isClosed bool) error {
	routes, err := db.views(ctx)
	for i := 0; i < len(routes) && err == nil; i++ {
		err = routes[i].write(ctx, func(t *session) error {
			t.state.Unwitnessed.AtHome = cmp.Or(t.state.Unwitnessed.AtHome, t.now) // A copy from before a recovery does not judge that route's links.
			if t.state.ClosedDay = 0; isClosed {
				t.state.ClosedDay = t.today()
			}
			return nil
		})
	}
	return err
}

// EndRecovery makes the cuts the ends of the chains, and lets the gateway go on with a new term.
func (s *Store) EndRecovery(ctx context.Context, finished [len(protocol.Sides)]Recovery) error {
	return s.write(ctx, func(t *session) error {
		if t.state.Stale == "" || t.state.Recoveries != finished {
			return ErrChanged
		}
		for _, side := range protocol.Sides {
			t.setChainEnd(side, finished[side].Cut.Hash)
			t.state.CutBlocks[side] = finished[side].Cut.Block
		}
		t.state.RecoveredAt, t.state.LinkedAt = t.now, max(t.state.LinkedAt, t.now)
		clear(t.state.Recoveries[:])
		t.exec("DELETE FROM gateway_losses WHERE route = $1", s.number)
		delete(t.state.Leases, dispatching)
		// The time is above any version of the lost database, so a replica that remembers one does not ask for another recovery.
		t.state.Stale, t.state.AwaitsProof, t.state.Receipts = "", false, receipts{Floor: max(t.now, t.version)}
		return nil
	})
}

// Order returns the order of a sponsored payment.
func (s *Store) Order(ctx context.Context, id ID) (*client.Authorization, error) {
	return reading(ctx, s, func(t *session) (*client.Authorization, error) {
		p, _, err := t.get(id)
		return p.Request.Order, err
	})
}
