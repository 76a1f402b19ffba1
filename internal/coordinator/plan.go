package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

var errTooLarge = errors.New(
	"the next signed checkpoint does not fit one transaction; if this lasts, raise max_tx_gas or max_tx_bytes")

// maxDelay is how late a batch can be included and still be sure to pass the inbox's rule for small deliveries.
const maxDelay = 30 * time.Second

// extraTurns is in blocks. With both other lanes held back by a cap, it leaves lane 0 two blocks in three. See planner.handicap.
const extraTurns = 4

type (
	counts  = [protocol.Lanes]uint64
	amounts = [protocol.Lanes]protocol.Amount
)

// forecast is the inbox as the next batch will find it. Its cursors and its room are lower bounds.
type forecast struct {
	cursors      counts
	daily, burst amounts // each lane's room
	caps         protocol.CapLimits
	time         uint64 // the block's timestamp
	// served orders the lanes by when each last had a delivery.
	served counts
	// isStopped marks a lane that a cap will stop within a batch in flight, so that its cursor is not known exactly.
	isStopped [protocol.Lanes]bool
	// isBehind means that batches of ours come first in the same block.
	isBehind bool
}

func forecastOf(status bridge.Status, timestamp uint64) forecast {
	f := forecast{caps: status.Caps(), time: timestamp}
	for lane, cursor := range status.Cursors {
		f.cursors[lane], f.served[lane] = cursor.Count, cursor.BlockNumber
		f.daily[lane], f.burst[lane] = protocol.Amount(status.Allowance.DailyRoom[lane]), protocol.Amount(status.Allowance.BurstRoom[lane])
	}
	return f
}

// later returns the forecast for a later block, by which time the burst bucket has refilled.
func (f forecast) later(by time.Duration) forecast {
	seconds, period := protocol.Amount(min(by, f.caps.Refill)/time.Second), protocol.Amount(f.caps.Refill/time.Second)
	refill := f.caps.Burst/period*seconds + f.caps.Burst%period*seconds/period // The plain product could overflow.
	f.time, f.isBehind = f.time+uint64(by/time.Second), false
	// Only lane 0's room shows how much of the reserve has been spent, which the refill must replace first.
	if f.burst[0] += min(refill, f.caps.Burst-min(f.burst[0], f.caps.Burst)); refill > 0 {
		for lane := 1; lane < protocol.Lanes; lane++ {
			f.burst[lane] = f.burst[0] - min(protocol.Reserve(f.caps.Burst), f.burst[0])
		}
	}
	return f
}

func (f *forecast) spend(daily, burst protocol.Amount) {
	for lane := range protocol.Lanes {
		f.daily[lane] -= min(daily, f.daily[lane])
		f.burst[lane] -= min(burst, f.burst[lane])
	}
}

// dailyCost returns what an entry spends of the daily cap, which is nothing for a deposit that has expired.
func (f *forecast) dailyCost(entry protocol.Entry) protocol.Amount {
	if entry.Kind == protocol.Deposit && f.time > entry.Detail {
		return 0
	}
	return entry.Amount
}

// after returns the forecast behind a batch in flight. A run that a cap stops may get further than planned, so it is
// charged all the room that it could use.
func (f forecast) after(b batch) forecast {
	turn := slices.Max(f.served[:]) + 1
	f.isBehind = true
	for lane, end := range b.ends {
		switch {
		case end == nil:
		case b.part > 0 && b.from[lane] < f.cursors[lane] && f.cursors[lane] < end.count(lane):
			// The inbox counts a part from its cursor, which a rival has moved. What the part now spends is not known.
			f.spend(min(b.daily[lane], f.daily[lane]), min(b.burst[lane], f.burst[lane]))
			f.spend(min(b.beyond, f.daily[lane]), min(b.beyond, f.burst[lane]))
			f.cursors[lane], f.served[lane], f.isStopped[lane] = min(f.cursors[lane]+b.part, end.count(lane)), turn, true
		case b.end(lane) > f.cursors[lane]:
			f.spend(min(b.daily[lane], f.daily[lane]), min(b.burst[lane], f.burst[lane]))
			f.cursors[lane], f.served[lane] = max(f.cursors[lane], b.reach[lane]), turn
			f.isStopped[lane] = b.reach[lane] < b.end(lane)
		}
	}
	return f
}

