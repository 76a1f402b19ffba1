package audit_test

import (
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// The chain lacks EIP-2935, and its tag is 300 blocks back. While those are read, the node drops the state of its earlier head.
func TestAnAuditOutlastsALongLinkToTheTag(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t)
	serve := func() string {
		node := &evmtest.Node{Chain: w.Ashgrove.Clone(new(time.Unix(1<<40, 0))), KeepsStates: 10}
		return node.Serve(t, node)
	}
	w.Ashgrove.Pass(1)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	w.Ashgrove.Pass(300)
	before := serve()
	w.Ashgrove.Pass(20)
	after := serve()
	w.Brindle.Pass(1)
	var requests atomic.Int64
	contracts := w.Ledgers()
	nodes := ethrpc.Dial(contracts[protocol.Ashgrove].ChainID, evmtest.Balance(t, func(evmtest.Request) string {
		if requests.Add(1) <= 200 {
			return before
		}
		return after
	}))
	defer nodes.Close()
	contracts[protocol.Ashgrove].RPC = nodes
	fresh := w.Fresh()
	fresh[protocol.Ashgrove].MaxAge = time.Hour
	_, err := audit.ReadNewest(t.Context(), contracts, fresh)
	must.NoError(t, err)
	if requests.Load() < 300 {
		t.Errorf("%d requests cannot have linked the tag", requests.Load())
	}
}
