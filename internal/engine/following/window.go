package following

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// A window forgets its oldest blocks beyond these limits. The size holds six minutes of 1,500 + 1,500 payments a second.
const (
	windowBytes = 64 << 20
	windowLife  = 30 * time.Minute
)

// box is one of a ledger's two sets of lanes.
type box int

const (
	outbox box = iota
	inbox
	boxes
)

var (
	boxTopics    = [boxes][]common.Hash{bridge.QueueTopics, bridge.DeliveryTopics}
	windowTopics = slices.Concat(bridge.QueueTopics, bridge.DeliveryTopics, bridge.TableTopics, []common.Hash{bridge.FilledTopic, bridge.FeesPaidTopic, reading.PaidTopic})
	refSeed      = maphash.MakeSeed()
)

// window has the logs of some consecutive blocks of one ledger, with no repair among them. It keeps them as they were logged, which takes
// a tenth of the memory of their entries. A copy is a snapshot, and the zero value has no block.
type window struct {
	contracts   bridge.Bridge // only for decoding
	first, last uint64
	blocks      []*windowBlock // those that have logs, oldest first
	bytes       int
	// isCurrent means that it ends with the block of its view, and adds up to that block's state.
	isCurrent bool
}

type windowBlock struct {
	number uint64
	readAt time.Time
	logs   []types.Log
	bytes  int
	uses   map[uint64]int // the log that uses each reference, by the reference's hash
	fills  map[common.Hash][]loggedFill
	firsts [boxes][protocol.Lanes]uint64 // the first entry of each lane, or zero

	// These take in the window's earlier blocks. They are zero until it has such a log.
	ends     [boxes][protocol.Lanes]protocol.Position
	lastFill uint64
}

// windowAfter returns an empty window that will go on after a block.
func windowAfter(block uint64) window { return window{first: block + 1, last: block} }

func (w *window) newest() *windowBlock {
	if len(w.blocks) == 0 {
		return new(windowBlock)
	}
	return w.blocks[len(w.blocks)-1]
}

// hasAllAfter reports whether the window has every log from after a block to its view's. Zero stands for an unknown block.
func (w *window) hasAllAfter(block uint64) bool {
	return w.isCurrent && block != 0 && block+1 >= w.first
}

// add takes the logs of the next blocks, up to some last one.
func (w *window) add(contracts bridge.Bridge, logs []types.Log, last uint64, now time.Time) error {
	w.contracts = contracts
	for len(logs) > 0 {
		number, count := logs[0].BlockNumber, 1
		for count < len(logs) && logs[count].BlockNumber == number {
			count++
		}
		if number <= w.last || number > last {
			return fmt.Errorf("%w: it sent a log of block %d, unasked", bridge.ErrBadLogs, number)
		}
		b := &windowBlock{number: number, readAt: now, logs: slices.Clone(logs[:count]), ends: w.newest().ends, lastFill: w.newest().lastFill}
		if err := b.index(contracts, w.first); err != nil {
			return fmt.Errorf("%w: block %d: %w", bridge.ErrBadLogs, number, err)
		}
		w.blocks, w.bytes, w.last, logs = append(w.blocks, b), w.bytes+b.bytes, number, logs[count:]
	}
	for w.last = last; len(w.blocks) > 0 && (w.bytes > windowBytes || now.Sub(w.blocks[0].readAt) > windowLife); w.blocks = w.blocks[1:] {
		w.first, w.bytes = w.blocks[0].number+1, w.bytes-w.blocks[0].bytes
	}
	return nil
}

func (b *windowBlock) index(contracts bridge.Bridge, first uint64) error {
	const bytesOfLog, bytesOfUse = 300, 24
	runs, err := contracts.ParseRuns(b.logs)
	for i := 0; i < len(runs) && err == nil; i++ {
		run, in := &runs[i], inbox
		if run.Notes != nil {
			in = outbox
		}
		err = b.expect(in, run.Lane, run.Before, first)
		b.firsts[in][run.Lane], b.ends[in][run.Lane] = cmp.Or(b.firsts[in][run.Lane], run.First()), run.End
	}
	b.uses, b.fills = map[uint64]int{}, map[common.Hash][]loggedFill{}
	for i := 0; i < len(b.logs) && err == nil; i++ {
		log := &b.logs[i]
		switch b.bytes += bytesOfLog + len(log.Data); log.Topics[0] {
		case bridge.FilledTopic:
			filled, _ := bridge.ParseFilled(log) // ParseRuns has checked it.
			b.fills[filled.Lot], b.lastFill = append(b.fills[filled.Lot], loggedFill{filled, placeOf(log)}), b.number
		case bridge.QueuedTopic, reading.PaidTopic:
			var paid []reading.Claim
			paid, err = reading.PaidIn(contracts, log)
			for n := range paid {
				b.uses[maphash.Comparable(refSeed, paid[n].OwnRef)] = i
			}
		}
	}
	b.bytes += len(b.uses) * bytesOfUse
	return err
}

