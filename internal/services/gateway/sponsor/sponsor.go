// Package sponsor carries the orders that customers have signed, and pays their gas.
package sponsor

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Carrier is the dispatch.Carrier of one direction's orders.
type Carrier struct {
	// CountAgain, unless it is nil, counts one more transaction of some orders against the daily limits, as intake.Server does.
	CountAgain func(context.Context, []store.Payment) (refusals map[int64]error, _ error)

	client   *sending.Client
	sponsor  *sending.Sponsor
	store    *store.Store
	queue    store.Queue
	log      *slog.Logger
	warnings *rate.Sometimes
	release  func(batch int64, unpaid []int64)

	lackedSince map[int64]time.Time // by Seq; only Plan uses it

	planned    sync.Map // a *sending.Offer by Seq, in the batches of the last plan
	passedOver sync.Map // a payments.Reason, by Seq
}

// New returns a Carrier for one term of the lease. The key pays for gas and fees. Deposits share the room with the treasury's.
func New(c *sending.Client, db *store.Store, key client.Key, direction protocol.Direction, room *sending.SharedRoom, log *slog.Logger) *Carrier {
	queue, sponsor := store.SponsoredBurns, c.NewSponsor(key, direction)
	if direction == protocol.Deposits {
		queue = store.SponsoredDeposits
		sponsor.Share(room)
	}
	return &Carrier{
		client: c, sponsor: sponsor, store: db, queue: queue, lackedSince: map[int64]time.Time{},
		log: log.With("queue", queue.String()), warnings: &rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Queues implements dispatch.Carrier.
func (c *Carrier) Queues() []store.Queue { return []store.Queue{c.queue} }

func (c *Carrier) offer(p store.Payment) *sending.Offer {
	o := c.sponsor.Offer(p.Seq, *p.Request.Order, !p.Request.ContractAccount) // Any other signature was checked when it was accepted.
	o.IsWithheld = p.IsUnscreened || payment.IsWithheld(p.Deferral)
	return o
}

// Carry implements dispatch.Carrier. It first reads the orders of a batch that an earlier leader sealed, because the next Plan must
// know their numbers.
func (c *Carrier) Carry(ctx context.Context, batch store.Batch, done func(unpaid []int64)) (isAwaited func() bool) {
	var offers []*sending.Offer
	var inherited []int64
	for _, m := range batch.Members {
		if o, isPlanned := c.planned.LoadAndDelete(m.Seq); isPlanned {
			offers = append(offers, o.(*sending.Offer))
		} else if status := m.Progress.Status; (status == payments.Sending || status == payments.Sent) && !m.IsDoubted() { // Only what is final is delivered.
			inherited = append(inherited, m.Seq)
		}
	}
	number, after, log := batch.Number, batch.After, c.log.With("batch", batch.Number)
	for len(inherited) > 0 && ctx.Err() == nil {
		stored, err := c.store.Payments(ctx, inherited)
		if err != nil {
			log.Warn("cannot read a batch's orders; will retry", "error", err)
			service.Sleep(ctx, time.Second)
			continue
		}
		for _, p := range stored {
			o := c.offer(p)
			o.IsWithheld = batch.After == 0 // SECURITY: it was found paid, so it may have been cancelled or denied.
			offers = append(offers, o)
		}
		inherited = nil
	}
	return c.sponsor.Carry(ctx, offers, batch.After, sending.Reports{
		PassedOver: c.notePassedOver,
		Trouble:    func(err error) { c.warnings.Do(func() { log.Warn("cannot send a batch; will retry", "error", err) }) },
		Unpaid:     func(seqs []int64) { c.release(number, seqs) },
		Delivered: func(ctx context.Context, seqs []int64) ([]int64, error) {
			return c.doubtOrphans(ctx, number, after, seqs)
		},
		Again: c.countAgain,
		Done:  func() { done(nil) },
	})
}

func (c *Carrier) countAgain(ctx context.Context, seqs []int64) (map[int64]error, error) {
	orders, err := c.store.Payments(ctx, seqs)
	if err != nil || c.CountAgain == nil {
		return nil, err
	}
	return c.CountAgain(ctx, orders)
}

// doubtOrphans returns those of a batch's unpaid orders that may have been carried out all the same.
func (c *Carrier) doubtOrphans(ctx context.Context, number int64, after uint64, unpaid []int64) (ended []int64, _ error) {
	orphans, err := c.client.Orphans(ctx, c.queue.Source(), common.Address{}, after)
	if err != nil || len(orphans.List) == 0 {
		return nil, err
	}
	if err := c.store.DoubtOrphanedOrders(ctx, number, unpaid, orphans.List); err != nil && !errors.Is(err, store.ErrNoBatch) {
		return nil, err
	}
	batch, err := c.store.Batch(ctx, number)
	if errors.Is(err, store.ErrNoBatch) { // It has ended with its members, and been pruned.
		return unpaid, nil
	}
	for i := range batch.Members {
		if m := &batch.Members[i]; !m.IsFollowed() && slices.Contains(unpaid, m.Seq) {
			ended = append(ended, m.Seq)
		}
	}
	return ended, err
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
	if reason, is := c.passedOver.Load(seq); is {
		return reason.(payments.Reason)
	}
	return c.Stall()
}

// Stall implements dispatch.Explainer.
func (c *Carrier) Stall() payments.Reason {
	if why := c.sponsor.Stall(); errors.Is(why, txmgr.ErrCannotPay) {
		return payment.ForGas
	} else if why != nil {
		return forSending
	}
	return payments.Reason{}
}
