package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func forgetWebhookCommand() *cobra.Command {
	return onGatewayData(&cobra.Command{
		Use:   "forget-webhook NAME",
		Short: "Stop keeping events for a retired webhook",
		Long:  "The database keeps every event until each webhook that it has ever had has received it. Remove the webhook from every replica's file first.",
		Args:  cobra.ExactArgs(1),
	}, false, func(ctx context.Context, db *store.Store, args []string) (string, error) {
		return fmt.Sprintf("No events are kept for the webhook %q any more.", args[0]), db.ForgetWebhook(ctx, args[0])
	})
}

func forgetOldKeysCommand() *cobra.Command {
	return onGatewayData(&cobra.Command{
		Use:   "forget-old-keys",
		Short: "Go on without the idempotency keys that an earlier release has pruned",
		Long: "After an upgrade, the gateway reads those keys from the treasury's logs, and takes no new payment until it has them all. " +
			"Run this only if you can get no node with those logs. A request whose key has not been read is then paid again if it is repeated.",
		Args: cobra.NoArgs,
	}, true, func(ctx context.Context, db *store.Store, _ []string) (_ string, err error) {
		for _, side := range protocol.Sides {
			err = errors.Join(err, db.SaveOldKeys(ctx, side, store.OldKeys{}, nil))
		}
		return "The gateway reads no more old keys. Repeat no request that was past the retention at the upgrade.", err
	})
}
