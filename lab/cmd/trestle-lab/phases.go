package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/phases"
)

func phasesCommand() *cobra.Command {
	var duration time.Duration
	command := &cobra.Command{
		Use:   "phases NETWORK.JSON",
		Short: "Watch a running network, and show where the time from finality to delivery goes",
		Long: `Prints when the nodes had each final block, when the signers had signed it, and when its transfers were delivered.
On Linux it also prints how much of that time each process was computing, on disk or waiting. The network must have traffic, and no reorgs.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			var manifest network.Manifest
			text, err := os.ReadFile(args[0])
			if err == nil {
				err = json.Unmarshal(text, &manifest)
			}
			if err != nil {
				return fmt.Errorf("read the network's file: %w", err)
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			return phases.Watch(ctx, manifest).Print(command.OutOrStdout())
		},
	}
	command.Flags().DurationVar(&duration, "duration", 5*time.Minute, "how long to watch")
	return command
}
