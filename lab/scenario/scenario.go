// Package scenario reads and writes scenario files, and turns one into the
// exact transfers that a run will send. docs/scenarios.md describes the format.
package scenario

import (
	"fmt"
	"time"
)

// Unit is one dollar in the tokens' base units. Scenario files count whole
// dollars; schedules and openings count base units.
const Unit = 1_000_000

// LaneLimits is the largest transfer of each lane, in whole units.
var LaneLimits = [3]uint64{1_000, 25_000, 250_000}

// USDC is the Dollar that puts Circle's token on Ashgrove.
const USDC = "usdc"

// Scenario is one scenario file, with its defaults filled in.
type Scenario struct {
	Name     string        `toml:"name"`
	Seed     int64         `toml:"seed"`
	Duration Duration      `toml:"duration"`
	Drain    Duration      `toml:"drain"`
	Dollar   string        `toml:"dollar,omitempty"` // Ashgrove's token: USDC, or else the stand-in
	Ashgrove ChainSettings `toml:"ashgrove"`
	Brindle  ChainSettings `toml:"brindle"`
	// Destinations are the further routes. Brindle's is always the first.
	Destinations []Destination   `toml:"destination,omitempty"`
	Caps         Caps            `toml:"caps,omitempty"`
	Providers    Providers       `toml:"providers,omitempty"`
	KMS          KMS             `toml:"kms,omitempty"`
	Users        Users           `toml:"users"`
	Gateway      GatewaySettings `toml:"gateway,omitempty"`
	Fillers      Fillers         `toml:"fillers,omitempty"`
	API          APISettings     `toml:"api,omitempty"`
	Traffic      []Phase         `toml:"traffic,omitempty"`
	Faults       []Fault         `toml:"fault,omitempty"`
	Expect       Expect          `toml:"expect,omitempty"`

	route int // whose view this is; see On
}

// The forks whose rules a ledger can have.
const (
	Osaka     = "osaka"
	Amsterdam = "amsterdam"
)

// EthereumTxGas is the most gas of a transaction under Osaka, and the most execution gas under Amsterdam.
const EthereumTxGas = 1 << 24

// ChainSettings sets one ledger's pace and how unsettled it is.
type ChainSettings struct {
	BlockTime     Duration `toml:"block_time"`
	ReorgEvery    Duration `toml:"reorg_every"`          // mean gap between random reorgs; zero means none
	ReorgDepth    []int    `toml:"reorg_depth"`          // least and most blocks that a random reorg replaces
	Confirmations []uint64 `toml:"confirmations"`        // by lane
	GasLimit      uint64   `toml:"gas_limit,omitempty"`  // of a block; zero leaves it to the network
	MaxTxGas      uint64   `toml:"max_tx_gas,omitempty"` // zero leaves it to the network
	MaxTxKiB      uint64   `toml:"max_tx_kib,omitempty"` // zero leaves it to the network
	// DropAdmin lets a reorg drop the admin's and the guardian's transactions, as it does the users'.
	DropAdmin bool `toml:"drop_admin,omitempty"`

	Fork   string   `toml:"fork,omitempty"`    // empty is Osaka
	ForkAt Duration `toml:"fork_at,omitempty"` // the ledger has Osaka's rules until then

	// These two are for destinations.
	OneUpdate *bool `toml:"one_update,omitempty"` // nil is true
	Users     int   `toml:"users,omitempty"`      // the route has the first so many users; zero is all
}

// TakesOneUpdate tells whether a destination's Minter takes one delivery a block, and not any number.
func (l ChainSettings) TakesOneUpdate() bool { return l.OneUpdate == nil || *l.OneUpdate }

// Caps are in whole units. Zero leaves a cap at the network's default.
type Caps struct {
	DailyMint   uint64 `toml:"daily_mint,omitempty"`
	DailyPayout uint64 `toml:"daily_payout,omitempty"`
	Burst       uint64 `toml:"burst,omitempty"` // of both inboxes
	// BurstRefill is how long an empty burst bucket takes to fill. If it is zero and Burst is not, that is 40 s.
	BurstRefill Duration `toml:"burst_refill,omitempty"`
}

// Providers are the limits with which nodes answer the bridge's services, as hosted nodes do. Zero means no limit.
type Providers struct {
	MaxReplyMiB float64 `toml:"max_reply_mib,omitempty"`
	MaxLogs     int     `toml:"max_logs,omitempty"`    // in one reply
	MaxRange    uint64  `toml:"max_range,omitempty"`   // blocks in one log query
	LogScanMS   uint64  `toml:"log_scan_ms,omitempty"` // how long a log query takes for each block of its range
	FeeCap      float64 `toml:"fee_cap,omitempty"`     // on a transaction's gas times its max fee, in whole native tokens
	KeepStates  uint64  `toml:"keep_states,omitempty"` // how many of the newest blocks' states can be read
}

// KMS describes the stand-in for a cloud's key management service.
type KMS struct {
	Delay Duration `toml:"delay,omitempty"` // of each signature
}

// HasKMS tells whether the services keep their keys in a KMS, and not in files.
func (s *Scenario) HasKMS() bool { return s.KMS != KMS{} }

