package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
)

func runCommand() *cobra.Command {
	var options run.Options
	var light bool
	command := &cobra.Command{
		Use:   "run FILE --out DIR",
		Short: "Play a scenario on a new network, and check what happened",
		Long: `Starts a network, plays the file's traffic and faults, waits for the transfers to end,
and checks every block of both ledgers. The verdict is in DIR/report.json, and in the exit code:
any broken promise, or unmet [expect], makes that nonzero. No process is left running.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if options.Scenario, err = scenario.Load(args[0]); err != nil {
				return err
			}
			if options.Programs, err = network.FindPrograms(); err != nil && options.Attach == "" {
				return err
			}
			out := command.OutOrStdout()
			options.Shape, options.Progress = shape(light), progressTo(out)
			report, err := run.Run(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintln(out)
			if err := report.Summary(out); err != nil || report.OK {
				return err
			}
			return fmt.Errorf("the scenario failed: %s has the violations", filepath.Join(options.Out, run.ReportFile))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Out, "out", "", "the folder for the report, and the network's configs and logs")
	flags.BoolVar(&light, "light", false, lightUsage)
	flags.BoolVar(&options.Probe, "probe", false, "at the end, also require the audit and the API to answer")
	flags.BoolVar(&options.KeepData, "keep-data", false, "keep the processes' data, so that 'up --dir DIR' resumes the network")
	flags.StringVar(&options.Attach, "attach", "", "use the running network that this folder describes, and start none")
	_ = command.MarkFlagRequired("out")
	return command
}
