package liar

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// coordinatorModes choose what to send for the next block, if anything.
var coordinatorModes = map[string]func(*scene) *delivery{
	"replay":  (*scene).replay,
	"reorder": (*scene).reorder,
	"tamper":  (*scene).tamper,
	"censor":  (*scene).censor,
	"trickle": (*scene).trickle,
	"dawdle":  (*scene).dawdle,
	"collude": (*scene).collude,
}

const (
	// What a delivery needs beside its entries, with room to spare.
	fixedGas    = 1_000_000
	fixedBytes  = 2_000
	gasPerEntry = 60_000
	// bytesPerEntry is for an entry with a segment and a row of its own.
	bytesPerEntry = protocol.SegmentHeadSize + protocol.ReleaseSize + common.AddressLength
)

// scene is what a hostile coordinator has to work with at one block. Each list has checkpoints of both kinds that
// have a quorum.
type scene struct {
	*hostile
	cursor protocol.Checkpoint
	// spent and fresh are true, and are or are not yet consumed. Those nearest to the cursor come first.
	spent, fresh []protocol.Checkpoint
	untrue       []protocol.Checkpoint
	newlySigned  uint64 // entries, since the last scene

	slot      slotRules
	wantsTurn bool // A plot sets it to reserve a turn in the Slot.
}

func (h *hostile) survey() *scene {
	s := &scene{hostile: h, cursor: h.status.Consumed()}
	h.mu.Lock()
	// Old signatures are kept for a replay, as long as the mirror has their entries.
	maps.DeleteFunc(h.votes, func(signed statement, _ map[protocol.Signature]common.Address) bool {
		return signed.checkpoint.Within(s.cursor) && !s.isTrue(signed.checkpoint)
	})
	statements := slices.Collect(maps.Keys(h.votes))
	h.mu.Unlock()

	h.arrived = cmp.Or(h.arrived, s.cursor.Total())
	before := h.arrived
	for _, signed := range statements {
		switch checkpoint := signed.checkpoint; {
		case signed.epoch != h.status.Epoch || h.quorum(checkpoint) == nil:
		case !s.isTrue(checkpoint):
			s.untrue = append(s.untrue, checkpoint)
		case checkpoint.Within(s.cursor):
			s.spent = append(s.spent, checkpoint)
		default:
			s.fresh = append(s.fresh, checkpoint)
		}
	}
	for _, checkpoint := range slices.Concat(s.spent, s.fresh) {
		h.arrived = max(h.arrived, checkpoint.Total())
	}
	s.newlySigned = h.arrived - before
	slices.SortFunc(s.spent, func(a, b protocol.Checkpoint) int { return cmp.Compare(b.Total(), a.Total()) })
	slices.SortFunc(s.fresh, func(a, b protocol.Checkpoint) int { return cmp.Compare(distance(s.cursor, a), distance(s.cursor, b)) })
	return s
}

// isTrue reports that the mirror has each position of a checkpoint.
func (s *scene) isTrue(checkpoint protocol.Checkpoint) bool {
	for lane, signed := range checkpoint {
		if position, _ := s.lanes[lane].position(signed.Count); position != signed && signed != (protocol.Position{}) {
			return false
		}
	}
	return true
}

// distance is the number of entries that bring every lane from one checkpoint up to another.
func distance(from, goal protocol.Checkpoint) (entries uint64) {
	for lane := range goal {
		entries += goal[lane].Count - min(goal[lane].Count, from[lane].Count)
	}
	return entries
}

// delivery is one call of deliver.
type delivery struct {
	evmtest.Delivery
	from protocol.Checkpoint // what it says that its entries follow
	most uint64              // entries to consume, from the first lanes
	gas  uint64
	then *delivery // for the same block
}

func (d *delivery) calldata() []byte {
	var runs [protocol.Lanes]bridge.LaneDelivery
	left := d.most
	for lane, entries := range d.Entries {
		limit := min(left, uint64(len(entries)))
		if left -= limit; limit > 0 {
			runs[lane] = bridge.LaneDelivery{Start: d.from[lane].Count, Limit: uint32(limit), Entries: entries}
		}
	}
	return bridge.PackDeliver(d.To, []bridge.Attestation{{Checkpoint: d.Checkpoint, Signatures: d.Signatures}}, runs)
}

// deliver is the honest way from one checkpoint to another, or nil if it is too long for a transaction.
func (s *scene) deliver(from, goal protocol.Checkpoint) *delivery {
	size := distance(from, goal)
	if fixedBytes+size*bytesPerEntry > s.limits.MaxTxBytes {
		return nil
	}
	d := &delivery{
		Delivery: evmtest.Delivery{To: s.route.Direction.Destination(), Checkpoint: goal, Signatures: s.quorum(goal)},
		from:     from, most: math.MaxUint64, gas: min(fixedGas+size*gasPerEntry, s.limits.MaxTxGas),
	}
	for lane := range goal {
		if _, hasStart := s.lanes[lane].position(from[lane].Count); hasStart && from[lane].Count < goal[lane].Count {
			d.Entries[lane] = s.lanes[lane].entries(from[lane].Count, goal[lane].Count)
		}
	}
	return d
}

// busiest is the lane with the most entries.
func (d *delivery) busiest() (lane int) {
	for i, entries := range d.Entries {
		if len(entries) > len(d.Entries[lane]) {
			lane = i
		}
	}
	return lane
}

