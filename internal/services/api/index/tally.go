package index

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Transfers that have ended are gone over once more, a sheet at a time. A sheet is consecutive runs of the table sent, in the
// order of lists. Each account that is in many of them gets a tally, which a statement reads in place of the runs. Each transfer
// that was not simply credited gets postings, by which a list finds the rare stages. journal/statements.md has the measurements.
//
// A reorg or a repair deletes the sheets that relied on what it undid, and they are made again.

// sheetShape is a variable of the Store, so that tests can make sheets of a few transfers.
type sheetShape struct {
	runs     int
	busyRuns int // An account that is in so many of a sheet's runs gets a tally.
}

var usualSheet = sheetShape{runs: 512, busyRuns: 6}

// mark is a place in the order of lists, which is that of time, and then of keys.
type mark struct {
	time uint64
	pos  Pos
}

func (m mark) compare(other mark) int {
	return cmp.Or(cmp.Compare(m.time, other.time), cmp.Compare(m.pos, other.pos))
}

func (p Place) mark() mark   { return mark{p.Time, p.Pos} }
func (p posting) mark() mark { return mark{p.time, p.pos} }

// sheet describes the runs after one mark, up to another. Its other fields cover all earlier sheets too.
type sheet struct {
	id          int64
	after, last mark
	through     [2]Pos // each side's last run
	ended       uint64 // Every transfer had ended by this time.
	reach       [2]Pos // each side's newest fact that was relied on
}

const sheetColumns = "id, after_time, after_pos, time, pos, ashgrove, brindle, ended, ashgrove_reach, brindle_reach"

func (s *sheet) fields() []any {
	return []any{&s.id, &s.after.time, &s.after.pos, &s.last.time, &s.last.pos, &s.through[0], &s.through[1], &s.ended, &s.reach[0], &s.reach[1]}
}

var (
	selectLastSheet = prepare("SELECT " + sheetColumns + " FROM @sheets WHERE id > $1 ORDER BY id DESC LIMIT 1")
	insertSheet     = prepareInsertion("@sheets", sheetColumns, "").one
	insertTally     = prepareInsertion("@tallies", "sheet, account, body", "")
	deleteTallies   = prepare("DELETE FROM @tallies WHERE sheet = $1")
	selectRunMarks  = prepare("SELECT time, pos FROM @sent WHERE pos > $1 AND pos < $2 ORDER BY pos LIMIT $3")
	// deleteSheets take a range of keys.
	deleteSheets = [2]statement{
		prepare("DELETE FROM @sheets WHERE ashgrove_reach >= $1 AND ashgrove_reach < $2"),
		prepare("DELETE FROM @sheets WHERE brindle_reach >= $1 AND brindle_reach < $2"),
	}
	selectLastOldSheet = prepare("SELECT id FROM @sheets WHERE ended < $1 ORDER BY ended DESC, id DESC LIMIT 1")
	deleteOldSheets    = prepare("DELETE FROM @sheets WHERE id < $1")
	deleteOldTallies   = prepare("DELETE FROM @tallies WHERE sheet < $1")
)

func (t *session) lastSheet() (sheet, error) {
	starts := [2]Pos{PosOf(protocol.Ashgrove, 0), PosOf(protocol.Brindle, 0)}
	last := sheet{through: starts, reach: starts}
	_, err := t.scan(selectLastSheet, []any{0}, last.fields()...)
	return last, err
}

// pruneSheets deletes those that ended before a time, except the last, from which the next goes on.
func (t *session) pruneSheets(before uint64) error {
	var kept int64
	_, err := t.scan(selectLastOldSheet, []any{int64(before)}, &kept)
	return errors.Join(err, t.exec(deleteOldSheets, kept), t.exec(deleteOldTallies, kept))
}

// draft is a sheet that has yet to be stored.
type draft struct {
	sheet
	before   sheet
	tips     Tips
	tallies  map[common.Address]*tally
	postings []posting
}

// Tally makes the next sheet, if all of its transfers have ended. It reports whether to call it again at once.
func (s *Store) Tally(ctx context.Context) (more bool, _ error) {
	var next *draft
	err := s.read(ctx, func(t *session) error {
		snapshot := newSnapshot(t, [2]uint64{}, nil)
		hashes, err := t.tipHashes()
		for side := 0; err == nil && side < len(hashes); side++ {
			snapshot.histories[side], err = s.historyAt(t, protocol.Side(side), hashes[side])
			snapshot.Tips[side] = cmp.Or(snapshot.histories[side].Tip(), new(Summary))
		}
		if err == nil {
			next, err = snapshot.nextSheet(s.shape)
		}
		return err
	})
	if next == nil || err != nil {
		return false, err
	}

	s.committing.Lock()
	defer s.committing.Unlock()
	err = s.write(ctx, func(t *session) error {
		hashes, err := t.tipHashes()
		for side, tip := range next.tips {
			now := s.History(protocol.Side(side))
			stands := now.Tip().hash() == tip.Hash || (now.Has(tip.Number, tip.Hash) && now.Tip().Totals.Epoch == tip.Totals.Epoch)
			if err != nil || !stands || hashes[side] != now.Tip().hash() {
				return err
			}
		}
		last, err := t.lastSheet()
		if more = last == next.before; !more || err != nil {
			return err
		}
		return t.addSheet(next)
	})
	return more && err == nil, err
}

