package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	sends "trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// claim is a reference that a request brings with it, and that a ledger pays once. It is zero if the gateway chooses one.
type claim struct {
	side   protocol.Side
	sender common.Address
	ref    common.Hash
}

func (s *Store) claimOf(p Payment) claim {
	if order := p.Request.Order; order != nil {
		return claim{p.Queue.Source(), order.From, order.Ref()}
	}
	if p.Request.LedgerReference != "" {
		return claim{p.Queue.Source(), s.treasury, client.Order{Reference: p.Request.LedgerReference}.Ref()}
	}
	return claim{}
}

func (c claim) short() int64 {
	if c == (claim{}) {
		return 0
	}
	return shortOfText(string(slices.Concat([]byte{byte(c.side)}, c.sender[:], c.ref[:])))
}

// contested returns the claims under which a queue's payment can have rivals. A deposit of the treasury can be paid on either ledger.
func (c claim) contested(queue Queue) []claim {
	switch {
	case c == claim{}:
		return nil
	case queue == Deposits || queue == Instant:
		return []claim{c, {c.side.Other(), c.sender, c.ref}}
	}
	return []claim{c}
}

// queueClaims asks for the payments that have some claims, and for those of the claims that arrivals hold.
func (t *session) queueClaims(stored *[]Payment, isHeld map[int64]bool, claims []int64) {
	t.queuePayments(stored, "claim = ANY($1) AND claim <> 0", claims)
	t.queueSet(isHeld, "SELECT claim FROM gateway_holds WHERE claim = ANY($1)", claims)
}

// takeHolds makes the commit fail as a race if an arrival has one of some claims, or a payment that is newer than the snapshot.
func (t *session) takeHolds(claims []int64) {
	if slices.Sort(claims); len(claims) > 0 {
		t.insert("gateway_holds", mapped(claims, func(held int64) row { return row{[]int64{held}, []byte{}} }), "")
		t.exec("INSERT INTO gateway_holds SELECT claim, NULL FROM gateway_payments WHERE claim = ANY($1) AND claim <> 0 AND seq + 0 > $2", claims, t.state.Newest.Seq)
	}
}

func (t *session) dropHolds(claims []int64) {
	if len(claims) > 0 {
		t.exec("DELETE FROM gateway_holds WHERE claim = ANY($1)", claims)
	}
}

// claimants are payments by their claims.
type claimants map[claim][]Payment

// rivalsOf returns the other payments that have a payment's reference on its ledger, or in its direction.
func (all claimants) rivalsOf(p Payment, own claim) (rivals []Payment) {
	for _, contested := range own.contested(p.Queue) {
		for _, other := range all[contested] {
			if other.ID != p.ID && (contested == own || other.Queue.Direction() == p.Queue.Direction()) {
				rivals = append(rivals, other)
			}
		}
	}
	return rivals
}

// rivals returns those that each of some payments has under some claims, by its Seq, and loads their slots.
func (t *session) rivals(of []Payment, claims []claim) (map[int64][]Payment, error) {
	stored, err := t.selectPayments("claim = ANY($1) AND claim <> 0", mapped(claims, claim.short))
	if err != nil || len(stored) == 0 {
		return nil, err
	}
	all, rivals := t.store.byClaim(stored), map[int64][]Payment{}
	for _, p := range of {
		rivals[p.Seq] = all.rivalsOf(p, t.store.claimOf(p))
	}
	return rivals, t.loadSlots(seqsOf(stored)...)
}

func (s *Store) byClaim(stored []Payment) claimants {
	all := claimants{}
	for _, p := range stored {
		all[s.claimOf(p)] = append(all[s.claimOf(p)], p)
	}
	return all
}

