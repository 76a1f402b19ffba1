package index

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrPruned means that the answer lies before the index's Horizon.
var ErrPruned = errors.New("it is older than the index's retention")

// Horizon divides the blocks that the index has whole from those of which it may have only the unfinished transfers.
// It is zero until something has been pruned.
type Horizon struct {
	Blocks [2]uint64 // each side's first whole block
	Time   uint64    // Every block from this time on is whole.
}

// Covers reports whether a block is whole.
func (h Horizon) Covers(side protocol.Side, block uint64) bool { return block >= h.Blocks[side] }

// Precedes reports whether the index has every change that follows a cursor.
func (h Horizon) Precedes(c Cursor) bool {
	return h.Covers(protocol.Ashgrove, c[protocol.Ashgrove].FirstOpen()) && h.Covers(protocol.Brindle, c[protocol.Brindle].FirstOpen())
}

const horizonSetting = "horizon"

// Horizon returns how far the index has been pruned. It moves before anything is deleted.
func (s *Store) Horizon() Horizon { return *s.horizon.Load() }

func (s *Store) loadHorizon(ctx context.Context) error {
	horizon := new(Horizon)
	text, err := s.Setting(ctx, horizonSetting)
	if text != "" {
		err = json.Unmarshal([]byte(text), horizon)
	}
	if s.swept.Store(nil); err == nil {
		s.horizon.Store(horizon)
	}
	return err
}

// sweep is the outcome of a call of Prune, by which merges tell the postings that lead nowhere.
type sweep struct {
	Horizon
	kept    []Pos  // the runs before the horizon, sorted
	overdue uint64 // A segment that may have such postings from before this time is rewritten.
}

func (s *sweep) hasPruned(p posting) bool {
	if s == nil || s.Covers(p.pos.Side(), p.pos.Block()) {
		return false
	}
	_, isKept := slices.BinarySearch(s.kept, p.pos)
	return !isKept
}

// runsPerPrune bounds the work of one of Prune's transactions.
const runsPerPrune = 64

var (
	selectRunKeys = forEachTable(func(of table) statement {
		return prepare("SELECT pos FROM " + of.String() + " WHERE pos > $1 AND pos < $2 ORDER BY pos LIMIT $3")
	})
	deleteRun       = forEachTable(func(of table) statement { return prepare("DELETE FROM " + of.String() + " WHERE pos = $1") })
	deleteSettled   = prepare("DELETE FROM @settlements WHERE payout = $1")
	deleteLine      = prepare("DELETE FROM @lines WHERE since = $1")
	selectOldBlocks = prepare("SELECT pos, time FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos LIMIT $3")
)

// Prune deletes the transfers that ended longer than retention ago, by the ledgers' clocks. It keeps every change that follows
// any of the given cursors. It works in short transactions, beside the indexers.
func (s *Store) Prune(ctx context.Context, retention time.Duration, readers ...Cursor) error {
	horizon, err := s.advanceHorizon(ctx, retention, readers)
	if err != nil || *horizon == (Horizon{}) {
		return err
	}
	done := &sweep{Horizon: *horizon, overdue: horizon.Time - min(horizon.Time, uint64(retention.Seconds())/2)}
	orphaned, err := s.orphanedRefs(ctx)
	if err != nil {
		return err
	}
	// A deposit goes before its refund, and an entry before its delivery, so what is left can always be described.
	for _, from := range []table{sentTable, orphanedTable, consumedTable} {
		for _, side := range protocol.Sides {
			for after, end := PosOf(side, 0), PosOf(side, horizon.Blocks[side]); after < end; {
				var ended [][]*entry
				err := s.Read(ctx, func(transfer.ID) uint64 { return 0 }, func(snapshot *Snapshot) (err error) {
					ended, after, err = snapshot.endedRuns(from, after, end, orphaned, done)
					return err
				})
				if err == nil && len(ended) > 0 {
					err = s.whileHorizonIs(horizon, func() error { return s.write(ctx, func(t *session) error { return t.deleteRuns(ended) }) })
				}
				if err != nil {
					return err
				}
			}
		}
	}
	err = s.whileHorizonIs(horizon, func() error {
		return s.write(ctx, func(t *session) (err error) {
			for side, block := range horizon.Blocks {
				err = errors.Join(err, t.exec(deleteCredits, PosOf(protocol.Side(side), 0), PosOf(protocol.Side(side), block)))
			}
			return errors.Join(err, t.exec(deleteOldParcels, PosOf(protocol.Ashgrove, horizon.Blocks[protocol.Ashgrove])))
		})
	})
	if err := cmp.Or(err, s.pruneFills(ctx, horizon)); err != nil {
		return err
	}
	slices.Sort(done.kept)
	return s.whileHorizonIs(horizon, func() error { s.swept.Store(done); return nil })
}

