package gatewaysim_test

import (
	"flag"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/lab/sim/gatewaysim"
)

var (
	first  = flag.Uint64("first", 1, "the first seed of TestSample")
	sample = flag.Uint64("seeds", 40, "how many seeds TestSample runs")
	traced = flag.Uint64("seed", 0, "the seed of which TestTrace gives an account")
)

// wanted are states that make the simulation worth having. Each is common enough that any sample reaches it.
var wanted = []string{
	"fault: crash", "fault: freeze", "answer lost", "answer to a commit lost", "gateway's transaction orphaned",
	"one key at several replicas at once", "key used with another body", "order submitted by a stranger", "refused: reference_in_use",
	"gateway asked for a recovery", "ended again after a loss: succeeded", "ended again after a loss: cancelled",
	"shown: succeeded", "shown: cancelled", "shown: failed screening_denied", "shown: failed order_expired", "shown: queued earlier_orders",
}

func TestSample(t *testing.T) {
	reached, simulated := map[string]int{}, time.Duration(0)
	for result := range search(t.Context(), build(t), *first, *sample, 1) {
		if result.Violation != "" {
			t.Errorf("seed %d: %s", result.Seed, result.Violation)
		}
		simulated += result.Simulated
		for state := range result.Coverage {
			reached[state]++
		}
	}
	t.Logf("%d seeds simulated %s", *sample, simulated.Round(time.Second))
	for _, state := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d reached %s", reached[state], state)
	}
	for _, state := range wanted {
		if reached[state] == 0 {
			t.Errorf("no seed reached %q", state)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	program, seen := build(t), map[string]bool{}
	for searched := range search(t.Context(), program, 1, gatewaysim.Stories, 1) {
		if again := play(t.Context(), program, searched.Seed, io.Discard); again.Fingerprint != searched.Fingerprint {
			t.Errorf("seed %d ran differently a second time", searched.Seed)
		}
		if seen[searched.Fingerprint] {
			t.Errorf("seed %d ran just like another", searched.Seed)
		}
		seen[searched.Fingerprint] = true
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
