package gatewaysim

import (
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// settings are what a seed draws before its story begins.
type settings struct {
	depths            [protocol.Lanes]uint32
	ashgroveBlockTime time.Duration
	routeCount        int
	// sharesHome is false for two routes only where a ledger is to be repaired, since each would need its own repair.
	sharesHome       bool
	nodesEach        int     // of each ledger, for each process
	farthest         float64 // seconds from a process to its nodes
	databaseDistance time.Duration
	// leastInterval is how long any loop of the gateway rests. Most of a run's time goes into its polling, so few runs have it at full speed.
	leastInterval time.Duration
	// lateStarts is the chance that a new process has a node that lags.
	lateStarts float64

	float     protocol.Amount
	retention time.Duration
	// A lean treasury starts without backed tokens, so it must refill its float, and makes no payouts.
	isLean                 bool
	hasSponsorKey, hasHook bool
}

func (w *world) drawSettings() {
	w.settings = settings{
		depths:            pick(w, [...]uint32{2, 3, 4}, [...]uint32{3, 4, 6}, [...]uint32{3, 4, 6}, [...]uint32{5, 6, 8}),
		ashgroveBlockTime: time.Duration(pick(w, 2, 2, 3, 4)) * time.Second,
		nodesEach:         pick(w, 1, 1, 1, 1, 3),
		farthest:          pick(w, 0.002, 0.02, 0.02, 0.15),
		databaseDistance:  time.Duration(pick(w, 1, 1, 5, 20)) * time.Millisecond,
		leastInterval:     time.Duration(pick(w, 0, 300, 500, 500, 500, 700, 700, 700, 700, 900, 900, 900)) * time.Millisecond,
		float:             pick[protocol.Amount](w, 100, 10_000) * protocol.Unit,
		retention:         pick(w, time.Minute, 50*time.Hour, 50*time.Hour, 50*time.Hour),
		isLean:            w.chance(0.3), hasSponsorKey: w.chance(0.5), hasHook: w.chance(0.7),
	}
	if w.routeCount = pick(w, 1, 1, 1, 2, 2); w.story.hasBrokenRoute {
		w.routeCount = 2
	}
	w.sharesHome = w.routeCount == 2 && !w.story.hasDeepReorg
	w.drawAccounts()
	w.replicas = make([]*process, pick(w, 1, 2, 2, 3))
}

// story is what goes wrong while the traffic lasts.
type story struct {
	name string
	// faults is the most kinds of fault that overlap, and losses the most times that the database loses data.
	faults, losses               int
	hasDeepReorg, hasBrokenRoute bool
}

// The stories take turns: a seed plays the one that is its remainder by Stories.
const (
	Storm = iota
	OneLoss
	LossesInAStorm
	DeepReorg
	DeepReorgAndLoss
	BrokenRoute
	Stories
)

var stories = [Stories]story{
	Storm:            {name: "storm", faults: 6},
	OneLoss:          {name: "one loss", faults: 1, losses: 1},
	LossesInAStorm:   {name: "losses in a storm", faults: 4, losses: 3},
	DeepReorg:        {name: "too deep a reorg", faults: 2, hasDeepReorg: true},
	DeepReorgAndLoss: {name: "too deep a reorg, and a loss", faults: 1, losses: 1, hasDeepReorg: true},
	BrokenRoute:      {name: "a broken route", faults: 3, hasBrokenRoute: true},
}

func (w *world) play() {
	s := w.story
	w.reached("story: " + s.name)
	w.logf("%s, with %d replicas and %+v", s.name, len(w.replicas), w.settings)
	w.server, w.byName = w.newServer(), map[string]*key{}
	if s.hasBrokenRoute {
		w.breakRoute()
	}
	w.startReplicas()
	for _, a := range w.accounts {
		go w.watchPayments(a)
	}
	go w.attend()
	if !await(time.Minute, func() bool { return w.answers > 0 }) {
		w.fail(stalled, "the gateway has not started")
	}

	w.until = time.Now().Add(w.seconds(20, 60))
	causes := slices.Concat(faults, ledgerFaults)
	if s.losses > 0 {
		w.plot(w.loseData)
	}
	if s.hasDeepReorg {
		causes = faults
		w.plot(w.anyRoute().reorgTooDeeply)
	}
	if w.result.Seed%(3*Stories) == Stories+Storm { // That is every third storm.
		w.plot(w.anyRoute().dropFills)
	}
	w.lateStarts = pick(w, 0, 0, 0.3)
	for range w.between(s.faults/2, s.faults) {
		go w.keepCausing(pick(w, causes...))
	}
	w.makeTraffic()

	w.lateStarts = 0
	if !await(patience, func() bool { return w.troubles+w.plots == 0 }) {
		w.fail(stalled, "the recovery has not finished")
	}
	w.logf("the faults have ended")
	if s.hasBrokenRoute {
		w.mendRoute()
	}
	w.settle(w.routes...)
	if s.losses == 0 {
		w.tryOtherRoute()
	}
	if w.retention == time.Minute && !s.hasDeepReorg {
		w.outlastRetention()
	}
	w.repeatAll()
	for _, r := range w.routes {
		if !r.isUndermined {
			r.balanceBooks()
		}
	}
}

// outlastRetention lets the gateway prune its payments. The database may then lose data once more.
func (w *world) outlastRetention() {
	time.Sleep(w.retention + 15*time.Second)
	if w.story.losses > 0 && w.chance(0.5) {
		w.reached("loss after pruning")
		w.takeBackup()
		w.restore()
		w.settle(w.routes...)
	}
}

// plot runs a part of the story, which the traffic and the other faults outlast.
func (w *world) plot(part func()) {
	w.plots++
	go func() {
		part()
		w.plots, w.until = w.plots-1, time.Now().Add(w.seconds(0, 20))
	}()
}

// isStormy is false after four minutes even if the plot goes on, since faults that never end can keep a recovery from finishing.
func (w *world) isStormy() bool {
	return (w.plots > 0 || time.Now().Before(w.until)) && time.Since(w.start) < 4*time.Minute
}
