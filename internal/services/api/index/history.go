package index

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// historyLength is how many summaries of each side are kept, which is over an hour of Brindle. After a deeper reorg, the
// indexer reads that side again from the start.
const historyLength = 4096

// HistorySpan is how many seconds the status pages go back.
const HistorySpan = 3600

// History holds one side's recent block summaries, oldest first. Near the head it has one for every block.
type History []*Summary

// Tip returns the newest summary, or nil.
func (t History) Tip() *Summary {
	if len(t) == 0 {
		return nil
	}
	return t[len(t)-1]
}

func (t History) serial() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t.Tip().Serial
}

// Has reports whether the history has a summary of a block.
func (t History) Has(number uint64, hash common.Hash) bool {
	summary := t.At(number)
	return summary != nil && summary.Hash == hash
}

func (m *Summary) hash() common.Hash {
	if m == nil {
		return common.Hash{}
	}
	return m.Hash
}

// At returns the summary of a block, or nil.
func (t History) At(number uint64) *Summary {
	if i := sort.Search(len(t), func(i int) bool { return t[i].Number >= number }); i < len(t) && t[i].Number == number {
		return t[i]
	}
	return nil
}

// Before returns the newest summary that is no later than a time, or nil.
func (t History) Before(unix uint64) *Summary {
	return t[:sort.Search(len(t), func(i int) bool { return t[i].Time > unix })].Tip()
}

// BlockTime is the usual gap between recent blocks, or zero before there are two. It is a median, which a halt does not skew.
func (t History) BlockTime() time.Duration {
	gaps := make([]time.Duration, 0, 16)
	for i := max(1, len(t)-cap(gaps)); i < len(t); i++ {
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

// TagLag returns the time between the tip and the block that its finality tag had reached, or zero without a tag.
// Beyond the history it is extrapolated from the history's own pace, which may be several blocks a second.
func (t History) TagLag() time.Duration {
	tip := t.Tip()
	if len(t) < 2 || tip.State == nil || tip.State.TagLag == 0 {
		return 0
	}
	from := t[min(sort.Search(len(t), func(i int) bool { return t[i].Number > 0 && t[i].Number+tip.State.TagLag >= tip.Number }), len(t)-2)]
	return Clock(tip.Time).Sub(Clock(from.Time)) / time.Duration(tip.Number-from.Number) * time.Duration(tip.State.TagLag)
}

// FinalAt returns when a block's entries in a lane became final, or estimates when they will.
func (t History) FinalAt(rule protocol.Confirmations, lane int, block uint64, madeAt time.Time) time.Time {
	final := rule.FinalAt(lane, block)
	if summary := t.madeFinal(rule, lane, block); summary != nil {
		return Clock(summary.finalTime(block))
	}
	if tip := t.Tip(); tip != nil && tip.Number < final {
		block, madeAt = tip.Number, Clock(tip.Time)
	}
	return madeAt.Add(time.Duration(final-block) * t.BlockTime())
}

// madeFinal returns the summary of the block at which a block's entries in a lane became final, or nil. A tag moves in
// jumps, so under a tag that is the first summary that saw the tag there.
func (t History) madeFinal(rule protocol.Confirmations, lane int, block uint64) *Summary {
	if rule.Tag == protocol.NoTag {
		return t.At(rule.FinalAt(lane, block))
	}
	i := sort.Search(len(t), func(i int) bool {
		for i > 0 && t[i].State == nil {
			i--
		}
		return t[i].State != nil && t[i].State.Finality().FinalBlock(lane, t[i].Number) >= block
	})
	if i == len(t) {
		return nil
	}
	return t[i]
}

// finalTime returns when a summary made a block final. On a ledger that idles, its tag can get there long after it was made.
func (m *Summary) finalTime(block uint64) uint64 {
	at := m.Time
	for _, stop := range m.tagStops {
		if stop.block < block {
			at = max(at, stop.until)
		}
	}
	return at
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

// lateSighting is the seconds after its stamp from which a block counts as seen late.
const lateSighting = 20

// wasSeenLate reports whether the replica cannot vouch for a block's stamp. A ledger that catches up after a stall stamps its new
// blocks with the times that it missed, and that looks the same as nodes that lagged, or as the replica's own absence.
func (m *Summary) wasSeenLate() bool { return m.SeenAt > m.Time+lateSighting }

// Latencies returns the waits of each minute's deliveries, keyed by the minute's Unix time. They are nil for a minute that may have
// a wait whose first or last block was seen late, or has no summary. It reads no transfers, because two consecutive summaries show
// which entry numbers a block queued and which it consumed.
func Latencies(source, destination History, rule protocol.Confirmations) map[uint64]Waits {
	minutes, before := map[uint64]Waits{}, new(Summary)
	for _, block := range destination {
		minute, isNext := block.Time-block.Time%60, block.Number == before.Number+1
		waits, isListed := minutes[minute]
		var untimed uint64
		for lane := range protocol.Lanes {
			after, through := before.Totals.Inbox[lane].Count, block.Totals.Inbox[lane].Count
			untimed += through - min(after, through)
			source.finalities(rule, lane, after, through, func(final *Summary, finalAt, count uint64) {
				if !isListed {
					waits, isListed = Waits{}, true
					minutes[minute] = waits
				}
				if waits != nil && isNext && !final.wasSeenLate() && !block.wasSeenLate() {
					waits[block.Time-min(finalAt, block.Time)] += count
					untimed -= count
				}
			})
		}
		since := block.Time
		if !isNext {
			since = max(before.Time, block.Time-min(block.Time, HistorySpan))
		}
		for at := since - since%60; untimed > 0 && at <= minute; at += 60 {
			minutes[at] = nil
		}
		before = block
	}
	return minutes
}

// finalities reports when a lane's entries numbered in (after, through] became final, as far as the history shows.
func (t History) finalities(rule protocol.Confirmations, lane int, after, through uint64, report func(final *Summary, unix, count uint64)) {
	count := func(i int) uint64 { return t[i].Totals.Outbox[lane].Count }
	first := sort.Search(len(t), func(i int) bool { return count(i) > after })
	for i := max(first, 1); i < len(t) && count(i-1) < through && after < through; i++ {
		if t[i].Number != t[i-1].Number+1 || count(i) == count(i-1) {
			continue
		}
		if final := t.madeFinal(rule, lane, t[i].Number); final != nil {
			report(final, final.finalTime(t[i].Number), min(count(i), through)-max(count(i-1), after))
		}
	}
}