func (t *session) addSheet(d *draft) error {
	var rows [][]any
	for account, tally := range d.tallies {
		rows = append(rows, []any{d.id, account[:], tally.pack()})
	}
	t.unposted = d.postings
	return errors.Join(t.exec(insertSheet, d.fields()...), t.exec(deleteTallies, d.id), // A sheet that was deleted has left its tallies.
		insertAll(t, insertTally, rows, func(row *[]any) []any { return *row }), t.post())
}

// nextSheet returns nil if the next is not yet due.
func (s *Snapshot) nextSheet(shape sheetShape) (*draft, error) {
	d, counts, err := s.cutSheet(shape.runs)
	if d == nil {
		return nil, err
	}
	// The newest run is nearly always the last to end, so it is tried by itself first.
	newest, err := s.entries(selectAfter[sentTable], (*entry).isListed, d.last.pos-1, d.last.pos+1, 1)
	if err != nil {
		return nil, err
	}
	if _, haveEnded, err := s.followToEnds(newest); !haveEnded {
		return nil, err
	}
	var sent []*entry
	for side, count := range counts {
		some, err := s.entries(selectAfter[sentTable], (*entry).isListed, d.before.through[side], d.through[side]+1, count)
		if sent = append(sent, some...); err != nil {
			return nil, err
		}
	}
	journeys, haveEnded, err := s.followToEnds(sent)
	if !haveEnded {
		return nil, err
	}
	ratios, err := s.allRatios()
	d.tallies = busyAccounts(sent, shape.busyRuns)
	for i := range journeys {
		j := &journeys[i]
		for _, fact := range [...]*entry{j.entry, j.delivery, j.end()} {
			side := fact.Pos.Side()
			d.ended, d.reach[side] = max(d.ended, fact.Time), max(d.reach[side], fact.Pos)
		}
		if tally := d.tallies[j.Owner]; tally != nil {
			tally.cover(j)
			tally.addSent(j, always, ratios)
		}
		if tally := d.tallies[j.Recipient]; tally != nil {
			tally.cover(j)
			tally.addIncoming(j, always, ratios)
		}
		if tally := d.tallies[j.RefundTo()]; tally != nil && j.Kind.IsOnward() {
			tally.cover(j)
			tally.addReturning(j, always, ratios)
		}
		d.postings = appendOutcomePostings(d.postings, j)
	}
	return d, err
}

func (s *Snapshot) followToEnds(sent []*entry) (_ []journey, haveEnded bool, _ error) {
	journeys, err := s.follow(sent)
	return journeys, err == nil && !slices.ContainsFunc(journeys, func(j journey) bool { return j.end() == nil }), err
}

// cutSheet chooses the next sheet's runs, and counts each side's. It returns nil if there are too few, or if a ledger's next
// block could still come before the last of them.
func (s *Snapshot) cutSheet(runs int) (_ *draft, counts [2]int, _ error) {
	before, err := s.lastSheet()
	var marks [2][]mark
	for side := 0; err == nil && side < len(marks); side++ {
		marks[side], err = selectAll(s.session, selectRunMarks, func(rows *sql.Rows) (mark, error) {
			var time, pos integer
			err := rows.Scan(&time, &pos)
			return mark{uint64(time), Pos(pos)}, err
		}, before.through[side], endOf(protocol.Side(side)), runs+1)
	}
	all := slices.SortedFunc(slices.Values(slices.Concat(marks[:]...)), mark.compare)
	if err != nil || len(all) < runs {
		return nil, counts, err
	}
	d := &draft{sheet: before, before: before, tips: s.Tips}
	d.id, d.after, d.last = before.id+1, before.last, all[runs-1]
	for _, run := range all[:runs] {
		d.through[run.pos.Side()] = run.pos
		counts[run.pos.Side()]++
	}
	for _, side := range protocol.Sides {
		witness := PosOf(side, s.Tips[side].Number) // It shows that the side has no further run up to the last.
		if counts[side] < len(marks[side]) {
			witness = marks[side][counts[side]].pos
		} else if s.Tips[side].Time <= d.last.time {
			return nil, counts, nil
		}
		d.reach[side] = max(d.reach[side], witness)
	}
	return d, counts, nil
}

// busyAccounts returns an empty tally for each account that is in at least so many runs.
func busyAccounts(sent []*entry, least int) map[common.Address]*tally {
	type presence struct {
		lastRun Pos
		runs    int
	}
	seen, busy := make(map[common.Address]presence, len(sent)), map[common.Address]*tally{}
	for _, e := range sent {
		for _, account := range e.accounts() {
			if p := seen[account]; p.lastRun != e.run.pos {
				if seen[account] = (presence{e.run.pos, p.runs + 1}); p.runs+1 == least {
					busy[account] = &tally{began: maxTime}
				}
			}
		}
	}
	return busy
}
