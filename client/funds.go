package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// funds is what a sender has on a ledger, and how the bridge can take it.
type funds struct {
	balance protocol.Amount
	allowed map[common.Address]protocol.Amount // for each of the ledger's spenders
	hasCode bool
	// isBlacklisted is read only of an issuer's token on Brindle.
	isBlacklisted bool
	// domain is the token's EIP-712 domain, or nil if a signature cannot move the token (EIP-3009).
	domain []byte
}

// prefersAllowance reports whether the dollar may refuse the sender's signature. A token such as USDC asks an account's
// code about any signature, and an EIP-7702 delegate may reject its own key's.
func (f funds) prefersAllowance() bool { return f.hasCode || f.domain == nil }

// spenders lists the contracts that may need a sender's allowance: the Vaults, or a mint that is not its own token.
func (l *endpoint) spenders() []common.Address {
	switch {
	case l.side == protocol.Ashgrove:
		return l.Ends()
	case l.Token != l.Custodian:
		return []common.Address{l.Custodian}
	}
	return nil
}

// spender returns the one that needs it now for a transfer, or zero.
func (l *endpoint) spender(state ledgerState) (none common.Address) {
	switch {
	case l.side == protocol.Ashgrove:
		return state.Contracts.Endpoint
	case l.MintsIssuersToken(l.side):
		return l.Custodian
	}
	return none
}

func (v *view) fundsOf(ctx context.Context, owner common.Address) (funds, error) {
	return v.funds.get(ctx, owner, func() (funds, error) {
		found, err := v.readFunds(ctx, []common.Address{owner})
		return found[owner], err
	})
}

func (v *view) readFunds(ctx context.Context, owners []common.Address) (map[common.Address]funds, error) {
	found := make(map[common.Address]funds, len(owners))
	return found, v.named(v.inquire(ctx, v.head.Hash, v.aboutFunds(owners, func(owner common.Address, f funds) { found[owner] = f })))
}

// fundsAhead is an inquiry after which fundsOf needs no request.
func (v *view) fundsAhead(ctx context.Context, owner common.Address) inquiry {
	return v.aboutFunds([]common.Address{owner}, func(_ common.Address, f funds) {
		_, _ = v.funds.get(ctx, owner, func() (funds, error) { return f, nil })
	})
}

func (v *view) aboutFunds(owners []common.Address, keep func(common.Address, funds)) inquiry {
	questions := []bridge.Question{
		bridge.Word(v.Token, token.PackAuthorizationState(common.Address{}, common.Hash{})), bridge.Word(v.Token, token.PackDOMAINSEPARATOR()),
	}
	for _, owner := range owners {
		questions = append(append(questions, bridge.Word(owner, nil)), v.aboutHolder(owner, v.spenders())...)
	}
	return inquiry{questions, func(answers [][]byte) error {
		if answers[0] == nil {
			answers[1] = nil
		}
		for i, owner := range owners {
			own := answers[2+i*(len(answers)-2)/len(owners):]
			if own[1] == nil {
				return fmt.Errorf("%s does not give balances; %w", v.Token, bridge.ErrOtherContract)
			}
			f := v.holderOf(own[1:], v.spenders())
			f.hasCode, f.domain = amountOf(own[0]) > 0, answers[1]
			keep(owner, f)
		}
		return nil
	}}
}

// aboutHolder asks the token for an account's balance first, and then for what else holderOf needs.
func (l *endpoint) aboutHolder(owner common.Address, spenders []common.Address) []bridge.Question {
	questions := []bridge.Question{bridge.Word(l.Token, token.PackBalanceOf(owner))}
	for _, spender := range spenders {
		questions = append(questions, bridge.Word(l.Token, token.PackAllowance(owner, spender)))
	}
	if l.MintsIssuersToken(l.side) {
		questions = append(questions, bridge.Word(l.Token, token.PackIsBlacklisted(owner)))
	}
	return questions
}

func (l *endpoint) holderOf(answers [][]byte, spenders []common.Address) funds {
	f := funds{balance: amountOf(answers[0]), allowed: map[common.Address]protocol.Amount{}}
	for i, spender := range spenders {
		f.allowed[spender] = amountOf(answers[1+i])
	}
	f.isBlacklisted = l.MintsIssuersToken(l.side) && amountOf(answers[1+len(spenders)]) != 0
	return f
}

