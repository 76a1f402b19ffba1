package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Deposit is an order to lock dollars on Ashgrove, and mint the same amount to an account on Brindle.
func Deposit(to common.Address, amount protocol.Amount, reference string) Order {
	return sending.Deposit(to, amount, reference)
}

// Burn is an order to burn backed tokens on Brindle, and release the same amount of dollars to an account on Ashgrove.
func Burn(to common.Address, amount protocol.Amount, reference string) Order {
	return sending.Burn(to, amount, reference)
}

// NumberedDeposit is Deposit with a numbered reference.
func NumberedDeposit(to common.Address, amount protocol.Amount, series string, number uint64) Order {
	return sending.NumberedDeposit(to, amount, series, number)
}

// NumberedBurn is Burn with a numbered reference.
func NumberedBurn(to common.Address, amount protocol.Amount, series string, number uint64) Order {
	return sending.NumberedBurn(to, amount, series, number)
}

// The fee that a fast deposit offers, in ten-thousandths of its amount. A higher one is refused.
const (
	DefaultFillFeeBps = sending.DefaultFillFeeBps
	MaxFillFeeBps     = sending.MaxFillFeeBps
)

// Pay sends an order and waits until the transfer has ended. It resends the order if a reorg drops it.
// It is safe to call again with the same order.
func (c *Client) Pay(ctx context.Context, key Key, order Order, options WaitOptions) (transfer.Transfer, error) {
	return c.engine.Pay(ctx, key, order, options)
}

// Send returns once the order is in a block. It is safe to call again with the same order: if the order has been paid,
// in any way, Send returns the transaction that paid it. The key pays for gas. An ordinary account needs no approval if
// the dollar has EIP-3009. Otherwise Send first approves the amount, where an allowance is needed and is less.
//
// If the reference has paid something else, or is cancelled or expired, the error is a *UsedError.
func (c *Client) Send(ctx context.Context, key Key, order Order) (Sent, error) {
	return c.engine.Send(ctx, key, order)
}

// MaxBatch is the most orders in a batch, which keeps its transaction within the ledgers' gas and size limits.
const MaxBatch = sending.MaxBatch

// MaxRows is the most rows of a payroll in one batch.
const MaxRows = sending.MaxRows

// SendBatch sends many orders of one direction in one transaction, so that either all of them are paid or
// none is. It returns once they are in a block. It first approves their total where an allowance is needed and is less.
// An account can have any number of batches in flight. Consecutive numbers in one lane cost the least gas.
// The orders must have one speed, filler's fee, last ledger and refund address, and all or none must be rows.
// Texts are sent in the order given, and numbers after them in ascending order. All deposits get the shortest of their lifetimes.
//
// It is safe to call again. If one transaction has paid all of the orders, SendBatch returns that transaction. If any of
// the references has been used otherwise, the error is a *UsedError that names them. It is ErrTooLarge if the ledger needs smaller batches.
func (c *Client) SendBatch(ctx context.Context, key Key, orders []Order) (Sent, error) {
	return c.engine.SendBatch(ctx, key, orders)
}

// PayDebt makes the Vault pay a creditor all that it owes it, which works once the dollar's issuer has stopped
// blocking that address. Anyone may call it, and the payer spends only gas. A debt that is larger than the room under
// the caps takes several transactions. The call waits for the burst cap between them, and fails if the daily cap is spent.
func (c *Client) PayDebt(ctx context.Context, payer Key, creditor common.Address) (Sent, error) {
	return c.engine.PayDebt(ctx, payer, creditor)
}