type usedRef struct {
	owner common.Address
	ref   common.Hash
}

// orphanedRefs returns the references of all orphans. What paid one in an orphan's place must stay, so that the orphan can name it.
func (s *Store) orphanedRefs(ctx context.Context) (map[usedRef]bool, error) {
	refs := map[usedRef]bool{}
	return refs, s.read(ctx, func(t *session) error {
		_, err := t.entriesAfter(orphanedTable, 0, endOf(protocol.Brindle), 1, func(e *entry) bool {
			if e.Ref != (common.Hash{}) {
				refs[usedRef{e.Owner, e.Ref}] = true
			}
			return false
		})
		return err
	})
}

// whileHorizonIs does something unless the database has been loaded anew since a horizon was set.
func (s *Store) whileHorizonIs(horizon *Horizon, do func() error) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	if s.horizon.Load() != horizon {
		return ErrUnchecked
	}
	return do()
}

// advanceHorizon moves the horizon over the blocks that have been final for the retention, and are behind all readers.
func (s *Store) advanceHorizon(ctx context.Context, retention time.Duration, readers []Cursor) (*Horizon, error) {
	const mostBlocks = 100_000
	s.committing.Lock()
	defer s.committing.Unlock()
	tips, err := s.Tips()
	if err != nil {
		return nil, err
	}
	next, now := s.Horizon(), min(tips[protocol.Ashgrove].Time, tips[protocol.Brindle].Time)
	err = s.write(ctx, func(t *session) error {
		if hashes, err := t.tipHashes(); err != nil || hashes != [2]common.Hash{tips[protocol.Ashgrove].Hash, tips[protocol.Brindle].Hash} {
			return errors.Join(err, ErrUnchecked)
		}
		for _, side := range protocol.Sides {
			end, madeBefore := s.History(side).finalBefore(now - min(now, uint64(retention.Seconds())))
			for _, cursor := range append(readers, tips.Now()) {
				end = min(end, cursor[side].FirstOpen())
			}
			var last Pos
			err := t.each(selectOldBlocks, []any{PosOf(side, next.Blocks[side]), PosOf(side, end), mostBlocks}, func(rows *sql.Rows) error {
				var block Place
				err := rows.Scan(&block.Pos, &block.Time)
				if err == nil && block.Time < madeBefore {
					last, next.Blocks[side], next.Time = block.Pos, block.Pos.Block()+1, max(next.Time, block.Time+1)
				}
				return err
			})
			// The last of them stays, as the anchor of the cursors that follow it.
			if err := errors.Join(err, t.exec(deleteBlocks, PosOf(side, 0), last)); err != nil {
				return err
			}
		}
		text, _ := json.Marshal(next) // This type always encodes.
		s.horizon.Store(&next)        // Readers learn of it before they can see what it removes.
		return errors.Join(t.exec(upsertSetting, horizonSetting, string(text)), t.pruneSheets(next.Time))
	})
	return &next, err
}

// finalBefore bounds the blocks that were final in every lane before a time: they are below end, and were made before another time.
// A stream that was up to date then needs none of them.
func (t History) finalBefore(unix uint64) (end, madeBefore uint64) {
	rule := t.Tip().State.Finality()
	then := t[:sort.Search(len(t), func(i int) bool { return max(t[i].Time, t[i].SeenAt) >= unix })].Tip()
	if then == nil { // The history does not go back that far, so finality is taken to have lagged as it does now.
		lag := max(t.TagLag(), t.BlockTime()*time.Duration(rule.Deepest()))
		then, unix = t[0], unix-min(unix, uint64(lag.Seconds()))
	}
	if then.State != nil {
		rule = then.State.Finality()
	}
	return rule.FinalBlock(protocol.Lanes-1, then.Number) + 1, unix
}

