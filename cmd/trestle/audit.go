package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
)

func auditCommand() *cobra.Command {
	var (
		where             bridgeFlags
		ashgrove, brindle blockRange
		asJSON, full      bool
		replay            audit.Replay
	)
	command := &cobra.Command{
		Use:   "audit",
		Short: "Verify from the ledgers alone that every transfer is accounted for and every token backed",
		Long: "Verify P1 to P3 from the two ledgers alone. No key and no bridge service is needed.\n" +
			"It exits 0 only if the bridge is sound, and otherwise names each bad transfer.\n" +
			"It works from the present state and a few lookups, at any age. --full also replays every log since the deployment.",
		Example: "  trestle audit --deployment deployment.toml --ashgrove http://a:8545 --brindle http://b:8545",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if (ashgrove.to == nil) != (brindle.to == nil) {
				return errors.New("name the last block of both ledgers or of neither: only blocks of about the same time can be compared")
			}
			if ashgrove.to != nil && (*ashgrove.to < where.minBlock[protocol.Ashgrove] || *brindle.to < where.minBlock[protocol.Brindle]) {
				return usageError(fmt.Errorf("a range ends before --min-block %s", where.minBlock))
			}
			if replay.File != "" && !full {
				return usageError(errors.New("--progress-file goes with --full"))
			}
			bridge, err := where.open(command.Context())
			if err != nil {
				return err
			}
			read, readNewest := audit.Read, audit.ReadNewest
			if full {
				read, readNewest, replay.OnProgress = replay.Read, replay.ReadNewest, progressBar(command.ErrOrStderr())
			}
			var snapshot *audit.Snapshot
			if ashgrove.to == nil {
				snapshot, err = readNewest(command.Context(), bridge.ForAudit(), bridge.Freshness())
			} else {
				snapshot, err = read(command.Context(), bridge.ForAudit(), audit.Heights{ashgrove.to, brindle.to})
			}
			if err == nil {
				err = snapshot.ConfirmFaults(command.Context(), bridge.Freshness())
			}
			if err != nil {
				return fmt.Errorf("no verdict: %w", err)
			}
			report := audit.Judge(snapshot, ashgrove.from, brindle.from)
			if asJSON {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(report)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			if err == nil && !report.Sound {
				err = fmt.Errorf("the bridge is unsound: %d faults", len(report.Faults))
			} else if err == nil && report.Waiting {
				err = errors.New("no verdict on the backing: version 1 has yet to hand over")
			}
			return err
		},
	}
	where.register(command.Flags())
	command.Flags().Var(&ashgrove, "ashgrove-blocks", "the blocks to audit; either end may be left out (default: all)")
	command.Flags().Var(&brindle, "brindle-blocks", "the same for the Minter's chain")
	command.Flags().BoolVar(&full, "full", false, "also replay every log since the deployment")
	command.Flags().StringVar(&replay.File, "progress-file", "", "keep the progress of --full in this file, and go on from it")
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return command
}

// progressBar draws each ledger's replay. It draws once for each percent, so that a log file stays short.
func progressBar(to io.Writer) func(side protocol.Side, done, total uint64) {
	const width = 40
	drawn := [2]int{-1, -1}
	return func(side protocol.Side, done, total uint64) {
		percent := int(100 * done / total)
		if percent == drawn[side] {
			return
		}
		drawn[side] = percent
		fmt.Fprintf(to, "\r%-8s [%-*s] %3d%% of %d blocks", side, width, strings.Repeat("=", percent*width/100), percent, total)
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
