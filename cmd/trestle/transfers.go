package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/protocol"
)

// selectingFlags are passed on as the API's parameters of the same names.
var selectingFlags = []struct {
	name, usage string
	isAddress   bool
}{
	{"address", "sent or received by this `account`, or with it as the refund address", true},
	{"sender", "sent by this `account`", true},
	{"recipient", "sent to this `account`", true},
	{"ref", "with this `reference`; add --sender, since anyone can use any", false},
	{"direction", "in this `direction`: deposits or payouts", false},
	{"stage", "in one of these `stages`, such as refunded,owed", false},
}

type transfersFlags struct {
	api                   replicas
	route                 string
	period                periodFlags
	isLate, isCSV, isJSON bool
	limit                 int
}

func transfersCommand() *cobra.Command {
	var f transfersFlags
	command := &cobra.Command{
		Use:   "transfers",
		Short: "List or export transfers, newest first, from the bridge's API",
		Example: `  trestle transfers --late
  trestle transfers --sender $ME --day yesterday --csv > transfers.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query, err := f.query(command)
			if err != nil {
				return err
			}
			if f.isCSV {
				return f.export(command.Context(), query, command.OutOrStdout())
			}
			return f.list(command.Context(), query, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	f.api.register(flags)
	registerRoute(flags, &f.route)
	f.period.register(flags)
	for _, flag := range selectingFlags {
		flags.String(flag.name, "", flag.usage)
	}
	flags.BoolVar(&f.isLate, "late", false, "final for over 30 s, and not delivered")
	flags.IntVar(&f.limit, "limit", 25, "the most transfers to list")
	flags.BoolVar(&f.isJSON, "json", false, "print a line of JSON for each transfer")
	flags.BoolVar(&f.isCSV, "csv", false, "print all of them, as CSV")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.MarkFlagsMutuallyExclusive("csv", "limit")
	return command
}

func (f *transfersFlags) query(command *cobra.Command) (url.Values, error) {
	if err := refuseEmptyFlags(command); err != nil {
		return nil, err
	}
	query := url.Values{}
	for _, selecting := range selectingFlags {
		flag := command.Flag(selecting.name)
		switch value := flag.Value.String(); {
		case !flag.Changed:
		case selecting.isAddress:
			addresses, err := parseAddresses(value)
			if err != nil {
				return nil, err
			}
			query.Set(flag.Name, addresses[0].Hex())
		default:
			query.Set(flag.Name, value)
		}
	}
	if f.isLate {
		query.Set("late", "true")
	}
	if f.limit < 1 {
		return nil, usageError(errors.New("--limit must be at least 1; --csv gives all"))
	}
	return query, f.period.addTo(query)
}

// onRoute returns the API's path for a route. No name means the first.
func onRoute(name, path string) string {
	if name == "" {
		return path
	}
	return protocol.Route{Name: url.PathEscape(name)}.Prefix() + path
}

func (f *transfersFlags) export(ctx context.Context, query url.Values, out io.Writer) error {
	return f.api.get(ctx, onRoute(f.route, "/v1/transfers.csv"), query, exportSilence, func(body io.Reader) error {
		if _, err := io.Copy(out, body); err != nil {
			return fmt.Errorf("the export is incomplete, so run it again: %w", err)
		}
		return nil
	})
}

func (f *transfersFlags) list(ctx context.Context, query url.Values, out, remarks io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	var page api.TransferPage
	listed := 0
	for more := true; more; more = page.Next != "" && listed < f.limit {
		page = api.TransferPage{}
		query.Set("limit", strconv.Itoa(min(f.limit-listed, 100)))
		if err := f.api.getJSON(ctx, onRoute(f.route, "/v1/transfers"), query, &page); err != nil {
			return err
		}
		query.Set("cursor", page.Next)
		for _, t := range page.Transfers {
			if listed++; !f.isJSON {
				printTransferRow(table, t, listed == 1)
			} else if err := json.NewEncoder(out).Encode(api.OneTransfer{Transfer: t, AsOf: page.AsOf}); err != nil {
				return err
			}
		}
	}
	err := table.Flush()
	fmt.Fprintf(remarks, "%d listed, as of %s.\n", listed, page.AsOf.Time.Format(time.RFC3339))
	if page.Next != "" {
		fmt.Fprintln(remarks, "There may be more: raise --limit, or use --csv.")
	}
	if !page.PrunedBefore.IsZero() {
		fmt.Fprintf(remarks, "The replica no longer has the transfers that ended before %s.\n", page.PrunedBefore.Format(time.RFC3339))
	}
	return err
}

func printTransferRow(table io.Writer, t api.Transfer, isFirst bool) {
	if isFirst {
		fmt.Fprintln(table, "SENT\tID\tSENDER\tRECIPIENT\tAMOUNT\tSTAGE")
	}
	sent, id, stage := "-", t.Source.Hash.Hex(), string(t.Stage)
	if t.ID != "" {
		sent, id = t.Source.Time.Format(time.RFC3339), t.ID
	}
	if t.Reason != "" {
		stage += ", waits for " + string(t.Reason)
	}
	if t.Fill != nil {
		stage += ", filled with " + t.Fill.Received.String()
	}
	if t.Onward != nil {
		stage += ", onward to " + cmp.Or(t.To, fmt.Sprint("chain ", t.Onward.ChainID))
	}
	if t.IsLate {
		stage += ", late"
	}
	if t.IsVersion1 {
		stage += ", over version 1"
	}
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", sent, id, t.Sender, t.Recipient, t.Amount, stage)
}
