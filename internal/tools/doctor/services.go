package doctor

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/protocol"
)

// These defaults apply to services that configure no such limits.
const (
	usualHeadAge = 2 * time.Minute
	usualSkew    = 5 * time.Second
)

// batchesToAfford is how many of the largest batches a coordinator's balance should cover at current fees.
const batchesToAfford = 20

// Signer examines a signer's configuration file.
func Signer(ctx context.Context, path string) Report {
	config, err := signer.LoadConfig(path)
	own := func(node signer.NodeConfig) routeSettings {
		return routeSettings{ledgerSettings: ledgerSettings{urls: node.URLs, maxHeadAge: node.MaxHeadAge.Duration, skew: usualSkew}}
	}
	return target{
		deployment: config.Deployment, dataDir: config.DataDir, key: &config.Key, role: signs,
		home: own(config.Ashgrove).ledgerSettings, brindle: own(config.Brindle), routes: settingsOf(config.Routes, own),
		public: &listener{config.Listen, config.TLS}, ops: config.Ops,
	}.check(ctx, err)
}

// Coordinator examines a coordinator's configuration file.
func Coordinator(ctx context.Context, path string) Report {
	config, err := coordinator.LoadConfig(path)
	paying := func(l coordinator.LedgerConfig) ledgerSettings {
		return ledgerSettings{urls: l.URLs, maxHeadAge: usualHeadAge, skew: usualSkew, spending: inBatches(l.MaxTxGas, l.MaxFeeGwei)}
	}
	var onward Report
	var carrier *common.Address
	if err == nil && config.Onward.Key != (keys.Config{}) {
		carrier = onward.checkKey("onward.key", "trestle keys new --onward", &config.Onward.Key)
	}
	own := func(r *Report, _ protocol.Route, account common.Address, views []*ledgerView) {
		r.checkCarrier(ctx, views[protocol.Ashgrove], config, carrier, account)
	}
	route := func(r coordinator.RouteConfig) routeSettings {
		return routeSettings{ledgerSettings: paying(r.LedgerConfig), key: r.Key, own: own}
	}
	return append(target{
		deployment: config.Deployment, key: &config.Key, hasKeyForEachRoute: true, role: delivers, ops: config.Ops,
		home: paying(config.Ashgrove), brindle: route(config.Brindle), routes: settingsOf(config.Routes, route),
		feeds: config.Signers, feedsCA: config.SignersCA,
	}.check(ctx, err), onward...)
}

// inBatches is the spending of a service that sends many large transactions.
func inBatches(gas, maxFeeGwei uint64) *spending {
	return &spending{
		gas:      gas,
		topPrice: func(*big.Int) *big.Int { return times(big.NewInt(params.GWei), maxFeeGwei) },
		wantedBalance: func(baseFee, tip *big.Int, gas uint64) *big.Int {
			return times(new(big.Int).Add(baseFee, tip), gas*batchesToAfford)
		},
	}
}

// Monitor examines a monitor's configuration file.
func Monitor(ctx context.Context, path string) Report {
	config, err := monitor.LoadConfig(path)
	own := func(l monitor.LedgerConfig) ledgerSettings {
		return ledgerSettings{
			urls: l.URLs, maxHeadAge: l.MaxHeadAge.Duration, skew: l.Skew.Duration,
			spending: &spending{
				gas: monitor.FallbackPauseGas, topPrice: l.WantedPrice,
				wantedBalance: func(baseFee, _ *big.Int, gas uint64) *big.Int { return l.WantedBalance(baseFee, gas) },
			},
		}
	}
	route := func(r monitor.RouteConfig) routeSettings {
		return routeSettings{ledgerSettings: own(r.LedgerConfig), key: r.Key}
	}
	return target{
		deployment: config.Deployment, dataDir: config.DataDir, ops: config.Ops, key: &config.Key, hasKeyForEachRoute: true, role: pauses,
		home: own(config.Ashgrove), brindle: route(config.Brindle), routes: settingsOf(config.Routes, route),
	}.check(ctx, err)
}

// API examines an API replica's configuration file.
func API(ctx context.Context, path string) Report {
	config, err := api.LoadConfig(path)
	reading := func(l api.NodeConfig) routeSettings {
		return routeSettings{ledgerSettings: ledgerSettings{urls: l.URLs, maxHeadAge: l.MaxHeadAge.Duration, skew: usualSkew, readsOldBlocks: true}}
	}
	report := target{
		deployment: config.Deployment, dataDir: config.DataDir,
		home: reading(config.Ashgrove).ledgerSettings, brindle: reading(config.Brindle), routes: settingsOf(config.Routes, reading),
		public: &listener{config.Listen, config.TLS}, ops: config.Ops,
		feeds: config.Signers, feedsCA: config.SignersCA,
	}.check(ctx, err)
	if err == nil {
		report.checkPostgres(ctx, config.Database)
	}
	return report
}
