package serve

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/onward"
)

var errNoOnwardKey = errors.New("onward transfers need a key that is no route's: add [onward.key], and fund it on the home ledger")

// carryOnward adds the tasks that follow the Forwarders of the routes that have one.
func carryOnward(svc *daemon.Service, routes []Route, config coordinator.Config) error {
	options := onward.Options{
		ChainID: svc.Network[0].Ashgrove.ChainID, Limits: config.Ashgrove, Standby: config.Standby, Patience: config.Patience.Duration,
		MaxVaultFee: new(big.Int).Mul(new(big.Int).SetUint64(config.Onward.MaxVaultFeeGwei), big.NewInt(params.GWei)),
	}
	for _, route := range routes {
		if route.Ashgrove.Forwarder != (common.Address{}) {
			options.Routes = append(options.Routes, onward.Route{Home: route.Ashgrove, Log: route.Log, Metrics: daemon.Unlabelled(route.Metrics)})
		}
	}
	if len(options.Routes) == 0 {
		return nil
	}
	for _, route := range svc.Network {
		options.Destinations = append(options.Destinations, route.Brindle.ChainID)
	}
	var err error
	// A coordinator of one route still starts without the key, since a move or another route can come about without its operator.
	if options.Key, err = openOnwardKey(config.Onward.Key, routes); errors.Is(err, errNoOnwardKey) && len(routes) == 1 {
		svc.Log.Warn("this coordinator only watches the Forwarder", "reason", err)
	} else if err != nil {
		return err
	}

	home, wake, log := ethrpc.DialQuorum(options.ChainID, config.Ashgrove.URLs...), service.NewWake(), svc.Log.With("task", "onward")
	options.Ledger = home.Eager()
	carrier := onward.NewCarrier(options)
	svc.Go(func(ctx context.Context) { home.Watch(ctx, wake.Poke) })
	svc.Go(func(ctx context.Context) { carrier.Run(ctx, log, wake, func(error) {}) })
	if options.Key != nil {
		balance := daemon.Unlabelled(svc.Metrics).Gauge("trestle_coordinator_onward_fee_balance", "The coin left to carry onward transfers on, in whole coins.")
		svc.Go(func(ctx context.Context) {
			coordinator.MeasureBalance(ctx, log, options.Ledger, options.Key.Address(), balance)
		})
		log.Info("carrying onward transfers on", "address", options.Key.Address())
	}
	return nil
}

func openOnwardKey(config keys.Config, routes []Route) (keys.Key, error) {
	if config == (keys.Config{}) {
		return nil, errNoOnwardKey
	}
	key, err := keys.Open(config)
	if err != nil {
		return nil, fmt.Errorf("[onward.key]: %w", err)
	}
	if i := slices.IndexFunc(routes, func(route Route) bool { return route.Key.Address() == key.Address() }); i >= 0 {
		return nil, fmt.Errorf("[onward.key] is also the key of the route %s: give it its own", routes[i].Name)
	}
	return key, nil
}
