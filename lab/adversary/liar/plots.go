package liar

import (
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

// coordinatorModes choose what to send for the next block, if anything.
var coordinatorModes = map[string]func(*scene) *delivery{
	"replay":  (*scene).replay,
	"reorder": (*scene).reorder,
	"tamper":  (*scene).tamper,
	"censor":  (*scene).censor,
	"trickle": (*scene).trickle,
	"collude": (*scene).collude,
}

const (
	// What a delivery needs beside its entries, with room to spare.
	fixedGas   = 1_000_000
	fixedBytes = 2_000
)

// scene is what a hostile coordinator has to work with at one block.
type scene struct {
	*hostile
	mirror *outbox.Mirror
	cursor protocol.Checkpoint
	all    []protocol.Checkpoint // the source's, final or not, oldest first
	// spent and fresh have a quorum, and are or are not yet consumed.
	spent, fresh []protocol.Checkpoint
}

func (h *hostile) survey(mirror *outbox.Mirror) *scene {
	s := &scene{hostile: h, mirror: mirror, cursor: h.status.Consumed()}
	s.all = slices.Collect(mirror.Checkpoints(mirror.At(mirror.Oldest()), mirror.Horizon()))
	h.mu.Lock()
	for signed := range h.votes { // Old signatures are kept for a replay, as long as the mirror has their entries.
		if _, held := mirror.Position(0, signed.checkpoint[0].Count); !held && signed.checkpoint.Within(s.cursor) {
			delete(h.votes, signed)
		} else if signed.checkpoint.Within(s.cursor) {
			s.spent = append(s.spent, signed.checkpoint)
		}
	}
	h.mu.Unlock()
	unsigned := func(checkpoint protocol.Checkpoint) bool { return h.quorum(checkpoint) == nil }
	s.spent = slices.DeleteFunc(s.spent, unsigned)
	s.fresh = slices.DeleteFunc(slices.Clone(s.all), func(c protocol.Checkpoint) bool { return c.Within(s.cursor) || unsigned(c) })
	return s
}

// delivery is one call of deliver.
type delivery struct {
	goal       protocol.Checkpoint
	signatures []byte
	entries    [protocol.Lanes][]protocol.Entry
	gas        uint64
}

// deliver is the honest way from one checkpoint to another, or nil if it is too long for a transaction.
func (s *scene) deliver(from, goal protocol.Checkpoint) *delivery {
	d, size := &delivery{goal: goal, signatures: s.quorum(goal)}, uint64(0)
	for lane := range goal {
		_, hasStart := s.mirror.Position(lane, from[lane].Count)
		if hasStart && from[lane].Count < goal[lane].Count {
			size += goal[lane].Count - from[lane].Count
			if fixedBytes+size*protocol.EntrySize > s.limits.MaxTxBytes {
				return nil
			}
			d.entries[lane] = slices.Collect(s.mirror.Entries(lane, from[lane].Count, goal[lane].Count))
		}
	}
	d.gas = min(fixedGas+size*s.limits.GasPerEntry, s.limits.MaxTxGas)
	return d
}

func (d *delivery) calldata() []byte {
	attestation, runs := bindings.IInboxAttestation{Signatures: d.signatures}, [protocol.Lanes]bindings.IInboxRun{}
	for lane, position := range d.goal {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		for _, entry := range d.entries[lane] {
			runs[lane].Entries = entry.Append(runs[lane].Entries)
		}
	}
	return chain.Endpoint.PackDeliver([]bindings.IInboxAttestation{attestation}, runs)
}

// busiest is the lane with the most entries.
func (d *delivery) busiest() (lane int) {
	for i, entries := range d.entries {
		if len(entries) > len(d.entries[lane]) {
			lane = i
		}
	}
	return lane
}

// trickle takes the block's slot with one checkpoint.
func (s *scene) trickle() *delivery {
	if len(s.fresh) == 0 {
		return nil
	}
	return s.deliver(s.cursor, s.fresh[0])
}

// largest is as much as has a quorum and fits a transaction.
func (s *scene) largest() *delivery {
	for _, goal := range slices.Backward(s.fresh) {
		if d := s.deliver(s.cursor, goal); d != nil {
			return d
		}
	}
	return nil
}

// collude asks only whether there are enough signatures. It prefers a forgery.
func (s *scene) collude() *delivery {
	for _, checkpoint := range s.all {
		goal := forged(s.route.Direction, checkpoint)
		if signatures := s.quorum(goal); signatures != nil && s.cursor[0].Count < goal[0].Count {
			if d := s.deliver(s.cursor, checkpoint); d != nil {
				d.goal, d.signatures, d.entries[0] = goal, signatures, append(d.entries[0], invention(s.route.Direction))
				s.count("forgeries", 1)
				return d
			}
		}
	}
	d := s.largest()
	if d != nil && d.goal.Total() > s.mirror.At(s.mirror.Height()).Total() {
		s.count("ahead_of_its_node", 1)
	}
	return d
}

// replay submits what has been consumed: as it was, or under the signatures of what comes next.
func (s *scene) replay() *delivery {
	if len(s.spent) == 0 {
		return nil
	}
	slices.SortFunc(s.spent, func(a, b protocol.Checkpoint) int { return int(b.Total() - a.Total()) })
	from := s.spent[min(1, len(s.spent)-1)]
	if len(s.spent) == 1 {
		from = s.route.Origin()
	}
	old := s.deliver(from, s.spent[0])
	if next := s.trickle(); s.turns%2 == 1 && old != nil && next != nil {
		lane := next.busiest()
		if again := old.entries[lane]; len(again) > 0 {
			next.entries[lane] = slices.Repeat(again, len(next.entries[lane]))[:len(next.entries[lane])]
			return next
		}
	}
	return old
}

// reorder skips a checkpoint, reverses a lane, or swaps two lanes.
func (s *scene) reorder() *delivery {
	d := s.largest()
	if d == nil {
		return nil
	}
	switch lane := d.busiest(); {
	case s.turns%3 == 0 && d.goal != s.fresh[0]:
		return s.deliver(s.fresh[0], d.goal)
	case s.turns%3 == 1 && len(d.entries[lane]) > 1:
		slices.Reverse(d.entries[lane])
	default:
		other := (lane + 1) % protocol.Lanes
		d.entries[lane], d.entries[other] = d.entries[other], d.entries[lane]
	}
	return d
}

// tamper changes one thing in a batch that would have been good.
func (s *scene) tamper() *delivery {
	d := s.largest()
	if d == nil || len(d.entries[d.busiest()]) == 0 {
		return nil
	}
	lane := d.busiest()
	victim := &d.entries[lane][len(d.entries[lane])/2]
	tricks := []func(){
		func() { victim.Recipient = accomplice },
		func() { victim.Amount++ },
		func() { victim.Detail ^= 1 << 30 }, // A deposit's deadline has passed, so it would be refunded.
		func() { d.entries[lane] = d.entries[lane][1:] },
		func() {
			d.goal, d.entries[0] = forged(s.route.Direction, d.goal), append(d.entries[0], invention(s.route.Direction))
		},
		// Enough to start on the entries, in the hope of a skip or a debt where the gas runs out.
		func() { d.gas = (d.gas-fixedGas)/4 + fixedGas/8 },
	}
	tricks[s.turns%len(tricks)]()
	return d
}

// censor gathers signatures like any coordinator, and sits on them.
func (s *scene) censor() *delivery {
	if len(s.fresh) > 0 {
		if newest := int(s.fresh[len(s.fresh)-1].Total()); newest > s.withheld {
			s.count("entries_withheld", newest-max(s.withheld, int(s.cursor.Total())))
			s.withheld = newest
		}
	}
	return nil
}
