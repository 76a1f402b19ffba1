package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// Strangers fill every block at a steady tip, and the oldest of equal tips comes first. The leader is lost for a minute.
func TestAFailoverKeepsUpBehindASteadyTip(t *testing.T) {
	t.Parallel()
	const tip = 20 * params.GWei
	var found error
	for _, lostAt := range []time.Duration{54 * time.Second, 66 * time.Second, 78 * time.Second} {
		w := newTraffic(t, protocol.Payouts)
		w.perSecond, w.space, w.destination.MarketTip = 100, 20_000, tip
		for range 2 {
			p := w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
			p.Client, p.lag = &suggesting{p.Client, tip}, time.Second
		}
		w.stranger = func(uint64) uint64 {
			left := w.space
			for _, p := range w.peers {
				for nonce := p.nonce; ; nonce++ {
					i := slices.IndexFunc(w.mempool, func(tx queuedTx) bool {
						offer := tx.GasTipCap().Int64()
						return tx.from == p && tx.Nonce() == nonce && tx.arrives < w.clock && (offer > tip || offer == tip && tx.arrives < w.clock-w.blockTime)
					})
					if i < 0 {
						break
					}
					left -= min(left, entriesOf(w.mempool[i].Transaction))
				}
			}
			return left
		}
		steady := func() bool { w.destination.MarketTip = tip; return false }
		w.run(lostAt, steady)
		leader := w.peers[0]
		leader.busy = w.clock + time.Minute
		w.run(time.Minute, steady)
		leader.relayer.reset(leader.relayer.options, leader.relayer.metrics)
		w.run(time.Minute, steady)
		if err := w.lateness(); err != nil {
			found = errors.Join(found, fmt.Errorf("lost after %s: %w", lostAt, err))
		}
	}
	must.NoError(t, found)
}