// endedRuns judges the next runs after a key. It returns those that can go and the key to go on from, and notes the others in done.
func (s *Snapshot) endedRuns(from table, after, end Pos, orphaned map[usedRef]bool, done *sweep) (ended [][]*entry, next Pos, _ error) {
	keys, err := selectAll(s.session, selectRunKeys[from], func(rows *sql.Rows) (key Pos, err error) {
		err = rows.Scan(&key)
		return key, err
	}, after, end, runsPerPrune)
	if len(keys) == 0 {
		return nil, end, err
	}
	next = keys[len(keys)-1]
	if from == orphanedTable { // Its transaction may yet return.
		done.kept = append(done.kept, keys...)
		return nil, next, nil
	}
	entries, err := s.entries(selectAfter[from], everyEntry, after, next+1, len(keys))
	if err != nil {
		return nil, 0, err
	}
	for _, key := range keys {
		run := entries[:key-entries[0].Pos+1]
		entries = entries[len(run):]
		canGo := !slices.ContainsFunc(run, func(e *entry) bool { return orphaned[usedRef{e.Owner, e.Ref}] })
		for i := 0; canGo && i < len(run); i++ {
			if canGo, err = s.canPrune(run[i]); err != nil && !errors.Is(err, ErrMayLag) {
				return nil, 0, err
			}
		}
		if canGo {
			ended = append(ended, run)
		} else {
			done.kept = append(done.kept, key)
		}
	}
	return ended, next, nil
}

// canPrune reports whether an entry from before the horizon has no part in any unfinished transfer, or in any later change.
func (s *Snapshot) canPrune(e *entry) (bool, error) {
	source := e.Pos.Side()
	if e.table == consumedTable {
		source = source.Other()
	}
	if diverged, err := s.hasDiverged(source, e.Lane); diverged || err != nil { // Its repair may undo deliveries.
		return false, err
	}
	if e.table == consumedTable {
		sent, err := s.sent(source, e.Lane, e.Number)
		if sent != nil || err != nil {
			return false, err
		}
		return s.hasSettled(e)
	}
	if deposit, err := s.refundedBy(e.Sent); deposit != nil || err != nil {
		return false, err
	}
	t, err := s.describe(found{Sent: &e.Sent})
	if err != nil {
		return false, err
	}
	if o := t.Onward; o != nil && cmp.Or(o.Forwarded, o.Returned) != nil {
		second, _ := s.store.network.RouteTo(o.ChainID)
		isOver := o.Returned != nil || t.isPruned || errors.Is(s.visits[second.Name].err, ErrUnserved) // Its second leg goes first.
		return isOver && !s.Horizon.Covers(protocol.Ashgrove, cmp.Or(o.Forwarded, o.Returned).Block), nil
	}
	for leg := &t.Transfer; leg != nil; leg = leg.Refund {
		// What was struck can be restored.
		if !t.Final() || leg.Destination == nil || leg.Debt.Owed > 0 || leg.Debt.Struck > 0 || s.Horizon.Covers(leg.Direction.Destination(), leg.Destination.Block) {
			return false, nil
		}
	}
	return true, nil
}

// hasSettled reports whether a delivery has left no debt and no parcel, since before the horizon. One that a repair has rewound
// outlives its transfer, and those stand.
func (s *Snapshot) hasSettled(delivery *entry) (bool, error) {
	switch {
	case delivery.takers.ForwardBy != 0:
		passage, err := s.passageOf(delivery.Pos)
		return passage != nil && !s.Horizon.Covers(protocol.Ashgrove, passage.Pos.Block()), err
	case delivery.outcome == protocol.Parked:
		f := transfer.Facts{Entry: delivery.Entry, Delivery: new(transfer.Delivery)}
		settlements, _, err := s.settlementsTo(delivery.consumed())
		gather.AddDebt(&f, settlements)
		return f.Delivery.DebtPayment != nil && !s.Horizon.Covers(protocol.Ashgrove, f.Delivery.DebtPayment.Block), err
	}
	return true, nil
}

func (t *session) deleteRuns(runs [][]*entry) error {
	for _, run := range runs {
		last := run[len(run)-1]
		err := t.exec(deleteRun[last.table], int64(last.Pos))
		for i := range run {
			if run[i].outcome == protocol.Parked || run[i].takers.ForwardBy != 0 {
				err = errors.Join(err, t.exec(deleteSettled, run[i].Pos), t.exec(deleteLine, run[i].Pos))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errStartsAgain = errors.New("blocks that the index has pruned must be read again, so both ledgers are indexed from the start")

// startAgain empties the index. One side alone would come back with entries whose other halves are gone. The caller holds s.committing.
func (s *Store) startAgain(ctx context.Context) error {
	return errors.Join(errStartsAgain, s.write(ctx, (*session).empty), s.reload(ctx))
}

func (t *session) empty() error {
	return errors.Join(t.undo(PosOf(protocol.Ashgrove, 0)), t.undo(PosOf(protocol.Brindle, 0)), t.exec(deleteSetting, horizonSetting))
}
