package sending

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// checkDollar refuses all deposits while the dollar's issuer has paused it, or has blacklisted the Escrow or one of some senders.
// It passes any view of Brindle.
func checkDollar(ctx context.Context, v *reading.View, senders ...common.Address) error {
	if v.Side != protocol.Ashgrove {
		return nil
	}
	accounts := append([]common.Address{v.Custodian}, senders...)
	questions := []bridge.Question{bridge.Word(v.Token, reading.Token.PackPaused())} // Not every token answers these.
	for _, account := range accounts {
		questions = append(questions, bridge.Word(v.Token, reading.Token.PackIsBlacklisted(account)))
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.Head.Hash, questions...)
	if err != nil {
		return v.Named(err)
	} else if reading.AmountOf(answers[0]) != 0 {
		return reading.Refuse("the dollar's issuer has paused it")
	}
	for i, account := range accounts {
		if reading.AmountOf(answers[1+i]) != 0 {
			return reading.Refuse("the dollar's issuer has blacklisted %s", account)
		}
	}
	return nil
}
