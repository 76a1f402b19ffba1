package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/pflag"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// bridgeFlags tell audit and admin where the bridge is.
type bridgeFlags struct {
	config            string
	deployment, route string
	vault, minter     string
	ashgrove, brindle []string
	maxHeadAge        time.Duration
	minBlock          transfer.Heights
	least             map[string]transfer.MinBlock // by route, once the network is loaded
	// key is the configuration file's [key] table, if it has one.
	key keys.Config
	// network is set by open. It has one route unless a network file was given.
	network protocol.Network
}

func (f *bridgeFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.config, "config", "", "a client's TOML `file`, in place of --deployment, --ashgrove and --brindle; it keeps a URL's secrets off the command line (default $"+clientFileVariable+")")
	flags.StringSliceVar(&f.ashgrove, "ashgrove", nil, "the JSON-RPC `URL` of a node of the Vault's chain; list three, and one that lies, lags or hangs changes nothing")
	flags.StringSliceVar(&f.brindle, "brindle", nil, "the JSON-RPC `URL` of a node of the Minter's chain, as for --ashgrove")
	flags.DurationVar(&f.maxHeadAge, "max-head-age", 0, "conclude nothing from nodes whose newest block is older (default: the file's max_head_age, or 1m)")
	registerLeastBlocks(flags, &f.minBlock)
	flags.StringVar(&f.deployment, "deployment", "", "the public network or deployment `file`")
	registerRoute(flags, &f.route)
	flags.StringVar(&f.vault, "vault", "", "the Vault's `address`, in place of --deployment")
	flags.StringVar(&f.minter, "minter", "", "the Minter's `address`, in place of --deployment")
}

func registerLeastBlocks(flags *pflag.FlagSet, least *transfer.Heights) {
	flags.TextVar(least, "min-block", transfer.Heights{}, "answer only from these `blocks` or later ones, by their ledgers' names, such as ethereum:123,base:456")
}

// leastBlocks returns what --min-block asks of each route.
func leastBlocks(heights transfer.Heights, network protocol.Network, route string) (map[string]transfer.MinBlock, error) {
	least, err := heights.ByRoute(network, route)
	if err != nil {
		return nil, usageError(fmt.Errorf("--min-block: %w", err))
	}
	return least, nil
}

func registerRoute(flags *pflag.FlagSet, route *string) {
	flags.StringVar(route, "route", "", "the `name` of the route's destination in the network file (default the first)")
}

// routeBridge is a route, and its contracts.
type routeBridge struct {
	protocol.Route
	contracts admin.Bridge
}

// open connects to the route that --route names, or to the first. It makes no request to the nodes if there is a deployment file.
func (f *bridgeFlags) open(ctx context.Context) (admin.Bridge, error) {
	opened, err := f.openRoute(ctx)
	return opened.contracts, err
}

func (f *bridgeFlags) openRoute(ctx context.Context) (routeBridge, error) {
	config, err := f.load(ctx)
	if err != nil {
		return routeBridge{}, err
	}
	return f.dial(config, f.route)
}

// openAll connects to the route that --route names, or else to every route whose nodes are listed. It also returns the routes whose nodes are not.
func (f *bridgeFlags) openAll(ctx context.Context) (opened []routeBridge, unlisted []protocol.Route, _ error) {
	config, err := f.load(ctx)
	if err != nil {
		return nil, nil, err
	} else if f.route != "" {
		one, err := f.dial(config, f.route)
		return []routeBridge{one}, nil, err
	}
	for _, route := range f.network {
		if one, err := f.dial(config, route.Name); err == nil {
			opened = append(opened, one)
		} else {
			unlisted = append(unlisted, route)
		}
	}
	return opened, unlisted, nil
}

func (f *bridgeFlags) dial(config client.Config, name string) (routeBridge, error) {
	config, err := config.On(name)
	if err != nil {
		return routeBridge{}, usageError(err)
	}
	route, _ := f.network.Route(name) // On has found it.
	contracts := admin.NewBridge(f.network, route,
		ethrpc.DialQuorum(route.Ashgrove.ChainID, config.Ashgrove.URLs...), ethrpc.DialQuorum(route.Brindle.ChainID, config.Brindle.URLs...))
	for side, nodes := range []client.NodeConfig{config.Ashgrove, config.Brindle} {
		contracts[side].Fresh = audit.Bounds{MaxAge: cmp.Or(f.maxHeadAge, nodes.MaxHeadAge.Duration), MinBlock: f.least[route.Name][side]}
	}
	return routeBridge{route, contracts}, nil
}

func (f *bridgeFlags) load(ctx context.Context) (config client.Config, err error) {
	if config, err = f.loadConfig(ctx); err == nil && len(f.minBlock) > 0 {
		f.least, err = leastBlocks(f.minBlock, f.network, f.route)
	}
	return config, err
}

// loadConfig reads the client's file, or makes its like from the flags. --brindle then lists the nodes of the route that --route names.
func (f *bridgeFlags) loadConfig(ctx context.Context) (config client.Config, err error) {
	byFlags := f.deployment+f.vault+f.minter != "" || len(f.ashgrove)+len(f.brindle) > 0
	if f.config == "" && !byFlags {
		f.config = os.Getenv(clientFileVariable)
	}
	if f.config != "" {
		if byFlags {
			return config, usageError(errors.New("--config says where the bridge and the nodes are: leave out the flags that do"))
		}
		file, err := client.LoadFile(f.config)
		f.key, f.network = keys.Config(file.Key), file.Network
		return file.Config, err
	}
	if err := errors.Join(ethrpc.CheckURLs("--ashgrove", f.ashgrove...), ethrpc.CheckURLs("--brindle", f.brindle...)); err != nil {
		return config, usageError(err)
	}
	if f.deployment != "" && f.vault == "" && f.minter == "" {
		f.network, err = configfile.LoadNetwork(f.deployment)
	} else {
		config.Deployment, err = f.discover(ctx)
		f.network = protocol.Network{protocol.OnlyRoute(config.Deployment)}
	}
	if err != nil {
		return config, err
	}
	route, err := f.network.Route(f.route)
	if err != nil {
		return config, usageError(err)
	}
	config.Network, config.Deployment, config.Ashgrove.URLs, config.Brindle.URLs = f.network, route.Deployment, f.ashgrove, f.brindle
	return config, nil
}

func (f *bridgeFlags) discover(ctx context.Context) (deployment protocol.Deployment, err error) {
	if f.deployment != "" || f.vault == "" || f.minter == "" {
		return deployment, usageError(errors.New("say where the bridge is: either --deployment, or both --vault and --minter"))
	}
	addresses, err := parseAddresses(f.vault, f.minter)
	if err != nil {
		return deployment, err
	}
	if deployment.Ashgrove, err = bridge.Discover(ctx, f.ashgrove, addresses[0]); err != nil {
		return deployment, fmt.Errorf("ashgrove: %w", err)
	}
	if deployment.Brindle, err = bridge.Discover(ctx, f.brindle, addresses[1]); err != nil {
		return deployment, fmt.Errorf("brindle: %w", err)
	}
	return deployment, deployment.Validate()
}

func parseAddresses(texts ...string) (addresses []common.Address, err error) {
	for _, text := range texts {
		address, err := protocol.ParseAddress(text)
		if err != nil {
			return nil, usageError(err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
