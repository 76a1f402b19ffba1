package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

// gatewayFile is the flags of a command that works on a gateway's database.
type gatewayFile struct {
	path, route string
	// migrates is for the one command that must open a backup which an earlier release made.
	migrates bool
}

func (f *gatewayFile) register(command *cobra.Command, isByRoute bool) {
	command.Flags().StringVar(&f.path, "config", "gateway.toml", "the TOML configuration `file`")
	if isByRoute {
		command.Flags().StringVar(&f.route, "route", "", "the `name` of the one route to work on (default all that the file serves)")
	}
}

// with calls run with some options for each chosen route, to which it has added that route's database and ledgers.
func (f *gatewayFile) with(command *cobra.Command, options recovery.Config, run func([]recovery.Config) error) error {
	config, err := gateway.LoadConfig(f.path)
	if err != nil {
		return err
	}
	_, routes, err := config.Open(f.route, func(err error) { fmt.Fprintln(command.ErrOrStderr(), "still trying:", err) })
	if err != nil {
		return err
	}
	open := store.OpenCurrent
	if f.migrates {
		open = store.OpenRoute
	}
	chosen := make([]recovery.Config, len(routes))
	for i, route := range routes {
		defer route.Bridge.Close()
		options.Client, options.Key, options.Out = route.Bridge, route.Key, command.OutOrStdout()
		if i > 0 {
			options.Store, err = chosen[0].Store.Route(command.Context(), route.Route, route.Key.Address())
		} else if options.Store, err = open(command.Context(), config.Location(), route.Route, route.Key.Address()); err == nil {
			defer options.Store.Close()
		}
		if err != nil {
			return err
		}
		chosen[i] = options
	}
	return run(chosen)
}

// onGatewayData makes a command change the gateway's database, and print what it has done. Unless it is by route, it changes what all routes share.
func onGatewayData(command *cobra.Command, isByRoute bool, change func(ctx context.Context, db *store.Store, args []string) (done string, _ error)) *cobra.Command {
	var file gatewayFile
	file.register(command, isByRoute)
	command.RunE = func(command *cobra.Command, args []string) error {
		return file.with(command, recovery.Config{}, func(routes []recovery.Config) (err error) {
			if !isByRoute {
				routes = routes[:1]
			}
			var done string
			for _, route := range routes {
				if done, err = change(command.Context(), route.Store, args); err != nil {
					return err
				}
			}
			fmt.Fprintln(command.OutOrStdout(), done)
			return nil
		})
	}
	return command
}
