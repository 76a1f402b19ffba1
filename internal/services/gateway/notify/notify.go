// Package notify sends a gateway's events to its webhooks, at least once. A webhook's queue is a position in the database's
// events, and one replica at a time holds the lease to send from it.
package notify

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Notifier runs on every replica.
type Notifier struct {
	store *store.Store
	hooks []*hook
}

// New reads the webhooks' secrets, and registers their metrics.
func New(s *store.Store, configs []webhook.Config, replica string, log *slog.Logger, registry prometheus.Registerer) (*Notifier, error) {
	n := &Notifier{store: s}
	for _, config := range configs {
		sender, err := webhook.NewSender(config, "gateway", time.Now, log, registry)
		if err != nil {
			return nil, err
		}
		n.hooks = append(n.hooks, &hook{name: config.Name, replica: replica, sender: sender, store: s, log: log})
	}
	return n, nil
}

// Run sends events until ctx ends. It first makes the database forget the webhooks that are no longer listed.
func (n *Notifier) Run(ctx context.Context) {
	var names []string
	for _, one := range n.hooks {
		names = append(names, one.name)
	}
	for n.store.SetWebhooks(ctx, names) != nil { // The replica reports a database that is down elsewhere.
		if !service.Sleep(ctx, renewEvery) {
			return
		}
	}
	var running sync.WaitGroup
	for _, one := range n.hooks {
		running.Go(func() { one.run(ctx) })
		running.Go(func() { one.sender.WatchLag(ctx, one.lag) })
	}
	<-ctx.Done()
	running.Wait()
}
