package index

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Batch is the next blocks of one side.
type Batch struct {
	Side Side
	// Base is the mark that they follow, or nil if they are the first. All that the store has beyond it is replaced.
	Base *Mark
	Facts
	Marks Trail
}

var errMoved = errors.New("the database is not as this process left it; give each replica a database of its own")

var (
	insertSent     = prepareInsertion("sent", sentColumns)
	insertConsumed = prepareInsertion("consumed", consumedColumns)
	insertDebt     = prepareInsertion("debts", "pos, tx, time, creditor, change, paid")
	insertVoids    = prepareInsertion("voids", "pos, side, lane, word, bits")
	insertMark     = prepare("INSERT INTO marks VALUES ($1, $2, $3)")
	deleteMarks    = prepare("DELETE FROM marks WHERE pos >= $1 AND pos < $2")
	selectTip      = prepare("SELECT hash FROM marks WHERE pos >= $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")

	insertFork = prepare("INSERT INTO forks VALUES ($1, $2) ON CONFLICT (hash) DO UPDATE SET parted = excluded.parted")
	deleteFork = prepare("DELETE FROM forks WHERE hash = $1")
	// Returned transactions are orphans no longer.
	deleteReturned = prepare("DELETE FROM orphaned WHERE tx IN (SELECT tx FROM sent WHERE pos >= $1 AND pos < $2)")

	selectOwed = prepare("SELECT CAST(SUM(change) AS BIGINT) FROM debts WHERE creditor = $1 AND pos <= $2")
	// The Vault pays a creditor all at once. Of a voided sum it does not say which payouts made it up: as the
	// client does, this takes those that what remains could not cover.
	settleParked = prepare("UPDATE consumed SET settled = $2 WHERE recipient = $1 AND pos < $2 AND outcome = 1 AND settled = 0 AND amount > $3")
)

// An orphan keeps its block, and takes the keys after those of that height's earlier orphans.
var keepOrphans = prepare(fmt.Sprintf(`INSERT INTO orphaned (%s)
		SELECT pos + COALESCE((
			SELECT o.pos %% %[3]d FROM orphaned o WHERE o.pos >= s.pos - s.pos %% %[3]d AND o.pos < s.pos - s.pos %% %[3]d + %[3]d
			ORDER BY o.pos DESC LIMIT 1), 0), %[2]s
		FROM sent s WHERE pos >= $1 AND pos < $2 AND kind <> 3`, sentColumns, sentColumns[len("pos, "):], 1<<ordinalBits))

// undo holds the statements that take back a range of keys.
var undo = []statement{
	prepare("DELETE FROM sent WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM consumed WHERE pos >= $1 AND pos < $2"),
	prepare("UPDATE consumed SET settled = 0 WHERE settled > 0 AND settled >= $1 AND settled < $2"),
	prepare("DELETE FROM debts WHERE pos >= $1 AND pos < $2"),
	prepare("DELETE FROM voids WHERE pos >= $1 AND pos < $2"),
	prepare("UPDATE forks SET parted = $1 WHERE parted > $1 AND parted < $2"),
	deleteMarks,
}

// Commit stores a batch: all of it or none.
func (s *Store) Commit(ctx context.Context, batch Batch) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	trail := s.Trail(batch.Side)
	kept := slices.Index(trail, batch.Base) + 1
	next := slices.Concat(trail[:kept], batch.Marks)
	next = next[max(0, len(next)-trailLength):]

	err := s.write(ctx, func(t *session) error {
		if tip, err := t.tipHash(batch.Side); err != nil || tip != trail.Tip().hash() || (kept == 0 && batch.Base != nil) {
			return errors.Join(err, errMoved)
		}
		if err := t.replace(batch, trail[kept:]); err != nil {
			return err
		}
		if err := t.addFacts(batch.Facts, s.bulk); err != nil {
			return err
		}
		return t.addMarks(batch, next)
	})
	if err != nil {
		// A commit whose reply was lost may have happened, and a database that failed over may have gone back.
		return errors.Join(err, s.loadTrail(ctx, batch.Side))
	}
	s.trails[batch.Side].Store(&next)
	return nil
}

func (t *session) tipHash(side Side) (hash common.Hash, err error) {
	_, err = t.scan(selectTip, []any{PosOf(side, 0), side.end()}, &hash)
	return hash, err
}

// start is the key before the batch's facts.
func (b Batch) start() Pos {
	if b.Base == nil {
		return PosOf(b.Side, 0)
	}
	return PosOf(b.Side, b.Base.Number+1)
}

func (t *session) replace(batch Batch, replaced Trail) error {
	if len(replaced) == 0 {
		return nil
	}
	// Blocks older than the trail are only being read again, and copying them would take minutes.
	if err := t.exec(keepOrphans, PosOf(batch.Side, replaced[0].Number), batch.Side.end()); err != nil {
		return err
	}
	for _, s := range undo {
		if err := t.exec(s, batch.start(), batch.Side.end()); err != nil {
			return err
		}
	}
	for _, mark := range replaced {
		if err := t.exec(insertFork, mark.Hash[:], batch.start()); err != nil {
			return err
		}
	}
	return nil
}

func (t *session) addFacts(facts Facts, bulk bool) error {
	err := errors.Join(
		insertAll(t, insertSent, bulk, facts.Sent, (*Sent).values),
		insertAll(t, insertConsumed, bulk, facts.Consumed, (*Consumed).values),
		insertAll(t, insertDebt, bulk, facts.Debts, (*Debt).values),
		insertAll(t, insertVoids, bulk, facts.Voids, (*Voids).values),
	)
	if err != nil {
		return err
	}
	for _, debt := range facts.Debts {
		if debt.Change >= 0 {
			continue
		}
		var remaining int64
		if !debt.Paid {
			if _, err := t.scan(selectOwed, []any{debt.Creditor[:], debt.Pos}, &remaining); err != nil {
				return err
			}
		}
		if err := t.exec(settleParked, debt.Creditor[:], debt.Pos, remaining); err != nil {
			return err
		}
	}
	if len(facts.Sent) == 0 {
		return nil
	}
	return t.exec(deleteReturned, facts.Sent[0].Pos, facts.Sent[len(facts.Sent)-1].Pos+1)
}

func insertAll[T any](t *session, into insertion, bulk bool, rows []T, values func(*T) []any) error {
	for len(rows) > 0 {
		s, count := into.one, 1
		if bulk && len(rows) >= bulkRows {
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

func (t *session) addMarks(batch Batch, trail Trail) error {
	for _, mark := range batch.Marks {
		body, err := json.Marshal(mark)
		if err == nil {
			err = errors.Join(t.exec(insertMark, PosOf(batch.Side, mark.Number), mark.Hash[:], body), t.exec(deleteFork, mark.Hash[:]))
		}
		if err != nil {
			return err
		}
	}
	if len(trail) == 0 {
		return nil
	}
	return t.exec(deleteMarks, PosOf(batch.Side, 0), PosOf(batch.Side, trail[0].Number))
}
