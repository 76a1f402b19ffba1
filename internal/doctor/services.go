package doctor

import (
	"context"
	"math/big"
	"time"

	"trestle.example/trestle/internal/api"
	"trestle.example/trestle/internal/coordinator"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/signer"
	"trestle.example/trestle/protocol"
)

// For the services that set no limits of their own.
const (
	usualHeadAge = 2 * time.Minute
	usualSkew    = 5 * time.Second
)

// batchesToAfford is of the largest batch, at today's price.
const batchesToAfford = 20

// Signer examines a signer's configuration file.
func Signer(ctx context.Context, path string) Report {
	config, err := signer.LoadConfig(path)
	own := func(node signer.Node) ledger {
		return ledger{urls: []string{node.URL}, maxHeadAge: node.MaxHeadAge.Duration, skew: usualSkew}
	}
	return patient{
		deployment: config.Deployment, dataDir: config.DataDir, key: &config.Key, role: signs,
		ledgers: both(own(config.Ashgrove), own(config.Brindle)),
		public:  &listener{config.Listen, config.TLS}, ops: config.Ops,
	}.examine(ctx, err)
}

// Coordinator examines a coordinator's configuration file.
func Coordinator(ctx context.Context, path string) Report {
	config, err := coordinator.LoadConfig(path)
	paying := func(l coordinator.Ledger) ledger {
		return ledger{urls: l.URLs, maxHeadAge: usualHeadAge, skew: usualSkew, wantedBalance: func(baseFee, tip *big.Int) *big.Int {
			price := new(big.Int).Add(baseFee, tip)
			return price.Mul(price, new(big.Int).SetUint64(l.MaxTxGas*batchesToAfford))
		}}
	}
	return patient{
		deployment: config.Deployment, key: &config.Key, ops: config.Ops,
		ledgers: both(paying(config.Ashgrove), paying(config.Brindle)),
		feeds:   config.Signers, feedsCA: config.SignersCA,
	}.examine(ctx, err)
}

// Monitor examines a monitor's configuration file.
func Monitor(ctx context.Context, path string) Report {
	config, err := monitor.LoadConfig(path)
	own := func(l monitor.Ledger) ledger {
		return ledger{
			urls: []string{l.URL}, maxHeadAge: l.MaxHeadAge.Duration, skew: l.Skew.Duration,
			wantedBalance: func(baseFee, _ *big.Int) *big.Int { return l.WantedBalance(baseFee) },
		}
	}
	return patient{
		deployment: config.Deployment, dataDir: config.DataDir, key: &config.Key, role: pauses,
		ledgers: both(own(config.Ashgrove), own(config.Brindle)), ops: config.Ops,
	}.examine(ctx, err)
}

// API examines an API replica's configuration file, but not its PostgreSQL database.
func API(ctx context.Context, path string) Report {
	config, err := api.LoadConfig(path)
	reading := func(l api.Ledger) ledger {
		return ledger{urls: l.URLs, maxHeadAge: l.MaxHeadAge.Duration, skew: usualSkew}
	}
	return patient{
		deployment: config.Deployment, dataDir: config.DataDir,
		ledgers: both(reading(config.Ashgrove), reading(config.Brindle)),
		public:  &listener{config.Listen, config.TLS}, ops: config.Ops,
		feeds: config.Signers, feedsCA: config.SignersCA,
	}.examine(ctx, err)
}

func both(ashgrove, brindle ledger) map[protocol.Direction]ledger {
	return map[protocol.Direction]ledger{protocol.Deposits: ashgrove, protocol.Payouts: brindle}
}
