package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/gateway"
	"trestle.example/trestle/internal/gateway/recovery"
	"trestle.example/trestle/internal/gateway/store"
	"trestle.example/trestle/internal/keys"
)

// unfinishedFor is allowed between a payment's being sent and its end, from which the retention counts.
const unfinishedFor = 24 * time.Hour

func recoverCommand() *cobra.Command {
	var path string
	var lookBack time.Duration
	command := &cobra.Command{
		Use:   "recover",
		Short: "Bring an old or empty database back in line with the ledgers",
		Long: "It shuts out the batches that a lost database may have signed, and reads back which payments were made, so that a request " +
			"which is sent again is not paid again. Run it after every restore. Replicas may be running, and answer 503 until it has finished. " +
			"It sends one small transaction on each ledger, and can be interrupted and run again. See docs/runbooks/gateway-recovery.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if lookBack < 0 {
				return usageError(errors.New("--look-back must be positive"))
			}
			config, err := gateway.LoadConfig(path)
			if err != nil {
				return err
			}
			return recoverGateway(command, config, cmp.Or(lookBack, config.Retention.Duration+unfinishedFor))
		},
	}
	command.Flags().StringVar(&path, "config", "gateway.toml", "the TOML configuration `file`")
	command.Flags().DurationVar(&lookBack, "look-back", 0,
		"for an empty database, how far back to read, such as 72h; an older request is paid again if it is repeated (default: the retention and a day)")
	return command
}

func recoverGateway(command *cobra.Command, config gateway.Config, lookBack time.Duration) error {
	deployment, err := configfile.LoadDeployment(config.Deployment)
	if err != nil {
		return err
	}
	key, err := keys.Open(config.Key)
	if err != nil {
		return err
	}
	settings := config.Client(deployment)
	settings.Trouble = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "still trying:", err) }
	ledgers, err := client.Open(settings)
	if err != nil {
		return err
	}
	defer ledgers.Close()
	db, err := store.Open(command.Context(), config.Location(), deployment, key.Address())
	if err != nil {
		return err
	}
	defer db.Close()
	return recovery.Run(command.Context(), recovery.Config{Client: ledgers, Key: key, Store: db, Since: time.Now().Add(-lookBack), Out: command.OutOrStdout()})
}
