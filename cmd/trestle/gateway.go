package main

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/intake"
)

func gatewayCommand() *cobra.Command {
	command := serviceCommand("gateway", "Take a company's payments over HTTP, and pay each once", gateway.LoadConfig, gateway.Run)
	command.AddCommand(accountsCommand(), gatewayKeysCommand(), gatewayWebhooksCommand())
	command.AddCommand(apiKeyCommand(), findCommand(), backupCommand(), recoverCommand(), doubtsCommand(), settleCommand(), forgetWebhookCommand(), forgetOldKeysCommand())
	return command
}

func apiKeyCommand() *cobra.Command {
	var scopes []string
	var account string
	command := &cobra.Command{
		Use:     "api-key NAME",
		Short:   "Make an API key for the gateway's file",
		Long:    "It prints a table for the gateway's file on standard output, and the secret on standard error. The secret is stored nowhere.",
		Example: "  trestle gateway api-key backend --scopes pay,read >> gateway.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			secret, key := intake.NewAPIKey(args[0])
			key.Account = account
			for _, scope := range scopes {
				key.Scopes = append(key.Scopes, intake.Scope(scope))
			}
			if err := key.Validate(); err != nil {
				return usageError(err)
			}
			table, err := toml.Marshal(map[string][]intake.APIKey{"api_key": {key}})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "\n%s", table)
			fmt.Fprintf(command.ErrOrStderr(), "Add the table to each replica's file, and restart it. The secret is shown only now:\n%s\n", secret)
			return nil
		},
	}
	command.Flags().StringSliceVar(&scopes, "scopes", nil, "what the key may do: some of pay, sponsor, read, cancel, screen and owner")
	command.Flags().StringVar(&account, "account", "", "the `NAME` of the only account whose payments the key can make or see")
	_ = command.MarkFlagRequired("scopes")
	return command
}
