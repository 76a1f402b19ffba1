package filler

import (
	"context"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery = 500 * time.Millisecond
	// stepTimeout keeps nodes that hang from holding up a route for good.
	stepTimeout = time.Minute
)

// Run fills until ctx ends.
func Run(ctx context.Context, config Config) error {
	svc, err := daemon.Open("filler", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	served, err := config.Routes.Served(svc.Network, config.Brindle)
	if err != nil {
		return err
	}
	for _, one := range served {
		drive(svc.Route(one.Route), config.Ashgrove, one.Table, svc.Key)
	}
	svc.Log.Info("filling", "address", svc.Key.Address())
	return svc.Run(ctx, nil)
}

// drive adds the task that steps one route's filler in real time.
func drive(route *daemon.Route, home Nodes, config RouteConfig, key keys.Key) {
	wake := service.NewWake()
	filler := New(Options{
		Route: route.Route, Config: config, Key: key, Log: route.Log, HomeMaxAge: home.MaxHeadAge.Duration,
		Home: route.DialQuorum(protocol.Ashgrove, wake.Poke, home.URLs...), Destination: route.DialQuorum(protocol.Brindle, wake.Poke, config.URLs...),
	})
	var last atomic.Pointer[Report]
	last.Store(new(filler.Report()))
	route.Ready = func() error { return last.Load().Stop }
	publish := newMetrics(route, config.Policy)

	route.Loop(route.Log, wake, retryEvery, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		err := filler.Step(ctx, time.Now())
		if err == nil && filler.HasMore() {
			wake.Poke()
		}
		report := filler.Report()
		before := last.Swap(&report)
		if publish(*before, report); before.Stop == nil && report.Stop != nil {
			route.Log.Warn("it has stopped filling", "reason", report.Stop)
		} else if before.Stop != nil && report.Stop == nil {
			route.Log.Info("it is filling", "at_risk", report.AtRisk, "lost", report.Lost, "tokens", report.Tokens)
		}
		return err
	})
}

// newMetrics returns a function that publishes a report, given the one before.
func newMetrics(route *daemon.Route, policy Policy) func(before, now Report) {
	metrics := daemon.Labelled(route.Metrics, "ledger", protocol.Brindle.String())
	gauge := func(name, help string) func(float64) { return metrics.Gauge("trestle_filler_"+name, help) }
	counter := func(name, help string, by ...string) func(float64, ...string) {
		return metrics.Counter("trestle_filler_"+name+"_total", help, by...)
	}
	dollars := func(amount protocol.Amount) float64 { return float64(amount) / float64(protocol.Unit) }
	gauge("max_at_risk_dollars", "The setting max_at_risk.")(dollars(policy.MaxAtRisk))
	var (
		atRisk = gauge("at_risk_dollars", "What it has paid or signed for, and has not got back.")
		lost   = gauge("lost_dollars", "The part of that whose deposits were dropped, refunded or forged, within loss_window.")
		tokens = gauge("tokens_dollars", "The tokens that it holds.")
		coins  = gauge("coins", "The native coin that it holds for gas.")
		lots   = counter("lots", "Lots that it has filled.")
		paid   = counter("paid_dollars", "What it has paid to recipients.")
		fees   = counter("fees_dollars", "The fees of its fills whose deposits the Minter has taken.")
		gas    = counter("gas_coins", "The native coin that it has spent.")
		passed = counter("lots_passed", "Lots that it did not fill, by its last reason.", "reason")
	)
	return func(before, now Report) {
		atRisk(dollars(now.AtRisk))
		lost(dollars(now.Lost))
		tokens(dollars(now.Tokens))
		coins(now.Coins)
		lots(float64(now.Lots - before.Lots))
		paid(dollars(now.Paid - before.Paid))
		fees(dollars(now.Fees - before.Fees))
		gas(now.GasCoins - before.GasCoins)
		for _, why := range reasons {
			passed(float64(now.Passed[string(why)]-before.Passed[string(why)]), string(why))
		}
	}
}
