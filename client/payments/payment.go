// Package payments is the Go client of a gateway's HTTP API, and defines what that API sends and receives.
package payments

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Speed says how a deposit reaches its destination.
type Speed string

// The speeds.
const (
	Standard Speed = "standard" // across the bridge
	Fast     Speed = "fast"     // the same, but a filler may pay the recipient at once, for a fee
	Instant  Speed = "instant"  // from the company's float on the destination
)

// Request asks for one payment. It has either a Recipient and an Amount, which the treasury pays, or a customer's Order.
type Request struct {
	// Route names the destination ledger of a deposit, or the source of a payout. If it is empty, it is the network's first.
	Route     string             `json:"route,omitempty"`
	Direction protocol.Direction `json:"direction,omitempty" enum:"deposits,payouts"` // deposits, if it and Onward are empty
	Recipient common.Address     `json:"recipient,omitzero"`
	Amount    protocol.Amount    `json:"amount,omitzero"`
	Speed     Speed              `json:"speed,omitempty" enum:"standard,fast,instant"`
	// Onward names another route. The treasury's tokens are then burned on Route, and the recipient is paid on that route's destination.
	Onward string `json:"onward,omitempty"`
	// InstantOnly has an instant payment wait for as long as the float is short. Otherwise it goes as a deposit after ten seconds.
	InstantOnly bool `json:"instant_only,omitempty"`
	// FillFeeBps is the ten-thousandths of a fast payment that its filler keeps. Zero means 5.
	FillFeeBps uint16 `json:"fill_fee_bps,omitempty"`
	// LedgerReference is a text that the ledger lets the treasury pay once, for ever. It costs about 24,000 gas. An instant payment cannot have one.
	LedgerReference string `json:"ledger_reference,omitempty"`
	// Row makes it a payroll's row: its LedgerReference, Recipient and Amount are paid once on the route, whichever account pays.
	// If it is fast, the treasury pays the filler's fee on top.
	Row bool `json:"row,omitempty"`

	// Order is signed by a customer, whose money moves. The gateway pays its gas and its fee.
	Order *client.Authorization `json:"order,omitempty"`
	// ContractAccount says that the order's sender is a contract (EIP-1271). Only the ledger can check its signature, so a
	// bad one makes the payment fail later. Any other order's signature is checked before it is accepted.
	ContractAccount bool `json:"contract_account,omitempty"`

	// Reference and Metadata are the company's own. They stay in the gateway, and need not be unique.
	Reference string            `json:"reference,omitempty"`
	Metadata  map[string]string `json:"metadata,omitempty"`
}

// Status is how far a payment has come.
type Status string

// A payment on its way has one of these. A reorg can move it back, as far as Sending.
const (
	Queued    Status = "queued"    // it is on disk, and can be cancelled
	Sending   Status = "sending"   // it is in a batch, which may have been signed
	Sent      Status = "sent"      // it is in a block of its source. A reorg can move it back to `sending`
	Delivered Status = "delivered" // the recipient can spend it, but its transfer is not final yet
	Owed      Status = "owed"      // the dollar's issuer blocks the recipient, or the sender of a refunded deposit, so the Escrow keeps the money as a debt
)

// A payment ends with one of these, which never changes.
const (
	Succeeded Status = "succeeded" // it has arrived, in a final block
	Refunded  Status = "refunded"  // it was not minted, and the sender has the dollars on the home ledger
	Voided    Status = "voided"    // a repair of the bridge cancelled it, or the reorg behind that repair dropped it. Its `reason` says where the money is
	Failed    Status = "failed"    // no ledger has paid it, or ever will. With the reason `reference_used`, another payment may have its reference
	Cancelled Status = "cancelled" // the company cancelled it, and no ledger will ever pay it
)

// Ended reports whether the status can no longer change.
func (s Status) Ended() bool {
	return s == Succeeded || s == Refunded || s == Voided || s == Failed || s == Cancelled
}

