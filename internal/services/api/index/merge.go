package index

import (
	"database/sql"
	"errors"
	"math/bits"
	"slices"
)

const (
	// mergeWidth is how many segments of about one size are merged. More would write less, and leave a search more to look into.
	mergeWidthBits = 2
	mergeWidth     = 1 << mergeWidthBits
	// smallSegment is the size under which all segments count as alike.
	smallSegment = 1 << 10
	// mergeEffort is how many postings a commit may move for each that it adds. A posting is moved once for each size that its
	// segment passes through, so this is enough for any index.
	mergeEffort = 16
	// pagesPerStep bounds the memory of a merge.
	pagesPerStep = 192
	// maxUnposted bounds the postings that a commit holds in memory.
	maxUnposted = 1 << 17
)

// segment is a sorted sequence of postings. A merge moves them from its sources to their target a step at a time. Each is in one or
// the other after every commit, so a search need not know about merges.
type segment struct {
	id     int64
	size   int64 // how many postings it has when whole; for a target, at most
	since  int64 // It has no posting of a pruned run from before this time.
	target int64 // zero unless it is being merged
}

var (
	selectSegments = prepare("SELECT id, size, since, target FROM @segments WHERE id > $1 ORDER BY id")
	upsertSegment  = prepare("INSERT INTO @segments VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET size = excluded.size, target = excluded.target")
	deleteSegment  = prepare("DELETE FROM @segments WHERE id = $1")
	selectPages    = prepare("SELECT body FROM @postings WHERE segment = $1 ORDER BY last LIMIT $2")
	deletePages    = prepare("DELETE FROM @postings WHERE segment = $1 AND last <= $2")
)

func (t *session) allSegments() ([]*segment, error) {
	return selectAll(t, selectSegments, func(rows *sql.Rows) (*segment, error) {
		s := new(segment)
		return s, rows.Scan(&s.id, &s.size, &s.since, &s.target)
	}, 0)
}

func (t *session) saveSegment(s *segment) error {
	return t.exec(upsertSegment, s.id, s.size, s.since, s.target)
}

// post writes the postings that the transaction has gathered as a new segment, and does its share of merging.
func (t *session) post() error {
	postings := t.unposted
	if t.unposted = nil; len(postings) == 0 {
		return nil
	}
	segments, err := t.allSegments()
	if err != nil {
		return err
	}
	m := merger{t, segments}
	fresh := m.newSegment()
	fresh.size, fresh.since = int64(len(postings)), int64(postings[0].time)
	slices.SortFunc(postings, posting.compare)
	err = errors.Join(t.saveSegment(fresh), t.addPages(fresh.id, slices.Compact(postings))) // An orphan and its replacement may share one.
	for effort := mergeEffort * len(postings); effort > 0 && err == nil; effort -= pagesPerStep * pagePostings {
		if err := m.plan(); err != nil {
			return err
		}
		target, sources := m.smallestMerge()
		if target == nil {
			break
		}
		err = m.step(target, sources)
	}
	return err
}

type merger struct {
	*session
	segments []*segment // by id
}

func (m *merger) newSegment() *segment {
	s := &segment{id: 1, since: maxTime}
	if len(m.segments) > 0 {
		s.id = m.segments[len(m.segments)-1].id + 1
	}
	m.segments = append(m.segments, s)
	return s
}

func (m *merger) sourcesOf(target *segment) (sources []*segment) {
	for _, s := range m.segments {
		if s.target == target.id {
			sources = append(sources, s)
		}
	}
	return sources
}

// plan begins the merges that are due. A segment that may have many postings of pruned runs is merged by itself.
func (m *merger) plan() error {
	var groups [][]*segment
	bySize := map[int][]*segment{}
	for _, s := range m.segments {
		class := (bits.Len64(uint64(max(s.size, smallSegment))) - 1) / mergeWidthBits
		switch {
		case s.target != 0 || m.sourcesOf(s) != nil:
		case m.swept != nil && s.since < int64(m.swept.overdue):
			groups = append(groups, []*segment{s})
		case len(bySize[class]) == mergeWidth-1:
			groups, bySize[class] = append(groups, append(bySize[class], s)), nil
		default:
			bySize[class] = append(bySize[class], s)
		}
	}
	for _, sources := range groups {
		target := m.newSegment()
		for _, s := range sources {
			s.target, target.size, target.since = target.id, target.size+s.size, min(target.since, s.since)
		}
		if m.swept != nil {
			target.since = max(target.since, int64(m.swept.Time))
		}
		for _, s := range append(sources, target) {
			if err := m.saveSegment(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// smallestMerge goes first, because it takes away the most segments for the effort.
func (m *merger) smallestMerge() (target *segment, sources []*segment) {
	for _, s := range m.segments {
		if own := m.sourcesOf(s); own != nil && (target == nil || s.size < target.size) {
			target, sources = s, own
		}
	}
	return target, sources
}

// step moves the first postings of some sources to their target, and ends the merge if those were the last.
func (m *merger) step(target *segment, sources []*segment) error {
	var total int64
	for _, s := range sources {
		total += s.size
	}
	var horizon *posting // No source has an unread posting up to here.
	pages := make([][][]posting, len(sources))
	for i, s := range sources {
		limit := pagesPerStep*s.size/max(total, 1) + 2
		err := m.eachPage(selectPages, []any{s.id, limit}, func(page []byte, count int) {
			postings := make([]posting, count)
			for at := range postings {
				postings[at] = postingAt(page, at)
			}
			if pages[i] = append(pages[i], postings); len(pages[i]) == int(limit) && (horizon == nil || postings[count-1].compare(*horizon) < 0) {
				horizon = &postings[count-1]
			}
		})
		if err != nil {
			return err
		}
	}
	taken := make([][]posting, len(sources))
	for i, s := range sources {
		var err error
		if taken[i], err = m.take(s, pages[i], horizon); err != nil {
			return err
		}
	}
	merged := mergeSorted(taken)
	kept := slices.DeleteFunc(slices.Compact(merged), m.swept.hasPruned)
	target.size -= int64(len(merged) - len(kept))
	err := errors.Join(m.addPages(target.id, kept), m.saveSegment(target))
	if horizon == nil {
		m.segments = slices.DeleteFunc(m.segments, func(s *segment) bool { return s.target == target.id })
		for _, s := range sources {
			err = errors.Join(err, m.exec(deleteSegment, s.id))
		}
	}
	return err
}

// take removes a segment's postings up to a horizon, or all if there is none, given its first pages.
func (m *merger) take(from *segment, pages [][]posting, horizon *posting) ([]posting, error) {
	isLater := func(p posting) bool { return horizon != nil && p.compare(*horizon) > 0 }
	taken := slices.Concat(slices.DeleteFunc(pages, func(page []posting) bool { return isLater(page[0]) })...)
	if len(taken) == 0 {
		return nil, nil
	}
	count := len(taken)
	for isLater(taken[count-1]) {
		count--
	}
	return taken[:count], errors.Join(m.exec(deletePages, from.id, taken[len(taken)-1].pack(nil)), m.addPages(from.id, taken[count:]))
}

func mergeSorted(lists [][]posting) []posting {
	if len(lists) == 1 {
		return lists[0]
	}
	a, b := mergeSorted(lists[:len(lists)/2]), mergeSorted(lists[len(lists)/2:])
	merged := make([]posting, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0].compare(b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}
