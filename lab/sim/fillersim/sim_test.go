package fillersim

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	first = flag.Uint64("seed", 1, "the first seed")
	seeds = flag.Uint64("seeds", 60, "how many seeds to run")
	trace = flag.Bool("trace", false, "log all that happens")
)

func TestSample(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	var (
		mu        sync.Mutex
		reached   = map[string]int{}
		hasFailed atomic.Bool
	)
	t.Run("seed", func(t *testing.T) {
		for seed := *first; seed < *first+*seeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				if t.Parallel(); hasFailed.Load() {
					t.SkipNow()
				}
				t.Cleanup(func() {
					if t.Failed() {
						hasFailed.Store(true)
					}
				})
				w := newWorld(t, seed)
				if *trace {
					w.trace = t.Logf
				}
				w.play()
				mu.Lock()
				defer mu.Unlock()
				for state := range w.reached {
					reached[state]++
				}
			})
		}
	})
	for _, state := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%7d  %s", reached[state], state)
	}
	for _, state := range []string{"fill signed", "near max_at_risk", "a filler lost", "a filled deposit refunded", "a filler's transaction orphaned"} {
		if *seeds >= 60 && reached[state] == 0 && !t.Failed() {
			t.Errorf("no seed reached %q", state)
		}
	}
}
