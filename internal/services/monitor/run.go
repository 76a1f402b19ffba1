package monitor

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	stepEvery    = 100 * time.Millisecond
	saveEvery    = 5 * time.Second
	webhookRetry = 2 * time.Second
)

// outcome is what a step publishes for the other goroutines.
type outcome struct {
	memory   Memory
	notReady error
}

// Run runs the monitor until ctx ends.
func Run(ctx context.Context, config Config) error {
	svc, err := daemon.Open("monitor", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	disk := dataDir{config.DataDir, svc.Deployment}
	memory, err := disk.load()
	if err != nil {
		svc.Log.Warn("starting from the ledgers alone", "error", err)
	}

	newHead, newFinding := service.NewWake(), service.NewWake()
	var ledgers [2]ethrpc.Client
	for side, urls := range [2][]string{config.Ashgrove.URLs, config.Brindle.URLs} {
		ledgers[side] = svc.DialQuorum(protocol.Side(side), newHead.Poke, urls...)
	}
	monitor := New(config, svc.Deployment, ledgers, svc.Key, memory)
	notifier := &notifier{log: svc.Log, url: config.Webhook, wake: service.NewWake()}
	report := newMetrics(svc.Metrics)
	var last atomic.Pointer[outcome]
	last.Store(&outcome{memory, errors.New("the ledgers have not been read yet")})

	step := func(ctx context.Context) error {
		err := monitor.Step(ctx, time.Now())
		now := time.Now()
		latest := &outcome{monitor.Memory(), errors.Join(monitor.watchers[protocol.Ashgrove].blindness(now, 0), monitor.watchers[protocol.Brindle].blindness(now, 0))}
		if len(last.Swap(latest).memory.Incidents.All()) != len(latest.memory.Incidents.All()) {
			newFinding.Poke()
		}
		alerts := monitor.Alerts(now)
		notifier.announce(alerts)
		report(monitor, alerts, now)
		return err
	}
	save := func(context.Context) error { return disk.save(last.Load().memory) }

	svc.Loop(svc.Log, newHead, stepEvery, step)
	svc.Loop(svc.Log, newFinding, saveEvery, save)
	svc.Loop(svc.Log, notifier.wake, webhookRetry, notifier.flush)
	svc.Log.Info("watching", "address", svc.Key.Address())
	return svc.Run(ctx, func() error { return last.Load().notReady })
}