// batch is one call of deliver.
type batch struct {
	// Each lane's run starts after its count in from, and ends at its attestation in ends. Nil leaves the lane out.
	from counts
	ends [protocol.Lanes]*attestation
	// part, unless zero, is how many entries the inbox is asked to consume of the batch's one run.
	part uint64
	// reach is where the cursors will at least be afterwards.
	reach counts
	// daily and burst are what each run spends if no cap stops it.
	daily, burst amounts
	// beyond is the value of the entries that a part carries only as proof.
	beyond protocol.Amount
}

// end returns how far a lane gets unless a cap stops it.
func (b batch) end(lane int) uint64 {
	switch {
	case b.ends[lane] == nil:
		return b.from[lane]
	case b.part > 0:
		return b.from[lane] + b.part
	}
	return b.ends[lane].count(lane)
}

func (b batch) size() (entries uint64) {
	for lane := range b.ends {
		entries += b.end(lane) - b.from[lane]
	}
	return entries
}

// within reports whether no count of a is greater than that of b.
func within(a, b counts) bool {
	for lane := range a {
		if a[lane] > b[lane] {
			return false
		}
	}
	return true
}

func sum(c counts) uint64 { return c[0] + c[1] + c[2] }

// planner chooses batches. It does no I/O.
//
// A run must end at a signed checkpoint (a stop), although the inbox consumes only as much of it as the caps allow.
// The planner first gives a place to every lane that it can bring up to date, smallest first. The lanes with a backlog
// then take turns, one stop at a time, starting with the lane that has waited longest.
//
// For example, let a transaction hold 1,000 entries, with lane checkpoints every 400, and 2,000,000 of room:
//
//	lane  signed and waiting  stops            run  consumed
//	0     5,000 of $100       400, 800, ...    400  400
//	1     30 of $5,000        30                30   30
//	2     900 of $100,000     400, 800, 900    400   18
//
// Lane 1 is placed first, because all of it fits. Lanes 0 and 2 then get one stop each. Lane 0's second stop does not fit
// the transaction. Lane 2's would not be added even if it did, because the cap stops that lane within its first. With
// less than 100,000 of room left for it, lane 2 would be left out, and lane 0 would get 800.
type planner struct {
	windows *[protocol.Lanes]window
	stops   [protocol.Lanes][]*attestation // ascending, and all within the windows
	limits  limits
	status  bridge.Status
	// covering has, for each lane, every attestation that its window holds, of which stops keeps one for each count.
	covering [protocol.Lanes][]*attestation
}

// next returns a batch that makes progress from f, or nil if there is none.
func (p planner) next(f forecast) (*batch, error) {
	isDeliverable := false
	for lane, stops := range p.stops {
		first := slices.IndexFunc(stops, func(a *attestation) bool { return a.count(lane) > f.cursors[lane] })
		if first < 0 || f.isStopped[lane] {
			p.stops[lane] = nil
			continue
		}
		p.stops[lane] = stops[first:]
		isDeliverable = isDeliverable || p.affords(f, lane)
	}
	if !isDeliverable {
		return nil, nil
	}

	if b := p.opening(f); b != nil {
		return b, nil
	}
	// A batch that some delay would spoil goes if no other takes lane 0 as far, because to wait costs more than that risk.
	var risky *batch
	isSure := func(b *batch) bool {
		risky = cmp.Or(risky, b)
		return b != nil && b.reach[0] >= risky.reach[0] && p.survivesDelays(f, *b)
	}
	shared := p.share(f)
	if b := p.finish(f, shared); isSure(b) {
		return b, nil
	}
	// What is left is a small delivery that would leave a lane short. Filling the lanes in the inbox's own order leaves
	// one short only for lack of space, and in that case some of the lanes make a delivery that is large enough.
	for _, lanes := range [][]int{{0, 1, 2}, {0, 1}, {0, 2}, {1, 2}, {0}, {1}, {2}} {
		if b := p.finish(f, p.fill(f, lanes)); isSure(b) {
			return b, nil
		}
	}
	// Failing that, a run that ends at a lane checkpoint asks nothing of the other lanes.
	for lane, stops := range p.stops {
		if first := slices.IndexFunc(stops, func(a *attestation) bool { return a.isOfLane }); first >= 0 {
			alone := p
			alone.stops[lane] = stops[first : first+1]
			if b := p.finish(f, alone.fill(f, []int{lane})); isSure(b) {
				return b, nil
			}
		}
	}
	if risky != nil {
		return risky, nil
	}
	if shared.size() > 0 {
		return nil, nil // Another lane's entries or signatures have not arrived yet.
	}
	if b := p.split(f); b != nil {
		return b, nil
	}
	return nil, errTooLarge
}

