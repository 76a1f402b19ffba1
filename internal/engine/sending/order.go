package sending

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const minLifetime = 15 * time.Minute

// Order is one payment across the bridge.
type Order struct {
	Direction protocol.Direction `json:"direction"`
	To        common.Address     `json:"to"`
	Amount    protocol.Amount    `json:"amount"`
	// Reference is the sender's own name for the payment. Only its hash is stored on the ledger, so it must pass transfer.CheckReference.
	// It is the idempotency key: one order is paid for each direction, sender and reference. On any route but the first, it must begin
	// with the route's name and a colon, as a series must with the name and a dot. See transfer.RouteOf.
	Reference string `json:"reference,omitempty"`
	// Numbered takes the place of Reference. It costs far less gas, especially in a batch.
	Numbered transfer.Numbered `json:"numbered,omitzero"`
	// Lifetime is how long a deposit may go undelivered before it is refunded instead. Zero means an hour, and over 26 hours counts as 26.
	// A fast deposit and a row always have 26 hours.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// IgnoreQueue sends a deposit even if the queue ahead of it is expected to outlast its lifetime.
	IgnoreQueue bool `json:"ignore_queue,omitempty"`
	// NewSince is the caller's word that the order was not sent before that time, such as when it was first stored. Without it, an order is
	// refused if it is like a transfer that a deep reorg removed after its delivery. A retry must give the same time. One in the future is refused.
	// A number that paid before that time is a conflict, and no repeat.
	// It is not in the JSON, which a sponsor gets, so store it beside that.
	NewSince time.Time `json:"-"`

	// Fast offers a deposit to fillers. One that pays the recipient at once keeps FillFeeBps ten-thousandths of the Amount, and zero means
	// DefaultFillFeeBps. If nobody does, the recipient gets the whole Amount at the usual time. A reference pays once at any speed.
	Fast       bool   `json:"fast,omitempty"`
	FillFeeBps uint16 `json:"fill_fee_bps,omitempty"`
	// IsRow makes it a payroll's row: its text, recipient and Amount are paid once on the route, whichever account pays.
	// The recipient gets at least the Amount, so a fast row's sender pays the filler's fee on top.
	IsRow bool `json:"-"`

	// Onward names another route. A burn then goes on through the home ledger, and pays To on that route's destination.
	// If it cannot go on, RefundTo gets the dollars on the home ledger. Zero means the sender, unless that is a contract.
	Onward   string         `json:"onward,omitempty"`
	RefundTo common.Address `json:"refund_to,omitzero"`

	// Fee goes to FeeTo, on top of the Amount and in the same token, if the transfer is made. Only a signed order has one.
	Fee   protocol.Amount `json:"fee,omitempty"`
	FeeTo common.Address  `json:"fee_to,omitzero"`
	// Submitter, if set, is the only account that can submit a signed burn. A sender with over 64 orders under way must name one.
	Submitter common.Address `json:"submitter,omitzero"`
}

// Deposit is an order to lock dollars on Ashgrove, and mint the same amount to an account on Brindle.
func Deposit(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Deposits, To: to, Amount: amount, Reference: reference}
}

// Burn is an order to burn backed tokens on Brindle, and release the same amount of dollars to an account on Ashgrove.
func Burn(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Payouts, To: to, Amount: amount, Reference: reference}
}

// NumberedDeposit is Deposit with a numbered reference.
func NumberedDeposit(to common.Address, amount protocol.Amount, series string, number uint64) Order {
	return Order{Direction: protocol.Deposits, To: to, Amount: amount, Numbered: transfer.Numbered{Series: series, Number: number}}
}

// NumberedBurn is Burn with a numbered reference.
func NumberedBurn(to common.Address, amount protocol.Amount, series string, number uint64) Order {
	return Order{Direction: protocol.Payouts, To: to, Amount: amount, Numbered: transfer.Numbered{Series: series, Number: number}}
}

