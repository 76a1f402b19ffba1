package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/protocol"
)

// initLedgers are the flags that tell `trestle init` which ledgers a file is for.
type initLedgers struct {
	pair          [2]string
	deployment    string
	routes, nodes []string
}

func (l *initLedgers) register(flags *pflag.FlagSet) {
	flags.StringVar(&l.pair[protocol.Ashgrove], "ashgrove", "", "the `chain` where dollars are locked")
	flags.StringVar(&l.pair[protocol.Brindle], "brindle", "", "the `chain` where backed tokens are minted")
	flags.StringVar(&l.deployment, "deployment", "", "the public network `file`, in place of --ashgrove and --brindle")
	flags.StringSliceVar(&l.routes, "route", nil, "the `names` of the network's routes to serve (default all)")
	flags.StringArrayVar(&l.nodes, "node", nil, "a node of one of the network's ledgers, as `NAME=URL`; repeat it for each ledger")
}

// describe fills in the ledgers of a file that is about to be written.
func (l *initLedgers) describe(ctx context.Context, file string, facts *initFacts) (err error) {
	switch {
	case l.deployment == "" && len(l.routes)+len(l.nodes) > 0:
		return usageError(errors.New("--route and --node go with --deployment, which names the network file"))
	case l.deployment == "":
		facts.Deployment = "deployment.toml"
		facts.Chains, err = l.twoChains(ctx)
		return err
	case l.pair != [2]string{}:
		return usageError(errors.New("the network file names the chains: give their nodes as --node NAME=URL"))
	}
	network, err := configfile.LoadNetwork(l.deployment)
	if err != nil {
		return err
	}
	facts.HasOnward = len(network) > 1
	served, err := l.served(network)
	if err != nil {
		return usageError(err)
	}
	facts.Chains = []chainFacts{chainOf(served[0], protocol.Ashgrove)}
	for _, route := range served {
		if facts.Chains = append(facts.Chains, chainOf(route, protocol.Brindle)); !route.IsFirst && len(served) > 1 {
			facts.OwnKeys = append(facts.OwnKeys, route.Name)
		}
	}
	if facts.Deployment, err = seenFrom(file, l.deployment); err != nil {
		return err
	}
	return l.addNodes(facts.Chains)
}

func (l *initLedgers) twoChains(ctx context.Context) (chains []chainFacts, _ error) {
	for _, side := range protocol.Sides {
		chain, err := findChain(ctx, "--"+side.String(), strings.TrimSpace(l.pair[side]))
		if err != nil {
			return nil, err
		}
		chain.Side, chain.Table, chain.Ledger = side, side.String(), side.String()
		chains = append(chains, chain)
	}
	if chains[0].ChainID == chains[1].ChainID {
		return nil, usageError(fmt.Errorf("--ashgrove and --brindle are both chain %d", chains[0].ChainID))
	}
	return chains, nil
}

// served returns the chosen routes in the network's order.
func (l *initLedgers) served(network protocol.Network) (protocol.Network, error) {
	var chosen []string
	for _, name := range l.routes {
		route, err := network.Route(strings.TrimSpace(name))
		if err != nil {
			return nil, err
		}
		chosen = append(chosen, route.Name)
	}
	return slices.DeleteFunc(network, func(r protocol.Route) bool { return chosen != nil && !slices.Contains(chosen, r.Name) }), nil
}

func chainOf(route protocol.Route, side protocol.Side) chainFacts {
	chain := chainByID(route.End(side).ChainID)
	chain.Side, chain.Table, chain.Ledger = side, [...]string{side.String(), "route." + route.Name}[side], route.Ledger(side)
	chain.Name = cmp.Or(chain.Name, chain.Ledger)
	return chain
}

// addNodes asks no node, so that a ledger that is down keeps no file from being written. Its messages leave out what may be a URL's API key.
func (l *initLedgers) addNodes(chains []chainFacts) error {
	var names []string
	for _, chain := range chains {
		names = append(names, chain.Ledger)
	}
	for _, node := range l.nodes {
		name, url, _ := strings.Cut(node, "=")
		i := slices.Index(names, strings.ToLower(strings.TrimSpace(name)))
		if url = strings.TrimSpace(url); i < 0 || ethrpc.CheckURLs("--node", url) != nil {
			return usageError(fmt.Errorf("write each --node as NAME=URL, with an http or ws URL and one of the names %s", strings.Join(names, ", ")))
		}
		chains[i].URLs = append(chains[i].URLs, url)
	}
	return nil
}

// seenFrom returns a path as a configuration file must name it.
func seenFrom(file, path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	folder, folderErr := filepath.Abs(filepath.Dir(file))
	path, err := filepath.Abs(path)
	if err := cmp.Or(folderErr, err); err != nil {
		return "", err
	}
	return filepath.Rel(folder, path)
}
