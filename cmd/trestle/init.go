package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

var initRoles = []string{"plan", "signer", "coordinator", "monitor", "api", "gateway", "client"}

//go:embed init.tmpl
var initTemplates string

func initCommand() *cobra.Command {
	var path string
	var chosen [2]string
	var facts struct {
		Chains [2]chainFacts
		Feeds  []string
		// HasOneDisk gives a gateway SQLite.
		HasOneDisk bool
	}
	command := &cobra.Command{
		Use:   "init " + strings.Join(initRoles, "|"),
		Short: "Write a role's configuration file, with comments, for any two chains",
		Long: "Name each chain by a node's URL, by its chain ID, or as one of " + presetNames() + ". It never replaces a file.\n" +
			"Fill in what is in CAPITALS, make the key with `trestle keys new`, and check a service's file with `trestle doctor`.",
		Example: "  trestle init signer --ashgrove ws://127.0.0.1:8546 --brindle ws://127.0.0.1:9546\n" +
			"  trestle init plan --ashgrove ethereum --brindle 8453",
		ValidArgs: initRoles,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, args []string) error {
			if facts.HasOneDisk && args[0] != "gateway" {
				return usageError(errors.New("--one-disk is for a gateway"))
			}
			for _, side := range protocol.Sides {
				chain, err := findChain(command.Context(), "--"+side.String(), strings.TrimSpace(chosen[side]))
				if err != nil {
					return err
				}
				chain.Side = side
				facts.Chains[side] = chain
			}
			if id := facts.Chains[protocol.Ashgrove].ChainID; id == facts.Chains[protocol.Brindle].ChainID {
				return usageError(fmt.Errorf("--ashgrove and --brindle are both chain %d", id))
			}
			file := cmp.Or(path, args[0]+".toml")
			if err := writeTemplate(file, args[0], facts); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Read it, and fill in whatever is in CAPITALS.\n", file)
			if args[0] == "gateway" && !facts.HasOneDisk {
				return writeCluster(command.OutOrStdout(), file)
			}
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "", "the `file` to write (default ROLE.toml)")
	command.Flags().StringVar(&chosen[protocol.Ashgrove], "ashgrove", "", "the `chain` where dollars are locked")
	command.Flags().StringVar(&chosen[protocol.Brindle], "brindle", "", "the `chain` where they are minted")
	command.Flags().StringSliceVar(&facts.Feeds, "feeds", nil, "the `URLs` of the signers' feeds, with commas, for a role that reads them")
	command.Flags().BoolVar(&facts.HasOneDisk, "one-disk", false, "keep a gateway's payments in SQLite, where a restore loses the last ones, and not in replicated PostgreSQL")
	command.AddCommand(composeCommand())
	return command
}

// writeCluster writes the settings of a gateway's database beside the gateway's own file.
func writeCluster(out io.Writer, gatewayFile string) error {
	file := strings.TrimSuffix(gatewayFile, filepath.Ext(gatewayFile)) + ".patroni.yml"
	if err := writeTemplate(file, "patroni", nil); err != nil {
		return err
	}
	fmt.Fprintf(out, "Wrote %s, for the three servers of its database: see docs/runbooks/gateway-database.md.\n"+
		"A managed PostgreSQL that replicates synchronously needs no such file. To try a gateway without a server, use --one-disk.\n", file)
	return nil
}

// writeTemplate makes a new file. It is private, because a node's URL may hold an API key.
func writeTemplate(file, name string, facts any) error {
	functions := template.FuncMap{
		"quote": strconv.Quote,
		"trim":  strings.TrimSpace,
		// Compose would take a lone dollar sign for the start of a variable.
		"literal": func(text string) string { return strconv.Quote(strings.ReplaceAll(text, "$", "$$")) },
	}
	var text bytes.Buffer
	if err := template.Must(template.New("").Funcs(functions).Parse(initTemplates)).ExecuteTemplate(&text, name, facts); err != nil {
		return err
	}
	return fsutil.WriteNew(file, text.Bytes(), 0o600)
}
