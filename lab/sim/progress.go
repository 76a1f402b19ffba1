package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// p5 is the promise, in seconds from finality to delivery.
const p5 = 30

// roundTrips is how many requests, one after another, lie between a cold start and a delivery: three for a signer to
// settle, three for its window, two for a lane checkpoint, two that a standby grants its rival, and one each for a
// coordinator to read the logs and to send.
const roundTrips = 12

// tagRoundTrips is what a tag adds to a cold start: up to ten shared blocks, each found in the logs in about a dozen.
const tagRoundTrips = 120

// repaidWakes is how many of the blocks that wakeCoordinators saves are taken off the time allowed. The rest of the
// patience is for a restart, and for a standby to see through a rival twice, which together have taken 16 s.
const repaidWakes = 5

// maxPauses is how many blocks a near coordinator may leave unused in a backlog, each straight after a delivery of its
// own. It may have to wait for the signers.
const maxPauses = 4

// patience is how many ticks an inbox may leave work undone while nothing is wrong: P5's 30 s, or less where blocks are
// short, plus roundTrips to the farthest node.
func (l *ledger) patience() int { return min(18+4*l.blockTicks, p5) + l.w.ticksFor(roundTrips) }

// coldStart is how many more ticks signers may take under a tag, once, after a restart or a gap.
func (l *ledger) coldStart() int {
	if l.other().tagDistance == 0 {
		return 0
	}
	return l.w.ticksFor(tagRoundTrips)
}

// ticksFor returns the time that the farthest signer or coordinator needs for some round trips, rounded up.
func (w *world) ticksFor(trips int) int {
	delivering := slices.DeleteFunc(w.hosts(), func(h *host) bool { return h == &w.monitor.host })
	farthest := slices.MaxFunc(delivering, func(a, b *host) int { return cmp.Compare(a.distance, b.distance) })
	return int(math.Ceil(float64(trips) * farthest.distance.Seconds()))
}

// waiting returns the entry that a lane of the inbox needs next, if it is final, and whether the caps have room for it.
func (l *ledger) waiting(lane int) (next *item, fits bool) {
	items, number := l.other().head().books.outbox[lane], l.head().books.consumed[lane].Count+1
	if number >= uint64(len(items)) || !items[number].final || l.other().isRegrowing() || l.lacksConfirmations(lane) {
		return nil, false
	}
	next, room := items[number], l.status().Allowance
	fitsDaily := isExpired(next.Entry, l.head().Time) || uint64(next.Amount) <= room.DailyRoom[lane]
	return next, fitsDaily && uint64(next.Amount) <= room.BurstRoom[lane]
}

// lacksConfirmations reports that a lane's next entry is not final at the source's present height, and has no quorum.
// A shorter branch can take its confirmations away before the signers have seen them.
func (l *ledger) lacksConfirmations(lane int) bool {
	source, number := l.other(), l.head().books.consumed[lane].Count+1
	if number >= uint64(len(source.head().books.outbox[lane])) || number < uint64(len(source.finalBlock(source.head().Number, lane).books.outbox[lane])) {
		return false
	}
	return !slices.ContainsFunc(l.w.oracle.statements, func(said statement) bool {
		return said.folio == folio{source.Side, l.status().Epoch} && said.Checkpoint[lane].Count >= number && len(l.w.oracle.signatures[said]) >= threshold
	})
}

// demandThroughput wants the entries that are final now to be consumed at a pace that no rival can prevent. That is one
// checkpoint a block where a rival can take the block's one delivery. Elsewhere it is half of what a coordinator may
// have in flight, up to 16. A distant coordinator may lose two round trips on each checkpoint: to hear and to send.
func (w *world) demandThroughput(l *ledger) {
	w.demandUpTo(l, func(lane int) *block { return l.other().finalBlock(l.other().head().Number, lane) })
}

