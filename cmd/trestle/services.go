package main

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/serve"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
)

func signerCommand() *cobra.Command {
	return serviceCommand("signer", "Run a signer, which signs the transfers that your own nodes show to be final", signer.LoadConfig, signer.Run)
}

func coordinatorCommand() *cobra.Command {
	return serviceCommand("coordinator", "Run a coordinator, which gathers signatures and delivers transfers", coordinator.LoadConfig, serve.Run)
}

func monitorCommand() *cobra.Command {
	return serviceCommand("monitor", "Run a monitor, which checks the backing and every delivery, and pauses the bridge if they are wrong", monitor.LoadConfig, monitor.Run)
}

func apiCommand() *cobra.Command {
	return serviceCommand("api", "Run the public API and the web app, which say where transfers are", api.LoadConfig, api.Run)
}

func fillerCommand() *cobra.Command {
	return serviceCommand("filler", "Run a filler, which pays fast deposits at once from your own tokens, for their fees", filler.LoadConfig, filler.Run)
}

// serviceCommand runs a service from one configuration file, until it is interrupted.
func serviceCommand[Config any](
	name, summary string, load func(path string) (Config, error), run func(context.Context, Config) error,
) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signal.Ignore(syscall.SIGHUP) // Operators send it to have a file read again, and must not lose the service by that.
			config, err := load(path)
			if err != nil {
				return err
			}
			return run(command.Context(), config)
		},
	}
	command.Flags().StringVar(&path, "config", name+".toml", "the TOML configuration `file`")
	return command
}
