package store

import (
	"sync"
	"sync/atomic"
)

// mostCached is the postings of the largest run that is kept in memory. With the smaller ones, that takes about 50 MB.
const mostCached = 1 << 21

// blockCache has the blocks of the records' smaller runs that have been read. Every new key needs one of each run, and they never change.
type blockCache struct {
	mu sync.Mutex
	// byRoute has a place for each block of a run, by the run's stamp.
	byRoute map[int64]map[int64][]atomic.Pointer[block]
}

// cachedRuns are by their ids.
type cachedRuns map[int64][]atomic.Pointer[block]

// of returns the places for a view's runs, and forgets its route's others.
func (c *blockCache) of(v *indexView) cachedRuns {
	if v.index != records {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	byID, byStamp := cachedRuns{}, map[int64][]atomic.Pointer[block]{}
	for _, r := range v.runs {
		if shapes[records].perBlock<<r.bits <= mostCached {
			places := c.byRoute[v.t.store.number][r.stamp]
			if places == nil {
				places = make([]atomic.Pointer[block], 1<<r.bits)
			}
			byID[r.id], byStamp[r.stamp] = places, places
		}
	}
	put(&c.byRoute, v.t.store.number, byStamp)
	return byID
}

func (runs cachedRuns) get(key int64) *block {
	if places := runs[key>>mostBits]; places != nil {
		return places[key&(1<<mostBits-1)].Load()
	}
	return nil
}

func (runs cachedRuns) put(b block) {
	if places := runs[b.key>>mostBits]; places != nil {
		places[b.key&(1<<mostBits-1)].Store(&b)
	}
}
