package index

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"strconv"
)

// maxBloomPostings bounds the filters' memory, which is a byte for each posting. Larger segments are few, and always searched.
const maxBloomPostings = 1 << 25

// bloom is a Bloom filter of one segment's keys. A key's bits are all in one word.
type bloom []uint64

func (b bloom) place(key searchKey) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(uint64(key), uint64(len(b)))
	return &b[at], 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63)
}

// blooms spare a search most of the segments that lack its key. A segment that is whole never gains a posting, and its id is never
// used again. So they hold for every transaction that begins after they were made, until the database goes back.
type blooms struct {
	bySegment map[int64]bloom
	losses    uint64
}

// lacking lists the segments that cannot have a key, as ",3,17,".
func (b blooms) lacking(key searchKey) string {
	list := append(make([]byte, 0, 256), ',')
	for id, filter := range b.bySegment {
		if word, mask := filter.place(key); *word&mask != mask {
			list = append(strconv.AppendInt(list, id, 10), ',')
		}
	}
	return string(list)
}

func (s *Store) currentBlooms() blooms {
	known, losses := s.blooms.Load(), s.Losses()
	if known == nil || known.losses != losses {
		return blooms{losses: losses}
	}
	return *known
}

// RefreshBlooms reads the keys of the segments that are new, which makes searches faster. No answer depends on it.
func (s *Store) RefreshBlooms(ctx context.Context) error {
	known := s.currentBlooms()
	var all merger
	err := s.read(ctx, func(t *session) (err error) {
		all.segments, err = t.allSegments()
		return err
	})
	if err != nil {
		return err
	}
	next := blooms{map[int64]bloom{}, known.losses}
	slices.SortFunc(all.segments, func(a, b *segment) int { return cmp.Compare(a.size, b.size) })
	for _, one := range all.segments {
		if one.size > maxBloomPostings || all.sourcesOf(one) != nil {
			continue
		}
		filter := known.bySegment[one.id]
		if filter == nil {
			if len(next.bySegment) > len(known.bySegment) { // After a start the largest take many seconds, and the rest need not wait.
				s.blooms.Store(&blooms{maps.Clone(next.bySegment), known.losses})
			}
			if filter, err = s.readBloom(ctx, one); err != nil {
				return err
			}
		}
		next.bySegment[one.id] = filter
	}
	s.blooms.Store(&next)
	return nil
}

var selectPagesAfter = prepare("SELECT body FROM @postings WHERE segment = $1 AND last > $2 ORDER BY last LIMIT $3")

// readBloom takes many short transactions, because a long one would keep SQLite's writer from emptying its log.
func (s *Store) readBloom(ctx context.Context, of *segment) (filter bloom, err error) {
	const pagesPerRead = 1_024
	filter = make(bloom, of.size/8+1)
	for last, pages := []byte{0}, pagesPerRead; pages == pagesPerRead && err == nil; {
		pages = 0
		err = s.read(ctx, func(t *session) error {
			return t.eachPage(selectPagesAfter, []any{of.id, slices.Clone(last), pagesPerRead}, func(page []byte, count int) {
				for i := range count {
					word, mask := filter.place(postingAt(page, i).key)
					*word |= mask
				}
				last, pages = append(last[:0], page[len(page)-postingBytes:]...), pages+1
			})
		})
	}
	return filter, err
}
