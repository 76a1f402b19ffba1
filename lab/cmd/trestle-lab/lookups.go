package main

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/lookups"
	"trestle.example/trestle/lab/network"
)

func lookupsCommand() *cobra.Command {
	var options lookups.Options
	var dir string
	seed := &cobra.Command{
		Use:   "seed",
		Short: "Write an index of past transfers, and say what each costs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			location := options.Replica.Index
			if !database.IsPostgres(location) {
				location = filepath.Join(location, api.IndexFile)
			}
			return options.Past.Seed(command.Context(), location, progressTo(command.OutOrStdout()))
		},
	}
	load := &cobra.Command{
		Use:   "load --dir DIR",
		Short: "Add a replica with that index to a running network, and time its look-ups, its streams and its lag",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Plan, err = network.Load(dir); err != nil {
				return err
			}
			programs, err := network.FindPrograms()
			if err != nil {
				return err
			}
			options.Replica.Program = programs.Trestle
			debug.SetGCPercent(800) // Its own pauses would count against the replica.
			result, err := lookups.Run(command.Context(), options)
			if result == nil {
				return err
			}
			return errors.Join(err, printLookups(command, result, result.Misses))
		},
	}
	load.Flags().StringVar(&dir, "dir", "", "the network's folder, which is a run's --out")
	load.Flags().IntVar(&options.Rate, "rate", 8000, "look-ups a second")
	load.Flags().DurationVar(&options.Duration, "duration", 2*time.Minute, "how long to go on")
	load.Flags().StringSliceVar(&options.Kinds, "kinds", lookups.Kinds, "the kinds of look-ups")
	load.Flags().StringVar(&options.Replica.Cores, "cores", "", "keep the replica on these cores, such as 0-3")
	load.Flags().IntVar(&options.Streams.OfUsers, "streams", 5000, "streams of one user's events")
	load.Flags().IntVar(&options.Streams.Unfiltered, "unfiltered", 10, "streams of all events")
	load.Flags().IntVar(&options.Streams.CatchingUp, "catching-up", 4, "streams that start at the first past transfer")
	load.Flags().IntVar(&options.Replica.Webhooks, "webhooks", 2, "webhooks that start there too")
	_ = load.MarkFlagRequired("dir")

	command := &cobra.Command{Use: "lookups", Short: "Benchmark an API replica"}
	command.PersistentFlags().Uint64Var(&options.Past.Transfers, "transfers", 20_000_000, "how many past transfers the index holds")
	command.PersistentFlags().Uint64Var(&options.Past.Batch, "batch", 500, "how many of them one transaction sent")
	for _, user := range []*cobra.Command{seed, load} {
		user.Flags().StringVar(&options.Replica.Index, "index", "", "the folder of an SQLite index, or the URL of a PostgreSQL database")
		_ = user.MarkFlagRequired("index")
	}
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
