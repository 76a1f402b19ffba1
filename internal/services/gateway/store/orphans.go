package store

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// likePayments is all that an entry shows of the treasury's payment.
type likePayments struct {
	to     common.Address
	amount protocol.Amount
}

// BatchAfter returns the number of the batch that follows a link or will, or 0 if the link is unknown.
func (s *Store) BatchAfter(ctx context.Context, side protocol.Side, link client.LinkHash) (int64, error) {
	return reading(ctx, s, func(t *session) (int64, error) { return t.batchAfter(side, link) })
}

// EndOrphans voids the payments that were carried out before a reorg dropped their batches, the first of which has some number.
// Like payments share a lane, so they were carried out in the order of the chain. It may be repeated.
//
// SECURITY: the gateway need not have seen a delivery, and takes back any status but an end once the source lacks the payment.
func (s *Store) EndOrphans(ctx context.Context, side protocol.Side, first int64, orphans client.Orphans) error {
	left := map[likePayments][]client.Orphan{}
	for _, o := range orphans.List {
		left[likePayments{o.To, o.Amount}] = append(left[likePayments{o.To, o.Amount}], o)
	}
	return s.writeWhile(ctx, func(t *session) (hasMore bool, _ error) {
		next, err := column[int64](t, "SELECT number FROM gateway_batches WHERE number >= $1 ORDER BY number LIMIT 1", first)
		if err != nil || len(next) == 0 || len(left) == 0 {
			return false, err
		}
		b, err := t.batch(next[0])
		if first = next[0] + 1; err != nil || b.Link == (client.Link{}) || b.Route.Source() != side || b.Route == Instant {
			return true, err
		} else if b.After >= orphans.RepairedAt {
			return false, nil
		}
		if changes := takeOrphans(left, b.Members); len(changes) > 0 {
			err = t.apply(b, changes)
		}
		return true, err
	})
}

func takeOrphans(left map[likePayments][]client.Orphan, members []Member) map[int64]payments.Progress {
	changes := map[int64]payments.Progress{}
	for i := range members {
		m := &members[i]
		like := likePayments{m.Recipient, m.Amount}
		if m.hasLeft() || len(left[like]) == 0 {
			continue
		}
		o := left[like][0]
		if left[like] = left[like][1:]; len(left[like]) == 0 {
			delete(left, like)
		}
		// One that was refunded has yet to reach its recipient.
		if code := map[protocol.Outcome]string{protocol.Credited: "void_paid", protocol.Parked: "void_owed"}[o.Outcome]; code != "" {
			message := fmt.Sprintf("The transaction %v carried it out, and then a reorg dropped it from its source. A repair has let that stand.", o.Tx)
			changes[m.Seq] = payments.Progress{Status: payments.Voided, Reason: payments.Reason{Code: code, Message: message}}
		}
	}
	return changes
}
