package monitor

import (
	"context"
	"errors"
	"slices"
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

// hasNews reports whether the memory has gained something that the ledgers may never show again.
func (m Memory) hasNews(old Memory) bool {
	sameGap := func(a, b Bookmark) bool { return a.ShortestGap == b.ShortestGap }
	return len(m.Incidents.All()) != len(old.Incidents.All()) || !slices.EqualFunc(m.Bookmarks[:], old.Bookmarks[:], sameGap)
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

	newHead, news := service.NewWake(), service.NewWake()
	var ledgers [2]ethrpc.Client
	for side, urls := range [2][]string{config.Ashgrove.URLs, config.Brindle.URLs} {
		ledgers[side] = svc.DialQuorum(protocol.Side(side), newHead.Poke, urls...)
	}
	monitor := New(config, svc.Deployment, ledgers, svc.Key, memory)
	monitor.Overlap(func(errand func()) { go errand() })
	notifier := &notifier{log: svc.Log, url: config.Webhook, wake: service.NewWake()}
	notifier.restore(memory.Posts)
	report := newMetrics(svc.Metrics)
	var last atomic.Pointer[outcome]
	last.Store(&outcome{memory, errors.New("the ledgers have not been read yet")})

	step := func(ctx context.Context) error {
		err := monitor.Step(ctx, time.Now())
		now := time.Now()
		alerts := monitor.Alerts(now)
		changed := notifier.announce(alerts) // This comes first, so that no saved bookmark has passed an alert that is not saved.
		notifier.endInherited(monitor.HasChecked)
		latest := &outcome{monitor.Memory(), monitor.NotReady(now)}
		if latest.memory.hasNews(last.Swap(latest).memory) || changed {
			news.Poke()
		}
		report(monitor, alerts, now)
		return err
	}
	save := func(context.Context) error {
		memory := last.Load().memory
		memory.Posts = notifier.posts()
		return disk.save(memory)
	}

	svc.Loop(svc.Log, newHead, stepEvery, step)
	svc.Go(func(ctx context.Context) {
		service.Loop(ctx, svc.Log, news, saveEvery, save)
		if err := save(ctx); err != nil {
			svc.Log.Warn("cannot save before stopping", "error", err)
		}
	})
	svc.Loop(svc.Log, notifier.wake, webhookRetry, notifier.flush)
	svc.Log.Info("watching", "address", svc.Key.Address())
	return svc.Run(ctx, func() error { return last.Load().notReady })
}
