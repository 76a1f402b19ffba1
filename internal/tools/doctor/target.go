package doctor

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// target is what the checks need to know of any service's configuration.
type target struct {
	deployment string
	dataDir    string // empty if it keeps nothing
	public     *listener
	ops        service.Ops
	feeds      []string
	feedsCA    string

	key *keys.Config // nil if it has none
	// hasKeyForEachRoute is set for a service that sends on the home ledger.
	hasKeyForEachRoute bool
	role               role

	home    ledgerSettings
	brindle routeSettings
	routes  configfile.Routes[routeSettings]
}

// routeSettings is a service's table for one route.
type routeSettings struct {
	ledgerSettings
	key keys.Config
	// own, if set, makes the service's own checks, once its key and both ledgers have passed.
	own func(*Report, protocol.Route, common.Address, []*ledgerView)
}

// IsSet implements configfile.Table.
func (s routeSettings) IsSet() bool { return len(s.urls) > 0 }

func settingsOf[T configfile.Table](tables configfile.Routes[T], convert func(T) routeSettings) configfile.Routes[routeSettings] {
	settings := configfile.Routes[routeSettings]{}
	for name, table := range tables {
		settings[name] = convert(table)
	}
	return settings
}

// role is the permission that the contracts must have given to a service's key.
type role int

const (
	anyone role = iota
	signs
	pauses
	delivers
)

type ledgerSettings struct {
	urls       []string
	maxHeadAge time.Duration
	// skew is how far the ledger's timestamps may be ahead of this machine's clock.
	skew time.Duration
	// readsOldBlocks is set for a service that answers from what it finds by a block's number.
	readsOldBlocks bool
	// spending is nil for a service that sends nothing.
	spending *spending
}

// spending is what a service needs in order to get its transactions in.
type spending struct {
	gas uint64 // of its largest transaction; a pause's is estimated instead
	// topPrice is the highest gas price that the service should be able to offer.
	topPrice      func(baseFee *big.Int) *big.Int
	wantedBalance func(baseFee, tip *big.Int, gas uint64) *big.Int
}

type listener struct {
	address string
	tls     service.TLS
}

// check runs all the checks, except those that depend on one that failed. Routes are checked side by side, so that
// dead nodes cost one timeout in all.
func (t target) check(ctx context.Context, configErr error) (r Report) {
	const fixConfig = "correct the file; `trestle init` writes an example of each service's"
	if r.fault("config", configErr, fixConfig) {
		return r
	}
	r.fine("config", "it is valid")
	r.checkDataDir(t.dataDir)
	r.checkListeners(t.public, t.ops)

	network, err := configfile.LoadNetwork(t.deployment)
	if r.fault("deployment", err, "get the file that `trestle deploy` wrote, and compare it with another operator's copy") {
		return r
	}
	served, err := t.routes.Served(network, t.brindle)
	if r.fault("routes", err, fixConfig) {
		return r
	}
	if len(served) < len(network) {
		r.fine("routes", "it serves %d of the network's %d", len(served), len(network))
	}
	reports := make([]Report, len(served))
	accounts := t.checkKeys(&r, served, reports)
	var checking sync.WaitGroup
	for i, route := range served {
		checking.Go(func() { t.checkRoute(ctx, &reports[i], network, route, accounts[i]) })
	}
	checking.Wait()
	for i, route := range served {
		r = append(r, reports[i].on(route.Route)...)
	}
	return r
}

// checkKeys returns each route's account, which is nil if it has no key that unlocks.
func (t target) checkKeys(shared *Report, served []configfile.Served[routeSettings], reports []Report) []*common.Address {
	if !t.hasKeyForEachRoute {
		return slices.Repeat([]*common.Address{shared.checkKey("key", "trestle keys new", t.key)}, len(served))
	}
	accounts, users := make([]*common.Address, len(served)), map[common.Address]string{}
	configs, err := daemon.RouteKeys(served, *t.key, func(s routeSettings) keys.Config { return s.key })
	shared.fault("key", err, "correct the file, and make each key with `trestle keys new --route NAME`")
	for i, config := range configs {
		table, command, name := "key", "trestle keys new", served[i].Name
		if config != *t.key {
			table, command = "route."+name+".key", command+" --route "+name
		}
		if accounts[i] = reports[i].checkKey(table, command, &config); accounts[i] == nil {
			continue
		}
		if other, isTaken := users[*accounts[i]]; isTaken {
			reports[i].add(Fault, table, "name another key there, and make it with `"+command+"`", "the route %q has the same key", other)
		}
		users[*accounts[i]] = name
	}
	return accounts
}

func (t target) checkRoute(ctx context.Context, r *Report, network protocol.Network, route configfile.Served[routeSettings], account *common.Address) {
	var views []*ledgerView
	for side, settings := range [2]ledgerSettings{t.home, route.Table.ledgerSettings} {
		if e := r.checkLedger(ctx, route.Route, protocol.Side(side), settings); e != nil {
			defer e.nodes.Close()
			r.checkChain(ctx, e)
			r.checkIssuer(ctx, e)
			r.checkGovernance(ctx, e)
			r.checkPhase(ctx, e)
			r.checkAccount(ctx, e, account, t.role)
			views = append(views, e)
		}
	}
	r.checkClock(views)
	if len(views) == len(protocol.Sides) {
		r.checkPair(ctx, views)
		r.checkForwarder(ctx, views[protocol.Ashgrove], network)
		r.checkFeeds(ctx, route.Under(t.feeds...), t.feedsCA, views[protocol.Brindle].status)
		if route.Table.own != nil && account != nil {
			route.Table.own(r, route.Route, *account, views)
		}
	}
}
