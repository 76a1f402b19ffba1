// Package fault plays a scenario's faults against a running network, and gathers evidence that each took effect.
//
// Each fault runs on its own clock, and each of its targets in its own goroutine. Faults may overlap on one
// target: a verb takes a counted hold and gives it back, and never sets a state outright.
//
// To add a verb, write its begin function and list it in verbs.
package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
)

// verb is how one word of the scenario format is carried out.
type verb struct {
	// expand turns one target of the file into those that begin is called for. A leader is resolved later.
	expand func(*scenario.Scenario, scenario.Target) []scenario.Target
	// needsOnlyKey is for a thief, since every network has all five signers' keys, however few it runs.
	needsOnlyKey bool
	// remote verbs need no supervisor, so they also work on a network that runs on other machines.
	remote bool
	// prepare, if any, is called when the run starts, and must have returned before the fault begins.
	prepare func(context.Context, *act) error
	begin   func(context.Context, *act) (effect, error)
}

var verbs = map[scenario.Verb]verb{
	scenario.Kill:        {expand: (*scenario.Scenario).Processes, begin: kill},
	scenario.Restart:     {expand: (*scenario.Scenario).Processes, begin: restart},
	scenario.Freeze:      {expand: (*scenario.Scenario).Processes, begin: freeze},
	scenario.Cut:         {expand: (*scenario.Scenario).Processes, begin: cut},
	scenario.Slow:        {expand: (*scenario.Scenario).Processes, begin: slow},
	scenario.Wipe:        {expand: (*scenario.Scenario).Processes, begin: wipe},
	scenario.Rewind:      {expand: (*scenario.Scenario).Processes, begin: rewind, prepare: snapshot},
	scenario.Lag:         {expand: nodes, begin: lag, remote: true},
	scenario.Reorg:       {expand: itself, begin: reorg, remote: true},
	scenario.Halt:        {expand: itself, begin: halt, remote: true},
	scenario.Flood:       {expand: itself, begin: floodLedger, remote: true},
	scenario.Counterfeit: {expand: itself, begin: counterfeit, remote: true},
	scenario.Poison:      {expand: nodes, begin: poisonNode},
	scenario.Lie:         {expand: services, begin: lie},
	scenario.Steal:       {expand: signers, begin: steal, needsOnlyKey: true, remote: true},
	scenario.Rotate:      {expand: signers, begin: rotate},
}

func itself(_ *scenario.Scenario, target scenario.Target) []scenario.Target {
	return []scenario.Target{target}
}

func nodes(s *scenario.Scenario, target scenario.Target) []scenario.Target {
	return slices.DeleteFunc(s.Processes(target), func(t scenario.Target) bool { return t.Kind() == scenario.Signer })
}

// effect is a fault in force. Either function may be nil.
type effect struct {
	// witness is called last thing while it is in force. It adds to the evidence, and fails if there was no effect.
	witness func() error
	// undo ends it. It is not called for a fault that lasts until the run ends.
	undo func(context.Context) error
}

// act is one fault on one target.
type act struct {
	*Player
	scenario.Fault
	// plan is the view of the route that the target's ledger belongs to.
	plan     *network.Plan
	id       int
	target   scenario.Target
	evidence Evidence
	failure  error
}

// Evidence is what was observed of one fault on one target.
type Evidence map[string]any

// Record is a fault's entry in the report.
type Record struct {
	Do         scenario.Verb     `json:"do"`
	Target     []scenario.Target `json:"target"`
	AtSeconds  float64           `json:"at_s"`
	ForSeconds *float64          `json:"for_s"` // null: until the run ended
	TookEffect bool              `json:"took_effect"`
	Error      string            `json:"error,omitempty"`
	Evidence   []Evidence        `json:"evidence"`
}

