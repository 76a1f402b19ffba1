package store

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/following"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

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
func (s *Store) BatchAfter(ctx context.Context, side protocol.Side, link reads.LinkHash) (int64, error) {
	return reading(ctx, s, func(t *session) (int64, error) { return t.batchAfter(side, link) })
}

// PaidOrphans are orphans that reached their recipients, or are owed to them.
type PaidOrphans map[likePayments][]following.Orphan

// PaidAmong leaves out those that were refunded.
func PaidAmong(orphans []following.Orphan) PaidOrphans {
	paid := PaidOrphans{}
	for _, o := range orphans {
		if like := (likePayments{o.From, o.To, o.Amount}); o.Outcome == protocol.Credited || o.Outcome == protocol.Parked {
			paid[like] = append(paid[like], o)
		}
	}
	return paid
}

// FirstUnsettled returns the first of a ledger's linked batches that has yet to be carried, or that follows a link. Its Number is 0 if there is none.
func (s *Store) FirstUnsettled(ctx context.Context, side protocol.Side, link reads.LinkHash) (first Batch, _ error) {
	from, err := s.BatchAfter(ctx, side, link)
	if err != nil {
		return first, err
	}
	uncarried, err := s.firstUncarried(ctx, side)
	if err != nil {
		return first, err
	}
	err = s.walkCrossing(ctx, side, min(cmp.Or(from, uncarried), uncarried), func(b Batch) bool {
		if b.Link != (reads.Link{}) {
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
			if after = head.Number; !head.IsCarried && !head.Queue.IsSponsored() && head.Queue.Source() == side {
				return head.Number, nil
			}
		}
	}
}

// DoubtOrphans puts the treasury's payments in doubt that are like an orphan, and that the source lacks. Those are in the batches from some
// number on, and are not among the references that the chain had paid by the repair. It may be repeated.
//
// SECURITY: the gateway need not have seen a delivery, and takes back any status but an end once the source lacks the payment.
func (s *Store) DoubtOrphans(ctx context.Context, side protocol.Side, first int64, isPaid map[common.Hash]bool, orphans following.Orphans) error {
	paid := PaidAmong(orphans.List)
	var failure error
	err := s.walkCrossing(ctx, side, first, func(b Batch) bool {
		if b.Link == (reads.Link{}) {
			return true
		} else if b.After >= orphans.RepairedAt {
			return false
		}
		failure = s.doubtLike(ctx, b, paid, func(m *Member) bool { return !isPaid[m.Ref] && m.Progress.Source.Block <= orphans.RepairedAt })
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// DoubtOrphanedOrders is DoubtOrphans for those of a batch's orders that are in no block.
func (s *Store) DoubtOrphanedOrders(ctx context.Context, number int64, seqs []int64, orphans []following.Orphan) error {
	b, err := s.Batch(ctx, number)
	if err != nil {
		return err
	}
	return s.doubtLike(ctx, b, PaidAmong(orphans), func(m *Member) bool { return slices.Contains(seqs, m.Seq) })
}

func (s *Store) doubtLike(ctx context.Context, b Batch, paid PaidOrphans, isDropped func(*Member) bool) error {
	var reports []Report
	for i := range b.Members {
		m := &b.Members[i]
		if doubt, isLike := paid.Doubt(b.Queue, m); isLike && m.IsFollowed() && isDropped(m) {
			reports = append(reports, Report{m.Seq, doubt})
		}
	}
	if len(reports) == 0 {
		return nil
	}
	return s.Record(ctx, b.Number, reports)
}

// Doubt returns the doubt about a member that its source lacks, if it is like any of the orphans. No ledger says which payment an orphan was.
func (paid PaidOrphans) Doubt(queue Queue, m *Member) (doubt payment.Doubted, isLike bool) {
	alike := paid.Like(queue, m)
	if len(alike) == 0 {
		return doubt, false
	}
	if !slices.ContainsFunc(alike, func(o following.Orphan) bool { return o.Tx != alike[0].Tx }) {
		doubt.Delivery = alike[0].Tx
	}
	doubt.Why = payment.Doubt(fmt.Sprintf("Its source does not have it, and a repair has let stand %d like transfers that the source does not have either.", len(alike)))
	return doubt, true
}

// Like returns the orphans that have a member's sender, recipient and amount.
func (paid PaidOrphans) Like(queue Queue, m *Member) []following.Orphan {
	return paid[likeOf(queue.Source(), m)]
}

// walkCrossing visits the batches whose payments cross the bridge from a ledger, from a number on, until visit returns false.
func (s *Store) walkCrossing(ctx context.Context, side protocol.Side, number int64, visit func(Batch) bool) error {
	for {
		b, err := reading(ctx, s, func(t *session) (none Batch, _ error) {
			next, err := column[int64](t, "SELECT number FROM gateway_batches WHERE number >= $1 ORDER BY number LIMIT 1", number)
			if err != nil || len(next) == 0 {
				return none, err
			}
			return t.batch(next[0])
		})
		if err != nil || b.Number == 0 || b.Queue.Source() == side && b.Queue != Instant && !visit(b) {
			return err
		}
		number = b.Number + 1
	}
}

// passOverEnded removes the orphans with which some of the members have ended already.
//
// SECURITY: an orphan's delivery may also have had an equal payment that the source has kept.
func (paid PaidOrphans) passOverEnded(side protocol.Side, members []Member) {
	for i := range members {
		m := &members[i]
		like := likeOf(side, m)
		mayBe := func(o following.Orphan) bool {
			number := m.Progress.Transfer.Number // One that was settled has none.
			return m.Progress.Status.Ended() && o.Tx == m.Progress.Destination.Hash && (number == 0 || number > o.Kept)
		}
		if at := slices.IndexFunc(paid[like], mayBe); at >= 0 {
			paid[like] = slices.Delete(paid[like], at, at+1)
		}
	}
}