// trickle reserves every turn that it can, and takes each block that it does not hold anyway with the fewest entries that
// the Slot accepts.
func (s *scene) trickle() *delivery {
	if s.wantsTurn = true; s.slot.isRivals || s.slot.mayIdle {
		return nil
	}
	d := s.nearest(s.slot.least)
	if d != nil {
		d.most = s.slot.least
	}
	return d
}

// nearest goes to the first checkpoint that is at least a number of entries away.
func (s *scene) nearest(least uint64) *delivery {
	for _, goal := range s.fresh {
		if distance(s.cursor, goal) >= least {
			return s.deliver(s.cursor, goal)
		}
	}
	return nil
}

// dawdle reserves every turn that it can. It delivers honestly, but only its pace's share of the entries that get signed.
func (s *scene) dawdle() *delivery {
	s.credit += s.pace * float64(s.newlySigned)
	s.count("entries_signed", int(s.newlySigned))
	if s.wantsTurn = true; s.slot.isRivals {
		return nil
	}
	var first *delivery
	for next, from := &first, s.cursor; first == nil || !s.status.HasSlot(); next = &(*next).then {
		d := s.largest(from, uint64(s.credit))
		if d == nil || distance(from, d.Checkpoint) < s.slot.least {
			break
		}
		*next = d
		goal := d.Checkpoint
		s.credit -= float64(distance(from, goal))
		s.count("entries_sent", int(distance(from, goal)))
		for lane := range from {
			from[lane].Count = max(from[lane].Count, goal[lane].Count)
		}
	}
	return first
}

// largest is as much as has a quorum and fits a transaction, up to a number of entries.
func (s *scene) largest(from protocol.Checkpoint, most uint64) *delivery {
	for _, goal := range slices.Backward(s.fresh) {
		if size := distance(from, goal); size > 0 && size <= most {
			if d := s.deliver(from, goal); d != nil {
				return d
			}
		}
	}
	return nil
}

// collude asks only whether there are enough signatures. It prefers a forgery.
func (s *scene) collude() *delivery {
	for _, goal := range s.untrue {
		lane, _ := goal.OnlyLane()
		honest := goal
		honest[lane], _ = s.lanes[lane].position(goal[lane].Count - 1)
		if honest[lane].Extend(s.invention(lane)) != goal[lane] || !s.isTrue(honest) || s.cursor[lane].Count >= goal[lane].Count {
			continue
		}
		if d := s.deliver(s.cursor, honest); d != nil {
			d.Checkpoint, d.Signatures, d.Entries[lane] = goal, s.quorum(goal), append(d.Entries[lane], s.invention(lane))
			s.count("forgeries", 1)
			return d
		}
	}
	d := s.largest(s.cursor, math.MaxUint64)
	if final, _ := s.heightCheckpoint(s.sourceHead.Number); d != nil && !d.Checkpoint.Within(final) {
		s.count("ahead_of_its_node", 1)
	}
	return d
}

// replay submits what has been consumed: as it was, or under the signatures of what comes next.
func (s *scene) replay() *delivery {
	if len(s.spent) == 0 {
		return nil
	}
	from := s.route.Origin()
	if len(s.spent) > 1 {
		from = s.spent[1]
	}
	old := s.deliver(from, s.spent[0])
	if next := s.nearest(1); s.turns%2 == 1 && old != nil && next != nil {
		lane := next.busiest()
		if again := old.Entries[lane]; len(again) > 0 {
			next.Entries[lane] = slices.Repeat(again, len(next.Entries[lane]))[:len(next.Entries[lane])]
			return next
		}
	}
	return old
}

// reorder skips a checkpoint, reverses a lane, or swaps two lanes.
func (s *scene) reorder() *delivery {
	d := s.largest(s.cursor, math.MaxUint64)
	if d == nil {
		return nil
	}
	switch lane := d.busiest(); {
	case s.turns%3 == 0 && d.Checkpoint != s.fresh[0]:
		if d = s.deliver(s.fresh[0], d.Checkpoint); d != nil && s.turns%2 == 0 {
			d.from = s.cursor // It hides the gap.
		}
	case s.turns%3 == 1 && len(d.Entries[lane]) > 1:
		slices.Reverse(d.Entries[lane])
	default:
		other := (lane + 1) % protocol.Lanes
		d.Entries[lane], d.Entries[other] = d.Entries[other], d.Entries[lane]
	}
	return d
}

// tamper changes one thing in a batch that would have been good.
func (s *scene) tamper() *delivery {
	d := s.largest(s.cursor, math.MaxUint64)
	if d == nil || len(d.Entries[d.busiest()]) == 0 {
		return nil
	}
	lane := d.busiest()
	victim := &d.Entries[lane][len(d.Entries[lane])/2]
	tricks := []func(){
		func() { victim.Recipient = accomplice },
		func() { victim.Amount++ },
		func() { victim.Detail ^= 1 << 30 }, // A deposit's deadline has passed, so it would be refunded.
		func() { d.Entries[lane] = d.Entries[lane][1:] },
		func() { d.AddTo(lane, s.invention(lane)) },
		// Enough to start on the entries, in the hope of a skip or a debt where the gas runs out.
		func() { d.gas = (d.gas-fixedGas)/4 + fixedGas/8 },
	}
	tricks[s.turns%len(tricks)]()
	return d
}

// censor gathers signatures like any coordinator, and sits on them.
func (s *scene) censor() *delivery {
	s.count("entries_withheld", int(s.newlySigned))
	return nil
}
