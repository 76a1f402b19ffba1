package run

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
	"trestle.example/trestle/protocol"
)

const progressInterval = 5 * time.Second

// Violations that the runner finds itself. Each means that the run was not the one that the file describes.
const (
	FaultFailed    checker.Kind = "fault_failed"
	ProcessCrashed checker.Kind = "process_crashed"
	CutShort       checker.Kind = "cut_short"
)

// play is the timed part of a run, on a network that is ready.
func (r *run) play(ctx context.Context) (*Report, error) {
	var generators []*load.Generator
	var pending []checker.Pending
	var gateways []network.Member
	for route, schedule := range r.schedule.Routes() {
		generator, err := load.New(schedule, r.plan)
		if err != nil {
			return nil, err
		}
		generators, pending = append(generators, generator), append(pending, generator.Pending)
		gateways = append(gateways, r.plan.On(route).WithRole(network.Gateway)...)
	}
	judges := checker.New(r.schedule, CheckerSetups(r.plan)...)
	// Preparing a large load takes long enough to disturb a network that was ready.
	if err := r.plan.AwaitReady(ctx, gateways, r.Progress); err != nil {
		return nil, err
	}
	var processes *supervisor.Supervisor
	if r.network != nil {
		processes = r.network.Supervisor
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	trafficEnds := start.Add(r.Scenario.Duration.Duration)
	deadline := trafficEnds.Add(r.Scenario.Drain.Duration)
	r.Progress("every process is ready: the clock starts")

	played := r.faults.Play(ctx, r.network, start, deadline)
	tasks.Go(func() error { return collect(ctx, r.plan, protocol.Ashgrove, judges, generators) })
	for i, route := range r.plan.Routes() {
		tasks.Go(func() error { return collect(ctx, route, protocol.Brindle, judges[i:i+1], generators[i:i+1]) })
		tasks.Go(func() error {
			generators[i].Run(ctx, start)
			return nil
		})
	}
	tasks.Go(func() error { return r.plan.ScheduleForks(ctx, start) })
	var crashes []supervisor.Crash
	tasks.Go(func() error {
		crashes = r.watch(ctx, judges, generators, start)
		return nil
	})
	series := map[string][]network.Sample{}
	if r.network != nil {
		tasks.Go(func() error {
			r.network.WatchUsage(ctx, start, func(name string, s network.Sample) { series[name] = append(series[name], s) })
			return nil
		})
	}

	draining, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var reconciling errgroup.Group
	for i, generator := range generators {
		reconciling.Go(func() error {
			return reconcile(ctx, deadline, generator, judges[i], start, func() bool { return time.Now().After(trafficEnds) && isClosed(played) })
		})
	}
	unread := reconciling.Wait()
	await(draining, time.After(time.Until(trafficEnds)))
	await(draining, played)
	judges.Drain(draining, pending...)
	cutShort := context.Cause(ctx)
	stop()
	_ = tasks.Wait() // a task that failed is the cause above

	// The faults' last evidence, and the processes' usage, are read while all still stands as the run left it.
	report := &Report{Faults: r.faults.Records(), Processes: usage(processes, series), WallSeconds: time.Since(start).Round(time.Millisecond).Seconds()}
	for r.network != nil && len(r.network.OptionalCrashes) > 0 {
		report.Warnings = append(report.Warnings, (<-r.network.OptionalCrashes).Error())
	}
	r.Progress("checking")
	var sent []record.Record
	var unwritten error
	for i, route := range r.plan.Routes() {
		sent = append(sent, generators[i].Record())
		unwritten = errors.Join(unwritten, sent[i].Write(filepath.Join(r.Out, route.Own(recordName)+".csv"), route.Scenario))
	}
	report.Report = judges.Report(sent...)
	report.addOwnViolations(crashes, cutShort)
	if unread != nil && cutShort == nil {
		report.Fail(Unanswered, "the gateway did not report its payments: "+unread.Error())
	}
	return report, unwritten
}

// collect shows all that a ledger publishes to the checkers and the loads of the routes that use it.
func collect(ctx context.Context, route *network.Plan, chain protocol.Side, judges checker.Routes, generators []*load.Generator) error {
	source := checker.Source{Feed: route.Ledger(chain), URLs: network.URLs(route.Validators(chain))}
	return judges.Collect(ctx, chain, source, func(chain protocol.Side, p control.Publication) {
		for _, generator := range generators {
			generator.Observe(chain, p)
		}
	})
}

// reconcile waits for the gateway, if there is one, to report the end of every payment. A paused bridge will end none.
func reconcile(ctx context.Context, deadline time.Time, generator *load.Generator, judge *checker.Checker, start time.Time, isPlayed func() bool) error {
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(probePatience))
	defer cancel()
	patience, giveUp := context.WithDeadline(ctx, deadline)
	defer giveUp()
	return generator.Reconcile(ctx, patience, start, func() bool {
		isQuiet := isPlayed() && judge.IsQuiet(generator.Pending)
		if isQuiet && judge.Progress().Paused() {
			giveUp()
		}
		return isQuiet
	})
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func await[T any](ctx context.Context, event <-chan T) {
	select {
	case <-event:
	case <-ctx.Done():
	}
}

// CheckerSetups tells the checker what a network's genesis holds, for each route.
func CheckerSetups(plan *network.Plan) (setups []checker.Setup) {
	for _, route := range plan.Routes() {
		setup := checker.Setup{ChainID: route.Deployment().Brindle.ChainID, Wallets: map[common.Address]uint64{}}
		for _, chain := range protocol.Sides {
			end, limits := route.Deployment().End(chain), genesis.Caps(route.Scenario, chain)
			setup.Contracts[chain] = checker.Contracts{End: end.Bridge, Inbox: end.Inbox, Custodian: end.Custodian, Token: end.Token, Forwarder: end.Forwarder}
			setup.Caps[chain] = checker.Caps{Daily: int64(limits.Daily), Burst: int64(limits.Burst), RefillSeconds: int64(limits.Refill / time.Second)}
		}
		for n := 1; n <= plan.Wallets; n++ {
			setup.Wallets[plan.Accounts[network.WalletKey(n)]] = genesis.WalletDollars * scenario.Unit
		}
		setups = append(setups, setup)
	}
	return setups
}

// watch shows progress until ctx ends, and returns the crashes that it saw.
func (r *run) watch(ctx context.Context, judges checker.Routes, generators []*load.Generator, start time.Time) (crashes []supervisor.Crash) {
	var crashed <-chan supervisor.Crash
	if r.network != nil {
		crashed = r.network.Crashes
	}
	tick := time.NewTicker(progressInterval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return crashes
		case crash := <-crashed:
			r.Progress(crash.Error())
			crashes = append(crashes, crash)
		case <-tick.C:
			phase, elapsed := "traffic", time.Since(start).Round(time.Second)
			if elapsed > r.Scenario.Duration.Duration {
				phase = "drain"
			}
			line := fmt.Sprintf("%s %s | %s", phase, elapsed, judges)
			count, slowest := 0, time.Duration(0)
			for _, generator := range generators {
				more, wait := generator.Acknowledged()
				count, slowest = count+more, max(slowest, wait)
			}
			if count > 0 {
				line += fmt.Sprintf(" | gateway: %d more acknowledged, the slowest in %s", count, slowest.Round(time.Millisecond))
			}
			r.Progress(line)
		}
	}
}