// Player plays one run's faults.
type Player struct {
	layout     *network.Plan
	supervisor *supervisor.Supervisor
	programs   network.Programs
	say        func(line string)
	start      time.Time
	acts       [][]*act // by fault

	ledgers map[string]*ledgerState // by name
	theft   theftState
	// governing is held by whoever sends from the admin's account.
	governing sync.Mutex
	// rolling is held from the start of a restart until that process is ready again.
	rolling sync.Mutex
	lags    lagState
	poisons poisonState

	pending sync.WaitGroup // acts that have something left to do before the run's last moment
	running sync.WaitGroup
}

// ledgerState is what the faults on one ledger share.
type ledgerState struct {
	halts        haltState
	floods       floodState
	counterfeits counterfeitState
}

func (a *act) ledgerState() *ledgerState { return a.ledgers[a.target.Ledger()] }

// ledger is the client of the validators of the target's ledger.
func (a *act) ledger() control.Ledger { return a.plan.Ledger(a.target.Chain()) }

// NewPlayer checks that the plan's network has each target, and that each verb can be played. Unless local, the
// network's processes belong to other machines.
func NewPlayer(plan *network.Plan, faults []scenario.Fault, local bool, say func(line string)) (*Player, error) {
	p := &Player{layout: plan, say: say, acts: make([][]*act, len(faults)), ledgers: map[string]*ledgerState{}}
	for _, name := range plan.Scenario.LedgerNames() {
		p.ledgers[name] = &ledgerState{}
	}
	id := 0
	for i, fault := range faults {
		how, known := verbs[fault.Do]
		if !known {
			return nil, fmt.Errorf("fault %d: this build of trestle-lab cannot %s", i+1, fault.Do)
		}
		if !local && !how.remote {
			return nil, fmt.Errorf("fault %d: only the process's own machine can %s it: take the fault out, and inject it there", i+1, fault.Do)
		}
		for _, listed := range fault.Target {
			targets, err := how.targets(plan, listed)
			if err != nil {
				return nil, fmt.Errorf("fault %d: %w", i+1, err)
			}
			for _, target := range targets {
				id++
				p.acts[i] = append(p.acts[i], &act{Player: p, Fault: fault, id: id, target: target, evidence: Evidence{"target": target}})
			}
		}
	}
	return p, nil
}

// targets lists what the verb acts on for one target of the file.
func (v verb) targets(plan *network.Plan, listed scenario.Target) (all []scenario.Target, _ error) {
	for _, target := range v.expand(plan.Scenario, listed) {
		_, isMember := plan.Member(string(target))
		kind := target.Kind()
		isStandIn := kind == scenario.Leader || kind == scenario.WholeLedger || kind == scenario.DatabaseRole
		if !isMember && !isStandIn && !v.needsOnlyKey {
			return nil, fmt.Errorf("this network has no %s", target)
		}
		all = append(all, target)
	}
	return all, nil
}

// Play starts the faults' clock at start, and returns at once. The run ends when ctx does, at the latest at
// deadline. The channel is closed when nothing is left to begin or undo before then.
func (p *Player) Play(ctx context.Context, local *network.Network, start, deadline time.Time) <-chan struct{} {
	p.start = start
	if local != nil {
		p.supervisor, p.programs = local.Supervisor, local.Programs
	}
	for _, a := range slices.Concat(p.acts...) {
		a.plan = p.layout.On(p.layout.Scenario.RouteOf(a.target.Ledger())) // Only now does the plan have its ports.
		p.pending.Add(1)
		settled := sync.OnceFunc(p.pending.Done)
		p.running.Go(func() {
			defer settled()
			if a.failure = a.play(ctx, deadline, settled); a.failure != nil {
				p.say(fmt.Sprintf("%s %s failed: %v", a.Do, a.target, a.failure))
			}
		})
	}
	played := make(chan struct{})
	go func() {
		p.pending.Wait()
		close(played)
	}()
	return played
}

