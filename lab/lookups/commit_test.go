package lookups

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/lab/genesis"
)

var seeded = flag.String("index", "", "a seeded index for the benchmark to write to, and so spoil")

// BenchmarkPeakBlock stores what one block of Ashgrove brings at peak. Run it with -benchtime 10x.
func BenchmarkPeakBlock(b *testing.B) {
	if *seeded == "" {
		*seeded = filepath.Join(b.TempDir(), "index.db")
	}
	store, err := index.Open(b.Context(), *seeded, genesis.Deployment)
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	var worst time.Duration
	for next := uint64(MaxTransfers + time.Now().Unix()%200*50_000); b.Loop(); next += 3600 {
		b.StopTimer()
		batch := pastBatch(next, next+3600)
		time.Sleep(time.Second) // as between blocks, when the store may tidy up
		b.StartTimer()
		start := time.Now()
		if err := store.Commit(b.Context(), batch); err != nil {
			b.Fatal(err)
		}
		worst = max(worst, time.Since(start))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
}
