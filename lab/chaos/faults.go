package chaos

import (
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// roles are the promises' assumptions: what may be done to whom. Anything else may happen to anybody, for a while.
type roles struct {
	// corrupt are the two operators whose keys and nodes may lie.
	corrupt []scenario.Target
	// spare may be lost for good: the corrupt, a coordinator, the APIs, the monitor, and perhaps a validator of each ledger.
	spare []scenario.Target
	// forgetful may lose their data. Such a validator needs both others to rejoin, so its ledger has none to spare.
	forgetful []scenario.Target
	// sparesOnly leaves everybody else alone.
	sparesOnly bool
}

func numbered(format string, count int) (targets []scenario.Target) {
	for n := 1; n <= count; n++ {
		targets = append(targets, scenario.Target(fmt.Sprintf(format, n)))
	}
	return targets
}

var (
	processes    = scenario.Default().Processes
	operators    = numbered("operator-%d", 5)
	coordinators = numbered("coordinator-%d", 2)
	apis         = numbered("api-%d", 2)
	monitor      = []scenario.Target{"monitor", "monitor/ashgrove", "monitor/brindle"}
	ledgers      = []scenario.Target{"ashgrove", "brindle"}
	leaders      = []scenario.Target{"ashgrove/leader", "brindle/leader"}
	validators   = slices.Concat(processes(ledgers[0]), processes(ledgers[1]))
)

// withParts lists operators as wholes and as their processes.
func withParts(operators []scenario.Target) (targets []scenario.Target) {
	for _, operator := range operators {
		targets = append(append(targets, operator), processes(operator)...)
	}
	return targets
}

func only(targets []scenario.Target, kinds ...scenario.Kind) []scenario.Target {
	return slices.DeleteFunc(slices.Clone(targets), func(t scenario.Target) bool { return !slices.Contains(kinds, t.Kind()) })
}

func (d *drawing) castRoles() {
	order := d.Perm(len(operators))
	d.corrupt = withParts([]scenario.Target{operators[order[0]], operators[order[1]]})
	d.spare = slices.Concat(d.corrupt, apis, []scenario.Target{pick(d, coordinators...)})
	d.forgetful = slices.Concat(withParts(operators), coordinators, apis, monitor)
	for _, ledger := range ledgers {
		if validator := pick(d, processes(ledger)...); d.chance(0.5) {
			d.spare = append(d.spare, validator)
		} else {
			d.forgetful = append(d.forgetful, pick(d, validator, ledger+"/leader"))
		}
	}
}

// fault draws a verb, and then whom it may be done to, if anybody.
func (d *drawing) fault() (f scenario.Fault, allowed bool) {
	f = scenario.Fault{At: d.span(time.Second, d.lasts), For: d.span(50*time.Millisecond, d.lasts*3/4)}
	if d.chance(0.6) {
		f.At.Duration, f.For = (d.lasts - f.At.Duration), d.span(3*time.Second, d.lasts*3/4)
	}
	f.Do = pick(d, scenario.Kill, scenario.Kill, scenario.Freeze, scenario.Cut, scenario.Cut, scenario.Slow, scenario.Wipe,
		scenario.Rewind, scenario.Lag, scenario.Lag, scenario.Reorg, scenario.Reorg, scenario.Poison, scenario.Halt,
		scenario.Lie, scenario.Lie, scenario.Lie, scenario.Steal, scenario.Rotate, scenario.Flood)
	candidates := d.arm(&f)
	if d.sparesOnly && f.Do != scenario.Reorg && f.Do != scenario.Flood {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(t scenario.Target) bool { return !slices.Contains(d.spare, t) })
	}
	if len(candidates) == 0 {
		return f, false
	}

	// The kind comes first, or the many nodes would crowd out the few coordinators and leaders.
	var kinds []scenario.Kind
	for _, target := range candidates {
		if !slices.Contains(kinds, target.Kind()) {
			kinds = append(kinds, target.Kind())
		}
	}
	for range pick(d, 1, 1, 1, 2, 3) {
		if target := pick(d, only(candidates, pick(d, kinds...))...); !slices.Contains(f.Target, target) {
			f.Target = append(f.Target, target)
		}
	}
	if f.Do == scenario.Wipe || f.Do == scenario.Rewind { // Next time the leader may be another validator.
		d.forgetful = slices.DeleteFunc(d.forgetful, func(t scenario.Target) bool {
			return t.Kind() == scenario.Leader && slices.Contains(f.Target, t)
		})
	}
	spare := !slices.ContainsFunc(f.Target, func(t scenario.Target) bool { return !slices.Contains(d.spare, t) })
	if f.Do == scenario.Reorg || f.Do == scenario.Rotate || f.Do == scenario.Flood || spare && d.chance(0.4) {
		f.For.Duration = 0
	}
	return f, true
}

