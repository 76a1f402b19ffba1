package sending

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ownAuthorizationLife is how long a transaction of Send may wait for a block before the contract refuses it.
// SECURITY: it is far less than a timelock, so a transaction that a deep reorg has dropped cannot pay again after the repair.
const ownAuthorizationLife = time.Hour

// Sent says which transaction carried a payment. It is in a block, but a reorg may still undo it.
type Sent struct {
	Tx common.Hash `json:"tx"`
	// MinBlock is the payment's block. Pass it to the API or to another client, for an answer that includes the payment.
	MinBlock transfer.MinBlock `json:"min_block"`
	// Repeat means that the order had already been paid, so this call moved no money.
	Repeat bool `json:"repeat"`
	// OtherBridge is set if a bridge of version 1, which this one took over, carried the payment. It is that bridge's address on the source.
	OtherBridge common.Address `json:"other_bridge,omitzero"`
}

// Pay sends an order and waits until the transfer has ended. It resends the order if a reorg drops it.
// It is safe to call again with the same order.
func (c *Client) Pay(ctx context.Context, key reading.Key, order Order, options following.WaitOptions) (transfer.Transfer, error) {
	for again := false; ; again = true {
		sent, err := c.send(ctx, key, order, true)
		if again && errors.Is(err, reading.ErrRefused) {
			err = refusedAgain(err)
		}
		if err != nil {
			return transfer.Transfer{}, err
		}
		isOurs := func(t transfer.Transfer) bool { return order.SentAs(t, key.Address(), sent.Tx) }
		transfers, err := c.Follow(ctx, sent.Tx, isOurs, options)
		ours := slices.IndexFunc(transfers, isOurs)
		switch {
		case errors.Is(err, following.ErrResend):
			service.Sleep(ctx, reading.PollEvery)
			continue
		case errors.Is(err, reading.ErrVersion1):
			return transfer.Transfer{}, reading.Refuse("the reference has been paid in %w", err)
		case ours < 0:
			return transfer.Transfer{}, err
		}
		return transfers[ours], err
	}
}

// Send returns once the order is in a block. It is safe to call again with the same order: if the order has been paid,
// in any way, Send returns the transaction that paid it. The key pays for gas. An ordinary account needs no approval if
// the dollar has EIP-3009. Otherwise Send first approves the amount, where an allowance is needed and is less.
//
// If the reference has paid something else, or is cancelled or expired, the error is a *UsedError.
func (c *Client) Send(ctx context.Context, key reading.Key, order Order) (Sent, error) {
	return c.send(ctx, key, order, false)
}

func (c *Client) send(ctx context.Context, key reading.Key, order Order, willWait bool) (Sent, error) {
	if order.IsRow { // Only a batch uses up rows.
		return c.sendBatch(ctx, key, []Order{order}, willWait)
	}
	if err := c.validateOwn(order); err != nil {
		return Sent{}, err
	}
	p := &payment{from: key.Address(), orders: []Order{order.asSent()}, willWait: willWait}
	allowance := c.newDraw(order.Direction, p.from, order.Amount)
	defer allowance.end()
	return c.sendOnce(ctx, key, p, func(at *reading.View, state reading.LedgerState) (step, error) {
		a := c.unsigned(p).validAt(at, state, p, ownAuthorizationLife) // The owner is the caller, so it needs no signature, and names no repair.
		held, err := at.FundsOf(ctx, a.From)
		if err != nil {
			return step{}, err
		}
		if order.Direction == protocol.Deposits && !held.PrefersAllowance() {
			a.TokenSignature, err = c.signForToken(held.Domain, accountOf(key), a)
		} else if approval, err := allowance.approval(ctx, at); approval.isApproval || err != nil {
			return approval, err
		}
		return c.authorizedStep(a), err
	})
}

// payment is some orders that one transaction is to pay. They have one direction, and distinct references.
type payment struct {
	from   common.Address
	orders []Order
	// willWait means that the caller goes on to follow the payment, and so needs no proof yet that it stands.
	willWait bool
	// isSigned means that its sender has signed it already, and so has decided that it is no lost transfer.
	isSigned bool
	found    []reading.Claim // for each order, at the last look
}