// Users describes who sends and receives. The first Hot users are the hot ones.
type Users struct {
	Count      int     `toml:"count"`
	Hot        int     `toml:"hot,omitempty"`
	HotShare   float64 `toml:"hot_share,omitempty"`
	FundAll    bool    `toml:"fund_all,omitempty"`
	IdleSupply uint64  `toml:"idle_supply,omitempty"`
	// Apps and Partners are accounts beyond Count. Apps send the batched transfers, and partners receive every burn.
	Apps     int `toml:"apps,omitempty"`
	Partners int `toml:"partners,omitempty"`
	// BlockedPartners is how many of the partners the dollar token will not credit.
	BlockedPartners int `toml:"blocked_partners,omitempty"`
}

// Phase is steady traffic from At until its route's next phase begins.
type Phase struct {
	Route        string   `toml:"route,omitempty"` // empty is Brindle's
	At           Duration `toml:"at"`
	Deposits     float64  `toml:"deposits"` // a second
	Burns        float64  `toml:"burns"`
	StuckShare   float64  `toml:"stuck_share,omitempty"`
	BlockedShare float64  `toml:"blocked_share,omitempty"`
	NewShare     float64  `toml:"new_share,omitempty"`  // of deposits, each to an address that has never held the token
	FastShare    float64  `toml:"fast_share,omitempty"` // of the deposits of up to 1,000 that are not instant
	Amounts      []Band   `toml:"amounts,inline"`
	// Onward is further burns a second, whose money goes on to the route OnwardTo.
	Onward   float64 `toml:"onward,omitempty"`
	OnwardTo string  `toml:"onward_to,omitempty"`
	// The apps send these transfers, many to a transaction.
	BatchDeposits bool `toml:"batch_deposits,omitempty"`
	BatchBurns    bool `toml:"batch_burns,omitempty"`
	// Via is ViaGateway or empty. The shares below need it.
	Via          string  `toml:"via,omitempty"`
	InstantShare float64 `toml:"instant_share,omitempty"` // of the deposits of up to 1,000
	RetryShare   float64 `toml:"retry_share,omitempty"`   // of requests, which are also sent to another replica
	// Flood is further deposits a second, which the last account sends. It gives up each that gets 429.
	Flood float64 `toml:"flood,omitempty"`
}

// Band is a range of whole amounts, drawn log-uniformly.
type Band struct {
	Share float64 `toml:"share"`
	Min   uint64  `toml:"min"`
	Max   uint64  `toml:"max"`
}

// BacklogAge is the wait that P5 allows. A transfer that has waited longer is part of a backlog.
const BacklogAge = 30 * time.Second

// Expect is what must hold besides safety. A nil field asserts nothing.
type Expect struct {
	MintP99    *Duration `toml:"mint_p99,omitempty"`
	ReleaseP99 *Duration `toml:"release_p99,omitempty"`
	// AcceptP99 and InstantP99 run from when a request to the gateway was due, to its acknowledgement and to its credit.
	AcceptP99  *Duration `toml:"accept_p99,omitempty"`
	InstantP99 *Duration `toml:"instant_p99,omitempty"`
	AcceptMax  *Duration `toml:"accept_max,omitempty"`
	// ToBlockP99 runs from a request's acknowledgement to its first block.
	ToBlockP99 *Duration `toml:"to_block_p99,omitempty"`
	// WebhookP99 runs from the block that makes a payment's end final until its account's webhook has the event.
	WebhookP99 *Duration `toml:"webhook_p99,omitempty"`
	// FastP99 runs from when a fast deposit was due until its recipient is first credited.
	FastP99 *Duration `toml:"fast_p99,omitempty"`
	// FillerLoss limits what any one filler paid and was never repaid, in whole units.
	FillerLoss *uint64 `toml:"filler_loss,omitempty"`
	// WorstMinuteP99 limits mints and releases in each minute of the run.
	WorstMinuteP99 *Duration `toml:"worst_minute_p99,omitempty"`
	// LaneP99 limits mints and releases in each lane. Lane 2 has too few transfers to show in the p99 of all.
	LaneP99 *Duration `toml:"lane_p99,omitempty"`
	// RedeliveryP99 limits the time from a reorg to the next delivery, of the mints and of the releases that it undid.
	RedeliveryP99 *Duration `toml:"redelivery_p99,omitempty"`
	// ClearedBy is a moment from which no mint or release may have waited longer than BacklogAge.
	ClearedBy *Duration `toml:"cleared_by,omitempty"`
	Paused    *bool     `toml:"paused,omitempty"`
	Drained   *bool     `toml:"drained,omitempty"`
	// Route replaces all of the above for the routes that it names.
	Route map[string]Expect `toml:"route,omitempty"`
}

// Default is the scenario that a file's keys are laid over. It lacks a duration.
func Default() *Scenario {
	return &Scenario{
		Drain:    Duration{10 * time.Minute},
		Ashgrove: ChainSettings{BlockTime: Duration{12 * time.Second}, ReorgDepth: []int{1, 3}, Confirmations: []uint64{8, 16, 32}},
		Brindle:  ChainSettings{BlockTime: Duration{time.Second}, ReorgDepth: []int{1, 2}, Confirmations: []uint64{3, 6, 12}},
		Users:    Users{Count: 10_000},
	}
}

// DefaultAmounts is a remittance app's mix, for a first phase that names no amounts.
func DefaultAmounts() []Band {
	return []Band{{0.950, 10, 1_000}, {0.049, 1_000, 25_000}, {0.001, 25_000, 250_000}}
}

// Duration is a time.Duration that files spell as Go does, such as "1m30s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a duration: write one such as \"90s\" or \"2m\"", text)
	}
	d.Duration = parsed
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }
