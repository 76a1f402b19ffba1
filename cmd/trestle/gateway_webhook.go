package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/gateway"
)

func forgetWebhookCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "forget-webhook NAME",
		Short: "Stop keeping events for a retired webhook",
		Long:  "The database keeps every event until each webhook that it has ever had has received it. Remove the webhook from every replica's file first.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := gateway.LoadConfig(path)
			if err != nil {
				return err
			}
			opened, err := openGatewayData(command.Context(), config)
			if err != nil {
				return err
			}
			defer opened.Close()
			if err := opened.ForgetWebhook(command.Context(), args[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "No events are kept for the webhook %q any more.\n", args[0])
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "gateway.toml", "the TOML configuration `file`")
	return command
}
