package monitor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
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

// Run watches every route that the config serves, until ctx ends.
func Run(ctx context.Context, config Config) error {
	network, err := configfile.LoadNetwork(config.Deployment)
	if err != nil {
		return err
	}
	served, err := config.Routes.Served(network, config.Brindle)
	if err != nil {
		return err
	}
	pauseKeys, err := daemon.OpenKeys(served, config.Key, RouteConfig.OwnKey)
	if err != nil {
		return err
	}
	svc := daemon.New("monitor", config.Ops)
	for i, one := range served {
		config.Brindle = one.Table
		watch(svc.Route(one.Route), config, pauseKeys[i])
	}
	return svc.Run(ctx, nil)
}

// watch adds the tasks of one route.
// SECURITY: routes share no goroutine, connection, key, file or queue, so that nothing on one can delay another's pause.
func watch(route *daemon.Route, config Config, key keys.Key) {
	disk := dataDirOf(config.DataDir, route.Route)
	memory, err := disk.load()
	if err != nil {
		route.Log.Warn("starting from the ledgers alone", "error", err)
	}

	newHead, news := service.NewWake(), service.NewWake()
	var ledgers [2]ethrpc.Client
	for side, urls := range [2][]string{config.Ashgrove.URLs, config.Brindle.URLs} {
		ledgers[side] = route.DialQuorum(protocol.Side(side), newHead.Poke, urls...)
	}
	monitor := New(config, route.Deployment, ledgers, key, memory)
	monitor.Overlap(func(errand func()) { go errand() })
	notifier := &notifier{route: route.Route, log: route.Log, url: config.Webhook, wake: service.NewWake()}
	notifier.restore(memory.Posts)
	report := newMetrics(route.Metrics)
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

	route.Loop(route.Log, newHead, stepEvery, step)
	route.Go(func(ctx context.Context) {
		service.Loop(ctx, route.Log, news, saveEvery, save)
		if err := save(ctx); err != nil {
			route.Log.Warn("cannot save before stopping", "error", err)
		}
	})
	route.Loop(route.Log, notifier.wake, webhookRetry, notifier.flush)
	route.Log.Info("watching", "address", key.Address())
	route.Ready = func() error { return last.Load().notReady }
}
