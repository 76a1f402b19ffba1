package lookups

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var loadedIndex = flag.String("loaded", "", "the folder of an index of 20,000,000 transfers that `lookups load` has used")

// BenchmarkReads gives the CPU time of the index's part in each kind of look-up, which a busy machine changes little.
func BenchmarkReads(b *testing.B) {
	if *loadedIndex == "" {
		b.Skip("it needs -loaded")
	}
	store := must.Get(index.Open(b.Context(), filepath.Join(*loadedIndex, api.IndexFile), protocol.OnlyRoute(genesis.Deployment)))
	defer store.Close()
	must.NoError(b, store.RefreshBlooms(b.Context()))
	past := Past{Transfers: 20_000_000, Batch: 500}
	list := func(s *index.Snapshot, filter index.Filter) (index.Page, error) {
		return s.List(index.Query{Filter: filter}, index.Bookmark{}, 25)
	}
	for _, kind := range []struct {
		name string
		read func(*index.Snapshot, index.Sent) (index.Page, error)
	}{
		{"id", func(s *index.Snapshot, t index.Sent) (index.Page, error) {
			found, err := s.ByID(transfer.ID{Direction: protocol.Deposits, Number: t.Number})
			return index.Page{Transfers: []*index.Transfer{found}}, err
		}},
		{"transaction", func(s *index.Snapshot, t index.Sent) (index.Page, error) { return s.ByTx(t.Tx, index.Bookmark{}, 25) }},
		{"ref", func(s *index.Snapshot, t index.Sent) (index.Page, error) { return list(s, index.Labelled(t.Ref)) }},
		{"address", func(s *index.Snapshot, t index.Sent) (index.Page, error) {
			return list(s, index.Involving(t.Recipient))
		}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			began := ownCPU()
			b.RunParallel(func(each *testing.PB) {
				for each.Next() {
					must.NoError(b, store.Read(b.Context(), func(transfer.ID) uint64 { return 0 }, func(s *index.Snapshot) error {
						page, err := kind.read(s, past.transfer(rand.N(past.Transfers)&^1))
						if len(page.Transfers) == 0 || page.Transfers[0] == nil {
							b.Error("nothing was found")
						}
						return err
					}))
				}
			})
			b.ReportMetric(float64((ownCPU()-began).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
