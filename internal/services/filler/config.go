package filler

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// Config is a filler's TOML file. It names no data folder, because the ledgers have all that a filler needs.
type Config struct {
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`

	Ashgrove Nodes       `toml:"ashgrove"`
	Brindle  RouteConfig `toml:"brindle"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[RouteConfig] `toml:"route,omitempty"`
	// Key is the key that holds the tokens, and pays for gas, on every destination.
	Key keys.Config `toml:"key"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// Nodes says how to read one ledger.
type Nodes struct {
	// URLs are the ledger's nodes. Three outvote a liar.
	URLs []string `toml:"urls"`
	// MaxHeadAge is how old the newest block may be before the filler stops.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// RouteConfig has a destination's nodes, what a transaction there may cost, and the route's policy.
type RouteConfig struct {
	Nodes
	// MaxFeeGwei is the highest gas price that a fill pays.
	MaxFeeGwei uint64 `toml:"max_fee_gwei"`
	// MaxTxGas is the most gas that one transaction may use.
	MaxTxGas uint64 `toml:"max_tx_gas"`
	Policy
}

// Policy says which lots are worth their risk.
type Policy struct {
	// Confirmations is how many blocks a lot (the fast deposits that are filled together) must wait, by its sum in ascending order.
	// The deposit's own block is the first. A lot above the last sum is never filled.
	Confirmations []Tier `toml:"confirmations,omitempty"`
	// MaxAtRisk is the most dollars that the filler has paid out and not been repaid.
	MaxAtRisk protocol.Amount `toml:"max_at_risk"`
	// MaxPerSender is the part of `max_at_risk` that one depositor may take. Raise it to serve a company's batches.
	MaxPerSender protocol.Amount `toml:"max_per_sender"`
	// LossWindow is how long a fill that is never repaid counts toward those two limits. It is at least 28 hours.
	LossWindow service.Duration `toml:"loss_window"`
	// MinFeeBps is what a lot's fee must leave after its gas, in hundredths of a percent.
	MinFeeBps uint16 `toml:"min_fee_bps"`
	// CoinPrice is the dollars that one of the destination's native coins is worth, for valuing gas. Too high a price only passes
	// over small deposits.
	CoinPrice protocol.Amount `toml:"coin_price"`
	// MinLifetime is how long a deposit must have left before it expires. A spent daily cap takes up to 25 hours to come back, and
	// the clients give a fast deposit 26.
	MinLifetime service.Duration `toml:"min_lifetime"`
	// MaxStall is how long a final deposit may wait for its mint before the filler stops filling the route.
	MaxStall service.Duration `toml:"max_stall"`
}

// Tier is the confirmations that a lot needs if its payments add up to at most UpTo.
type Tier struct {
	UpTo   protocol.Amount `toml:"up_to"`
	Blocks uint64          `toml:"blocks"`
}

// DefaultTiers are those of a file that lists none.
var DefaultTiers = []Tier{{1_000 * protocol.Unit, 1}, {25_000 * protocol.Unit, 4}}

const (
	// leastTxGas fits one payment to a new holder.
	leastTxGas = 400_000
	// longestLifetime is that of a deposit whose ledger is final by a tag.
	longestLifetime = protocol.MaxLifetime + protocol.TagAllowance
)

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	nodes := Nodes{MaxHeadAge: service.Duration{Duration: ethrpc.DefaultMaxAge}}
	return Config{Ashgrove: nodes, Brindle: RouteConfig{Nodes: nodes, MaxFeeGwei: 500, MaxTxGas: params.MaxTxGas, Policy: Policy{
		MaxAtRisk: 25_000 * protocol.Unit, MaxPerSender: 5_000 * protocol.Unit, LossWindow: service.Duration{Duration: 7 * 24 * time.Hour},
		MinFeeBps: 1, CoinPrice: 5_000 * protocol.Unit,
		MinLifetime: service.Duration{Duration: 25*time.Hour + 30*time.Minute}, MaxStall: service.Duration{Duration: time.Minute},
	}}}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	config.Routes = configfile.DefaultRoutes(path, config.Brindle)
	if err := configfile.CheckAmounts(path, "up_to", "max_at_risk", "max_per_sender", "coin_price"); err != nil {
		return config, err
	}
	err := configfile.Load(path, &config)
	configfile.Resolve(path, &config.Deployment)
	configfile.Resolve(path, config.Key.Files()...)
	configfile.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements configfile.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" {
		return errors.New("deployment is required")
	}
	return errors.Join(c.Ashgrove.check("ashgrove"), c.Routes.Check(c.Brindle, checkRoute), c.Key.Validate(), c.Ops.Validate())
}

// IsSet implements configfile.Table.
func (n Nodes) IsSet() bool { return len(n.URLs) > 0 }

func (n Nodes) check(key string) error {
	if n.MaxHeadAge.Duration <= 0 {
		return errors.New(key + ".max_head_age must be positive")
	}
	return ethrpc.CheckURLs(key+".urls", n.URLs...)
}

func checkRoute(key string, r RouteConfig) error {
	faults := []error{r.check(key)}
	need := func(holds bool, format string, args ...any) {
		if !holds {
			faults = append(faults, fmt.Errorf(key+"."+format, args...))
		}
	}
	need(r.MaxFeeGwei > 0, "max_fee_gwei must be positive")
	need(r.MaxTxGas >= leastTxGas, "max_tx_gas must be at least %d", leastTxGas)
	need(r.MaxAtRisk > 0, "max_at_risk must be positive")
	need(r.MaxPerSender > 0, "max_per_sender must be positive")
	need(r.LossWindow.Duration >= longestLifetime, "loss_window must be at least %s, for which a deposit can wait", longestLifetime)
	need(r.MinFeeBps <= protocol.MaxFillFeeBps, "min_fee_bps must be at most %d, the most that a deposit can offer", protocol.MaxFillFeeBps)
	need(r.MinLifetime.Duration > 0 && r.MinLifetime.Duration < protocol.MaxLifetime, "min_lifetime must be positive and under %s", protocol.MaxLifetime)
	need(r.MaxStall.Duration > 0, "max_stall must be positive")
	var last Tier
	for i, tier := range r.Confirmations {
		need(tier.Blocks > 0, "confirmations[%d].blocks must be at least 1, which is the deposit's own block", i)
		need(tier.UpTo > last.UpTo, "confirmations[%d].up_to must be more than %s", i, last.UpTo)
		need(tier.Blocks >= last.Blocks, "confirmations[%d].blocks must be at least the %d that a smaller amount waits", i, last.Blocks)
		last = tier
	}
	return errors.Join(faults...)
}
