package sponsor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// longestDeferral bounds the time between two looks at an order that is refused or withheld, which grows with the order's age.
const longestDeferral = time.Minute

// A busy sender's orders keep their places in the queue while a gap in its numbers passes. Deferred, they would hold up its next ones in turn.
const aheadFor, mostAhead = 5 * time.Second, client.MaxBatch

var forSending = payments.Reason{Code: payment.CannotSend, Message: "Batches of orders cannot be sent. The gateway's log says why."}

var forLostOrder = payments.Reason{
	Code:    payment.OrderRefused,
	Message: "Its reference has made this transfer, perhaps for another order, which the database has lost. Send that request again.",
}

// Plan implements dispatch.Carrier.
func (c *Carrier) Plan(ctx context.Context, _ store.Queue, queued []store.Payment) (plan dispatch.Plan, _ error) {
	offers, bySeq := make([]*sending.Offer, len(queued)), make(map[int64]*store.Payment, len(queued))
	for i, p := range queued {
		offers[i], bySeq[p.Seq] = c.offer(p), &queued[i]
	}
	batches, height, err := c.sponsor.Judge(ctx, offers, c.promised)
	if errors.Is(err, sending.ErrNotAccepted) {
		plan.Waiting = payments.Reason{Code: "paused", Message: err.Error()}
	} else if err != nil {
		return plan, err
	} else if stall := c.Stall(); stall.Code != "" {
		plan.Waiting, batches = stall, nil
	}
	batches = c.holdBackOrphans(ctx, batches, bySeq)
	c.planned.Clear()
	for _, batch := range batches {
		members := make([]store.Member, len(batch))
		for i, o := range batch {
			members[i] = bySeq[o.ID].AsMember()
			c.planned.Store(o.ID, o)
		}
		plan.Batches = append(plan.Batches, store.Batch{Queue: c.queue, After: height, Members: members})
	}
	var paid, unpaid []store.Payment
	var ends []store.Verdict
	var paidOffers []*sending.Offer
	ahead := 0
	for i, o := range offers {
		if o.Err != nil && o.Wait == 0 {
			unpaid, ends = append(unpaid, queued[i]), append(ends, verdictOn(&queued[i], o))
		} else if o.IsAhead && time.Since(queued[i].Created) < aheadFor && ahead < mostAhead {
			ahead++
		} else if o.Err != nil {
			plan.Verdicts = append(plan.Verdicts, verdictOn(&queued[i], o))
		} else if o.IsPaid() {
			paid, paidOffers = append(paid, queued[i]), append(paidOffers, o)
		}
	}
	err = errors.Join(c.endUnpaid(ctx, &plan, unpaid, ends), c.adopt(ctx, &plan, paid, paidOffers))
	return plan, err
}

// promised is the sending.Promised of the stored orders. Only one that the ledger has refused or passed over may give way.
func (c *Carrier) promised(ctx context.Context, numbers []sending.WindowNumber) (offers []*sending.Offer, _ error) {
	queued, batched, err := c.store.Holders(ctx, numbers)
	for i, p := range slices.Concat(queued, batched) {
		o := c.offer(p)
		o.MayGiveWay, offers = i >= len(queued) || payment.IsRefused(p.Deferral), append(offers, o)
	}
	return offers, err
}

// EndPlan implements dispatch.Reserver.
func (c *Carrier) EndPlan() { c.sponsor.EndPlan() }

