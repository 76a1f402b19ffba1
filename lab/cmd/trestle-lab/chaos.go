package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/chaos"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
)

func chaosCommand() *cobra.Command {
	var options chaos.Options
	var seed, runs int64
	var show bool
	var kind string
	command := &cobra.Command{
		Use:   "chaos [FILE...]",
		Short: "Search for bugs with scenarios drawn from seeds",
		Long: `Draws a scenario from each of --runs seeds, counting from --seed, and plays it on real processes.
The file, report and logs of any that fails are kept in --out.
Files that are named, such as earlier failures, are played too.`,
		RunE: func(command *cobra.Command, files []string) (err error) {
			out := command.OutOrStdout()
			draw, known := chaos.Kinds[kind]
			if !known {
				return fmt.Errorf("--kind is any, theft, timely, gateway or gateway-sqlite, not %q", kind)
			}
			if show {
				text, err := draw(seed).Marshal()
				fmt.Fprint(out, string(text))
				return err
			}
			if options.Parallel < 1 || runs < 0 {
				return errors.New("--parallel must be at least 1, and --runs at least 0")
			}
			scenarios := make([]*scenario.Scenario, len(files))
			for i, file := range files {
				if scenarios[i], err = scenario.Load(file); err != nil {
					return err
				}
			}
			for i := range runs {
				scenarios = append(scenarios, draw(seed+i))
			}
			if options.Programs, err = network.FindPrograms(); err != nil {
				return err
			}
			options.Verdict = progressTo(out)
			failed, err := chaos.Search(command.Context(), scenarios, options)
			if err != nil {
				return err
			}
			if len(failed) > 0 {
				return fmt.Errorf("%d of %d failed; 'trestle-lab run' replays each of %s", len(failed), len(scenarios), strings.Join(failed, " "))
			}
			fmt.Fprintf(out, "all %d passed\n", len(scenarios))
			return nil
		},
	}
	flags := command.Flags()
	flags.Int64Var(&seed, "seed", 1, "the first seed")
	flags.Int64Var(&runs, "runs", 1, "how many seeds")
	flags.IntVar(&options.Parallel, "parallel", 1, "how many to run at once; each takes about a core and 2.5 GB")
	flags.StringVar(&options.Out, "out", ".run/chaos", "the folder for those that fail")
	flags.StringVar(&kind, "kind", "any", "any: safe, never paused and drained; theft: paused by the monitor; timely: within 30 s too;\n"+
		"gateway, gateway-sqlite: any, through a gateway that fails too, on PostgreSQL or SQLite")
	flags.BoolVar(&show, "print", false, "print the first seed's scenario, and run nothing")
	return command
}
