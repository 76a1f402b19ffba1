package monitor

import (
	"errors"
	"net/url"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// Config is a monitor's TOML file.
type Config struct {
	Deployment string `toml:"deployment"` // path of the public deployment file
	DataDir    string `toml:"data_dir"`   // evidence, and a bookmark that the monitor can do without
	Webhook    string `toml:"webhook,omitempty"`

	// Lookback is how far a monitor with no bookmark goes back in search of premature deliveries.
	Lookback service.Duration `toml:"lookback"`
	// MaxUnverified, unless zero, pauses when an inbox has consumed this much that the monitor cannot check.
	MaxUnverified protocol.Amount `toml:"max_unverified"`

	Ashgrove Ledger      `toml:"ashgrove"`
	Brindle  Ledger      `toml:"brindle"`
	Key      keys.Config `toml:"key"` // can pause, and do nothing else
	Ops      service.Ops `toml:"ops"`
}

// Ledger is the operator's own node of one ledger, and the price of a pause there.
type Ledger struct {
	URL string `toml:"url"`
	// MaxHeadAge is how old the node's newest block may be before the monitor calls itself blind.
	MaxHeadAge service.Duration `toml:"max_head_age"`
	// Skew is how far the ledger's timestamps may be ahead of this machine's clock. It delays a pause by as much.
	Skew service.Duration `toml:"skew"`
	// PauseTipGwei is the opening bid for a unit of gas. The key's balance is the only limit on later ones.
	PauseTipGwei uint64 `toml:"pause_tip_gwei"`
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	ledger := func(skew time.Duration) Ledger {
		return Ledger{MaxHeadAge: service.Duration{Duration: time.Minute}, Skew: service.Duration{Duration: skew}, PauseTipGwei: 10_000}
	}
	// A block time is margin too, since the block that could accuse is the one before the block that makes final.
	// So Ashgrove needs the less.
	return Config{
		Lookback: service.Duration{Duration: 24 * time.Hour},
		Ashgrove: ledger(time.Second),
		Brindle:  ledger(2 * time.Second),
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := service.LoadTOML(path, &config)
	service.Resolve(path, &config.Deployment, &config.DataDir)
	service.Resolve(path, config.Key.Files()...)
	service.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements service.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" || c.DataDir == "" {
		return errors.New("deployment and data_dir are required")
	}
	if c.Lookback.Duration < 0 {
		return errors.New("lookback cannot be negative")
	}
	if hook, err := url.Parse(c.Webhook); c.Webhook != "" && (err != nil || (hook.Scheme != "http" && hook.Scheme != "https")) {
		return errors.New("webhook must be an http or https URL")
	}
	return errors.Join(c.Ashgrove.validate("ashgrove"), c.Brindle.validate("brindle"), c.Key.Validate(), c.Ops.Validate())
}

func (l Ledger) validate(name string) error {
	if l.MaxHeadAge.Duration <= 0 || l.Skew.Duration <= 0 || l.PauseTipGwei == 0 {
		return errors.New("[" + name + "] max_head_age, skew and pause_tip_gwei must be positive")
	}
	return chain.CheckURLs(name+".url", l.URL)
}
