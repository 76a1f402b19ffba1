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

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// stateLife is how long a block's state is counted on. Most nodes keep 128 states, and many batches of version 1 are slow to read.
const stateLife = 10 * time.Second

// Authorization is an order signed by its sender. Anyone may submit it and pay its gas, unless it names a Submitter. Nobody can alter it.
type Authorization struct {
	Order
	Form Form `json:"form,omitempty"`
	// LastChain is the chain ID of the ledger that Onward names, and FillBy the last time at which a fast deposit is filled, in Unix seconds.
	LastChain   uint64         `json:"last_chain_id,omitempty"`
	FillBy      uint64         `json:"fill_by,omitempty"`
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
	if err := order.validateIn(c.Network, c.Route); err != nil {
		return Authorization{}, err
	} else if order.IsRow {
		return Authorization{}, errSignedRow
	}
	p, account := &payment{from: key.Address(), orders: []Order{order.asSent()}}, accountOf(key)
	a := c.unsigned(p)
	at, err := c.findUnpaid(ctx, p)
	if err != nil {
		return Authorization{}, err
	} else if at == nil {
		return a, nil
	}

	state, _ := at.State(ctx) // findUnpaid has read it.
	a = a.validAt(at, state, p, validFor)
	if a.Batches = marked(state, a.Batches); account.isKey() && account.SignDigest == nil && a.suitsPacking() {
		features, err := at.Features(ctx)
		if err != nil {
			return Authorization{}, err
		} else if features.Has(bridge.OrderFees) {
			a.Form = Packed
		}
	}
	if err = c.preflight(ctx, at, p); err == nil {
		err = a.checkForm(ctx, at)
	}
	if err == nil {
		_, err = c.checkOwnAddress(ctx, at, account, a.From, order)
	}
	if spender := a.spender(at, state); err == nil && spender != (common.Address{}) {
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
	case err != nil || (isBurn || held.PrefersAllowance()) && held.Allowed[spender] >= a.taken():
		return nil, err
	case isBurn:
		return nil, refuseAt(at, "%s must first approve the mint, %s, for %s; or send the burn from that account, which approves it", a.From, spender, a.taken())
	case held.Domain == nil:
		return nil, refuseAt(at, "this dollar token cannot be moved by a signature (EIP-3009), so %s must first approve the Vault, %s, for %s; "+
			"or send the deposit from that account, which approves it", a.From, spender, a.taken())
	}
	return c.signForToken(held.Domain, account, a)
}

// Submit is Send for an order that somebody else has signed. The payer pays for gas and any fee.
func (c *Client) Submit(ctx context.Context, payer reading.Key, a Authorization) (Sent, error) {
	if err := a.validateIn(c.Network, c.Route); err != nil {
		return Sent{}, err
	}
	return c.sendOnce(ctx, payer, &payment{from: a.From, orders: []Order{a.Order}, isSigned: true}, func(at *reading.View, state reading.LedgerState) (step, error) {
		if a.Form == Packed {
			return (&submission{client: c, payer: payer, orders: []*submitted{c.newSubmitted(a, false)}}).alone(ctx, at)
		}
		next := c.authorizedStep(a)
		next.isSponsored = true
		return next, cmp.Or(a.checkBridge(at, state), a.checkForm(ctx, at), a.checkSubmitter(payer), c.checkOwnOrder(payer, a, state))
	})
}

// spender returns the contract that needs the sender's allowance, or zero. The mint of version 1's token needs one for a fee alone.
func (a Authorization) spender(at *reading.View, state reading.LedgerState) common.Address {
	if a.Fee != 0 && at.Side == protocol.Brindle && at.Token != at.Custodian {
		return at.Custodian
	}
	return at.Spender(state)
}

// checkForm refuses a form that the end in service does not take.
func (a Authorization) checkForm(ctx context.Context, at *reading.View) error {
	if a.Form == Plain {
		return nil
	}
	features, err := at.Features(ctx)
	if err == nil && !features.Has(bridge.OrderFees) {
		return refuseAt(at, "%w", features.Need(bridge.OrderFees))
	}
	return err
}

func (a Authorization) checkSubmitter(payer reading.Key) error {
	if a.Submitter != (common.Address{}) && a.Submitter != payer.Address() {
		return reading.Refuse("only %s may submit the order, and this is %s", a.Submitter, payer.Address())
	}
	return nil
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

// unsigned returns the authorization of a payment's one order, without what depends on the ledger. It has the first form unless the order needs another.
func (c *Client) unsigned(p *payment) Authorization {
	a := Authorization{Order: p.orders[0], From: p.from, LastChain: c.lastChain(p.orders[0]), FillBy: p.orders[0].offer().FillBy}
	if a.feature() != "" {
		a.Form = Full
	}
	return a
}

// validAt binds an authorization to the ledger as a view shows it, in which the payment's reference is unused.
func (a Authorization) validAt(at *reading.View, state reading.LedgerState, p *payment, validFor time.Duration) Authorization {
	// The contract checks the block time, but that jumps to the present when a halted ledger resumes.
	a.ValidBefore = uint64(max(int64(at.Head.Time), time.Now().Unix()) + int64(validFor/time.Second))
	a.Bridge, a.Batches = state.Contracts.Endpoint, reading.OldBatchesOf(p.found)
	return a
}
