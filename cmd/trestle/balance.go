package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// otherRoutePatience is how long a dead ledger can hold up the balances of the others.
const otherRoutePatience = 5 * time.Second

// balances is the result of the command.
type balances struct {
	client.Balance
	Route string `json:"route"`
	// Others has the file's other routes, unless --route names one.
	Others []otherBalance `json:"other_routes,omitempty"`
}

// otherBalance has a Balance, or says why it has none.
type otherBalance struct {
	*client.Balance
	Route string `json:"route"`
	Error string `json:"error,omitempty"`
}

func balanceCommand() *cobra.Command {
	command := &cobra.Command{Use: "balance [ADDRESS]", Short: "Show what an address has on each ledger", Args: cobra.MaximumNArgs(1)}
	return walletCommand(command, func(ctx context.Context, w *wallet, args []string) error {
		address, err := w.whose(args)
		if err != nil {
			return err
		}
		found := balances{Route: w.Route().Name}
		var reading sync.WaitGroup
		if !command.Flags().Changed("route") {
			reading.Go(func() { found.Others = w.otherBalances(ctx, address) })
		}
		found.Balance, err = w.Balance(ctx, address)
		if reading.Wait(); err != nil && len(found.Others) > 0 { // The first route's trouble hides no other's balance.
			return errors.Join(w.result(map[string][]otherBalance{"other_routes": found.Others}, address.String()+"\n"+describeOthers(w.file.Network, found.Others)), err)
		} else if err != nil {
			return err
		}
		return w.result(found, describeBalance(w.file.Deployment, found.Balance, describeOthers(w.file.Network, found.Others)))
	})
}

func (w *wallet) otherBalances(ctx context.Context, address common.Address) []otherBalance {
	ctx, cancel := context.WithTimeout(ctx, otherRoutePatience)
	defer cancel()
	names := slices.DeleteFunc(w.file.Network.Names(), func(name string) bool { return !w.file.Routes[name].IsSet() })
	others := make([]otherBalance, len(names))
	var reading sync.WaitGroup
	for i, name := range names {
		reading.Go(func() {
			other, err := w.On(name)
			var balance client.Balance
			if err == nil {
				balance, err = other.Balance(ctx, address)
			}
			if others[i] = (otherBalance{Balance: &balance, Route: name}); err != nil {
				others[i] = otherBalance{Route: name, Error: err.Error()}
			}
		})
	}
	reading.Wait()
	return others
}

func describeOthers(network protocol.Network, others []otherBalance) string {
	var text strings.Builder
	for _, other := range others {
		route, _ := network.Route(other.Route)
		if other.Balance == nil {
			fmt.Fprintf(&text, "  %-8s  unknown: %s\n", route.Deployment.Name(protocol.Brindle), other.Error)
			continue
		}
		fmt.Fprintf(&text, "%s, as of its block %d\n", describeHolding(route.Deployment, protocol.Brindle, other.Brindle), other.AsOf.Brindle)
		if other.Owed > 0 || other.Worth != nil {
			fmt.Fprintf(&text, "            That route has a debt or is winding down; see --route %s.\n", other.Route)
		}
	}
	return text.String()
}

func (w *wallet) whose(args []string) (common.Address, error) {
	if len(args) > 0 {
		address, err := protocol.ParseAddress(args[0])
		if err != nil {
			err = usageError(err)
		}
		return address, err
	}
	return w.address()
}

func describeBalance(d protocol.Deployment, b client.Balance, others string) string {
	text := fmt.Sprintf("%s\n%s\n%s\n%s", b.Address, describeHolding(d, protocol.Ashgrove, b.Ashgrove), describeHolding(d, protocol.Brindle, b.Brindle), others)
	if b.Owed > 0 {
		text += fmt.Sprintf("  owed      %s %s, which the Escrow keeps until the dollar's issuer lets it pay\n", b.Owed, d.TokenName(protocol.Ashgrove))
	}
	if b.Worth != nil {
		text += fmt.Sprintf("The bridge is winding down, so its %s and what it is owed would pay %s %s in all.\n",
			d.TokenName(protocol.Brindle), *b.Worth, d.TokenName(protocol.Ashgrove))
	}
	return text + describeAsOf(d, b.AsOf)
}

func describeHolding(d protocol.Deployment, side protocol.Side, held client.Holding) string {
	return fmt.Sprintf("  %-8s  %s %s, and %s coin for gas", d.Name(side), held.Tokens, d.TokenName(side), coins(held.CoinWei))
}
