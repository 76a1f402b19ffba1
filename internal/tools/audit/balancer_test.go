package audit_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestALoneLoadBalancerShowsNoRemovedRepair(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, alice)
	w.Send(protocol.Payouts, alice, alice, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: alice, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	w.Ashgrove.Rewind(w.Status(protocol.Ashgrove).RepairedAt)
	stopped, removed := frozen(w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Rebuild(removed.Txs)
	w.Ashgrove.Pass(10)
	stale, current := stopped.Serve(t, stopped), w.Ashgrove.Serve(t, w.Ashgrove)
	var isMended atomic.Bool
	nodes := ethrpc.DialQuorum(w.End(protocol.Ashgrove).ChainID, evmtest.Balance(t, func(r evmtest.Request) string {
		if !isMended.Load() && (r.IsFor(removed.Number) || r.Method == "eth_getLogs") {
			return stale
		}
		return current
	}))
	defer nodes.Close()
	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC = nodes
	if _, err := audit.ReadNewest(t.Context(), contracts, w.Fresh()); !errors.Is(err, ethrpc.ErrCannotTell) {
		t.Errorf("the audit gives %v", err)
	}
	isMended.Store(true)
	if _, err := audit.ReadNewest(t.Context(), contracts, w.Fresh()); err != nil {
		t.Errorf("without the stale node, it gives %v", err)
	}
}
