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
)

var initRoles = []string{"plan", "signer", "coordinator", "monitor", "api", "gateway", "filler", "client"}

//go:embed init.tmpl
var initTemplates string

// initFacts is what each role's template gets.
type initFacts struct {
	Deployment string
	// Chains are the home ledger and the destinations that the file serves.
	Chains []chainFacts
	// OwnKeys are the routes that cannot use [key], if the role needs a key for each route.
	OwnKeys []string
	// HasOnward is set if the network has several routes.
	HasOnward bool
	Feeds     []string
	// HasOneDisk gives a gateway SQLite.
	HasOneDisk bool
}

// UsesKey reports whether any route is left to use [key].
func (f initFacts) UsesKey() bool { return len(f.OwnKeys) < len(f.Chains)-1 }

func initCommand() *cobra.Command {
	var path string
	var ledgers initLedgers
	var facts initFacts
	command := &cobra.Command{
		Use:   "init " + strings.Join(initRoles, "|"),
		Short: "Write a role's configuration file, with comments, for a network or for any two chains",
		Long: "Give the network file, or name each chain by a node's URL, by its chain ID, or as one of " + presetNames() + ". It never replaces a file.\n" +
			"Fill in what is in CAPITALS, make the keys with `trestle keys new`, and check a service's file with `trestle doctor`.",
		Example: "  trestle init signer --ashgrove ws://127.0.0.1:8546 --brindle ws://127.0.0.1:9546\n" +
			"  trestle init monitor --deployment network.toml --node ethereum=ws://127.0.0.1:8546 --node cedar=ws://127.0.0.1:9546\n" +
			"  trestle init plan --ashgrove ethereum --brindle 8453",
		ValidArgs: initRoles,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, args []string) error {
			if facts.HasOneDisk && args[0] != "gateway" {
				return usageError(errors.New("--one-disk is for a gateway"))
			}
			if ledgers.deployment != "" && args[0] == "plan" {
				return usageError(errors.New("a plan is for one new route: name its two chains with --ashgrove and --brindle"))
			}
			file := cmp.Or(path, args[0]+".toml")
			if err := ledgers.describe(command.Context(), file, &facts); err != nil {
				return err
			}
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
	ledgers.register(command.Flags())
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
		"list":  func(items ...any) []any { return items },
		// Compose would take a lone dollar sign for the start of a variable.
		"literal": func(text string) string { return strconv.Quote(strings.ReplaceAll(text, "$", "$$")) },
	}
	var text bytes.Buffer
	if err := template.Must(template.New("").Funcs(functions).Parse(initTemplates)).ExecuteTemplate(&text, name, facts); err != nil {
		return err
	}
	return fsutil.WriteNew(file, text.Bytes(), 0o600)
}
