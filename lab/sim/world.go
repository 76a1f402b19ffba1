package sim

import (
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// run is what the routes of one run share. All that varies comes from random, and nothing here may range over a map or read a real clock.
type run struct {
	random *rand.Rand
	now    time.Time
	ticks  int
	hashes int

	routes   []*world
	carriers []*carrierHost // if there are several routes
	// isQuiet means that one carrier has a ledger without reorgs to itself, so that no call may be wasted.
	isQuiet bool
	// actors each get a turn in every tick.
	actors   []func()
	troubles []trouble

	coverage Coverage
	digest   hash.Hash
	trace    io.Writer
}

// world is one route of a run, with its own services and its own oracle.
type world struct {
	*run
	cast
	route int

	ledgers      [2]*ledger
	signers      []*signerHost
	coordinators []*coordinatorHost
	monitor      *monitorHost

	mintsMany   bool // The Minter takes any number of deliveries a block.
	hasTags     bool // One ledger or both are final by a tag.
	isSpreadOut bool // Hosts may be far from their nodes.

	traffic   traffic
	wishes    [2]wishes
	hostility float64    // the chance, each tick, that a hostile coordinator acts
	dawdling  int        // if not zero, a rival delivers one checkpoint in every so many blocks
	thievery  [2]float64 // and that a thief does, on either ledger

	// While the pace of paced is measured, wakes counts its blocks before which a coordinator had to be woken.
	paced *ledger
	wakes int

	// adjust, if set, changes the terms that the seed has drawn.
	adjust func(protocol.Side, *terms)

	oracle *oracle
}

func (r *run) addRoute() *world {
	w := &world{run: r, route: len(r.routes), cast: castOf(len(r.routes))}
	r.routes = append(r.routes, w)
	return w
}

func (w *world) populate(drawCaps func(*world, protocol.Side) caps) {
	w.oracle = &oracle{
		w: w, lots: new(protocol.Lots), items: map[common.Hash]*item{}, plans: map[common.Hash]plan{},
		isHeightCheckpoint: [2]map[protocol.Checkpoint]bool{{}, {}},
		signatures:         map[statement]map[common.Address]protocol.Signature{},
	}
	w.isSpreadOut = w.chance(0.35)
	for s, t := range w.drawTerms() {
		if w.adjust != nil {
			w.adjust(protocol.Side(s), &t)
		}
		if len(w.routes) > 1 {
			w.joinNetwork(protocol.Side(s), &t)
		}
		t.caps = drawCaps(w, protocol.Side(s))
		w.logf("%s: %+v", protocol.Side(s), t)
		l := w.newLedger(protocol.Side(s), t)
		w.ledgers[s], w.wishes[s] = l, wishes{caps: t.caps, depths: t.depths, checkpointSize: t.checkpointSize}
		w.actors = append(w.actors,
			func() {
				if l == l.views[0] && !l.halted && w.ticks%l.blockTicks == 0 {
					w.wakeCoordinators(l)
					w.dawdle(l) // at the last moment, so that it never misses a block that it wants
					l.produce()
				}
				l.moveTag()
			},
			func() { w.useBridge(l); w.harass(l); w.rob(l) },
			func() {
				if w.ticks%4 == 0 {
					w.govern(l)
				}
			})
	}
	for index := range signerKeys {
		s := w.newSigner(index)
		w.signers = append(w.signers, s)
		w.actors = append(w.actors, func() { s.step(protocol.Ashgrove) }, func() { s.step(protocol.Brindle) })
	}
	for index := range w.coordinatorKeys {
		c := w.newCoordinator(index)
		w.coordinators = append(w.coordinators, c)
		w.actors = append(w.actors, func() { c.step(protocol.Ashgrove) }, func() { c.step(protocol.Brindle) })
	}
	w.monitor = &monitorHost{}
	w.monitor.open(w, monitorName)
	w.actors = append(w.actors, w.monitor.step)
}

// tick is one second, in which everybody acts once, in any order.
func (w *world) tick() {
	w.ticks++
	w.heal(w.ticks)
	start := w.now
	shuffle(w, w.actors)
	for i, act := range w.actors {
		w.now = start.Add(time.Duration(i) * time.Second / time.Duration(len(w.actors)))
		act()
	}
	w.now = start.Add(time.Second)
}

func (w *world) killThreads() {
	for _, route := range w.routes {
		if route.monitor != nil {
			for _, h := range route.hosts() {
				h.killThreads()
			}
		}
	}
}

// leap lets time pass in which nobody acts, not even a ledger.
func (w *world) leap(span time.Duration) {
	w.logf("%s pass", span)
	w.now = w.now.Add(span.Truncate(time.Second))
}

// outage lets time pass in which the ledgers and their users go on, and no service runs.
func (w *world) outage(blocks int, span time.Duration) {
	for range blocks {
		w.ticks++
		w.now = w.now.Add((span / time.Duration(blocks)).Truncate(time.Second))
		for _, route := range w.routes {
			for _, l := range route.ledgers {
				if w.chance(0.2) {
					route.useBridge(l)
				}
				if l == l.views[0] {
					l.mine()
				}
			}
		}
		w.now = w.now.Add(time.Second)
	}
}

func (w *world) reached(state string) { w.coverage[state]++ }

// record adds an event to the fingerprint. Its parts must be numbers, booleans, or arrays and slices of them.
func (w *world) record(parts ...any) {
	must.Do(binary.Write(w.digest, binary.BigEndian, int64(w.ticks)))
	for _, part := range parts {
		must.Do(binary.Write(w.digest, binary.BigEndian, part))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		if len(w.routes) > 1 {
			format = fmt.Sprintf("route %d: %s", w.route, format)
		}
		fmt.Fprintf(w.trace, "%5d  %s\n", w.ticks, fmt.Sprintf(format, args...))
	}
}

// fail ends the run.
func (w *world) fail(kind, format string, args ...any) {
	panic(&Violation{Kind: kind, Tick: w.ticks, Detail: fmt.Sprintf(format, args...)})
}

func (w *world) chance(p float64) bool     { return w.random.Float64() < p }
func (w *world) between(low, high int) int { return low + w.random.IntN(high-low+1) }

func pick[T any](w *world, among ...T) T { return among[w.random.IntN(len(among))] }

func shuffle[T any](w *world, all []T) {
	w.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
}
