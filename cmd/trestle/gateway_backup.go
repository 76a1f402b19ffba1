package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/gateway/store"
)

func backupCommand() *cobra.Command {
	return onGatewayData(&cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a gateway's SQLite database to a new file",
		Long:  "It works while the gateway runs. It checks each page that it reads, and the copy has checksums too, which a copy by sqlite3 does not.",
		Args:  cobra.ExactArgs(1),
	}, false, func(ctx context.Context, db *store.Store, args []string) (string, error) {
		return fmt.Sprintf("Wrote %s.", args[0]), db.BackUp(ctx, args[0])
	})
}
