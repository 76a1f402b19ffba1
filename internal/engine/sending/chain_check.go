package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Obstacle is the kind of thing that keeps an order from being paid.
type Obstacle string

// The obstacles.
const (
	RecipientRefused Obstacle = "recipient_refused"
	AmountOutOfRange Obstacle = "amount_out_of_range"
	InvalidReference Obstacle = "invalid_reference"
	ReferenceUsed    Obstacle = "reference_used"
	Unreadable       Obstacle = "ledger_unreachable" // The nodes do not say whether its text is used.
	WindingDown      Obstacle = "winding_down"
	Retired          Obstacle = "route_retired"
	Unsupported      Obstacle = "unsupported"   // The route's contracts lack a feature that the order needs.
	CannotGoOn       Obstacle = "cannot_go_on"  // The route that an onward transfer names would not take it.
	OnwardPaused     Obstacle = "onward_paused" // That route is paused, or not open yet.
	RowPaid          Obstacle = "row_paid"
	FundsShort       Obstacle = "insufficient_funds"
	CapsFull         Obstacle = "caps_full" // The deposit would wait so long that it would be refunded, or an issuer's token has no room for it.
)

// Verdict says why an order cannot be paid. It is zero if it can.
type Verdict struct {
	Obstacle Obstacle
	Err      error
	Use      *reading.Use // with ReferenceUsed or Unreadable. It has no State if the nodes cannot tell.
	Payer    RowPayer     // with RowPaid
}

// CheckOptions say how some orders would be paid.
type CheckOptions struct {
	// Instant is as in LinkedBatch. Such orders keep their turn: once one lacks funds, so do all after it.
	Instant bool
	// Reserve is how much of the sender's balance the orders must leave.
	Reserve protocol.Amount
	// IsPlan means that the admitted orders are to be added, so they hold their part of a SharedRoom until EndPlan. One plan runs at a time.
	IsPlan bool
	// Accounts are the sender's on other routes. A text that one of them has paid is used.
	Accounts reading.Accounts
}

// Checked is the result of Check.
type Checked struct {
	Verdicts []Verdict // for each order
	Limits   protocol.LaneLimits
	Minimum  protocol.Amount
	Final    uint64 // the newest block that is final in every lane

	mostGas uint64
}

// Fit is FitLinked for this ledger, whose transactions may be smaller.
func (c *Checked) Fit(orders []LinkedOrder, instant bool) int {
	return fitWithGaps(orders, instant, c.mostGas)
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
	checked.mostGas = ch.mostGas(at)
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

// judge counts the orders of some batches ahead against the caps.
func (ch *Chain) judge(ctx context.Context, at *reading.View, orders []Order, texts map[int]reading.Claim, options CheckOptions, ahead ...*openBatch) ([]Verdict, error) {
	from := ch.key.Address()
	found, err := ch.conditionsFor(ctx, at, orders, options.Instant)
	if err != nil {
		return nil, err
	}
	if err := found.views.Behind(); err != nil {
		return nil, err
	}
	j := judgement{conditions: found, seat: ch.seatFor(options), from: from, isInstant: options.Instant, left: found.funds[from].Balance}
	j.left -= min(j.left, options.Reserve)
	for _, b := range ahead {
		for i := 0; i < len(b.Orders) && at.Side == protocol.Ashgrove; i++ {
			j.takeRoom(b.Orders[i].Amount)
		}
	}
	if options.Instant && found.MintStop == bridge.NotAMinter {
		found.MintStop = "" // An instant payment neither mints nor burns.
	}
	if err := cmp.Or(checkOpen(found.Snapshot), found.checkSender(from)); err != nil && !j.hasEnded() {
		return nil, err
	}
	if err := checkDollar(ctx, at, from); err != nil && !j.hasEnded() {
		return nil, err
	}
	payers, err := rowPayers(ctx, at, orders, func(i int) common.Hash { return texts[i].Hash })
	if err != nil {
		return nil, err
	}
	verdicts, used := make([]Verdict, len(orders)), ch.usedTexts(ctx, at, texts, options)
	for i, order := range orders {
		if verdicts[i] = cmp.Or(used[i], rowVerdict(payers, i)); verdicts[i].Err != nil {
			continue
		}
		if obstacle, err := j.admit(order); err != nil {
			verdicts[i] = Verdict{Obstacle: obstacle, Err: reading.ReasonOf(err)}
		}
	}
	return verdicts, nil
}

// conditionsFor is conditionsAt. An instant payment has Brindle at both ends, so it goes on whatever happens to Ashgrove.
func (ch *Chain) conditionsFor(ctx context.Context, at *reading.View, orders []Order, isInstant bool) (*conditions, error) {
	senders := []common.Address{ch.key.Address()}
	if isInstant {
		return ch.client.readConditions(ctx, reading.Views{at, at}, senders, orders)
	}
	return ch.client.conditionsAt(ctx, at, senders, orders)
}

// judgement admits one sender's orders in turn. Each uses up funds, and room in the caps.
type judgement struct {
	*conditions
	seat      *seat
	from      common.Address
	isInstant bool
	left      protocol.Amount
	short     error // why an earlier instant payment lacks funds
}

func (j *judgement) hasEnded() bool {
	return j.checkRetired() != nil || j.IsWindingDown() && (j.isInstant || j.Route.Direction == protocol.Deposits)
}

func (j *judgement) admit(order Order) (Obstacle, error) {
	if obstacle, err := j.checkAlone(order); err != nil {
		return obstacle, err
	}
	if j.short != nil {
		return FundsShort, j.short
	}
	if order.taken() > j.left {
		err := fmt.Errorf("%s has %s to spare on %s, and needs %s", j.from, j.left, j.Source.Title, order.taken())
		if j.isInstant {
			j.short = err
		}
		return FundsShort, err
	}
	if !j.isInstant {
		if err := j.seat.take(j.conditions, order); err != nil {
			return CapsFull, err
		}
	}
	j.left -= order.taken()
	return "", nil
}

// takeRoom counts a transfer that is in no block yet as in flight.
func (c *conditions) takeRoom(amount protocol.Amount) {
	limits := c.Outbox.Limits()
	c.queue.InFlight[limits.LaneOf(min(amount, limits.Max()))] += amount
}

// checkAlone makes the checks that no other order affects. Its Obstacle counts only with an error.
func (j *judgement) checkAlone(order Order) (Obstacle, error) {
	if err := transfer.CheckReference(order.Reference); err != nil {
		return InvalidReference, err
	}
	switch {
	case j.checkRetired() != nil:
		return Retired, j.checkRetired()
	case j.isInstant && order.feature() != "":
		return Unsupported, fmt.Errorf("an instant payment has no use for %s", order.feature())
	case j.hasEnded():
		return WindingDown, errors.New("the bridge is winding down, and takes only burns")
	case order.To == common.Address{}:
		return RecipientRefused, refuseDeadEnd(order.To)
	}
	if err := order.validateTerms(); err != nil {
		return Unsupported, err
	}
	return j.checkOrder(j.from, order)
}
