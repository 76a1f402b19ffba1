package coordinator

import (
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

// DefaultInFlight is max_entries_in_flight unless that is set. It is the releases that fill a block of 60,000,000 gas.
const DefaultInFlight = 120_000

// Config is a coordinator's TOML file. It names no data folder, because a coordinator is stateless.
type Config struct {
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`
	// Signers are the base URLs of the signers' feeds. List all of them, each once.
	Signers []string `toml:"signers"`
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`

	// Standby makes this coordinator start passive, and step down first when two collide. Set it on all coordinators
	// but one.
	Standby bool `toml:"standby"`
	// Patience is the failover timeout: how long signed work may go undelivered before a standby takes over.
	Patience service.Duration `toml:"patience"`

	Ashgrove LedgerConfig `toml:"ashgrove"`
	Brindle  RouteConfig  `toml:"brindle"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[RouteConfig] `toml:"route,omitempty"`
	// Key is the key that pays for deliveries on the first route, or on the only route that is served.
	Key    keys.Config  `toml:"key,omitempty"`
	Onward OnwardConfig `toml:"onward"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// OnwardConfig says how to carry on the onward transfers of all the routes that are served.
type OnwardConfig struct {
	// MaxVaultFeeGwei is the most that the coordinator pays the second route's Vault for one onward transfer, whose sender has paid
	// only the first route's fee.
	MaxVaultFeeGwei uint64 `toml:"max_vault_fee_gwei"`
	// Key is the key that pays for onward transfers. Without it, this coordinator leaves them to others. It must be no route's key,
	// so that its transactions hold up no delivery.
	Key keys.Config `toml:"key,omitempty"`
}

// RouteConfig is a route's destination, and the key that delivers in both of its directions.
type RouteConfig struct {
	LedgerConfig
	// Key is the route's own key, in place of `[key]`. It pays for gas on both of the route's ledgers, and has no other power.
	Key keys.Config `toml:"key,omitempty"`
}

// OwnKey is for daemon.RouteKeys.
func (r RouteConfig) OwnKey() keys.Config { return r.Key }

// IsSet implements configfile.Table.
func (r RouteConfig) IsSet() bool { return len(r.URLs) > 0 }

// LedgerConfig says how to reach a ledger, and what one delivery to it may cost.
type LedgerConfig struct {
	// URLs are the ledger's nodes. One that is current is enough, and three outvote a liar. Never list a signer's node.
	URLs []string `toml:"urls"`
	// MaxTxGas is the most gas that one transaction may use.
	MaxTxGas uint64 `toml:"max_tx_gas"`
	// MaxTxBytes is the largest transaction that the nodes accept.
	MaxTxBytes uint64 `toml:"max_tx_bytes"`
	// GasPerEntry is the gas that one mint, or the payout to one recipient, is expected to cost. The coordinator learns a higher
	// cost by itself.
	GasPerEntry uint64 `toml:"gas_per_entry"`
	// MaxEntriesInFlight is the most transfers of one lane in pending deliveries, so that its backlog cannot swamp a block.
	MaxEntriesInFlight uint64 `toml:"max_entries_in_flight,omitempty"`
	// MaxFeeGwei is the highest gas price, however often a delivery's fee is raised.
	MaxFeeGwei uint64 `toml:"max_fee_gwei"`
}

// LeastOnwardBytes hold a call with the largest parcel of onward transfers, which cannot be sent in parts.
const LeastOnwardBytes = 14_000

// DefaultConfig holds the settings that a file may leave out. They suit any EVM chain.
func DefaultConfig() Config {
	ledger := func(gasPerEntry uint64) LedgerConfig {
		return LedgerConfig{
			MaxTxGas: 1 << 24, MaxTxBytes: 128 << 10, GasPerEntry: gasPerEntry, MaxFeeGwei: 500,
		}
	}
	return Config{
		Patience: service.Duration{Duration: 2 * time.Second},
		Ashgrove: ledger(40_000),
		Onward:   OnwardConfig{MaxVaultFeeGwei: 5_000_000},
		Brindle:  RouteConfig{LedgerConfig: ledger(36_000)},
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	config.Routes = configfile.DefaultRoutes(path, config.Brindle)
	err := configfile.Load(path, &config)
	configfile.Resolve(path, config.Brindle.Key.Files()...)
	config.Routes.Resolve(path, func(route *RouteConfig) []*string { return route.Key.Files() })
	configfile.Resolve(path, &config.Deployment, &config.SignersCA)
	configfile.Resolve(path, config.Key.Files()...)
	configfile.Resolve(path, config.Onward.Key.Files()...)
	configfile.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements configfile.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" || len(c.Signers) == 0 {
		return errors.New("deployment and signers are required")
	}
	if c.Patience.Duration <= 0 {
		return errors.New("patience must be positive")
	}
	err := errors.Join(feed.CheckURLs(c.Signers), c.Ashgrove.validate("ashgrove"), c.Ops.Validate(),
		c.Routes.Check(c.Brindle, func(name string, route RouteConfig) error { return route.validate(name) }))
	if len(c.Routes) == 0 && c.Brindle.Key == (keys.Config{}) { // Otherwise only the network file says which keys are needed.
		err = errors.Join(err, c.Key.Validate())
	}
	if c.Onward.Key == (keys.Config{}) {
		return err
	}
	if problem := c.Onward.Key.Validate(); problem != nil {
		err = errors.Join(err, fmt.Errorf("[onward.key]: %w", problem))
	}
	if c.Ashgrove.MaxTxBytes < LeastOnwardBytes {
		err = errors.Join(err, fmt.Errorf("ashgrove.max_tx_bytes must be at least %d to carry onward transfers on", LeastOnwardBytes))
	}
	return err
}

func (l LedgerConfig) validate(name string) error {
	if l.MaxTxGas == 0 || l.MaxTxBytes == 0 || l.GasPerEntry == 0 || l.MaxFeeGwei == 0 {
		return fmt.Errorf("every limit under [%s] must be positive", name)
	}
	return ethrpc.CheckURLs(name+".urls", l.URLs...)
}
