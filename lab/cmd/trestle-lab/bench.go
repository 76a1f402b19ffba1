package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/bench"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
)

func benchCommand() *cobra.Command {
	var scenarios, out string
	var seed int64
	var names []string
	for _, benchmark := range bench.All {
		names = append(names, benchmark.Name)
	}
	command := &cobra.Command{
		Use:   "bench [NAME...]",
		Short: "Run the benchmarks, check every answer, and compare the figures with their targets",
		Long: "Runs the named benchmarks, or all of them, which takes about four hours and wants a quiet machine\n" +
			"with 32 cores and 64 GB: " + strings.Join(names, ", ") + ".\nIt fails on a wrong answer or a broken promise, not on a missed target.",
		ValidArgs: names,
		Args:      cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, chosen []string) error {
			programs, err := network.FindPrograms()
			if err != nil {
				return err
			}
			for _, benchmark := range bench.All {
				if len(chosen) > 0 && !slices.Contains(chosen, benchmark.Name) {
					continue
				}
				options := run.Options{
					Out: filepath.Join(out, benchmark.Name), Shape: network.Full, Programs: programs,
					Progress: progressTo(command.ErrOrStderr()),
				}
				options.Shape.Signers, options.Probe = cmp.Or(benchmark.Signers, network.Full.Signers), benchmark.Probe
				if options.Scenario, err = scenario.Load(filepath.Join(scenarios, benchmark.Scenario)); err != nil {
					return err
				}
				if benchmark.Pace > 0 {
					options.Scenario.Faults[0].Pace = benchmark.Pace
				}
				if benchmark.Overload > 0 {
					phase, expect := &options.Scenario.Traffic[0], &options.Scenario.Expect
					phase.Deposits, phase.Burns = benchmark.Overload, benchmark.Overload
					expect.MintP99, expect.ReleaseP99 = nil, nil
				}
				if command.Flags().Changed("seed") {
					options.Scenario.Seed = seed
				}
				report, err := run.Run(command.Context(), options)
				if err != nil {
					return err
				}
				if !report.OK {
					return fmt.Errorf("%s failed: %s has the violations", benchmark.Name, filepath.Join(options.Out, run.ReportFile))
				}
				if err := benchmark.Write(command.OutOrStdout(), report, options.Scenario.Duration.Seconds()); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&scenarios, "scenarios", "lab/scenarios", "the folder of the scenario files")
	flags.StringVar(&out, "out", ".run/bench", "the folder for the reports")
	flags.Int64Var(&seed, "seed", 0, "draw other traffic than the files' own seeds give")
	return command
}
