package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// ownAuthorizationLife is how long a signature that Send makes for itself stays good.
const ownAuthorizationLife = time.Hour

var (
	burnType = crypto.Keccak256([]byte(
		"Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore)"))
	receiveType = crypto.Keccak256([]byte(
		"ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"))
)

// Sent says which transaction carried a payment. It is in a block, but a reorg may yet undo it.
type Sent struct {
	Tx common.Hash `json:"tx"`
	// Repeat means that an earlier call, or somebody else's, had paid it. This call moved no money.
	Repeat bool `json:"repeat"`
}

// Authorization is an order signed by its sender. Anyone may submit it and pay its gas, and nobody can alter it.
type Authorization struct {
	Order
	From        common.Address     `json:"from"`
	ValidBefore uint64             `json:"valid_before"` // Unix seconds
	Signature   protocol.Signature `json:"signature"`
}

// Pay sends an order and waits for its end, sending it again if a reorg undoes it.
// It is always safe to call again with the same order.
func (c *Client) Pay(ctx context.Context, key Key, order Order, options WaitOptions) (Transfer, error) {
	for again := false; ; again = true {
		sent, err := c.Send(ctx, key, order)
		if again && errors.Is(err, ErrRefused) {
			err = refusedAgain(err)
		}
		if err != nil {
			return Transfer{}, err
		}
		transfers, err := (&waiter{WaitOptions: options, client: c, tx: sent.Tx, included: true}).run(ctx)
		ours := slices.IndexFunc(transfers, func(t Transfer) bool { return t.Sender == key.Address() && t.Ref == order.Ref() })
		switch {
		case errors.Is(err, ErrReorged) || errors.Is(err, ErrUnknown) || (err == nil && ours < 0):
			service.Sleep(ctx, pollEvery) // A reorg dropped the transaction, or made it fail.
			continue
		case ours < 0:
			return Transfer{}, err
		}
		return transfers[ours], err
	}
}

// Send returns once the order is in a block. It is always safe to call again with the same order: if that has
// been paid, it returns the transaction that paid it. The key pays for gas, and needs to approve nothing.
func (c *Client) Send(ctx context.Context, key Key, order Order) (Sent, error) {
	if err := order.validate(c.deployment); err != nil {
		return Sent{}, err
	}
	authorization, refusal := c.Authorize(ctx, key, order, ownAuthorizationLife)
	if refusal == nil {
		return c.Submit(ctx, key, authorization)
	}
	// What was paid stays paid, though the bridge has paused since or the payment itself emptied the account.
	head, err := c.source(order.Direction).head(ctx)
	if err != nil {
		return Sent{}, err
	}
	paid, err := c.isPaid(ctx, head, key.Address(), order)
	if err != nil {
		return Sent{}, err
	}
	if !paid {
		return Sent{}, refusal
	}
	return c.findPayment(ctx, head, key.Address(), order, nil)
}

// Authorize checks an order against both ledgers and signs it, for Submit within validFor. It sends nothing.
// However often an order is signed, it is carried out once.
func (c *Client) Authorize(ctx context.Context, key Key, order Order, validFor time.Duration) (Authorization, error) {
	if err := order.validate(c.deployment); err != nil {
		return Authorization{}, err
	}
	if err := c.admit(ctx, key.Address(), order); err != nil {
		return Authorization{}, err
	}
	head, err := c.source(order.Direction).head(ctx)
	if err != nil {
		return Authorization{}, err
	}
	// The ledger's clock decides, but a ledger that has been halted will jump to the present.
	now := max(int64(head.Time), time.Now().Unix())
	a := Authorization{Order: order, From: key.Address(), ValidBefore: uint64(now + int64(validFor/time.Second))}
	digest, err := c.digest(ctx, head, a)
	if err != nil {
		return Authorization{}, fmt.Errorf("work out what to sign: %w", err)
	}
	signature, err := key.Sign(digest)
	if err != nil {
		return Authorization{}, fmt.Errorf("sign the order: %w", err)
	}
	a.Signature = protocol.NewSignature(signature)
	return a, nil
}

