// Command trestle is what the bridge's operators and users run.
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
		Use:           "trestle",
		Short:         "A lock-and-mint bridge between Ashgrove and Brindle",
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	root.AddCommand(signerCommand(), coordinatorCommand(), monitorCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "trestle:", err)
		os.Exit(1)
	}
}
