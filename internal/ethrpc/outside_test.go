package ethrpc_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
)

// The test waits for the verdict on a control, whose check starts later and takes as long as any.
func TestGoodNodesThatAreSlowStillContradictALiar(t *testing.T) {
	t.Parallel()
	const truth, lie = `{"result":"0x1"}`, `{"result":"0x2"}`
	slow := func(w http.ResponseWriter, _ string) {
		time.Sleep(750 * time.Millisecond)
		fmt.Fprint(w, truth)
	}
	liar, _ := counting(t, lie)
	group := ethrpc.Dial(chainID, liar, provider(t, slow), provider(t, slow))
	for i := range 3 {
		group.Announce(i, ethrpc.Header{Number: 50, Hash: common.Hash{50}})
	}
	nodes, control := group.CrossChecked(), crossChecked(t, truth, lie, isDown)
	untilDoubted(t, control, func() {
		for _, each := range []*ethrpc.Checked{nodes, control} {
			_, _ = each.EstimateGas(t.Context(), ethereum.CallMsg{}, common.Hash{50})
		}
	})
	if !nodes.IsDoubted(0) {
		t.Error("the liar is not doubted")
	}
}