// expect checks that the logs so far, from some first block on, lead to a tally of a lane.
//
// SECURITY: this is what lets a payment that the window lacks count as being in no block.
func (b *windowBlock) expect(in box, lane int, tally bridge.Tally, first uint64) error {
	end := b.ends[in][lane]
	switch {
	case in == inbox && (end.Count == 0 || end.Count == tally.Count): // The hash of a delivery is known only once it is decoded.
	case in == outbox && (end.Count == 0 && tally.Block < first || end == tally.Position):
	default:
		return fmt.Errorf("lane %d has had %d entries, and its logs end at %d", lane, tally.Count, end.Count)
	}
	return nil
}

// check compares the window with the state at its last block.
func (w *window) check(state *reading.LedgerState) error {
	for lane := range protocol.Lanes {
		for in, tally := range [boxes]bridge.Tally{bridge.TallyOf(state.Outbox[lane]), bridge.TallyOf(state.Cursors[lane])} {
			if err := w.newest().expect(box(in), lane, tally, w.first); err != nil {
				return fmt.Errorf("%w: %w", bridge.ErrBadLogs, err)
			}
		}
	}
	return nil
}

// cutAfter forgets the blocks after one.
func (w *window) cutAfter(block uint64) {
	for len(w.blocks) > 0 && w.newest().number > block {
		w.bytes, w.blocks = w.bytes-w.newest().bytes, slices.Clip(w.blocks[:len(w.blocks)-1])
	}
	w.first, w.last = min(w.first, block+1), min(w.last, block)
}

// runs decodes the events of an entry's chunk, in the block that has the entry. It returns none if the window lacks that block.
func (w *window) runs(in box, lane int, number uint64) (runs []bridge.Run) {
	i := sort.Search(len(w.blocks), func(i int) bool { return w.blocks[i].ends[in][lane].Count >= number })
	if i == len(w.blocks) || w.blocks[i].firsts[in][lane] == 0 || w.blocks[i].firsts[in][lane] > number {
		return nil
	}
	var logs []types.Log
	wanted := w.contracts.ChunkFilter(boxTopics[in], lane, protocol.ChunkOf(number)).Topics
	for _, log := range w.blocks[i].logs {
		isOfChunk := len(log.Topics) >= len(wanted) && slices.Contains(wanted[0], log.Topics[0]) && log.Topics[1] == wanted[1][0] && log.Topics[2] == wanted[2][0]
		if isOfChunk || in == inbox && slices.Contains(bridge.TableTopics, log.Topics[0]) {
			logs = append(logs, log)
		}
	}
	if in == outbox {
		runs, _ = w.contracts.ParseRuns(logs) // What cannot be decoded is asked for again.
		return runs
	}
	events, err := w.contracts.Decode(logs)
	for i := 0; i < len(events) && err == nil; i++ {
		if delivery, is := events[i].Value.(bridge.Delivery); is {
			runs = append(runs, delivery.Run)
		}
	}
	return runs
}

// findPayments fills in those of some claims that were paid after a block.
func (w *window) findPayments(claims []reading.Claim, after uint64) {
	sought, indexes := map[uint64]bool{}, map[reading.OwnRef][]int{}
	for i := range claims {
		ref := claims[i].OwnRef
		sought[maphash.Comparable(refSeed, ref)], indexes[ref] = true, append(indexes[ref], i)
	}
	for _, b := range slices.Backward(w.blocks) {
		if b.number <= after || len(sought) == 0 {
			return
		}
		for hash := range sought {
			log, isUsed := b.uses[hash]
			if !isUsed {
				continue
			}
			paid, _ := reading.PaidIn(w.contracts, &b.logs[log]) // index has checked it.
			for n := range paid {
				for _, i := range indexes[paid[n].OwnRef] {
					claims[i] = paid[n]
					delete(sought, maphash.Comparable(refSeed, paid[n].OwnRef))
				}
			}
		}
	}
}

// fillsOf returns a lot's fills, newest first.
func (w *window) fillsOf(lot common.Hash) (fills []loggedFill) {
	for _, b := range w.blocks {
		fills = append(fills, b.fills[lot]...)
	}
	slices.Reverse(fills)
	return fills
}

// mayHaveFillFrom is false if the window shows that there has been no fill from a block on.
func (w *window) mayHaveFillFrom(block uint64) bool {
	return !w.hasAllAfter(block-1) || w.newest().lastFill >= block
}

// logsIn returns a block's logs of one event, and whether the window has that block.
func (w *window) logsIn(block uint64, event common.Hash) (logs []types.Log, isThere bool) {
	if i := sort.Search(len(w.blocks), func(i int) bool { return w.blocks[i].number >= block }); i < len(w.blocks) && w.blocks[i].number == block {
		return slices.DeleteFunc(slices.Clone(w.blocks[i].logs), func(log types.Log) bool { return log.Topics[0] != event }), true
	}
	return nil, false
}