// Submit is Send for an order that somebody else has signed. The payer gives the gas and any fee.
func (c *Client) Submit(ctx context.Context, payer Key, a Authorization) (Sent, error) {
	if err := a.validate(c.deployment); err != nil {
		return Sent{}, err
	}
	source, validBefore, signature := c.source(a.Direction), bigOf(a.ValidBefore), a.Signature
	data := minter.PackBurnFor(a.From, a.asBurn(c.deployment), validBefore, signature[:])
	if a.Direction == protocol.Deposits {
		data = vault.PackDepositFor(a.From, a.asDeposit(), validBefore, signature[64], [32]byte(signature[:32]), [32]byte(signature[32:64]))
	}
	head, ours, err := source.transact(ctx, payer, errand{
		to: source.contract, data: data, transfers: 1,
		done: func(head chain.Header) (bool, error) { return c.isPaid(ctx, head, a.From, a.Order) },
	})
	if err != nil {
		return Sent{}, err
	}
	return c.findPayment(ctx, head, a.From, a.Order, ours)
}

// isPaid asks the very state that makes the ledger refuse a second payment.
func (c *Client) isPaid(ctx context.Context, head chain.Header, from common.Address, order Order) (bool, error) {
	source := c.source(order.Direction)
	return source.flag(ctx, source.contract, head, chain.Endpoint.PackAuthorizationUsed(from, order.Ref()))
}

// findPayment finds the transaction of an order that isPaid. ours are the transactions that this call sent.
func (c *Client) findPayment(ctx context.Context, head chain.Header, from common.Address, order Order, ours []common.Hash) (Sent, error) {
	source := c.source(order.Direction)
	entry, tx, err := source.findOrder(ctx, from, order.Ref(), source.DeployedAt, head.Number)
	switch {
	case err != nil:
		return Sent{}, fmt.Errorf("%s shows the reference %q as used, but its transaction was not found: %w", source.name, order.Reference, err)
	case entry.Recipient != order.To || entry.Amount != order.Amount:
		return Sent{}, refuse("the reference %q has already paid %s to %s, in transaction %s; a new payment needs a new one",
			order.Reference, entry.Amount, entry.Recipient, tx)
	}
	return Sent{Tx: tx, Repeat: !slices.Contains(ours, tx)}, nil
}

// digest is the EIP-712 hash that an authorization signs. It is worked out here, but for the contract's domain,
// so that a node cannot slip another order under the key.
func (c *Client) digest(ctx context.Context, head chain.Header, a Authorization) (common.Hash, error) {
	from, amount, validBefore := a.From[:], bigOf(uint64(a.Amount)).Bytes(), bigOf(a.ValidBefore).Bytes()
	if a.Direction == protocol.Payouts {
		message := hashWords(burnType, from, bigOf(c.ashgrove.ChainID).Bytes(), a.To[:], amount, a.Ref().Bytes(), validBefore)
		return c.brindle.TypedDigest(message), nil
	}
	domain, err := chain.View(ctx, c.ashgrove.nodes, c.ashgrove.Token, head.Hash, token.PackDOMAINSEPARATOR(), token.UnpackDOMAINSEPARATOR)
	message := hashWords(receiveType, from, c.ashgrove.contract[:], amount, nil, validBefore, authorizationNonce(a.Order).Bytes())
	return crypto.Keccak256Hash([]byte{0x19, 0x01}, domain[:], message[:]), err
}

// authorizationNonce is the Vault's function of that name.
func authorizationNonce(order Order) common.Hash {
	return hashWords(order.To[:], bigOf(uint64(order.asDeposit().Lifetime)).Bytes(), order.Ref().Bytes())
}

// hashWords is Solidity's keccak256(abi.encode(...)) for values of fixed size.
func hashWords(values ...[]byte) common.Hash {
	var words []byte
	for _, value := range values {
		words = append(words, common.LeftPadBytes(value, 32)...)
	}
	return crypto.Keccak256Hash(words)
}
