package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/following"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// An orphan that the database lost before its note has no key anywhere. Only its repair shows it, so any payment that is like it may be it.
// gateway_lost_orphans is like gateway_old_keys, but its payments have no tags, and their Ref is the transaction that delivered them.
var lostOrphansMigration = migration{
	statements: "CREATE TABLE gateway_lost_orphans (likeness BIGINT, ref BIGINT, body BYTEA NOT NULL, PRIMARY KEY (likeness, ref))",
}

// NewSinceAdvice says what ends the doubt about a lost orphan.
const NewSinceAdvice = "once no request from before the repair will be sent again, run `trestle gateway recover --new-since TIME` with a time after the repair"

// KnownSince returns a time such that the database has had the orphans of all earlier repairs, or zero.
// That is when its oldest sealed payment of the treasury was accepted. A queued one may have been accepted after the loss.
func (s *Store) KnownSince(ctx context.Context) (time.Time, error) {
	return reading(ctx, s, func(t *session) (none time.Time, _ error) {
		seqs, err := column[int64](t, "SELECT seq FROM gateway_payments ORDER BY seq LIMIT $1", pageSize)
		if err == nil {
			err = t.loadSlots(seqs...)
		}
		if err != nil {
			return none, err
		}
		i := slices.IndexFunc(seqs, func(seq int64) bool { at := t.slot(seq); return at.batch != 0 && !at.queue.IsSponsored() })
		if i < 0 {
			return none, nil
		}
		oldest, err := t.payments(seqs[i : i+1])
		if err != nil {
			return none, err
		}
		return oldest[0].Created, nil
	})
}

// LostOrphans returns those of a ledger's orphans that may be the treasury's, and with which no stored payment has ended.
func (s *Store) LostOrphans(ctx context.Context, side protocol.Side, orphans []following.Orphan) (lost []Found, _ error) {
	left := PaidAmong(slices.DeleteFunc(slices.Clone(orphans), func(o following.Orphan) bool { return side == protocol.Ashgrove && o.From != s.treasury }))
	if len(left) == 0 {
		return nil, nil
	}
	err := s.walkCrossing(ctx, side, 0, func(b Batch) bool {
		left.passOverEnded(side, b.Members)
		return true
	})
	queue := Deposits
	if side == protocol.Brindle {
		queue = Burns
	}
	for _, alike := range left {
		for _, o := range alike {
			lost = append(lost, Found{Likeness: Likeness{Queue: queue, Recipient: o.To, Amount: o.Amount}, Ref: o.Tx})
		}
	}
	return lost, err
}

// SaveLostOrphans adds to those of earlier recoveries, unless they are all that remain in doubt.
func (s *Store) SaveLostOrphans(ctx context.Context, lost []Found, areAll bool) error {
	return s.write(ctx, func(t *session) error {
		if t.state.Stale == "" {
			return ErrChanged
		}
		if areAll {
			t.exec("DELETE FROM gateway_lost_orphans")
		}
		t.state.HasLostOrphans = len(lost) > 0 || t.state.HasLostOrphans && !areAll
		t.insert("gateway_lost_orphans", mapped(lost, func(f Found) row {
			return row{[]int64{f.keylessPlace(), 0}, encodeRow(foundFormat, &f)} // One of each likeness is enough.
		}), "ON CONFLICT DO NOTHING")
		return nil
	})
}

// keyless is a likeness as a repair shows it.
func (l Likeness) keyless() Likeness {
	if l.Queue == Instant { // It may have gone as a deposit.
		l.Queue = Deposits
	}
	return Likeness{Queue: l.Queue, Recipient: l.Recipient, Amount: l.Amount}
}

func (l Likeness) keylessPlace() int64 {
	return shortOfText(string(encode(likenessFormat, new(l.keyless()))))
}

// lostOrphans has the transaction that delivered one of each likeness.
type lostOrphans map[Likeness]common.Hash

// lostOrphansLike makes no query if there are none at all.
func lostOrphansLike[P interface{ likeness() Likeness }](t *session, of ...P) (lostOrphans, error) {
	if !t.state.HasLostOrphans {
		return nil, nil
	}
	found, err := t.selectFound("gateway_lost_orphans", "likeness", mapped(of, func(p P) int64 { return p.likeness().keylessPlace() }))
	lost := lostOrphans{}
	for _, f := range found[reads.Tag{}] {
		lost[f.Likeness] = f.Ref
	}
	return lost, err
}

// doubt refuses a payment of the treasury that is like a lost orphan.
func (lost lostOrphans) doubt(route listing, p Payment) error {
	if len(lost) == 0 || p.IsRefill || p.Request.InstantOnly {
		return nil
	}
	tx, isLike := lost[p.likeness().keyless()]
	if !isLike {
		return nil
	}
	return fmt.Errorf("%w, or the gateway cannot tell it from the key that paid %v to %v in %s transaction %v, which a deep reorg and a loss of data have erased; "+
		"if that was not this payment, ask the operator: %s", ErrConflict, p.Request.Amount, p.Request.Recipient, route.Labels[p.Queue.Direction().Destination()], tx, NewSinceAdvice)
}

// check passes a candidate that would not be sent, since the ledger or its note shows how it ended.
func (lost lostOrphans) check(route listing, c *candidate, made foundByTag) error {
	if len(lost) == 0 || c.was != payment.WasAccepted || made.has(c.likeness()) {
		return nil
	}
	return lost.doubt(route, c.Payment)
}
