package main

import (
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/demo"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// demoBlockTime is Ashgrove's, a sixth of the real one. The lanes keep their real depths.
const demoBlockTime = 2 * time.Second

func demoCommand() *cobra.Command {
	layout := layoutFlags{leastAPIs: 1, fillers: 1, secondDestination: "cedar"} // The API serves the web app.
	command := &cobra.Command{
		Use:   "demo --dir DIR",
		Short: "Start a new network with short blocks, show five transfers, and keep it running",
		Long: `Like up, but it replaces any network in DIR, has two destinations and a filler, and Ashgrove's blocks take 2s
unless you say otherwise. It shows a fast deposit, an ordinary one, an onward transfer, a redemption and a refund,
and serves the web app with a funded test wallet. Ctrl-C stops everything.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if layout.blockTimes[protocol.Ashgrove] == 0 {
				layout.blockTimes[protocol.Ashgrove] = demoBlockTime
			}
			layout.options.Wallets = max(layout.options.Wallets, demo.Wallets)
			if err := network.Erase(layout.dir); err != nil {
				return err
			}
			plan, err := layout.create()
			if err != nil {
				return err
			}
			ctx, out := command.Context(), command.OutOrStdout()
			return up(ctx, plan, "", progressTo(out), func(programs network.Programs) error {
				return demo.Tour{Plan: plan, Trestle: programs.Trestle, Out: out}.Run(ctx)
			})
		},
	}
	layout.register(command)
	layout.registerFloat(command)
	return command
}
