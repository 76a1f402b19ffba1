package coordinator

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// window holds consecutive entries of one lane, starting after the inbox's cursor. Its hashes are folded from the
// cursor's, so if it has a signed position, the inbox will accept the entries up to there, whichever node sent them.
type window struct {
	cursor  protocol.Position
	entries []heldEntry
	// proven is the highest count at which a quorum has signed the window's hash. Later entries may not be final.
	proven uint64
	// appraised is the count up to which the entries have a price that is not in doubt.
	appraised uint64
	// latestDeadline bounds those of the deposits that it holds.
	latestDeadline uint64
	exemptions
}

type heldEntry struct {
	protocol.Entry
	hash       common.Hash // of the lane after this entry
	block      uint64      // of the source, that queued it
	opensChunk bool
	price
}

func (e *heldEntry) isExpiredAt(time, latestDeadline uint64) bool {
	deadline := e.Deadline()
	return e.Kind.IsDeposit() && (time > deadline || deadline > latestDeadline)
}

func (w *window) end() uint64 { return w.cursor.Count + uint64(len(w.entries)) }

// covers reports whether the window knows the lane's hash at that count.
func (w *window) covers(count uint64) bool { return w.cursor.Count <= count && count <= w.end() }

func (w *window) at(count uint64) protocol.Position {
	if count == w.cursor.Count {
		return w.cursor
	}
	return protocol.Position{Count: count, Hash: w.entries[count-w.cursor.Count-1].hash}
}

func (w *window) has(p protocol.Position) bool { return w.covers(p.Count) && w.at(p.Count) == p }

func (w *window) contradicts(p protocol.Position) bool { return w.covers(p.Count) && !w.has(p) }

// between returns the entries numbered from after+1 to through.
func (w *window) between(after, through uint64) []heldEntry {
	return w.entries[after-w.cursor.Count : through-w.cursor.Count]
}

func (w *window) entry(number uint64) *heldEntry { return &w.entries[number-w.cursor.Count-1] }

// copyOf is like between, for a caller that keeps the entries.
func (w *window) copyOf(after, through uint64) []protocol.Entry {
	entries := make([]protocol.Entry, through-after)
	for i := range entries {
		entries[i] = w.entry(after + 1 + uint64(i)).Entry
	}
	return entries
}

// setPrices takes the prices of the entries that lead up to a position, unless the window has changed under them.
func (w *window) setPrices(end protocol.Position, prices []price) {
	if first := end.Count - uint64(len(prices)); w.has(end) && first <= w.appraised {
		for ; w.appraised < end.Count; w.appraised++ {
			w.entry(w.appraised + 1).price = prices[w.appraised-first]
		}
	}
}

// doubtPrices has every entry appraised again. Until then its old price stands.
func (w *window) doubtPrices() { w.appraised = w.cursor.Count }

// forgetPrices is doubtPrices, but until then the entries have no price.
func (w *window) forgetPrices() {
	w.doubtPrices()
	for i := range w.entries {
		w.entries[i].price = price{}
	}
}

// follow moves the start of the window to the cursor. It empties the window if a reorg or a repair has moved the
// cursor back, or if another coordinator has moved it past the end.
func (w *window) follow(cursor protocol.Position) {
	if !w.has(cursor) {
		*w = window{cursor: cursor, proven: cursor.Count, appraised: cursor.Count}
		return
	}
	w.entries = slices.Delete(w.entries, 0, int(cursor.Count-w.cursor.Count))
	if len(w.entries) == 0 {
		w.latestDeadline = 0
	}
	w.cursor, w.proven, w.appraised = cursor, max(w.proven, cursor.Count), max(w.appraised, cursor.Count)
}

// dropUnproven forgets the entries that no quorum has vouched for, and reports whether there were any.
func (w *window) dropUnproven() bool {
	had := w.end() > w.proven
	w.entries, w.appraised = w.between(w.cursor.Count, w.proven), min(w.appraised, w.proven)
	return had
}

// extend appends the entries of the runs that follow the window's end, up to a count. It returns false if the runs
// belong to another history.
func (w *window) extend(runs []bridge.Run, through uint64) bool {
	for _, run := range runs {
		end := w.at(w.end())
		if !run.Has(end.Count + 1) {
			continue // The window has moved since the runs were asked for.
		}
		if run.At(end.Count).Position != end {
			return false
		}
		for end.Count < min(run.End.Count, through) {
			entry := run.Entry(end.Count + 1)
			end, w.latestDeadline = end.Extend(entry), max(w.latestDeadline, entry.Deadline())
			w.entries = append(w.entries, heldEntry{Entry: entry, hash: end.Hash, block: run.Block, opensChunk: end.Count%protocol.ChunkSize == 1})
		}
	}
	return true
}
