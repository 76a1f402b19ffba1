package index

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func (f *fixture) count(query string) (count int) {
	f.t.Helper()
	f.Must(f.store.reader.QueryRowContext(f.t.Context(), withPrefix(query)).Scan(&count))
	return count
}

// A third of the postings are of one key, which fills many pages of each segment.
func TestASearchFindsEveryPostingAtEveryStageOfAMerge(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		random, want, halfMerged := rand.New(rand.NewPCG(1, 2)), map[searchKey][]posting{}, 0
		for commit := range 60 {
			postings := make([]posting, []int{1, 20, 6_000}[commit%3])
			for i := range postings {
				key := searchKey(max(0, random.Int64N(3_000)-1_000)) << 53
				postings[i] = posting{key, random.Uint64N(1 << 33), Pos(random.Int64()), maxRun}
				want[key] = append(want[key], postings[i])
			}
			f.Must(f.store.write(t.Context(), func(s *session) error {
				if s.unposted = postings; commit%3 < 2 {
					return s.post()
				}
				// This leaves its merging to the small commits, which cannot finish it.
				id := int64(f.count("SELECT MAX(id) FROM @segments")) + 1
				slices.SortFunc(postings, posting.compare)
				return cmp.Or(s.saveSegment(&segment{id: id, size: int64(len(postings))}), s.addPages(id, postings))
			}))
			if commit%2 == 0 {
				f.Must(f.store.RefreshBlooms(t.Context()))
			}
			halfMerged += min(1, f.count("SELECT COUNT(*) FROM @segments WHERE target > 0"))
			for _, key := range []searchKey{0, 1 << 53, 1<<53 + 1, 1_000 << 53, 1_999 << 53} {
				var got []posting
				f.Must(f.store.read(t.Context(), func(s *session) error {
					return s.search(key, maxTime, math.MaxInt64, func(p posting) (bool, error) { got = append(got, p); return true, nil })
				}))
				if slices.SortFunc(want[key], posting.compare); !slices.Equal(got, want[key]) {
					t.Fatalf("after commit %d, key %x gives %d postings of %d, or not in order", commit, key, len(got), len(want[key]))
				}
			}
		}
		if segments := f.count("SELECT COUNT(*) FROM @segments"); halfMerged < 10 || segments > 12 {
			t.Errorf("%d commits left a merge unfinished, and there are %d segments", halfMerged, segments)
		}
	})
}

func TestRunsGiveBackEveryFieldOfEveryEntry(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(3, 4))
		number := func() uint64 { return random.Uint64() >> (32 * random.IntN(3)) }
		address := func() common.Address { return common.Address{19: byte(number())} }
		var e entry
		changes := []func(){
			func() { e.Tx[0]++ }, func() { e.Lane = random.IntN(protocol.Lanes) }, func() { e.Pos++ }, func() { e.Number++ },
			func() { e.Entry = protocol.Entry{Kind: protocol.Kind(number() % withLot)} },
			func() { e.Entry = protocol.Entry{Sender: address()} }, func() { e.Entry = protocol.Entry{Detail: number()} }, func() { e.Entry = e.Bare() },
			func() {
				e.Entry = protocol.Lot{ID: e.Ref, Sender: common.Address{1}, Deadline: number(), First: number(), OddKind: protocol.Kind(number())}.Entry(e.Recipient, e.Amount)
			},
			func() { e.Offer = protocol.Offer{FeeBps: uint16(number()), FillBy: number()} }, func() { e.Fee.Amount = protocol.Amount(number()) },
			func() { e.Fee.Recipient = address() }, func() { e.takers.Filler = address() }, func() { e.takers.ForwardBy = number() },
			func() { e.Owner = address() }, func() { e.Recipient = address() }, func() { e.Amount = protocol.Amount(number()) },
			func() { e.Ref[random.IntN(len(e.Ref))]++ }, func() { e.Ref = common.Hash{} }, func() { e.Previous = int64(number()) },
			func() { e.Ahead = protocol.Amount(number()) }, func() { e.outcome = protocol.Outcome(number() % withMore) }, func() { e.refund = number() },
		}
		want := make([]entry, 3_000)
		for i := range want {
			e.Pos, e.Number, e.Ahead = e.Pos+1, e.Number+1, e.Ahead+e.Amount
			for range random.IntN(1 + i/500) { // The first runs are as long as can be.
				changes[random.IntN(len(changes))]()
			}
			want[i] = e
		}
		f.Must(f.store.write(t.Context(), func(s *session) error {
			f.Must(s.addEntries(sentTable, len(want), func(i int) entry { return want[i] }))
			got, err := s.entriesAfter(sentTable, 0, endOf(protocol.Ashgrove), len(want)+1, everyEntry)
			if !slices.EqualFunc(got, want, func(a *entry, b entry) bool {
				b.run = a.run
				return *a == b && a.Pos <= a.run.pos && a.Pos > a.run.pos-Pos(a.run.size)
			}) {
				t.Errorf("%d entries of %d came back, or not as they were", len(got), len(want))
			}
			return err
		}))
	})
}

func TestABatchedTransferTakesUnder250Bytes(t *testing.T) {
	t.Parallel()
	const blocks, transfers = 20, 1_500
	store, load := openEmpty(t), traffic{random: rand.NewChaCha8([32]byte{})}
	for block := range blocks {
		side := protocol.Side(block % 2)
		if err := store.Commit(t.Context(), load.block(side, store.History(side).Tip(), transfers)); err != nil {
			t.Fatal(err)
		}
	}
	var size int
	err := store.reader.QueryRowContext(t.Context(), "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").Scan(&size)
	if each := size / blocks / transfers; err != nil || each > 250 {
		t.Errorf("it takes %d: %v", each, err)
	}
}

// A reorg can give an orphan and its replacement the same posting. Here the twin would be alone on the last page.
func TestTwinPostingsAreStored(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Must(f.store.write(t.Context(), func(s *session) error {
			for i := range pagePostings + 1 {
				s.unposted = append(s.unposted, posting{searchKey(min(i, pagePostings-1)), 1, 1, 1})
			}
			return s.post()
		}))
	})
}
