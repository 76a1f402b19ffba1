package treasury

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	stalled  *prometheus.GaugeVec
	refilled prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	return metrics{
		stalled: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "trestle_gateway_treasury_stalled", Help: "1 while this replica leads and cannot send the treasury's batches. Its log says why.",
		}, []string{"ledger"}),
		refilled: with.NewCounter(prometheus.CounterOpts{Name: "trestle_gateway_refilled_tokens_total", Help: "The refills that this replica has queued."}),
	}
}
