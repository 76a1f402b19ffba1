package coordinator

import (
	"errors"
	"math"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

var errTooLarge = errors.New(
	"the next signed checkpoint does not fit one transaction; if this lasts, raise max_tx_gas or max_tx_bytes")

// batch is one call of deliver.
type batch struct {
	// Each lane's run consumes the entries after its count in from, up to its count in reach.
	from, reach counts
	// A run carries the entries up to its attestation in ends, which prove it. Nil leaves the lane out.
	ends [protocol.Lanes]*attestation
	// cost bounds its gas, before any surcharge. It includes payoutGas, which must be left at the end.
	cost, payoutGas uint64
	// isFilled means that it has left entries out for lack of space.
	isFilled bool
}

func (b batch) size() uint64 { return sum(b.reach) - sum(b.from) }

// longestProof returns the most entries that one of its runs carries without consuming them.
func (b batch) longestProof() (entries uint64) {
	for lane, end := range b.ends {
		if end != nil {
			entries = max(entries, end.count(lane)-b.reach[lane])
		}
	}
	return entries
}

// isCutShort reports whether a batch that moves the cursors that far has stopped for lack of room.
func (b batch) isCutShort(before, after counts) bool {
	for lane, end := range b.ends {
		if end != nil && b.from[lane] <= before[lane] && after[lane] < b.limit(lane, before[lane]) {
			return true
		}
	}
	return false
}

// limit returns how far a lane's run may go from a cursor.
func (b batch) limit(lane int, cursor uint64) uint64 {
	return min(cursor+b.reach[lane]-b.from[lane], b.ends[lane].count(lane))
}

// planner chooses batches. It does no I/O.
//
// It first divides the caps' room: lane 0 takes what it needs, then the lane that has waited longer, then the other.
// It then fills the transaction with an entry of each lane in turn, so a backlog in one lane delays no other.
//
// For example, let a transaction hold 1,000 entries, with lane checkpoints every 400, and 2,000,000 of room:
//
//	lane  signed and waiting  has room for  consumed  carried
//	0     5,000 of $100              1,000       953    1,200
//	1     30 of $5,000                  30        30       30
//	2     900 of $100,000               17        17      400
type planner struct {
	windows *[protocol.Lanes]window
	// stops are the attestations at which each lane's run can end: ascending, and all within the windows.
	stops     [protocol.Lanes][]*attestation
	limits    limits
	blockTime time.Duration
}

// next returns a batch that the inbox will take after f, or nil if there is none.
func (p planner) next(f forecast) (*batch, error) {
	goal, crowdedOut := p.divideRoom(f)
	if crowdedOut > 0 && f.ration.allows(1) {
		goal = f.cursors
		goal[crowdedOut]++
	}
	if goal == f.cursors {
		return nil, nil
	}
	b := p.fill(f, goal, math.MaxUint64)
	if b.size() == 0 {
		return nil, errTooLarge
	}
	// A remainder that would have to wait for the ration is made up to a full delivery.
	if total, full := sum(goal)-sum(f.cursors), f.ration.full; b.isFilled && total >= 2*full && !f.ration.after(b.size()).allows(total-b.size()) {
		b = p.fill(f, goal, total-full)
	}
	if !f.ration.allows(b.size()) {
		return nil, nil
	}
	return &b, nil
}

// divideRoom returns how far the signatures and the caps let each lane go in this block.
//
// It also returns the lane, if any, whose next transfer fits only before lane 0 has drawn on the bucket. The inbox serves
// lane 0 first, so under a small cap its steady traffic would keep that transfer out for good. The transfer therefore opens
// a block by itself, unless its lane had a part in the last delivery, or lane 0 alone has more than the caps allow.
func (p planner) divideRoom(f forecast) (goal counts, crowdedOut int) {
	rest, claim := f, max(p.last(0), f.cursors[0])
	if f.ration.applies() { // Lane 0 needs no more room than the block's one transaction can use.
		claim = p.fill(f, counts{claim}, math.MaxUint64).reach[0]
	}
	mayOpen := rest.advance(&p.windows[0], 0, claim) == claim && f.gasAhead == 0
	rest.cursors[0] = new(f).advance(&p.windows[0], 0, p.last(0))

	lanes := []int{1, 2}
	if f.served[2] < f.served[1] {
		slices.Reverse(lanes)
	}
	for _, lane := range lanes {
		w := &p.windows[lane]
		if p.last(lane) <= f.cursors[lane] {
			continue
		}
		isBlocked := rest.advance(w, lane, p.last(lane)) == f.cursors[lane]
		if isBlocked {
			rest.burst[lanes[1]] -= min(p.savings(f, lane), rest.burst[lanes[1]])
		} else if lane == 2 {
			// The inbox serves lane 1 first, so whatever that takes comes out of lane 2's room, which can be smaller.
			rest.daily[1] = min(rest.daily[1], rest.daily[2])
		}
		if !f.affords(w, lane) {
			continue
		}
		if isBlocked && mayOpen && f.served[lane] < slices.Max(f.served[:]) {
			crowdedOut = lane
		}
		mayOpen = false
	}
	return rest.cursors, crowdedOut
}

// savings returns the room in the bucket that is kept for a lane's next entry, if that waits only for the bucket: half of the
// refill since the lane was last served. Smaller transfers in the other lane would otherwise keep the bucket from ever growing.
// That lane keeps its own half, even if a rival has spent what was saved.
func (p planner) savings(f forecast, lane int) protocol.Amount {
	w, refilled := &p.windows[lane], f.later(f.caps.Refill)
	if refilled.time = f.time; !refilled.affords(w, lane) {
		return 0
	}
	half := func(lane int) protocol.Amount {
		blocks := min(f.height-min(f.served[lane], f.height), uint64(2*f.caps.Refill/time.Second))
		return f.refill(time.Duration(blocks) * min(max(p.blockTime, time.Second), maxTimedBlock) / 2)
	}
	amount := w.entry(f.cursors[lane] + 1).Amount
	if amount <= f.opening[lane] { // It has only missed the start of this block, and the next one brings the rest.
		amount -= min(f.refill(p.blockTime), amount)
	}
	other := protocol.Lanes - lane
	return min(half(lane), amount, f.burst[other]-min(half(other), f.burst[other]))
}

// fill returns the largest batch toward a goal that fits a transaction and consumes at most that many entries.
func (p planner) fill(f forecast, goal counts, most uint64) batch {
	b, l := batch{from: f.cursors, reach: f.cursors}, newLoad(p.limits, f.time)
	l.latestDeadline = f.latestDeadline
	extend := func(lane int) bool {
		w, end, stops := &p.windows[lane], b.ends[lane], &p.stops[lane]
		var proof []heldEntry
		if end == nil || end.count(lane) == b.reach[lane] {
			*stops = (*stops)[slices.IndexFunc(*stops, func(a *attestation) bool { return a.count(lane) > b.reach[lane] }):]
			end = (*stops)[0]
			proof = w.between(b.reach[lane], end.count(lane))
		}
		entry := w.entry(b.reach[lane] + 1)
		if f.backlogs[lane].HasLapsed(b.reach[lane]+1, f.time) {
			entry = new(*entry)
			entry.isRefused = true // Its refund takes as much gas.
		}
		if !l.add(lane, entry, proof) {
			return false
		}
		b.ends[lane], b.reach[lane] = end, b.reach[lane]+1
		return true
	}
	for lane := 0; !within(goal, b.reach) && b.size() < most; lane = (lane + 1) % protocol.Lanes {
		if b.reach[lane] < goal[lane] && !extend(lane) {
			goal[lane], b.isFilled = b.reach[lane], true
		}
	}
	b.cost, b.payoutGas = l.gas(), l.payoutGas
	return b
}

// execute returns the inbox as it would be after a batch, if the Slot let that in. The inbox counts a run's limit from
// its cursor, so a run goes further than planned if a rival has done some of it.
func (p planner) execute(f forecast, b batch) forecast {
	turn := slices.Max(f.served[:]) + 1
	for lane, end := range b.ends {
		cursor := f.cursors[lane]
		if end != nil && b.from[lane] <= cursor && f.advance(&p.windows[lane], lane, b.limit(lane, cursor)) > cursor {
			f.served[lane] = turn
			f.endRun(lane)
		}
	}
	return f
}

// holds reports whether the windows still have all of a batch's entries.
func (p planner) holds(b batch) bool {
	return within(b.reach, counts{p.windows[0].end(), p.windows[1].end(), p.windows[2].end()})
}

// behind returns the forecast for the batch that follows one in flight.
func (p planner) behind(f forecast, b batch) forecast {
	next := p.execute(f, b)
	next.gasAhead, next.gasInBlock = f.gasAhead+b.cost, p.limits.pack(f.gasInBlock, b.cost)
	if !f.ration.applies() {
		return next
	}
	consumed := sum(next.cursors) - sum(f.cursors)
	if b.isCutShort(f.cursors, next.cursors) || (consumed > 0 && !f.ration.allows(consumed)) {
		// It does more if it comes late, when the caps or the ration allow that. No batch is right behind both outcomes.
		f.ration = noRation
		return f
	}
	next.ration = f.ration.after(consumed)
	return next.later(p.blockTime)
}

// last returns the count of a lane's last stop, or zero if it has none.
func (p planner) last(lane int) uint64 {
	if len(p.stops[lane]) == 0 {
		return 0
	}
	return p.stops[lane][len(p.stops[lane])-1].count(lane)
}

func (p planner) calldata(b batch) []byte {
	var presented []bridge.Attestation
	var runs [protocol.Lanes]bridge.LaneDelivery
	for lane, end := range b.ends {
		if end == nil {
			continue
		}
		index := slices.IndexFunc(presented, func(a bridge.Attestation) bool { return a.Checkpoint == end.checkpoint })
		if index < 0 {
			index, presented = len(presented), append(presented, bridge.Attestation{Checkpoint: end.checkpoint, Signatures: end.signatures})
		}
		runs[lane] = bridge.LaneDelivery{
			Attestation: uint8(index), Start: b.from[lane], Limit: uint32(b.reach[lane] - b.from[lane]),
			Entries: p.windows[lane].copyOf(b.from[lane], end.count(lane)),
		}
	}
	return bridge.PackDeliver(p.limits.side, presented, runs)
}
