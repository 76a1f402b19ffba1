package main

import (
	"encoding/json"
	"errors"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/lookups"
	"trestle.example/trestle/lab/network"
)

func lookupsCommand() *cobra.Command {
	var options lookups.Options
	var dir string
	seed := &cobra.Command{
		Use:   "seed FILE",
		Short: "Write an index of past transfers, for 'run --api-index FILE'",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return lookups.Seed(command.Context(), args[0], options.Seeded, progressTo(command.OutOrStdout()))
		},
	}
	load := &cobra.Command{
		Use:   "load --dir DIR",
		Short: "Put look-ups to api-1 of a running network, and time them and its lag",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Plan, err = network.Load(dir); err != nil {
				return err
			}
			debug.SetGCPercent(800) // Its own pauses would count against the replica.
			result, err := lookups.Run(command.Context(), options)
			if result == nil {
				return err
			}
			return errors.Join(err, printLookups(command, result, result.Misses))
		},
	}
	load.Flags().StringVar(&dir, "dir", "", "the network's folder, which is a run's --out")
	load.Flags().IntVar(&options.Rate, "rate", 2000, "look-ups a second")
	load.Flags().DurationVar(&options.Duration, "duration", 2*time.Minute, "how long to go on")
	_ = load.MarkFlagRequired("dir")

	command := &cobra.Command{Use: "lookups", Short: "Benchmark an API replica"}
	command.PersistentFlags().Uint64Var(&options.Seeded, "transfers", 5_000_000, "how many past transfers the index holds")
	command.AddCommand(seed, load, absentCommand())
	return command
}

func absentCommand() *cobra.Command {
	var options lookups.Options
	var dir string
	command := &cobra.Command{
		Use:   "absent",
		Short: "Start a network, ask its API for pending and unknown hashes and new customers, and count the requests to nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			programs, err := network.FindPrograms()
			if err != nil {
				return err
			}
			debug.SetGCPercent(800) // Its own pauses would count against the replica.
			start := network.StartOptions{Programs: programs, Progress: progressTo(command.ErrOrStderr())}
			result, err := lookups.RunAbsent(command.Context(), dir, start, options)
			if result == nil {
				return err
			}
			return errors.Join(err, printLookups(command, result, result.Misses))
		},
	}
	command.Flags().StringVar(&dir, "dir", ".run/absent", "the network's folder")
	command.Flags().IntVar(&options.Rate, "rate", 1200, "requests a second, of which a tenth are quotes")
	command.Flags().DurationVar(&options.Duration, "duration", time.Minute, "how long to go on")
	return command
}

// printLookups prints a result, and returns its misses as an error.
func printLookups(command *cobra.Command, result any, misses []string) error {
	if err := json.NewEncoder(command.OutOrStdout()).Encode(result); err != nil || len(misses) == 0 {
		return err
	}
	return errors.New(strings.Join(misses, "; "))
}
