package main

import (
	"context"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/adversary/liar"
	"trestle.example/trestle/lab/scenario"
)

func liarCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "liar",
		Short: "Run a dishonest signer or coordinator from an honest one's config",
	}
	for role, run := range map[string]func(context.Context, liar.Options) error{
		"signer": liar.RunSigner, "coordinator": liar.RunCoordinator,
	} {
		var options liar.Options
		sub := &cobra.Command{
			Use:   role + " --config FILE --mode MODE --tally FILE",
			Short: "Take the place of a " + role + " that has been stopped",
			Args:  cobra.NoArgs,
			RunE:  func(command *cobra.Command, _ []string) error { return run(command.Context(), options) },
		}
		sub.Flags().StringVar(&options.ConfigFile, "config", "", "the honest "+role+"'s TOML file")
		sub.Flags().StringVar(&options.Mode, "mode", "", "how to lie (see docs/scenarios.md)")
		sub.Flags().StringVar(&options.TallyFile, "tally", "", "where to count what it did")
		sub.Flags().Float64Var(&options.Pace, "pace", scenario.DefaultPace, "the share of what arrives that the mode dawdle delivers")
		for _, flag := range []string{"config", "mode", "tally"} {
			cobra.CheckErr(sub.MarkFlagRequired(flag))
		}
		command.AddCommand(sub)
	}
	return command
}
