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
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`
	// DataDir is the folder for evidence, and for progress that the monitor can rebuild.
	DataDir string `toml:"data_dir"`
	// Webhook is an http or https URL to which alerts are posted.
	Webhook string `toml:"webhook,omitempty"`

	// Lookback is how far back the monitor reads when it starts with an empty disk.
	Lookback service.Duration `toml:"lookback"`
	// MaxUnverified is how many dollars may be delivered beyond what the source's node shows, before the monitor pauses. Without
	// it, the monitor pauses once deliveries have been over 4% of the daily cap ahead for the source's `max_head_age`.
	MaxUnverified protocol.Amount `toml:"max_unverified"`

	Ashgrove LedgerConfig `toml:"ashgrove"`
	Brindle  RouteConfig  `toml:"brindle"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[RouteConfig] `toml:"route,omitempty"`
	// Key is the key that can pause the bridge, and do nothing else. It needs gas on both ledgers.
	Key keys.Config `toml:"key,omitempty"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// RouteConfig describes a route's destination, and names the key that pauses both of the route's ends.
type RouteConfig struct {
	LedgerConfig
	// Key is the route's own key, in place of `[key]`.
	Key keys.Config `toml:"key,omitempty"`
}

// IsSet implements configfile.Table.
func (r RouteConfig) IsSet() bool { return len(r.URLs) > 0 }

// OwnKey is for daemon.RouteKeys.
func (r RouteConfig) OwnKey() keys.Config { return r.Key }

// LedgerConfig describes one ledger: the operator's own nodes, the ledger's timing, and the fee for a pause.
type LedgerConfig struct {
	// URLs are your own nodes of the ledger: one, or three or more, of which more than half must agree.
	URLs []string `toml:"urls"`
	// MaxHeadAge is how old the node's newest block may be before the alert `blind` fires.
	MaxHeadAge service.Duration `toml:"max_head_age"`
	// Skew is how far the ledger's timestamps may be ahead of this machine's clock. It delays a pause by as much.
	Skew service.Duration `toml:"skew"`
	// MinBlockTime is the least difference between the timestamps of consecutive blocks, or "0s" if blocks can share one. An exact
	// value lets the monitor prove more deliveries early. If blocks come faster, the monitor uses one second or zero instead.
	MinBlockTime service.Duration `toml:"min_block_time"`
	// MaxBackdating is how much older than the true time a block's timestamp can be, as when a sequencer catches up after a stall.
	// Without it, a past delivery's timestamp proves nothing.
	MaxBackdating service.Duration `toml:"max_backdating"`
	// MinFinalityTime is the least time from a block's publication until it has the finality tag, on a ledger that is final by a
	// tag. With it, the delivery of a newer transfer is proof of theft.
	MinFinalityTime service.Duration `toml:"min_finality_time"`
	// PauseTipGwei is the first priority fee that a pause offers. Only the key's balance and the node limit how far it is raised.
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
