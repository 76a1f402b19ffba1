package treasury

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// A payment that cannot go now stays out of the way of the others for as long again as it has waited, within these bounds.
	// An empty treasury would otherwise keep the leader busy with judging its whole queue.
	leastDeferral, mostDeferral = 10 * time.Second, time.Minute
	// floatPatience is how long an instant payment waits for the float before it goes as a deposit.
	floatPatience = 10 * time.Second
	// stalledAfter is how long sending may fail before payments stay in their queue, where they show why and can be cancelled.
	stalledAfter = 5 * time.Second
)

// FloatShort is the code of instant payments that wait for a refill.
const FloatShort = "float_short"

var (
	forFloat    = payments.Reason{Code: FloatShort, Message: "The float is short, so instant payments wait in order for its refills, or go as deposits after 10 s."}
	forChain    = payments.Reason{Code: "ledger_busy", Message: "The ledger does not show the gateway's earlier batches: its nodes lag, or a reorg has dropped them."}
	forOwnBatch = payments.Reason{Code: payment.CannotSend, Message: "Its batch cannot be sent, for example in a pause or for lack of gas. The gateway's log says why."}
	forSending  = payments.Reason{Code: payment.CannotSend, Message: "Earlier batches cannot be sent, for example for lack of gas. The gateway's log says why."}
)

// carrier is the dispatch.Carrier of one ledger.
type carrier struct {
	*Treasury
	side      protocol.Side
	chain     *sending.Chain
	newLink   func(previous reading.LinkHash) reading.Link
	isStalled atomic.Bool
	// repairedAt is the block of the last repair whose orphans have been ended.
	repairedAt atomic.Uint64
	// held has the Seqs of the payments that release keeps from their queue.
	held sync.Map
	// next has each series in use.
	// SECURITY: they are random, and last for one term. So no number is used twice, whatever the database has lost.
	next map[seriesFor]transfer.Numbered
}

// seriesFor is what the payments of one series share. Numbers cost least gas if they are consecutive in their lane.
type seriesFor struct {
	lane int
	// asked is the queue of their requests.
	asked     store.Queue
	lastChain uint64
}

// Queues implements dispatch.Carrier.
func (c *carrier) Queues() []store.Queue {
	if c.side == protocol.Ashgrove {
		return []store.Queue{store.Deposits}
	}
	return []store.Queue{store.Instant, store.Burns}
}

// Plan implements dispatch.Carrier.
func (c *carrier) Plan(ctx context.Context, queue store.Queue, queued []store.Payment) (plan dispatch.Plan, err error) {
	if plan.Batches, queued, err = c.setAsideRevived(ctx, queue, queued); err != nil || len(queued) == 0 {
		return plan, err
	}
	orders := make([]client.Order, len(queued))
	for i, p := range queued {
		orders[i] = c.orderFor(&p)
	}
	options, err := c.optionsFor(ctx, queue, orders)
	if err != nil {
		return plan, err
	}
	checked, err := c.chain.Check(ctx, orders, options)
	if errors.Is(err, client.ErrRefused) {
		return dispatch.Plan{Waiting: payments.Reason{Code: "paused", Message: err.Error()}}, nil
	} else if errors.Is(err, sending.ErrOtherChain) {
		return dispatch.Plan{Waiting: forChain}, nil
	} else if err != nil {
		return plan, err
	}
	if c.isStalled.Load() {
		return dispatch.Plan{Waiting: cmp.Or(c.Stall(), forSending)}, nil
	}
	type kind struct {
		terms     store.Terms
		asked     store.Queue
		lastChain uint64
	}
	var kinds []kind
	members := map[kind][]store.Member{}
	for i, verdict := range checked.Verdicts {
		switch p := &queued[i]; {
		case payment.IsWithheld(p.Deferral) && verdict.Use == nil: // Its reference has not made it.
			plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: p.Seq, Reason: p.Deferral})
		case verdict.Err != nil:
			c.setAside(&plan, queue, p, verdict, checked.Final)
		default:
			of := kind{store.Terms{FillFeeBps: orders[i].FillFeeBps, AreRows: orders[i].IsRow}, p.Queue, p.LastChain}
			if members[of] == nil {
				kinds = append(kinds, of)
			}
			members[of] = append(members[of], c.memberOf(p, orders[i].Debit()))
		}
	}
	previous := c.chain.End()
	for _, of := range kinds {
		rest, payable := members[of], make([]sending.LinkedOrder, len(members[of]))
		for i := range rest {
			if rest[i].Ref == (common.Hash{}) {
				rest[i].Ref = reading.Reference{Numbered: c.nextNumber(queue, seriesFor{checked.Limits.LaneOf(rest[i].Amount), of.asked, of.lastChain})}.Ref()
			}
			payable[i] = orderOf(&rest[i])
		}
		for len(rest) > 0 {
			size, link := checked.Fit(payable, options.Instant), c.newLink(previous)
			if of.terms.AreRows {
				size = checked.FitRows(payable)
			}
			plan.Batches = append(plan.Batches, store.Batch{Queue: queue, Terms: of.terms, Link: link, After: checked.Final, Members: rest[:size:size]})
			previous, payable, rest = link.Hash(), payable[size:], rest[size:]
		}
	}
	return plan, nil
}

