package sending

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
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

// stateLife is how long a block's state is counted on. Most nodes keep 128 states, and many batches of version 1 are slow to read.
const stateLife = 10 * time.Second

// Authorization is an order signed by its sender. Anyone may submit it and pay its gas, and nobody can alter it.
type Authorization struct {
	Order
	From        common.Address `json:"from"`
	ValidBefore uint64         `json:"valid_before"` // Unix seconds
	// Bridge is the Vault or the Minter that it is signed for. A move of the bridge makes it void.
	Bridge common.Address `json:"bridge,omitzero"`
	// Batches is the hash of the sender's batches of version 1, none of which had the reference, XORed with the block of the
	// ledger's last repair. It is usually zero. A repair makes the authorization void.
	Batches   common.Hash   `json:"batches"`
	Signature hexutil.Bytes `json:"signature"`
	// TokenSignature lets the Vault take a deposit (EIP-3009). Without it, the Vault uses the sender's allowance.
	TokenSignature hexutil.Bytes `json:"token_signature,omitempty"`
}

// Authorize checks an order against both ledgers and signs it, for Submit within validFor. It sends nothing.
// However often an order is signed, it is paid once. If it has been paid already, Authorize signs nothing, and
// Submit of its result returns the transaction that paid.
func (c *Client) Authorize(ctx context.Context, key reading.Key, order Order, validFor time.Duration) (Authorization, error) {
	if err := order.validate(c.Deployment); err != nil {
		return Authorization{}, err
	}
	p, account := &payment{from: key.Address(), orders: []Order{order}}, accountOf(key)
	at, err := c.findUnpaid(ctx, p)
	if err != nil {
		return Authorization{}, err
	} else if at == nil {
		return Authorization{Order: order, From: account.Account}, nil
	}

	state, _ := at.State(ctx) // findUnpaid has read it.
	a := newAuthorization(p, at.Head, state, validFor)
	a.Batches = marked(state, a.Batches)
	if err = c.preflight(ctx, at, p); err == nil {
		_, err = c.checkOwnAddress(ctx, at, account, a.From, order)
	}
	if spender := at.Spender(state); err == nil && spender != (common.Address{}) {
		a.TokenSignature, err = c.tokenSignatureIfNeeded(ctx, at, spender, account, a)
	}
	if err != nil {
		return Authorization{}, reading.Doubted(err, at.Behind)
	}
	if a.Signature, err = account.sign(c.digest(a)); err != nil {
		return Authorization{}, fmt.Errorf("sign the order: %w", err)
	}
	return a, nil
}

// findUnpaid returns a view in which a payment's reference is unused, or nil if it has been paid as ordered.
func (c *Client) findUnpaid(ctx context.Context, p *payment) (*reading.View, error) {
	for isFirst := true; ; isFirst = false {
		began := time.Now()
		at, err := c.Source(p.orders[0].Direction).LookAnyway(ctx)
		if err != nil {
			return nil, err
		}
		switch isUsed, err := p.isUsed(ctx, at); {
		case err != nil:
			return nil, err
		case isUsed:
			if _, err := c.resultOf(ctx, p, at, nil); !errors.Is(err, reading.ErrNotFinal) {
				return nil, err
			} else if !service.Sleep(ctx, reading.RecheckEvery) {
				return nil, fmt.Errorf("%w: %w", err, ctx.Err())
			}
		case !isFirst || time.Since(began) < stateLife:
			return at, nil
		}
	}
}

// tokenSignatureIfNeeded returns nil if the amount is to be taken from the sender's allowance.
func (c *Client) tokenSignatureIfNeeded(ctx context.Context, at *reading.View, spender common.Address, account SmartAccount, a Authorization) ([]byte, error) {
	held, err := at.FundsOf(ctx, a.From)
	switch isBurn := a.Direction == protocol.Payouts; {
	case err != nil || (isBurn || held.PrefersAllowance()) && held.Allowed[spender] >= a.Amount:
		return nil, err
	case isBurn:
		return nil, refuseAt(at, "%s must first approve the mint, %s, for %s; or send the burn from that account, which approves it", a.From, spender, a.Amount)
	case held.Domain == nil:
		return nil, refuseAt(at, "this dollar token cannot be moved by a signature (EIP-3009), so %s must first approve the Vault, %s, for %s; "+
			"or send the deposit from that account, which approves it", a.From, spender, a.Amount)
	}
	return c.signForToken(held.Domain, account, a)
}

// Submit is Send for an order that somebody else has signed. The payer pays for gas and any fee.
func (c *Client) Submit(ctx context.Context, payer reading.Key, a Authorization) (Sent, error) {
	if err := a.validate(c.Deployment); err != nil {
		return Sent{}, err
	}
	return c.sendOnce(ctx, payer, &payment{from: a.From, orders: []Order{a.Order}, isSigned: true}, func(at *reading.View, state reading.LedgerState) (step, error) {
		next := c.authorizedStep(a)
		next.isSponsored = true
		return next, cmp.Or(a.checkBridge(at, state), c.checkOwnOrder(payer, a, state))
	})
}

