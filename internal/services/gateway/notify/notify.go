// Package notify sends a gateway's events to its webhooks, at least once. A webhook's queue is a position in the database's
// events, and one replica at a time holds the lease to send from it.
package notify

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const reportEvery = time.Minute

// Notifier runs on every replica.
type Notifier struct {
	store       *store.Store
	hooks       []*hook
	log         *slog.Logger
	unlistedLag *prometheus.GaugeVec
}

// New reads the webhooks' secrets, and registers their metrics.
func New(s *store.Store, configs []webhook.Config, replica string, log *slog.Logger, registry prometheus.Registerer) (*Notifier, error) {
	n := &Notifier{store: s, log: log, unlistedLag: promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "trestle_gateway_unlisted_webhook_lag_seconds", Help: "The age of the oldest event that is kept for a webhook which this replica does not list.",
	}, []string{"webhook"})}
	for _, config := range configs {
		sender, err := webhook.NewSender(config, "gateway", time.Now, log, registry)
		if err != nil {
			return nil, err
		}
		n.hooks = append(n.hooks, &hook{name: config.Name, replica: replica, sender: sender, store: s, log: log})
	}
	return n, nil
}

// Run sends events until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var names []string
	for _, one := range n.hooks {
		names = append(names, one.name)
	}
	for n.store.AddWebhooks(ctx, names) != nil { // The replica reports a database that is down elsewhere.
		if !service.Sleep(ctx, renewEvery) {
			return
		}
	}
	var running sync.WaitGroup
	for _, one := range n.hooks {
		running.Go(func() { one.run(ctx) })
		running.Go(func() { one.sender.WatchLag(ctx, one.lag) })
	}
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, reportEvery) {
		n.reportUnlisted(ctx, names)
	}
	running.Wait()
}

// reportUnlisted names the webhooks that hold up pruning, and that this replica does not serve. Only an operator knows whether they are retired.
func (n *Notifier) reportUnlisted(ctx context.Context, listed []string) {
	stored, _ := n.store.Webhooks(ctx) // The replica reports a database that is down elsewhere.
	n.unlistedLag.Reset()
	n.unlistedLag.WithLabelValues("").Set(0) // The metric exists even if there are none.
	for _, name := range slices.DeleteFunc(stored, func(name string) bool { return slices.Contains(listed, name) }) {
		if lag, _ := n.store.WebhookLag(ctx, name); lag > reportEvery {
			n.unlistedLag.WithLabelValues(name).Set(lag.Seconds())
			n.log.Warn("events are kept for a webhook that this replica does not list; if it is retired, run `trestle gateway forget-webhook`", "webhook", name)
		}
	}
}