// arm fills in the verb's own keys, and returns the targets that the assumptions leave it.
func (d *drawing) arm(f *scenario.Fault) []scenario.Target {
	everyone := slices.Concat(withParts(operators), coordinators, apis, monitor, ledgers, leaders, validators)
	switch f.Do {
	case scenario.Slow:
		f.Delay = d.span(5*time.Millisecond, 3*time.Second)
	case scenario.Wipe:
		return d.forgetful
	case scenario.Rewind:
		f.Age = d.span(200*time.Millisecond, 2*d.lasts)
		return d.forgetful
	case scenario.Lag:
		f.Behind = d.span(300*time.Millisecond, d.lasts*3/4)
		return only(everyone, scenario.Operator, scenario.SignerNode, scenario.MonitorNode, scenario.Validator, scenario.Leader)
	case scenario.Poison: // The monitor believes its own nodes, and would rightly pause.
		return slices.Concat(only(d.corrupt, scenario.Operator, scenario.SignerNode), leaders, validators)
	case scenario.Reorg:
		ledger := pick(d, ledgers...)
		deepest := d.Ledger(ledger.Chain()).ReorgDepth[1]
		f.Depth, f.DropShare = pick(d, deepest, 1+d.IntN(deepest)), pick(d, 0, 0.5, 1)
		return []scenario.Target{ledger}
	case scenario.Halt:
		return ledgers
	case scenario.Flood:
		f.Count, f.Batch = pick(d, 100, 1_000, 3_000), pick(d, 0, 0, 100)
		return ledgers
	case scenario.Lie:
		if d.chance(0.5) {
			if f.Mode = pick(d, scenario.CoordinatorModes...); f.Mode == "dawdle" {
				f.Pace = pick(d, 0.3, 0.7, 0.95)
			}
			return coordinators
		}
		f.Mode = pick(d, scenario.SignerModes...)
		return only(d.corrupt, scenario.Signer, scenario.Operator)
	case scenario.Steal:
		return only(d.corrupt, scenario.Signer, scenario.Operator)
	case scenario.Rotate:
		return []scenario.Target{pick(d, operators...)}
	}
	return everyone
}

// varyLedgerFaults makes some halts catch up, and some reorgs change the chain's length.
func (d *drawing) varyLedgerFaults() {
	for i := range d.Faults {
		f := &d.Faults[i]
		f.CatchUp = f.Do == scenario.Halt && d.chance(0.5)
		if f.Do != scenario.Reorg || d.chance(0.3) {
			continue
		}
		f.ReplaceWith = new(pick(d, 1, 1, max(1, f.Depth-1), f.Depth+1))
		if chain := f.Target[0].Chain(); deepestReorg(d.Faults, chain) > d.Ledger(chain).ReorgDepth[1] {
			f.ReplaceWith = nil
		}
	}
}

// returnForRestarts has a validator that was to be lost for good come back if another of its ledger restarts, since that
// one takes no part until both others have answered it.
func (d *drawing) returnForRestarts() {
	var returns []scenario.Fault
	for i := range d.Faults {
		f := &d.Faults[i]
		if f.For.Duration != 0 || !slices.Contains([]scenario.Verb{scenario.Kill, scenario.Freeze, scenario.Cut, scenario.Slow}, f.Do) {
			continue
		}
		for _, lost := range only(f.Target, scenario.Validator) {
			if restart := lastRestartBeside(lost, d.Faults); restart > 0 {
				f.Target = slices.DeleteFunc(slices.Clone(f.Target), func(t scenario.Target) bool { return t == lost })
				back := *f
				back.Target, back.For.Duration = []scenario.Target{lost}, max(restart-f.At.Duration, 0)+5*time.Second
				returns = append(returns, back)
			}
		}
	}
	d.Faults = append(slices.DeleteFunc(d.Faults, func(f scenario.Fault) bool { return len(f.Target) == 0 }), returns...)
}

// lastRestartBeside is when the faults last start another validator of that one's ledger, or zero.
func lastRestartBeside(validator scenario.Target, faults []scenario.Fault) (last time.Duration) {
	for _, f := range faults {
		for _, t := range only(f.Target, scenario.Validator, scenario.Leader, scenario.WholeLedger) {
			if t != validator && t.Chain() == validator.Chain() && (f.Do == scenario.Kill || f.Do == scenario.Wipe || f.Do == scenario.Rewind) {
				last = max(last, f.At.Duration+f.For.Duration)
			}
		}
	}
	return last
}

// deepestReorg is how far below a ledger's highest block the faults can reach. Other faults may delay them until
// they all come at once, and then each starts from a chain that the others have shortened.
func deepestReorg(faults []scenario.Fault, chain protocol.Side) int {
	shortened, deepest := 0, 0
	for _, f := range faults {
		if f.Do == scenario.Reorg && f.Target[0].Chain() == chain {
			lost := max(0, f.Depth-f.NewBlocks())
			shortened, deepest = shortened+lost, max(deepest, f.Depth-lost)
		}
	}
	return shortened + deepest
}