// opening returns a batch for a transfer that fits the bucket only before the lower lanes have drawn on it. The inbox
// serves those first, so under a small cap their steady traffic would keep it out for good. It gets the start of a block
// to itself, unless its lane had a part in the last delivery, or lane 0 alone has more than the caps allow.
func (p planner) opening(f forecast) *batch {
	if f.isBehind {
		return nil
	}
	rest := f
	if p.advance(&rest, 0, p.last(0)) < p.last(0) {
		return nil
	}
	for lane := 1; lane < protocol.Lanes; lane++ {
		isStarved := p.last(lane) > f.cursors[lane] && f.served[lane]+p.handicap(f) < slices.Max(f.served[:]) && p.affords(f, lane) && !p.affords(rest, lane)
		if p.advance(&rest, lane, p.last(lane)); !isStarved {
			continue
		}
		// The Minter takes it only with a checkpoint that asks nothing more of the other lanes, which is an older one.
		for _, end := range p.covering[lane] {
			b := batch{from: f.cursors}
			if b.ends[lane] = end; end.count(lane) <= f.cursors[lane] {
				continue
			}
			carried := b.size()
			if !p.fitsBytes(b) {
				break
			}
			if p.limits.isVault && carried > 1 {
				b.part = 1
			}
			if !p.limits.fitsGas(carried, b.size()) {
				break
			}
			if found := p.finish(f, b); found != nil {
				if !p.limits.isVault && !p.survivesDelays(f, *found) {
					found.part = carried // The same run as a part may leave the other lanes short.
				}
				return found
			}
		}
	}
	return nil
}

// handicap is how many more blocks a lane that a cap holds back waits for its turn. Such a turn consumes little, but takes
// the block's one delivery, and every other block is too few for a backlog in lane 0.
func (p planner) handicap(f forecast) uint64 {
	if p.status.OneDeliveryPerBlock && p.last(0) > f.cursors[0]+p.limits.entries() {
		return extraTurns
	}
	return 0
}

// oneLane returns a batch of a single lane, the one that has waited longest among those that can go alone.
func (p planner) oneLane(f forecast, t turns) *batch {
	lanes := []int{0, 1, 2}
	slices.SortStableFunc(lanes, func(x, y int) int { return cmp.Compare(f.served[x], f.served[y]) })
	for _, lane := range lanes {
		alone := p
		alone.stops, alone.covering = [protocol.Lanes][]*attestation{}, [protocol.Lanes][]*attestation{}
		alone.stops[lane] = p.stops[lane]
		if b, _ := alone.next(f); b != nil && t.hasTurn[lane] {
			return b
		}
	}
	return nil
}

