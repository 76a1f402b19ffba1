package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/sending"
)

func sendingCommand() *cobra.Command {
	var options sending.Options
	command := &cobra.Command{
		Use:   "sending",
		Short: "Measure what one account can send through the Go client and the SDK, with no gateway",
		Long: `Starts a network with 12 s blocks. One account sends 300 deposits and 300 burns a second in batches, and then makes
thousands of single calls at once. Run it from the repository's root, after "make build sdk". It takes about seven minutes
for each client, and fails if a call does, or if a recipient gets the wrong amount.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Calls < 1 {
				return errors.New("--calls must be at least 1")
			}
			if options.Programs, err = network.FindPrograms(); err != nil {
				return err
			}
			options.Progress = progressTo(command.ErrOrStderr())
			return sending.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	command.Flags().StringVar(&options.Dir, "dir", ".run/sending", "the network's folder")
	command.Flags().StringSliceVar(&options.Clients, "clients", []string{"go", "sdk"}, "the clients to measure")
	command.Flags().DurationVar(&options.Duration, "duration", 2*time.Minute, "how long to send batches; 0 makes only the single calls")
	command.Flags().IntVar(&options.Calls, "calls", 1_800, "how many single calls to make at once, in each direction")
	return command
}
