package sending

import (
	"cmp"
	"context"

	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// CheckOptions say how some orders would be paid.
type CheckOptions struct {
	// Instant is as in LinkedBatch. Such orders keep their turn: once one lacks funds, so do all after it.
	Instant bool
	// Reserve is how much of the sender's balance the orders must leave.
	Reserve protocol.Amount
	// IsPlan means that the admitted orders are to be added, so they hold their part of a SharedRoom until EndPlan. One plan runs at a time.
	IsPlan bool
	// Accounts are the sender's on other routes. A text that one of them has deposited under release 0.4.0 is used.
	Accounts reading.Accounts
}

// Checked is the result of Check.
type Checked struct {
	Verdicts []Verdict // for each order
	Limits   protocol.LaneLimits
	Minimum  protocol.Amount
	Final    uint64 // the newest block that is final in every lane

	room tariff.Tariff
}

// Fit returns how many of the first orders one linked batch can hold under this ledger's rules, if their numbers are consecutive in each lane.
// Whichever of them are left out later, the others still fit one transaction.
func (c *Checked) Fit(orders []LinkedOrder, instant bool) int {
	return LinkedBatch{Orders: orders, Instant: instant}.fitWithGaps(c.room)
}

// FitRows is Fit for the rows of a payroll.
func (c *Checked) FitRows(orders []LinkedOrder) int {
	return min(LinkedBatch{Orders: orders, Rows: true}.fitWithGaps(c.room), MaxRows)
}

// Check judges each of many orders by itself, as if they followed the batches that have been added. It needs a request for
// every 180 recipients, another to each ledger for every 256, and a few more. It looks up texts, and not numbers. An error is about all of them, and matches
// ErrRefused if the bridge is paused or not open, or the issuer of the ledger's token has stopped the bridge or the sender.
func (ch *Chain) Check(ctx context.Context, orders []Order, options CheckOptions) (checked Checked, _ error) {
	ch.seatFor(options).begin()
	at, pending, err := ch.look(ctx)
	if err != nil {
		return checked, err
	}
	ch.mu.Lock()
	ch.checked = at.Head.Number
	ch.mu.Unlock()
	if checked.Final, err = at.DeepestFinal(ctx); err != nil {
		return checked, err
	}
	state, _ := at.State(ctx) // DeepestFinal has read it.
	checked.Limits, checked.Minimum = state.Limits(), protocol.Amount(state.Terms.Minimum.Uint64())
	checked.room = ch.room(at)
	texts := map[int]reading.Claim{}
	for i, order := range orders {
		if order.Reference != "" {
			texts[i] = reading.ClaimOf(ch.key.Address(), reading.Text(order.Reference))
		}
	}
	if options.Reserve += valueOf(pending); len(orders) > 0 {
		checked.Verdicts, err = ch.judge(ctx, at, allAsSent(orders), texts, options, pending...)
	}
	return checked, err
}

// Unspent returns the tokens that the sender will have left once the batches that have been added have run.
func (ch *Chain) Unspent(ctx context.Context) (protocol.Amount, error) {
	at, pending, err := ch.look(ctx)
	if err != nil {
		return 0, err
	}
	held, err := at.FundsOf(ctx, ch.key.Address())
	return held.Balance - min(held.Balance, valueOf(pending)), err
}

// look returns the ledger at its newest block, and the batches that it lacks.
func (ch *Chain) look(ctx context.Context) (_ *reading.View, pending []*openBatch, _ error) {
	at, err := ch.ledger.LookCurrent(ctx)
	if err != nil {
		return nil, nil, err
	}
	open, done, err := ch.standing(ctx, at)
	return at, open[done:], err
}

// judge counts the orders of some batches ahead against the caps. It has a claim on each text, by the index of its order.
func (ch *Chain) judge(ctx context.Context, at *reading.View, orders []Order, texts map[int]reading.Claim, options CheckOptions, ahead ...*openBatch) ([]Verdict, error) {
	d := docket{from: ch.key.Address(), orders: orders, claims: make([]reading.Claim, len(orders)), options: options, seat: ch.seatFor(options)}
	for _, b := range ahead {
		for i := 0; i < len(b.Orders) && at.Side == protocol.Ashgrove; i++ {
			d.ahead = append(d.ahead, b.Orders[i].Amount)
		}
	}
	d.doubts = lookUpApart(ctx, at, texts, d.claims)
	for i := range texts {
		if d.doubts[i] == nil && orders[i].IsRow {
			d.doubts[i] = at.AddFillFees(ctx, d.claims[i:i+1])
		}
	}
	// Whoever accepts an order checks its route, and the caller finds fills and lost transfers. No other destination may hold up a chain.
	skips, destination := SkipRoute|skipFills|skipLost|skipLastLedger, (*reading.View)(nil)
	if at.Side == protocol.Brindle {
		skips |= SkipUntied
	}
	if options.Instant { // It has Brindle at both ends, so it goes on whatever happens to Ashgrove.
		destination = at
	}
	found, verdicts, err := ch.client.Skipping(skips).judge(ctx, at, destination, d)
	if found != nil {
		err = cmp.Or(found.views.Behind(), err)
	}
	if err == nil && !found.hasEnded(options.Instant) {
		err = checkDollar(ctx, at, d.from)
	}
	return verdicts, err
}
