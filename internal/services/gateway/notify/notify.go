// Package notify sends a gateway's events to its webhooks, at least once. A webhook's queue is a position in the database's
// events, and one replica at a time holds the lease to send from it.
package notify

import (
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const measureEvery, reportEvery = time.Second, time.Minute

// Config is one [[webhook]] of a gateway's file.
type Config struct {
	webhook.Config
	// Account is the only account whose events it gets. Without one, it gets those of the API keys that have no account.
	Account string `toml:"account,omitempty"`

	hasAllAccounts bool
}

// Notifier runs on every replica.
type Notifier struct {
	db          *store.DB
	replica     string
	inFile      []*hook
	hooks       sync.Map // has those and the owner's, by name
	events      *stream
	cores       webhook.Cores
	registry    prometheus.Registerer
	log         *slog.Logger
	unlistedLag *prometheus.GaugeVec
	// overdueAfter is how long a receiver that is down holds up the pruning of all accounts. Its own events are then copied aside.
	overdueAfter time.Duration
	// warning is for unlisted webhooks, and waiting for a database that is down.
	warning, waiting rate.Sometimes
}

// New reads the webhooks' secrets, and registers their metrics.
func New(db *store.DB, configs []Config, replica string, log *slog.Logger, registry prometheus.Registerer) (*Notifier, error) {
	n := &Notifier{db: db, log: log, warning: rate.Sometimes{Interval: reportEvery}, unlistedLag: promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
		Name: "trestle_gateway_unlisted_webhook_lag_seconds", Help: "The age of the oldest event that is kept for a webhook which this replica does not list.",
	}, []string{"webhook"})}
	n.replica, n.registry, n.waiting.Interval, n.overdueAfter = replica, registry, 10*time.Second, time.Hour
	n.events = &stream{read: db.Events, reading: make(chan struct{}, 1)}
	// However many webhooks have a backlog, they leave half of the cores to the payments.
	n.cores = webhook.NewCores(max(runtime.GOMAXPROCS(0)/2, 1))
	for _, config := range configs {
		h, err := n.add(config)
		if err != nil {
			return nil, err
		}
		n.inFile = append(n.inFile, h)
	}
	return n, nil
}

func (n *Notifier) add(config Config) (*hook, error) {
	sender, err := webhook.NewSender(config.Config, "gateway", time.Now, n.log, n.registry)
	if err != nil {
		return nil, err
	}
	sender.Cores = n.cores
	h := &hook{Notifier: n, Config: config, sender: sender}
	n.hooks.Store(h.Name, h)
	return h, nil
}

// Run sends events until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, one := range n.inFile {
		running.Go(func() { one.run(ctx) })
	}
	running.Go(func() { n.runManaged(ctx) })
	n.unlistedLag.WithLabelValues("").Set(0) // The metric exists even if there are none.
	for isRunning, last := true, (time.Time{}); isRunning; isRunning = service.Sleep(ctx, measureEvery) {
		hasHooks := false
		if n.hooks.Range(func(_, _ any) bool { hasHooks = true; return false }); !hasHooks && time.Since(last) < reportEvery {
			continue
		}
		last = time.Now()
		if lags, err := n.db.WebhookLags(ctx); err == nil { // The replica reports a database that is down elsewhere.
			n.report(lags)
		}
	}
	running.Wait()
}

// report also names the webhooks that hold up pruning, and that this replica does not serve. Only an operator knows whether they are retired.
func (n *Notifier) report(lags map[string]time.Duration) {
	for name, one := range n.hooks.Range {
		one.(*hook).sender.SetLag(lags[name.(string)])
		delete(lags, name.(string))
	}
	maps.DeleteFunc(lags, func(name string, lag time.Duration) bool { return lag <= reportEvery || store.IsManagedFeed(name) })
	n.unlistedLag.Reset()
	n.unlistedLag.WithLabelValues("").Set(0)
	for name, lag := range lags {
		n.unlistedLag.WithLabelValues(name).Set(lag.Seconds())
	}
	if len(lags) > 0 {
		n.warning.Do(func() {
			n.log.Warn("events are kept for a webhook that this replica does not list; if it is retired, run `trestle gateway forget-webhook`",
				"webhook", strings.Join(slices.Sorted(maps.Keys(lags)), ", "))
		})
	}
}
