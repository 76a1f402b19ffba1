package gatewaysim_test

import (
	"flag"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/lab/sim/gatewaysim"
)

var (
	first   = flag.Uint64("first", 1, "the first seed of TestSample")
	sample  = flag.Uint64("seeds", 18, "how many seeds TestSample runs at least")
	replays = flag.Uint64("replays", 0, "how many seeds TestASeedReplaysExactly runs twice")
	traced  = flag.Uint64("seed", 0, "the seed of which TestTrace gives an account")
)

// wanted are states that make the simulation worth having. A sample goes on until it has reached each.
var wanted = []string{
	"fault: crash", "fault: freeze", "answer lost", "answer to a commit lost", "gateway's transaction orphaned",
	"one key at several replicas at once", "key used with another body", "order submitted by a stranger", "refused: reference_in_use",
	"gateway asked for a recovery", "ended again after a loss: succeeded", "ended again after a loss: cancelled",
	"paid beside a broken route", "key used on another route", "decision posted", "payment asked for by another account", "refused: limit_exceeded", "onward payment", "filled deposit dropped", "fee paid",
	"shown: succeeded", "shown: cancelled", "shown: failed screening_denied", "shown: failed order_expired", "shown: queued earlier_orders",
}

func TestSample(t *testing.T) {
	const mostMore = 120
	program, reached, played, simulated := build(t), map[string]int{}, uint64(0), time.Duration(0)
	isMissing := func(state string) bool { return reached[state] == 0 }
	for count := *sample; played < *sample+mostMore && slices.ContainsFunc(wanted, isMissing); played, count = played+count, gatewaysim.Stories {
		for result := range search(t.Context(), program, *first+played, count, 1) {
			if result.Violation != "" {
				t.Errorf("seed %d: %s", result.Seed, result.Violation)
			}
			simulated += result.Simulated
			for state := range result.Coverage {
				reached[state]++
			}
		}
	}
	t.Logf("%d seeds simulated %s", played, simulated.Round(time.Second))
	for _, state := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d reached %s", reached[state], state)
	}
	for _, state := range wanted {
		if isMissing(state) {
			t.Errorf("no seed reached %q", state)
		}
	}
}

// Code that ranges over a large map of pointers would fail this only now and then, so it is left to the long search.
func TestASeedReplaysExactly(t *testing.T) {
	if *replays == 0 {
		t.Skip("it needs -replays")
	}
	program, seedOf := build(t), map[string]uint64{}
	for result := range search(t.Context(), program, *first, *replays, 1) {
		seedOf[result.Fingerprint] = result.Seed
	}
	for again := range search(t.Context(), program, *first, *replays, 1) {
		if seedOf[again.Fingerprint] != again.Seed {
			t.Errorf("seed %d ran differently a second time, or just like another", again.Seed)
		}
	}
}

func TestTrace(t *testing.T) {
	if *traced == 0 {
		t.Skip("it needs -seed")
	}
	if result := play(t.Context(), build(t), *traced, os.Stdout); result.Violation != "" {
		t.Fatal(result.Violation)
	}
}
