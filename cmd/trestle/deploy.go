package main

import (
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/tools/deploy"
)

func deployCommand() *cobra.Command {
	var path string
	var options deploy.Options
	command := &cobra.Command{
		Use:   "deploy",
		Short: "Create the Vault and the Minter from a plan, as a new bridge, a further route or a successor, and write the public deployment file",
		Long: "It checks the plan against both ledgers, and sends nothing unless given --send.\n" +
			"After a crash, run it again: it reads from the ledgers what is left to do. docs/deploying.md describes the plan.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := deploy.LoadPlan(path)
			if err != nil {
				return err
			}
			key, err := keys.Open(plan.Key)
			if err != nil {
				return err
			}
			options.Out = command.OutOrStdout()
			return deploy.Run(command.Context(), plan, key, options)
		},
	}
	command.Flags().StringVar(&path, "config", "plan.toml", "the plan's TOML `file`")
	command.Flags().StringVar(&options.File, "out", "", "the deployment `file` to write (default deployment.toml, or ROUTE.toml beside --network)")
	command.Flags().StringVar(&options.Network, "network", "", "the network `file` to add the route to; given a deployment file, it writes network.toml beside that")
	command.Flags().StringVar(&options.Route, "route", "", "the `name` of the new route's destination")
	command.MarkFlagsRequiredTogether("network", "route")
	command.Flags().BoolVar(&options.Send, "send", false, "sign and send the transactions")
	return command
}
