package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

type metrics struct {
	active, final, backlog, consumed, feeBalance prometheus.Gauge
	batches, gas, replies                        *prometheus.CounterVec
	countedFinal                                 uint64 // a few seconds old
}

func newMetrics(registry prometheus.Registerer, direction protocol.Direction) *metrics {
	const prefix = "trestle_coordinator_"
	factory, labels := promauto.With(registry), prometheus.Labels{"direction": string(direction)}
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help, ConstLabels: labels})
	}
	counter := func(name, help string, by ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels}, by)
	}
	return &metrics{
		active:     gauge("active", "1 while sending, 0 while watching another coordinator."),
		final:      gauge("final_entries", "Entries that are final on the source, signed or not."),
		backlog:    gauge("backlog_entries", "Entries that have a quorum and are not yet consumed."),
		consumed:   gauge("consumed_entries", "Entries that the destination has consumed, whoever delivered them."),
		feeBalance: gauge("fee_balance", "The destination's coin left to pay for gas, in whole coins."),
		batches:    counter("batches_total", "Our batches that were included.", "result"),
		gas:        counter("gas_total", "Gas used by our batches. What reverted was wasted.", "result"),
		replies:    counter("signer_replies_total", "Replies from each signer's feed.", "signer", "result"),
	}
}

func (m *metrics) observe(active bool, signed, consumed uint64) {
	m.active.Set(service.Indicator(active))
	m.final.Set(float64(max(m.countedFinal, signed)))
	m.backlog.Set(float64(signed - consumed))
	m.consumed.Set(float64(consumed))
}

func (m *metrics) count(receipt ethrpc.Receipt) {
	result := "reverted"
	if receipt.Succeeded {
		result = "delivered"
	}
	m.batches.WithLabelValues(result).Inc()
	m.gas.WithLabelValues(result).Add(float64(receipt.GasUsed))
}
