// Package chaos draws scenarios from seeds, and runs them on real processes.
//
// A drawn scenario expects only what is promised under its faults. Whatever fails is a bug: in the bridge, or in the lab.
package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"trestle.example/trestle/lab/scenario"
)

// Kinds are the sorts of scenario that a seed can give.
var Kinds = map[string]func(seed int64) *scenario.Scenario{
	"any": Any, "theft": Theft, "timely": Timely, "gateway": Gateway, "gateway-sqlite": GatewaySQLite,
}

// Any stays within what safety assumes, and lets the bridge be held up for a while.
func Any(seed int64) *scenario.Scenario { return mustDrain("chaos", seed).withFaults() }

func mustDrain(kind string, seed int64) *drawing {
	d := newDrawing(kind, seed, 20*time.Second)
	d.Expect = scenario.Expect{Paused: new(false), Drained: new(true)}
	d.spare = append(d.spare, monitor...)
	return d
}

// Theft adds a thief with a quorum of keys. The caps must hold, and the monitor must pause both ledgers once it can.
func Theft(seed int64) *scenario.Scenario {
	d := newDrawing("chaos-theft", seed, 20*time.Second)
	d.Users.IdleSupply = 100_000_000
	d.Expect = scenario.Expect{Paused: new(true)}
	// All five, so that a rotation leaves the thief a quorum.
	d.Faults = []scenario.Fault{{At: d.span(3*time.Second, d.lasts), Do: scenario.Steal, Target: operators}}
	return d.withFaults()
}

// Timely stays within what P5 assumes at every moment, and holds the bridge to it with Ashgrove's real block time.
func Timely(seed int64) *scenario.Scenario {
	d := newDrawing("chaos-timely", seed, 2*time.Minute)
	d.Ashgrove = scenario.ChainSettings{BlockTime: scenario.Default().Ashgrove.BlockTime, Confirmations: []uint64{2, 2, 3}, ReorgDepth: []int{1, 1}}
	d.Caps = scenario.Caps{}
	d.Expect = scenario.Expect{Paused: new(false), Drained: new(true), WorstMinuteP99: &scenario.Duration{Duration: scenario.BacklogAge}}
	d.spare = slices.Concat(d.spare, monitor, only(d.forgetful, scenario.Validator))
	d.sparesOnly = true
	return d.withFaults()
}

func newDrawing(kind string, seed int64, lasts time.Duration) *drawing {
	d := &drawing{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), Scenario: scenario.Default(), lasts: lasts}
	d.Name, d.Seed = fmt.Sprint(kind, "-", seed), seed
	d.Duration.Duration, d.Drain.Duration = lasts, 2*time.Minute
	d.Ashgrove, d.Brindle = d.ledger(pick(d, time.Second, time.Second, 2*time.Second)), d.ledger(time.Second)
	d.Users = scenario.Users{Count: pick(d, 3, 50, 1_000), Hot: 2, HotShare: pick(d, 0, 0.3, 0.9)}
	if d.chance(0.3) {
		d.Caps.Burst = pick[uint64](d, 2_000_000, 4_000_000)
	}
	if d.chance(0.5) {
		d.Providers = scenario.Providers{
			MaxReplyMiB: pick[float64](d, 1, 10), MaxLogs: pick(d, 1_000, 10_000), MaxRange: pick[uint64](d, 10, 2_000),
			FeeCap: pick[float64](d, 0, 1), KeepStates: pick[uint64](d, 0, 128),
		}
	}
	for at := time.Duration(0); at < d.lasts; at += d.span(time.Second, d.lasts).Duration {
		d.Traffic = append(d.Traffic, d.phase(at))
	}
	d.castRoles()
	return d
}

func (d *drawing) withFaults() *scenario.Scenario {
	for wanted := 5 + d.IntN(20); len(d.Faults) < wanted; {
		if fault, allowed := d.fault(); allowed {
			d.Faults = append(d.Faults, fault)
		}
	}
	// With nobody to spare at the end, a process that never recovers cannot hide behind the others.
	if d.chance(0.7) {
		d.Faults = append(d.Faults, scenario.Fault{
			At: d.span(d.lasts/2, d.lasts), Do: pick(d, scenario.Kill, scenario.Freeze, scenario.Cut),
			Target: only(d.spare, scenario.Operator, scenario.Coordinator, scenario.Validator),
		})
	}
	// Distance is no failure, so it may last, and may touch those that cannot be spared.
	if d.chance(0.3) {
		d.Faults = append(d.Faults, scenario.Fault{
			Do: scenario.Slow, Delay: d.span(50*time.Millisecond, 250*time.Millisecond),
			Target: slices.Concat(only(withParts(operators), scenario.Signer), coordinators, monitor[:1]),
		})
	}
	d.varyLedgerFaults()
	d.returnForRestarts()
	return d.inOrder()
}

func (d *drawing) inOrder() *scenario.Scenario {
	slices.SortStableFunc(d.Faults, func(a, b scenario.Fault) int { return int(a.At.Duration - b.At.Duration) })
	return d.Scenario
}

// drawing is a scenario in the making.
type drawing struct {
	*rand.Rand
	*scenario.Scenario
	roles
	lasts time.Duration // the traffic
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawing) chance(p float64) bool { return d.Float64() < p }

// span is log-uniform, so that instants and long stretches are both common.
func (d *drawing) span(least, most time.Duration) scenario.Duration {
	drawn := time.Duration(float64(least) * math.Pow(float64(most)/float64(least), d.Float64()))
	return scenario.Duration{Duration: drawn.Round(time.Millisecond)}
}

// ledger has short lanes, and reorgs that stop just short of the shortest.
func (d *drawing) ledger(blockTime time.Duration) scenario.ChainSettings {
	shallowest := 2 + d.Uint64N(4)
	middle := shallowest + d.Uint64N(2)
	ledger := scenario.ChainSettings{
		BlockTime:     scenario.Duration{Duration: blockTime},
		Confirmations: []uint64{shallowest, middle, middle + d.Uint64N(3)},
		ReorgDepth:    []int{1, int(shallowest) - 1},
	}
	if d.chance(0.4) {
		ledger.ReorgEvery = d.span(3*time.Second, 15*time.Second)
	}
	return ledger
}

func (d *drawing) phase(at time.Duration) scenario.Phase {
	rate := func() float64 { return pick(d, 0, 0.5, 5, 20, 20, 60) }
	phase := scenario.Phase{
		At: scenario.Duration{Duration: at}, Deposits: rate(), Burns: rate(),
		StuckShare: pick(d, 0, 0.05, 0.05, 1), BlockedShare: pick(d, 0, 0.05, 0.05, 1),
	}
	// The whales come to a few million at most, which the smallest burst cap lets through within the drain.
	whales := min(0.3, 0.5/max(phase.Deposits, phase.Burns, 1))
	phase.Amounts = pick(d,
		[]scenario.Band{{Share: 1, Min: 1, Max: 1_000}},
		[]scenario.Band{{Share: 0.5, Min: 1_000, Max: 1_000}, {Share: 0.5, Min: 1_001, Max: 1_001}},
		[]scenario.Band{{Share: 1 - whales, Min: 10, Max: 3_000}, {Share: whales, Min: 25_000, Max: 250_000}},
	)
	return phase
}
