package client

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ownAuthorizationLife is how long a transaction of Send may wait for a block before the contract refuses it.
const ownAuthorizationLife = time.Hour

// Sent says which transaction carried a payment. It is in a block, but a reorg may still undo it.
type Sent struct {
	Tx common.Hash `json:"tx"`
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
	share, byAllowance := int64(1), false
	if order.Direction == protocol.Deposits {
		at, err := source.lookToSend(ctx)
		if err == nil {
			byAllowance, err = at.prefersAllowance(ctx, key.Address())
		}
		if err != nil {
			return Sent{}, err
		}
	}
	if byAllowance {
		share = wholeTurn // Two deposits at once would keep replacing each other's approval.
	}
	release, err := source.takeTurn(ctx, key.Address(), share)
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

// sendOnce sends the lookup's orders until one of their references is paid. next is called just after the lookup has found
// them unpaid, and returns an approval or the calldata of the payment. If the sender's history changes before the payment
// is included, the contract refuses it, and the next round checks the new history.
func (c *Client) sendOnce(ctx context.Context, payer Key, lookup *paymentLookup, next func(*view) (step, error)) (Sent, error) {
	source, admitted, isSpendable := c.source(lookup.orders[0].Direction), false, false
	var checked *view
	call := idempotentCall{
		done: func(at *view) (bool, error) { checked = at; return lookup.paidAt(ctx, at) },
		next: func(head ethrpc.Header) (step, error) {
			if !admitted {
				if err := c.preflight(ctx, checked, lookup.from, lookup.orders...); err != nil {
					return step{}, err
				}
				admitted = true
			}
			if !isSpendable {
				var err error
				if isSpendable, err = c.checkOwnAddress(ctx, checked, accountOf(payer), lookup); err != nil {
					return step{}, err
				}
			}
			payment, err := next(checked)
			if err != nil || payment.isApproval {
				return payment, err
			}
			status, err := checked.Status(ctx, head.Hash)
			if err != nil {
				return step{}, err
			}
			payment.To, payment.Value, payment.spareGas = source.contract, new(big.Int), splitGas(status.Limits(), lookup.orders)
			for _, order := range lookup.orders {
				payment.Value.Add(payment.Value, status.Fee(order.Amount))
			}
			return payment, nil
		},
	}
	for approved := false; ; {
		at, ours, err := source.transact(ctx, payer, call)
		if err != nil {
			return Sent{}, err
		}
		if lookup.whole != nil {
			c.saw(transfer.MinBlockOn(source.side, lookup.whole.Block))
		}
		if len(ours.hashes) > 0 {
			return lookup.result(ours.hashes)
		}
		approved = approved || ours.accepted
		if sent, settled, err := lookup.settle(ctx, at); settled {
			if approved && errors.Is(err, ErrRefused) {
				err = refusedAfterApproval(err)
			}
			return sent, err
		}
	}
}

// approval returns the next step towards letting the contract take exactly the amount needed, or the zero step if it already may.
func (l *view) approval(ctx context.Context, owner common.Address, needed protocol.Amount) (step, error) {
	head := l.head
	allowed, err := l.amount(ctx, l.Token, token.PackAllowance(owner, l.contract))
	if err != nil || allowed >= needed {
		return step{}, err
	}
	approve := token.PackApprove(l.contract, bigOf(uint64(needed)))
	if allowed > 0 { // A token such as USDT changes an allowance only to or from zero.
		_, err := l.RPC.Call(ctx, ethereum.CallMsg{From: owner, To: &l.Token, Data: approve}, head.Hash)
		if ethrpc.IsRevert(err) {
			approve = token.PackApprove(l.contract, new(big.Int))
		} else if err != nil {
			return step{}, err
		}
	}
	return step{Call: Call{To: l.Token, Data: approve}, isApproval: true}, nil
}

// prefersAllowance reports whether the dollar may refuse an account's signature. It may have no EIP-3009 at all. A token
// such as USDC asks an account's code about any signature, and an EIP-7702 delegate may reject its own key's.
func (l *view) prefersAllowance(ctx context.Context, account common.Address) (bool, error) {
	code, err := l.nodes.Code(ctx, account, l.head.Hash)
	if err != nil || len(code) > 0 {
		return true, err
	}
	signs, err := l.TokenHasEIP3009(ctx, l.head.Hash)
	return !signs, err
}

// wholeTurn is a batch's share of its sender's turn, where a single payment's is one.
const wholeTurn = 1 << 30

// takeTurn keeps a batch from overlapping with this client's other payments from the same account. Overlap is safe,
// but whichever lands second is refused for an outdated history, and wastes its gas.
func (l *endpoint) takeTurn(ctx context.Context, account common.Address, share int64) (release func(), _ error) {
	stored, _ := l.turns.LoadOrStore(account, semaphore.NewWeighted(wholeTurn))
	turn := stored.(*semaphore.Weighted)
	return func() { turn.Release(share) }, turn.Acquire(ctx, share)
}
