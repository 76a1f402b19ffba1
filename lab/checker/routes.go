package checker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Routes are the checkers of all of a run's routes, with Brindle's first. Each judges its route as if there were no other.
type Routes []*Checker

// New makes the checkers for a network whose genesis came from the schedule. It takes a Setup for each route.
func New(schedule *scenario.Schedule, setups ...Setup) (all Routes) {
	home := schedule.Opening(protocol.Ashgrove)
	for i, route := range schedule.Routes() {
		setup, destination := setups[i], route.Opening(protocol.Brindle)
		home.Balances[setup.Contracts[protocol.Ashgrove].Custodian] = destination.Supply
		maps.Copy(home.Balances, setup.Wallets)
		c := newChecker(route, setup, [2]scenario.Opening{home, destination})
		for _, other := range slices.Delete(slices.Clone(setups), i, i+1) {
			at := other.Contracts[protocol.Ashgrove]
			c.ledgers[protocol.Ashgrove].foreign[at.End], c.ledgers[protocol.Ashgrove].foreign[at.Custodian] = true, true
		}
		for _, l := range c.ledgers {
			for _, each := range setups {
				l.chainIDs = append(l.chainIDs, each.ChainID)
			}
		}
		all = append(all, c)
	}
	return all
}

// checkCrossing names the cause if a transaction does not balance on this route, and involves another's Vault or Escrow.
func (in *inspection) checkCrossing(e *events, findings []finding, delivered []delivery) {
	isUnbalanced := slices.ContainsFunc(findings, func(f finding) bool { return f.kind == UnexplainedTokens || f.kind == Missing }) ||
		slices.ContainsFunc(delivered, func(d delivery) bool { return d.outcome == lost })
	if isUnbalanced && (e.hasForeignLog || slices.ContainsFunc(e.moves, func(m move) bool { return in.foreign[m.from] || in.foreign[m.to] })) {
		in.report(CrossedRoutes, "money crossed between this route's Escrow and another's", e.tx)
	}
}

// isForeign tells whether a block's ith transaction called another route's Vault.
func (l *blockTree) isForeign(txs types.Transactions, i int) bool {
	return i < len(txs) && txs[i].To() != nil && l.foreign[*txs[i].To()]
}

// Drain waits until the load is all in and nothing more can be delivered on any route, or until ctx ends. Then it
// stops observing, so that a later reorg cannot reopen what had ended. It takes a Pending for each route.
func (all Routes) Drain(ctx context.Context, pending ...Pending) {
	tick := time.NewTicker(50 * time.Millisecond)
	defer tick.Stop()
	for !all.seal(pending, ctx.Err() != nil) {
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}

func (all Routes) seal(pending []Pending, regardless bool) bool {
	isQuiet := true
	for route, c := range all {
		c.mu.Lock()
		defer c.mu.Unlock()
		isQuiet = isQuiet && c.isQuiet(pending[route])
	}
	for _, c := range all {
		c.sealed = regardless || isQuiet
	}
	return regardless || isQuiet
}

// String shows each route's progress.
func (all Routes) String() string {
	var parts []string
	for _, c := range all {
		progress := c.Progress()
		parts = append(parts, fmt.Sprintf("ashgrove %s | %s %s", progress[protocol.Ashgrove], c.schedule.Scenario.RouteName(), progress[protocol.Brindle]))
	}
	return strings.Join(parts, " || ")
}

// Report judges all that has been observed. It takes the clients' record of each route.
func (all Routes) Report(sent ...record.Record) *Report {
	played := all[0].schedule.Scenario
	report := &Report{
		Name: played.Name, Seed: played.Seed, Violations: Violations{}, Tolerated: Violations{},
		Routes: map[string]*RouteReport{}, Destinations: map[string]LedgerReport{}, names: played.RouteNames(),
	}
	var verdicts []*verdict
	for route, c := range all {
		c.mu.Lock()
		defer c.mu.Unlock()
		verdicts = append(verdicts, c.replay(sent[route]))
	}
	onward := joinOnward(verdicts)
	for route, c := range all {
		c.judge(verdicts[route], sent[route], onward)
	}
	report.Onward, report.Fillers = onward.read(), map[string]map[string]Filler{}
	for route, v := range verdicts {
		name := report.names[route]
		for filler, figures := range v.fillers {
			if report.Fillers[filler] == nil {
				report.Fillers[filler] = map[string]Filler{}
			}
			report.Fillers[filler][name] = figures
		}
		for _, violation := range slices.Concat(v.violations, v.tolerated) {
			violation.Route = name
		}
		report.Violations, report.Tolerated = append(report.Violations, v.violations...), append(report.Tolerated, v.tolerated...)
		report.Routes[name] = new(v.RouteReport)
		if route == 0 {
			report.RouteReport, report.Brindle = v.RouteReport, v.destination
		} else {
			report.Destinations[name] = v.destination
		}
	}
	report.OK = len(report.Violations) == 0
	return report
}

// Fail adds a violation that the caller found itself.
func (r *Report) Fail(kind Kind, message string) {
	r.OK = false
	r.Violations.addApart(kind, message)
}

func (all *Violations) addApart(kind Kind, message string) {
	*all = append(*all, &Violation{Kind: kind, Message: message, Count: 1, Transactions: []common.Hash{}})
}