// Reason says why a payment waits, or did not succeed. Programs should use the Code.
type Reason struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Tx is a transaction in a block.
type Tx struct {
	Hash  common.Hash `json:"hash"`
	Block uint64      `json:"block"`
}

// Fill is a filler's payment to a recipient, on the destination.
type Fill struct {
	Filler   common.Address  `json:"filler"`
	Fee      protocol.Amount `json:"fee"`
	Received protocol.Amount `json:"received"`
	Tx       Tx              `json:"tx"`
	// Final means that only a reorg which is deeper than a lane waits can undo it.
	Final bool `json:"final"`
}

// SecondLeg is the deposit that carries an onward payment from the home ledger to its last one.
type SecondLeg struct {
	Transfer transfer.ID `json:"transfer"`
	Source   Tx          `json:"source"`
}

// Progress is the part of a payment that changes.
type Progress struct {
	Status Status `json:"status" enum:"queued,sending,sent,delivered,owed,succeeded,refunded,voided,failed,cancelled"`
	Reason Reason `json:"reason,omitzero"`
	// Transfer is the bridge's ID for it. An instant payment has none, and its Source is its Destination.
	Transfer    transfer.ID `json:"transfer,omitzero"`
	Source      Tx          `json:"source,omitzero"`
	Destination Tx          `json:"destination,omitzero"` // for a refunded payment, the refund's
	// SecondLeg is set once an onward payment has gone on. Destination is then on its last ledger, unless it comes back.
	SecondLeg SecondLeg `json:"second_leg,omitzero"`
	// FeePaid is what the ledger shows that an order's sender paid to the treasury, in the Source transaction.
	FeePaid protocol.Amount `json:"fee_paid,omitzero"`
	// Fill is set once a filler has paid the recipient of a fast payment.
	Fill Fill `json:"fill,omitzero"`
	// PaidOut is set in a wind-down, when less than the amount was paid.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`
	// UnreadUntil is the block of the home ledger by which the gateway could read an onward payment's last ledger again, after it could not.
	UnreadUntil uint64 `json:"-"`
	// AsOf names the blocks at which the gateway saw this.
	AsOf transfer.AsOf `json:"as_of,omitzero"`
}

// Payment is a request that a gateway has acknowledged.
type Payment struct {
	ID             string             `json:"id"`
	IdempotencyKey string             `json:"idempotency_key"`
	Account        string             `json:"account,omitempty"` // that of the API key, if it has one
	Route          string             `json:"route"`
	Created        time.Time          `json:"created"`
	Direction      protocol.Direction `json:"direction" enum:"deposits,payouts"`
	Speed          Speed              `json:"speed" enum:"standard,fast,instant"`
	AsDeposit      bool               `json:"as_deposit,omitempty"` // it was to be instant, but the float was short
	Sender         common.Address     `json:"sender"`
	Recipient      common.Address     `json:"recipient"`
	Amount         protocol.Amount    `json:"amount"`
	// Onward is the route on whose destination the recipient is paid, and RefundTo who gets the dollars if it cannot go on.
	Onward   string         `json:"onward,omitempty"`
	RefundTo common.Address `json:"refund_to,omitzero"`
	// Fee is what an order offers to the treasury, on top of the Amount. Count FeePaid as revenue.
	Fee protocol.Amount `json:"fee,omitzero"`
	// Ref is the sender's reference on the ledger. A payment from the treasury may have none while it is queued.
	Ref             common.Hash       `json:"ref,omitzero"`
	LedgerReference string            `json:"ledger_reference,omitempty"`
	Reference       string            `json:"reference,omitempty"`
	Metadata        map[string]string `json:"metadata,omitempty"`
	Sponsored       bool              `json:"sponsored,omitempty"` // it is a customer's order
	Refill          bool              `json:"refill,omitempty"`    // the gateway made it, to refill the float
	Progress
}
