// Command trestle is what the bridge's operators and users run.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
)

func main() {
	root := &cobra.Command{
		Use:           "trestle",
		Short:         "A lock-and-mint bridge between Ashgrove and Brindle",
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	root.AddCommand(signerCommand(), coordinatorCommand(), monitorCommand(), apiCommand())
	root.AddCommand(depositCommand(), burnCommand(), statusCommand(), balanceCommand(), relayCommand())
	root.AddCommand(auditCommand(), adminCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "trestle:", err)
		os.Exit(exitCode(err))
	}
}

// exitCode lets a script tell where the money is. Any other failure may be retried.
func exitCode(err error) int {
	switch {
	case errors.Is(err, client.ErrRefused):
		return 2
	case errors.Is(err, errUnpaid):
		return 3
	}
	return 1
}
