// Package sponsor carries the orders that customers have signed, and pays their gas.
package sponsor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Carrier is the dispatch.Carrier of one direction's orders.
type Carrier struct {
	sponsor  *client.Sponsor
	store    *store.Store
	route    store.Route
	log      *slog.Logger
	warnings *rate.Sometimes
	release  func(batch int64, unpaid []int64)

	planned    map[int64]*client.Offer // by Seq, in the batches of the last plan
	passedOver sync.Map                // a payments.Reason, by Seq
}

// New returns a Carrier for one term of the lease. The key pays for gas and fees.
func New(c *client.Client, db *store.Store, key client.Key, direction protocol.Direction, log *slog.Logger) *Carrier {
	route := store.SponsoredBurns
	if direction == protocol.Deposits {
		route = store.SponsoredDeposits
	}
	return &Carrier{
		sponsor: c.NewSponsor(key, direction), store: db, route: route,
		log: log.With("route", route.String()), warnings: &rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Routes implements dispatch.Carrier.
func (c *Carrier) Routes() []store.Route { return []store.Route{c.route} }

func (c *Carrier) offer(p store.Payment) *client.Offer {
	return c.sponsor.Offer(p.Seq, *p.Request.Order, !p.Request.ContractAccount) // Any other signature was checked when it was accepted.
}

// Plan implements dispatch.Carrier.
func (c *Carrier) Plan(ctx context.Context, _ store.Route, queued []store.Payment) (plan dispatch.Plan, _ error) {
	offers, tags := make([]*client.Offer, len(queued)), make(map[int64]client.Tag, len(queued))
	for i, p := range queued {
		offers[i], tags[p.Seq] = c.offer(p), p.ID.Tag()
	}
	batches, height, err := c.sponsor.Judge(ctx, offers, c.store.Promised)
	if errors.Is(err, client.ErrNotAccepted) {
		return dispatch.Plan{Waiting: payments.Reason{Code: "paused", Message: err.Error()}}, nil
	} else if err != nil {
		return plan, err
	}
	memberOf := func(o *client.Offer) store.Member {
		order := o.Order()
		return store.Member{
			Seq: o.ID, Tag: tags[o.ID], Sender: order.From, Recipient: order.To, Amount: order.Amount, Ref: order.Ref(),
			Progress: payments.Progress{Status: payments.Sending},
		}
	}
	c.planned = make(map[int64]*client.Offer, len(offers))
	for _, batch := range batches {
		members := make([]store.Member, len(batch))
		for i, o := range batch {
			members[i], c.planned[o.ID] = memberOf(o), o
		}
		plan.Batches = append(plan.Batches, store.Batch{Route: c.route, After: height, Members: members})
	}
	adopted, now := store.Batch{Route: c.route, IsCarried: true}, time.Now()
	for _, o := range offers {
		switch {
		case o.Wait > 0:
			plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: o.ID, Reason: reasonOf(o), Until: now.Add(o.Wait)})
		case o.Err != nil:
			plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: o.ID, Reason: reasonOf(o)})
		case c.planned[o.ID] == nil:
			adopted.Members = append(adopted.Members, memberOf(o))
		}
	}
	if len(adopted.Members) > 0 {
		plan.Batches = append(plan.Batches, adopted)
	}
	return plan, nil
}

func reasonOf(o *client.Offer) payments.Reason {
	reason := payments.Reason{Code: cmp.Or(string(o.Obstacle()), "order_refused"), Message: o.Err.Error()}
	switch err := o.Err; {
	case errors.Is(err, client.ErrOutOfTurn):
		reason.Code = "earlier_orders"
	case errors.Is(err, client.ErrTimeUp):
		reason.Code = "order_expired"
	case errors.Is(err, client.ErrExpired):
		reason.Code = dispatch.NumberExpired
	case errors.Is(err, client.ErrUsed):
		reason.Code = string(client.ReferenceUsed)
	}
	return reason
}

// Carry implements dispatch.Carrier. It first reads the orders of a batch that an earlier leader sealed, because the next Plan must
// know their numbers.
func (c *Carrier) Carry(ctx context.Context, batch store.Batch, done func(unpaid []int64)) {
	var offers []*client.Offer
	var inherited []int64
	for _, m := range batch.Members {
		if o := c.planned[m.Seq]; o != nil {
			offers = append(offers, o)
		} else if status := m.Progress.Status; status == payments.Sending || status == payments.Sent { // Only what is final is delivered.
			inherited = append(inherited, m.Seq)
		}
	}
	number, log := batch.Number, c.log.With("batch", batch.Number)
	for len(inherited) > 0 && ctx.Err() == nil {
		stored, err := c.store.Payments(ctx, inherited)
		if err != nil {
			log.Warn("cannot read a batch's orders; will retry", "error", err)
			service.Sleep(ctx, time.Second)
			continue
		}
		for _, p := range stored {
			offers = append(offers, c.offer(p))
		}
		inherited = nil
	}
	c.sponsor.Carry(ctx, offers, batch.After, client.Reports{
		PassedOver: c.notePassedOver,
		Trouble:    func(err error) { c.warnings.Do(func() { log.Warn("cannot send a batch; will retry", "error", err) }) },
		Unpaid:     func(seqs []int64) { c.release(number, seqs) },
		Done:       func() { done(nil) },
	})
}

func (c *Carrier) notePassedOver(seq int64, why error) {
	if why == nil {
		c.passedOver.Delete(seq)
		return
	}
	c.passedOver.Store(seq, payments.Reason{
		Code: "passed_over", Message: "The ledger does not take the order now. It fails unless it is paid before its valid_before: " + why.Error(),
	})
}

// OnUnpaid implements dispatch.Releaser.
func (c *Carrier) OnUnpaid(release func(batch int64, unpaid []int64)) { c.release = release }

// Obstacle implements dispatch.Explainer.
func (c *Carrier) Obstacle(seq int64) payments.Reason {
	stored, _ := c.passedOver.Load(seq)
	reason, _ := stored.(payments.Reason)
	return reason
}
