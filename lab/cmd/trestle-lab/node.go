package main

import (
	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/ledger"
)

func nodeCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one validator or follower of a stand-in ledger",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return ledger.Run(command.Context(), path) },
	}
	command.Flags().StringVar(&path, "config", "", "the node's TOML file (see docs/ledgers.md)")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
