package index

import (
	"math/rand/v2"
	"testing"

	"trestle.example/trestle/protocol"
)

func TestABloomHidesNoKeyAndSparesMostSearches(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		random, keys := rand.New(rand.NewPCG(5, 6)), make([]searchKey, 100_000) // That takes two reads.
		f.Must(f.store.write(t.Context(), func(s *session) error {
			for i := range keys {
				keys[i] = searchKey(random.Uint64())
				s.unposted = append(s.unposted, posting{keys[i], 1, 1, 1})
			}
			return s.post()
		}))
		f.Must(f.store.RefreshBlooms(t.Context()))
		filters, searched := f.store.currentBlooms(), 0
		for _, key := range keys {
			if filters.lacking(key) != "," {
				t.Fatalf("key %x is hidden", key)
			}
			if filters.lacking(^key) != ",1," {
				searched++
			}
		}
		if searched > len(keys)/20 {
			t.Errorf("%d of %d absent keys are searched for", searched, len(keys))
		}
		if f.store.losses.Add(1); len(f.store.currentBlooms().bySegment) > 0 {
			t.Error("the filters outlast the database that they are of")
		}
	})
}

// SQLite may copy its log for a long time between a commit and the return of Commit.
func TestAReadBesideACommitDecodesNoHistory(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		before := f.store.History(protocol.Brindle)
		f.Brindle.Pass(1)
		f.now()
		committed := *f.store.histories[protocol.Brindle].Swap(&before)
		f.peek(func(s *Snapshot) error {
			if s.Tips[protocol.Brindle] != committed.Tip() {
				t.Error("the tip is not the one in memory")
			}
			return nil
		})
	})
}
