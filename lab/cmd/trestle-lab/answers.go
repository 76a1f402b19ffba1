package main

import (
	"errors"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/answers"
	"trestle.example/trestle/lab/network"
)

func answersCommand() *cobra.Command {
	var options answers.Options
	command := &cobra.Command{
		Use:   "answers",
		Short: "Time a balance, a quote, a status, a list and an audit through each interface",
		Long: `Starts a healthy network with 12 s blocks, and prints the time and the requests to nodes that each answer takes:
with near nodes, with nodes 100 ms away, with a signer frozen, and with one node of three hanging.
Run it from the repository's root, after "make build sdk". It takes about five minutes, and fails on a wrong answer.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Rounds < 1 {
				return errors.New("--rounds must be at least 1")
			}
			if options.Programs, err = network.FindPrograms(); err != nil {
				return err
			}
			options.Progress = progressTo(command.ErrOrStderr())
			return answers.Run(command.Context(), command.OutOrStdout(), options)
		},
	}
	command.Flags().StringVar(&options.Dir, "dir", ".run/answers", "the network's folder")
	command.Flags().IntVar(&options.Rounds, "rounds", 15, "how often to ask each question in each setting")
	return command
}
