package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// checkDollar refuses all deposits while the dollar's issuer has paused it, or has blacklisted the Escrow or one of some senders.
// It passes any view of Brindle.
func (v *view) checkDollar(ctx context.Context, senders ...common.Address) error {
	if v.side != protocol.Ashgrove {
		return nil
	}
	accounts := append([]common.Address{v.Custodian}, senders...)
	questions := []bridge.Question{bridge.Word(v.Token, token.PackPaused())} // Not every token answers these.
	for _, account := range accounts {
		questions = append(questions, bridge.Word(v.Token, token.PackIsBlacklisted(account)))
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
	if err != nil {
		return v.named(err)
	} else if amountOf(answers[0]) != 0 {
		return refuse("the dollar's issuer has paused it")
	}
	for i, account := range accounts {
		if amountOf(answers[1+i]) != 0 {
			return refuse("the dollar's issuer has blacklisted %s", account)
		}
	}
	return nil
}
