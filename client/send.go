package client

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ownAuthorizationLife is how long a transaction of Send may wait for a block before the contract refuses it.
const ownAuthorizationLife = time.Hour

// Sent says which transaction carried a payment. It is in a block, but a reorg may still undo it.
type Sent struct {
	Tx common.Hash `json:"tx"`
	// MinBlock is the payment's block. Pass it to the API or to another client, for an answer that includes the payment.
	MinBlock transfer.MinBlock `json:"min_block"`
	// Repeat means that the order had already been paid, so this call moved no money.
	Repeat bool `json:"repeat"`
	// OtherBridge is set if a predecessor or a successor of this bridge carried the payment, and is its address on the source.
	OtherBridge common.Address `json:"other_bridge,omitzero"`
}

// Traceable returns nil if this client's Status and Wait can follow the payment, and otherwise an ErrRefused that says why not.
func (s Sent) Traceable() error {
	if s.OtherBridge == (common.Address{}) {
		return nil
	}
	return refuse("the reference has been paid in transaction %s, through the bridge at %s; follow it with that bridge's deployment file",
		s.Tx, s.OtherBridge)
}

// Pay sends an order and waits until the transfer has ended. It resends the order if a reorg drops it.
// It is safe to call again with the same order.
func (c *Client) Pay(ctx context.Context, key Key, order Order, options WaitOptions) (transfer.Transfer, error) {
	for again := false; ; again = true {
		sent, err := c.send(ctx, key, order, true)
		if err == nil {
			err = sent.Traceable()
		}
		if again && errors.Is(err, ErrRefused) {
			err = refusedAgain(err)
		}
		if err != nil {
			return transfer.Transfer{}, err
		}
		isOurs := func(t transfer.Transfer) bool { return order.SentAs(t, key.Address(), sent.Tx) }
		transfers, err := c.follow(ctx, sent.Tx, isOurs, options)
		ours := slices.IndexFunc(transfers, isOurs)
		switch {
		case errors.Is(err, errResend):
			sleep(ctx, pollEvery)
			continue
		case ours < 0:
			return transfer.Transfer{}, err
		}
		return transfers[ours], err
	}
}

// Send returns once the order is in a block. It is safe to call again with the same order: if the order has been paid,
// in any way, Send returns the transaction that paid it. The key pays for gas. An ordinary account needs no approval if
// the dollar has EIP-3009. Otherwise Send first approves a deposit's amount, if the Vault's allowance is less.
func (c *Client) Send(ctx context.Context, key Key, order Order) (Sent, error) {
	return c.send(ctx, key, order, false)
}

func (c *Client) send(ctx context.Context, key Key, order Order, willWait bool) (Sent, error) {
	if err := order.validate(c.deployment); err != nil {
		return Sent{}, err
	}
	source, lookup := c.source(order.Direction), c.lookUp(key.Address(), order)
	lookup.willWait = willWait
	release, byAllowance, err := source.turnToSend(ctx, key.Address(), order.Direction)
	if err != nil {
		return Sent{}, err
	}
	defer release()

	return c.sendOnce(ctx, key, lookup, func(at *view) (step, error) {
		a := newAuthorization(lookup, at.head, ownAuthorizationLife) // The owner is the caller, so it needs no signature.
		if order.Direction == protocol.Payouts {
			return c.authorizedStep(a), nil
		}
		if !byAllowance {
			a.TokenSignature, err = c.signForToken(ctx, at, accountOf(key), a)
			return c.authorizedStep(a), err
		}
		if approval, err := at.approval(ctx, a.From, order.Amount); approval.isApproval || err != nil {
			return approval, err
		}
		return c.authorizedStep(a), nil
	})
}

// turnToSend takes the turn for a single payment, and says whether that is a deposit from an allowance.
func (l *endpoint) turnToSend(ctx context.Context, account common.Address, direction protocol.Direction) (release func(), byAllowance bool, err error) {
	if release, err = l.takeTurn(ctx, account, 1); err != nil || direction != protocol.Deposits {
		return release, false, err
	}
	at, err := l.lookAnyway(ctx)
	if err == nil {
		byAllowance, err = at.prefersAllowance(ctx, account)
	}
	if err == nil && !byAllowance {
		return release, false, nil
	}
	if release(); err == nil {
		release, err = l.takeTurn(ctx, account, wholeTurn) // Two deposits at once would keep replacing each other's approval.
	}
	return release, true, err
}

