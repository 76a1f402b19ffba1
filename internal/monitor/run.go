package monitor

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

const (
	stepEvery    = 100 * time.Millisecond
	saveEvery    = 5 * time.Second
	webhookRetry = 2 * time.Second
)

// outcome is what a step leaves for the other goroutines.
type outcome struct {
	memory   Memory
	notReady error
}

// Run watches until ctx ends.
func Run(ctx context.Context, config Config) error {
	deployment, err := service.LoadDeployment(config.Deployment)
	if err != nil {
		return err
	}
	key, err := keys.Open(config.Key)
	if err != nil {
		return err
	}
	svc := service.New("monitor", config.Ops)
	disk := folder{config.DataDir, deployment}
	memory, err := disk.load()
	if err != nil {
		svc.Log.Warn("starting from the ledgers alone", "error", err)
	}

	ashgrove := chain.Dial(deployment.Ashgrove.ChainID, config.Ashgrove.URL)
	brindle := chain.Dial(deployment.Brindle.ChainID, config.Brindle.URL)
	monitor := New(config, deployment, [2]chain.Ledger{ashgrove, brindle}, key, memory)
	herald := &herald{log: svc.Log, url: config.Webhook, wake: service.NewWake()}
	report := newMetrics(svc.Metrics)
	newHead, newFinding := service.NewWake(), service.NewWake()
	var last atomic.Pointer[outcome]
	last.Store(&outcome{memory, errors.New("the ledgers have not been read yet")})

	step := func(ctx context.Context) error {
		err := monitor.Step(ctx, time.Now())
		now := time.Now()
		latest := &outcome{monitor.Memory(), errors.Join(monitor.posts[0].blindness(now, 0), monitor.posts[1].blindness(now, 0))}
		if len(last.Swap(latest).memory.Docket.Open) != len(latest.memory.Docket.Open) {
			newFinding.Poke()
		}
		alerts := monitor.Alerts(now)
		herald.announce(alerts)
		report(monitor, alerts, now)
		return err
	}
	save := func(context.Context) error { return disk.save(last.Load().memory) }

	svc.Go(func(ctx context.Context) { ashgrove.Watch(ctx, newHead.Poke) })
	svc.Go(func(ctx context.Context) { brindle.Watch(ctx, newHead.Poke) })
	svc.Go(func(ctx context.Context) { service.Loop(ctx, svc.Log, newHead, stepEvery, step) })
	svc.Go(func(ctx context.Context) { service.Loop(ctx, svc.Log, newFinding, saveEvery, save) })
	svc.Go(func(ctx context.Context) { service.Loop(ctx, svc.Log, herald.wake, webhookRetry, herald.flush) })
	svc.Log.Info("watching", "address", key.Address())
	return svc.Run(ctx, func() error { return last.Load().notReady })
}
