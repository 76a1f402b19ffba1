package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// fault starts some trouble, and returns what ends it, or nil if it is over at once.
type fault struct {
	name  string
	start func(*world) (end func())
}

// trouble is a fault under way.
type trouble struct {
	name  string
	until int
	end   func()
}

// set gives a variable a value until the fault ends.
func set[T any](variable *T, value T) (end func()) {
	*variable = value
	return func() { *variable = *new(T) }
}

var nodeFaults = []fault{
	{"node down", func(w *world) func() { return set(&w.anyNode().down, true) }},
	{"node lags", func(w *world) func() { return set(&w.anyNode().lag, w.between(1, 40)) }},
	{"node jitters", func(w *world) func() { return set(&w.anyNode().jittery, true) }},
	{"node fails at random", func(w *world) func() { return set(&w.anyNode().fails, pick(w, 0.05, 0.3)) }},
	{"node omits logs", func(w *world) func() { return set(&w.anyNode().omits, pick(w, 0.1, 0.5)) }},
	{"node replays history", func(w *world) func() {
		n := w.anyNode()
		n.seen, n.replayedUntil = max(n.seen-w.between(1, 60), 0), w.ticks
		return set(&n.replays, true)
	}},
	{"node slow", func(w *world) func() {
		return pick(w, w.hosts()...).congest(time.Duration(pick(w, 300, 800, 3_000)) * time.Millisecond)
	}},
	{"node mishandles sends", func(w *world) func() { return set(&pick(w, pick(w, w.coordinators...).nodes[:]...).badSender, true) }},
	{"node lies to its signer", (*world).deceive},
}

var ledgerFaults = []fault{
	shallowReorg, shallowReorg, shallowReorg, shorterBranch, sequencerStall,
	{"ledger halts", func(w *world) func() { return set(&w.anyLedger().halted, true) }},
	{"pool lost", func(w *world) func() { w.anyLedger().pool = nil; return nil }},
	{"tips soar", func(w *world) func() { return set(&w.anyLedger().minTip, pick[int64](w, 3, 40, 2_000)*gwei) }},
	{"base fee soars", func(w *world) func() {
		l := w.anyLedger()
		l.baseFee = pick[int64](w, 5, 100, 2_000) * gwei
		return func() { l.baseFee = usualFee }
	}},
	{"hours pass at once", func(w *world) func() { w.leap(time.Duration(w.between(20, 30*60)) * time.Minute); return nil }},
	{"hours of outage", func(w *world) func() {
		w.outage(w.between(20, 200), time.Duration(w.between(10, 26*60))*time.Minute)
		return nil
	}},
	{"flood", func(w *world) func() {
		l := w.anyLedger()
		w.flood(l, pick(w, w.between(5, 20), w.between(5, 20), w.between(20, 90)), pick(w, []int{0}, []int{2}, []int{1, 2}, []int{0, 1, 2})...)
		return nil
	}},
}

var tagFaults = []fault{
	{"tag stalls", func(w *world) func() { return set(&w.anyLedger().tagStalled, true) }},
	{"signer's tag late", func(w *world) func() {
		return set(&pick(w, w.anySigner().nodes[:]...).tagLag, uint64(w.between(1, 20)))
	}},
	{"any tag late", func(w *world) func() { return set(&w.anyNode().tagLag, uint64(w.between(1, 20))) }},
}

var shallowReorg = fault{"reorg", func(w *world) func() {
	l := w.anyLedger()
	lowest, height := l.lowestFork(), l.head().Number
	if lowest < height {
		fork := pick(w, lowest, uint64(w.between(int(lowest), int(height-1))))
		depth := int(height - fork)
		l.reorg(fork, timesOf(l.chain()[fork+1:][:pick(w, depth, depth, w.between(1, depth))]), pick(w, 0, 0.5, 1))
	}
	return nil
}}

// shorterBranch takes confirmations away from entries that were final. The new branch has missed some slots, so its
// blocks may carry any of the old ones' timestamps, or the present time.
var shorterBranch = fault{"shorter branch", func(w *world) func() {
	l := w.anyLedger()
	fork := l.lowestFork()
	if depth := int(l.head().Number - fork); depth > 1 {
		slots := timesOf(l.chain()[fork+1:])
		if len(l.missed) == 0 {
			slots = append(slots, max(l.clock(), l.head().Time))
		}
		shuffle(w, slots)
		times := slices.Sorted(slices.Values(slots[:pick(w, 1, w.between(1, depth-1))]))
		l.reorg(fork, slices.Compact(times), pick(w, 0, 0.5, 1))
	}
	return nil
}}

