package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/internal/services/gateway/recovery"
)

func doubtsCommand() *cobra.Command {
	var file gatewayFile
	command := &cobra.Command{
		Use:   "doubts",
		Short: "List the payments that a deep reorg or a loss of data has left in doubt",
		Long: "It prints a CSV file with each such payment and what the ledgers show of it. Fill in the column `decision`, " +
			"and give the file to `trestle gateway settle`. Replicas may be running. See docs/runbooks/gateway-recovery.md.",
		Example: "  trestle gateway doubts > doubts.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return file.with(command, recovery.Config{}, func(routes []recovery.Config) error { return listDoubts(command, routes) })
		},
	}
	file.register(command, true)
	return command
}

func listDoubts(command *cobra.Command, routes []recovery.Config) error {
	out, count := sheet.NewWriter(command.OutOrStdout()), 0
	err := out.Write([]string{"id", "decision", "status", "direction", "speed", "sender", "recipient", "amount", "idempotency_key", "reference", "ledgers_show", "why", "route"})
	for _, route := range routes { // One whose ledger is down must not keep the others' off the list.
		failure := recovery.Doubts(command.Context(), route, func(d *recovery.Doubt) error {
			count++
			return out.Write([]string{
				d.ID, "", string(d.Status), string(d.Direction), string(d.Speed), d.Sender.Hex(), d.Recipient.Hex(), d.Amount.String(),
				sheet.Text(d.IdempotencyKey), sheet.Text(d.Reference), d.Evidence(), d.Reason.Message, d.Route,
			})
		})
		books, unread := route.Store.Books(command.Context())
		if unread == nil && !books.UncheckedUntil.IsZero() {
			fmt.Fprintf(command.ErrOrStderr(), "WARNING: a reorg went deeper than the retention. Payments of the route %s that ended before %s were pruned, and cannot be listed.\n",
				route.Client.Route.Name, books.UncheckedUntil.Format(time.RFC3339))
		}
		err = errors.Join(err, failure, unread)
	}
	if out.Flush(); err != nil || out.Error() != nil {
		return fmt.Errorf("the list is not whole: %w", errors.Join(err, out.Error()))
	}
	fmt.Fprintf(command.ErrOrStderr(), "Payments in doubt: %d.\n", count)
	return nil
}

func settleCommand() *cobra.Command {
	var file gatewayFile
	command := &cobra.Command{
		Use:   "settle (FILE | ID DECISION)",
		Short: "Say what became of payments that are in doubt",
		Long: "A decision is the status that the payment ends with, which is succeeded, refunded or voided, or else unpaid, which has it paid again. " +
			"The file is that of `trestle gateway doubts`, and a row without a decision stays in doubt. See docs/runbooks/gateway-recovery.md.",
		Example: "  trestle gateway settle doubts.csv\n  trestle gateway settle pay_ba59c2af429ac5667d1f002a0be29331 unpaid",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, args []string) (err error) {
			all := decisions{}
			if len(args) == 2 {
				err = all.add(args[0], args[1])
			} else {
				err = all.read(args[0])
			}
			if err == nil && len(all) == 0 {
				err = errors.New("no payment has a decision")
			}
			if err != nil {
				return usageError(err)
			}
			return file.with(command, recovery.Config{}, func(routes []recovery.Config) error { return recovery.Settle(command.Context(), all, routes...) })
		},
	}
	file.register(command, true)
	return command
}

// decisions are by the payments' IDs.
type decisions map[string]recovery.Decision

func (all decisions) add(id, text string) error {
	id, decision := strings.TrimSpace(id), recovery.Decision(strings.ToLower(strings.TrimSpace(text)))
	switch earlier, isRepeat := all[id]; {
	case decision == "":
	case !slices.Contains(recovery.Decisions, decision):
		return fmt.Errorf("the decision %q is not one of %v", text, recovery.Decisions)
	case isRepeat && earlier != decision:
		return fmt.Errorf("%s has two decisions, %s and %s", id, earlier, decision)
	default:
		all[id] = decision
	}
	return nil
}

func (all decisions) read(path string) error {
	text, err := fsutil.ReadText(path)
	if err != nil {
		return err
	}
	table, err := sheet.Open(text, "id", "decision")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for row, err := range table.Rows() {
		if err == nil && row.Number > table.Header.Number {
			err = all.add(row.Cell(table.Columns[0]), row.Cell(table.Columns[1]))
		}
		if err != nil {
			return fmt.Errorf("%s, row %d: %w", path, row.Number, err)
		}
	}
	return nil
}
