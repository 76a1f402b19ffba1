package bridge_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestABundleAnswersAsSeparateCallsWould(t *testing.T) {
	owner := common.Address{2}
	route := evmtest.Deployment(owner, 1, 2).Leg(protocol.Payouts)
	node, token := &evmtest.Node{Chain: evmtest.NewChain(2, new(time.Unix(1_800_000_000, 0)))}, route.Source.Token
	must.NoError(t, node.Deploy(route, owner, owner, evmtest.Settings(protocol.Brindle, owner, []common.Address{{3}, {4}, {5}})))
	var questions []bridge.Question
	var want []int64 // -1 for no answer
	for i := range int64(120) {
		holder := common.BigToAddress(big.NewInt(1_000 + i))
		node.SetBalance(token, holder, uint64(i))
		balance := bridge.Mint.PackBalanceOf(holder)
		questions = append(questions, bridge.Word(token, balance), bridge.Word(token, []byte("none")), bridge.Word(holder, balance),
			bridge.Question{To: token, Input: balance, Size: 33}, bridge.Word(holder, nil), bridge.Word(token, nil))
		want = append(want, i, -1, -1, -1, 0, int64(node.Tip().State.GetCodeSize(token)))
	}
	provider := bridgetest.Hosted(node, time.Second, new(bridgetest.Meter))
	answers := must.Get(bridge.Bundle(t.Context(), provider, node.Tip().Hash, questions...))
	for i, value := range want {
		if (answers[i] == nil) != (value < 0) || value >= 0 && new(big.Int).SetBytes(answers[i]).Int64() != value {
			t.Errorf("answer %d is %x, and should be %d", i, answers[i], value)
		}
	}
	if provider.Requests > 4 || provider.Elapsed > time.Second {
		t.Errorf("%d questions took %d requests and %s", len(questions), provider.Requests, provider.Elapsed)
	}
}