// sequencerStall stops a ledger, which then makes the blocks that it missed, with the timestamps that they would have had.
// A delivery that was sent during the stall lands in a block that is stamped before its entry was final.
var sequencerStall = fault{"sequencer stalls", func(w *world) func() {
	l := w.anyLedger()
	l.stalledUntil, l.pace = w.ticks+pick(w, w.between(3, 20), w.between(20, 70)), pick(w, 2, 5, math.MaxInt)
	return nil
}}

func timesOf(blocks []*block) (times []uint64) {
	for _, b := range blocks {
		times = append(times, b.Time)
	}
	return times
}

var hostFaults = []fault{
	{"host frozen", func(w *world) func() { return set(&pick(w, w.hosts()...).frozen, true) }},
	{"signer off", func(w *world) func() { s := w.anySigner(); s.crash(); return set(&s.off, true) }},
	{"signer restarts", func(w *world) func() { w.anySigner().crash(); return nil }},
	{"signer's clock wrong", func(w *world) func() {
		return set(&w.anySigner().clockError, pick(w, -time.Hour, 2*time.Minute, time.Hour))
	}},
	{"disk full", func(w *world) func() { return set(&w.anySigner().disk.full, true) }},
	{"power cut in mid-write", func(w *world) func() { return set(&w.anySigner().disk.cutsPower, true) }},
	diskWiped,
	{"disk rewound", func(w *world) func() {
		s := w.anySigner()
		backup := maps.Clone(s.disk.records)
		return func() { s.restore(backup) }
	}},
	{"disk damaged", func(w *world) func() {
		s := w.anySigner()
		s.crash()
		s.disk.damaged = true
		return func() { s.restore(nil) } // The operator moves the files away.
	}},
	{"coordinator off", func(w *world) func() { c := pick(w, w.coordinators...); c.crash(); return set(&c.off, true) }},
	{"coordinator restarts", func(w *world) func() { pick(w, w.coordinators...).crash(); return nil }},
	{"feeds lossy", func(w *world) func() { return set(&pick(w, w.coordinators...).loss, pick(w, 0.5, 1)) }},
	{"feeds slow", func(w *world) func() { return set(&pick(w, w.coordinators...).delay, w.between(1, 8)) }},
	monitorOff, monitorWiped,
	{"monitor's clock ahead", func(w *world) func() { return set(&w.monitor.clockError, time.Duration(w.between(1, 15))*time.Second) }},
}

var (
	diskWiped    = fault{"disk wiped", func(w *world) func() { w.anySigner().restore(nil); return nil }}
	monitorLags  = fault{"monitor's node lags", func(w *world) func() { return set(&pick(w, w.monitor.nodes[:]...).lag, w.between(1, 10)) }}
	monitorOff   = fault{"monitor off", func(w *world) func() { w.monitor.crash(); return set(&w.monitor.off, true) }}
	monitorWiped = fault{"monitor wiped", func(w *world) func() { w.monitor.crash(); w.monitor.saved = nil; return nil }}
)

var newEpoch = fault{"new epoch", func(w *world) func() {
	w.wishes[protocol.Ashgrove].epoch++
	w.wishes[protocol.Brindle].epoch++
	return nil
}}

var newConfirmations = fault{"confirmations changed", func(w *world) func() {
	l, depths := w.anyLedger(), w.drawDepths()
	w.wishes[l.Side].depths, l.deepest = depths, max(l.deepest, depths[2])
	return nil
}}

// newCheckpointSize keeps to what the coordinators' limits were drawn for.
var newCheckpointSize = fault{"checkpoint size changed", func(w *world) func() {
	l := w.anyLedger()
	w.wishes[l.Side].checkpointSize = pick(w, l.checkpointSize, uint64(w.between(1, min(int(l.checkpointSize), 8))))
	return nil
}}

var adminFaults = []fault{
	{"bridge paused", func(w *world) func() { return set(&w.wishes[w.anyLedger().Side].paused, true) }},
	{"token paused", func(w *world) func() { return set(&w.routes[0].wishes[protocol.Ashgrove].tokenPaused, true) }},
	newEpoch, newConfirmations, newCheckpointSize,
	{"signer rotated", func(w *world) func() {
		s := w.anySigner()
		s.key.Key = evmtest.Key(w.freshHash())
		s.crash()
		return nil
	}},
}

