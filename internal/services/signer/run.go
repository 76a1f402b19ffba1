package signer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery = 500 * time.Millisecond
	warnEvery  = time.Minute
)

// Run signs until ctx ends.
func Run(ctx context.Context, config Config) error {
	svc, err := daemon.Open("signer", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	served, err := config.Routes.Served(svc.Network, config.Brindle)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	var unclaimed []error
	for _, one := range served {
		route, folder := svc.Route(one.Route), &routeFolder{dataDir: config.DataDir, deployment: one.Deployment}
		defer folder.release()
		if err := folder.claim(); err != nil { // The route abstains until it has its folder, and the others go on.
			unclaimed = append(unclaimed, err)
		}
		route.Mount(mux, Handler(attest(route, [2]NodeConfig{config.Ashgrove, one.Table}, svc.Key, folder)))
		route.Log.Info("serving the route", "records", folder.path())
	}
	if len(unclaimed) == len(served) {
		return unclaimed[0]
	}
	svc.Serve(config.Listen, config.TLS, mux)
	svc.Log.Info("attesting", "address", svc.Key.Address())
	return svc.Run(ctx, nil)
}

// attest adds the tasks that sign both directions of a route, and returns their feeds.
func attest(route *daemon.Route, ledgers [2]NodeConfig, key keys.Key, folder *routeFolder) map[protocol.Direction]*Feed {
	var nodes [2]ethrpc.Client
	var onHead [2]func()
	for side, ledger := range ledgers {
		own := ethrpc.Dial(route.End(protocol.Side(side)).ChainID, ledger.URLs[0])
		nodes[side] = own
		route.Go(func(ctx context.Context) { own.Watch(ctx, func() { onHead[side]() }) })
	}
	feeds := map[protocol.Direction]*Feed{}
	for _, source := range protocol.Sides {
		leg := route.Leg(source.Outbound())
		attester := NewAttester(leg, nodes[source], nodes[source.Other()], key, folder.store(leg.Direction), ledgers[source].MaxHeadAge.Duration)
		attester.maxDestinationAge, attester.ledgerName = ledgers[source.Other()].MaxHeadAge.Duration, route.Ledger
		feeds[leg.Direction], onHead[source] = attester.Feed(), drive(route, attester)
	}
	route.Ready = func() error { return readiness(feeds) }
	return feeds
}

// drive adds the tasks that run an attester in real time. It returns the function to call for each new source block.
func drive(svc *daemon.Route, attester *Attester) (onHead func()) {
	log := svc.Log.With("direction", attester.route.Direction)
	report := newReporter(svc.Metrics, log, attester)
	sign, read, lag := service.NewWake(), service.NewWake(), &attester.feed.lag

	svc.Go(func(ctx context.Context) { lag.Log(ctx, log) })
	attester.Feed().expectSteps()
	svc.Loop(log, nil, retryEvery, func(ctx context.Context) error { return attester.Settle(ethrpc.WithBudget(ctx)) })
	svc.Loop(log, read, retryEvery, func(ctx context.Context) error {
		err := attester.readLogs(ethrpc.WithBudget(ctx), sign.Poke)
		if err == nil && attester.unread() > 0 {
			read.Poke()
		}
		return err
	})
	svc.Loop(log, sign, retryEvery, func(ctx context.Context) error {
		defer report()
		err := lag.Step(func() error { return attester.Step(ethrpc.WithBudget(ctx), time.Now()) })
		if attester.MoreToSign() {
			sign.Poke()
		}
		if attester.unread() > 0 {
			read.Poke()
		}
		return err
	})
	return func() {
		lag.Notify()
		sign.Poke()
	}
}

// newReporter returns a function that updates the metrics after each step, and logs an alarm on a halt.
func newReporter(registry prometheus.Registerer, log *slog.Logger, a *Attester) func() {
	metrics := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"direction": string(a.route.Direction)}, registry))
	// These two are read when they are scraped, because they change while a slow step is running.
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_signer_signing", Help: "1 while the signer is caught up and attesting."},
		func() float64 { return service.Indicator(a.feed.status().State == protocol.Signing) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_signer_lag_seconds", Help: "How long the oldest unprocessed source block has waited."},
		a.feed.lag.Seconds)
	gauge := func(name, help string) prometheus.Gauge {
		return metrics.NewGauge(prometheus.GaugeOpts{Name: "trestle_signer_" + name, Help: help})
	}
	var (
		halted  = gauge("halted", "1 once its node has contradicted what it signed, until the next epoch.")
		height  = gauge("height", "The newest source block judged.")
		epoch   = gauge("epoch", "The repair epoch being signed for.")
		entries = gauge("entries_signed", "Entries under the newest signed checkpoint.")
		served  = gauge("checkpoints_served", "Height and lane checkpoints in the feed.")
		unread  = gauge("lane_checkpoints_unread", "Lane checkpoints in the window whose logs have not been read yet.")
		clock   = gauge("clock_error_seconds", "How far the clock is ahead of both ledgers, once that exceeds max_head_age.")
		was     protocol.SignerState
		warned  time.Time
	)
	return func() {
		page := a.feed.status()
		if page.State == protocol.Halted && was != protocol.Halted {
			log.Error("ALARM: the node contradicts what was signed; see docs/signer.md", "reason", page.Reason)
		}
		was = page.State
		if a.clockError > 0 && time.Since(warned) > warnEvery {
			log.Warn("this machine's clock is ahead of both ledgers; set it, or if it is right, find what delays both nodes",
				"seconds", int(a.clockError.Seconds()))
			warned = time.Now()
		}
		clock.Set(a.clockError.Seconds())
		unread.Set(float64(a.unread()))
		halted.Set(service.Indicator(page.State == protocol.Halted))
		height.Set(float64(page.Height))
		epoch.Set(float64(page.Epoch))
		if a.epoch != nil {
			entries.Set(float64(a.epoch.record.Signed.Total()))
			served.Set(float64(len(a.epoch.heights) + len(a.epoch.lanes[0]) + len(a.epoch.lanes[1]) + len(a.epoch.lanes[2])))
		}
	}
}

func readiness(feeds map[protocol.Direction]*Feed) error {
	var reasons []error
	for _, direction := range protocol.Directions {
		if err := feeds[direction].Err(); err != nil {
			reasons = append(reasons, fmt.Errorf("%s: %w", direction, err))
		}
	}
	return errors.Join(reasons...)
}
