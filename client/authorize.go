package client

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	depositType = crypto.Keccak256([]byte(
		"Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"))
	burnType = crypto.Keccak256([]byte(
		"Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"))
	receiveType = crypto.Keccak256([]byte(
		"ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"))
)

// stateLife is how long a block's state is counted on. Most nodes keep 128 states, and a long history is slow to read.
const stateLife = 10 * time.Second

// Authorization is an order signed by its sender. Anyone may submit it and pay its gas, and nobody can alter it.
type Authorization struct {
	Order
	From        common.Address `json:"from"`
	ValidBefore uint64         `json:"valid_before"` // Unix seconds
	// Batches is the running hash of the sender's batches, none of which had the reference. A later batch makes the
	// authorization void.
	Batches   common.Hash   `json:"batches"`
	Signature hexutil.Bytes `json:"signature"`
	// TokenSignature lets the Vault take a deposit (EIP-3009). Without it, the Vault uses the sender's allowance.
	TokenSignature hexutil.Bytes `json:"token_signature,omitempty"`
}

// Authorize checks an order against both ledgers and signs it, for Submit within validFor. It sends nothing.
// However often an order is signed, it is paid once. If it has been paid already, Authorize signs nothing, and
// Submit of its result returns the transaction that paid.
func (c *Client) Authorize(ctx context.Context, key Key, order Order, validFor time.Duration) (Authorization, error) {
	if err := order.validate(c.deployment); err != nil {
		return Authorization{}, err
	}
	lookup, account := c.lookUp(key.Address(), order), accountOf(key)
	at, err := c.findUnpaid(ctx, lookup)
	if err != nil {
		return Authorization{}, err
	} else if at == nil {
		return Authorization{Order: order, From: account.Account}, nil
	}

	a := newAuthorization(lookup, at.head, validFor)
	if err = c.preflight(ctx, at, account.Account, order); err == nil {
		_, err = c.checkOwnAddress(ctx, at, account, lookup)
	}
	if err == nil && order.Direction == protocol.Deposits {
		a.TokenSignature, err = c.tokenSignatureIfNeeded(ctx, at, account, a)
	}
	if err != nil {
		return Authorization{}, doubted(err, at.behind)
	}
	if a.Signature, err = account.sign(c.digest(a)); err != nil {
		return Authorization{}, fmt.Errorf("sign the order: %w", err)
	}
	return a, nil
}

// findUnpaid returns a view in which the lookup's order is unpaid, or nil if it has been paid as it says.
func (c *Client) findUnpaid(ctx context.Context, lookup *paymentLookup) (*view, error) {
	for isFirst := true; ; isFirst = false {
		began := time.Now()
		at, err := c.source(lookup.orders[0].Direction).lookAnyway(ctx)
		if err != nil {
			return nil, err
		}
		switch paid, err := lookup.paidAt(ctx, at); {
		case err != nil:
			return nil, err
		case paid:
			if _, settled, err := lookup.settle(ctx, at); settled {
				return nil, err
			}
		case !isFirst || time.Since(began) < stateLife: // A second look reads only the batches since the first.
			return at, nil
		}
	}
}

// tokenSignatureIfNeeded returns nil if the deposit is to be taken from the sender's allowance.
func (c *Client) tokenSignatureIfNeeded(ctx context.Context, l *view, account SmartAccount, a Authorization) ([]byte, error) {
	head := l.head
	if preferred, err := l.prefersAllowance(ctx, a.From); err != nil {
		return nil, err
	} else if !preferred {
		return c.signForToken(ctx, l, account, a)
	}
	allowed, err := l.amount(ctx, l.Token, token.PackAllowance(a.From, l.contract))
	if err != nil || allowed >= a.Amount {
		return nil, err
	}
	if signs, err := l.TokenHasEIP3009(ctx, head.Hash); err != nil {
		return nil, err
	} else if !signs {
		return nil, l.refuse("this dollar token cannot be moved by a signature (EIP-3009), so %s must first approve the Vault, %s, for %s; "+
			"or send the deposit from that account, which approves it", a.From, l.contract, a.Amount)
	}
	return c.signForToken(ctx, l, account, a)
}

