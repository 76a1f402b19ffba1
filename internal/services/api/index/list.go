package index

import (
	"cmp"
	"math"
	"slices"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Query selects the transfers that meet all of its conditions. Only Filter is required.
type Query struct {
	Filter
	transfer.Period // of when they were sent
	Direction       protocol.Direction
	Stages          []transfer.Stage
	IsLate          bool
	// SkipsVersion1 leaves out the bridge that this one took over, which the index may lack.
	SkipsVersion1 bool
}

const (
	// runsPerListing is how many runs one page may read of each listing, beside one for each transfer that it has room for.
	runsPerListing = 1_024
	// postingsPerRun is how many postings can be passed over for the cost of reading a run.
	postingsPerRun = 16
)

// List returns deposits and burns, newest first, including those that a reorg removed. Its work is bounded, so a page that has a
// Next can be short or empty.
func (s *Snapshot) List(query Query, after Bookmark, limit int) (Page, error) {
	return s.turn(after, 0, func() (Page, error) { return s.list(query, after, limit) })
}

// match is a transfer that a list has found.
type match struct {
	found
	described *Transfer // if the query needed that
}

func compareMatches(a, b match) int {
	order := b.mark().compare(a.mark())
	switch {
	case order != 0 || a.orphaned == b.orphaned:
		return order
	case a.orphaned: // A reorg can give an orphan and its replacement the same time and position.
		return 1
	}
	return -1
}

// lister gathers one page.
type lister struct {
	Query
	after   Bookmark
	limit   int
	matches []match
	// unread is the newest run that was left for a later page, or zero.
	unread mark
}

func (s *Snapshot) list(query Query, after Bookmark, limit int) (page Page, _ error) {
	times := periodOf(query.Period)
	if after == (Bookmark{}) || after.Time >= times.to {
		after = Bookmark{Time: times.to}
	}
	searches, err := s.plan(query)
	l := lister{Query: query, after: after, limit: limit}
	for i := 0; err == nil && i < len(searches); i++ {
		if search := searches[i]; search.in.isVersion1 {
			err = l.searchVersion1(search)
		} else {
			err = l.search(search)
		}
	}
	slices.SortFunc(l.matches, compareMatches)
	rows := slices.CompactFunc(l.matches, func(a, b match) bool { return *a.Sent == *b.Sent && a.orphaned == b.orphaned }) // Searches may overlap.
	if rows = slices.DeleteFunc(rows, func(m match) bool { return m.mark().compare(l.unread) <= 0 }); len(rows) > limit {
		rows, page.Next = rows[:limit], bookmarkBetween(rows[limit-1].found, rows[limit].found)
	} else if l.unread != (mark{}) {
		page.Next = Bookmark{Time: l.unread.time, Pos: l.unread.pos + 1}
	}
	page.Transfers = make([]*Transfer, len(rows))
	for i := 0; err == nil && i < len(rows); i++ {
		if page.Transfers[i] = rows[i].described; rows[i].described == nil {
			page.Transfers[i], err = rows[i].in.describe(rows[i].found)
		}
	}
	if err == nil && query.allowsVersion1() {
		err = s.checkVersion1(max(page.Next.Time, times.from))
	}
	if err != nil {
		return Page{}, err
	}
	page.Transfers = slices.DeleteFunc(page.Transfers, func(t *Transfer) bool { return t.isPruned })
	page.MayLack = len(page.Transfers) < len(rows) || page.Next.Time < s.Horizon.Time && s.Horizon.MayHide(query)
	return page, nil
}

// add notes those of some entries that follow the bookmark and meet the query.
func (l *lister) add(from search, entries []*entry) (err error) {
	for _, row := range from.in.found(entries) {
		m, order := match{found: row}, row.mark().compare(mark{l.after.Time, l.after.Pos})
		if follows := order < 0 || (order == 0 && l.after.OrphanFollows && row.orphaned); !follows || !from.covers(row.mark()) {
			continue
		}
		if len(l.Stages) > 0 || l.IsLate {
			if m.described, err = from.in.describe(row); err != nil {
				return err
			}
			if (l.IsLate && !m.described.IsLate) || (len(l.Stages) > 0 && !slices.Contains(l.Stages, m.described.Stage)) {
				continue
			}
		}
		l.matches = append(l.matches, m)
	}
	return nil
}

func (l *lister) leave(run mark) { l.unread = slices.MaxFunc([]mark{l.unread, run}, mark.compare) }

// search adds more than a page of a search's first matches, or all, unless it runs out of effort.
func (l *lister) search(from search) error {
	var last posting
	start, effort := len(l.matches), (from.in.effort+l.limit)*postingsPerRun
	return from.in.search(from.key, l.after.Time, min(l.after.Pos, math.MaxInt64-maxRun)+maxRun, func(p posting) (bool, error) {
		newer, own := 0, l.matches[start:]
		for i := 0; len(own) > l.limit && i < len(own); i++ {
			newer += max(0, own[i].mark().compare(p.mark()))
		}
		first := mark{p.time, p.pos - Pos(p.size) + 1}
		switch effort--; {
		case newer > l.limit || p.time < from.since:
			return false, nil
		case p.isOfRun(last) || first.compare(mark{l.after.Time, l.after.Pos}) > 0:
			return true, nil
		case effort < 0 && p.mark().compare(mark{l.after.Time, l.after.Pos - 1}) < 0: // The next page must get further.
			l.leave(p.mark())
			return false, nil
		case !from.covers(first):
			return true, nil
		}
		last, effort = p, effort-postingsPerRun+1
		entries, err := from.in.entries(selectListed, from.selects, int64(p.pos), int64(p.time))
		return true, cmp.Or(err, l.add(from, entries))
	})
}

func (l *lister) searchVersion1(from search) error {
	count := l.limit + 3
	if l.Direction != "" || len(l.Stages) > 0 {
		count += from.in.effort
	}
	for _, query := range from.version1 {
		entries, err := from.in.entries(query, everyEntry, append([]any{int64(l.after.Time), min(l.after.Pos, math.MaxInt64-1) + 1, count}, from.args...)...)
		if len(entries) == count && entries[count-1].Time >= from.since {
			l.leave(entries[count-1].mark())
		}
		if err := cmp.Or(err, l.add(from, slices.DeleteFunc(entries, func(e *entry) bool { return !from.selects(e) }))); err != nil {
			return err
		}
	}
	return nil
}
