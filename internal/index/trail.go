package index

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// trailLength is how many marks of each side are kept: over an hour of Brindle.
// A reorg past the oldest makes the follower read that side again.
const trailLength = 4096

// Trail is one side's recent marks, oldest first. Near the head it has one for every block.
type Trail []*Mark

// Tip returns the newest mark, or nil.
func (t Trail) Tip() *Mark {
	if len(t) == 0 {
		return nil
	}
	return t[len(t)-1]
}

func (m *Mark) hash() common.Hash {
	if m == nil {
		return common.Hash{}
	}
	return m.Hash
}

// At returns the mark of a block, or nil.
func (t Trail) At(number uint64) *Mark {
	if i := sort.Search(len(t), func(i int) bool { return t[i].Number >= number }); i < len(t) && t[i].Number == number {
		return t[i]
	}
	return nil
}

// Before returns the newest mark that is no later than a time, or nil.
func (t Trail) Before(unix uint64) *Mark {
	return t[:sort.Search(len(t), func(i int) bool { return t[i].Time > unix })].Tip()
}

// BlockTime is the usual gap between recent blocks, or zero before there are two. It is a median, which a halt does not skew.
func (t Trail) BlockTime() time.Duration {
	var gaps []time.Duration
	for i := max(1, len(t)-16); i < len(t); i++ {
		if t[i-1].Number > 0 && t[i].Time >= t[i-1].Time { // The time of block 0 is arbitrary.
			gaps = append(gaps, time.Duration(t[i].Time-t[i-1].Time)*time.Second/time.Duration(t[i].Number-t[i-1].Number))
		}
	}
	if len(gaps) == 0 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// Waits counts transfers by the seconds from their finality to their delivery.
type Waits map[uint64]uint64

// Total is the number of transfers.
func (w Waits) Total() (total uint64) {
	for _, count := range w {
		total += count
	}
	return total
}

// Percentile returns the least wait that at least that percentage of the transfers did not exceed.
func (w Waits) Percentile(percent uint64) (wait uint64) {
	var seen uint64
	total := w.Total()
	for _, wait = range slices.Sorted(maps.Keys(w)) {
		if seen += w[wait]; 100*seen >= percent*total {
			break
		}
	}
	return wait
}

// Latencies gives the waits of each minute's deliveries, by the minute's Unix time. It needs no transfer's own record:
// two consecutive marks say which numbers a block queued, and which it consumed.
func Latencies(source, destination Trail) map[uint64]Waits {
	minutes := map[uint64]Waits{}
	for i := 1; i < len(destination); i++ {
		before, block := destination[i-1], destination[i]
		if block.Number != before.Number+1 {
			continue
		}
		for lane := range protocol.Lanes {
			source.finalities(lane, before.Books.Inbox[lane].Count, block.Books.Inbox[lane].Count, func(finalAt, count uint64) {
				minute := block.Time - block.Time%60
				if minutes[minute] == nil {
					minutes[minute] = Waits{}
				}
				minutes[minute][block.Time-min(finalAt, block.Time)] += count
			})
		}
	}
	return minutes
}

// finalities reports when a lane's entries after one number and through another became final, where the trail knows.
func (t Trail) finalities(lane int, after, through uint64, report func(unix, count uint64)) {
	count := func(i int) uint64 { return t[i].Books.Outbox[lane].Count }
	first := sort.Search(len(t), func(i int) bool { return count(i) > after })
	for i := max(first, 1); i < len(t) && count(i-1) < through && after < through; i++ {
		if t[i].State == nil || t[i].Number != t[i-1].Number+1 || count(i) == count(i-1) {
			continue
		}
		if final := t.At(t[i].Number + t[i].State.Depths[lane] - 1); final != nil {
			report(final.Time, min(count(i), through)-max(count(i-1), after))
		}
	}
}
