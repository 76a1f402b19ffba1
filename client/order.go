package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

const minLifetime = 15 * time.Minute

// Order is one payment across the bridge.
type Order struct {
	Direction protocol.Direction `json:"direction"`
	To        common.Address     `json:"to"`
	Amount    protocol.Amount    `json:"amount"`
	// Reference is the sender's own name for the payment. Only its hash goes on the ledger.
	// Each ledger carries out one order for each sender and reference.
	Reference string `json:"reference"`
	// Lifetime is how long a deposit may go undelivered before it is refunded instead. Zero means an hour.
	Lifetime time.Duration `json:"lifetime,omitempty"`
}

// Deposit is an order to lock dollars on Ashgrove, and mint as much to an account on Brindle.
func Deposit(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Deposits, To: to, Amount: amount, Reference: reference}
}

// Burn is an order to burn backed tokens on Brindle, and release as many dollars to an account on Ashgrove.
func Burn(to common.Address, amount protocol.Amount, reference string) Order {
	return Order{Direction: protocol.Payouts, To: to, Amount: amount, Reference: reference}
}

// Ref is the reference as the ledger shows it: its Keccak-256 hash.
func (o Order) Ref() common.Hash { return crypto.Keccak256Hash([]byte(o.Reference)) }

// validate refuses what is wrong whatever the ledgers' state.
func (o Order) validate(d protocol.Deployment) error {
	deadEnds := []common.Address{{}, d.Ashgrove.Bridge, d.Ashgrove.Token, d.Brindle.Bridge, d.Brindle.Token}
	switch {
	case o.Reference == "":
		return refuse("the order has no reference, which is what keeps it from being paid twice")
	case slices.Contains(deadEnds, o.To):
		return refuse("%s is the zero address or a contract of the bridge, so nobody could spend what it got", o.To)
	case o.Lifetime != 0 && o.Direction != protocol.Deposits:
		return refuse("only a deposit has a lifetime; a burn never expires")
	case o.Lifetime != 0 && (o.Lifetime < minLifetime || o.Lifetime > math.MaxUint32*time.Second):
		return refuse("a lifetime of %s is out of range; the least is %s", o.Lifetime, minLifetime)
	}
	if err := errors.Join(checkDirection(o.Direction), checkSize(o.Amount)); err != nil {
		return refuse("%w", err)
	}
	return nil
}

func checkSize(amount protocol.Amount) error {
	if amount > protocol.MaxAmount {
		return fmt.Errorf("%s is more than the largest transfer, %s; send it in parts", amount, protocol.MaxAmount)
	}
	return nil
}

// admit refuses valid orders of one direction that would fail now, or leave the money waiting on somebody.
func (c *Client) admit(ctx context.Context, from common.Address, orders ...Order) error {
	direction := orders[0].Direction
	v, err := c.look(ctx, direction)
	if err != nil {
		return err
	}
	terms, err := v.quote(ctx, orders[0].Amount)
	if err != nil {
		return err
	}
	if terms.Paused {
		return refuse("the bridge is paused; try again once it has resumed")
	}
	var total protocol.Amount
	for _, order := range orders {
		if order.Amount < terms.Minimum {
			return refuse("%s is less than the smallest transfer, %s", order.Amount, terms.Minimum)
		}
		if err := v.admitRecipient(ctx, order.To); err != nil {
			return err
		}
		total += order.Amount
	}
	held, err := v.source.amount(ctx, v.source.Token, v.sourceHead, token.PackBalanceOf(from))
	if err == nil && held < total {
		return refuse("%s has %s on %s, and needs %s", from, held, v.source.name, total)
	}
	return err
}

func (v *view) admitRecipient(ctx context.Context, to common.Address) error {
	if v.route.Direction == protocol.Deposits {
		refused, err := v.destination.flag(ctx, v.destination.contract, v.head, minter.PackRefused(to))
		if refused {
			return refuse("Brindle refuses to credit %s, so the deposit would only be refunded", to)
		}
		return err
	}
	blocked, err := v.destination.TokenFlag(ctx, v.head.Hash, token.PackIsBlacklisted(to))
	if blocked {
		return refuse("the dollar's issuer blocks %s, so the money would be owed to it and not paid", to)
	}
	return err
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
