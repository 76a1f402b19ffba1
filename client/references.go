package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
)

// Text returns a text reference.
func Text(text string) Reference {
	return reading.Text(text)
}

// Number returns a numbered reference.
func Number(series string, number uint64) Reference {
	return reading.Number(series, number)
}

// ReferenceOf returns an order's text or number, for LookUp and Cancel.
func ReferenceOf(o Order) Reference {
	return sending.ReferenceOf(o)
}

// The states.
const (
	Unused    = reading.Unused // A transaction or a signed order that is on its way may still pay it.
	Paid      = reading.Paid
	Cancelled = reading.Cancelled
	Filled    = reading.Filled  // Its source has not paid it, but a filler has, as when a reorg drops a fast deposit. Compare the Payment with the order.
	Expired   = reading.Expired // It is a number behind its window. It may or may not have been paid, and never will be now.
)

// LookUp says which of a sender's references are used in a direction. It refuses one that is another route's and is not paid, and a text
// that is neither clean nor used, because either may have been paid. A text is also Paid if an earlier release paid it instantly or on another route.
func (c *Client) LookUp(ctx context.Context, direction protocol.Direction, from common.Address, references ...Reference) (Uses, error) {
	return c.engine.LookUp(ctx, direction, from, references...)
}

// MaxCancel is the most references in one call of Cancel, which keeps its transaction within the ledgers' gas limit.
const MaxCancel = sending.MaxCancel

// Cancel uses up those of the key's references that are unused, so that no transaction or signed order can ever pay them.
// It works while the bridge is paused, and is safe to call again. It returns once the state of every reference is final.
//
// A payment may get there first, so check each State. Only Cancelled shows that a payment has not been made and never will be.
// Another route's reference is used up too, and the error then names that route.
// It does not show whether a filler has paid a fast deposit that a reorg then dropped.
func (c *Client) Cancel(ctx context.Context, key Key, direction protocol.Direction, unwanted ...Reference) (Uses, error) {
	return c.engine.Cancel(ctx, key, direction, unwanted...)
}