// adopt adds a batch for the orders that the ledger has paid already. Where a sender has signed one transfer twice, only one payment
// shows it as its own.
func (c *Carrier) adopt(ctx context.Context, plan *dispatch.Plan, paid []store.Payment, offers []*sending.Offer) error {
	if len(paid) == 0 {
		return nil
	}
	supplanted, err := c.store.Supplanted(ctx, paid)
	if err != nil {
		return err
	}
	owners, err := c.store.NotedOwners(ctx, paid)
	if err != nil {
		return err
	}
	isOwn, err := c.sponsor.MadeBy(ctx, offers, func(o *sending.Offer) []client.Authorization { return []client.Authorization{o.Order()} })
	if err != nil {
		return err
	}
	awaiting, err := c.awaitingLost(ctx, paid, offers)
	if err != nil {
		return err
	}
	var adopted []store.Payment
	var members []store.Member
	found := [...]store.Batch{{Queue: c.queue, IsCarried: true}, {Queue: c.queue, IsCarried: true, WasLost: true}}
	for n, p := range paid {
		m := p.AsMember()
		if i := slices.IndexFunc(members, func(other store.Member) bool { return other.Sender == m.Sender && other.Ref == m.Ref }); i >= 0 {
			supplanted[p.Seq] = store.Holder{Payment: adopted[i], IsAnothers: members[i].Progress.Reason == payment.PaidByAnother}
		}
		by, isSupplanted := supplanted[p.Seq]
		if isSupplanted = isSupplanted && (!by.IsAnothers || !isOwn[n]); isSupplanted && !owners[p.Seq] { // "Cancelled" would hide that its recipient has the money.
			reason := payments.Reason{Code: string(client.ReferenceUsed), Message: "Its reference has made this transfer for another order."}
			if by.Account == p.Account {
				reason.Message = fmt.Sprintf("Its reference has made this transfer for another order, %v.", by.ShownID())
			}
			plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: p.Seq, Reason: reason, AsOf: offers[n].Final})
		} else if awaiting[p.Seq] && !owners[p.Seq] {
			reason := forLostOrder
			if payment.IsWithheld(p.Deferral) {
				reason.Code = p.Deferral.Code
			}
			plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: p.Seq, Reason: reason, Until: time.Now().Add(longestDeferral)})
		} else {
			batch := &found[0]
			if isSupplanted || !isOwn[n] {
				m.Progress.Reason = payment.PaidByAnother
			} else if offers[n].IsOwn {
				batch = &found[1]
			}
			adopted, members = append(adopted, p), append(members, m)
			batch.Members = append(batch.Members, m)
		}
	}
	plan.Batches = append(plan.Batches, slices.DeleteFunc(found[:], func(b store.Batch) bool { return len(b.Members) == 0 })...)
	return nil
}

// awaitingLost reports, by Seq, which of some paid orders must leave their transfers to lost payments, which may have been shown as succeeded.
func (c *Carrier) awaitingLost(ctx context.Context, paid []store.Payment, offers []*sending.Offer) (map[int64]bool, error) {
	proofs, err := c.store.Proofs(ctx, paid)
	if err != nil || proofs == nil {
		return nil, err
	}
	isProved, err := c.sponsor.MadeBy(ctx, offers, func(o *sending.Offer) []client.Authorization { return proofs[o.ID] })
	awaiting := map[int64]bool{}
	for i, o := range offers {
		awaiting[o.ID] = !isProved[i]
	}
	return awaiting, err
}

// verdictOn defers or ends an order that Judge has put in no batch. One that runs out of time, or that has given way to later numbers,
// keeps the reason for which it was not sent.
func verdictOn(p *store.Payment, o *sending.Offer) store.Verdict {
	v, wait := store.Verdict{Seq: p.Seq, Reason: reasonOf(o), AsOf: o.Final}, o.Wait
	if o.IsWithheld || (errors.Is(o.Err, sending.ErrTimeUp) || o.IsBehindWindow()) && payment.IsRefused(p.Deferral) {
		v.Reason = p.Deferral
	}
	if wait == 0 {
		return v
	}
	if o.IsWithheld || payment.IsRefused(v.Reason) {
		wait = max(wait, min(time.Since(p.Created)/4, time.Until(time.Unix(int64(o.Order().ValidBefore), 0)).Abs()/2, longestDeferral))
	}
	v.Until = time.Now().Add(wait)
	return v
}

func reasonOf(o *sending.Offer) payments.Reason {
	reason := payments.Reason{Code: cmp.Or(string(o.Obstacle()), payment.OrderRefused), Message: o.Err.Error()}
	switch err := o.Err; {
	case errors.Is(err, sending.ErrOutOfTurn):
		reason.Code = "earlier_orders"
	case errors.Is(err, sending.ErrTimeUp):
		reason.Code = payment.OrderExpired
	case errors.Is(err, client.ErrExpired):
		reason.Code = "number_expired"
	case errors.Is(err, client.ErrUsed):
		reason.Code = string(client.ReferenceUsed)
	}
	return reason
}
