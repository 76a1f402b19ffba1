package gatewaysim

import (
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

// fault happens once in each call, and returns when it is over.
type fault struct {
	name  string
	cause func(w *world)
}

var faults = []fault{
	{"crash", func(w *world) { w.strike(w.restart) }},
	{"crash", func(w *world) { w.strike(w.restart) }},
	{"freeze", func(w *world) { w.strike(w.freeze) }},
	{"freeze", func(w *world) { w.strike(w.freeze) }},
	{"lost answers", func(w *world) { w.hold(set(&w.lossyProxy, 0.4)) }},
	{"hook down", func(w *world) { w.hold(set(&w.isHookDown, true)) }},

	{"failover", func(w *world) {
		w.server.cut(nil)
		w.hold(set(&w.server.isDown, true))
	}},
	{"flaky database", func(w *world) { w.hold(set(&w.server.flaky, pick(w, 0.05, 0.3))) }},
	{"replica cut off from the database", func(w *world) {
		w.strike(func(p *process) { w.during(w.seconds(1, 20), set(&p.lacksDatabase, true)) })
	}},

	{"node lags", func(w *world) { w.ail(func(n *node) func() { return set(&n.lag, w.seconds(1, 45)) }) }},
	{"node lags", func(w *world) { w.ail(func(n *node) func() { return set(&n.lag, w.seconds(1, 8)) }) }},
	{"node down", func(w *world) { w.ail(func(n *node) func() { return set(&n.isDown, true) }) }},
	{"node fails at random", func(w *world) { w.ail(func(n *node) func() { return set(&n.fails, 0.2) }) }},
	{"bad sender", func(w *world) { w.ail(func(n *node) func() { return set(&n.isBadSender, true) }) }},
}

// ledgerFaults could undo or hold up a repair, so they stay out of the stories that have one.
var ledgerFaults = []fault{
	{"reorgs", (*world).reorgs},
	{"reorgs", (*world).reorgs},
	{"halt", func(w *world) { w.hold(set(&w.anyLedger().isHalted, true)) }},
	{"full blocks", func(w *world) { w.hold(set(&w.anyLedger().isCrowded, true)) }},
	{"lost mempool", func(w *world) {
		l := w.anyLedger()
		w.hold(set(&l.isCrowded, true))
		l.pool = slices.DeleteFunc(l.pool, func(tx *transaction) bool { return tx.signed != nil })
	}},
	{"pause", (*world).pause},
}

// keepCausing repeats a fault while the storm lasts.
func (w *world) keepCausing(f fault) {
	for w.sleep(0, 15); w.isStormy(); w.sleep(2, 20) {
		w.troubles++
		w.reached("fault: " + f.name)
		w.logf("fault: %s", f.name)
		f.cause(w)
		w.logf("over: %s", f.name)
		w.troubles--
	}
}

// set changes a field, and returns what gives it its zero value again.
func set[T any](field *T, to T) (heal func()) {
	*field = to
	return func() { *field = *new(T) }
}

func (w *world) hold(heal func()) {
	w.sleep(1, 25)
	heal()
}

// during is hold for a caller that cannot wait.
func (w *world) during(span time.Duration, heal func()) {
	w.troubles++
	time.AfterFunc(span, func() {
		heal()
		w.troubles--
	})
}

func (w *world) anyLedger() *ledger { return pick(w, pick(w, w.soundRoutes()...).ledgers[:]...) }

func (w *world) running() []*process {
	return slices.DeleteFunc(slices.Clone(w.replicas), func(p *process) bool { return p == nil })
}

// victim is usually the leader. It is nil if no replica runs.
func (w *world) victim() *process {
	running := w.running()
	if len(running) == 0 {
		return nil
	} else if w.chance(0.3) {
		return pick(w, running...)
	}
	return slices.MaxFunc(running, func(a, b *process) int { return a.sentAt.Compare(b.sentAt) })
}

// strike does something to a replica: now, or at an edge where that hurts most.
func (w *world) strike(do func(*process)) {
	if p := w.victim(); p != nil {
		if p.ambush = (ambush{pick(w, atOnce, beforeCommit, afterCommit, afterCommit, beforeSend, afterSend), do}); p.ambush.at == atOnce {
			p.pass(atOnce)
		}
		await(10*time.Second, func() bool { return p.ambush.do == nil })
		p.ambush = ambush{}
	}
}

func (w *world) restart(p *process) {
	if index := slices.Index(w.replicas, p); index >= 0 {
		p.kill()
		w.replicas[index] = nil
		w.during(w.seconds(0.1, 10), w.startReplicas)
	}
}

func (w *world) freeze(p *process) {
	span := w.seconds(1, pick(w, 6.0, 40))
	w.logf("%s is frozen for %s", p.name, span)
	p.frozenUntil = time.Now().Add(span)
	w.during(span, func() {})
}

// ail gives one of a replica's nodes a fault for a while.
func (w *world) ail(begin func(*node) (heal func())) {
	if p := w.victim(); p != nil {
		w.hold(begin(pick(w, p.nodes[w.anyRoute().index][w.between(0, 1)]...)))
	}
}

// reorgs go as deep as the promises allow: they spare every block that is final.
func (w *world) reorgs() {
	l := w.anyLedger()
	for range w.between(1, 6) {
		l.reorg(w.between(1, int(w.depths[0])-1), pick(w, 0, 0.5, 1))
		w.sleep(0.5, 5)
	}
}

func (w *world) pause() { w.pauseOn(w.anyLedger()) }

func (w *world) pauseOn(l *ledger) {
	l.submit(audittest.Admin, l.contract.End.Bridge, bridge.Endpoint.PackPause())
	w.sleep(2, 25)
	// A reorg can undo the admin's call, so it waits until that is final.
	for calm := l.head().Number; l.final(0).Number <= calm || slices.ContainsFunc(l.pool, l.isPauseOrResume); time.Sleep(time.Second) {
		if status := l.status(); status.Paused {
			if calm = l.head().Number + 1; !slices.ContainsFunc(l.pool, l.isPauseOrResume) {
				l.submit(audittest.Admin, l.contract.End.Bridge, bridge.Endpoint.PackResume(status.LastPause.Id, l.other().status().Cures))
			}
		} else if slices.ContainsFunc(l.pool, l.isPauseOrResume) {
			calm = l.head().Number + 1
		}
	}
}

func (l *ledger) isPauseOrResume(tx *transaction) bool {
	return tx.From == audittest.Admin && tx.To == l.contract.End.Bridge
}
