package phases

import (
	"maps"
	"slices"
	"time"
)

// step is the moment at which a node or a signer had done its part, or at which a block delivered some transfers.
type step struct {
	by     string
	after  time.Duration
	weight uint64
}

// phase has its steps in the order of time.
type phase []step

// at returns the step with which a percentage of the phase was done.
func (p phase) at(percent uint64) step {
	var total, done uint64
	for _, s := range p {
		total += s.weight
	}
	return p[slices.IndexFunc(p, func(s step) bool { done += s.weight; return 100*done >= percent*total })]
}

// wave is the transfers of one source block, from when the first node had the block that made them final.
type wave struct {
	finalAt                     time.Time
	imported, signed, delivered phase
}

// reached returns when each of some heights or counts reached a value. It leaves out those that had when they were first seen.
func reached(rises map[string][]rise, value uint64, from time.Time) (p phase) {
	for name, list := range rises {
		if i := slices.IndexFunc(list, func(r rise) bool { return r.to >= value }); i > 0 {
			p = append(p, step{name, list[i].at.Sub(from), 1})
		}
	}
	slices.SortFunc(p, func(a, b step) int { return int(a.after - b.after) })
	return p
}

// publishedAt returns when the first node had a block, or zero.
func (l *ledger) publishedAt(number uint64) time.Time {
	now := time.Now()
	if nodes := reached(l.heads, number, now); len(nodes) > 0 {
		return now.Add(nodes[0].after)
	}
	return time.Time{}
}

// waves returns those that were seen from their finality to their last delivery.
func waves(source, destination *ledger) (all []wave) {
	deliveries := slices.Sorted(maps.Keys(destination.blocks))
	for _, number := range slices.Sorted(maps.Keys(source.blocks)) {
		before, isKnown := source.blocks[number-1]
		last, final := source.blocks[number].sent, source.finality.FinalAt(lane, number)
		w := wave{finalAt: source.publishedAt(final)}
		if !isKnown || last == before.sent || w.finalAt.IsZero() {
			continue
		}
		w.imported, w.signed = reached(source.heads, final, w.finalAt), reached(source.signed, last, w.finalAt)
		done := before.sent
		for _, delivery := range deliveries {
			if count := min(destination.blocks[delivery].delivered, last); count > done {
				w.delivered, done = append(w.delivered, step{after: destination.publishedAt(delivery).Sub(w.finalAt), weight: count - done}), count
			}
		}
		if done == last && len(w.signed) > 0 {
			all = append(all, w)
		}
	}
	return all
}