// split returns a part of the next checkpoint of the lane that has waited longest, when no whole one fits a transaction.
// The part must carry all the entries up to the checkpoint, because they prove it.
func (p planner) split(f forecast) *batch {
	if !p.limits.isVault {
		return nil
	}
	lanes := []int{0, 1, 2}
	slices.SortStableFunc(lanes, func(x, y int) int { return cmp.Compare(f.served[x], f.served[y]) })
	for _, lane := range lanes {
		if len(p.stops[lane]) == 0 {
			continue
		}
		b := batch{from: f.cursors}
		if b.ends[lane] = p.stops[lane][0]; !p.fitsBytes(b) || !p.affords(f, lane) {
			continue
		}
		for carried := b.size(); b.part+1 < carried && p.limits.fitsGas(carried, b.part+1); {
			b.part++
		}
		if b.part > 0 {
			return p.finish(f, b)
		}
	}
	return nil
}

// share divides a transaction and the caps among the lanes.
func (p planner) share(f forecast) batch {
	b := batch{from: f.cursors, reach: f.cursors}
	// try extends a lane's run if that takes the lane further. Only lane 0 may take room from another, as in the inbox.
	try := func(lane int, stop *attestation, accept func(after forecast) bool) bool {
		wider := b
		if wider.ends[lane] = stop; wider.size() > p.limits.entries() || !p.fitsBytes(wider) {
			return false
		}
		after := p.execute(f, wider)
		if after.cursors[lane] <= b.reach[lane] || (lane > 0 && !within(b.reach, after.cursors)) || !accept(after) {
			return false
		}
		b, b.reach = wider, after.cursors
		return true
	}

	lanes := slices.DeleteFunc([]int{0, 1, 2}, func(lane int) bool { return len(p.stops[lane]) == 0 })
	slices.SortStableFunc(lanes, func(x, y int) int { return cmp.Compare(p.last(x)-f.cursors[x], p.last(y)-f.cursors[y]) })
	lanes = slices.DeleteFunc(lanes, func(lane int) bool {
		return try(lane, p.stops[lane][len(p.stops[lane])-1], func(after forecast) bool { return after.cursors[lane] == p.last(lane) })
	})

	order := f.served
	for _, lane := range lanes {
		if alone, first := f, p.stops[lane][0].count(lane); lane > 0 && p.advance(&alone, lane, first) < first {
			order[lane] += p.handicap(f)
		}
	}
	slices.SortFunc(lanes, func(x, y int) int { return cmp.Or(cmp.Compare(order[x], order[y]), x-y) })
	for turn := 0; len(lanes) > 0; turn++ {
		lanes = slices.DeleteFunc(lanes, func(lane int) bool {
			return turn == len(p.stops[lane]) ||
				!try(lane, p.stops[lane][turn], func(after forecast) bool { return lane == 0 || p.leavesRoomForLane0(after) })
		})
	}
	return b
}

// fitsBytes reports whether a transaction has the space for a batch's entries, as calldata will write them.
func (p planner) fitsBytes(b batch) bool {
	var length uint64
	for lane := range b.ends {
		length += p.windows[lane].runBytes(b.from[lane], b.end(lane))
	}
	return length <= p.limits.maxBytes
}

// leavesRoomForLane0 reports whether lane 0's later batches in the same block would still fit the caps. A run cannot stop
// short of a checkpoint by choice, so a backlog of large transfers would otherwise take all but the reserve at once.
func (p planner) leavesRoomForLane0(f forecast) bool {
	if p.status.OneDeliveryPerBlock || len(p.stops[0]) == 0 {
		return true
	}
	return p.advance(&f, 0, p.last(0)) == p.last(0)
}

// fill takes each of some lanes as far as it could go if the batch were included late, when the caps have more room.
func (p planner) fill(f forecast, lanes []int) batch {
	late, b := f.later(maxDelay), batch{from: f.cursors}
	reach := f.cursors
	for _, lane := range lanes {
		for _, stop := range p.stops[lane] {
			wider := b
			if wider.ends[lane] = stop; !p.fitsBytes(wider) {
				break
			}
			after := p.execute(late, wider).cursors
			if after == reach || !p.limits.fitsGas(wider.size(), sum(after)-sum(f.cursors)) {
				break
			}
			b, reach = wider, after
		}
	}
	return b
}