// keepsOut reports whether a stored payment, with its Deferral, refuses a rival.
//
// SECURITY: an order is one payment, whatever its signature's bytes, so withholding that payment stops it. But if it is not being sent,
// its sender may sign another with its reference, which is the safe way to try again, and a forged order must not keep out the true one.
func (t *session) keepsOut(holder, rival Payment) bool {
	old, next, isUnpaid := holder.Request.Order, rival.Request.Order, t.slot(holder.Seq).stage.isUnpaid()
	if old == nil || next == nil {
		return !isUnpaid
	}
	isUnchecked := holder.Request.ContractAccount || rival.Request.ContractAccount
	if holder.Account != rival.Account && isUnchecked && (!bytes.Equal(old.Signature, next.Signature) || !isSameOrder(holder, rival)) {
		return false // Nobody has checked such a signature, so one account could block or probe another's customers.
	}
	mayBeLost := t.state.RecoveredAt != 0 && t.slot(holder.Seq).stage.isQueued() // The rival may have paid, and left no note.
	return isSameOrder(holder, rival) || !isUnpaid && !mayBeLost && !payment.IsWithheld(holder.Deferral) && !payment.IsRefused(holder.Deferral)
}

func isSameOrder(a, b Payment) bool {
	var anyChains protocol.Deployment
	return a.Request.Order != nil && b.Request.Order != nil && a.Request.Order.Digest(anyChains) == b.Request.Order.Digest(anyChains)
}

// Holder is a payment that has a reference in a batch.
type Holder struct {
	Payment
	// IsAnothers means that it has the reason PaidByAnother.
	IsAnothers bool
}

// Supplanted returns, by Seq, for those of some orders whose reference another payment has in a batch, that payment.
func (s *Store) Supplanted(ctx context.Context, orders []Payment) (map[int64]Holder, error) {
	return reading(ctx, s, func(t *session) (map[int64]Holder, error) {
		rivals, err := t.rivals(orders, mapped(orders, s.claimOf))
		by := map[int64]Holder{}
		for seq, others := range rivals {
			for _, other := range others {
				if held, isHeld := by[seq]; err == nil && t.slot(other.Seq).batch != 0 && (!isHeld || held.IsAnothers) {
					err = t.eachMember([]place{{t.slot(other.Seq).batch, other.Seq}}, func(_ place, m *Member) {
						by[seq] = Holder{other, m.Progress.Reason.Code == payment.PaidByAnother.Code}
					})
				}
			}
		}
		return by, err
	})
}

// hastenRivals makes the deferred orders due that share their references with some delivered ones. Only the note of a rival's end tells a
// recovery that the transfer is not that one's.
func (t *session) hastenRivals(delivered []int64) {
	if len(delivered) > 0 && t.state.Queues[t.slot(delivered[0]).queue].Deferred > 0 {
		t.exec(`UPDATE gateway_verdicts SET due = 1 WHERE due > 1 AND seq IN (
			SELECT seq FROM gateway_payments WHERE claim <> 0 AND claim IN (SELECT claim FROM gateway_payments WHERE seq = ANY($1)))`, delivered)
	}
}

// Holders returns the orders that have some numbers and may yet be sent: those that are queued and not withheld, each with its Deferral,
// and those that are in a batch and in no block.
func (s *Store) Holders(ctx context.Context, numbers []sends.WindowNumber) (queued, batched []Payment, _ error) {
	claims, isWanted := make([]int64, len(numbers)), make(map[claim]bool, len(numbers))
	for i, n := range numbers {
		one := claim{protocol.Brindle, n.Owner, protocol.Window.Ref(n.Number)}
		claims[i], isWanted[one] = one.short(), true
	}
	err := s.read(ctx, func(t *session) error {
		holders, err := t.selectPayments("claim = ANY($1) AND claim <> 0", claims)
		if queued, batched = nil, nil; err == nil {
			err = t.addDeferrals(holders)
		}
		for _, p := range holders {
			switch at := t.slot(p.Seq).stage; {
			case !isWanted[s.claimOf(p)]:
			case at == sending:
				batched = append(batched, p)
			case at.isQueued() && !payment.IsWithheld(p.Deferral):
				queued = append(queued, p)
			}
		}
		return err
	})
	return queued, batched, err
}
