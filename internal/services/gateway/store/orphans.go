package store

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// lookBack is how many blocks deep a reorg is looked for. That is over four times the most confirmations that a lane can have.
const lookBack = 400

// likePayments is all that an entry shows of a payment. That of a burn names no sender.
type likePayments struct {
	from, to common.Address
	amount   protocol.Amount
}

func likeOf(side protocol.Side, m *Member) likePayments {
	if side == protocol.Brindle {
		return likePayments{to: m.Recipient, amount: m.Amount}
	}
	return likePayments{m.Sender, m.Recipient, m.Amount}
}

// BatchAfter returns the number of the batch that follows a link or will, or 0 if the link is unknown.
func (s *Store) BatchAfter(ctx context.Context, side protocol.Side, link client.LinkHash) (int64, error) {
	return reading(ctx, s, func(t *session) (int64, error) { return t.batchAfter(side, link) })
}

// orphansLeft are those that no payment has been given, in order.
type orphansLeft map[likePayments][]client.Orphan

func paidAmong(orphans []client.Orphan) orphansLeft {
	left := orphansLeft{}
	for _, o := range orphans {
		if o.Outcome == protocol.Credited || o.Outcome == protocol.Parked { // One that was refunded has yet to reach its recipient.
			left[likePayments{o.From, o.To, o.Amount}] = append(left[likePayments{o.From, o.To, o.Amount}], o)
		}
	}
	return left
}

// FirstUnsettled returns the first of a ledger's linked batches that has yet to be carried, or that follows a link. Its Number is 0 if there is none.
func (s *Store) FirstUnsettled(ctx context.Context, side protocol.Side, link client.LinkHash) (first Batch, _ error) {
	from, err := s.BatchAfter(ctx, side, link)
	if err != nil {
		return first, err
	}
	uncarried, err := s.firstUncarried(ctx, side)
	if err != nil {
		return first, err
	}
	err = s.walkCrossing(ctx, side, min(cmp.Or(from, uncarried), uncarried), true, func(b Batch) bool {
		if b.Link != (client.Link{}) {
			first = b
		}
		return first.Number == 0
	})
	return first, err
}

// firstUncarried returns the highest number if all the treasury's batches on a ledger are carried.
func (s *Store) firstUncarried(ctx context.Context, side protocol.Side) (int64, error) {
	const perPage = 4_000
	for after := int64(0); ; {
		page, err := s.OpenHeads(ctx, after, perPage)
		if err != nil || len(page) == 0 {
			return math.MaxInt64, err
		}
		for _, head := range page {
			if after = head.Number; !head.IsCarried && head.Route < SponsoredDeposits && head.Route.Source() == side {
				return head.Number, nil
			}
		}
	}
}

// EndOrphans voids the treasury's payments that were carried out before a reorg dropped them. Those are in the batches from some number on,
// and are not among the references that the chain had paid by the repair. It may be repeated.
//
// SECURITY: the gateway need not have seen a delivery, and takes back any status but an end once the source lacks the payment.
func (s *Store) EndOrphans(ctx context.Context, side protocol.Side, first int64, isPaid map[common.Hash]bool, orphans client.Orphans) error {
	return s.endOrphans(ctx, side, first, orphans, func(b *Batch, m *Member) bool {
		return b.Link != client.Link{} && !isPaid[m.Ref] && m.Progress.Source.Block <= orphans.RepairedAt
	})
}

// EndOrphanedOrders is EndOrphans for those of a batch's orders that are in no block.
func (s *Store) EndOrphanedOrders(ctx context.Context, side protocol.Side, batch int64, seqs []int64, orphans client.Orphans) error {
	return s.endOrphans(ctx, side, batch, orphans, func(b *Batch, m *Member) bool { return b.Number == batch && slices.Contains(seqs, m.Seq) })
}

func (s *Store) endOrphans(ctx context.Context, side protocol.Side, first int64, orphans client.Orphans, isDropped func(*Batch, *Member) bool) error {
	if len(orphans.List) == 0 {
		return nil
	}
	select {
	case s.endingOrphans <- struct{}{}:
		defer func() { <-s.endingOrphans }()
	case <-ctx.Done():
		return ctx.Err()
	}
	left := paidAmong(orphans.List)
	var dropped []Batch
	err := s.walkCrossing(ctx, side, first, true, func(b Batch) bool {
		if b.After >= orphans.RepairedAt {
			return false
		}
		left.passOverEnded(side, b.Members)
		if b.Members = slices.DeleteFunc(b.Members, func(m Member) bool { return !isDropped(&b, &m) || !left.mayHave(side, &m) }); len(b.Members) > 0 {
			dropped = append(dropped, b)
		}
		return true
	})
	if err != nil || len(dropped) == 0 {
		return err
	}
	err = s.walkCrossing(ctx, side, first-1, false, func(b Batch) bool {
		left.passOverEnded(side, b.Members)
		isFound := b.hasFoundOrders() || b.Route < SponsoredDeposits && b.Link == client.Link{} // Its After does not date it.
		return isFound || b.After+lookBack >= dropped[0].After
	})
	for i := 0; i < len(dropped) && err == nil; i++ {
		changes := left.giveTo(side, dropped[i].Members)
		err = s.write(ctx, func(t *session) error { return t.update(dropped[i].Number, false, changes) })
	}
	return err
}

