package client

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
)

// The forms.
const (
	Plain  = sending.Plain  // Deposit or Burn, which has no fee, offer, last ledger or submitter
	Full   = sending.Full   // DepositOrder or BurnOrder
	Packed = sending.Packed // a BurnOrder that a key has signed with a number of its window, and with zero as the owner
)

// Authorize checks an order against both ledgers and signs it, for Submit within validFor. It sends nothing.
// However often an order is signed, it is paid once. If it has been paid already, Authorize signs nothing, and
// Submit of its result returns the transaction that paid.
func (c *Client) Authorize(ctx context.Context, key Key, order Order, validFor time.Duration) (Authorization, error) {
	return c.engine.Authorize(ctx, key, order, validFor)
}

// Submit is Send for an order that somebody else has signed. The payer pays for gas and any fee.
func (c *Client) Submit(ctx context.Context, payer Key, a Authorization) (Sent, error) {
	return c.engine.Submit(ctx, payer, a)
}

// SubmitBatch is Submit for any number of signed orders, of any senders and directions. It packs them into few transactions,
// in which one bad order holds up no other, and returns a Result for each once it is in a block or refused.
// Burns that a key has signed with a number of its window cost the least gas.
//
// It is safe to call again, with the orders in any grouping. It does not wait for a conflicting use of a reference to become
// final. Until then, that order's error is a *UsedError without ErrRefused.
func (c *Client) SubmitBatch(ctx context.Context, payer Key, orders []Authorization) []Result {
	return c.engine.SubmitBatch(ctx, payer, orders)
}

// NextInWindow returns the number after the highest that an account has used in its window, or that this client has given out for it in
// the last day. Store it with its order, and never ask again for a retry. Number an account's orders in one client only.
func (c *Client) NextInWindow(ctx context.Context, owner common.Address) (uint64, error) {
	return c.engine.NextInWindow(ctx, owner)
}

// CheckOrder refuses an order that is invalid on one route, regardless of the ledgers' state.
func CheckOrder(d protocol.Deployment, order Order) error {
	return sending.CheckOrder(d, order)
}

// CheckRecipient refuses the zero address and the contracts that the deployment file names. Sending refuses the bridge's others.
func CheckRecipient(d protocol.Deployment, to common.Address) error {
	return sending.CheckRecipient(d, to)
}
