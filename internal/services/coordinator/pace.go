package coordinator

import (
	"slices"
	"time"
)

const (
	// maxBlocksAhead bounds the batches in flight to an inbox that takes one delivery a block.
	maxBlocksAhead = 4
	// unsteadyFor is in blocks. See maySendEarly.
	unsteadyFor = 128
	// lateNewsFor is in blocks. See noteLateNews.
	lateNewsFor = 600
)

// maySendEarly reports whether a batch may go to the Minter before the last one has been seen in a block.
//
// Waiting for that news is safest, but loses a block whenever the news and the next batch take longer than a block to
// travel. So a relayer goes by the clock if the news is overdue, or if its node or the block producer is far away. It sends
// its batches one block time apart, which puts them in consecutive blocks if the delay is steady. Once two have met in a
// block, which spoils all those behind them too, a distant relayer leaves more time between them for a while.
func (r *Relayer) maySendEarly(now time.Time) bool {
	last, blockTime := r.pending[len(r.pending)-1], r.blockTime()
	gap := now.Sub(last.at.time)
	if blockTime == 0 || gap < blockTime || len(r.pending) >= maxBlocksAhead {
		return false
	}
	isOverdue := last.isFilled && r.head.Number < r.lateNewsUntil && r.isNewsOverdue(now)
	isInNewBlock := r.announced > last.at.height
	hasMargin := r.head.Number >= r.unsteadyUntil || gap >= blockTime+blockTime/4
	if r.isFarFromNode() {
		return hasMargin && (isOverdue || isInNewBlock)
	}
	isFarFromProducer := r.lateBatches >= maxBlocksAhead && r.backlog > 2*last.size()
	return isOverdue || (isFarFromProducer && hasMargin && isInNewBlock)
}

// noteLateNews takes a batch that has succeeded in a block. If that is the second after the head on which it was planned,
// and it waited neither for the base fee nor for a turn, the news of that head came too late. Until that happens, an
// overdue block is put down to a late producer, and two batches would meet in it.
func (r *Relayer) noteLateNews(tx pendingTx, block uint64) {
	if block == tx.plannedOn+2 && !tx.wasPricedOut && block >= r.contest.until {
		r.lateNewsUntil = block + lateNewsFor
	}
}

// isNewsOverdue reports whether the ledger keeps a schedule, by which it has made a block for each batch in flight. That
// goes by the quickest news of recent blocks, so a wrong clock changes nothing, and allows the producer a quarter of a block more.
func (r *Relayer) isNewsOverdue(now time.Time) bool {
	blockTime, seenAtBest := r.blockTime(), time.Unix(int64(r.head.Time), 0).Add(slices.Min(r.clock.lateness[:]))
	return slices.Max(r.blockTimes[:]) == blockTime && now.Sub(seenAtBest) >= time.Duration(len(r.pending))*blockTime+blockTime/4
}

// paced takes the time at which an early batch was ready, and returns when it was due, if that was only just before.
// Every step comes a little late, and those delays would otherwise add up until a batch missed its block.
func (r *Relayer) paced(ready time.Time) time.Time {
	if due := r.pending[len(r.pending)-1].at.time.Add(r.blockTime()); ready.Sub(due) < r.blockTime()/4 {
		return due
	}
	return ready
}
