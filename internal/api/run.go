package api

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery     = 500 * time.Millisecond
	pollFeedsEvery = 500 * time.Millisecond
	// The heap is small, so by default it would be collected many times a second, each a wait on a busy machine.
	gcPercent = 800
)

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	deployment, err := service.LoadDeployment(config.Deployment)
	if err != nil {
		return err
	}
	store, err := index.Open(ctx, config.indexLocation(), deployment)
	if err != nil {
		return err
	}
	defer store.Close()

	svc := service.New("api", config.Ops)
	var ledgers [2]ledger
	var wakes [2]service.Wake
	for _, side := range index.Sides {
		dialled, wake := chain.Dial(deployment.Route(side.Outbound()).Source.ChainID, config.ledger(side).URLs...), service.NewWake()
		defer dialled.Close()
		svc.Go(func(ctx context.Context) { dialled.Watch(ctx, wake.Poke) })
		ledgers[side], wakes[side] = nodes{dialled}, wake
	}
	s := newServer(config, deployment, store, ledgers, svc.Log)
	if s.feeds, err = feed.NewReader(config.SignersCA); err != nil {
		return err
	}
	for side, end := range s.ends {
		svc.Go(func(ctx context.Context) {
			service.Loop(ctx, svc.Log.With("ledger", end.side.String()), wakes[side], retryEvery, end.follow)
		})
	}
	for _, direction := range protocol.Directions {
		for signer := range config.Signers {
			svc.Go(func(ctx context.Context) {
				for service.Sleep(ctx, pollFeedsEvery) {
					s.pollFeed(ctx, direction, signer)
				}
			})
		}
	}
	for _, hook := range config.Webhooks {
		courier, err := s.newCourier(hook)
		if err != nil {
			return err
		}
		svc.Go(courier.run)
	}
	svc.Serve(config.Listen, config.TLS, s.handler(svc.Metrics))
	s.registerGauges(svc.Metrics)
	return svc.Run(ctx, s.behind)
}

func (s *server) registerGauges(registry prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_api_" + name, Help: help, ConstLabels: labels}, value)
	}
	for _, end := range s.ends {
		labels := prometheus.Labels{"ledger": end.side.String()}
		gauge("behind", "1 while this replica is behind the ledger.", labels, func() float64 { return service.Indicator(end.behind() != nil) })
		gauge("indexed_block", "The newest block in the index.", labels, func() float64 { return float64(end.status().Indexed) })
	}
	for _, courier := range s.couriers {
		gauge("webhook_failures", "The attempts in a row that have failed.", prometheus.Labels{"webhook": courier.Name},
			func() float64 { return float64(courier.failures.Load()) })
	}
}
