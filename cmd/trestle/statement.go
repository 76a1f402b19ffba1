package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const statementTries = 10

var errMismatch = errors.New("the statement and the tokens' events disagree")

// checkedStatement has the tokens' own word too, if --check asked for it.
type checkedStatement struct {
	transfer.Statement
	Check map[string]books.Evidence `json:"check,omitempty"` // by ledger
}

type statementFlags struct {
	api                      replicas
	period                   periodFlags
	nodes                    bridgeFlags
	gateway                  gatewayFlags
	checks, isJSON, hasLines bool
}

func statementCommand() *cobra.Command {
	var f statementFlags
	command := &cobra.Command{
		Use:   "statement {ADDRESS | --gateway URL}",
		Short: "Show what an account sent and received in a period, with its balances",
		Long: `Shows what an account sent and received in a period, which is today unless flags say otherwise. The figures come from the bridge's API.
With --check they are compared with both tokens' Transfer events, read from your own nodes. That also gives the balances
that only an archive node has, and sums what moved outside the bridge.
With --gateway it shows that gateway's statement of its treasury, which has the gas and the float too.`,
		Example: "  trestle statement $ME --day yesterday --zone Africa/Nairobi --check",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error { return refuseEmptyFlags(command) },
		RunE:    f.run,
	}
	flags := command.Flags()
	f.api.register(flags)
	f.period.register(flags)
	f.nodes.register(flags)
	flags.BoolVar(&f.checks, "check", false, "compare it with the tokens' events, and fail if they disagree")
	flags.BoolVar(&f.isJSON, "json", false, "print JSON")
	f.gateway.register(command, "ask")
	flags.BoolVar(&f.hasLines, "lines", false, "with --gateway, print each payment and transaction, as CSV unless --json is given")
	command.MarkFlagsMutuallyExclusive("gateway", "check")
	return command
}

func (f *statementFlags) run(command *cobra.Command, args []string) error {
	if f.period.day+f.period.from+f.period.to == "" {
		f.period.day = "today"
	} else if f.period.day == "" && (f.period.from == "" || f.period.to == "") {
		return usageError(errors.New("a statement needs both --from and --to, or --day"))
	}
	switch hasGateway := len(f.gateway.urls) > 0; {
	case hasGateway == (len(args) > 0):
		return usageError(errors.New("give either an ADDRESS or --gateway"))
	case hasGateway:
		return f.runForGateway(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	case f.hasLines || f.gateway.apiKeyFile != "":
		return usageError(errors.New("--lines and --api-key-file need --gateway; `trestle transfers` lists an account's transfers"))
	}
	return f.runForAccount(command, args[0])
}

func (f *statementFlags) runForAccount(command *cobra.Command, account string) error {
	query, err := f.query(account)
	if err != nil {
		return err
	}
	var statement checkedStatement
	if statement.Statement, err = f.fetch(command.Context(), query); err != nil {
		return err
	}
	if f.checks {
		if statement.Check, err = f.check(command.Context(), &statement.Statement); err != nil {
			return err
		}
	}
	if f.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(statement)
	} else {
		err = statement.print(command.OutOrStdout())
	}
	for _, evidence := range statement.Check {
		if len(evidence.Mismatches) > 0 {
			return errors.Join(err, errMismatch)
		}
	}
	return err
}

// fetch asks again while the replica leaves out a balance only because it has been asked too often. --check works those out itself.
func (f *statementFlags) fetch(ctx context.Context, query url.Values) (transfer.Statement, error) {
	for try := 1; ; try++ {
		var s transfer.Statement
		err := f.api.getJSON(ctx, onRoute(f.nodes.route, "/v1/statement"), query, &s)
		missing := []string{s.Ashgrove.Opening.Missing, s.Ashgrove.Closing.Missing, s.Brindle.Opening.Missing, s.Brindle.Closing.Missing}
		if err != nil || f.checks || try == statementTries || !slices.Contains(missing, transfer.NodeRateSpent) || !service.Sleep(ctx, time.Second) {
			return s, err
		}
	}
}

func (f *statementFlags) query(account string) (url.Values, error) {
	addresses, err := parseAddresses(account)
	if err != nil {
		return nil, err
	}
	query := url.Values{"address": {addresses[0].Hex()}}
	if least := f.nodes.minBlock.String(); least != "" {
		query.Set("min_block", least)
	}
	return query, f.period.addTo(query)
}

func (f *statementFlags) check(ctx context.Context, statement *transfer.Statement) (map[string]books.Evidence, error) {
	contracts, err := f.nodes.open(ctx)
	if err != nil {
		return nil, fmt.Errorf("--check needs the ledgers' nodes: %w", err)
	}
	var evidence [2]books.Evidence
	group, ctx := errgroup.WithContext(ctx)
	for _, side := range protocol.Sides {
		group.Go(func() (err error) {
			end, nodes, tip, name := contracts[side].End, contracts[side].Nodes, statement.AsOf.Block(side), contracts[side].Route.Ledger(side)
			defer nodes.Close()
			header, err := nodes.HeaderByHash(ctx, tip.Hash)
			if err != nil {
				return fmt.Errorf("your nodes of %s do not show the API's block %d; run it again: %w", name, tip.Number, err)
			}
			if evidence[side], err = books.Check(ctx, bridge.Bridge{RPC: nodes.Linked(header), End: end}, side, statement); err != nil {
				return fmt.Errorf("%s could not be checked, so run it again: %w", name, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return map[string]books.Evidence{protocol.Ashgrove.String(): evidence[protocol.Ashgrove], protocol.Brindle.String(): evidence[protocol.Brindle]}, err
}
