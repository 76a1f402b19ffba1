package client

import (
	"math"
	"math/big"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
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
	// It is the idempotency key: one order is paid for each direction, sender and reference.
	Reference string `json:"reference"`
	// Lifetime is how long a deposit may go undelivered before it is refunded instead. Zero means an hour.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// IgnoreQueue sends a deposit even if the queue ahead of it is expected to outlast its lifetime.
	IgnoreQueue bool `json:"ignore_queue,omitempty"`
}

// Deposit is an order to lock dollars on Ashgrove, and mint the same amount to an account on Brindle.
func Deposit(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Deposits, To: to, Amount: amount, Reference: reference}
}

// Burn is an order to burn backed tokens on Brindle, and release the same amount of dollars to an account on Ashgrove.
func Burn(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Payouts, To: to, Amount: amount, Reference: reference}
}

// Ref is the reference as the ledger shows it: its Keccak-256 hash.
func (o Order) Ref() common.Hash { return crypto.Keccak256Hash([]byte(o.Reference)) }

// SentAs reports whether a transfer is the one that an account sent for this order, in a transaction. Anyone can carry
// out a signed order in one transaction with other transfers, under the same reference.
func (o Order) SentAs(t transfer.Transfer, from common.Address, tx common.Hash) bool {
	return t.Source.Hash == tx && t.Direction == o.Direction && t.Kind != protocol.Refund.String() &&
		t.Sender == from && t.Ref == o.Ref() && t.Recipient == o.To && t.Amount == o.Amount
}

// validate refuses an order that is invalid regardless of the ledgers' state.
func (o Order) validate(d protocol.Deployment) error {
	unspendable := []common.Address{{}, d.Ashgrove.Bridge, d.Ashgrove.Token, d.Brindle.Bridge, d.Brindle.Token}
	switch {
	case o.Reference == "":
		return refuse("the order has no reference, which is what keeps it from being paid twice")
	case !utf8.ValidString(o.Reference):
		return refuse("the reference %q is not UTF-8, so it would change if it were stored as JSON; use hex for bytes", o.Reference)
	case slices.Contains(unspendable, o.To):
		return refuse("%s is the zero address or a contract of the bridge, so nobody could spend what it got", o.To)
	case o.Lifetime != 0 && o.Direction != protocol.Deposits:
		return refuse("only a deposit has a lifetime; a burn never expires")
	case o.Lifetime != 0 && (o.Lifetime < minLifetime || o.Lifetime > math.MaxUint32*time.Second):
		return refuse("a lifetime of %s is out of range; the least is %s", o.Lifetime, minLifetime)
	}
	if err := checkDirection(o.Direction); err != nil {
		return refuse("%w", err)
	}
	return nil
}

func totalOf(orders []Order) (total protocol.Amount) {
	for _, order := range orders {
		total += order.Amount
	}
	return total
}

func (o Order) asDeposit() bindings.IVaultDeposit {
	return bindings.IVaultDeposit{
		Recipient: o.To, Amount: bigOf(uint64(o.Amount)), Lifetime: uint32(o.Lifetime / time.Second), Ref: o.Ref(),
	}
}

func (o Order) asBurn(d protocol.Deployment) bindings.IMinterBurn {
	return bindings.IMinterBurn{Amount: bigOf(uint64(o.Amount)), ChainId: bigOf(d.Ashgrove.ChainID), Recipient: o.To, Ref: o.Ref()}
}

func bigOf(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
