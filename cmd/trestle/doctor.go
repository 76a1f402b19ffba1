package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/tools/doctor"
)

func doctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check a service's file, key, nodes, contracts, clock and balance, and say how to fix each fault",
		Long:  "It changes nothing, and may run beside the service. It exits 0 unless it finds a fault; a warning is none.",
	}
	for name, examine := range map[string]func(context.Context, string) doctor.Report{
		"signer": doctor.Signer, "coordinator": doctor.Coordinator, "monitor": doctor.Monitor, "api": doctor.API, "gateway": doctor.Gateway,
		"filler": doctor.Filler,
	} {
		var path string
		check := &cobra.Command{
			Use: name, Short: "Check what `trestle " + name + "` would run with", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				report := examine(command.Context(), path)
				report.Print(command.OutOrStdout())
				if !report.Healthy() {
					return errors.New("fix each FAULT above, and run this again")
				}
				return nil
			},
		}
		check.Flags().StringVar(&path, "config", name+".toml", "the TOML configuration `file`")
		command.AddCommand(check)
	}
	return command
}