func (c *carrier) optionsFor(ctx context.Context, queue store.Queue, orders []client.Order) (options sending.CheckOptions, err error) {
	options = sending.CheckOptions{Instant: queue == store.Instant, IsPlan: true}
	if queue == store.Burns {
		options.Reserve = c.config.Float
	}
	// SECURITY: release 0.4.0 paid any text on any route. Once such a deposit has been pruned, only the ledger knows of it.
	if network := c.config.Client.Network; len(network) > 1 && queue == store.Deposits && slices.ContainsFunc(orders, func(o client.Order) bool { return o.Reference != "" }) {
		options.Accounts, err = c.config.Store.Treasuries(ctx, network)
	}
	return options, err
}

func (c *carrier) orderFor(p *store.Payment) client.Order {
	order := store.OrderOf(p.Request)
	order.Direction = c.side.Outbound()
	return order
}

// EndPlan implements dispatch.Reserver.
func (c *carrier) EndPlan() { c.chain.EndPlan() }

// passing has the obstacles that a payment waits out.
var passing = []sending.Obstacle{sending.FundsShort, sending.CapsFull, sending.Unreadable, sending.OnwardPaused}

// setAside deals with a payment that cannot be sent.
func (c *carrier) setAside(plan *dispatch.Plan, queue store.Queue, p *store.Payment, verdict client.Verdict, final uint64) {
	var until time.Time
	switch use := verdict.Use; {
	case verdict.Obstacle == sending.FundsShort && queue == store.Instant && p.Request.Amount > c.config.Float:
		verdict = client.Verdict{Obstacle: client.AmountOutOfRange, Err: fmt.Errorf("%s is more than the whole float, %s", p.Request.Amount, c.config.Float)}
	case verdict.Obstacle == sending.FundsShort && queue == store.Instant:
		if plan.Waiting = forFloat; !p.Request.InstantOnly && time.Since(p.Created) >= floatPatience {
			plan.Dry = append(plan.Dry, p.Seq)
		}
		return
	case slices.Contains(passing, verdict.Obstacle), use != nil && !use.Final, verdict.Payer.Block > final:
		until = deferral(p)
	case use != nil && use.Payment.Is(c.config.Client.Due(c.orderFor(p)), queue == store.Instant):
		made := store.Batch{Queue: queue, After: use.Payment.Block - 1, Members: []store.Member{c.memberOf(p, use.Payment.Amount)}, IsCarried: true}
		plan.Batches = append(plan.Batches, made)
		return
	}
	reason := payments.Reason{Code: string(verdict.Obstacle), Message: verdict.Err.Error()}
	if payment.IsWithheld(p.Deferral) && !until.IsZero() {
		reason = p.Deferral
	}
	plan.Verdicts = append(plan.Verdicts, store.Verdict{Seq: p.Seq, Reason: reason, Until: until})
}

// deferral returns when a payment that cannot go now is judged again.
func deferral(p *store.Payment) time.Time {
	return time.Now().Add(min(max(time.Since(p.Created), leastDeferral), mostDeferral))
}

func (c *carrier) nextNumber(queue store.Queue, kind seriesFor) transfer.Numbered {
	if queue == store.Instant {
		kind.lane = 0
	}
	next := c.next[kind]
	if next.Number++; next.Series == "" {
		if next.Series = rand.Text()[:len(protocol.Series{})]; kind.asked != queue {
			next.Series = string(store.InstantMark) + next.Series[1:]
		}
	}
	c.next[kind] = next
	return next
}

