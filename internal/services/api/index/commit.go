package index

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Batch holds the next blocks of one side.
type Batch struct {
	Side protocol.Side
	// Base is the block that the batch follows, or nil for the first batch. Everything stored after Base is replaced.
	Base *Summary
	Facts
	Summaries History
	// collect, if set, adds more facts within the transaction and fills in the summaries' totals. If it fails, nothing is stored.
	collect func(*session) error
}

var errMoved = errors.New("the database is not as this process left it; give each replica a database of its own")

var (
	insertRatio     = prepareInsertion("@ratios", "pos, assets, claims", "")
	insertSummary   = prepare("INSERT INTO @marks VALUES ($1, $2, $3)")
	deleteSummaries = prepare("DELETE FROM @marks WHERE pos >= $1 AND pos < $2")

	insertFork   = prepare("INSERT INTO @forks VALUES ($1, $2) ON CONFLICT (hash) DO UPDATE SET parted = excluded.parted")
	deleteFork   = prepare("DELETE FROM @forks WHERE hash = $1")
	insertBlock  = prepare("INSERT INTO @blocks VALUES ($1, $2, $3) ON CONFLICT (pos) DO NOTHING")
	deleteBlocks = prepare("DELETE FROM @blocks WHERE pos >= $1 AND pos < $2")
	insertVoids  = prepare(`INSERT INTO @voids VALUES ($1, $2, $3, $4, $5,
		COALESCE((SELECT pos FROM @consumed WHERE pos > $6 AND pos < $1 ORDER BY pos DESC LIMIT 1), 0))`)
	// A transaction that is back in a block is no longer an orphan.
	deleteReturned = prepare("DELETE FROM @orphaned WHERE tx IN (SELECT tx FROM @sent WHERE pos >= $1 AND pos < $2)")
)

// entriesPerCopy bounds the entries that are in memory while those of a reorg or a repair are copied.
const entriesPerCopy = 4_096

var selectLastOrphan = prepare("SELECT pos FROM @orphaned WHERE pos >= $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")

// keepOrphans copies the transfers after a key, which a reorg removes. Each keeps its block number, and is keyed after that
// height's earlier orphans.
func (t *session) keepOrphans(after Pos) error {
	side, shifts := after.Side(), map[uint64]Pos{}
	for {
		orphans, err := t.entriesAfter(sentTable, after, endOf(side), entriesPerCopy, (*entry).isListed)
		if err != nil || len(orphans) == 0 {
			return err
		}
		after = orphans[len(orphans)-1].Pos
		for i := range orphans {
			block := orphans[i].Pos.Block()
			if _, isKnown := shifts[block]; !isKnown {
				last := PosOf(side, block)
				if _, err := t.scan(selectLastOrphan, []any{last, PosOf(side, block+1)}, &last); err != nil {
					return err
				}
				shifts[block] = last - PosOf(side, block)
			}
			orphans[i].Pos += shifts[block]
		}
		if err := t.addEntries(orphanedTable, len(orphans), func(i int) entry { return *orphans[i] }); err != nil {
			return err
		}
	}
}

var insertRewound = prepareInsertion("@rewound", "repair, tx, kind, sender, recipient, amount, outcome, lane, refund, diverted", "")

