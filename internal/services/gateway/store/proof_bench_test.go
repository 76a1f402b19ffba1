package store

import (
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// BenchmarkCheckWhole has 100,000 keys whose payments have been pruned, and then as many payments too.
func BenchmarkCheckWhole(b *testing.B) {
	for name, location := range map[string]string{"sqlite": filepath.Join(b.TempDir(), "gateway.db"), "postgres": databasetest.Postgres(b)} {
		f := replicaOf(b, location).lead(time.Hour)
		for part, kind := range []string{"keys", "and-payments"} {
			for n := part * 100; n < (part+1)*100; n++ {
				f.deposits(n*1_000+1, (n+1)*1_000)
				sealed := f.seal(Deposits, 1_000)
				f.record(sealed, payments.Succeeded, sealed.Members)
				f.is(f.MergeIndexes(b.Context()), nil)
			}
			if part == 0 {
				f.pruneAll()
			}
			b.Run(name+"/"+kind, func(b *testing.B) {
				for b.Loop() {
					f.is(f.CheckWhole(b.Context()), nil)
				}
			})
		}
	}
}
