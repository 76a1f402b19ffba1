package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

func upCommand() *cobra.Command {
	var layout layoutFlags
	var host string
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a whole network, and keep it running",
		Long: `Starts both ledgers, the bridge and a gateway, each node and service a process of its own.
An empty folder gets a new network; one that holds a network resumes it.
Once all is ready, DIR/network.json lists the processes and some funded wallets.
Ctrl-C stops everything.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			say := progressTo(command.OutOrStdout())
			plan, err := layout.loadOrCreate(command, say)
			if err != nil {
				return err
			}
			return up(command.Context(), plan, host, say, nil)
		},
	}
	layout.register(command)
	layout.registerFloat(command)
	command.Flags().StringVar(&host, "host", "", "which host's share to start, of a network made by the plan command")
	return command
}

// up runs a network until ctx ends. Once it is ready, it calls then, if there is one.
func up(ctx context.Context, plan *network.Plan, host string, say func(string), then func(network.Programs) error) error {
	programs, err := network.FindPrograms()
	if err != nil {
		return err
	}
	running, err := plan.Start(ctx, network.StartOptions{Programs: programs, Host: host, Progress: say})
	if errors.Is(err, context.Canceled) {
		say("stopped before the network was ready")
		return nil
	}
	if err != nil {
		return err
	}
	defer running.Close()

	for _, chain := range protocol.Sides {
		say(fmt.Sprintf("%s is at %s", chain, plan.Validators(chain)[0].URL()))
	}
	say(fmt.Sprintf("ready: %s lists every process. Ctrl-C stops them all", plan.ManifestFile()))
	say("to use it: export TRESTLE_CLIENT=" + plan.ClientFile())
	if plan.Scenario.HasGateway() {
		say("to pay through the gateway: " + plan.CurlExample())
	}
	if host != "" { // An attached run cannot see this host's processes.
		go running.WatchUsage(ctx, time.Unix(0, 0), func(name string, s network.Sample) {
			sample, _ := json.Marshal(s) // It has only finite numbers.
			say(fmt.Sprintf("usage of %s: %s", name, sample))
		})
	}
	if then != nil {
		if err := then(programs); err != nil && ctx.Err() == nil {
			return err
		}
	}
	for {
		select {
		case crash := <-running.Crashes:
			// Whoever killed it wants to see the network go on without it.
			say(crash.Error() + "\n  It stays down; network.json has the command that starts it.")
		case <-ctx.Done():
			say("stopping")
			return nil
		}
	}
}

// progressTo returns a function that prints lines, each with the time since this call.
func progressTo(out io.Writer) func(string) {
	start := time.Now()
	return func(line string) { fmt.Fprintf(out, "%6.1fs  %s\n", time.Since(start).Seconds(), line) }
}