// keepRewound copies the last thing consumed under each number that a repair rewinds, unless it was void.
func (t *session) keepRewound(rewind Rewind) error {
	for first := rewind.To + 1; first <= rewind.From; first += entriesPerCopy {
		entries, err := t.numbered(consumedTable, rewind.Pos.Side(), rewind.Lane, first, min(first+entriesPerCopy-1, rewind.From), rewind.Pos)
		if entries = slices.DeleteFunc(entries, func(e *entry) bool { return e == nil }); len(entries) > 0 {
			err = errors.Join(err, t.exec(deleteSheets[rewind.Pos.Side()], entries[0].Pos, rewind.Pos))
		}
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return e.outcome == protocol.Voided })
		err = errors.Join(err, insertAll(t, insertRewound, entries, func(row **entry) []any {
			e := *row
			isDiverted := e.Kind == protocol.OnwardBurn || e.takers.Filler != common.Address{}
			return []any{rewind.Pos, e.Tx[:], int64(e.Kind), e.RefundTo().Bytes(), e.Recipient[:], int64(e.Amount), int64(e.outcome), e.Lane, int64(e.refund), isDiverted}
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

// undo holds the statements that roll back a range of keys.
var undo = []statement{
	prepare("DELETE FROM @sent WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @consumed WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @lines WHERE since >= $1 AND since < $2"),
	prepare("DELETE FROM @settlements WHERE block >= $1 AND block < $2"),
	prepare("DELETE FROM @ratios WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @voids WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @rewound WHERE repair >= $1 AND repair < $2"),
	prepare("DELETE FROM @tariffs WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @owing WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @fills WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM @parcels WHERE pos >= $1 AND pos < $2"),
	deleteCredits,
	deleteSheets[protocol.Ashgrove], deleteSheets[protocol.Brindle],
	deleteBlocks,
	prepare("UPDATE @forks SET parted = $1 WHERE parted > $1 AND parted < $2"),
	deleteSummaries,
}

// Commit stores a batch atomically.
func (s *Store) Commit(ctx context.Context, batch Batch) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	if !s.Horizon().Covers(batch.Side, batch.start().Block()) {
		return s.startAgain(ctx)
	}
	history := s.History(batch.Side)
	kept := slices.IndexFunc(history, func(summary *Summary) bool { return summary.Hash == batch.Base.hash() }) + 1
	for _, summary := range batch.Summaries {
		summary.Serial, summary.WasFinal = history.serial()+1, batch.wasFinal(history.Tip())
	}
	next := slices.Concat(history[:kept], batch.Summaries)
	next = next[max(0, len(next)-historyLength):]

	err := s.write(ctx, func(t *session) error {
		if tips, err := t.tipHashes(); err != nil || tips[batch.Side] != history.Tip().hash() || (kept == 0 && batch.Base != nil) {
			return cmp.Or(err, errMoved)
		}
		if err := t.replace(batch, history[kept:]); err != nil {
			return err
		}
		if err := t.addFacts(batch.Side, batch.Facts); err != nil {
			return err
		}
		if batch.collect != nil {
			if err := batch.collect(t); err != nil {
				return err
			}
		}
		s.lastCommits[batch.Side].Store(&[2]History{history, next})
		return errors.Join(t.post(), t.addSummaries(batch, next))
	})
	if err != nil {
		// A commit whose reply was lost may have happened, and a database that failed over may have gone back.
		return errors.Join(err, s.reload(ctx))
	}
	s.histories[batch.Side].Store(&next)
	return nil
}

var selectTips = prepare(`SELECT
	(SELECT hash FROM @marks WHERE pos < $1 ORDER BY pos DESC LIMIT 1), (SELECT hash FROM @marks WHERE pos >= $1 ORDER BY pos DESC LIMIT 1),
	(SELECT value FROM @settings WHERE name = $2)`)

// tipHashes returns the hash of each side's newest block, or zero. The error is errMoved if the database is of another lineage.
func (t *session) tipHashes() ([2]common.Hash, error) {
	var ashgrove, brindle []byte
	var lineage sql.NullString
	_, err := t.scan(selectTips, []any{int64(PosOf(protocol.Brindle, 0)), lineageSetting}, &ashgrove, &brindle, &lineage)
	if err == nil && lineage.String != *t.lineage {
		err = errMoved
	}
	return [2]common.Hash{common.BytesToHash(ashgrove), common.BytesToHash(brindle)}, err
}

// start is the key before the batch's facts.
func (b Batch) start() Pos {
	if b.Base == nil {
		return PosOf(b.Side, 0)
	}
	return PosOf(b.Side, b.Base.Number+1)
}

// wasFinal returns the WasFinal of the batch's blocks, given the tip before it.
func (b Batch) wasFinal(tip *Summary) (blocks [protocol.Lanes]uint64) {
	if b.Base == nil || tip == nil {
		return blocks
	}
	if b.Base.Hash == tip.Hash {
		return tip.WasFinal
	}
	for lane := range blocks {
		blocks[lane] = min(tip.finalBlock(lane), b.Base.Number)
	}
	return blocks
}

func (t *session) replace(batch Batch, replaced History) error {
	if len(replaced) == 0 {
		return nil
	}
	// Blocks older than the history are only being read again, and copying them would take minutes.
	if err := errors.Join(t.keepOrphans(PosOf(batch.Side, replaced[0].Number)), t.undo(batch.start())); err != nil {
		return err
	}
	for _, summary := range replaced {
		if err := t.exec(insertFork, summary.Hash[:], batch.start()); err != nil {
			return err
		}
	}
	return nil
}

// undo rolls a side back to a key.
func (t *session) undo(from Pos) error {
	for _, s := range undo {
		if err := t.exec(s, from, endOf(from.Side())); err != nil {
			return err
		}
	}
	return nil
}

func (t *session) addFacts(side protocol.Side, facts Facts) error {
	for number, block := range facts.Blocks {
		if err := t.exec(insertBlock, PosOf(side, number), block.Hash[:], int64(block.Time)); err != nil {
			return err
		}
	}
	err := errors.Join(
		t.addEntries(sentTable, len(facts.Sent), func(i int) entry { return entry{Sent: facts.Sent[i]} }),
		t.addEntries(consumedTable, len(facts.Consumed), func(i int) entry {
			c := &facts.Consumed[i]
			return entry{Sent: Sent{Item: c.Item, Owner: c.RefundTo()}, outcome: c.Outcome, refund: c.Refund, takers: c.Takers}
		}),
		insertAll(t, insertParked, facts.Parked, (*Parked).values),
		t.noteParked(facts.Parked),
		insertAll(t, insertRatio, facts.Ratios, (*Ratio).values),
		insertAll(t, insertFill, facts.Fills, (*Fill).values),
		insertAll(t, insertParcel, facts.Parcels, (*Parcel).values),
		t.addPassages(facts.Passages),
		insertAll(t, insertCredit, facts.Credits, (*Credit).values),
	)
	if err != nil {
		return err
	}
	for _, word := range facts.Voids {
		if err := t.exec(insertVoids, word.Pos, int64(side), word.Lane, int64(word.Word), word.Bits[:], PosOf(side, 0)); err != nil {
			return err
		}
	}
	for _, rewind := range facts.Rewinds {
		if err := t.keepRewound(rewind); err != nil {
			return err
		}
	}
	for _, debt := range facts.Debts {
		if err := t.settle(debt); err != nil {
			return err
		}
	}
	for _, change := range facts.feeChanges {
		if err := t.changeFees(change); err != nil {
			return err
		}
	}
	if len(facts.Sent) == 0 {
		return nil
	}
	return t.exec(deleteReturned, facts.Sent[0].Pos, facts.Sent[len(facts.Sent)-1].Pos+1)
}

func insertAll[T any](t *session, into insertion, rows []T, values func(*T) []any) error {
	for len(rows) > 0 {
		s, count := into.one, 1
		if t.pool.isPostgres && len(rows) >= bulkRows {
			s, count = into.bulk, bulkRows
		}
		var args []any
		for i := range count {
			args = append(args, values(&rows[i])...)
		}
		if err := t.exec(s, args...); err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

func (t *session) addSummaries(batch Batch, history History) error {
	for _, summary := range batch.Summaries {
		body, err := json.Marshal(summary)
		if err == nil {
			err = errors.Join(t.exec(insertSummary, PosOf(batch.Side, summary.Number), summary.Hash[:], body), t.exec(deleteFork, summary.Hash[:]))
		}
		if err != nil {
			return err
		}
	}
	if len(history) == 0 {
		return nil
	}
	return t.exec(deleteSummaries, PosOf(batch.Side, 0), PosOf(batch.Side, history[0].Number))
}