// amountOf decodes a number of tokens. An unlimited allowance becomes the largest Amount.
func amountOf(word []byte) protocol.Amount {
	if value := new(big.Int).SetBytes(word); value.IsUint64() {
		return protocol.Amount(value.Uint64())
	}
	return math.MaxUint64
}

var errAwaitsApproval = errors.New("it waits for an approval that another payment of the account is sending")

// allowance shares one account's allowance among its concurrent payments. An approval replaces the one before it, so
// one payment at a time approves what all of them need.
type allowance struct {
	mu       sync.Mutex
	draws    []*draw // of the payments that are under way, in order of arrival
	approver *draw
}

// draw is one payment's part in an allowance.
type draw struct {
	*allowance
	owner     common.Address
	amount    protocol.Amount
	isGranted bool
	// hasPutOff means that it has put off its next approval once.
	hasPutOff bool
	leave     func()
}

// approval returns the next step towards letting the bridge take the amount, or the zero step if it already may.
func (d *draw) approval(ctx context.Context, at *view) (step, error) {
	state, err := at.state(ctx)
	spender := at.spender(state)
	if err != nil || spender == (common.Address{}) {
		return step{}, err
	}
	held, err := at.fundsOf(ctx, d.owner)
	if err != nil {
		return step{}, err
	}
	wanted, err := d.claim(at.endpoint, held.allowed[spender])
	if wanted == 0 {
		return step{}, err
	}
	return at.approval(ctx, d.owner, spender, held, bigOf(uint64(wanted)))
}

// approval returns the next step towards an allowance of some amount.
func (v *view) approval(ctx context.Context, owner, spender common.Address, held funds, amount *big.Int) (step, error) {
	approve := token.PackApprove(spender, amount)
	if held.allowed[spender] > 0 { // A token such as USDT changes an allowance only to or from zero.
		_, err := v.RPC.Call(ctx, ethereum.CallMsg{From: owner, To: &v.Token, Data: approve}, v.head.Hash)
		if ethrpc.IsRevert(err) {
			approve = token.PackApprove(spender, new(big.Int))
		} else if err != nil {
			return step{}, err
		}
	}
	return step{Call: Call{To: v.Token, Data: approve}, isApproval: true}, nil
}

// claim takes the payment's part of what is allowed, or else returns how much it must approve.
func (d *draw) claim(l *endpoint, allowed protocol.Amount) (protocol.Amount, error) {
	isNew := d.allowance == nil
	if isNew {
		d.allowance, d.leave = l.allowances.use(d.owner, func() *allowance { return new(allowance) })
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if isNew {
		d.draws = append(d.draws, d)
	}
	if d.approver == d {
		d.approver = nil
	}
	switch ahead, wanted := d.sums(); {
	case d.isGranted && allowed >= d.amount:
	case !d.isGranted && allowed >= ahead+d.amount:
		d.isGranted = true
	case d.approver == nil && !d.isGranted && !d.hasPutOff && slices.ContainsFunc(d.draws, func(other *draw) bool { return other.isGranted }):
		// The payments of the newest block count twice until their calls have ended, so the allowance may only seem short.
		d.hasPutOff = true
		return 0, errAwaitsApproval
	case d.approver == nil || d.isGranted: // One that may hold an earlier nonce must not wait for a later one.
		d.approver, d.hasPutOff = d, false
		return wanted, nil
	default:
		return 0, errAwaitsApproval
	}
	return 0, nil
}

// sums returns what is kept for the payments that came earlier, and what all payments want.
// Payments look at a block in any order, so a later one could otherwise take an earlier one's part at block after block.
func (d *draw) sums() (ahead, wanted protocol.Amount) {
	for _, other := range d.draws {
		if other == d {
			ahead = wanted
		}
		wanted += other.amount
	}
	return ahead, wanted
}

// end gives up the payment's part.
func (d *draw) end() {
	if d.allowance == nil {
		return
	}
	defer d.leave()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.draws = slices.DeleteFunc(d.draws, func(other *draw) bool { return other == d })
	if d.approver == d {
		d.approver = nil
	}
}
