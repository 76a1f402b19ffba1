package client

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
)

// standing is all that burnSigned reads about a sender.
type standing struct {
	funds                // without hasCode and domain
	highest, used uint64 // as in IMint.Window
}

// isUnused needs no other look-up, because cancelling a number also uses it in the window.
func (s standing) isUnused(number uint64) bool {
	return number > s.highest || s.highest-number < windowSize && s.used>>(s.highest-number)&1 == 0
}

// readStandings sets the standing of each compact order. The backed token keeps a window and a balance in one slot, so this costs
// a node one read of its disk for a sender, where a look-up and readFunds cost four.
func (v *view) readStandings(ctx context.Context, orders []*submitted) error {
	var questions []bridge.Question
	var spenders []common.Address
	if v.MintsIssuersToken(v.side) {
		spenders = v.spenders()
	}
	first := map[common.Address]int{}
	for _, o := range orders {
		if _, isAsked := first[o.From]; isAsked || o.compact == nil {
			continue
		}
		first[o.From] = len(questions)
		questions = append(append(questions, v.aboutWindow(o.From)), v.aboutHolder(o.From, spenders)...)
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
	if err != nil {
		return v.named(err)
	}
	for _, o := range orders {
		if o.compact == nil {
			continue
		}
		own := answers[first[o.From]:]
		if own[0] == nil || own[1] == nil {
			return fmt.Errorf("%s does not give windows and balances; %w", v.Custodian, bridge.ErrOtherContract)
		}
		highest, used := amountOf(own[0][:common.HashLength]), amountOf(own[0][common.HashLength:2*common.HashLength])
		o.standing = &standing{v.holderOf(own[1:], spenders), uint64(highest), uint64(used)}
	}
	return nil
}

func (v *view) aboutWindow(owner common.Address) bridge.Question {
	return bridge.Question{To: v.Custodian, Input: bridge.Mint.PackWindowOf(owner), Size: 3 * common.HashLength}
}
