package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
)

// Quote is QuoteOrder for a caller that knows only the amount.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (Quote, error) {
	return c.engine.Quote(ctx, direction, amount)
}

// QuoteOrder describes an order before it is sent, by the check that Send makes of a new payment. The sender, the recipient
// and the reference may be left out, and are then not checked. It does not check that the sender can pay for gas.
//
// An order that is invalid, or whose amount is out of range, has no quote: the error is ErrRefused.
func (c *Client) QuoteOrder(ctx context.Context, from common.Address, order Order) (Quote, error) {
	return c.engine.QuoteOrder(ctx, from, order)
}

// Estimate prices any number of payments with text references, sent in full batches. The error is ErrRefused if the bridge
// takes no payments in that direction now.
func (c *Client) Estimate(ctx context.Context, direction protocol.Direction, amounts []protocol.Amount) (Estimate, error) {
	return c.engine.Estimate(ctx, direction, amounts)
}

// CheckQueue refuses deposits that, sent together, would wait for the caps until some of them could only be refunded.
// SendBatch judges only its own orders, so call this before sending several batches at once.
func (c *Client) CheckQueue(ctx context.Context, orders []Order) error {
	return c.engine.CheckQueue(ctx, orders)
}

// The obstacles.
const (
	RecipientRefused = sending.RecipientRefused
	AmountOutOfRange = sending.AmountOutOfRange
	InvalidReference = sending.InvalidReference
	ReferenceUsed    = sending.ReferenceUsed
	WindingDown      = sending.WindingDown
	Retired          = sending.Retired
	Unsupported      = sending.Unsupported  // The route's contracts lack a feature that the order needs.
	CannotGoOn       = sending.CannotGoOn   // The route that an onward transfer names would not take it.
	OnwardPaused     = sending.OnwardPaused // That route is paused, or not open yet.
	OtherRoute       = sending.OtherRoute
	RowPaid          = sending.RowPaid
)

// Review judges each of one or more orders by itself, and sends nothing. They must have one direction. It takes about 20 requests
// for 1,000 orders, all at one block, so pass a long list in parts of that size.
func (c *Client) Review(ctx context.Context, from common.Address, orders []Order) (Review, error) {
	return c.engine.Review(ctx, from, orders)
}

// Pays reports whether a payment that Review has found is the order's, at any speed.
func (c *Client) Pays(paid *Payment, order Order) bool { return c.engine.Pays(paid, order) }

// Balance reads an address's balances. A transfer that is still in flight appears on neither ledger.
func (c *Client) Balance(ctx context.Context, address common.Address) (Balance, error) {
	return c.engine.Balance(ctx, address)
}
