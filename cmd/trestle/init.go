package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/template"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// preset is what is known of a chain. Its durations are written as the files take them.
type preset struct {
	Side             protocol.Side
	Name, Explorer   string
	ChainID          uint64
	USDC             string
	IsRollup         bool // Its sequencer can replace any number of blocks, so only the finalized tag makes one final.
	MinBlockTime     string
	Skew, MaxHeadAge string
}

var presets = map[string]preset{
	"ethereum": {
		Name: "Ethereum", Explorer: "https://etherscan.io", ChainID: 1, USDC: "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48",
		MinBlockTime: "12s", Skew: "1s", MaxHeadAge: "2m",
	},
	"op": {
		Name: "OP Mainnet", Explorer: "https://optimistic.etherscan.io", ChainID: 10, USDC: "0x0b2C639c533813f4Aa9D7837CAf62653d097Ff85",
		IsRollup: true, MinBlockTime: "1s", Skew: "3s", MaxHeadAge: "1m",
	},
	"arbitrum": {
		Name: "Arbitrum One", Explorer: "https://arbiscan.io", ChainID: 42161, USDC: "0xaf88d065e77c8cC2239327C5EDb3A432268e5831",
		IsRollup: true, MinBlockTime: "0s", Skew: "2s", MaxHeadAge: "1m",
	},
}

var initRoles = []string{"plan", "signer", "coordinator", "monitor", "api", "gateway", "client"}

//go:embed init.tmpl
var initTemplates string

func initCommand() *cobra.Command {
	var path string
	var chosen [2]string
	names := strings.Join(slices.Sorted(maps.Keys(presets)), ", ")
	command := &cobra.Command{
		Use:   "init " + strings.Join(initRoles, "|"),
		Short: "Write a role's configuration file, with comments, for two kinds of chain",
		Long: "The presets are " + names + ". It never replaces a file.\n" +
			"Fill in what is in CAPITALS, make the key with `trestle keys new`, and check a service's file with `trestle doctor`.",
		Example:   "  trestle init signer --ashgrove ethereum --brindle op",
		ValidArgs: initRoles,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, args []string) error {
			role, chains := args[0], [2]preset{}
			for _, side := range protocol.Sides {
				chain, found := presets[chosen[side]]
				if !found {
					return usageError(fmt.Errorf("--%s must be one of %s", side, names))
				}
				chain.Side = side
				chains[side] = chain
			}
			var text bytes.Buffer
			if err := template.Must(template.New("").Parse(initTemplates)).ExecuteTemplate(&text, role, chains); err != nil {
				return err
			}
			file := cmp.Or(path, role+".toml")
			// The file is private, because a node's URL may hold an API key.
			if err := fsutil.WriteNew(file, text.Bytes(), 0o600); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Fill in what is in CAPITALS, and read the rest.\n", file)
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "", "the `file` to write (default ROLE.toml)")
	command.Flags().StringVar(&chosen[protocol.Ashgrove], "ashgrove", "", "the `preset` of the chain where dollars are locked")
	command.Flags().StringVar(&chosen[protocol.Brindle], "brindle", "", "the `preset` of the chain where they are minted")
	return command
}
