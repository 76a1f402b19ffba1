package filler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

const (
	// maxQueue bounds the entries of a lane that are held in memory. A longer backlog stops the lane's fills.
	maxQueue = 500_000
	// readsPerStep bounds a step, to about 32,000 entries of a lane.
	readsPerStep = 8
)

var (
	errReading  = errors.New("it is still reading the deposits that wait")
	errDisagree = errors.New("the Minter has taken deposits that the nodes do not show in the Vault")
)

// queue is one lane of the Vault's outbox, from the Minter's cursor at a settled block on.
type queue struct {
	lane   int
	reader *bridge.LaneReader
	base   protocol.Position
	runs   []bridge.Run // consecutive, from the one that holds the entry after base
	lots   []*lot
	// err is nil if the runs lead from base to the hash that the Vault showed at the last block that was read.
	err error
}

func (q *queue) end() protocol.Position {
	if len(q.runs) == 0 {
		return q.base
	}
	return q.runs[len(q.runs)-1].End
}

// runOf returns the run that holds an entry, or nil.
func (q *queue) runOf(number uint64) *bridge.Run {
	i, _ := slices.BinarySearchFunc(q.runs, number, func(run bridge.Run, number uint64) int { return cmp.Compare(run.End.Count, number) })
	if i == len(q.runs) || !q.runs[i].Has(number) {
		return nil
	}
	return &q.runs[i]
}

// passes reports whether the lane, as it has been read, goes through a position.
func (q *queue) passes(at protocol.Position) bool {
	run := q.runOf(at.Count)
	return at == q.base || run != nil && run.At(at.Count).Position == at
}

// finalCount returns how many of the lane's entries are in blocks up to a number.
func (q *queue) finalCount(block uint64) uint64 {
	after, _ := slices.BinarySearchFunc(q.runs, block+1, func(run bridge.Run, block uint64) int { return cmp.Compare(run.Block, block) })
	if after == 0 {
		return q.base.Count
	}
	return q.runs[after-1].End.Count
}

// trim forgets what the Minter has taken, and returns the lots that have gone with it.
func (q *queue) trim(cursor protocol.Position) (gone []*lot) {
	if cursor.Count < q.base.Count || !q.passes(cursor) {
		q.forget()
	}
	q.base = cursor
	q.runs = slices.DeleteFunc(q.runs, func(run bridge.Run) bool { return run.End.Count <= cursor.Count })
	for len(q.lots) > 0 && q.lots[0].First+uint64(len(q.lots[0].payments))-1 <= cursor.Count {
		gone, q.lots = append(gone, q.lots[0]), q.lots[1:]
	}
	return gone
}

func (q *queue) forget() {
	q.runs, q.lots, q.err = nil, nil, errReading
	q.reader.Forget()
}

// follow reads on to the lane's tip.
//
// SECURITY: the entries must fold to the hash in the Vault's state, so no log that is false, or of another branch, is acted on.
func (q *queue) follow(ctx context.Context, tip bridge.Tally) error {
	if tip.Count > q.base.Count+maxQueue {
		q.forget()
		return fmt.Errorf("%d deposits wait for their mints", tip.Count-q.base.Count)
	}
	unfinished := errReading
	for reads := 0; q.end() != tip.Position; reads++ {
		if reads == readsPerStep {
			return unfinished
		}
		switch err := q.extend(ctx, tip); {
		case (errors.Is(err, errDisagree) || errors.Is(err, bridge.ErrBadLogs)) && len(q.runs) > 0:
			q.forget() // A reorg has replaced some of them.
			unfinished = err
		case err != nil && !errors.Is(err, bridge.ErrSearching):
			return err
		}
	}
	return nil
}

func (q *queue) extend(ctx context.Context, tip bridge.Tally) error {
	end := q.end()
	if end.Count >= tip.Count {
		return errDisagree
	}
	runs, err := q.reader.Read(ctx, tip, end.Count, tip.Count)
	if err != nil {
		return err
	}
	if runs[0].At(end.Count).Position != end || runs[0].Before.Count < end.Count && len(q.runs) > 0 {
		return errDisagree
	}
	for _, run := range runs {
		q.runs = append(q.runs, run)
		q.gather(run)
	}
	return nil
}

// gather adds a run's payments to their lots. A lot can span two runs, and one that begins before base stays a part.
func (q *queue) gather(run bridge.Run) {
	for i, entry := range run.Entries {
		terms, isFast := entry.Lot()
		if !isFast {
			continue
		}
		if len(q.lots) == 0 || q.lots[len(q.lots)-1].Lot != terms {
			q.lots = append(q.lots, &lot{Lot: terms, lane: q.lane, block: run.Block, ref: run.Notes[i].LotRef, offer: run.Notes[i].Offer})
		}
		l := q.lots[len(q.lots)-1]
		l.payments = append(l.payments, protocol.Payment{Recipient: entry.Recipient, Amount: entry.Amount})
	}
}

// after returns the lots that begin after so many entries.
func (q *queue) after(count uint64) []*lot {
	i, _ := slices.BinarySearchFunc(q.lots, count+1, func(l *lot, first uint64) int { return cmp.Compare(l.First, first) })
	return q.lots[i:]
}