// ReferenceOf returns an order's text or number, for LookUp and Cancel.
func ReferenceOf(o Order) reading.Reference {
	return reading.Reference{Text: o.Reference, Numbered: o.Numbered}
}

// Ref is the reference as the ledger shows it.
func (o Order) Ref() common.Hash { return ReferenceOf(o).Ref() }

// SentAs reports whether a transfer is the one that an account sent for this order, in a transaction. Anyone can carry
// out a signed order in one transaction with other transfers, under the same reference.
func (o Order) SentAs(t transfer.Transfer, from common.Address, tx common.Hash) bool {
	return t.Source.Hash == tx && t.Direction == o.Direction && t.Kind != protocol.Refund.String() &&
		t.Sender == from && t.Ref == o.Ref() && t.Recipient == o.To && (t.Amount == o.Amount || o.IsRow)
}

// validate refuses an order that is invalid regardless of the ledgers' state.
func (o Order) validate(d protocol.Deployment) error {
	switch err := ReferenceOf(o).Validate(); {
	case err != nil:
		return err
	case bridge.IsDeadEnd(d, o.To):
		return refuseDeadEnd(o.To)
	case o.Lifetime != 0 && o.Direction != protocol.Deposits:
		return reading.Refuse("only a deposit has a lifetime; a burn never expires")
	case o.Lifetime != 0 && (o.Lifetime < minLifetime || o.Lifetime > math.MaxUint32*time.Second):
		return reading.Refuse("a lifetime of %s is out of range; the least is %s", o.Lifetime, minLifetime)
	}
	return cmp.Or(reading.CheckDirection(o.Direction), o.validateTerms())
}

// validateIn is validate for one route of a network.
func (o Order) validateIn(network protocol.Network, route protocol.Route) error {
	if err := o.validate(route.Deployment); err != nil {
		return err
	}
	for _, account := range o.accounts() {
		if bridge.IsDeadEndOfAny(network, account) {
			return refuseDeadEnd(account)
		}
	}
	if o.Onward == "" {
		return nil
	}
	switch last, err := network.Route(o.Onward); {
	case err != nil:
		return reading.Refuse("%w", err)
	case last.Name == route.Name:
		return reading.Refuse("the tokens are on %s already, so they cannot go on to it", network.Label(last.Name))
	}
	return nil
}

// validateOwn refuses an order that its sender cannot send by itself.
func (c *Client) validateOwn(o Order) error {
	if o.FeeTo != (common.Address{}) || o.Submitter != (common.Address{}) {
		return reading.Refuse("only a signed order has a fee or a submitter; use Authorize")
	}
	return o.validateIn(c.Network, c.Route)
}

// accounts lists those that the order may pay, as far as it names them.
func (o Order) accounts() []common.Address {
	return slices.DeleteFunc([]common.Address{o.To, o.RefundTo, o.FeeTo}, func(a common.Address) bool { return a == common.Address{} })
}

func totalOf(orders []Order) (total protocol.Amount) {
	for _, order := range orders {
		total += order.taken()
	}
	return total
}

func (o Order) asDeposit() bindings.IVaultDeposit {
	return bindings.IVaultDeposit{
		Recipient: o.To, Amount: reading.BigOf(uint64(o.Amount)), Lifetime: uint32(o.Lifetime / time.Second), Ref: o.Ref(),
	}
}

func (o Order) asBurn(d protocol.Deployment) bindings.IMinterBurn {
	return bindings.IMinterBurn{Amount: reading.BigOf(uint64(o.Amount)), ChainId: reading.BigOf(d.Ashgrove.ChainID), Recipient: o.To, Ref: o.Ref()}
}

// windowNumber returns an order's number, if it is a burn in its sender's window.
func (o Order) windowNumber() (_ uint64, isInWindow bool) {
	series, number, isNumbered := protocol.SplitRef(o.Ref())
	return number, isNumbered && series == protocol.Window && o.Direction == protocol.Payouts
}