// memberOf leaves the Ref zero if the payment has no ledger reference.
func (c *carrier) memberOf(p *store.Payment, amount protocol.Amount) store.Member {
	m := store.Member{Seq: p.Seq, Account: p.Account, Tag: p.ID.Tag(), Tail: p.LoggedTail(), Sender: c.config.Key.Address(), Recipient: p.Request.Recipient, Amount: amount, LastChain: p.LastChain}
	if p.Request.LedgerReference != "" {
		m.Ref = client.Text(p.Request.LedgerReference).Ref()
	}
	return m
}

func orderOf(m *store.Member) sending.LinkedOrder {
	return sending.LinkedOrder{To: m.Recipient, Amount: m.Amount, Ref: m.Ref, Tag: m.Tag, Tail: m.Tail}
}

// Obstacle implements dispatch.Explainer.
func (c *carrier) Obstacle(seq int64) payments.Reason {
	if _, isHeld := c.held.Load(seq); isHeld {
		return forRepair
	}
	if c.isStalled.Load() {
		return forOwnBatch
	}
	return payments.Reason{}
}

// Stall implements dispatch.Explainer.
func (c *carrier) Stall() payments.Reason {
	switch {
	case !c.isStalled.Load() || c.chain.IsRefused():
		return payments.Reason{}
	case errors.Is(c.chain.Trouble(), txmgr.ErrCannotPay):
		return payment.ForGas
	}
	return forSending
}

// EmptyBatch implements dispatch.Witness.
func (c *carrier) EmptyBatch(ctx context.Context) (store.Batch, int, error) {
	empty, waiting, err := c.chain.EmptyBatch(ctx)
	return store.Batch{Queue: c.Queues()[0], Link: c.newLink(empty.Link.Previous), After: empty.After}, waiting, err
}

// Carry implements dispatch.Carrier.
func (c *carrier) Carry(term context.Context, batch store.Batch, done func(unpaid []int64)) (isAwaited func() bool) {
	orders, seqs := make([]sending.LinkedOrder, len(batch.Members)), make([]int64, len(batch.Members))
	for i := range batch.Members {
		orders[i], seqs[i] = orderOf(&batch.Members[i]), batch.Members[i].Seq
	}
	linked := sending.LinkedBatch{Link: batch.Link, Instant: batch.Queue == store.Instant, Orders: orders, After: batch.After, Notes: batch.Notes}
	linked.FillFeeBps, linked.Rows = batch.FillFeeBps, batch.AreRows
	if len(orders) > 0 && batch.Members[0].LastChain != 0 {
		last, _ := c.config.Client.Network.RouteTo(batch.Members[0].LastChain)
		linked.Onward = cmp.Or(last.Name, "an unlisted route") // SECURITY: without a name they would be plain burns, and pay on the home ledger.
	}
	number, after, isInstant := batch.Number, batch.After, linked.Instant
	linked.Delivered = func(ctx context.Context, repairedAt uint64) (map[common.Hash]bool, error) {
		return c.delivered(ctx, number, after, repairedAt)
	}
	err := c.chain.Add(linked, func(left []int) {
		unpaid := make([]int64, len(left))
		for i, place := range left {
			unpaid[i] = seqs[place]
		}
		if len(unpaid) == 0 || isInstant {
			done(unpaid)
		} else {
			go c.release(term, number, after, unpaid, done)
		}
	})
	if err != nil {
		panic(fmt.Sprintf("batch %d is not as Plan made it: %v", batch.Number, err))
	}
	link := batch.Link.Hash()
	return func() bool { return c.chain.Awaits(link) }
}

// reportTrouble logs why the chain cannot send, until ctx ends.
func (c *carrier) reportTrouble(ctx context.Context) {
	gauge := c.metrics.stalled.WithLabelValues(c.side.String())
	defer gauge.Set(0)
	workedAt := time.Now()
	service.Loop(ctx, c.config.Log.With("task", "send", "ledger", c.config.Client.Deployment.Name(c.side)), nil, time.Second, func(context.Context) error {
		err := c.chain.Trouble()
		if errors.Is(err, sending.ErrOtherChain) { // That is normal while a new leader reads its batches. If it lasts, Plan and Watch report it.
			err = nil
		}
		if err == nil {
			workedAt = time.Now()
		}
		c.isStalled.Store(time.Since(workedAt) >= stalledAfter)
		gauge.Set(service.Indicator(c.isStalled.Load()))
		return err
	})
}