// of returns the client that judges a payment. A signature names its route, and its maker has decided the rest.
func (c *Client) of(p *payment) *Client {
	if !p.isSigned {
		return c
	}
	return c.ofSigned()
}

func (c *Client) ofSigned() *Client {
	judge := c.Skipping(skipFills | skipLastLedger | skipLost)
	judge.isNamed = true
	return judge
}

// preflight refuses valid orders of one direction that would revert now, or that would end in a refund or a debt. It
// reads the source at the block where they were found unpaid, so that an earlier attempt's success cannot cause a refusal.
func (c *Client) preflight(ctx context.Context, source *reading.View, p *payment) error {
	d := docket{from: p.from, orders: p.orders, claims: p.found, isWhole: true}
	found, verdicts, err := c.of(p).judge(ctx, source, nil, d)
	if err != nil {
		return err
	}
	var paid []reading.Claim
	for _, verdict := range verdicts {
		if verdict.IsDoubtful() {
			return verdict.Err
		} else if verdict.Use != nil {
			verdict.Use.Conflict = true
			paid = append(paid, reading.Claim{Use: *verdict.Use})
		}
	}
	switch cause := (&reading.UsedError{Uses: reading.UsesOf(paid)}); {
	case !reading.AreFinal(paid):
		return fmt.Errorf("%w, %w", cause, reading.ErrNotFinal)
	case len(paid) > 0:
		return reading.Doubted(reading.Refuse("%w", cause), found.views.Behind())
	}
	if err = found.dated(refusalOf(p.orders, verdicts)); err == nil && len(p.orders) == 1 && c.Settings.Quoted != nil {
		c.Settings.Quoted(found.quote(c.of(p), p.from, p.orders[0]))
	}
	return err
}

// isUsed reports whether any of the references has been used.
func (p *payment) isUsed(ctx context.Context, at *reading.View) (_ bool, err error) {
	asked := make([]reading.Claim, len(p.orders))
	for i, order := range p.orders {
		asked[i] = reading.ClaimOf(p.from, ReferenceOf(order))
	}
	var others []reading.Inquiry
	if p.found == nil {
		others = append(others, at.FundsAhead(ctx, p.from), at.FeaturesAhead(ctx))
	}
	if p.found, err = at.LookUp(ctx, asked, others...); err == nil && p.orders[0].IsRow {
		err = at.AddFillFees(ctx, p.found)
	}
	return slices.ContainsFunc(p.found, reading.Claim.IsUsed), err
}

// sendOnce sends a payment until one of its references is used. next is called at a block where none is, and returns an
// approval or the calldata of the payment.
func (c *Client) sendOnce(ctx context.Context, payer reading.Key, p *payment, next func(*reading.View, reading.LedgerState) (step, error)) (Sent, error) {
	source, admitted, isSpendable := c.Source(p.orders[0].Direction), false, false
	var trouble error
	var epoch uint64 // of the admission, which does not outlast a repair
	call := idempotentCall{
		done: func(at *reading.View) (bool, error) { return p.isUsed(ctx, at) },
		trouble: func(err error) {
			if trouble = err; !p.isTooLarge(err) {
				c.reportTrouble(err)
			}
		},
		next: func(at *reading.View) (step, error) {
			if p.isTooLarge(trouble) {
				return step{}, reading.Refuse("%w", trouble)
			}
			state, err := at.State(ctx)
			if err == nil && (!admitted || state.Epoch != epoch) {
				err = c.preflight(ctx, at, p)
				admitted, epoch = err == nil, state.Epoch
			}
			if err == nil && !isSpendable {
				isSpendable, err = c.checkOwnAddress(ctx, at, accountOf(payer), p.from, p.orders...)
			}
			if err != nil {
				return step{}, err
			}
			paying, err := next(at, state)
			if err == nil && !paying.isApproval {
				paying.To, paying.Value = state.Contracts.Endpoint, feesOf(state, p.orders)
			}
			return paying, err
		},
	}
	for approved := false; ; {
		at, ours, err := c.ensure(ctx, source, payer, call)
		approved = approved || ours.isApproved
		var sent Sent
		if err == nil {
			sent, err = c.resultOf(ctx, p, at, ours.hashes)
		}
		switch {
		case errors.Is(err, reading.ErrNotFinal) && service.Sleep(ctx, reading.RecheckEvery):
			continue
		case errors.Is(err, reading.ErrNotFinal):
			err = fmt.Errorf("%w: %w", err, ctx.Err())
		case approved && errors.Is(err, reading.ErrRefused):
			err = refusedAfterApproval(err)
		case err == nil && !at.IsAlone:
			c.Saw(sent.MinBlock)
		}
		if p.isTooLarge(err) {
			err = fmt.Errorf("%w: %w", reading.ErrTooLarge, err)
		}
		return sent, err
	}
}

