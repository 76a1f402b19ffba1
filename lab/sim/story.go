package sim

import (
	"time"

	"trestle.example/trestle/protocol"
)

// story is a plot. The seed fills in the rest.
type story struct {
	name string
	caps func(*world, protocol.Side) caps
	play func(*world)
}

var (
	stormStory = story{"storm", (*world).anyCaps, (*world).playStorm}

	stories = []story{
		stormStory, stormStory, stormStory, stormStory, stormStory, stormStory,
		{"steady", (*world).anyCaps, (*world).playSteady},
		{"rough chains", (*world).anyCaps, (*world).playRoughChains},
		{"crush", (*world).anyCaps, (*world).playCrush},
		{"nonsense", (*world).anyCaps, (*world).playNonsense},
		{"backlog", (*world).lowDailyCap, (*world).playBacklog},
		{"flood", (*world).defaultCaps, (*world).playFlood},
		{"new rules", (*world).anyCaps, (*world).playNewRules},
		{"theft", (*world).anyCaps, (*world).playTheft},
		{"deep reorg", (*world).anyCaps, (*world).playDeepReorg},
	}

	tagStories = []story{
		{"storm under a tag", (*world).anyCaps, (*world).playTagStorm},
		{"storm under a tag", (*world).anyCaps, (*world).playTagStorm},
		{"tags differ", (*world).defaultCaps, (*world).playTagsDiffer},
		{"theft under a tag", (*world).anyCaps, (*world).playTheft},
	}
)

func (*world) defaultCaps(s protocol.Side) caps { return ampleCaps[s] }

func (w *world) lowDailyCap(s protocol.Side) caps {
	return caps{Daily: pick(w, 600_000*unit, 1_500_000*unit), Burst: ampleCaps[s].Burst, Refill: ampleCaps[s].Refill}
}

func (w *world) anyCaps(s protocol.Side) caps {
	const leastDaily, least = 312_500 * unit, 277_778 * unit // that the contracts take
	refill := pick(w, ampleCaps[s].Refill, 30*time.Second)
	return pick(w, ampleCaps[s], w.lowDailyCap(s), caps{Daily: leastDaily, Burst: least, Refill: refill},
		caps{Daily: ampleCaps[s].Daily, Burst: pick(w, least, 3*least, 10*least), Refill: refill})
}

// corrupt takes up to two signers and one coordinator out for good, and may add a hostile coordinator.
func (w *world) corrupt() {
	for _, index := range w.random.Perm(len(w.signers))[:pick(w, 0, 1, 2, 2)] {
		s := w.signers[index]
		*pick(w, &s.lies, &s.lies, &s.gone, &s.gullible) = true
		w.logf("%s: lies %t, gone %t, gullible %t", s.name, s.lies, s.gone, s.gullible)
	}
	pick(w, w.coordinators...).gone = w.chance(0.4)
	w.hostility = pick(w, 0, 0, 0.2, 1)
}

func (w *world) mixedTraffic() traffic {
	return traffic{pick(w, 0.05, 0.1, 0.2), pick(w, []int{0, 0, 0, 1, 2}, []int{0, 1, 2}, []int{0, 2, 2}), pick(w, 2, 6)}
}

// playStorm has everything go wrong that the promises allow for.
func (w *world) playStorm() {
	w.corrupt()
	w.traffic = w.mixedTraffic()
	w.storm(w.between(40, 110), nodeFaults, ledgerFaults, hostFaults, adminFaults)
	w.demandDelivery()
}

// playTagStorm adds late and stalled tags to the storm. Its reorgs reach down to the tag, far beyond the confirmations.
func (w *world) playTagStorm() {
	w.corrupt()
	w.traffic = w.mixedTraffic()
	for range 3 {
		w.storm(w.between(30, 60), nodeFaults, ledgerFaults, hostFaults, adminFaults, tagFaults)
		w.inflict(shallowReorg)
	}
	w.demandDelivery()
}

