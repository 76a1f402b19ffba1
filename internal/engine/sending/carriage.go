package sending

import (
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// longestRetry is the longest pause between two trial runs of an order that the ledger passes over.
const longestRetry = time.Minute

const stalledAfter = 5 * time.Second

// Reports are what Carry tells its caller, one at a time.
type Reports struct {
	// PassedOver says why the ledger would not take an order. The error is nil once that no longer holds.
	PassedOver func(id int64, why error)
	// Trouble says why the batch as a whole could not be sent. It is tried again.
	Trouble func(error)
	// Unpaid names orders of which final blocks show that they can never be paid.
	Unpaid func(ids []int64)
	// Delivered, unless it is nil, returns those of some unpaid orders that were carried out before a reorg dropped them. They are let go.
	// It is asked after a repair of the bridge, and before any order is reported as Unpaid.
	Delivered func(ctx context.Context, ids []int64) ([]int64, error)
	// Again, unless it is nil, is asked before some orders go in one more transaction, after the last has left them unpaid. Those for
	// which it returns an error are passed over.
	Again func(ctx context.Context, ids []int64) (refusals map[int64]error, _ error)
	// Done is called once final blocks show that all the others are paid as signed.
	Done func()
}

// retries is what Carry remembers about an order.
type retries struct {
	foundAt uint64 // the height of its last look-up
	pause   time.Duration
	retryAt time.Time // when its refusal is forgotten, or zero if that has yet to be reported
}

// Carry starts to send a batch that Judge has returned, in this process or an earlier one, and returns at once. Only ctx stops it.
// since is the height that Judge returned with it.
//
// An order that has been sent is public, and anyone can have it paid until its time is up. So one that the ledger passes over stays
// in its batch until then. It is sent again only after a trial run has succeeded, and only a few times.
// isAwaited reports whether any of the orders is expected in a coming block.
func (s *Sponsor) Carry(ctx context.Context, offers []*Offer, since uint64, reports Reports) (isAwaited func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &carriage{Sponsor: s, Reports: reports, offers: slices.Clone(offers), since: since, precursors: s.precursors(offers)}
	for _, o := range offers {
		o.order.isAdmitted = true
		o.isPending.Store(true)
		s.carried[o.order.From] = append(s.carried[o.order.From], o)
	}
	go c.run(ctx)
	return func() bool { return slices.ContainsFunc(offers, func(o *Offer) bool { return o.isPending.Load() }) }
}

func (s *Sponsor) forget(o *Offer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := o.order.From
	o.isPending.Store(false)
	if s.carried[from] = slices.DeleteFunc(s.carried[from], func(other *Offer) bool { return other == o }); len(s.carried[from]) == 0 {
		delete(s.carried, from)
	}
}

// carriage is one call of Carry.
type carriage struct {
	*Sponsor
	Reports
	offers []*Offer // whose ends are not final
	// precursors are the orders of earlier batches that its own must not overtake.
	precursors []*Offer
	// signed has the orders of its last transaction.
	signed []*submitted
	since  uint64
	seen   ethrpc.Header // where most nodes last confirmed the uses that have been found
	// isSending means that the last look led to a transaction.
	isSending bool
	// repairedAt is the block of the last repair after which Delivered has been asked.
	repairedAt uint64
}

// unsent is since when a carriage has been unable to send, and why.
type unsent struct {
	since time.Time
	why   error
}

// Stall returns why a batch has not been sent for some seconds, for example because the payer has no gas, or nil.
func (s *Sponsor) Stall() error {
	for _, one := range s.unsent.Range {
		if batch := one.(unsent); time.Since(batch.since) >= stalledAfter {
			return batch.why
		}
	}
	return nil
}

func (c *carriage) noteTrouble(err error) {
	if errors.Is(err, errAwaitsEarlier) { // That batch reports its own.
		return
	}
	if c.Trouble(err); c.isSending {
		first, _ := c.unsent.LoadOrStore(c, unsent{since: time.Now()})
		c.unsent.Store(c, unsent{first.(unsent).since, err})
	}
}

func (c *carriage) run(ctx context.Context) {
	defer c.unsent.Delete(c)
	for c.letPrecursorsGo(ctx); ; {
		_, _, err := c.client.ensure(ctx, c.client.Source(c.direction), c.payer, idempotentCall{
			done: func(at *reading.View) (bool, error) { return c.look(ctx, at) },
			next: func(at *reading.View) (step, error) {
				defer c.reportRefusals()
				all := c.submissionOf(c.offers)
				if err := c.awaitTurn(ctx, at, all.open()); err != nil {
					return step{}, err
				}
				next, err := c.nextAllowed(ctx, at, all)
				c.isSending, c.signed = err == nil, fittingBlock(at, all.open())
				return next, err
			},
			final:   func(*reading.View) (bool, error) { return !slices.ContainsFunc(c.offers, (*Offer).isUsed), nil },
			trouble: c.noteTrouble,
			taken: func() {
				c.unsent.Delete(c)
				c.markInPool(c.signed)
			},
		})
		c.markInPool(nil)
		if ctx.Err() != nil {
			return
		} else if len(c.offers) == 0 {
			c.Done()
			return
		}
		if !service.Sleep(ctx, c.endRound(err)) {
			return
		}
	}
}

// markInPool takes in which orders the carriage's pending transaction has. They are in the order of its offers.
func (c *carriage) markInPool(orders []*submitted) {
	for _, o := range c.offers {
		isAmong := len(orders) > 0 && orders[0] == &o.order
		if o.isInPool.Store(isAmong); isAmong {
			orders = orders[1:]
		}
	}
}

func (o *Offer) isUsed() bool { return o.order.found.IsUsed() }

// endRound gives up on the orders that have cost too much, and returns how long to wait for the next round.
func (c *carriage) endRound(err error) time.Duration {
	isFailing, pause := errors.Is(err, reading.ErrFailingAuthorization), longestRetry
	if err != nil && !isFailing && !errors.Is(err, errNoOrderLeft) {
		c.noteTrouble(err)
	}
	for _, o := range c.offers {
		if errors.Is(err, errBatchReverts) && !o.isUsed() && o.order.refusal == nil {
			o.order.refusal, o.order.sends = errBatchReverts, 0
		}
		isUnpaid := !o.isUsed() && (isFailing || o.order.refusal != nil)
		if isUnpaid && o.order.sends >= maxSponsoredFailures && !errors.Is(o.order.refusal, reading.ErrFailingAuthorization) {
			o.order.refusal, o.retryAt = reading.ErrFailingAuthorization, time.Time{}
		}
		pause = min(pause, time.Until(o.retryAt))
	}
	c.reportRefusals()
	return max(pause, reading.RecheckEvery)
}

func (c *carriage) reportRefusals() {
	for _, o := range c.offers {
		if o.order.refusal != nil && o.retryAt.IsZero() {
			o.pause = min(2*o.pause+reading.RecheckEvery, longestRetry)
			o.retryAt = time.Now().Add(o.pause)
			c.PassedOver(o.ID, reading.ReasonOf(o.order.refusal))
		}
		o.isPending.Store(o.order.refusal == nil && !o.isUsed())
		o.isPassedOver.Store(o.order.refusal != nil || o.isUsed() && !o.isPaid())
	}
}

// look reports whether nothing is to be sent at a block. It asks again about a used reference only after a reorg.
func (c *carriage) look(ctx context.Context, at *reading.View) (isDone bool, _ error) {
	c.isSending = false
	stands, err := at.Follows(ctx, c.seen)
	if err != nil {
		return false, err
	}
	asked := slices.DeleteFunc(slices.Clone(c.offers), func(o *Offer) bool {
		// SECURITY: only the ledger's state may show that an order whose time is up is unpaid.
		isJustJudged := o.order.isTried && at.Head.Number <= c.since+reading.AwaitedBlocks && o.order.ValidBefore > at.Head.Time
		return o.isUsed() && stands || !o.isUsed() && isJustJudged
	})
	since := c.since
	if slices.ContainsFunc(asked, func(o *Offer) bool { return o.order.compact == nil }) {
		since = 0
	}
	found, err := at.LookUpSince(ctx, claimsOfOffers(asked), since)
	if err != nil {
		return false, err
	}
	for i, o := range asked {
		o.order.found, o.foundAt = found[i], at.Head.Number
	}
	if err := c.takeInRepair(ctx, at); err != nil {
		return false, err
	}
	if c.seen = at.Head; at.IsAlone {
		c.seen = ethrpc.Header{}
	} else if err := c.settle(ctx, at); err != nil {
		return false, err
	}
	for _, o := range c.offers {
		switch isDue := o.order.refusal != nil && time.Now().After(o.retryAt); {
		case o.isUsed() && o.order.refusal != nil:
			o.order.refusal, o.retryAt = nil, time.Time{}
		case !o.isUsed() && o.order.ValidBefore <= at.Head.Time && (isDue || o.order.refusal == nil):
			o.order.refusal, o.retryAt = ErrTimeUp, time.Time{}
		case !o.isUsed() && o.IsWithheld && (isDue || o.order.refusal == nil):
			o.order.refusal, o.retryAt = ErrWithheld, time.Time{}
		case isDue && errors.Is(o.order.refusal, reading.ErrFailingAuthorization):
			o.retryAt = time.Time{}
		case isDue:
			o.order.refusal, o.order.isSuspect, o.retryAt = nil, true, time.Time{}
		}
	}
	c.reportRefusals()
	if isDone = !slices.ContainsFunc(c.offers, func(o *Offer) bool { return o.isPending.Load() }); isDone {
		c.unsent.Delete(c)
	}
	return isDone, nil
}

// takeInRepair returns nil once the orders may be sent after the last repair.
//
// SECURITY: a repair keeps what a dropped transfer delivered, and the ledger would take its order again.
func (c *carriage) takeInRepair(ctx context.Context, at *reading.View) error {
	state, err := at.State(ctx)
	if err != nil || state.RepairedAt <= max(c.since, c.repairedAt) {
		return err
	}
	if err = c.dropDelivered(ctx); err == nil {
		c.repairedAt = state.RepairedAt
	}
	return err
}

func (c *carriage) dropDelivered(ctx context.Context) error {
	var unpaid []int64
	for _, o := range c.offers {
		if !o.isPaid() {
			unpaid = append(unpaid, o.ID)
		}
	}
	if c.Delivered == nil || len(unpaid) == 0 {
		return nil
	}
	delivered, err := c.Delivered(ctx, unpaid)
	c.offers = slices.DeleteFunc(c.offers, func(o *Offer) (isDelivered bool) {
		if isDelivered = slices.Contains(delivered, o.ID); isDelivered {
			c.forget(o)
			c.PassedOver(o.ID, nil)
		}
		return isDelivered
	})
	return err
}

// settle lets go of the orders whose ends are final.
func (c *carriage) settle(ctx context.Context, at *reading.View) error {
	rule, err := at.Rule(ctx)
	if err != nil {
		return err
	}
	final, err := at.Header(ctx, rule.FinalBlock(protocol.Lanes-1, at.Head.Number))
	if err != nil {
		return err
	}
	state, _ := at.State(ctx) // rule has read it.
	limits := state.Limits()
	isFinal := func(o *Offer) bool {
		switch {
		case o.isPaid():
			return rule.FinalAt(limits.LaneOf(o.order.Amount), o.order.found.Payment.Block) <= at.Head.Number
		case o.isUsed():
			return o.foundAt <= final.Number
		}
		return o.order.ValidBefore <= final.Time
	}
	var doubt error
	if slices.ContainsFunc(c.offers, func(o *Offer) bool { return isFinal(o) && !o.isPaid() }) {
		if doubt = c.dropDelivered(ctx); doubt != nil {
			c.Trouble(doubt)
		}
	}
	var unpaid []int64
	c.offers = slices.DeleteFunc(c.offers, func(o *Offer) bool {
		if !isFinal(o) || doubt != nil && !o.isPaid() {
			return false
		}
		if c.forget(o); !o.isPaid() {
			unpaid = append(unpaid, o.ID)
		}
		if o.pause > 0 {
			c.PassedOver(o.ID, nil)
		}
		return true
	})
	if len(unpaid) > 0 {
		c.Unpaid(unpaid)
	}
	return nil
}
