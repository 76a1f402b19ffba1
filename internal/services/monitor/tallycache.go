package monitor

import (
	"slices"
	"sort"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// cachedBlocks bounds a tallyCache to about 4 MB, which is 13 hours of 12 s blocks.
const cachedBlocks = 4_096

// sample is a contract's tallies at one block.
type sample struct {
	ethrpc.Header
	outbox, cursors [protocol.Lanes]judge.Tally
	waiting         bool
}

func sampleOf(header ethrpc.Header, status bridge.Status) sample {
	return sample{header, talliesOf(status.Outbox), talliesOf(status.Cursors), status.InPhase() == bridge.Waiting}
}

// tallyCache holds samples of the head and of its recent ancestors, by rising height and perhaps with gaps. An honest
// delivery usually ends where one of those blocks did, so checking it takes no request. The cache also bounds an entry's
// block and the value before it without any log, even after the node has pruned that state.
type tallyCache []*sample

// from returns the index of the first sample at or after a height.
func (t tallyCache) from(height uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Number >= height })
}

func (t tallyCache) at(height uint64) (s sample, found bool) {
	if i := t.from(height); i < len(t) && t[i].Number == height {
		return *t[i], true
	}
	return s, false
}

// add inserts samples, and drops the oldest if there are too many. Copies of the cache do not change.
func (t *tallyCache) add(samples ...sample) {
	*t = append(make(tallyCache, 0, len(*t)+len(samples)), *t...)
	for _, s := range samples {
		if i := t.from(s.Number); i < len(*t) && (*t)[i].Number == s.Number {
			(*t)[i] = &s
		} else {
			*t = slices.Insert(*t, i, &s)
		}
	}
	*t = (*t)[max(len(*t)-cachedBlocks, 0):]
}

// holding returns the index of the oldest sample that has an entry, or else of the head. If exact is true, that sample's
// own block queued the entry, and the sample before it is its parent.
func (t tallyCache) holding(lane int, number uint64) (i int, exact bool) {
	i = sort.Search(len(t)-1, func(i int) bool { return t[i].outbox[lane].Count >= number })
	return i, i > 0 && t[i-1].Hash == t[i].Parent && t[i].outbox[lane].Count >= number
}

// tip returns the nearest known tally at or after an entry, from which a LaneReader has the least to search.
func (t tallyCache) tip(lane int, number uint64) bridge.Tally {
	i, _ := t.holding(lane, number)
	return bridge.Tally(t[i].outbox[lane])
}
