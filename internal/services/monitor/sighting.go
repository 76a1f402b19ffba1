package monitor

import (
	"maps"
	"time"
)

// freshFor is how old a head may be for the monitor to count as having seen it appear. It allows for a ledger's slow clock.
const freshFor = 10 * time.Second

// sighting is what the monitor saw of a delivery, beyond what the ledgers will show of it later.
type sighting struct {
	block uint64
	// onTime means that the source's node showed the entries as final when the monitor saw the delivery appear.
	onTime bool
	// by is a time of the monitor's own clock by which the delivery had been made. It is zero until the next step.
	by time.Time
	// about is when it seems to have been made. A reorg that moves it into an older block does not change that.
	about time.Time
}

type laneCursor struct {
	lane  int
	count uint64
	cures uint64
}

// sightings are replaced, and never changed, because the review's errand reads them.
type sightings map[laneCursor]sighting

// noteSightings records the cursors that have moved in new blocks, and forgets those that the review no longer needs.
// watching means that the monitor had read this node a moment before.
func (r *review) noteSightings(blocks []sample, watching bool, now time.Time) {
	seen := sightings{}
	for cursor, s := range r.seen {
		if s.block > r.inbox.bookmark.Reviewed && s.block+cachedBlocks > r.inbox.head.Number {
			seen[cursor] = s
		}
	}
	for i, block := range blocks {
		about := blockOf(block.Header).Time
		isFresh := i == 0 && watching && now.Sub(about) <= freshFor
		if isFresh && now.After(about) {
			about = now
		}
		for lane, cursor := range block.cursors {
			if cursor.Block != block.Number || block.Number < r.inbox.uncuredFrom() {
				continue
			}
			key := laneCursor{lane, cursor.Count, r.inbox.state.Cures}
			s, known := seen[key]
			if !known {
				s.onTime, r.undated = isFresh && r.source.outbox != nil && cursor.Count <= r.source.outbox.Final[lane].Count, true
			}
			if s.block = block.Number; about.After(s.about) {
				s.about = about
			}
			seen[key] = s
		}
	}
	r.seen = seen
}

// stamp dates the new sightings. The clock must have been read after them.
func (r *review) stamp(now time.Time) {
	if !r.undated {
		return
	}
	r.seen, r.undated = maps.Clone(r.seen), false
	for cursor, s := range r.seen {
		if s.by.IsZero() {
			s.by = now
			r.seen[cursor] = s
		}
	}
}
