package dispatch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

type metrics struct {
	leader                          prometheus.Gauge
	terms, screeningFailures        prometheus.Counter
	batches, changes, visits        *prometheus.CounterVec
	open, inFlight, failing, doubts *prometheus.GaugeVec
	sealing                         *prometheus.HistogramVec
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	return metrics{
		leader:            gauge("trestle_gateway_leader", "1 if this replica has the lease.").WithLabelValues(),
		terms:             counter("trestle_gateway_terms_total", "Times that this replica has taken the lease.").WithLabelValues(),
		screeningFailures: counter("trestle_gateway_screening_failures_total", "Calls of the screening hook without a valid answer.").WithLabelValues(),
		batches:           counter("trestle_gateway_batches_total", "Batches sealed.", "queue"),
		changes:           counter("trestle_gateway_changes_total", "Changes that the leader made to payments, by their new status.", "queue", "status"),
		visits:            counter("trestle_gateway_visits_total", "Times that a batch was compared with the ledgers.", "queue"),
		open:              gauge("trestle_gateway_open_batches", "Batches with a payment that has not ended.", "queue"),
		inFlight:          gauge("trestle_gateway_batches_in_flight", "Batches that are sealed and in no block.", "queue"),
		failing:           gauge("trestle_gateway_unread_batches", "Batches whose last comparison with the ledgers failed.", "queue"),
		doubts:            gauge("trestle_gateway_payments_in_doubt", "Payments that wait for an operator to settle them."),
		sealing: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "trestle_gateway_sealing_seconds", Help: "Time to read, screen, judge and seal the front of a queue.",
		}, []string{"queue"}),
	}
}

// clear removes what only a leader knows.
func (m metrics) clear() {
	m.open.Reset()
	m.inFlight.Reset()
	m.failing.Reset()
	m.doubts.Reset()
}

func (m metrics) noteSealed(queue store.Queue, plan Plan, took time.Duration) {
	m.sealing.WithLabelValues(queue.String()).Observe(took.Seconds())
	m.batches.WithLabelValues(queue.String()).Add(float64(len(plan.Batches)))
	counts := map[payments.Status]int{}
	for _, batch := range plan.Batches {
		counts[payments.Sending] += len(batch.Members)
	}
	for _, verdict := range plan.Verdicts {
		if verdict.Until.IsZero() {
			counts[payments.Failed]++
		} else {
			counts[payments.Queued]++
		}
	}
	m.count(queue, counts)
}

func (m metrics) count(queue store.Queue, counts map[payments.Status]int) {
	for status, count := range counts {
		m.changes.WithLabelValues(queue.String(), string(status)).Add(float64(count))
	}
}