func feesOf(s reading.LedgerState, orders []Order) *big.Int {
	fees := new(big.Int)
	for _, order := range orders {
		fees.Add(fees, s.Fee(order.Amount))
	}
	return fees
}

// staleAfter is how far a block's time may be behind the clock that gave a NewSince.
const staleAfter = 15 * time.Minute

// isOlderThan reports whether a number's payment is from before its order's NewSince.
// SECURITY: a counter that has gone back gives a new order an old number. Nothing else tells that from a retry.
func isOlderThan(ctx context.Context, at *reading.View, paid *reading.Payment, order Order) (bool, error) {
	if paid == nil || order.NewSince.IsZero() || !ReferenceOf(order).IsNumbered() {
		return false, nil
	}
	block, err := at.Header(ctx, paid.Block)
	return int64(block.Time) < order.NewSince.Add(-staleAfter).Unix(), err
}

// resultOf explains a look at which isUsed returned true. ours are the transactions that this call sent.
//
// A refusal makes its caller give up an order or rename it, so it needs uses that are final. Until then the error is ErrNotFinal.
func (c *Client) resultOf(ctx context.Context, p *payment, at *reading.View, ours []common.Hash) (sent Sent, _ error) {
	var used []reading.Claim
	isWhole := true // One transaction has paid exactly as all the orders say.
	for i, one := range p.found {
		paid := one.Payment
		isOlder, err := isOlderThan(ctx, at, paid, p.orders[i])
		if err != nil {
			return Sent{}, err
		}
		one.Conflict = isOlder || paid != nil && !c.pays(paid, p.orders[i])
		if isWhole = isWhole && paid != nil && !one.Conflict && paid.Tx == p.found[0].Payment.Tx; one.IsUsed() {
			used = append(used, one)
		}
	}
	if paid := p.found[0].Payment; isWhole {
		sent = Sent{paid.Tx, transfer.MinBlockOn(at.Side, paid.Block), !slices.Contains(ours, paid.Tx), paid.OtherBridge}
	}
	switch {
	case isWhole && (len(ours) > 0 || at.Behind == nil || p.willWait):
		return sent, nil
	case len(ours) > 0:
		// SECURITY: what this call sent is public, and is good again if a reorg drops the other use.
		return Sent{}, fmt.Errorf("%w if a reorg undoes another: %w; send the same order again to learn which stands", reading.ErrUnconfirmed, &reading.UsedError{Uses: reading.UsesOf(used)})
	case at.IsAlone:
		return Sent{}, fmt.Errorf("only one node says that the reference has been paid or cancelled: %w", at.Behind)
	}
	err := c.Settle(ctx, at, used)
	if err == nil { // A cancelled text must not pass for one that was never paid.
		err = c.AddUntied(ctx, at, used, nil)
	}
	if misplaced := c.of(p).checkUnpaidAreOwn(used); err == nil && misplaced != nil {
		err = reading.Refuse("%w", misplaced)
	}
	for i, one := range used {
		used[i].Conflict = one.Conflict || one.Payment != nil && (one.Payment.Instant || one.Payment.Route != "")
	}
	switch cause := (&reading.UsedError{Uses: reading.UsesOf(used)}); {
	case err != nil:
		return Sent{}, err
	case !reading.AreFinal(used) && at.Behind != nil:
		return Sent{}, fmt.Errorf("%s, but a reorg may have undone that: %w", cause.Error(), at.Behind)
	case !reading.AreFinal(used):
		return Sent{}, fmt.Errorf("%w, %w", cause, reading.ErrNotFinal)
	case !isWhole:
		return Sent{}, refuseAt(at, "%w; leave out what is used, and give each new payment a new reference", cause)
	}
	return sent, nil
}
