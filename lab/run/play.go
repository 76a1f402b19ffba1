package run

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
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
	generator, err := load.New(r.schedule, r.plan)
	if err != nil {
		return nil, err
	}
	judge := checker.New(r.schedule, CheckerSetup(r.plan))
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
	for _, chain := range protocol.Sides {
		source := checker.Source{Feed: r.plan.Ledger(chain), URLs: network.URLs(r.plan.Validators(chain))}
		tasks.Go(func() error { return judge.Collect(ctx, chain, source, generator.Observe) })
	}
	tasks.Go(func() error {
		generator.Run(ctx, start)
		return nil
	})
	var crashes []supervisor.Crash
	tasks.Go(func() error {
		crashes = r.watch(ctx, judge, start)
		return nil
	})

	draining, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	await(draining, time.After(time.Until(trafficEnds)))
	await(draining, played)
	judge.Drain(draining, generator.Pending)
	cutShort := context.Cause(ctx)
	stop()
	_ = tasks.Wait() // a task that failed is the cause above

	// The faults' last evidence, and the processes' usage, are read while all still stands as the run left it.
	report := &Report{Faults: r.faults.Records(), Processes: usage(processes), WallSeconds: time.Since(start).Round(time.Millisecond).Seconds()}
	for r.network != nil && len(r.network.OptionalCrashes) > 0 {
		report.Warnings = append(report.Warnings, (<-r.network.OptionalCrashes).Error())
	}
	r.Progress("checking")
	sent := generator.Record()
	report.Report = judge.Report(sent)
	report.addOwnViolations(crashes, cutShort)
	return report, sent.Write(filepath.Join(r.Out, recordFile))
}

func await[T any](ctx context.Context, event <-chan T) {
	select {
	case <-event:
	case <-ctx.Done():
	}
}

// CheckerSetup tells the checker what a network's genesis holds.
func CheckerSetup(plan *network.Plan) checker.Setup {
	setup := checker.Setup{Wallets: map[common.Address]uint64{}}
	for _, chain := range protocol.Sides {
		end, limits := genesis.Deployment.End(chain), genesis.Caps(plan.Scenario, chain)
		setup.Contracts[chain] = checker.Contracts{End: end.Bridge, Inbox: end.Inbox, Custodian: end.Custodian, Token: end.Token}
		setup.Caps[chain] = checker.Caps{Daily: int64(limits.Daily), Burst: int64(limits.Burst), RefillSeconds: int64(limits.Refill / time.Second)}
	}
	for n := 1; n <= plan.Wallets; n++ {
		setup.Wallets[plan.Accounts[network.WalletKey(n)]] = genesis.WalletDollars * scenario.Unit
	}
	return setup
}

// watch shows progress until ctx ends, and returns the crashes that it saw.
func (r *run) watch(ctx context.Context, judge *checker.Checker, start time.Time) (crashes []supervisor.Crash) {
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
			r.Progress(fmt.Sprintf("%s %s | %s", phase, elapsed, judge.Progress()))
		}
	}
}
