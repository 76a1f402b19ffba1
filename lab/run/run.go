// Package run plays a scenario from start to verdict: it starts a network, offers the load, plays the faults,
// waits for the transfers to end, and has the checker judge what the ledgers published.
package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"trestle.example/trestle/lab/fault"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// readyTimeout covers building the largest genesis on a small machine.
const readyTimeout = 20 * time.Minute

// Options say what to run, and where.
type Options struct {
	Scenario *scenario.Scenario
	// Out gets the report, the clients' record, and the network's configs and logs. An earlier run's are replaced.
	Out      string
	Shape    network.Shape
	Programs network.Programs
	// KeepData keeps the nodes' and signers' data, which is gigabytes at peak. `up` on Out then resumes the network.
	KeepData bool
	// Attach is the folder of a network that is already running, and has had no traffic. No network is started.
	Attach string
	// Probe also requires the audit and the API to answer once the transfers have ended.
	Probe    bool
	Progress func(line string)
}

// Run returns an error if there was no run to judge. A run that broke a promise, or was interrupted by ctx,
// gives a report that is not OK.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := os.MkdirAll(options.Out, 0o750); err != nil {
		return nil, err
	}
	// An old report must not pass for this run's.
	if err := os.RemoveAll(filepath.Join(options.Out, ReportFile)); err != nil {
		return nil, err
	}
	plan, err := options.plan()
	if err != nil {
		return nil, err
	}
	r := &run{Options: options, plan: plan}
	if r.faults, err = fault.NewPlayer(plan, options.Scenario.Faults, options.Attach == "", options.Progress); err != nil {
		return nil, err
	}
	r.schedule = options.Scenario.Schedule()
	var deposits, burns int
	for _, route := range r.schedule.Routes() {
		deposits, burns = deposits+len(route.Transfers[protocol.Ashgrove]), burns+len(route.Transfers[protocol.Brindle])
	}
	options.Progress(fmt.Sprintf("%s: %d deposits and %d burns in %s", options.Scenario.Name, deposits, burns, options.Scenario.Duration))

	if err := r.awaitNetwork(ctx); err != nil {
		return nil, err
	}
	defer r.stopNetwork()
	report, err := r.play(ctx)
	if err != nil {
		return nil, err
	}
	if options.Probe && ctx.Err() == nil {
		for _, route := range plan.Routes() {
			if !report.Routes[route.Scenario.RouteName()].Broken { // whose audit is bound to fail
				r.probe(ctx, route, report)
			}
		}
	}
	if r.network != nil {
		r.network.Close()
		for len(r.network.Crashes) > 0 { // such as a panic on closing
			report.Fail(ProcessCrashed, (<-r.network.Crashes).Error())
		}
		for len(r.network.OptionalCrashes) > 0 {
			report.Warnings = append(report.Warnings, (<-r.network.OptionalCrashes).Error())
		}
	}
	return report, report.write(options.Out)
}

// run is one run in progress.
type run struct {
	Options
	plan     *network.Plan
	network  *network.Network // nil when attached
	schedule *scenario.Schedule
	faults   *fault.Player
}

func (o Options) plan() (*network.Plan, error) {
	if o.Attach == "" {
		if err := network.Erase(o.Out); err != nil {
			return nil, err
		}
		return network.Create(o.Out, network.Options{Scenario: o.Scenario, Shape: o.Shape, Linked: len(o.Scenario.Faults) > 0})
	}
	plan, err := network.Load(o.Attach)
	if err != nil {
		return nil, err
	}
	if o.Scenario.HasWebhook() && !plan.Scenario.HasWebhook() || !bytes.Equal(whatGenesisDependsOn(*plan.Scenario), whatGenesisDependsOn(*o.Scenario)) {
		return nil, fmt.Errorf("the network in %s was made for other users, traffic or ledgers: make it with --scenario and this file", o.Attach)
	}
	return plan, nil
}

func whatGenesisDependsOn(s scenario.Scenario) []byte {
	funded := slices.DeleteFunc(slices.Clone(s.Faults), func(f scenario.Fault) bool { return f.Do != scenario.Flood && f.Do != scenario.Counterfeit })
	s.Name, s.Drain, s.Faults, s.Expect = "", scenario.Duration{}, funded, scenario.Expect{}
	text, _ := s.Marshal() // it came from a file, so it has a form as one
	return text
}

func (r *run) awaitNetwork(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, errors.New("the network did not become ready"))
	defer cancel()
	if r.Attach != "" {
		return r.plan.AwaitUsable(ctx, r.plan.Members(), r.Progress)
	}
	r.network, err = r.plan.Start(ctx, network.StartOptions{Programs: r.Programs, Progress: r.Progress, Schedule: r.schedule})
	return err
}

func (r *run) stopNetwork() {
	if r.network == nil {
		return
	}
	r.network.Close()
	if r.KeepData {
		return
	}
	if err := r.plan.EraseData(); err != nil {
		r.Progress("could not remove the network's data: " + err.Error())
	}
}
