package monitor

import (
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// newMetrics registers the metrics, and returns a function that updates them after a step.
func newMetrics(registry prometheus.Registerer) func(*Monitor, []Alert, time.Time) {
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		options := prometheus.GaugeOpts{Name: "trestle_monitor_" + name, Help: help}
		return promauto.With(registry).NewGaugeVec(options, append([]string{"ledger"}, labels...))
	}
	var (
		firing      = gauge("alert", "1 while the alert is firing.", "alert")
		height      = gauge("height", "The newest block checked.")
		age         = gauge("head_age_seconds", "The age of that block.")
		reviewed    = gauge("reviewed_height", "The block up to which deliveries have been checked for coming too early.")
		paused      = gauge("paused", "1 if the bridge is paused at that block.")
		reserve     = gauge("reserve_dollars", "The backing on Ashgrove, the supply on Brindle.")
		slack       = gauge("slack_dollars", "Summed over both ledgers: the backing less what is due for the supply and what is in flight.")
		forwarding  = gauge("forwarding_dollars", "What waits in the Forwarder, on Ashgrove.")
		unverified  = gauge("unverified_dollars", "What the inbox has consumed beyond what the other node shows as final.")
		capLeft     = gauge("daily_cap_left_dollars", "What the inbox may still consume today.")
		scheduled   = gauge("scheduled_changes", "The changes that wait in the timelock, or have lapsed there.")
		phase       = gauge("phase", "0 until version 1 has handed over, and otherwise 1.")
		cures       = gauge("cures", "How many repairs and corrections of the books the ledger has had.")
		windingDown = gauge("winding_down", "1 once the end has begun to wind down.")
		balance     = gauge("fee_balance_wei", "What the pause key can spend.")
	)
	return func(m *Monitor, alerts []Alert, now time.Time) {
		for _, w := range m.watchers {
			ledger := w.side.String()
			for _, name := range alertNames {
				fires := slices.ContainsFunc(alerts, func(a Alert) bool { return a.Name == name && a.Ledger == ledger })
				firing.WithLabelValues(ledger, name).Set(service.Indicator(fires))
			}
			if w.outbox == nil {
				continue
			}
			height.WithLabelValues(ledger).Set(float64(w.head.Number))
			age.WithLabelValues(ledger).Set(now.Sub(w.state.Block.Time).Seconds())
			reviewed.WithLabelValues(ledger).Set(float64(w.bookmark.Reviewed))
			paused.WithLabelValues(ledger).Set(service.Indicator(w.state.Paused))
			cures.WithLabelValues(ledger).Set(float64(w.state.Cures))
			windingDown.WithLabelValues(ledger).Set(service.Indicator(w.status.WindingDown))
			if escrow := m.watchers[protocol.Ashgrove].state.Books; escrow != nil && w.state.Books != nil {
				own, spare := reserveAndSlack(w.side, w.state, *escrow)
				reserve.WithLabelValues(ledger).Set(dollars(own))
				slack.WithLabelValues(ledger).Set(dollars(spare))
			}
			forwarding.WithLabelValues(ledger).Set(float64(w.forwarder.waiting) / float64(protocol.Unit))
			unverified.WithLabelValues(ledger).Set(dollars(w.unverified()))
			capLeft.WithLabelValues(ledger).Set(float64(w.status.Allowance.DailyRoom[0]) / float64(protocol.Unit))
			phase.WithLabelValues(ledger).Set(float64(w.status.Phase))
			if w.roles != nil {
				scheduled.WithLabelValues(ledger).Set(float64(len(w.roles.Scheduled)))
			}
			if w.pauser.balance != nil {
				wei, _ := w.pauser.balance.Float64()
				balance.WithLabelValues(ledger).Set(wei)
			}
		}
	}
}

func reserveAndSlack(side protocol.Side, state judge.State, escrow bridge.Books) (reserve, slack *big.Int) {
	held, claims := state.Books.Held, state.Pending()
	if side == protocol.Brindle {
		return held, new(big.Int).Neg(escrow.ShareOf(claims.Add(claims, held)))
	}
	return new(big.Int).Sub(held, escrow.ShareOf(escrow.Owed)), new(big.Int).Sub(held, escrow.ShareOf(claims))
}

func dollars(amount *big.Int) float64 {
	baseUnits, _ := amount.Float64()
	return baseUnits / float64(protocol.Unit)
}