func (a *act) play(ctx context.Context, deadline time.Time, settled func()) error {
	how, at := verbs[a.Do], a.start.Add(a.At.Duration)
	if at.After(deadline) {
		return errors.New("it is due after the run's duration and drain are over")
	}
	if how.prepare != nil {
		if err := how.prepare(ctx, a); err != nil {
			return err
		}
	}
	if !sleepUntil(ctx, at) {
		return errors.New("the run ended before it was due")
	}
	if err := a.resolveRole(ctx); err != nil {
		return err
	}
	end := time.Now().Add(a.For.Duration)
	a.evidence["began_s"] = seconds(time.Since(a.start))
	inForce, err := how.begin(ctx, a)
	if err != nil {
		return err
	}
	a.say(fmt.Sprintf("%s %s", a.Do, a.target))

	if a.For.Duration == 0 || end.After(deadline) {
		settled()
		<-ctx.Done()
	}
	timed := sleepUntil(ctx, end)
	if inForce.witness != nil {
		err = inForce.witness()
	}
	if !timed || inForce.undo == nil {
		return err
	}
	if failure := inForce.undo(ctx); failure != nil && ctx.Err() == nil {
		return errors.Join(err, fmt.Errorf("undo: %w", failure))
	}
	a.evidence["ended_s"] = seconds(time.Since(a.start))
	a.say(fmt.Sprintf("%s %s is over", a.Do, a.target))
	settled()
	a.timeRecovery(ctx)
	return err
}

// resolveRole replaces a leader, a primary or a standby by the process that is that now, waiting out an election if need be.
func (a *act) resolveRole(ctx context.Context) error {
	switch a.target.Kind() {
	case scenario.Leader:
		i, status, err := a.ledger().Leader(ctx)
		if err != nil {
			return err
		}
		a.target = scenario.Target(a.plan.Validators(a.target.Chain())[i].Name)
		a.evidence["leader"], a.evidence["term"] = a.target, status.Term
	case scenario.DatabaseRole:
		machine, err := a.plan.DatabaseIn(ctx, a.target)
		if err != nil {
			return err
		}
		a.target, a.evidence["machine"] = scenario.Target(machine.Name), machine.Name
	}
	return nil
}

// candidates lists the processes that the target may turn out to be.
func (a *act) candidates() []network.Member {
	switch a.target.Kind() {
	case scenario.Leader:
		return a.plan.Validators(a.target.Chain())
	case scenario.DatabaseRole:
		return a.plan.WithRole(network.Database)
	}
	member, _ := a.plan.Member(string(a.target))
	return []network.Member{member}
}

// timeRecovery notes how long a process took to be ready again, if it got there before the run ended.
func (a *act) timeRecovery(ctx context.Context) {
	member, isProcess := a.plan.Member(string(a.target))
	if !isProcess {
		return
	}
	undone := time.Now()
	a.evidence["ready_after_s"] = nil
	if a.plan.AwaitReady(ctx, []network.Member{member}, func(string) {}) == nil {
		a.evidence["ready_after_s"] = seconds(time.Since(undone))
	}
}

// Records waits for the faults to give their evidence, which they do once Play's context has ended.
func (p *Player) Records() []Record {
	p.running.Wait()
	records := make([]Record, len(p.acts))
	for i, acts := range p.acts {
		fault := acts[0].Fault
		record := Record{Do: fault.Do, Target: fault.Target, AtSeconds: seconds(fault.At.Duration), TookEffect: true}
		if fault.For.Duration > 0 {
			record.ForSeconds = new(seconds(fault.For.Duration))
		}
		for _, a := range acts {
			record.Evidence = append(record.Evidence, a.evidence)
			if a.failure != nil && record.TookEffect {
				record.TookEffect, record.Error = false, fmt.Sprintf("%s %s: %v", a.Do, a.target, a.failure)
			}
		}
		records[i] = record
	}
	return records
}

// sleepUntil returns false if ctx ends first.
func sleepUntil(ctx context.Context, moment time.Time) bool {
	return service.Sleep(ctx, time.Until(moment)) && ctx.Err() == nil
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