// playTagsDiffer stops the tags with every signer's node at another block, and wipes the signers, so that they have
// signed no earlier block in common. All but the last few blocks must still be delivered.
func (w *world) playTagsDiffer() {
	w.traffic = traffic{0.5, []int{0, 0, 1, 2}, 2}
	for _, c := range w.coordinators {
		c.off = true
	}
	for range w.between(100, 200) {
		w.tick()
	}
	w.traffic = traffic{}
	const spread = 4
	for i, s := range w.signers {
		s.restore(nil)
		for side, l := range w.ledgers {
			s.nodes[side].tagLag, l.tagStalled = uint64(i), true
		}
	}
	for _, c := range w.coordinators {
		c.off = false
	}
	for _, l := range w.ledgers {
		if l.tagged > 3*spread {
			w.demandUpTo(l.other(), func(int) *block { return l.chain()[l.tagged-3*spread] })
			w.reached("delivered while no two signers' tags agreed")
		}
	}
	for side, l := range w.ledgers {
		for _, s := range w.signers {
			s.nodes[side].tagLag, l.tagStalled = 0, false
		}
	}
	w.demandDelivery()
}

// playSteady keeps to what P5 allows for, and holds every transfer to its time.
func (w *world) playSteady() {
	w.corrupt()
	w.traffic = traffic{0.1, []int{0, 0, 1, 2}, 1}
	lanes := []int{0} // The others may have a backlog of their own.
	if [...]caps{w.ledgers[protocol.Ashgrove].caps, w.ledgers[protocol.Brindle].caps} == ampleCaps {
		lanes = []int{0, 1, 2}
	}
	w.runPromptly(100, lanes, func() {
		if w.chance(0.03) {
			w.inflict(shallowReorg)
		}
	})
	w.demandDelivery()
}

// playRoughChains has only what honest chains do every day, seen by a monitor that lags or restarts.
// It is there to provoke a false pause.
func (w *world) playRoughChains() {
	w.traffic = traffic{0.3, []int{0, 0, 1, 2}, 2}
	for range w.between(60, 120) {
		if w.chance(0.2) {
			w.inflict(pick(w, shorterBranch, shorterBranch, shorterBranch, shallowReorg, monitorLags))
		}
		if w.chance(0.04) {
			w.inflict(pick(w, sequencerStall, sequencerStall, monitorOff, monitorWiped))
		}
		w.tick()
	}
	w.demandDelivery()
}

// playCrush has more traffic than the caps and the batches have room for, and little else. It is for the planner.
func (w *world) playCrush() {
	if w.oracle.undisturbed = w.chance(0.5); w.oracle.undisturbed {
		pick(w, w.coordinators...).gone = true
	} else {
		w.corrupt()
	}
	w.traffic = traffic{0.4, pick(w, []int{0, 1, 2}, []int{0, 1, 1, 2, 2, 2}), 4}
	if ticks := w.between(30, 80); w.oracle.undisturbed {
		for range ticks {
			w.tick()
		}
	} else {
		w.storm(ticks, []fault{shallowReorg})
	}
	w.demandDelivery()
}

// playNonsense gives two signers, a coordinator and perhaps the monitor nodes that garble their answers.
func (w *world) playNonsense() {
	misled := []*host{&pick(w, w.coordinators...).host}
	for _, index := range w.random.Perm(len(w.signers))[:2] {
		w.signers[index].gullible = true
		misled = append(misled, &w.signers[index].host)
	}
	if w.chance(0.5) {
		// Nothing can expose a lone node that keeps to its story, so such a monitor's node never tells the same lie twice.
		misled, w.monitor.hasPanel = append(misled, &w.monitor.host), w.chance(0.5)
		for _, n := range w.monitor.nodes {
			n.neverRepeats = !w.monitor.hasPanel
		}
		w.monitor.crash()
	}
	garbling := fault{"node garbles", func(w *world) func() {
		n := pick(w, pick(w, misled...).nodes[:]...)
		n.garbled = true
		return set(&n.garbles, pick(w, 0.02, 0.1, 0.3))
	}}
	w.traffic = w.mixedTraffic()
	for range w.between(4, 10) {
		w.inflict(garbling)
		w.inflict(garbling)
		w.storm(10, hostFaults, []fault{shallowReorg})
	}
	w.endFaults()
	w.demandDelivery()
}