// demandUpTo is demandThroughput for each lane's entries up to a block of the source.
func (w *world) demandUpTo(l *ledger, last func(lane int) *block) {
	checkpoints := 0
	var goal protocol.Checkpoint
	for lane := range goal {
		goal[lane].Count = uint64(len(last(lane).books.outbox[lane]) - 1)
		if waiting := goal[lane].Count - min(goal[lane].Count, l.head().books.consumed[lane].Count); waiting > 0 {
			checkpoints += int(waiting/uint64(l.status().CheckpointSize)) + 2
		}
	}
	perBlock := 1
	if !l.status().HasSlot() {
		perBlock = min(max(int(cmp.Or(l.limits.MaxEntriesInFlight, coordinator.DefaultInFlight)/uint64(l.status().CheckpointSize))/2, 1), 16)
	}
	allowed := l.coldStart() + l.patience() + (checkpoints+perBlock-1)/perBlock*l.blockTicks + w.ticksFor(2*checkpoints)
	w.paced, w.wakes = l, 0
	for start, pauses := w.ticks, 0; !goal.Within(l.head().books.consumed); w.tick() {
		if l.hasPaused() {
			if pauses++; pauses > maxPauses {
				w.fail(late, "a near coordinator has left %d of %s's blocks unused in a backlog", pauses, l.Side)
			}
		}
		if limit := allowed - min(w.wakes, repaidWakes); w.ticks > start+limit {
			w.fail(late, "%s has reached only %s of %s in %d s", l.Side, l.head().books.consumed, goal, limit)
		}
	}
	w.paced = nil
}

// hasPaused reports that a near coordinator delivered in the Minter's block before the head, and that the head has
// neither a batch of its own nor a rival's delivery, although the caps have room.
func (l *ledger) hasPaused() bool {
	isOurs := func(r receipt) bool { return slices.Contains(evmtest.Addresses(l.w.coordinatorKeys...), r.tx.from) }
	hasRoom := true
	for lane := range protocol.Lanes {
		next, fits := l.waiting(lane)
		hasRoom = hasRoom && (next == nil || fits)
	}
	head := l.head()
	return l.status().HasSlot() && !l.w.isSpreadOut && hasRoom && head.Number > 0 &&
		slices.ContainsFunc(l.blocks[head.Parent].receipts, func(r receipt) bool { return isOurs(r) && r.delivered(l) }) &&
		!slices.ContainsFunc(head.receipts, func(r receipt) bool { return isOurs(r) || r.delivered(l) })
}

// wakeCoordinators gives a step to each near coordinator that has had none since the last block, as a new head does
// in a real one. The shuffle leaves none between a quarter of the Minter's blocks, and no coordinator could use those.
func (w *world) wakeCoordinators(l *ledger) {
	isAnyWoken := false
	for _, c := range w.coordinators {
		if l == w.paced && c.runs() && c.roundTrip() == 0 && c.steppedAt[l.other().Side] != l.head() {
			c.step(l.other().Side)
			isAnyWoken = true
		}
	}
	if isAnyWoken {
		w.wakes++
	}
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
				excused, consumed := &excusedUntil[l.Side][lane], l.head().books.consumed[lane].Count
				next, fits := l.waiting(lane)
				if !fits || l.status().Paused || consumed < delivered[l.Side][lane] { // A reorg of the destination starts the clock again.
					*excused = w.ticks
				} else if since := max(next.finalAt, *excused, start); w.ticks-since > l.patience()+l.timeFlooded(lane, since) {
					w.fail(late, "entry %d of lane %d has waited %d s to get into %s", next.Count, lane, w.ticks-since, l.Side)
				}
				if held, fits := l.waiting(2); consumed > delivered[l.Side][lane] && held != nil && !fits {
					w.reached("lane overtook a backlog")
				}
				delivered[l.Side][lane] = consumed
			}
		}
	}
}

