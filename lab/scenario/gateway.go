package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// ViaGateway is the Via of a phase whose transfers are HTTP requests to the company's gateway.
const ViaGateway = "gateway"

// The gateway's databases.
const (
	PostgreSQL = "postgresql"
	SQLite     = "sqlite"
	Patroni    = "patroni"
)

// PatroniMachines is how many machines run PostgreSQL, Patroni and etcd.
const PatroniMachines = 3

const maxReplicas, maxAccounts = 16, 10_000

const (
	// largestInstant is the most that a payment asks to be paid at once, from the float or by a filler.
	largestInstant = 1_000 * Unit
	// latestRepeat is how long after a request its copy may be sent.
	latestRepeat = time.Minute
)

// Treasury is the address of the TreasuryUser of Brindle's route.
var Treasury = Default().TreasuryUser().Address()

// TreasuryUser is the company's account on the route, whose key the gateway has. Each route has its own, because each has
// gateway processes of its own, and two owners of one key's nonces on Ashgrove would clash.
func (s *Scenario) TreasuryUser() User { return User(math.MaxUint32 - uint32(s.route)) }

// GatewaySettings describe the company's gateway.
type GatewaySettings struct {
	Float    uint64 `toml:"float,omitempty"`    // whole units
	Database string `toml:"database,omitempty"` // empty is PostgreSQL
	Replicas int    `toml:"replicas,omitempty"` // zero: two, or one on SQLite
	Accounts int    `toml:"accounts,omitempty"` // zero: one
	// Zero leaves each of these to the gateway.
	Retention Duration `toml:"retention,omitempty"`
	MaxQueue  Duration `toml:"max_queue,omitempty"`
	SendRate  int      `toml:"send_rate,omitempty"`
	// FollowEvents has the load read every event as it appears, for the checker to judge. It is off by default because it
	// takes CPU from a measured run. Turn it on to test faults (journal/gateway-power-cuts.md).
	FollowEvents bool `toml:"follow_events,omitempty"`
}

// ReplicaCount is how many replicas the company runs.
func (g GatewaySettings) ReplicaCount() int {
	if g.Database == SQLite {
		return 1
	}
	return cmp.Or(g.Replicas, 2)
}

// APISettings describe both replicas of the status API.
type APISettings struct {
	Retention Duration `toml:"retention,omitempty"` // of the index; zero keeps everything
}

// HasGateway tells whether the scenario's network runs a gateway.
func (s *Scenario) HasGateway() bool {
	return s.Gateway != GatewaySettings{} ||
		slices.ContainsFunc(s.Traffic, func(p Phase) bool { return p.Via == ViaGateway }) ||
		slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.HitsCompany() })
}

// HasWebhook tells whether the gateway posts its events to the load. That takes CPU, so it does only if the file names
// accounts, or limits the webhook's delay.
func (s *Scenario) HasWebhook() bool {
	return s.Gateway.Accounts > 0 || s.Expects(func(e Expect) bool { return e.WebhookP99 != nil })
}

// HitsCompany tells whether one of the fault's targets is a gateway, or a part of their database.
func (f Fault) HitsCompany() bool {
	return slices.ContainsFunc(f.Target, func(t Target) bool {
		return slices.Contains([]Kind{Gateway, GatewayDB, DatabaseMachine, DatabaseRole}, t.Kind())
	})
}

// Request is how a transfer is asked of the gateway. It is zero for one that is sent straight to a ledger.
type Request struct {
	ViaGateway  bool
	Instant     bool
	Repeated    bool // a copy goes to another replica, RepeatAfter later
	RepeatAfter time.Duration
	Number      uint64 // of a burn, in its owner's window; from 1
	Account     int    // that sends the request; from 0
	IsFlood     bool
}

// intoRequest makes a draft a request to the gateway. Half of the copies race their originals.
func (s *Scenario) intoRequest(d *draft, p Phase, chain protocol.Side, random *rand.Rand) {
	instant, repeated, delay := random.Float64(), random.Float64(), 2*random.Float64()-1
	d.ViaGateway = true
	if d.Repeated = repeated < p.RetryShare; d.Repeated {
		d.RepeatAfter = time.Duration(max(0, delay) * float64(min(latestRepeat, s.Duration.Duration)))
	}
	if chain == protocol.Ashgrove {
		d.Sender, d.Instant = s.TreasuryUser(), d.Amount <= largestInstant && instant < p.InstantShare
	}
}

// numberRequests gives each request its account, and each customer's burn the next number of its window.
func (s *Scenario) numberRequests(chain protocol.Side, drafts []draft) {
	random, numbers := s.stream(chain, forAccounts), map[User]uint64{}
	upTo := []float64{1} // the sums of the first accounts' weights, of which the nth is 1/n
	others := s.Gateway.Accounts
	if slices.ContainsFunc(s.Traffic, func(p Phase) bool { return p.Flood > 0 }) {
		others--
	}
	for n := 2; n <= others; n++ {
		upTo = append(upTo, upTo[n-2]+1/float64(n))
	}
	for i := range drafts {
		if d := &drafts[i]; d.IsFlood {
			d.Account = others
		} else if d.ViaGateway {
			if d.Account, _ = slices.BinarySearch(upTo, random.Float64()*upTo[len(upTo)-1]); chain == protocol.Brindle {
				numbers[d.Sender]++
				d.Number = numbers[d.Sender]
			}
		}
	}
}

func (g GatewaySettings) validate() *keyError {
	switch {
	case g.Float > maxWholeUnits:
		return badKey("float", "must be at most %d", uint64(maxWholeUnits))
	case g.Database != "" && g.Database != PostgreSQL && g.Database != SQLite && g.Database != Patroni:
		return badKey("database", "must be %q, %q or %q", PostgreSQL, SQLite, Patroni)
	case g.Replicas < 0 || g.Replicas > maxReplicas:
		return badKey("replicas", "must be from 1 to %d", maxReplicas)
	case g.Replicas > 1 && g.Database == SQLite:
		return badKey("replicas", "must be 1 on SQLite, whose file only one process can use")
	case g.Accounts < 0 || g.Accounts > maxAccounts:
		return badKey("accounts", "must be from 1 to %d", maxAccounts)
	}
	return nil
}

func (p Phase) validateVia() *keyError {
	switch isDirect := p.Via == ""; {
	case !isDirect && p.Via != ViaGateway:
		return badKey("via", "must be %q, or left out for transfers that go straight to the ledgers", ViaGateway)
	case !isDirect && (p.BatchDeposits || p.BatchBurns):
		return badKey("via", "excludes batch_deposits and batch_burns, because the gateway makes its own batches")
	case isDirect && p.InstantShare != 0:
		return badKey("instant_share", "needs via = %q", ViaGateway)
	case isDirect && p.Flood != 0, p.Flood < 0:
		return badKey("flood", "needs via = %q, and may not be negative", ViaGateway)
	case isDirect && p.RetryShare != 0:
		return badKey("retry_share", "needs via = %q", ViaGateway)
	}
	return cmp.Or(checkShare("instant_share", p.InstantShare), checkShare("retry_share", p.RetryShare))
}
