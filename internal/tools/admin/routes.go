package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// This file adds routes to a network and retires them.

// Links says which routes' Forwarders a task changes. The zero value means that of each route, toward each other route.
type Links struct {
	// Route, if set, leaves only the links that start or end there.
	Route string
	// By, if set, leaves only the links that start there, which take that route's admin alone.
	By string
}

func (l Links) has(from, to protocol.Route) bool {
	is := func(name string, route protocol.Route) bool { return name == "" || strings.EqualFold(name, route.Name) }
	return from.Name != to.Name && is(l.By, from) && (is(l.Route, from) || is(l.Route, to))
}

// Set has Forwarders carry onward transfers to other routes' ledgers, or stop that. It reads only the home ledger, through
// the nodes of any route's Vault.
func (l Links) Set(home *Contract, areOpen bool) Task {
	vaults := make([]*Contract, len(home.Network))
	for i, route := range home.Network {
		vaults[i] = home.For(route)
	}
	return func(ctx context.Context) (proposal Proposal, _ error) {
		if len(vaults) < 2 {
			return proposal, errors.New("there is only one route: give the network file that lists the others")
		}
		var able []*viewBatch
		for _, vault := range vaults {
			r := vault.read(ctx)
			switch lacking := r.features().Need(bridge.OnwardTransfers); {
			case r.err != nil:
				return proposal, r.err
			case lacking == nil:
				able = append(able, r)
			case strings.EqualFold(vault.Route.Name, l.Route):
				return proposal, vault.wrap(lacking)
			default:
				proposal.Notes = append(proposal.Notes, fmt.Sprintf("%s is left out, since %v.", vault.Route.Name, lacking))
			}
		}
		verified := map[*viewBatch]bool{}
		for _, from := range able {
			targets := slices.DeleteFunc(slices.Clone(able), func(to *viewBatch) bool {
				return !l.has(from.contract.Route, to.contract.Route) || from.inboxTo(to.contract.Route) == to.inboxIf(areOpen)
			})
			for _, to := range targets {
				if areOpen && !verified[to] {
					if verified[to] = true; to.verifyVault() != nil {
						return Proposal{}, to.err
					}
				}
			}
			if err := proposal.add(from, func(r *viewBatch) ([]Call, error) { return r.setRoutes(targets, areOpen), nil }); err != nil {
				return Proposal{}, err
			}
		}
		return proposal, nil
	}
}

// verifyVault checks the code of a route's Vault.
//
// SECURITY: a Forwarder hands its dollars to whichever Vault a route's Inbox names.
func (r *viewBatch) verifyVault() error {
	c := r.contract
	r.err = c.wrap(deploy.At(c.Nodes, c.Route.Deployment, c.Side).VerifyCode(r.ctx, r.head.Hash))
	return r.err
}

func (r *viewBatch) setRoutes(targets []*viewBatch, areOpen bool) []Call {
	var routes []bindings.IForwarderRoute
	var names []string
	for _, to := range targets {
		route := bridge.RouteTo(to.contract.Route.Deployment)
		route.Inbox = to.inboxIf(areOpen)
		routes, names = append(routes, route), append(names, to.contract.Route.Name)
	}
	if len(routes) == 0 {
		return nil
	}
	verb := map[bool]string{true: "carry", false: "stop carrying"}[areOpen]
	return []Call{r.timelocked(r.features().Parts.Forwarder, bridge.Forwarder.PackSetRoutes(routes), "%s onward transfers to %s", verb, strings.Join(names, ", "))}
}

// inboxIf returns what a Forwarder has for this route: its Inbox if the link is open, and otherwise zero.
func (r *viewBatch) inboxIf(isOpen bool) common.Address {
	if isOpen {
		return r.contract.Inbox
	}
	return common.Address{}
}

// inboxTo returns the Inbox by which the Vault's Forwarder reaches a route's ledger, or zero.
func (r *viewBatch) inboxTo(to protocol.Route) common.Address {
	return view(r, r.features().Parts.Forwarder, bridge.Forwarder.PackRouteTo(bridge.RouteTo(to.Deployment).ChainId), bridge.Forwarder.UnpackRouteTo)
}

// SetOnward opens the Minter to onward burns, or closes it.
func SetOnward(b Bridge, isOpen bool) Task {
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := onEach(b[protocol.Brindle:], func(r *viewBatch) ([]Call, error) {
			if err := r.features().Need(bridge.OnwardTransfers); err != nil || r.features().OnwardOpen == isOpen {
				return nil, err
			}
			verb := map[bool]string{true: "take", false: "refuse"}[isOpen]
			return []Call{r.timelocked(r.endpoint(), bridge.Minter.PackSetOnwardOpen(isOpen), "%s onward burns", verb)}, nil
		})(ctx)
		if isOpen && len(proposal.Calls) > 0 {
			proposal.Obstacle = b[protocol.Ashgrove].read(ctx).checkTakesOnward()
		}
		return proposal, err
	}
}

// checkTakesOnward requires that no reorg can bring back a Vault without a Forwarder.
//
// SECURITY: such a Vault stops a lane at its first onward burn, and the Minter cannot see which Vault is in service.
func (r *viewBatch) checkTakesOnward() error {
	if !r.features().Has(bridge.OnwardTransfers) {
		return cmp.Or(r.err, fmt.Errorf("the Vault must first move to contracts that take onward transfers, and has not%s", asOf(r.premise())))
	}
	ends := r.contract.Ends()
	at := slices.Index(ends, r.endpoint())
	if at == 0 {
		return nil
	}
	before, err := bridge.PartsOf(r.ctx, r.branch.RPC, ends[at-1], r.head.Hash)
	if err != nil || before.Forwarder != (common.Address{}) {
		return r.contract.wrap(err)
	}
	return r.checkLoggedFinal("the Vault's handover", "HandedOver", ends[at-1])
}

// SetDeposits closes the Vault to deposits at once, which retires its route, or opens it again after the timelock.
func SetDeposits(b Bridge, areClosed bool) Task {
	return onEach(b[:protocol.Brindle], func(r *viewBatch) ([]Call, error) {
		switch err := r.features().Need(bridge.Retiring); {
		case r.status.WindingDown && !areClosed:
			return nil, errors.New("the bridge is winding down, and takes no deposit ever again")
		case r.status.WindingDown:
			return nil, nil
		case err != nil || r.features().DepositsClosed == areClosed:
			return nil, err
		case areClosed:
			return []Call{r.immediate(r.endpoint(), endpoint.PackCloseDeposits(), "take no more deposits")}, nil
		}
		return []Call{r.timelocked(r.endpoint(), endpoint.PackReopenDeposits(), "take deposits again")}, nil
	})
}
