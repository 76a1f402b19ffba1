package treasury

import (
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

type metrics struct {
	tokens, coin, stalled *prometheus.GaugeVec
	refilled              prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, level protocol.Amount) metrics {
	with := promauto.With(registry)
	byLedger := func(name, help string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"ledger"})
	}
	with.NewGauge(prometheus.GaugeOpts{Name: "trestle_gateway_float_tokens", Help: "The backed tokens that the gateway aims to keep."}).Set(inTokens(level))
	return metrics{
		tokens:   byLedger("trestle_gateway_treasury_tokens", "The treasury's dollars on Ashgrove, and its backed tokens on Brindle."),
		coin:     byLedger("trestle_gateway_treasury_coin", "The native token with which the treasury pays for gas."),
		stalled:  byLedger("trestle_gateway_treasury_stalled", "1 while this replica leads and cannot send the treasury's batches. Its log says why."),
		refilled: with.NewCounter(prometheus.CounterOpts{Name: "trestle_gateway_refilled_tokens_total", Help: "The refills that this replica has queued."}),
	}
}

func (m metrics) noteBalance(balance client.Balance) {
	for side, holding := range map[protocol.Side]client.Holding{protocol.Ashgrove: balance.Ashgrove, protocol.Brindle: balance.Brindle} {
		wei, _ := holding.CoinWei.Float64()
		m.coin.WithLabelValues(side.String()).Set(wei / params.Ether)
		m.tokens.WithLabelValues(side.String()).Set(inTokens(holding.Tokens))
	}
}

func inTokens(amount protocol.Amount) float64 { return float64(amount) / float64(protocol.Unit) }
