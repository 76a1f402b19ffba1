package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func recoverCommand() *cobra.Command {
	var path, cancelPath string
	var options recovery.Config
	command := &cobra.Command{
		Use:   "recover",
		Short: "Bring an old or empty database back in line with the ledgers",
		Long: "It shuts out the batches that a lost database may have signed, and reads back which payments were made, so that a request " +
			"which is sent again is not paid again. Run it after every restore. Replicas may be running, and answer 503 until it has finished. " +
			"It sends one small transaction on each ledger, and can be interrupted and run again. See docs/runbooks/gateway-recovery.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if cancelPath != "" {
				if options.Cancel, err = readIdempotencyKeys(cancelPath); err != nil {
					return err
				}
			}
			return withGateway(command, path, options, func(config recovery.Config) error { return recovery.Run(command.Context(), config) })
		},
	}
	command.Flags().StringVar(&path, "config", "gateway.toml", "the TOML configuration `file`")
	command.Flags().StringVar(&cancelPath, "cancel", "", "cancel the queued payments whose idempotency keys are in this `file`, one on each line")
	command.Flags().BoolVar(&options.PayQueued, "pay-queued", false, "pay the other queued payments, instead of listing them and stopping")
	command.Flags().BoolVar(&options.OpenLimits, "open-limits", false, "let API keys with daily limits go on today, although what they have spent may be lost")
	registerNewSince(command.Flags(), &options.NewSince, "what is queued or still to come")
	return command
}

func readIdempotencyKeys(path string) (found []string, _ error) {
	text, err := fsutil.ReadText(path)
	for i, line := range strings.Split(string(text), "\n") {
		if key := strings.TrimSpace(line); key != "" {
			if err := payments.CheckKey(key); err != nil {
				return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
			}
			found = append(found, key)
		}
	}
	return found, err
}

// gatewayData is a gateway's open database, with what it is for.
type gatewayData struct {
	*store.Store
	deployment protocol.Deployment
	key        client.Key
}

func openGatewayData(ctx context.Context, config gateway.Config) (data gatewayData, err error) {
	if data.deployment, err = configfile.LoadDeployment(config.Deployment); err != nil {
		return data, err
	}
	if data.key, err = keys.Open(config.Key); err != nil {
		return data, err
	}
	data.Store, err = store.Open(ctx, config.Location(), data.deployment, data.key.Address())
	return data, err
}

// withGateway calls run with the database and the ledgers of a gateway's file added to some options.
func withGateway(command *cobra.Command, path string, options recovery.Config, run func(recovery.Config) error) error {
	config, err := gateway.LoadConfig(path)
	if err != nil {
		return err
	}
	data, err := openGatewayData(command.Context(), config)
	if err != nil {
		return err
	}
	defer data.Close()
	settings := config.Client(data.deployment)
	settings.Trouble = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "still trying:", err) }
	ledgers, err := sending.Open(settings)
	if err != nil {
		return err
	}
	defer ledgers.Close()
	options.Client, options.Key, options.Store, options.Out = ledgers, data.key, data.Store, command.OutOrStdout()
	return run(options)
}