// timeFlooded is for a route to which another has sent a flood. It returns the time, after a tick, of the blocks that no coordinator with
// those limits could have put to better use. At the Minter, their one delivery had no gas left for another checkpoint. At the Vault,
// which pays the flood's refunds, they took as many of the lane's entries as may be in flight.
func (l *ledger) timeFlooded(lane, since int) (ticks int) {
	isFull := func(b *block) bool {
		if l.Side == protocol.Ashgrove {
			taken := b.books.consumed[lane].Count - l.blocks[b.Parent].books.consumed[lane].Count
			return taken >= cmp.Or(l.limits.MaxEntriesInFlight, coordinator.DefaultInFlight)
		}
		return slices.ContainsFunc(b.receipts, func(r receipt) bool {
			return r.tx.signed && r.delivered(l) && r.tx.gas+l.checkpointSize*l.limits.GasPerEntry > l.limits.MaxTxGas
		})
	}
	for _, b := range l.history {
		if l.isFlooded && b.tick > since && isFull(tip(b.blocks)) {
			ticks += l.blockTicks
		}
	}
	return ticks
}

func (w *world) endFaults() {
	w.logf("the faults end")
	w.heal(math.MaxInt)
	for _, l := range w.ledgers {
		l.stalledUntil, l.pace = 0, math.MaxInt
	}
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
			governed := w.govern(l) && l.finalEpoch() == l.status().Epoch
			due, blocked, unripe := l.survey()
			if consumed := l.head().books.consumed; !governed || !due || consumed != last[l.Side] {
				idle[l.Side], last[l.Side] = 0, consumed
			} else if l.isQuorumWithheld() {
				w.reached("quorum kept from a new epoch")
			} else if idle[l.Side]++; idle[l.Side] > l.patience() && w.ticks > start+l.coldStart()+l.patience() {
				w.fail(stalled, "%s has stood at %s for %d s, with %s queued", l.Side, consumed, idle[l.Side], l.other().head().books.tip())
			}
			pooled := slices.ContainsFunc(l.pool, func(tx *transaction) bool { return slices.Contains(users, tx.from) })
			busy, capped = busy || !governed || due || unripe || pooled, capped || blocked
		}
		if !busy {
			return !capped
		}
	}
}

func (l *ledger) finalEpoch() uint64 {
	return l.statusAt(l.finalBlock(l.head().Number, protocol.Lanes-1)).Epoch
}

// isQuorumWithheld reports that the simulation itself keeps too many signers from the inbox's epoch, by not running their
// Settle. That is a fault, although it outlasts the others, so such a second is not counted against the services.
func (l *ledger) isQuorumWithheld() bool {
	var working, kept int
	for _, s := range l.w.signers {
		if s.runs() && !s.lies && !s.gullible {
			if working++; s.isKeptFrom(l.other().Side, l.status().Epoch) {
				kept++
			}
		}
	}
	return kept > 0 && working-kept < threshold
}

// survey tells whether any lane of the inbox has an entry that is due, one that a cap blocks, and one not yet final.
func (l *ledger) survey() (due, blocked, unripe bool) {
	for lane, items := range l.other().head().books.outbox {
		next, fits := l.waiting(lane)
		due, blocked, unripe = due || fits, blocked || (next != nil && !fits), unripe || !items[len(items)-1].final || l.other().isRegrowing() || l.lacksConfirmations(lane)
	}
	return due, blocked, unripe
}

// demandDelivery ends the faults, and wants every transfer to end. It skips the waits for the caps, and after
// a few of them has the admin raise the caps.
func (w *world) demandDelivery() {
	w.endFaults()
	w.inflictLasting()
	w.deliverAll()
}

func (w *world) deliverAll() {
	for waits := 0; !w.drain(); waits++ {
		w.reached("waited for a cap")
		if waits == 3 {
			w.wishes[protocol.Ashgrove].caps, w.wishes[protocol.Brindle].caps = ampleCaps[protocol.Ashgrove], ampleCaps[protocol.Brindle]
		}
		w.skip(pick(w, 40*time.Second, 13*time.Hour, 25*time.Hour))
	}
}

// skip leaps, and lets each ledger make a block.
func (w *world) skip(span time.Duration) {
	w.leap(span)
	for range w.ledgers[protocol.Ashgrove].blockTicks {
		w.tick()
	}
}

// demandPause ends the faults, and wants both ledgers paused if an inbox has consumed what its source does not hold.
func (w *world) demandPause() {
	w.endFaults()
	a, b := w.ledgers[protocol.Ashgrove], w.ledgers[protocol.Brindle]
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
