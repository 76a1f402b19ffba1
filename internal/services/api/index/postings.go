package index

import (
	"cmp"
	"database/sql"
	"encoding/binary"
	"slices"
	"sort"
)

// A posting says that a run has an entry with some search key, such as a recipient. Keys are random, so a B-tree of them would
// rewrite a page for each. Instead a commit writes its postings as one sorted segment, segments are merged as they pile up
// (merge.go), and a search looks into each. journal/index-storage.md has the measurements.
//
// A posting is only a hint, which the reader checks against the run. So a reorg leaves the postings alone.
type posting struct {
	key  searchKey
	time uint64
	pos  Pos // of the run's last entry
	size uint8
}

const (
	postingBytes = 22
	maxTime      = 1<<40 - 1
	// pagePostings lets two pages of postings share one of SQLite, and keeps PostgreSQL from moving one out of its row.
	pagePostings = 88
)

// compare orders postings by key, and each key's newest first. Their packed forms sort alike.
func (p posting) compare(other posting) int {
	if p.key != other.key {
		return cmp.Compare(p.key, other.key)
	}
	return cmp.Or(cmp.Compare(other.time, p.time), cmp.Compare(other.pos, p.pos), cmp.Compare(p.size, other.size))
}

func (p posting) pack(to []byte) []byte {
	to = append(binary.BigEndian.AppendUint64(to, uint64(p.key)), byte(^p.time>>32))
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(to, uint32(^p.time)), uint64(^p.pos)), p.size)
}

// postingAt reads one posting of a page.
func postingAt(page []byte, i int) posting {
	packed := page[i*postingBytes:][:postingBytes]
	return posting{
		searchKey(binary.BigEndian.Uint64(packed)), ^binary.BigEndian.Uint64(packed[5:]) & maxTime, Pos(^binary.BigEndian.Uint64(packed[13:])), packed[21],
	}
}

var insertPage = prepareInsertion("@postings", "segment, last, body", "")

// addPages adds sorted postings to a segment.
func (t *session) addPages(segment int64, postings []posting) error {
	return insertAll(t, insertPage, slices.Collect(slices.Chunk(postings, pagePostings)), func(page *[]posting) []any {
		body := make([]byte, 0, len(*page)*postingBytes)
		for _, p := range *page {
			body = p.pack(body)
		}
		return []any{segment, body[len(body)-postingBytes:], body}
	})
}

// eachPage runs a query of pages, and skips a NULL. The page does not outlast the call of visit.
func (t *session) eachPage(query statement, args []any, visit func(page []byte, count int)) error {
	var page sql.RawBytes
	return t.each(query, args, func(rows *sql.Rows) error {
		if err := rows.Scan(&page); err != nil || len(page) == 0 {
			return err
		}
		if len(page)%postingBytes != 0 {
			return errDamaged
		}
		visit(page, len(page)/postingBytes)
		return nil
	})
}

// selectNextPages takes the segments to leave out as a text, which is the only kind of list that both databases can bind.
var selectNextPages = prepare(`SELECT (SELECT p.body FROM @postings p WHERE p.segment = s.id AND p.last >= $1 ORDER BY p.last LIMIT 1)
	FROM @segments s WHERE s.id > 0 AND $2 NOT LIKE '%,' || s.id || ',%'`)

// search visits a key's postings, newest first, from a time and position on, until visit returns false.
func (t *session) search(key searchKey, time uint64, pos Pos, visit func(posting) (more bool, err error)) error {
	for from := (posting{key, min(time, maxTime), pos, 0}); ; from.size++ {
		var found []posting
		var horizon *posting // Up to here, no segment has a posting that its page lacks.
		err := t.eachPage(selectNextPages, []any{from.pack(nil), t.blooms.lacking(key)}, func(page []byte, count int) {
			for i := sort.Search(count, func(i int) bool { return postingAt(page, i).compare(from) >= 0 }); i < count && postingAt(page, i).key == key; i++ {
				found = append(found, postingAt(page, i))
			}
			if last := postingAt(page, count-1); last.key == key && (horizon == nil || last.compare(*horizon) < 0) {
				horizon = new(last)
			}
		})
		if err != nil {
			return err
		}
		slices.SortFunc(found, posting.compare)
		for _, p := range found {
			if horizon != nil && p.compare(*horizon) > 0 {
				break
			}
			if more, err := visit(p); !more || err != nil {
				return err
			}
		}
		if horizon == nil {
			return nil
		}
		from = *horizon
	}
}
