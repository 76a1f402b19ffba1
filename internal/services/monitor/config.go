package monitor

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// Config is a monitor's TOML file.
type Config struct {
	Deployment string `toml:"deployment"` // path of the public network or deployment file
	DataDir    string `toml:"data_dir"`   // holds evidence, and progress that the monitor can rebuild
	Webhook    string `toml:"webhook,omitempty"`

	// Lookback is how far a monitor with no bookmark goes back.
	Lookback service.Duration `toml:"lookback"`
	// MaxUnverified is how much an inbox may consume unchecked before the monitor pauses. Zero stands for a part of its daily cap.
	MaxUnverified protocol.Amount `toml:"max_unverified"`

	Ashgrove LedgerConfig                   `toml:"ashgrove"`
	Brindle  RouteConfig                    `toml:"brindle"`
	Routes   configfile.Routes[RouteConfig] `toml:"route,omitempty"`
	Key      keys.Config                    `toml:"key,omitempty"` // can pause, and do nothing else
	Ops      service.Ops                    `toml:"ops"`
}

// RouteConfig describes a route's destination, and names the key that pauses both of the route's ends.
type RouteConfig struct {
	LedgerConfig
	Key keys.Config `toml:"key,omitempty"`
}

// IsSet implements configfile.Table.
func (r RouteConfig) IsSet() bool { return len(r.URLs) > 0 }

// OwnKey is for daemon.RouteKeys.
func (r RouteConfig) OwnKey() keys.Config { return r.Key }

// LedgerConfig describes one ledger: the operator's own nodes, the ledger's timing, and the fee for a pause.
type LedgerConfig struct {
	URLs []string `toml:"urls"` // one, or three or more, of which more than half must agree
	// MaxHeadAge is how old the node's newest block may be before the blind alert fires.
	MaxHeadAge service.Duration `toml:"max_head_age"`
	// Skew is how far the ledger's timestamps may be ahead of this machine's clock. It delays a pause by as much.
	Skew service.Duration `toml:"skew"`
	// MinBlockTime is the least difference between the timestamps of consecutive blocks. A more exact value lets the monitor
	// prove more early deliveries. Once it has seen blocks come faster, it takes it for a second, or for zero.
	MinBlockTime service.Duration `toml:"min_block_time"`
	// MaxBackdating, unless zero, is how much older than the true time the ledger's timestamps may be. A sequencer
	// that catches up after a stall backdates its blocks. Without a bound, a past delivery's timestamp proves nothing.
	MaxBackdating service.Duration `toml:"max_backdating"`
	// MinFinalityTime, for a ledger that is final by a tag, is the least time from a block's publication until it has the tag.
	// With it, a delivery of a newer entry is proof of theft, and so is a forgery that a head of up to this age lacks.
	MinFinalityTime service.Duration `toml:"min_finality_time"`
	// PauseTipGwei is the first priority fee offered. Only the key's balance and the node limit the fee bumps.
	PauseTipGwei uint64 `toml:"pause_tip_gwei"`
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	ledger := func(skew, blockTime time.Duration) LedgerConfig {
		return LedgerConfig{
			MaxHeadAge: service.Duration{Duration: time.Minute}, Skew: service.Duration{Duration: skew},
			MinBlockTime: service.Duration{Duration: blockTime}, PauseTipGwei: 10_000,
		}
	}
	// Ashgrove needs less skew, because its long block time adds margin: the last block that can prove a delivery early is
	// the one before the block that makes the entry final.
	return Config{
		Lookback: service.Duration{Duration: 24 * time.Hour},
		Ashgrove: ledger(time.Second, 12*time.Second),
		Brindle:  RouteConfig{LedgerConfig: ledger(2*time.Second, time.Second)},
	}
}

func (l LedgerConfig) timing(source *follower, confirmations protocol.Confirmations) judge.Timing {
	return judge.Timing{Skew: l.Skew.Duration, MinBlockTime: source.minBlockTime(l), Confirmations: confirmations}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	config.Routes = configfile.DefaultRoutes(path, config.Brindle)
	err := errors.Join(configfile.CheckAmounts(path, "max_unverified"), configfile.Load(path, &config))
	configfile.Resolve(path, &config.Deployment, &config.DataDir)
	configfile.Resolve(path, slices.Concat(config.Key.Files(), config.Brindle.Key.Files())...)
	config.Routes.Resolve(path, func(route *RouteConfig) []*string { return route.Key.Files() })
	configfile.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements configfile.Validator.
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
	checkRoute := func(table string, route RouteConfig) error { return route.validate(table) }
	return errors.Join(c.Ashgrove.validate("ashgrove"), c.Routes.Check(c.Brindle, checkRoute), c.Ops.Validate())
}

func (l LedgerConfig) validate(table string) error {
	if l.MaxHeadAge.Duration <= 0 || l.Skew.Duration <= 0 || l.PauseTipGwei == 0 {
		return fmt.Errorf("[%s] max_head_age, skew and pause_tip_gwei must be positive", table)
	}
	if l.MinBlockTime.Duration < 0 || l.MaxBackdating.Duration < 0 || l.MinFinalityTime.Duration < 0 {
		return fmt.Errorf("[%s] min_block_time, max_backdating and min_finality_time cannot be negative", table)
	}
	if len(l.URLs) == 2 || len(slices.Compact(slices.Sorted(slices.Values(l.URLs)))) < len(l.URLs) {
		return fmt.Errorf("%s.urls must list one node, or three or more different ones: either of two could keep the monitor from pausing", table)
	}
	return ethrpc.CheckURLs(table+".urls", l.URLs...)
}
