package coordinator

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// suggesting is a node that suggests a tip. Geth takes it from each block's cheapest transactions, so it swings when small ones fill the gaps.
type suggesting struct {
	ethrpc.Client
	tip int64
}

func (s *suggesting) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(s.tip), nil }

// Strangers fill every block at a tip of 20 gwei, and send at the start of each slot. Of equal tips, the oldest comes first.
// The last batch of each slot is too late for its block.
func TestACoordinatorKeepsUpBehindASteadyTip(t *testing.T) {
	t.Parallel()
	const tip = 20 * params.GWei
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space, w.destination.MarketTip = 100, 20_000, tip
	p := w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
	node := &suggesting{p.Client, tip}
	p.Client, p.lag = node, time.Second
	w.stranger = func(uint64) uint64 {
		left := uint64(0)
		for nonce, found := p.nonce, true; found; nonce++ {
			found = false
			for _, tx := range w.mempool {
				if offer := tx.GasTipCap().Int64(); tx.Nonce() == nonce && tx.arrives < w.clock && (offer > tip || offer == tip && tx.arrives < w.clock-w.blockTime) {
					found, left = true, left+entriesOf(tx.Transaction)
				}
			}
		}
		return w.space - left
	}
	for range 2 {
		for _, node.tip = range []int64{tip, params.GWei} {
			w.run(72*time.Second, func() bool { w.destination.MarketTip = tip; return false })
		}
	}
	must.NoError(t, w.lateness())
}
