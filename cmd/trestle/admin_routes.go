package main

import (
	"errors"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/protocol"
)

func (c *console) routeCommands() []*cobra.Command {
	oneLedger := func(name, summary string, side protocol.Side, set func(admin.Bridge, bool) admin.Task, to bool) *cobra.Command {
		return c.task(name, summary, cobra.NoArgs, func([]string) (admin.Task, error) { return set(c.bridge, to), c.requireLedger(side) })
	}
	return []*cobra.Command{
		c.links("connect", "Carry onward transfers between --route and every other route, or without it between all (timelocked)", true),
		c.links("disconnect", "Stop carrying onward transfers between --route and every other route (timelocked)", false),
		oneLedger("open-onward", "Have the Minter take onward burns, once the Vault has moved to contracts that can (timelocked)", protocol.Brindle, admin.SetOnward, true),
		oneLedger("close-onward", "Have the Minter refuse onward burns (timelocked)", protocol.Brindle, admin.SetOnward, false),
		oneLedger("close-deposits", "Retire the route: take no more deposits, and let its holders leave", protocol.Ashgrove, admin.SetDeposits, true),
		oneLedger("reopen-deposits", "Take deposits again on a retired route (timelocked)", protocol.Ashgrove, admin.SetDeposits, false),
	}
}

func (c *console) links(name, summary string, areOpen bool) *cobra.Command {
	var links admin.Links
	command := c.task(name, summary, cobra.NoArgs, func([]string) (admin.Task, error) {
		if links.Route = c.where.route; links.Route == "" && !areOpen {
			return nil, usageError(errors.New("name the route with --route"))
		}
		if _, err := c.where.network.Route(links.By); err != nil {
			return nil, usageError(err)
		}
		return links.Set(c.bridge[protocol.Ashgrove], areOpen), c.requireLedger(protocol.Ashgrove)
	})
	command.Flags().StringVar(&links.By, "by", "", "change only the Forwarder of the route with this `name`, for an admin who holds no other")
	return command
}