// lastingFaults are those under which P5 still holds. They never end.
var lastingFaults = []fault{
	{"base fee stays high", func(w *world) func() { w.anyLedger().baseFee = 5 * gwei; return nil }},
	{"tips stay high", func(w *world) func() {
		l := w.anyLedger()
		l.minTip = 2 * gwei
		for _, view := range l.views { // A ledger's nodes know its prices, whichever route they serve.
			view.showsTips = true
		}
		return nil
	}},
	{"two signers' nodes stay bad", func(w *world) func() {
		if !slices.ContainsFunc(w.signers, func(s *signerHost) bool { return s.lies || s.gone || s.gullible }) {
			for _, index := range w.random.Perm(len(w.signers))[:2] {
				pick(w, w.signers[index].nodes[:]...).ailments = w.lastingAilment()
			}
		}
		return nil
	}},
	{"a coordinator's node stays bad", func(w *world) func() {
		if !w.coordinators[0].gone && !w.coordinators[1].gone {
			pick(w, pick(w, w.coordinators...).nodes[:]...).ailments = w.lastingAilment()
		}
		return nil
	}},
	{"first of several nodes withholds logs", func(w *world) func() {
		side := w.anyLedger().Side
		for _, c := range w.coordinators {
			c.nodes[side].omits, c.nodes[side].hasSpare = 1, true
		}
		return nil
	}},
}

func (w *world) lastingAilment() ailments {
	return pick(w, ailments{down: true}, ailments{lag: 40}, ailments{omits: 0.5}, ailments{fails: 0.3}, ailments{badSender: true})
}

// inflictLasting starts one lasting fault in half of the runs.
func (w *world) inflictLasting() {
	if w.chance(0.5) && !w.oracle.undisturbed {
		w.inflict(pick(w, lastingFaults...))
	}
}

// deceive has a signer's node show it a branch that no ledger ever had, long enough for a transfer in it to look final.
func (w *world) deceive() (end func()) {
	i := slices.IndexFunc(w.signers, func(s *signerHost) bool { return s.gullible })
	if i < 0 {
		return nil
	}
	n := pick(w, w.signers[i].nodes[:]...)
	blocks, invented := slices.Clone(n.chain()), []*transaction{w.transfers(n.ledger, 2, 0, 1, 2)}
	for range n.deepest {
		blocks, invented = append(blocks, n.build(tip(blocks), 0, invented)), nil
	}
	return set(&n.fiction, blocks)
}

// storm runs for that many ticks under a random few kinds of fault. Runs that each leave most kinds out
// get further into the others than runs that have them all.
func (w *world) storm(ticks int, kinds ...[]fault) {
	share, rate := pick(w, 0.15, 0.4, 1), pick(w, 0.15, 0.4, 0.8)
	chosen := []fault{pick(w, slices.Concat(kinds...)...)}
	for _, f := range slices.Concat(kinds...) {
		if w.chance(share) {
			chosen = append(chosen, f)
		}
	}
	for outages := 0; ticks > 0; ticks-- {
		if f := pick(w, chosen...); w.chance(rate) && (outages < 2 || f.name != "hours of outage") {
			before := w.ticks
			w.inflict(f)
			outages += min(w.ticks-before, 1)
		}
		w.tick()
	}
}

func (w *world) inflict(f fault) {
	w.reached(f.name)
	w.logf("fault: %s", f.name)
	if end := f.start(w); end != nil {
		w.troubles = append(w.troubles, trouble{f.name, w.ticks + pick(w, w.between(1, 6), w.between(5, 40)), end})
	}
}

// heal ends the faults that are due by a tick.
func (w *world) heal(tick int) {
	w.troubles = slices.DeleteFunc(w.troubles, func(t trouble) bool {
		if t.until <= tick {
			w.logf("over: %s", t.name)
			t.end()
		}
		return t.until <= tick
	})
}

func (w *world) anyLedger() *ledger     { return pick(w, w.ledgers[:]...) }
func (w *world) anySigner() *signerHost { return pick(w, w.signers...) }
func (w *world) anyNode() *node         { return pick(w, pick(w, w.hosts()...).nodes[:]...) }

// hosts lists the coordinators twice, since they have the most to get wrong.
func (w *world) hosts() []*host {
	all := []*host{&w.monitor.host}
	for _, s := range w.signers {
		all = append(all, &s.host)
	}
	for _, c := range w.coordinators {
		all = append(all, &c.host, &c.host)
	}
	for _, c := range w.carriers {
		if c.w == w {
			all = append(all, &c.host, &c.host)
		}
	}
	return all
}