// finish returns the batch with its effects recorded, or nil if the inbox would refuse it.
func (p planner) finish(f forecast, b batch) *batch {
	after, late := p.execute(f, b), p.execute(f.later(maxDelay), b)
	for lane := range b.ends {
		if after.cursors[lane] == b.from[lane] && late.cursors[lane] == b.from[lane] {
			b.ends[lane] = nil // Lane 0 has taken its room.
		}
	}
	if b.reach = after.cursors; b.reach == b.from || p.leavesALaneShort(b, after) || p.leavesALaneShort(b, late) {
		return nil
	}
	for lane := range b.ends {
		if b.ends[lane] == nil {
			continue
		}
		for _, entry := range p.windows[lane].between(b.from[lane], b.end(lane)) {
			b.daily[lane], b.burst[lane] = b.daily[lane]+f.dailyCost(entry.Entry), b.burst[lane]+entry.Amount
		}
		for _, entry := range p.windows[lane].between(b.end(lane), b.ends[lane].count(lane)) {
			b.beyond += entry.Amount
		}
	}
	return &b
}

// survivesDelays tries the times between the two that finish does. The room that a batch leaves grows with the delay,
// but drops whenever another of its entries fits.
func (p planner) survivesDelays(f forecast, b batch) bool {
	for delay := time.Second; delay < maxDelay && p.status.OneDeliveryPerBlock; delay += time.Second {
		if p.leavesALaneShort(b, p.execute(f.later(delay), b)) {
			return false
		}
	}
	return true
}

// leavesALaneShort is the inbox's rule against wasting a block's one delivery, given the state after the batch.
func (p planner) leavesALaneShort(b batch, after forecast) bool {
	isFree := !p.status.OneDeliveryPerBlock || (b.part > 0 && !p.limits.isVault)
	if isFree || sum(after.cursors)-sum(b.from) >= uint64(p.status.CheckpointSize/2) {
		return false
	}
	for lane, largest := range p.status.Limits() {
		isShort := slices.ContainsFunc(b.ends[:], func(a *attestation) bool { return a != nil && a.count(lane) > after.cursors[lane] })
		if isShort && min(after.daily[lane], after.burst[lane]) >= largest {
			return true
		}
	}
	return false
}

// fallsShort reports whether a batch would no longer get as far as it was planned to.
func (p planner) fallsShort(f forecast, b batch) bool {
	for lane := range b.ends {
		if b.end(lane) > p.windows[lane].end() {
			return true
		}
	}
	return !within(b.reach, p.execute(f, b).cursors)
}

// execute returns the inbox as it would be after a batch.
func (p planner) execute(f forecast, b batch) forecast {
	for lane := range b.ends {
		p.advance(&f, lane, b.end(lane))
	}
	return f
}

// advance moves a lane toward a count while the caps allow, and returns its cursor. It does not know which entries a
// repair has voided. They spend nothing, so the lane can only get further than this says.
func (p planner) advance(f *forecast, lane int, through uint64) uint64 {
	if through <= f.cursors[lane] {
		return f.cursors[lane]
	}
	var daily, burst protocol.Amount
	entries := p.windows[lane].between(f.cursors[lane], through)
	for i := range entries {
		cost, amount := f.dailyCost(entries[i].Entry), entries[i].Amount
		if daily+cost > f.daily[lane] || burst+amount > f.burst[lane] {
			break
		}
		daily, burst = daily+cost, burst+amount
		f.cursors[lane]++
	}
	f.spend(daily, burst)
	return f.cursors[lane]
}

// affords reports whether the caps have room for a lane's next entry, which must be in its window.
func (p planner) affords(f forecast, lane int) bool {
	next := f.cursors[lane] + 1
	return p.advance(&f, lane, next) == next
}

// last returns the count of a lane's last stop, or zero if it has none.
func (p planner) last(lane int) uint64 {
	if len(p.stops[lane]) == 0 {
		return 0
	}
	return p.stops[lane][len(p.stops[lane])-1].count(lane)
}
