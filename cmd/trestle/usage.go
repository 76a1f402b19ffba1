package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// errUsage marks a mistake in the command line or the client's file, which running the command again cannot fix.
var errUsage = errors.New("usage")

func usageError(err error) error { return fmt.Errorf("%w: %w", errUsage, err) }

// execute runs the command line. Cobra's errors have no type, so any error that no command returned counts as a usage
// error.
func execute(ctx context.Context, root *cobra.Command) error {
	var fromCommand error
	var watch func(*cobra.Command)
	watch = func(command *cobra.Command) {
		for _, hook := range []*func(*cobra.Command, []string) error{&command.PreRunE, &command.RunE} {
			if run := *hook; run != nil {
				*hook = func(command *cobra.Command, args []string) error {
					if !slices.ContainsFunc(strings.Fields(command.CommandPath()), isImpatient) {
						command.SetContext(ethrpc.Patient(command.Context()))
					}
					fromCommand = run(command, args)
					return fromCommand
				}
			}
		}
		if command.HasParent() && !command.Runnable() {
			// Cobra would answer a misspelt subcommand of a group, such as "admin puase", with help and exit code 0.
			command.Run, command.Args = func(*cobra.Command, []string) {}, helpOrUnknown
		}
		for _, child := range command.Commands() {
			watch(child)
		}
	}
	watch(root)

	out := &checkedWriter{Writer: root.OutOrStdout()}
	root.SetOut(out)
	command, err := root.ExecuteContextC(ctx)
	if lost := out.failure.Load(); err == nil && lost != nil {
		return fmt.Errorf("the command has run, but its output is incomplete: %w", *lost)
	}
	if err != nil && fromCommand == nil {
		return usageError(fmt.Errorf("%w\nSee %s --help", err, command.CommandPath()))
	}
	return err
}

// checkedWriter remembers a failed write, so that calldata or a signature that a full disk has cut short does not pass for whole.
type checkedWriter struct {
	io.Writer
	failure atomic.Pointer[error]
}

func (w *checkedWriter) Write(text []byte) (int, error) {
	n, err := w.Writer.Write(text)
	if err != nil {
		w.failure.Store(&err)
	}
	return n, err
}

// isImpatient reports that a command, or a group of them, does not wait out a provider's rate limit. A service tries again at its
// next step, the doctor reports it, and the admin must get on to the other ledger.
func isImpatient(name string) bool {
	return slices.Contains([]string{"signer", "coordinator", "monitor", "api", "gateway", "doctor", "admin"}, name)
}

func helpOrUnknown(command *cobra.Command, args []string) error {
	if len(args) == 0 {
		return pflag.ErrHelp
	}
	return cobra.NoArgs(command, args)
}

// refuseEmptyFlags keeps a script's unset variable from passing for the default, such as a new reference, another key or everyone's transfers.
func refuseEmptyFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = usageError(fmt.Errorf("--%s is empty", flag.Name))
		}
	})
	return err
}