// checkOwnOrder refuses an order in the payer's name that the payer has not signed for this bridge.
//
// SECURITY: the contracts check no signature if the caller is the sender, so a stranger's order would spend the payer's own money.
func (c *Client) checkOwnOrder(payer reading.Key, a Authorization, state reading.LedgerState) error {
	a.Bridge = state.Contracts.Endpoint // The contract would verify it so, whatever the order names.
	if a.From == payer.Address() && !a.IsSignedByKey(c.Deployment) {
		return reading.Refuse("the order would spend the money of %s, which is submitting it, and that account's key has not signed it for this bridge", a.From)
	}
	return nil
}

// checkBridge refuses an authorization for an end that has handed over, which the contract would only call a bad signature,
// and one from before a repair. Only the contract checks the repair of a sender who names batches of version 1.
func (a Authorization) checkBridge(at *reading.View, state reading.LedgerState) error {
	isOfVersion1 := a.Bridge == common.Address{} && at.Version1 != common.Address{} // Its authorizations named no end.
	if isOfVersion1 || a.Bridge != state.Contracts.Endpoint && slices.Contains(at.Earlier, a.Bridge) {
		return refuseAt(at, "%w", reading.ErrStaleAuthorization)
	}
	if !a.namesOldBatches() && a.Batches != state.RepairMark {
		return refuseAt(at, "%w", reading.ErrStaleAuthorization)
	}
	return nil
}

// namesOldBatches reports whether Batches has more than a block's number.
func (a Authorization) namesOldBatches() bool { return !a.Batches.Big().IsUint64() }

// marked returns the batches that a signed order or a linked batch names, given the sender's batches of version 1.
func marked(s reading.LedgerState, oldBatches common.Hash) (named common.Hash) {
	subtle.XORBytes(named[:], oldBatches[:], s.RepairMark[:])
	return named
}

// newAuthorization returns an unsigned authorization of an order whose reference has just been found unused.
func newAuthorization(p *payment, head ethrpc.Header, state reading.LedgerState, validFor time.Duration) Authorization {
	// The contract checks the block time, but that jumps to the present when a halted ledger resumes.
	validBefore := max(int64(head.Time), time.Now().Unix()) + int64(validFor/time.Second)
	return Authorization{
		Order: p.orders[0], From: p.from, ValidBefore: uint64(validBefore), Bridge: state.Contracts.Endpoint, Batches: reading.OldBatchesOf(p.found),
	}
}

func (c *Client) authorizedStep(a Authorization) step {
	authorization := bindings.Authorization{Owner: a.From, ValidBefore: reading.BigOf(a.ValidBefore), Batches: a.Batches, Signature: a.Signature}
	var next step
	if ReferenceOf(a.Order).IsNumbered() {
		next.spareGas = gasPerRun
	}
	if a.Direction == protocol.Deposits {
		next.Data = bridge.Endpoint.PackDepositFor(a.asDeposit(), authorization, a.TokenSignature)
	} else {
		next.Data = bridge.Minter.PackBurnFor(a.asBurn(c.Deployment), authorization)
	}
	return next
}

func (c *Client) digest(a Authorization) common.Hash { return a.Digest(c.Deployment) }

// Digest is the EIP-712 hash of an authorization. It is computed locally, so that a malicious node cannot trick the
// key into signing a different order.
func (a Authorization) Digest(d protocol.Deployment) common.Hash {
	amount, ref, validBefore := wordOf(uint64(a.Amount)), a.Ref().Bytes(), wordOf(a.ValidBefore)
	if a.Direction == protocol.Deposits {
		lifetime := wordOf(uint64(a.asDeposit().Lifetime))
		return d.Ashgrove.TypedDigest(a.Bridge, hashWords(depositType, a.From[:], a.To[:], amount, lifetime, ref, validBefore, a.Batches[:]))
	}
	return d.Brindle.TypedDigest(a.Bridge, hashWords(burnType, a.From[:], wordOf(d.Ashgrove.ChainID), a.To[:], amount, ref, validBefore, a.Batches[:]))
}

// signForToken signs the EIP-3009 transfer of a deposit to the Escrow. Its nonce ties it to that one authorization.
func (c *Client) signForToken(domain []byte, account SmartAccount, a Authorization) ([]byte, error) {
	message := hashWords(receiveType, a.From[:], c.Ledgers[protocol.Ashgrove].Custodian[:], wordOf(uint64(a.Amount)), nil, wordOf(a.ValidBefore), c.digest(a).Bytes())
	signature, err := account.sign(crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, message[:]))
	if err != nil {
		return nil, fmt.Errorf("sign the token's transfer: %w", err)
	}
	return signature, nil
}

func wordOf(n uint64) []byte { return reading.BigOf(n).Bytes() }

// hashWords is Solidity's keccak256(abi.encode(...)) for values of fixed size.
func hashWords(values ...[]byte) common.Hash {
	var words []byte
	for _, value := range values {
		words = append(words, common.LeftPadBytes(value, 32)...)
	}
	return crypto.Keccak256Hash(words)
}
