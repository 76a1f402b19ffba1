package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// auditFlags say what to audit, and how.
type auditFlags struct {
	where             bridgeFlags
	ashgrove, brindle blockRange
	asJSON, full      bool
	progressFile      string
}

func auditCommand() *cobra.Command {
	var f auditFlags
	command := &cobra.Command{
		Use:   "audit",
		Short: "Verify from the ledgers alone that every transfer is accounted for and every token backed",
		Long: "It checks every route, or the one that --route names, and needs no key and no bridge service.\n" +
			"It exits 0 only if all of them are sound, and otherwise names each bad transfer.\n" +
			"It works from the present state and a few lookups, at any age. --full also replays every log since the deployment.",
		Example: "  trestle audit --config client.toml\n" +
			"  trestle audit --deployment deployment.toml --ashgrove http://a:8545 --brindle http://b:8545",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.check(); err != nil {
				return err
			}
			routes, unlisted, err := f.where.openAll(command.Context())
			switch {
			case err != nil:
				return err
			case len(routes) > 0 && f.endsBefore(f.where.least[routes[0].Name]):
				return usageError(fmt.Errorf("a range ends before --min-block %s", f.where.minBlock))
			case len(routes) == 1 && len(unlisted) == 0:
				return f.auditOne(command, routes[0])
			case f.brindle != blockRange{}:
				return usageError(errors.New("a destination's block numbers mean nothing on the others: name it with --route"))
			}
			return f.auditAll(command, routes)
		},
	}
	f.where.register(command.Flags())
	command.Flags().Lookup("route").Usage = "the `name` of the one route to audit (default all)"
	command.Flags().Var(&f.ashgrove, "ashgrove-blocks", "the blocks to audit; either end may be left out (default: all)")
	command.Flags().Var(&f.brindle, "brindle-blocks", "the Minter's chain's blocks to audit, as for --ashgrove-blocks")
	command.Flags().BoolVar(&f.full, "full", false, "also replay every log since the deployment")
	command.Flags().StringVar(&f.progressFile, "progress-file", "", "keep the progress of --full in this file, and go on from it; each further route's is in FILE.NAME")
	command.Flags().BoolVar(&f.asJSON, "json", false, "print the report as JSON")
	return command
}

func (f *auditFlags) endsBefore(least transfer.MinBlock) bool {
	return f.ashgrove.to != nil && (*f.ashgrove.to < least[protocol.Ashgrove] || *f.brindle.to < least[protocol.Brindle])
}

func (f *auditFlags) check() error {
	switch {
	case (f.ashgrove.to == nil) != (f.brindle.to == nil):
		return errors.New("name the last block of both ledgers or of neither: only blocks of about the same time can be compared")
	case f.progressFile != "" && !f.full:
		return usageError(errors.New("--progress-file goes with --full"))
	}
	return nil
}

func (f *auditFlags) auditOne(command *cobra.Command, route routeBridge) error {
	result := f.audit(command.Context(), route, command.ErrOrStderr())
	if result.Report != nil {
		if err := f.print(command.OutOrStdout(), result.Report); err != nil {
			return err
		}
	}
	if result.Verdict != audit.Sound {
		return errors.New(result.Reason)
	}
	return nil
}

// auditAll audits the routes side by side, and prints each as it ends, so that a slow one hides no other.
func (f *auditFlags) auditAll(command *cobra.Command, routes []routeBridge) error {
	network := f.where.network
	done := make(chan audit.RouteReport, len(network))
	for _, route := range network {
		if i := slices.IndexFunc(routes, func(r routeBridge) bool { return r.Name == route.Name }); i >= 0 {
			go func() { done <- f.audit(command.Context(), routes[i], command.ErrOrStderr()) }()
		} else {
			done <- audit.Conclude(route, nil, fmt.Errorf("no node is listed: give --config a file with a table [route.%s]", route.Name))
		}
	}
	results := make([]audit.RouteReport, len(network))
	for range network {
		result := <-done
		if results[slices.Index(network.Names(), result.Route)] = result; !f.asJSON {
			fmt.Fprintln(command.OutOrStdout(), result)
		}
	}
	report := audit.Combine(results)
	return cmp.Or(f.print(command.OutOrStdout(), report), report.Err())
}

func (f *auditFlags) audit(ctx context.Context, route routeBridge, progress io.Writer) audit.RouteReport {
	read, readNewest := audit.Read, audit.ReadNewest
	if f.full {
		replay := audit.Replay{File: f.progressFile, OnProgress: progressBar(progress, route.Route)}
		if replay.File != "" && !route.IsFirst {
			replay.File += "." + route.Name
		}
		read, readNewest = replay.Read, replay.ReadNewest
	}
	var snapshot *audit.Snapshot
	var err error
	if contracts := route.contracts.ForAudit(); f.ashgrove.to == nil {
		snapshot, err = readNewest(ctx, contracts, route.contracts.Freshness())
	} else {
		snapshot, err = read(ctx, contracts, audit.Heights{f.ashgrove.to, f.brindle.to})
	}
	if err == nil {
		err = snapshot.ConfirmFaults(ctx, route.contracts.Freshness())
	}
	if err != nil {
		return audit.Conclude(route.Route, nil, err)
	}
	return audit.Conclude(route.Route, audit.Judge(snapshot, f.ashgrove.from, f.brindle.from), nil)
}

func (f *auditFlags) print(out io.Writer, report fmt.Stringer) error {
	if f.asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	_, err := fmt.Fprint(out, report)
	return err
}

// progressBar draws each ledger's replay. It draws once for each percent, so that a log file stays short.
func progressBar(to io.Writer, route protocol.Route) func(side protocol.Side, done, total uint64) {
	const width = 40
	drawn := [2]int{-1, -1}
	return func(side protocol.Side, done, total uint64) {
		percent := int(100 * done / total)
		if percent == drawn[side] {
			return
		}
		drawn[side] = percent
		fmt.Fprintf(to, "\r%-8s [%-*s] %3d%% of %d blocks (route %s)", route.Ledger(side), width, strings.Repeat("=", percent*width/100), percent, total, route.Name)
		if done == total {
			fmt.Fprintln(to)
		}
	}
}

// blockRange is a flag's value: FROM:TO, inclusive.
type blockRange struct {
	from uint64
	to   *uint64
}

func (r *blockRange) Type() string   { return "FROM:TO" }
func (r *blockRange) String() string { return "" }

func (r *blockRange) Set(text string) (err error) {
	from, to, valid := strings.Cut(text, ":")
	if from != "" {
		r.from, err = strconv.ParseUint(from, 10, 64)
	}
	if to != "" && err == nil {
		r.to = new(uint64)
		*r.to, err = strconv.ParseUint(to, 10, 64)
	}
	if !valid || err != nil || r.to != nil && *r.to < r.from {
		return errors.New("write it as 100:200, 100: or :200")
	}
	return nil
}
