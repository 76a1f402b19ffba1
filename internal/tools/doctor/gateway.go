package doctor

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// leastRetention is how long a careful client may go on repeating a request.
const leastRetention = 24 * time.Hour

// Gateway examines a gateway's configuration file. It creates the tables in a PostgreSQL database that has none.
func Gateway(ctx context.Context, path string) Report {
	config, err := gateway.LoadConfig(path)
	paying := func(l client.NodeConfig) ledgerSettings {
		return ledgerSettings{
			urls: l.URLs, maxHeadAge: cmp.Or(l.MaxHeadAge.Duration, client.DefaultMaxHeadAge), skew: usualSkew, readsOldBlocks: true,
			spending: inBatches(params.MaxTxGas, cmp.Or(l.MaxFeeGwei, client.DefaultMaxFeeGwei)),
		}
	}
	own := func(r *Report, route protocol.Route, treasury common.Address, views []*ledgerView) {
		network, err := configfile.LoadNetwork(config.Deployment)
		var all []gateway.Route
		if err == nil {
			all, err = config.Served(network)
		}
		if r.fault("config", err, "correct the file") {
			return
		}
		i := slices.IndexFunc(all, func(served gateway.Route) bool { return served.Name == route.Name })
		if all[i].SponsorKey != (keys.Config{}) {
			fix := "trestle keys new --sponsor"
			if all[i].SponsorKey != config.SponsorKey {
				fix += " --route " + route.Name
			}
			sponsor := r.checkKey("sponsor_key", fix, &all[i].SponsorKey)
			for _, e := range views {
				r.checkAccount(ctx, e, sponsor, anyone)
			}
		}
		r.checkTreasury(ctx, config.Client(network, all[i]), all[i].Float, treasury)
		if r.checkPayments(ctx, config, route, treasury); i == 0 {
			r.checkCallers(config)
		}
	}
	route := func(table gateway.RouteConfig) routeSettings {
		return routeSettings{ledgerSettings: paying(table.NodeConfig), key: table.Key, own: own}
	}
	return target{
		deployment: config.Deployment, dataDir: config.DataDir, key: &config.Key, hasKeyForEachRoute: true,
		home: paying(config.Ashgrove), brindle: route(config.Brindle), routes: settingsOf(config.Routes, route),
		public: &listener{config.Listen, config.TLS}, ops: config.Ops, feeds: config.Signers, feedsCA: config.SignersCA,
	}.check(ctx, err)
}

func (r *Report) checkTreasury(ctx context.Context, nodes client.Config, float protocol.Amount, treasury common.Address) {
	bridge, err := client.Open(nodes)
	if r.fault("treasury", err, "correct the file") {
		return
	}
	defer bridge.Close()
	balance, err := bridge.Balance(ctx, treasury)
	switch dollars, backed := balance.Ashgrove.Tokens, balance.Brindle.Tokens; {
	case r.fault("treasury", err, "mend the nodes, and run this again"):
	case dollars == 0 || dollars+backed < float:
		r.add(Warning, "treasury", "send dollars to "+treasury.Hex(),
			"it has %s dollars and %s backed tokens, for a float of %s, so payments will wait", dollars, backed, float)
	default:
		r.fine("treasury", "it has %s dollars and %s backed tokens", dollars, backed)
	}
}

func (r *Report) checkPayments(ctx context.Context, config gateway.Config, route protocol.Route, treasury common.Address) {
	const manual = "see docs/runbooks/gateway-database.md"
	if _, err := os.Stat(config.Location()); config.Database == "" && errors.Is(err, fs.ErrNotExist) {
		r.fine("database", "the first start will create it")
		return
	}
	if !r.checkPostgres(ctx, config.Database) {
		return
	}
	found, err := store.Inspect(ctx, config.Location(), route, treasury)
	for _, risk := range found.Risks {
		if config.OneDisk {
			r.add(Warning, "database", manual, "%s", risk)
		} else {
			r.add(Fault, "database", manual+", or set one_disk = true", "%s; the gateway takes no payments", risk)
		}
	}
	switch {
	case r.fault("database", err, manual):
	case found.Stale != "":
		r.add(Fault, "database", "run `trestle gateway recover`", "%s", found.Stale)
	case found.IsOlder:
		r.add(Warning, "database", manual+"#upgrading", "the first start of this release will migrate it, and older replicas then stop for good")
	default:
		r.fine("database", "it opens, and is this treasury's")
	}
}

func (r *Report) checkCallers(config gateway.Config) {
	for _, key := range config.APIKeys {
		if slices.Contains(key.Scopes, intake.Pay) && key.DailyAmount == nil {
			r.add(Warning, "api_key", "set its daily_amount", "%q may spend the whole treasury", key.Name)
		}
		if slices.Contains(key.Scopes, intake.Sponsor) && key.DailySponsoredGas == nil {
			r.add(Warning, "api_key", "set its daily_sponsored_gas", "%q may spend any amount of gas", key.Name)
		}
	}
	for _, hook := range config.Webhooks {
		_, err := hook.Receiver()
		r.fault("webhook", err, "correct the secret_file of "+hook.Name)
	}
	_, err := config.Screening.Open()
	r.fault("screening", err, "correct its secret_file")
	if config.Retention.Duration < leastRetention {
		r.add(Warning, "retention", `set it to "24h" or more`, "a request that is repeated %s after its payment has ended is paid again", config.Retention)
	}
}
