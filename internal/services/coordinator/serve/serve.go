// Package serve runs the coordinator as a service. It is apart so that client/relay links no server.
package serve

import (
	"context"
	"errors"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

// Route is a route that a coordinator serves.
type Route struct {
	*daemon.Route
	Ledgers [2]coordinator.LedgerConfig
	Key     keys.Key
}

// Open reads the network file, and unlocks the key of each route that the config has a table for.
func Open(name string, config coordinator.Config) (svc *daemon.Service, routes []Route, err error) {
	svc = daemon.New(name, config.Ops)
	if svc.Network, err = configfile.LoadNetwork(config.Deployment); err != nil {
		return nil, nil, err
	}
	served, err := config.Routes.Served(svc.Network, config.Brindle)
	if err != nil {
		return nil, nil, err
	}
	opened, err := daemon.OpenKeys(served, config.Key, coordinator.RouteConfig.OwnKey)
	for i, key := range opened {
		routes = append(routes, Route{svc.Route(served[i].Route), [2]coordinator.LedgerConfig{config.Ashgrove, served[i].Table.LedgerConfig}, key})
	}
	return svc, routes, err
}

// Run delivers both directions of every route, and carries their onward transfers on, until ctx ends.
func Run(ctx context.Context, config coordinator.Config) error {
	svc, routes, err := Open("coordinator", config)
	if err != nil {
		return err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return err
	}
	for _, route := range routes {
		deposits, payouts := route.deliver(config, feeds, protocol.Deposits), route.deliver(config, feeds, protocol.Payouts)
		route.Ready = func() error { return errors.Join(deposits.Err(), payouts.Err()) }
		route.Log.Info("coordinating", "address", route.Key.Address(), "standby", config.Standby)
	}
	if err := carryOnward(svc, routes, config); err != nil {
		return err
	}
	return svc.Run(ctx, nil)
}

// deliver adds the tasks of one direction. It has its own connections, so that a large reply for another never delays it.
func (r Route) deliver(config coordinator.Config, feeds feed.Reader, direction protocol.Direction) (driver *coordinator.Driver) {
	dial := func(side protocol.Side) *ethrpc.Guesser {
		return r.DialQuorum(side, func() { driver.Wake() }, r.Ledgers[side].URLs...).Eager()
	}
	source, destination := dial(direction.Source()), dial(direction.Destination())
	driver = coordinator.NewDriver(feeds, r.Under(config.Signers...), coordinator.Options{
		Route: r.Leg(direction), LedgerName: r.Ledger,
		Source: source, RotateSource: source.Rotate, Destination: destination, Overtaken: destination.Overtaken,
		Misled: func() error { return errors.Join(source.Misled(), destination.Misled()) },
		Key:    r.Key, Limits: r.Ledgers[direction.Destination()],
		Standby: config.Standby, Patience: config.Patience.Duration,
		Log: r.Log.With("direction", direction), Metrics: daemon.Labelled(r.Metrics, "direction", string(direction)),
	})
	r.Go(driver.Run)
	return driver
}