// playBacklog has whales spend a cap and queue for an hour. The other lanes must not feel it, even once three
// signers and the coordinators have lost all they knew.
func (w *world) playBacklog() {
	w.corrupt()
	source := w.anyLedger()
	heavy := pick(w, []int{2}, []int{2}, []int{1, 2, 2})
	for range 12 {
		source.submit(w.transfers(source, w.between(2, 5), heavy...))
		w.leap(5 * time.Minute)
		w.tick()
	}
	w.drain()
	if w.chance(0.3) {
		w.inflict(newEpoch)
		w.drain()
	}

	w.reached("three signers wiped behind a backlog")
	for _, index := range w.random.Perm(len(w.signers))[:threshold] {
		w.signers[index].restore(nil)
	}
	for _, c := range w.coordinators {
		c.crash()
	}
	w.traffic = traffic{0.1, []int{0, 0, 0, 1, 2}, 1}
	w.runPromptly(60, []int{0, 1}, func() {})
	w.demandDelivery()
}

// playFlood queues many chunks and checkpoints, in one block or over an outage. They must flow at full pace, although a
// rival may dawdle or trickle, and although the services may have lost all they knew.
func (w *world) playFlood() {
	w.corrupt()
	source := w.anyLedger()
	if w.chance(0.5) { // Only the standby is left to see through the rival.
		w.coordinators[0].gone, w.coordinators[1].gone, w.hostility, w.dawdling = true, false, 0, pick(w, 1, 1, 1, 2, 3, 5)
	}
	size, blocks := min(int(source.other().checkpointSize)*w.between(20, 70), 1_600), pick(w, 1, 1, 10)
	lanes := pick(w, []int{0}, []int{0, 0, 1}, []int{0, 1})
	for range blocks {
		w.flood(source, size/blocks, lanes...)
		if blocks > 1 {
			w.outage(w.between(1, 15), 20*time.Second)
		}
	}
	for range (int(source.deepest) + 1) * source.blockTicks {
		w.tick()
	}
	if w.chance(0.3) {
		for _, s := range w.signers {
			s.restore(nil)
		}
		for _, c := range w.coordinators {
			c.crash()
		}
	}
	w.demandThroughput(source.other())
	if source.other().head().books.consumed[0].Count > 3*protocol.ChunkSize {
		w.reached("flood of many chunks delivered")
	}
	w.demandDelivery()
}

// playNewRules changes the confirmations and the checkpoint size again and again, with reorgs across the changes,
// while signers are wiped and the monitor lags.
func (w *world) playNewRules() {
	w.corrupt()
	w.traffic = traffic{0.3, []int{0, 0, 1, 2}, 4}
	for range w.between(60, 100) {
		if w.chance(0.15) {
			w.inflict(pick(w, newConfirmations, newConfirmations, newCheckpointSize))
		}
		if w.chance(0.25) {
			w.inflict(pick(w, shallowReorg, shallowReorg, shallowReorg, shorterBranch, shorterBranch, monitorLags, monitorWiped, diskWiped))
		}
		w.tick()
	}
	w.demandDelivery()
}

// playTheft gives a thief three keys, while the monitor has troubles of its own.
func (w *world) playTheft() {
	w.traffic = w.mixedTraffic()
	w.storm(w.between(5, 40), nodeFaults, ledgerFaults, hostFaults)
	w.oracle.undermined = true
	if w.chance(0.3) { // Only the caps stand in the way.
		w.monitor.crash()
		w.monitor.gone = true
	}
	w.thievery = pick(w, [2]float64{0.3, 0}, [2]float64{0, 0.3}, [2]float64{0.3, 0.3})
	w.storm(w.between(5, 50), nodeFaults, ledgerFaults, hostFaults)
	w.monitor.gone = false
	if w.demandPause(); w.oracle.parted() {
		w.resumeCarelessly(w.anyLedger())
		w.demandPause()
	}
}

// playDeepReorg undoes final transfers. Signers must not follow, and the monitor must pause if any had been delivered.
func (w *world) playDeepReorg() {
	w.traffic = w.mixedTraffic()
	w.storm(w.between(30, 60), nodeFaults, ledgerFaults, hostFaults)
	w.oracle.undermined = true
	l := w.anyLedger()
	if depth := min(int(l.depths[0])+w.between(0, 12), int(l.head().Number)); depth > 0 {
		l.reorg(l.head().Number-uint64(depth), timesOf(l.chain()[l.head().Number+1-uint64(depth):]), pick(w, 0.5, 1))
	}
	w.storm(w.between(5, 40), nodeFaults, ledgerFaults, hostFaults)
	w.demandPause()
}
