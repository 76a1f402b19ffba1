package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// chainFacts is what `trestle init` knows of a chain. Its durations are written as the files take them.
type chainFacts struct {
	Side protocol.Side
	// Table is the chain's key in the file, and Ledger is its name in the network.
	Table, Ledger  string
	ChainID        uint64
	URLs           []string // empty unless a node was named
	Name, Explorer string   // empty unless it has a preset
	USDC           string
	// WaitsForTag says that the finalized tag, and no count of blocks, makes a block final.
	WaitsForTag                   bool
	MinBlockTime, MinFinalityTime string
	Skew, MaxHeadAge              string
}

// Blank stands for the URL of the chain's node, until the operator fills it in.
func (c chainFacts) Blank() string {
	return strings.ToUpper(strings.ReplaceAll(c.Ledger, "-", "_")) + "_NODE_URL"
}

var presets = map[string]chainFacts{
	"ethereum": {
		Name: "Ethereum", Explorer: "https://etherscan.io", ChainID: 1, USDC: "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48",
		MinBlockTime: "12s", Skew: "1s", MaxHeadAge: "2m",
	},
	"op": {
		Name: "OP Mainnet", Explorer: "https://optimistic.etherscan.io", ChainID: 10, USDC: "0x0b2C639c533813f4Aa9D7837CAf62653d097Ff85",
		WaitsForTag: true, MinBlockTime: "1s", MinFinalityTime: "12m", Skew: "3s", MaxHeadAge: "1m",
	},
	"arbitrum": {
		Name: "Arbitrum One", Explorer: "https://arbiscan.io", ChainID: 42161, USDC: "0xaf88d065e77c8cC2239327C5EDb3A432268e5831",
		WaitsForTag: true, MinBlockTime: "0s", MinFinalityTime: "12m", Skew: "2s", MaxHeadAge: "1m",
	},
}

func presetNames() string { return strings.Join(slices.Sorted(maps.Keys(presets)), ", ") }

// findChain takes a preset's name, a chain ID or a node's URL.
func findChain(ctx context.Context, flag, given string) (chainFacts, error) {
	if chain, isPreset := presets[strings.ToLower(given)]; isPreset {
		return chain, nil
	}
	if id, err := strconv.ParseUint(given, 10, 63); err == nil && id > 0 {
		return chainByID(id), nil
	}
	if ethrpc.CheckURLs(flag, given) != nil { // The message leaves the text out, because a URL may hold an API key.
		return chainFacts{}, usageError(fmt.Errorf("%s must be a node's http or ws URL, a decimal chain ID, or one of %s", flag, presetNames()))
	}
	id, err := askChainID(ctx, given)
	if err != nil {
		return chainFacts{}, fmt.Errorf("%s: %w; without a node, give the chain's ID", flag, err)
	}
	chain := chainByID(uint64(id))
	chain.URLs = []string{given}
	return chain, nil
}

// chainByID gives an unknown chain no least block time or finality time. Past blocks cannot prove either, and with too high a
// guess a monitor would pause an honest bridge.
func chainByID(id uint64) chainFacts {
	for _, chain := range presets {
		if chain.ChainID == id {
			return chain
		}
	}
	return chainFacts{ChainID: id, MinBlockTime: "0s", Skew: "5s", MaxHeadAge: "2m"}
}

// askChainID is all that is asked of a node.
// SECURITY: a node can call any block finalized, and a plan's finality_tag can never be changed. So the deployer chooses that.
func askChainID(ctx context.Context, url string) (hexutil.Uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	node := ethrpc.Dial(ethrpc.AnyChain, url)
	defer node.Close()
	return ethrpc.Request[hexutil.Uint64](ctx, node, "eth_chainId")
}
