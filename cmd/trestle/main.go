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

func main() {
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

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, root)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "trestle:", err)
		os.Exit(exitCode(err))
	}
}

// exitCode lets a script tell where the money is. Any other failure may be retried.
func exitCode(err error) int {
	switch {
	case errors.Is(err, keys.ErrWrongPIN): // It comes first, because each further try brings the module nearer to locking.
		return 4 // The systemd units do not restart on it.
	case errors.Is(err, errUsage):
		return 64 // EX_USAGE, as in sysexits.h.
	case errors.Is(err, client.ErrRefused):
		return 2
	case errors.Is(err, errUnpaid) || errors.Is(err, errOtherResults) || errors.Is(err, errNotCancelled) || errors.Is(err, errMismatch):
		return 3
	}
	return 1
}
