package client

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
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

// preflight refuses valid orders of one direction that would revert now, or that would end in a refund or a debt. It
// reads the source at the block where they were found unpaid, so that an earlier attempt's success cannot cause a refusal.
func (c *Client) preflight(ctx context.Context, source *endpoint, from common.Address, orders ...Order) error {
	for _, order := range orders { // It is checked only now, because an unclean reference that has been paid stays paid.
		if err := transfer.CheckReference(order.Reference); err != nil {
			return refuse("%w", err)
		}
	}
	var both views
	direction := orders[0].Direction
	destination, err := c.destination(direction).look(ctx)
	if err != nil {
		return err
	}
	both[direction.Source()], both[direction.Destination()] = source, destination
	s, err := c.takeSnapshot(ctx, direction, both)
	if err != nil {
		return err
	}
	return doubted(s.checkOrders(ctx, from, orders), destination.doubt)
}

func (s *snapshot) checkOrders(ctx context.Context, from common.Address, orders []Order) error {
	if err := s.checkOpen(); err != nil {
		return err
	}
	var checks []ethrpc.Task
	recipients := map[common.Address]bool{}
	for _, order := range orders {
		if err := s.checkAmount(order.Amount); err != nil {
			return err
		}
		if minimum := protocol.Amount(s.outbox.Terms.Minimum.Uint64()); order.Amount < minimum {
			return refuse("%s is less than the smallest transfer, %s", order.Amount, minimum)
		}
		if !recipients[order.To] {
			checks = append(checks, func(ctx context.Context) error { return s.checkRecipient(ctx, order.To) })
		}
		recipients[order.To] = true
	}
	checks = append(checks,
		func(ctx context.Context) error {
			held, err := s.source.amount(ctx, s.source.Token, s.sourceHead, token.PackBalanceOf(from))
			if total := totalOf(orders); err == nil && held < total {
				return refuse("%s has %s on %s, and needs %s", from, held, s.source.name, total)
			}
			return err
		},
		func(ctx context.Context) error { return s.checkQueue(ctx, orders) },
	)
	// An order may fail several checks. The reason given must not depend on which reply arrives first.
	failures, err := ethrpc.Each(ctx, s.source.RPC, len(checks), func(ctx context.Context, i int) (struct{ error }, error) {
		return struct{ error }{checks[i](ctx)}, nil
	})
	for _, failure := range failures {
		err = cmp.Or(err, failure.error)
	}
	return err
}

func (s *snapshot) checkOpen() error {
	switch {
	case s.outbox.Successor != common.Address{}:
		return refuse("the bridge is closed, and its successor on %s is %s; get that bridge's deployment file", s.source.name, s.outbox.Successor)
	case s.outbox.InPhase() == bridge.Waiting:
		return refuse("the bridge is not open yet on %s, because its predecessor has not handed over", s.source.name)
	case s.outbox.Paused || s.inbox.Paused:
		return refuse("the bridge is paused; try again once it has resumed")
	}
	return nil
}

func (s *snapshot) checkAmount(amount protocol.Amount) error {
	if largest := s.outbox.Limits().Max(); amount > largest {
		return refuse("%s is more than the largest transfer, %s; send it in parts", amount, largest)
	}
	return nil
}

// checkQueue refuses deposits that would lock money only to be refunded. A burn has no deadline, and is paid in the end.
func (s *snapshot) checkQueue(ctx context.Context, orders []Order) error {
	if s.route.Direction != protocol.Deposits {
		return nil
	}
	queue, err := s.queue(ctx)
	if err != nil {
		return err
	}
	overrun, err := s.tagOverrun(ctx)
	if err != nil {
		return err
	}
	cause := s.destination.name + "'s caps"
	if overrun > 0 {
		cause = "Late finality"
	}
	limits := s.outbox.Limits()
	for _, order := range orders {
		queue.InFlight[limits.LaneOf(order.Amount)] += order.Amount
	}
	for _, order := range orders {
		if wait := queue.Wait(limits.LaneOf(order.Amount), 0) + overrun; !order.IgnoreQueue && transfer.Outlasts(wait, order.Lifetime) {
			return refuse("%s would hold the deposit for about %s, so it would be refunded and not minted; "+
				"try again later, give it a longer lifetime, or ignore the queue", cause, wait.Round(time.Minute))
		}
	}
	return nil
}

func (s *snapshot) checkRecipient(ctx context.Context, to common.Address) error {
	if s.route.Direction == protocol.Deposits {
		refused, err := s.destination.flag(ctx, s.destination.contract, s.head, minter.PackRefused(to))
		if refused {
			return refuse("%s refuses to credit %s, so the deposit would only be refunded", s.destination.name, to)
		}
		return err
	}
	blocked, err := s.destination.TokenFlag(ctx, s.head.Hash, token.PackIsBlacklisted(to))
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
