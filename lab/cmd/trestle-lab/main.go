// Command trestle-lab runs the stand-in ledgers, and tests the bridge on them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:           "trestle-lab",
		Short:         "Stand-in ledgers, load, faults and a checker for Trestle",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(nodeCommand(), databaseCommand(), upCommand(), demoCommand(), planCommand(), runCommand(), simCommand(), benchCommand(), answersCommand(), sendingCommand(), lookupsCommand(), phasesCommand(), liarCommand(), chaosCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "trestle-lab:", err)
		os.Exit(1)
	}
}
