package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/protocol"
)

// RouteConfig is a table [route.NAME], or [brindle].
type RouteConfig struct {
	client.NodeConfig
	// Float is the route's own `float`.
	Float protocol.Amount `toml:"float,omitempty"`
	// Key is the route's own treasury, in place of `[key]`.
	Key keys.Config `toml:"key,omitempty"`
	// SponsorKey is the route's own `[sponsor_key]`.
	SponsorKey keys.Config `toml:"sponsor_key,omitempty"`
	// Fees is the route's own schedule, in place of `[fees]`.
	Fees *payments.FeeSchedule `toml:"fees,omitempty"`
}

func (r *RouteConfig) files() []*string { return append(r.Key.Files(), r.SponsorKey.Files()...) }

// Route is a route that a gateway serves, with all of its settings.
type Route struct {
	protocol.Route
	RouteConfig
}

// Served returns the routes of a network that the file has tables for, in the network's order.
func (c Config) Served(network protocol.Network) ([]Route, error) {
	served, err := c.Routes.Served(network, c.Brindle)
	if err != nil {
		return nil, err
	}
	treasuries, err := daemon.RouteKeys(served, c.Key, func(table RouteConfig) keys.Config { return table.Key })
	if err != nil {
		return nil, err
	}
	routes := make([]Route, len(served))
	for i, one := range served {
		routes[i] = Route{one.Route, one.Table}
		routes[i].Key, routes[i].Fees = treasuries[i], cmp.Or(one.Table.Fees, c.Fees, new(payments.FeeSchedule))
		if err := intake.CheckFees(one.Route, *routes[i].Fees); err != nil {
			return nil, fmt.Errorf("the fees of the route %s: %w", one.Name, err)
		}
	}
	hasSponsor := c.SponsorKey != keys.Config{}
	switch first := &routes[0]; {
	case !first.IsFirst && len(routes) > 1 && (c.Float != 0 || hasSponsor):
		return nil, fmt.Errorf("float and [sponsor_key] are those of %s, which has no table: move them into a route's", network[0].Name)
	case c.Float != 0 && first.Float != 0, hasSponsor && first.SponsorKey != keys.Config{}:
		return nil, fmt.Errorf("the float or the sponsor_key of %s is both in its table and outside it: keep one", first.Name)
	default:
		first.Float, first.SponsorKey = cmp.Or(first.Float, c.Float), cmp.Or(first.SponsorKey, c.SponsorKey)
	}
	return routes, nil
}

// OpenRoute is what a program reaches of one route outside its process.
type OpenRoute struct {
	protocol.Route
	Float           protocol.Amount
	Fees            payments.FeeSchedule
	Key, SponsorKey client.Key
	Bridge          *sending.Client
}

// Open reads the network file, and unlocks the keys of all routes that are served, or of the only one that is named. It asks no node.
// trouble may be nil, and is as in client.Config. Close each route's Bridge.
func (c Config) Open(only string, trouble func(error)) (protocol.Network, []OpenRoute, error) {
	network, err := configfile.LoadNetwork(c.Deployment)
	if err != nil {
		return nil, nil, err
	}
	routes, err := c.Served(network)
	if err != nil {
		return nil, nil, err
	}
	all := slices.Clone(routes)
	if only != "" {
		named, err := network.Route(only)
		if err != nil {
			return nil, nil, err
		}
		if routes = slices.DeleteFunc(routes, func(r Route) bool { return r.Name != named.Name }); len(routes) == 0 {
			return nil, nil, fmt.Errorf("the gateway's file has no [route.%s]", named.Name)
		}
	}
	opened, users := make([]OpenRoute, len(routes)), map[common.Address]string{}
	for i, route := range routes {
		if opened[i], err = route.unlock(); err != nil {
			return nil, nil, err
		}
		// SECURITY: two routes with one key would replace each other's transactions on the home ledger.
		for _, key := range []client.Key{opened[i].Key, opened[i].SponsorKey} {
			if other := cmp.Or(users[key.Address()], route.Name); other != route.Name {
				return nil, nil, fmt.Errorf("the routes %s and %s both have the key %s: give each its own", other, route.Name, key.Address())
			}
			users[key.Address()] = route.Name
		}
	}
	for i, route := range routes {
		settings := c.Client(network, route)
		settings.Trouble, settings.Routes = trouble, configfile.Routes[client.NodeConfig]{}
		for _, other := range all { // An onward payment is followed to its last ledger.
			if other.Name != route.Name {
				settings.Routes[other.Name] = other.NodeConfig
			}
		}
		if opened[i].Bridge, err = sending.Open(settings); err != nil {
			return nil, nil, err
		}
	}
	return network, opened, nil
}

func (r Route) unlock() (opened OpenRoute, err error) {
	opened = OpenRoute{Route: r.Route, Float: r.Float, Fees: *r.Fees}
	if opened.Key, err = keys.Open(r.Key); err != nil {
		return opened, fmt.Errorf("the key of %s: %w", r.Name, err)
	}
	if opened.SponsorKey = opened.Key; r.SponsorKey != (keys.Config{}) {
		if opened.SponsorKey, err = keys.Open(r.SponsorKey); err != nil {
			return opened, fmt.Errorf("the sponsor_key of %s: %w", r.Name, err)
		}
	}
	return opened, nil
}
