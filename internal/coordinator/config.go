package coordinator

import (
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

// Config is a coordinator's TOML file. It has no data folder: a coordinator keeps nothing.
type Config struct {
	Deployment string   `toml:"deployment"` // path of the public deployment file
	Signers    []string `toml:"signers"`    // base URLs of the signers' feeds
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`

	// Standby makes this coordinator start out watching, and the first to give way in a collision.
	// Set it on all but one.
	Standby bool `toml:"standby"`
	// Patience is how long signed work may go undelivered before a watching coordinator steps in.
	Patience service.Duration `toml:"patience"`

	Ashgrove Ledger      `toml:"ashgrove"`
	Brindle  Ledger      `toml:"brindle"`
	Key      keys.Config `toml:"key"` // pays for gas, and has no other power
	Ops      service.Ops `toml:"ops"`
}

// Ledger says how to reach a ledger, and what one delivery to it may cost.
type Ledger struct {
	// URLs are nodes of the same ledger. Whichever has the newest block is asked first.
	URLs       []string `toml:"urls"`
	MaxTxGas   uint64   `toml:"max_tx_gas"`
	MaxTxBytes uint64   `toml:"max_tx_bytes"`
	// GasPerEntry is the most that one entry can cost here. On Ashgrove it depends on the token.
	GasPerEntry uint64 `toml:"gas_per_entry"`
	// MaxEntriesInFlight keeps a backlog from swamping one block. Brindle takes one batch at a time anyway.
	MaxEntriesInFlight uint64 `toml:"max_entries_in_flight"`
	// MaxFeeGwei bounds the price of gas, however often a delivery is outbid.
	MaxFeeGwei uint64 `toml:"max_fee_gwei"`
}

// DefaultConfig holds the settings that a file may leave out. They suit any EVM chain.
func DefaultConfig() Config {
	ledger := func(gasPerEntry uint64) Ledger {
		return Ledger{
			MaxTxGas: 1 << 24, MaxTxBytes: 128 << 10, GasPerEntry: gasPerEntry, MaxEntriesInFlight: 20_000, MaxFeeGwei: 500,
		}
	}
	return Config{
		Patience: service.Duration{Duration: 2 * time.Second},
		Ashgrove: ledger(40_000),
		Brindle:  ledger(32_500),
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := service.LoadTOML(path, &config)
	service.Resolve(path, &config.Deployment, &config.SignersCA)
	service.Resolve(path, config.Key.Files()...)
	service.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements service.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" || len(c.Signers) == 0 {
		return errors.New("deployment and signers are required")
	}
	if c.Patience.Duration <= 0 {
		return errors.New("patience must be positive")
	}
	return errors.Join(feed.CheckURLs(c.Signers), c.Ashgrove.validate("ashgrove"), c.Brindle.validate("brindle"), c.Key.Validate(), c.Ops.Validate())
}

func (l Ledger) validate(name string) error {
	if l.MaxTxGas == 0 || l.MaxTxBytes == 0 || l.GasPerEntry == 0 || l.MaxEntriesInFlight == 0 || l.MaxFeeGwei == 0 {
		return fmt.Errorf("every limit under [%s] must be positive", name)
	}
	return chain.CheckURLs(name+".urls", l.URLs...)
}