// walkCrossing visits the batches whose payments cross the bridge from a ledger, from a number on, until visit returns false.
func (s *Store) walkCrossing(ctx context.Context, side protocol.Side, number int64, isUp bool, visit func(Batch) bool) error {
	return s.walk(ctx, number, isUp, func(b Batch) bool { return b.Route.Source() != side || b.Route == Instant || visit(b) })
}

// WalkLastInstant visits the carried batches of instant payments at the end of Brindle's chain, newest first, until visit returns false.
func (s *Store) WalkLastInstant(ctx context.Context, visit func(Batch) bool) error {
	var newest uint64
	return s.walk(ctx, math.MaxInt64, false, func(b Batch) bool {
		if b.Route.Source() != protocol.Brindle || b.Link == (client.Link{}) || !b.IsCarried {
			return true
		}
		newest = max(newest, b.After)
		return b.After+lookBack >= newest && (b.Route != Instant || visit(b))
	})
}

func (s *Store) walk(ctx context.Context, number int64, isUp bool, visit func(Batch) bool) error {
	query, step := "SELECT number FROM gateway_batches WHERE number >= $1 ORDER BY number LIMIT 1", int64(1)
	if !isUp {
		query, step = "SELECT number FROM gateway_batches WHERE number <= $1 ORDER BY number DESC LIMIT 1", -1
	}
	for {
		b, err := reading(ctx, s, func(t *session) (none Batch, _ error) {
			next, err := column[int64](t, query, number)
			if err != nil || len(next) == 0 {
				return none, err
			}
			return t.batch(next[0])
		})
		if err != nil || b.Number == 0 || !visit(b) {
			return err
		}
		number = b.Number + step
	}
}

func (left orphansLeft) mayHave(side protocol.Side, m *Member) bool {
	return !m.hasLeft() && !m.Progress.Status.Ended() && len(left[likeOf(side, m)]) > 0
}

// passOverEnded removes the orphans with which some of the members have ended already.
//
// SECURITY: an orphan's delivery may also have had an equal payment that the source has kept.
func (left orphansLeft) passOverEnded(side protocol.Side, members []Member) {
	for i := range members {
		m := &members[i]
		like := likeOf(side, m)
		mayBe := func(o client.Orphan) bool {
			number := m.Progress.Transfer.Number // One that giveTo has ended has none.
			return m.Progress.Status.Ended() && o.Tx == m.Progress.Destination.Hash && (number == 0 || number > o.Kept)
		}
		at := slices.IndexFunc(left[like], func(o client.Orphan) bool { return mayBe(o) && o.Number == m.lastNumber() })
		if at < 0 {
			at = slices.IndexFunc(left[like], mayBe)
		}
		if at >= 0 {
			left[like] = slices.Delete(left[like], at, at+1)
		}
	}
}

// giveTo ends the first of like members, since those share a lane and were carried out in order.
//
// SECURITY: a burn that the gateway has not seen under an orphan's number may or may not be that orphan. It is neither called paid nor sent again.
func (left orphansLeft) giveTo(side protocol.Side, members []Member) map[int64]payments.Progress {
	changes := map[int64]payments.Progress{}
	for i := range members {
		m := &members[i]
		like := likeOf(side, m)
		at := slices.IndexFunc(left[like], func(o client.Orphan) bool { return o.Number == m.lastNumber() })
		isOwn := at >= 0 || side == protocol.Ashgrove
		if at < 0 {
			at = slices.IndexFunc(left[like], func(o client.Orphan) bool { return isOwn || !o.IsEarlier })
		}
		if at < 0 {
			continue
		}
		o, why := left[like][at], payments.Reason{Code: "void_paid", Message: "It was carried out, and then a reorg dropped it from its source. A repair has let that stand."}
		if left[like] = slices.Delete(left[like], at, at+1); !isOwn {
			why = payments.Reason{Code: "void_unknown", Message: "A repair has let stand a payout of this amount to this recipient, and no ledger says whose it was. " +
				"The treasury has kept the tokens. Ask the recipient before you pay again."}
		} else if o.Outcome == protocol.Parked {
			why.Code = "void_owed"
		}
		changes[m.Seq] = payments.Progress{Status: payments.Voided, Reason: why, Destination: payments.Tx{Hash: o.Tx}}
	}
	return changes
}
