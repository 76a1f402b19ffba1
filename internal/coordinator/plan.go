package coordinator

import (
	"errors"
	"slices"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

var errTooLarge = errors.New(
	"the next signed checkpoint does not fit one transaction; if this lasts, raise max_tx_gas or max_tx_bytes")

type counts = [protocol.Lanes]uint64

// forecast is the inbox as it will be once the batches already sent have run.
// A cap refills while a batch waits, so a lane that it stops may get further than predicted.
type forecast struct {
	least, most counts // bounds on each cursor
	due         counts
	room        [protocol.Lanes]protocol.Amount
}

func forecastOf(status chain.Status) (f forecast) {
	for lane, cursor := range status.Cursors {
		f.least[lane], f.most[lane], f.due[lane] = cursor.Count, cursor.Count, cursor.Due
		f.room[lane] = protocol.Amount(status.Allowance.Room[lane])
	}
	return f
}

// behind reports a lane that the inbox is sure to let a delivery leave out.
func (f forecast) behind(lane int) bool { return f.most[lane] < f.due[lane] }

func (f *forecast) spend(value protocol.Amount) {
	for lane := range f.room {
		f.room[lane] -= min(value, f.room[lane])
	}
}

// batch is one call of deliver.
type batch struct {
	goal *slot
	// Each lane's entries run from after its count in from to its slot in ends. Nil leaves the lane out.
	from counts
	ends [protocol.Lanes]*slot
	// reach is where the cursors will at least be afterwards.
	reach counts
}

func (b batch) size() (entries uint64) {
	for lane, end := range b.ends {
		if end != nil {
			entries += end.checkpoint[lane].Count - b.from[lane]
		}
	}
	return entries
}

// doneBy reports that cursors are at least where the batch was to bring them.
func (b batch) doneBy(cursors counts) bool { return within(b.reach, cursors) }

func within(a, b counts) bool {
	for lane := range a {
		if a[lane] > b[lane] {
			return false
		}
	}
	return true
}

// planner chooses batches. It does no I/O.
type planner struct {
	mirror   *outbox.Mirror
	attested []*slot // oldest first
	limits   limits
}

// apply moves a forecast past a batch, as the inbox would, and records the batch's reach.
func (p planner) apply(f forecast, b *batch) forecast {
	for lane, end := range b.ends {
		if end != nil {
			reach, value := p.affordable(f, lane, end.checkpoint[lane].Count)
			f.spend(value)
			f.least[lane], f.most[lane] = reach, max(f.most[lane], end.checkpoint[lane].Count)
		}
		if goal := b.goal.checkpoint[lane].Count; f.most[lane] < goal {
			f.due[lane] = max(f.due[lane], goal)
		}
	}
	b.reach = f.least
	return f
}

// next returns the largest batch that makes progress from f, or nil if there is none.
func (p planner) next(f forecast) (*batch, error) {
	chosen, err := p.choose(f, [protocol.Lanes]*slot{})
	if chosen != nil {
		return chosen, nil
	}
	// A lane that a cap blocks is not behind until some delivery has shown that. If its backlog is what
	// keeps the others from fitting, one checkpoint of it is enough to show it.
	var proofs [protocol.Lanes]*slot
	for lane := range proofs {
		if first := p.firstBeyond(lane, f.least[lane]); first != nil && !f.behind(lane) {
			if reach, _ := p.affordable(f, lane, f.least[lane]+1); reach == f.least[lane] {
				proofs[lane] = first
			}
		}
	}
	if proofs == [protocol.Lanes]*slot{} {
		return nil, err
	}
	return p.choose(f, proofs)
}

// choose serves first the lanes that are current, as far as a transaction allows, and gives what space
// is left to those that are behind. So a backlog never delays another lane.
func (p planner) choose(f forecast, proofs [protocol.Lanes]*slot) (*batch, error) {
	for index, goal := range slices.Backward(p.attested) {
		b := batch{goal: goal, from: f.least}
		var inert uint64 // entries that are only folded, and cost next to no gas
		for lane, proof := range proofs {
			switch {
			case f.behind(lane) || goal.checkpoint[lane].Count <= f.least[lane]:
			case proof != nil:
				b.ends[lane] = proof
				inert += proof.checkpoint[lane].Count - f.least[lane]
			default:
				b.ends[lane] = goal
			}
		}
		if b.size() > p.limits.bySize || b.size()-inert > p.limits.byGas {
			continue
		}

		for lane := range b.ends {
			if f.behind(lane) {
				space := min(p.limits.bySize-b.size(), p.limits.byGas-(b.size()-inert))
				b.ends[lane] = p.catchUp(p.apply(f, lowerLanes(b, lane)), lane, p.attested[:index+1], space)
			}
		}
		if p.apply(f, &b).least != f.least {
			return &b, nil
		}
		if index == len(p.attested)-1 || b.size() > 0 {
			return nil, nil
		}
		break
	}
	if len(p.attested) == 0 {
		return nil, nil
	}
	return nil, errTooLarge
}

// lowerLanes is the part of a batch that spends the caps before lane does.
func lowerLanes(b batch, lane int) *batch {
	clear(b.ends[lane:])
	return &b
}

// catchUp picks the checkpoint for a lane that is behind: the newest that the caps cover in full,
// or else the oldest that they cover in part.
func (p planner) catchUp(f forecast, lane int, candidates []*slot, space uint64) (end *slot) {
	from := f.least[lane]
	limit := min(from+space, candidates[len(candidates)-1].checkpoint[lane].Count)
	reach, _ := p.affordable(f, lane, limit)
	for _, candidate := range candidates {
		count := candidate.checkpoint[lane].Count
		if reach == from || count > limit || (count > reach && end != nil) {
			break
		}
		if count > from {
			end = candidate
		}
		if count > reach {
			break
		}
	}
	return end
}

// affordable tells how far toward a count the caps let a lane go, and what that spends.
func (p planner) affordable(f forecast, lane int, through uint64) (reach uint64, value protocol.Amount) {
	reach = f.least[lane]
	for entry := range p.mirror.Entries(lane, reach, through) {
		if value+entry.Amount > f.room[lane] {
			break
		}
		reach, value = reach+1, value+entry.Amount
	}
	return reach, value
}

func (p planner) firstBeyond(lane int, count uint64) *slot {
	for _, slot := range p.attested {
		if slot.checkpoint[lane].Count > count {
			return slot
		}
	}
	return nil
}
