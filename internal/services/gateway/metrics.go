package gateway

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func dollars(amount protocol.Amount) float64 { return float64(amount) / float64(protocol.Unit) }

// exportBacklog registers what every replica reads from the database.
func (w *Worker) exportBacklog(route *intake.Route) {
	gauge := func(name, help string, value func() float64) {
		promauto.With(w.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("trestle_gateway_needs_recovery", "1 while the database lacks batches that a ledger has run.",
		func() float64 { return service.Indicator(route.Backlog().Stale != "") })
	gauge("trestle_gateway_float_dollars", "The float that is configured.", func() float64 { return dollars(w.Float) })
	for _, queue := range store.Queues {
		metrics := daemon.Labelled(w.Metrics, "queue", queue.String())
		backlog := func() store.QueueBacklog { return route.Backlog().Queues[queue] }
		metrics.GaugeFunc("trestle_gateway_queued", "Payments that are in no batch yet.", func() float64 { return float64(backlog().Queued) })
		metrics.GaugeFunc("trestle_gateway_deferred", "Queued payments that wait for a reason of their own.", func() float64 { return float64(backlog().Deferred) })
		metrics.GaugeFunc("trestle_gateway_sending", "Payments that are in a batch, and in no block.", func() float64 { return float64(backlog().Sending) })
		metrics.GaugeFunc("trestle_gateway_queue_stands_still", "1 while /readyz/ROUTE says so of the queue.", func() float64 {
			return service.Indicator(w.standstills[queue].get() != nil)
		})
		metrics.GaugeFunc("trestle_gateway_oldest_queued_seconds", "The age of the first payment in the queue that is not deferred.", func() float64 {
			if oldest := backlog().Oldest; !oldest.IsZero() {
				return time.Since(oldest).Seconds()
			}
			return 0
		})
	}
}

// watchStandbys keeps the metrics of PostgreSQL's standbys current. They are NaN while the primary cannot be read.
func watchStandbys(db *store.DB, registry prometheus.Registerer) task {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	connected := gauge("trestle_gateway_database_standbys", "The standbys that follow PostgreSQL's primary. It is 0 for SQLite.")
	awaited := gauge("trestle_gateway_database_awaits_standby", "1 if every commit waits for a standby.")
	return func(ctx context.Context) {
		for isRunning := true; isRunning; isRunning = service.Sleep(ctx, 5*time.Second) {
			if found, err := db.Standbys(ctx); err != nil { // The routes report a database that is down.
				connected.Set(math.NaN())
				awaited.Set(math.NaN())
			} else {
				connected.Set(float64(found.Connected))
				awaited.Set(service.Indicator(found.AreAwaited))
			}
		}
	}
}

// export registers an account's balances, which are NaN until they have been read.
func (a *account) export(registry prometheus.Registerer, role string) {
	for _, side := range protocol.Sides {
		read := func(of func(client.Holding) float64) func() float64 {
			return func() float64 {
				if b := a.balance.Load(); b != nil {
					return of([...]client.Holding{b.Ashgrove, b.Brindle}[side])
				}
				return math.NaN()
			}
		}
		metrics := daemon.Labelled(prometheus.WrapRegistererWith(prometheus.Labels{"account": role}, registry), "ledger", side.String())
		metrics.GaugeFunc("trestle_gateway_balance_dollars", "The account's dollars or backed tokens.", read(func(h client.Holding) float64 { return dollars(h.Tokens) }))
		metrics.GaugeFunc("trestle_gateway_coin_wei", "The account's native token, which pays for gas and fees.", read(func(h client.Holding) float64 {
			wei, _ := h.CoinWei.Float64()
			return wei
		}))
	}
}
