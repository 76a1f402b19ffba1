package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	defaultBasePort = 9000
	// fillerInventory is in dollars.
	fillerInventory = 1_000_000
)

func planCommand() *cobra.Command {
	var layout layoutFlags
	command := &cobra.Command{
		Use:   "plan --dir DIR --hosts A,B,...",
		Short: "Lay a network out over several machines",
		Long: `Writes the keys and configs of a network that spans the hosts, and starts nothing.
Each gateway, and their database, has one of the last hosts to itself.
Copy DIR to each host, and there run: trestle-lab up --dir DIR --host NAME`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if layout.options.BasePort == 0 {
				layout.options.BasePort = defaultBasePort
			}
			plan, err := layout.create()
			if err != nil {
				return err
			}
			for _, m := range plan.Members() {
				fmt.Fprintf(command.OutOrStdout(), "%-22s %s\n", m.Name, m.URL())
			}
			return nil
		},
	}
	layout.register(command)
	command.Flags().StringSliceVar(&layout.options.Hosts, "hosts", nil, "the machines' names, as they know each other")
	_ = command.MarkFlagRequired("hosts")
	return command
}

// layoutFlags are the flags that describe a new network.
type layoutFlags struct {
	secondDestination string // its name, for a scenario that has only Brindle
	dir, scenario     string
	light             bool
	leastAPIs         int
	fillers           int
	float             uint64
	blockTimes        [2]time.Duration
	options           network.Options
}

func (l *layoutFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&l.dir, "dir", "", "the network's folder")
	flags.StringVar(&l.scenario, "scenario", "", "take block times, depths, caps and users from this scenario file")
	flags.BoolVar(&l.light, "light", false, lightUsage)
	flags.IntVar(&l.options.Wallets, "wallets", 3, "how many funded wallets to make")
	flags.IntVar(&l.fillers, "fillers", l.fillers, "how many fillers to run, unless the scenario has its own")
	flags.IntVar(&l.options.BasePort, "base-port", 0, fmt.Sprintf("the first of %d ports to use", network.PortsPerNetwork))
	for _, chain := range protocol.Sides {
		usual := scenario.Default().Ledger(chain).BlockTime
		flags.DurationVar(&l.blockTimes[chain], chain.String()+"-block-time", 0, fmt.Sprintf("whole seconds (default %s)", usual))
	}
	_ = command.MarkFlagRequired("dir")
}

// registerFloat is for the commands that start a gateway for people to try.
func (l *layoutFlags) registerFloat(command *cobra.Command) {
	command.Flags().Uint64Var(&l.float, "float", 1_000_000, "the gateway's float, in dollars; 0 starts no gateway. A scenario with traffic or a gateway decides for itself")
}

const lightUsage = "the least that carries a transfer: one validator a ledger, three signers, one coordinator"

func shape(light bool) network.Shape {
	if light {
		return network.Light
	}
	return network.Full
}

func (l *layoutFlags) loadOrCreate(command *cobra.Command, say func(string)) (*network.Plan, error) {
	plan, err := network.Load(l.dir)
	if errors.Is(err, network.ErrNoNetwork) && !command.Flags().Changed("host") {
		say("making the keys and configs of a new network in " + l.dir)
		return l.create()
	}
	if err == nil {
		say("resuming the network in " + l.dir + ", with the settings that it was made with")
	}
	return plan, err
}

func (l *layoutFlags) create() (plan *network.Plan, err error) {
	s := scenario.Default()
	s.Name, s.Duration.Duration = "no traffic", time.Second
	if l.scenario != "" {
		if s, err = scenario.Load(l.scenario); err != nil {
			return nil, err
		}
	}
	for chain, ledger := range []*scenario.ChainSettings{&s.Ashgrove, &s.Brindle} {
		if l.blockTimes[chain] != 0 {
			ledger.BlockTime.Duration = l.blockTimes[chain]
		}
	}
	if l.float > 0 && len(s.Traffic) == 0 && !s.HasGateway() {
		s.Gateway = scenario.GatewaySettings{Float: l.float, Database: scenario.SQLite, Accounts: 1}
	}
	if l.fillers != 0 && s.Fillers.Count == 0 {
		s.Fillers.Count, s.Fillers.Inventory = l.fillers, fillerInventory
	}
	if l.secondDestination != "" && len(s.Destinations) == 0 {
		s.Destinations = []scenario.Destination{{Name: l.secondDestination, ChainSettings: s.Brindle}}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	l.options.Scenario, l.options.Shape = s, shape(l.light)
	l.options.Shape.APIs = max(l.options.Shape.APIs, l.leastAPIs)
	return network.Create(l.dir, l.options)
}
