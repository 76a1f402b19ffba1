package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

func recoverCommand() *cobra.Command {
	file := gatewayFile{migrates: true}
	var cancelPath string
	var options recovery.Config
	command := &cobra.Command{
		Use:   "recover",
		Short: "Bring an old or empty database back in line with the ledgers",
		Long: "It shuts out the batches that a lost database may have signed, and reads back which payments were made, so that a request " +
			"which is sent again is not paid again. Run it after every restore. Replicas may be running, and answer 503 until it has finished. " +
			"It sends one small transaction on each ledger, and can be interrupted and run again. Like a replica, it migrates a database of an earlier release. " +
			"With --route it leaves the other routes as they are, and new keys wait while one of those has lost data. See docs/runbooks/gateway-recovery.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if cancelPath != "" {
				if options.Cancel, err = readIdempotencyKeys(cancelPath); err != nil {
					return err
				}
			}
			return file.with(command, options, func(routes []recovery.Config) error {
				if err := recovery.Run(command.Context(), routes...); err != nil {
					return err
				}
				return askToConfirm(command, file.path, routes[0].Store)
			})
		},
	}
	file.register(command, true)
	command.Flags().StringVar(&cancelPath, "cancel", "", "cancel the queued payments whose IDs or idempotency keys are in this `file`, one on each line; a key names only the company's own")
	command.Flags().BoolVar(&options.PayQueued, "pay-queued", false, "pay the other queued payments, instead of listing them and stopping")
	command.Flags().BoolVar(&options.OpenLimits, "open-limits", false, "let API keys with daily limits go on today, although what they have spent may be lost")
	command.Flags().BoolVar(&options.KeysKeepRoutes, "keys-keep-routes", false, "take new keys although another route is not recovered, on your word that no key comes again for another route")
	registerNewSince(command.Flags(), &options.NewSince, "what is queued or still to come")
	return command
}

// askToConfirm spares a gateway that has no owner, whose keys only its file can have revoked.
func askToConfirm(command *cobra.Command, path string, db *store.Store) error {
	config, err := gateway.LoadConfig(path)
	isUnmanaged := false
	if err == nil && !config.HasOwner() {
		isUnmanaged, err = db.ConfirmUnmanaged(command.Context())
	}
	if err == nil && !isUnmanaged {
		fmt.Fprintln(command.OutOrStdout(), "After a loss of data, no API key works until the owner has checked `trestle gateway accounts list` and confirmed it.")
	}
	return err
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
