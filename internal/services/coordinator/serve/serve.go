// Package serve runs the coordinator as a service. It is apart so that client/relay links no server.
package serve

import (
	"context"
	"errors"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

// Run delivers both directions until ctx ends.
func Run(ctx context.Context, config coordinator.Config) error {
	svc, err := daemon.Open("coordinator", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return err
	}

	ledgers := [2]coordinator.LedgerConfig{config.Ashgrove, config.Brindle}
	var drivers []*coordinator.Driver
	for _, direction := range protocol.Directions {
		var driver *coordinator.Driver
		// Each direction has its own connections, so that a large reply for one never delays the other.
		dial := func(side protocol.Side) *ethrpc.Quorum {
			return svc.DialQuorum(side, func() { driver.Wake() }, ledgers[side].URLs...).Eager()
		}
		source, destination := dial(direction.Source()), dial(direction.Destination())
		driver = coordinator.NewDriver(feeds, config.Signers, coordinator.Options{
			Route: svc.Deployment.Leg(direction), Source: source, RotateSource: source.Rotate, Destination: destination, Overtaken: destination.Overtaken,
			Misled: func() error { return errors.Join(source.Misled(), destination.Misled()) },
			Key:    svc.Key, Limits: ledgers[direction.Destination()],
			Standby: config.Standby, Patience: config.Patience.Duration,
			Log: svc.Log.With("direction", direction), Metrics: daemon.Labelled(svc.Metrics, "direction", string(direction)),
		})
		drivers = append(drivers, driver)
		svc.Go(driver.Run)
	}
	svc.Log.Info("coordinating", "address", svc.Key.Address(), "standby", config.Standby)
	return svc.Run(ctx, func() error { return errors.Join(drivers[0].Err(), drivers[1].Err()) })
}
