// Command trestle is what the bridge's operators and users run.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "trestle",
		Short:         "A lock-and-mint bridge for a dollar token between two EVM chains",
		Version:       fmt.Sprintf("%s (%s, %s/%s, PKCS#11: %t)", service.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, keys.HasPKCS11),
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	root.AddCommand(initCommand(), keysCommand(), deployCommand(), doctorCommand())
	root.AddCommand(signerCommand(), coordinatorCommand(), monitorCommand(), apiCommand(), gatewayCommand(), fillerCommand())
	root.AddCommand(depositCommand(), burnCommand(), payCommand(), cancelCommand(), statusCommand(), referencesCommand(), balanceCommand(), relayCommand(), payDebtCommand())
	root.AddCommand(transfersCommand(), statementCommand())
	root.AddCommand(auditCommand(), adminCommand(), endorseCommand())
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, rootCommand())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "trestle:", err)
		os.Exit(exitCode(err))
	}
}

// The exit codes.
const (
	exitUnknown  = 1  // it failed, and the outcome may be unknown. Run the same command again, with the same `--ref`
	exitRefused  = 2  // it was refused, and this run sent nothing. Fix what the message says
	exitUnpaid   = 3  // it ended otherwise than you asked: a transfer was refunded or is owed, a payroll has unpaid rows, or a reference could not be cancelled. Do not pay an `owed` transfer again
	exitWrongPIN = 4  // a hardware module refused the PIN. Correct it before you try again, or the module may lock. The systemd units do not restart
	exitUsage    = 64 // the command line or the client's file has a mistake, and this run did nothing
)

// exitCode lets a script tell where the money is. Any other failure may be retried.
func exitCode(err error) int {
	switch {
	case errors.Is(err, keys.ErrWrongPIN): // It comes first, because each further try brings the module nearer to locking.
		return exitWrongPIN
	case errors.Is(err, errUsage):
		return exitUsage
	case errors.Is(err, client.ErrRefused):
		return exitRefused
	case errors.Is(err, errUnpaid) || errors.Is(err, errOtherResults) || errors.Is(err, errNotCancelled) || errors.Is(err, errMismatch):
		return exitUnpaid
	}
	return exitUnknown
}
