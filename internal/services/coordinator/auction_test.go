package coordinator

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

// A stranger fills each of five blocks in which it offers the highest tip. It begins at 2 gwei, far below max_fee_gwei.
func TestACoordinatorOutbidsATipThatKeepsRising(t *testing.T) {
	t.Parallel()
	lateness := func(growth int64) error {
		w := newTraffic(t, protocol.Payouts)
		w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
		w.space = 20_000
		w.run(3*w.blockTime, nil)
		tip := int64(2 * params.GWei)
		w.stranger = func(uint64) uint64 {
			if slices.ContainsFunc(w.mempool, func(tx queuedTx) bool { return tx.GasTipCap().Int64() > tip }) {
				return 0
			}
			w.destination.MarketTip = tip
			return w.space
		}
		for range 5 {
			w.run(w.blockTime, nil)
			tip *= growth
		}
		w.stranger = nil
		w.run(3*w.blockTime, nil)
		w.demandOneBlockLateAtMost()
		return w.lateness()
	}
	if err := lateness(1); err != nil {
		t.Errorf("behind a steady tip: %v", err)
	}
	if err := lateness(2); err != nil {
		t.Errorf("behind a tip that doubles: %v", err)
	}
	t.Logf("behind a tip that triples, for which P5 is not promised: %v", lateness(3))
}
