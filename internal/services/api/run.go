package api

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery         = 500 * time.Millisecond
	pollFeedsEvery     = 500 * time.Millisecond
	pollIdleFeedsEvery = 3 * time.Second
	refreshBloomsEvery = time.Second
	restoreEvery       = 15 * time.Second
	tallyEvery         = 2 * time.Second
)

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	defer runtime.KeepAlive(daemon.Ballast())
	network, err := configfile.LoadNetwork(config.Deployment)
	if err != nil {
		return err
	}
	served, err := config.Served(network)
	if err != nil {
		return err
	}
	stores, failures := make([]*index.Store, len(served)), make([]error, len(served))
	var opening sync.WaitGroup
	for i, one := range served {
		opening.Go(func() { stores[i], failures[i] = index.Open(ctx, config.indexLocation(one.Route), one.Route) })
	}
	opening.Wait()
	if !slices.Contains(failures, nil) {
		return failures[0]
	}

	svc, routes := daemon.New("api", config.Ops), newRouteSet(network)
	for i, one := range served {
		route := svc.Route(one.Route)
		if failures[i] != nil {
			route.Log.Error("the route is not served until its index is mended and the replica restarted", "error", failures[i])
			routes.unopened[route.Name], route.Ready = failures[i], func() error { return failures[i] }
			continue
		}
		defer stores[i].Close()
		own := config.of(one, served)
		var nodes [2]*ethrpc.Quorum
		wakes := [2]service.Wake{service.NewWake(), service.NewWake()}
		for _, side := range protocol.Sides {
			nodes[side] = route.DialQuorum(side, wakes[side].Poke, own.ledger(side).URLs...)
			defer nodes[side].Close()
		}
		if err := routes.newServer(own, one.Route, stores[i], nodes, route.Log).addTasks(route, wakes); err != nil {
			return err
		}
		svc.AllowConnections(config.Limits.Streams)
	}
	svc.Serve(config.Listen, config.TLS, routes.handler())
	return svc.Run(ctx, nil)
}

func (s *server) addTasks(route *daemon.Route, wakes [2]service.Wake) (err error) {
	if s.feeds, err = feed.NewReader(s.config.SignersCA); err != nil {
		return err
	}
	for side, ledger := range s.ledgers {
		route.Loop(s.log.With("ledger", ledger.side.String()), wakes[side], retryEvery, ledger.follow)
	}
	if s.store.LacksVersion1() {
		s.log.Info("the database lacks transfers of the bridge that was taken over, so they are read from its logs")
	}
	route.Loop(s.log, service.NewWake(), restoreEvery, s.restoreVersion1)
	every := func(interval time.Duration, task func(context.Context)) {
		route.Go(func(ctx context.Context) {
			for service.Sleep(ctx, interval) {
				task(ctx)
			}
		})
	}
	every(measureEvery, s.measure)
	every(tallyEvery, s.tally)
	every(refreshBloomsEvery, func(ctx context.Context) { _ = s.store.RefreshBlooms(ctx) }) // The indexers report a database that fails.
	for _, side := range protocol.Sides {
		every(readGovernanceEvery, func(ctx context.Context) { s.readGovernance(ctx, side) })
	}
	for _, direction := range protocol.Directions {
		for signer := range s.config.Signers {
			var polledAt time.Time
			every(pollFeedsEvery, func(ctx context.Context) {
				if s.hasWaiting(direction) || time.Since(polledAt) >= pollIdleFeedsEvery {
					polledAt = time.Now()
					s.pollFeed(ctx, direction, signer)
				}
			})
		}
	}
	for _, hook := range s.config.Webhooks {
		source, err := s.newWebhookSource(hook, route.Metrics)
		if err != nil {
			return err
		}
		route.Go(func(ctx context.Context) { source.sender.Run(ctx, source) })
		route.Go(func(ctx context.Context) { source.sender.WatchLag(ctx, source.lag) })
	}
	if retention := s.config.Retention.Duration; retention > 0 {
		every(pruneEvery(retention), func(ctx context.Context) {
			if err := s.prune(ctx); err != nil && ctx.Err() == nil {
				s.log.Warn("cannot prune the index; will retry", "error", err)
			}
		})
	}
	route.Go(s.fanOutEvents)
	s.mount(route.Metrics)
	s.registerGauges(route.Metrics)
	route.Ready = s.behind
	return nil
}

func (s *server) registerGauges(registry prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_api_" + name, Help: help, ConstLabels: labels}, value)
	}
	for _, ledger := range s.ledgers {
		labels := prometheus.Labels{"ledger": ledger.side.String()}
		gauge("behind", "1 while this replica is behind the ledger.", labels, func() float64 { return service.Indicator(ledger.behind() != nil) })
		gauge("indexed_block", "The newest block in the index.", labels, func() float64 { return float64(ledger.status().Indexed) })
		gauge("block_age_seconds", "How old that block is.", labels, func() float64 { return ledger.status().AgeSeconds })
	}
	for _, direction := range protocol.Directions {
		labels := prometheus.Labels{"direction": string(direction)}
		health := func() Health { return s.conditions(direction).health() }
		gauge("oldest_waiting_seconds", "How long ago the oldest undelivered transfer became final.", labels,
			func() float64 { return health().OldestWaitingSeconds })
		gauge("unexplained_waiting_seconds", "The same, unless a cap or a pause explains it. It is NaN while the replica is catching up.", labels,
			func() float64 { return s.conditions(direction).unexplainedSeconds() })
		for _, state := range healthStates {
			gauge("health", "1 for the health that /v1/status reports.", prometheus.Labels{"direction": string(direction), "health": state},
				func() float64 { return service.Indicator(health().Health == state) })
		}
	}
}
