package coordinator

import (
	"cmp"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
)

// Registry makes one direction's metrics. It keeps Prometheus, which imports expvar, out of programs that only relay.
type Registry interface {
	Gauge(name, help string) (set func(float64))
	GaugeFunc(name, help string, read func() float64)
	Counter(name, help string, by ...string) (add func(float64, ...string))
}

// NoMetrics is a Registry that keeps nothing.
var NoMetrics Registry = noMetrics{}

type noMetrics struct{}

func (noMetrics) Gauge(string, string) func(float64)       { return func(float64) {} }
func (noMetrics) GaugeFunc(string, string, func() float64) {}

func (noMetrics) Counter(string, string, ...string) func(float64, ...string) {
	return func(float64, ...string) {}
}

type metrics struct {
	active, final, backlog, consumed, feeBalance func(float64)
	batches, gas, replies                        func(float64, ...string)
	countedFinal                                 uint64 // a few seconds old
}

func newMetrics(registry Registry) *metrics {
	const prefix = "trestle_coordinator_"
	registry = cmp.Or(registry, NoMetrics)
	return &metrics{
		active:     registry.Gauge(prefix+"active", "1 while sending, 0 while watching another coordinator."),
		final:      registry.Gauge(prefix+"final_entries", "Entries that are final on the source, signed or not."),
		backlog:    registry.Gauge(prefix+"backlog_entries", "Entries that have a quorum and are not yet consumed."),
		consumed:   registry.Gauge(prefix+"consumed_entries", "Entries that the destination has consumed, whoever delivered them."),
		feeBalance: registry.Gauge(prefix+"fee_balance", "The destination's coin left to pay for gas, in whole coins."),
		batches:    registry.Counter(prefix+"batches_total", "Our batches that were included.", "result"),
		gas:        registry.Counter(prefix+"gas_total", "Gas used by our batches. What reverted was wasted.", "result"),
		replies:    registry.Counter(prefix+"signer_replies_total", "Replies from each signer's feed.", "signer", "result"),
	}
}

func (m *metrics) observe(active bool, signed, consumed uint64) {
	m.active(service.Indicator(active))
	m.final(float64(max(m.countedFinal, signed)))
	m.backlog(float64(signed - consumed))
	m.consumed(float64(consumed))
}

func (m *metrics) count(receipt ethrpc.Receipt) {
	result := "reverted"
	if receipt.Succeeded {
		result = "delivered"
	}
	m.batches(1, result)
	m.gas(float64(receipt.GasUsed), result)
}
