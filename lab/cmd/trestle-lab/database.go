package main

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/postgres"
)

func databaseCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "database --config FILE",
		Short: "Run the system's PostgreSQL as the gateways' database",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			var config postgres.Config
			if err := toml.Unmarshal(text, &config); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return postgres.Run(command.Context(), config)
		},
	}
	command.Flags().StringVar(&path, "config", "", "the TOML file that the network wrote for it")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
