package checker

import (
	"runtime"
	"testing"

	"trestle.example/trestle/protocol"
)

// BenchmarkPeak observes and judges two minutes of peak traffic, and reports the cost of each transfer.
func BenchmarkPeak(b *testing.B) {
	const seconds, rate = 120, 300
	w := newWorld(b)
	var waiting [2][][]*tx
	for second := range seconds {
		for _, chain := range protocol.Sides {
			var txs []*tx
			for range rate {
				txs = append(txs, w.send(chain, bob, 1))
			}
			waiting[chain] = append(waiting[chain], txs)
			if second >= 2 {
				var entries []entry
				for _, t := range waiting[chain.Other()][second-2] {
					entries = append(entries, t.entry)
				}
				txs = append(txs, w.deliver(entries...))
			}
			w.mine(chain, txs...)
		}
	}
	const transfers = 2 * seconds * rate
	for b.Loop() {
		empty := liveHeap()
		c := w.checker()
		observed := liveHeap()
		r := newReplay(c[0].ledgers, nil, w.now)
		r.run()
		b.ReportMetric((observed-empty)/transfers, "kept-B/transfer")
		b.ReportMetric((liveHeap()-observed)/transfers, "replay-B/transfer")
		if len(r.violations) > 0 {
			b.Fatal(r.violations[0].Message)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/transfers, "ns/transfer")
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
