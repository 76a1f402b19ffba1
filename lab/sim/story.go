package sim

import (
	"math"
	"time"

	"trestle.example/trestle/protocol"
)

// story is a plot. The seed fills in the rest.
type story struct {
	name string
	caps func(*world) caps
	play func(*world)
}

var (
	stormStory = story{"storm", (*world).anyCaps, (*world).playStorm}

	stories = []story{
		stormStory, stormStory, stormStory, stormStory, stormStory, stormStory,
		{"steady", (*world).anyCaps, (*world).playSteady},
		{"crush", (*world).anyCaps, (*world).playCrush},
		{"nonsense", (*world).anyCaps, (*world).playNonsense},
		{"backlog", (*world).lowDailyCap, (*world).playBacklog},
		{"theft", (*world).anyCaps, (*world).playTheft},
		{"deep reorg", (*world).anyCaps, (*world).playDeepReorg},
	}
)

func (w *world) lowDailyCap() caps {
	return caps{pick(w, 600_000*unit, 1_500_000*unit), ampleCaps.burst}
}

func (w *world) anyCaps() caps {
	const least = 277_778 * unit // that the contracts take
	return pick(w, ampleCaps, w.lowDailyCap(), caps{least, least}, caps{ampleCaps.daily, pick(w, least, 3*least, 10*least)})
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

// playSteady keeps to what P5 allows for, and holds every transfer to its time.
func (w *world) playSteady() {
	w.corrupt()
	w.traffic = traffic{0.1, []int{0, 0, 1, 2}, 1}
	lanes := []int{0} // The others may have a backlog of their own.
	if w.ledgers[ashgrove].caps == ampleCaps && w.ledgers[brindle].caps == ampleCaps {
		lanes = []int{0, 1, 2}
	}
	w.runPromptly(100, lanes, func() {
		if w.chance(0.03) {
			w.inflict(shallowReorg)
		}
	})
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
		misled = append(misled, &w.monitor.host)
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
	w.monitor.crash() // The admin cannot resume until the monitor has forgotten what it was told.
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
	if w.chance(0.3) { // The inbox forgets which lanes are behind.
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
	w.demandPause()
}

// playDeepReorg undoes final transfers. Signers must not follow, and the monitor must pause if any had been delivered.
func (w *world) playDeepReorg() {
	w.traffic = w.mixedTraffic()
	w.storm(w.between(30, 60), nodeFaults, ledgerFaults, hostFaults)
	w.oracle.undermined = true
	l := w.anyLedger()
	if depth := min(int(l.depths[0])+w.between(0, 12), int(l.head().Number)); depth > 0 {
		// Entries and deliveries come back in other blocks, so that their times no longer agree.
		all := [protocol.Lanes]uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64}
		w.oracle.unconfirmed = [2][protocol.Lanes]uint64{all, all}
		l.reorg(l.head().Number-uint64(depth), depth, pick(w, 0.5, 1))
	}
	w.storm(w.between(5, 40), nodeFaults, ledgerFaults, hostFaults)
	w.demandPause()
}
