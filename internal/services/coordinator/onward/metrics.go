package onward

import (
	"cmp"
	"math/big"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

// timeToForward is the Forwarder's constant, in seconds.
const timeToForward = 3600

type shelfMetrics struct {
	waiting, refused, oldest, unexplained func(float64)
	calls, vaultFees                      func(float64, ...string)
}

func newShelfMetrics(registry coordinator.Registry) *shelfMetrics {
	const prefix = "trestle_coordinator_onward_"
	registry = cmp.Or(registry, coordinator.NoMetrics)
	return &shelfMetrics{
		waiting:     registry.Gauge(prefix+"waiting_transfers", "Onward transfers that are in the Forwarder."),
		refused:     registry.Gauge(prefix+"refused_transfers", "Those of them that the token will not pay back."),
		oldest:      registry.Gauge(prefix+"oldest_seconds", "How long the oldest of the others has been there. After 3,600 it should be given back."),
		unexplained: registry.Gauge(prefix+"unexplained_dollars", "What the Forwarder holds beyond the transfers that have been found."),
		calls:       registry.Counter(prefix+"calls_total", "Our calls of the Forwarder that were included.", "call", "result"),
		vaultFees:   registry.Counter(prefix+"vault_fees_total", "The coin that we have paid to second routes' Vaults, in whole coins."),
	}
}

func (m *shelfMetrics) observe(s *shelf, head ethrpc.Header) {
	var waiting, refused int
	var oldest uint64
	for _, p := range s.parcels {
		all, payable := len(setBits(p.waiting)), len(setBits(p.refused.spare(p.waiting, time.Time{})))
		if waiting, refused = waiting+all, refused+all-payable; payable > 0 {
			oldest = max(oldest, head.Time+timeToForward-min(p.ForwardBy, head.Time+timeToForward))
		}
	}
	unexplained, _ := new(big.Rat).SetFrac(s.unexplained, big.NewInt(int64(protocol.Unit))).Float64()
	m.waiting(float64(waiting))
	m.refused(float64(refused))
	m.oldest(float64(oldest))
	m.unexplained(unexplained)
}