// Submit is Send for an order that somebody else has signed. The payer pays for gas and any fee.
func (c *Client) Submit(ctx context.Context, payer Key, a Authorization) (Sent, error) {
	if err := a.validate(c.deployment); err != nil {
		return Sent{}, err
	}
	lookup := c.lookUp(a.From, a.Order)
	return c.sendOnce(ctx, payer, lookup, func(at *view) (step, error) {
		if lookup.history.Batches != a.Batches {
			return step{}, at.refuse("%w", ErrStaleAuthorization)
		}
		next := c.authorizedStep(a)
		next.isSponsored = true
		return next, nil
	})
}

// newAuthorization returns an unsigned authorization of an order that the lookup has just found unpaid.
func newAuthorization(lookup *paymentLookup, head ethrpc.Header, validFor time.Duration) Authorization {
	// The contract checks the block time, but that jumps to the present when a halted ledger resumes.
	validBefore := max(int64(head.Time), time.Now().Unix()) + int64(validFor/time.Second)
	return Authorization{Order: lookup.orders[0], From: lookup.from, ValidBefore: uint64(validBefore), Batches: lookup.history.Batches}
}

func (c *Client) authorizedStep(a Authorization) step {
	authorization := bindings.Authorization{Owner: a.From, ValidBefore: bigOf(a.ValidBefore), Batches: a.Batches, Signature: a.Signature}
	if a.Direction == protocol.Deposits {
		return step{Call: Call{Data: vault.PackDepositFor(a.asDeposit(), authorization, a.TokenSignature)}}
	}
	return step{Call: Call{Data: minter.PackBurnFor(a.asBurn(c.deployment), authorization)}}
}

// digest is the EIP-712 hash of an authorization. It is computed locally, so that a malicious node cannot trick the
// key into signing a different order.
func (c *Client) digest(a Authorization) common.Hash {
	amount, ref, validBefore := wordOf(uint64(a.Amount)), a.Ref().Bytes(), wordOf(a.ValidBefore)
	if a.Direction == protocol.Deposits {
		lifetime := wordOf(uint64(a.asDeposit().Lifetime))
		return c.ashgrove.TypedDigest(hashWords(depositType, a.From[:], a.To[:], amount, lifetime, ref, validBefore, a.Batches[:]))
	}
	return c.brindle.TypedDigest(hashWords(burnType, a.From[:], wordOf(c.ashgrove.ChainID), a.To[:], amount, ref, validBefore, a.Batches[:]))
}

// signForToken signs the EIP-3009 transfer of a deposit to the Vault. Its nonce ties it to that one authorization.
func (c *Client) signForToken(ctx context.Context, l *view, account SmartAccount, a Authorization) ([]byte, error) {
	domain, err := bridge.View(ctx, l.RPC, l.Token, l.head.Hash, token.PackDOMAINSEPARATOR(), token.UnpackDOMAINSEPARATOR)
	if err != nil {
		return nil, fmt.Errorf("read the dollar's EIP-712 domain: %w", err)
	}
	message := hashWords(receiveType, a.From[:], l.contract[:], wordOf(uint64(a.Amount)), nil, wordOf(a.ValidBefore), c.digest(a).Bytes())
	signature, err := account.sign(crypto.Keccak256Hash([]byte{0x19, 0x01}, domain[:], message[:]))
	if err != nil {
		return nil, fmt.Errorf("sign the token's transfer: %w", err)
	}
	return signature, nil
}

func wordOf(n uint64) []byte { return bigOf(n).Bytes() }

// hashWords is Solidity's keccak256(abi.encode(...)) for values of fixed size.
func hashWords(values ...[]byte) common.Hash {
	var words []byte
	for _, value := range values {
		words = append(words, common.LeftPadBytes(value, 32)...)
	}
	return crypto.Keccak256Hash(words)
}
