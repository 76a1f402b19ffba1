package doctor

import (
	"context"
	"testing"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

type withoutFeeHistory struct{ ethrpc.Client }

func (withoutFeeHistory) Tips(context.Context, uint64) (ethrpc.Tips, error) {
	return ethrpc.Tips{}, bridgetest.Refusal("method not found")
}

func TestAMethodThatASendersNodeLacksIsNamed(t *testing.T) {
	l := bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})
	e := &ledgerView{Bridge: l.Bridge(), head: l.Mine()}
	var r Report
	if r.checkSendersMethods(t.Context(), e, "methods"); len(r) > 0 {
		t.Errorf("a node with every method gets %+v", r)
	}
	e.RPC = withoutFeeHistory{l}
	r.checkSendersMethods(t.Context(), e, "methods")
	expect(t, r, Warning, "eth_feeHistory")
}
