package reading

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// Funds is what a sender has on a ledger, and how the bridge can take it.
type Funds struct {
	Balance protocol.Amount
	Allowed map[common.Address]protocol.Amount // for each of the ledger's spenders
	// HasCode is also true of an EIP-7702 account, and IsContract is not.
	HasCode, IsContract bool
	// IsBlacklisted is read only of an issuer's token on Brindle.
	IsBlacklisted bool
	// Domain is the token's EIP-712 domain, or nil if a signature cannot move the token (EIP-3009).
	Domain []byte
}

// PrefersAllowance reports whether the dollar may refuse the sender's signature. A token such as USDC asks an account's
// code about any signature, and an EIP-7702 delegate may reject its own key's.
func (f Funds) PrefersAllowance() bool { return f.HasCode || f.Domain == nil }

// Spenders lists the contracts that may need a sender's allowance: the Vaults, or a mint that is not its own token.
func (l *Ledger) Spenders() []common.Address {
	switch {
	case l.Side == protocol.Ashgrove:
		return l.Ends()
	case l.Token != l.Custodian:
		return []common.Address{l.Custodian}
	}
	return nil
}

// Spender returns the one that needs it now for a transfer, or zero.
func (l *Ledger) Spender(state LedgerState) (none common.Address) {
	switch {
	case l.Side == protocol.Ashgrove:
		return state.Contracts.Endpoint
	case l.MintsIssuersToken(l.Side):
		return l.Custodian
	}
	return none
}

// FundsOf reads an account's funds once.
func (v *View) FundsOf(ctx context.Context, owner common.Address) (Funds, error) {
	return v.funds.Get(ctx, owner, func() (Funds, error) {
		found, err := v.ReadFunds(ctx, []common.Address{owner})
		return found[owner], err
	})
}

// ReadFunds reads many accounts' funds, and does not keep them.
func (v *View) ReadFunds(ctx context.Context, owners []common.Address) (map[common.Address]Funds, error) {
	found := make(map[common.Address]Funds, len(owners))
	return found, v.Named(v.inquire(ctx, v.Head.Hash, v.aboutFunds(owners, func(owner common.Address, f Funds) { found[owner] = f })))
}

// FundsAhead is an inquiry after which FundsOf needs no request.
func (v *View) FundsAhead(ctx context.Context, owner common.Address) Inquiry {
	return v.aboutFunds([]common.Address{owner}, func(_ common.Address, f Funds) {
		_, _ = v.funds.Get(ctx, owner, func() (Funds, error) { return f, nil })
	})
}

func (v *View) aboutFunds(owners []common.Address, keep func(common.Address, Funds)) Inquiry {
	questions := []bridge.Question{
		bridge.Word(v.Token, Token.PackAuthorizationState(common.Address{}, common.Hash{})), bridge.Word(v.Token, Token.PackDOMAINSEPARATOR()),
	}
	for _, owner := range owners {
		questions = append(append(questions, bridge.Word(owner, nil)), v.AboutHolder(owner, v.Spenders())...)
	}
	return Inquiry{questions, func(answers [][]byte) error {
		if answers[0] == nil {
			answers[1] = nil
		}
		for i, owner := range owners {
			own := answers[2+i*(len(answers)-2)/len(owners):]
			if own[1] == nil {
				return fmt.Errorf("%s does not give balances; %w", v.Token, bridge.ErrOtherContract)
			}
			f := v.HolderOf(own[1:], v.Spenders())
			f.HasCode, f.Domain = AmountOf(own[0]) > 0, answers[1]
			f.IsContract = f.HasCode && int(AmountOf(own[0])) != len(types.DelegationPrefix)+common.AddressLength
			keep(owner, f)
		}
		return nil
	}}
}

// AboutHolder asks the token for an account's balance first, and then for what else HolderOf needs.
func (l *Ledger) AboutHolder(owner common.Address, spenders []common.Address) []bridge.Question {
	questions := []bridge.Question{bridge.Word(l.Token, Token.PackBalanceOf(owner))}
	for _, spender := range spenders {
		questions = append(questions, bridge.Word(l.Token, Token.PackAllowance(owner, spender)))
	}
	if l.MintsIssuersToken(l.Side) {
		questions = append(questions, bridge.Word(l.Token, Token.PackIsBlacklisted(owner)))
	}
	return questions
}

// HolderOf decodes the answers to AboutHolder.
func (l *Ledger) HolderOf(answers [][]byte, spenders []common.Address) Funds {
	f := Funds{Balance: AmountOf(answers[0]), Allowed: map[common.Address]protocol.Amount{}}
	for i, spender := range spenders {
		f.Allowed[spender] = AmountOf(answers[1+i])
	}
	f.IsBlacklisted = l.MintsIssuersToken(l.Side) && AmountOf(answers[1+len(spenders)]) != 0
	return f
}

// DollarStop says how the dollar's issuer stops some senders' deposits, or is empty if it does not. Any other inquiries share its request.
func (v *View) DollarStop(ctx context.Context, senders []common.Address, others ...Inquiry) (stop string, _ error) {
	questions, stops := []bridge.Question{bridge.Word(v.Token, Token.PackPaused())}, []string{"has paused it"} // Not every token answers these.
	for _, party := range append([]common.Address{v.Custodian}, senders...) {
		questions, stops = append(questions, bridge.Word(v.Token, Token.PackIsBlacklisted(party))), append(stops, "has blacklisted "+party.Hex())
	}
	err := v.inquire(ctx, v.Head.Hash, append(others, Inquiry{questions, func(answers [][]byte) error {
		if i := slices.IndexFunc(answers, func(answer []byte) bool { return AmountOf(answer) != 0 }); i >= 0 {
			stop = "the dollar's issuer " + stops[i]
		}
		return nil
	}})...)
	return stop, v.Named(err)
}
