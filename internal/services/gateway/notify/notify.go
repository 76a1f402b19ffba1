// Package notify sends a gateway's events to its webhooks, at least once. A webhook's queue is a position in the database's
// events, and one replica at a time holds the lease to send from it.
package notify

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const maxRetryAfter = time.Hour

// Notifier runs on every replica.
type Notifier struct {
	store   *store.Store
	senders []*sender
}

// New reads the webhooks' secrets, and registers their metrics.
func New(s *store.Store, configs []Config, replica string, log *slog.Logger, registry prometheus.Registerer) (*Notifier, error) {
	n := &Notifier{store: s}
	for _, config := range configs {
		receiver, err := config.Receiver()
		if err != nil {
			return nil, fmt.Errorf("webhook %s: %w", config.Name, err)
		}
		config.MaxBodyBytes = cmp.Or(config.MaxBodyBytes, webhook.DefaultMaxBodyBytes)
		config.Connections = cmp.Or(config.Connections, defaultConnections)
		one := &sender{Config: config, store: s, replica: replica, receiver: receiver}
		one.Log, one.MaxRetryAfter = log.With("webhook", config.Name), maxRetryAfter

		metrics, labels := promauto.With(registry), prometheus.Labels{"webhook": config.Name}
		one.lag = metrics.NewGauge(prometheus.GaugeOpts{
			Name: "trestle_gateway_webhook_lag_seconds", Help: "The age of the oldest event that the webhook has not received.", ConstLabels: labels,
		})
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "trestle_gateway_webhook_failures", Help: "Failed attempts of the requests that this replica is still retrying.", ConstLabels: labels,
		}, func() float64 { return float64(one.Failures.Load()) })
		n.senders = append(n.senders, one)
	}
	return n, nil
}

// Run sends events until ctx ends. It first makes the database forget the webhooks that are no longer listed.
func (n *Notifier) Run(ctx context.Context) {
	var names []string
	for _, one := range n.senders {
		names = append(names, one.Name)
	}
	for n.store.SetWebhooks(ctx, names) != nil { // The replica reports a database that is down elsewhere.
		if !service.Sleep(ctx, renewEvery) {
			return
		}
	}
	var running sync.WaitGroup
	for _, one := range n.senders {
		running.Go(func() { one.run(ctx) })
		running.Go(func() { one.watchLag(ctx) })
	}
	<-ctx.Done()
	running.Wait()
}
