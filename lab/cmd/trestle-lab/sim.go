package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/sim"
)

func simCommand() *cobra.Command {
	var first, seeds uint64
	var workers int
	var trace, coverage, fingerprints bool
	command := &cobra.Command{
		Use:   "sim",
		Short: "Search for bugs in a deterministic simulation of the whole bridge",
		Long: `Runs the real signer, coordinator and monitor logic against the real contracts, on a fake
clock, network and disk. A seed replays exactly. It exits 0 only if every seed passes.`,
		Example: "  trestle-lab sim --seeds 10000\n  trestle-lab sim --seed 42 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			out := command.OutOrStdout()
			if workers < 1 {
				return errors.New("--workers must be at least 1")
			}
			if !trace {
				return searchSeeds(command.Context(), out, first, seeds, workers, coverage, fingerprints)
			}
			result := sim.Run(first, out)
			fmt.Fprintf(out, "seed %d (%s): %s simulated, fingerprint %s\n", first, result.Story, result.Simulated, result.Fingerprint)
			if result.Violation != nil {
				return result.Violation
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&first, "seed", 1, "the first seed")
	flags.Uint64Var(&seeds, "seeds", 100, "how many seeds to run")
	flags.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at a time")
	flags.BoolVar(&coverage, "coverage", false, "list how many seeds reached each noteworthy state")
	flags.BoolVar(&trace, "trace", false, "run the first seed alone, and print all that happens")
	flags.BoolVar(&fingerprints, "fingerprints", false, "print each seed's fingerprint, in order, to compare two builds with diff")
	command.MarkFlagsMutuallyExclusive("trace", "seeds")
	command.MarkFlagsMutuallyExclusive("trace", "fingerprints")
	return command
}

func searchSeeds(ctx context.Context, out io.Writer, first, seeds uint64, workers int, coverage, fingerprints bool) error {
	debug.SetGCPercent(400) // A run keeps little and discards much.
	var ran, failed int
	var simulated float64
	reached, bySeed, began := sim.Coverage{}, map[uint64]string{}, time.Now()
	for result := range sim.Search(ctx, first, seeds, workers) {
		ran, simulated = ran+1, simulated+result.Simulated.Hours()
		for state := range result.Coverage {
			reached[state]++
		}
		if fingerprints {
			bySeed[result.Seed] = result.Fingerprint
		}
		if result.Violation != nil {
			failed++
			fmt.Fprintf(out, "seed %d (%s): %v\n", result.Seed, result.Story, result.Violation)
		}
	}
	for _, seed := range slices.Sorted(maps.Keys(bySeed)) {
		fmt.Fprintf(out, "%d %s\n", seed, bySeed[seed])
	}
	if coverage {
		for _, state := range slices.Sorted(maps.Keys(reached)) {
			fmt.Fprintf(out, "%7d  %s\n", reached[state], state)
		}
	}
	if !fingerprints { // The time taken would differ between two lists.
		fmt.Fprintf(out, "%d seeds, %d failed; %.0f days simulated in %s\n", ran, failed, simulated/24, time.Since(began).Round(time.Second))
	}
	if failed > 0 {
		return errors.New("the simulation found violations; replay one with --seed N --trace")
	}
	return ctx.Err()
}