// sendOnce sends the lookup's orders until one of their references is paid. next is called just after the lookup has found
// them unpaid, and returns an approval or the calldata of the payment. If the sender's history changes before the payment
// is included, the contract refuses it, and the next round checks the new history.
func (c *Client) sendOnce(ctx context.Context, payer Key, lookup *paymentLookup, next func(*view) (step, error)) (Sent, error) {
	source, admitted, isSpendable := c.source(lookup.orders[0].Direction), false, false
	call := idempotentCall{
		done: func(at *view) (bool, error) { return lookup.paidAt(ctx, at) },
		next: func(at *view) (_ step, err error) {
			if !admitted {
				if err = c.preflight(ctx, at, lookup.from, lookup.orders...); err != nil {
					return step{}, err
				}
				admitted = true
			}
			if !isSpendable {
				if isSpendable, err = c.checkOwnAddress(ctx, at, accountOf(payer), lookup); err != nil {
					return step{}, err
				}
			}
			payment, err := next(at)
			if err != nil || payment.isApproval {
				return payment, err
			}
			return at.withFees(ctx, payment, lookup.orders)
		},
	}
	for approved := false; ; {
		at, ours, err := c.ensure(ctx, source, payer, call)
		approved = approved || ours.isApproved
		sent, settled := Sent{}, true
		if err == nil && len(ours.hashes) > 0 {
			sent, err = lookup.result(at, ours.hashes)
		} else if err == nil {
			sent, settled, err = lookup.settle(ctx, at)
		}
		switch {
		case !settled:
			continue
		case approved && errors.Is(err, ErrRefused):
			err = refusedAfterApproval(err)
		case err == nil && !at.isAlone:
			c.saw(sent.MinBlock)
		}
		return sent, err
	}
}

// withFees addresses a payment to the contract, with the fees of its orders.
func (v *view) withFees(ctx context.Context, payment step, orders []Order) (step, error) {
	status, _, err := v.state(ctx)
	if err != nil {
		return step{}, err
	}
	payment.To, payment.Value, payment.spareGas = v.contract, new(big.Int), splitGas(status.Limits(), orders)
	for _, order := range orders {
		payment.Value.Add(payment.Value, status.Fee(order.Amount))
	}
	return payment, nil
}

// approval returns the next step towards letting the contract take exactly the amount needed, or the zero step if it already may.
func (v *view) approval(ctx context.Context, owner common.Address, needed protocol.Amount) (step, error) {
	head := v.head
	allowed, err := v.amount(ctx, v.Token, token.PackAllowance(owner, v.contract))
	if err != nil || allowed >= needed {
		return step{}, err
	}
	approve := token.PackApprove(v.contract, bigOf(uint64(needed)))
	if allowed > 0 { // A token such as USDT changes an allowance only to or from zero.
		_, err := v.RPC.Call(ctx, ethereum.CallMsg{From: owner, To: &v.Token, Data: approve}, head.Hash)
		if ethrpc.IsRevert(err) {
			approve = token.PackApprove(v.contract, new(big.Int))
		} else if err != nil {
			return step{}, err
		}
	}
	return step{Call: Call{To: v.Token, Data: approve}, isApproval: true}, nil
}

// prefersAllowance reports whether the dollar may refuse an account's signature. It may have no EIP-3009 at all. A token
// such as USDC asks an account's code about any signature, and an EIP-7702 delegate may reject its own key's.
func (v *view) prefersAllowance(ctx context.Context, account common.Address) (bool, error) {
	code, err := v.nodes.Code(ctx, account, v.head.Hash)
	if err != nil || len(code) > 0 {
		return true, err
	}
	signs, err := v.TokenHasEIP3009(ctx, v.head.Hash)
	return !signs, err
}
