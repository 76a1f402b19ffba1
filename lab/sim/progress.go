package sim

import (
	"math"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// patience is how many ticks an inbox may leave work undone while nothing is wrong: P5's 30 s, less the 12 s block
// that those include, plus the blocks that a standby lets pass before it steps in.
func (l *ledger) patience() int { return 18 + 4*l.blockTicks }

// waiting returns the entry that a lane of the inbox needs next, if it is final, and whether the caps have room for it.
func (l *ledger) waiting(lane int) (next *item, fits bool) {
	items, number := l.other().head().books.outbox[lane], l.head().books.consumed[lane].Count+1
	if number >= uint64(len(items)) || !items[number].final {
		return nil, false
	}
	return items[number], items[number].Amount <= protocol.Amount(l.status().Allowance.Room[lane])
}

// runPromptly is P5: for that many ticks, no entry of those lanes may wait long after it is final and fits the caps.
func (w *world) runPromptly(ticks int, lanes []int, disturb func()) {
	var excusedUntil [2][protocol.Lanes]int
	var delivered [2][protocol.Lanes]uint64
	for start := w.ticks; w.ticks < start+ticks; {
		disturb()
		w.tick()
		for _, l := range w.ledgers {
			for _, lane := range lanes {
				excused, consumed := &excusedUntil[l.side][lane], l.head().books.consumed[lane].Count
				next, fits := l.waiting(lane)
				if !fits || l.status().Paused || consumed < delivered[l.side][lane] { // A reorg of the destination starts the clock again.
					*excused = w.ticks
				} else if waited := w.ticks - max(next.finalAt, *excused, start); waited > l.patience() {
					w.fail(late, "entry %d of lane %d has waited %d s to get into %s", next.Count, lane, waited, l.side)
				}
				if consumed > delivered[l.side][lane] && l.status().Cursors[2].Due > l.status().Cursors[2].Count {
					w.reached("lane overtook a backlog")
				}
				delivered[l.side][lane] = consumed
			}
		}
	}
}

func (w *world) endFaults() {
	w.logf("the faults end")
	w.heal(math.MaxInt)
	w.traffic, w.thievery = traffic{}, [2]float64{}
}

// drain runs until all that the caps allow has been delivered, and reports whether that was everything.
// An inbox that has work it could do must keep moving.
func (w *world) drain() (done bool) {
	var idle [2]int
	var last [2]protocol.Checkpoint
	for start := w.ticks; ; w.tick() {
		if w.ticks > start+10_000 {
			w.fail(stalled, "the ledgers never came to rest")
		}
		busy, capped := false, false
		for _, l := range w.ledgers {
			// Signers take up a new epoch only once no reorg can undo it.
			governed := w.govern(l) && l.statusAt(l.finalBlock(l.head().Number, protocol.Lanes-1)).Epoch == l.status().Epoch
			due, blocked, unripe := l.survey()
			if consumed := l.head().books.consumed; !governed || !due || consumed != last[l.side] {
				idle[l.side], last[l.side] = 0, consumed
			} else if idle[l.side]++; idle[l.side] > l.patience() {
				w.fail(stalled, "%s has stood at %s for %d s, with %s queued", l.side, consumed, idle[l.side], l.other().head().books.tip())
			}
			pooled := slices.ContainsFunc(l.pool, func(tx *transaction) bool { return slices.Contains(users, tx.from) })
			busy, capped = busy || !governed || due || unripe || pooled, capped || blocked
		}
		if !busy {
			return !capped
		}
	}
}

// survey tells whether any lane of the inbox has an entry that is due, one that a cap blocks, and one not yet final.
func (l *ledger) survey() (due, blocked, unripe bool) {
	for lane, items := range l.other().head().books.outbox {
		next, fits := l.waiting(lane)
		due, blocked, unripe = due || fits, blocked || (next != nil && !fits), unripe || !items[len(items)-1].final
	}
	return due, blocked, unripe
}

// demandDelivery ends the faults, and wants every transfer to end. It skips the waits for the caps, and after
// a few of them has the admin raise the caps.
func (w *world) demandDelivery() {
	w.endFaults()
	for waits := 0; !w.drain(); waits++ {
		w.reached("waited for a cap")
		if waits == 3 {
			w.wishes[ashgrove].caps, w.wishes[brindle].caps = ampleCaps, ampleCaps
		}
		w.leap(pick(w, 40*time.Second, 13*time.Hour, 25*time.Hour))
		for range w.ledgers[ashgrove].blockTicks {
			w.tick()
		}
	}
}

// demandPause ends the faults, and wants both ledgers paused if an inbox has consumed what its source does not hold.
func (w *world) demandPause() {
	w.endFaults()
	a, b := w.ledgers[ashgrove], w.ledgers[brindle]
	// The monitor may have dated a claim by a clock that was ahead, and allows for the ledgers' clocks besides.
	for open := 0; open <= a.patience()+30; open++ {
		if w.tick(); a.status().Paused && b.status().Paused {
			w.reached("monitor paused both ledgers")
			return
		}
		if !w.oracle.parted() && w.chance(0.05) {
			return
		} else if !w.oracle.parted() {
			open = 0
		}
	}
	w.fail(missedAlarm, "the inboxes are at %s and %s, and paused: %t and %t",
		a.head().books.consumed, b.head().books.consumed, a.status().Paused, b.status().Paused)
}
