package sending

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
)

// standing is all that burnSigned reads about a sender.
type standing struct {
	reading.Funds        // without HasCode and domain
	highest, used uint64 // as in IMint.Window
}

// isUnused needs no other look-up, because cancelling a number also uses it in the window.
func (s standing) isUnused(number uint64) bool {
	return number > s.highest || s.highest-number < reading.WindowSize && s.used>>(s.highest-number)&1 == 0
}

// readStandings sets the standing of each compact order. The backed token keeps a window and a balance in one slot, so this costs
// a node one read of its disk for a sender, where a look-up and ReadFunds cost four.
func readStandings(ctx context.Context, v *reading.View, orders []*submitted) error {
	var questions []bridge.Question
	spenders := v.Spenders()
	first := map[common.Address]int{}
	for _, o := range orders {
		if _, isAsked := first[o.From]; isAsked || o.compact == nil {
			continue
		}
		first[o.From] = len(questions)
		questions = append(append(questions, v.AboutWindow(o.From)), v.AboutHolder(o.From, spenders)...)
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.Head.Hash, questions...)
	if err != nil {
		return v.Named(err)
	}
	for _, o := range orders {
		if o.compact == nil {
			continue
		}
		own := answers[first[o.From]:]
		if own[0] == nil || own[1] == nil {
			return fmt.Errorf("%s does not give windows and balances; %w", v.Custodian, bridge.ErrOtherContract)
		}
		highest, used := reading.AmountOf(own[0][:common.HashLength]), reading.AmountOf(own[0][common.HashLength:2*common.HashLength])
		o.standing = &standing{v.HolderOf(own[1:], spenders), uint64(highest), uint64(used)}
	}
	return nil
}
