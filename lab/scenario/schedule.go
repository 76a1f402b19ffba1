package scenario

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Transfer is one deposit or burn that a user will send.
type Transfer struct {
	At        time.Duration // when it is sent, from the start of the run
	Amount    uint64        // base units
	Nonce     uint64        // how many transactions the sender has sent on this ledger before
	Sender    User
	Batched   bool // it is sent by depositMany or burnMany
	Nth       int  // its index in its transaction
	From, To  common.Address
	ToRefused bool // the last ledger will not credit To
	IsFast    bool // a deposit that offers a filler a fee
	// IsOnward marks a burn whose money goes on to To on the route OnwardTo.
	IsOnward bool
	OnwardTo uint8
	Request
}

// Schedule is all that the users of one route will send. It is a pure function of the scenario.
type Schedule struct {
	Scenario *Scenario // as the route sees it
	// Transfers holds the deposits (at Ashgrove) and the burns (at Brindle), in order of time.
	// The transfers of a batch are adjacent.
	Transfers [2][]Transfer

	routes   []*Schedule
	everyone []common.Address // with fund_all only, in the order of their indexes
}

// Schedule draws every transfer of every route from the seed, and returns this route's.
func (s *Scenario) Schedule() *Schedule {
	views := s.Routes()
	drafts := make([][2][]draft, len(views))
	wanted := map[User]int{}
	for route, view := range views {
		for _, chain := range protocol.Sides {
			drafts[route][chain] = view.intoTransactions(chain, view.draw(chain))
			for _, d := range drafts[route][chain] {
				wanted[d.Sender], wanted[d.recipient] = 0, 0
			}
		}
	}
	if s.Users.FundAll {
		for user := range User(s.Users.Count) {
			wanted[user] = 0
		}
	}
	users := slices.Sorted(maps.Keys(wanted))
	for i, user := range users {
		wanted[user] = i
	}
	addresses, routes := addressesOf(users), make([]*Schedule, len(views))
	for route, view := range views {
		routes[route] = &Schedule{Scenario: view, routes: routes}
		if treasuries, _ := slices.BinarySearch(users, views[len(views)-1].TreasuryUser()); s.Users.FundAll {
			routes[route].everyone = addresses[:treasuries]
		}
		for _, chain := range protocol.Sides {
			routes[route].Transfers[chain] = address(drafts[route][chain], chain, func(u User) common.Address { return addresses[wanted[u]] })
		}
	}
	shareNonces(routes)
	return routes[s.route]
}

// Routes returns every route's schedule, with Brindle's first.
func (s *Schedule) Routes() []*Schedule {
	if s.routes == nil {
		return []*Schedule{s}
	}
	return s.routes
}

func address(drafts []draft, chain protocol.Side, of func(User) common.Address) []Transfer {
	transfers, refused := make([]Transfer, len(drafts)), [2][]common.Address{Refused(protocol.Ashgrove), Refused(protocol.Brindle)}
	for i, d := range drafts {
		d.From, d.To = of(d.Sender), of(d.recipient)
		last := chain.Other()
		if d.IsOnward {
			last = protocol.Brindle
		}
		if d.ToRefused {
			d.To = refused[last][d.recipient%refusedCount]
		} else if d.toNewcomer {
			d.To = newcomer(i)
		}
		transfers[i] = d.Transfer
	}
	return transfers
}

// shareNonces numbers each sender's transactions on Ashgrove across all routes, in order of time.
func shareNonces(routes []*Schedule) {
	var deposits []*Transfer
	for _, route := range routes {
		for i := range route.Transfers[protocol.Ashgrove] {
			if t := &route.Transfers[protocol.Ashgrove][i]; !t.ViaGateway {
				deposits = append(deposits, t)
			}
		}
	}
	slices.SortStableFunc(deposits, func(a, b *Transfer) int { return cmp.Compare(a.At, b.At) })
	sent := map[User]uint64{}
	for _, t := range deposits {
		if t.Nth == 0 {
			sent[t.Sender]++
		}
		t.Nonce = sent[t.Sender] - 1
	}
}

// draft is a transfer that has no addresses yet.
type draft struct {
	Transfer
	recipient  User
	toNewcomer bool
}

// draw makes one ledger's transfers, in order of arrival. Each ledger has its
// own random stream, so that changing the burns leaves the deposits as they were.
func (s *Scenario) draw(chain protocol.Side) (drafts []draft) {
	random := s.stream(chain, forArrivals)
	companies := s.stream(chain, forCompanies)
	newcomers := s.stream(chain, forNewcomers)
	requests, speeds := s.stream(chain, forRequests), s.stream(chain, forSpeeds)
	floods, users := s.stream(chain, forFloods), s.population()
	for i, phase := range s.Traffic {
		rate, refusedShare, batched := phase.Deposits+phase.Flood, phase.StuckShare, phase.BatchDeposits
		if chain == protocol.Brindle {
			rate, refusedShare, batched = phase.Burns, phase.BlockedShare, phase.BatchBurns
		}
		if rate == 0 || phase.routeName() != s.RouteName() {
			continue
		}
		for at := range s.arrivals(i, rate, random) {
			d := draft{Transfer{
				Sender:    users.draw(random),
				At:        at,
				Amount:    drawAmount(random, phase.Amounts) * Unit,
				Batched:   batched,
				ToRefused: random.Float64() < refusedShare,
			}, users.draw(random), chain == protocol.Ashgrove && newcomers.Float64() < phase.NewShare}
			if batched {
				d.Sender = User(s.Users.Count + companies.IntN(s.Users.Apps))
			}
			if phase.Via == ViaGateway {
				s.intoRequest(&d, phase, chain, requests)
				d.IsFlood = chain == protocol.Ashgrove && floods.Float64()*rate < phase.Flood
			}
			d.IsFast = chain == protocol.Ashgrove && speeds.Float64() < phase.FastShare && d.Amount <= largestInstant && !d.Instant
			if chain == protocol.Brindle && s.Users.Partners > 0 {
				partner := companies.IntN(s.Users.Partners)
				d.recipient, d.ToRefused = User(s.Users.Count+s.Users.Apps+partner), d.ToRefused || partner < s.Users.BlockedPartners
			}
			drafts = append(drafts, d)
		}
	}
	if chain == protocol.Brindle {
		drafts = s.withOnward(drafts)
	}
	s.numberRequests(chain, drafts)
	return drafts
}

// arrivals yields the moments of a Poisson process that lasts for a phase.
func (s *Scenario) arrivals(phase int, rate float64, random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		at, end := s.Traffic[phase].At.Seconds()+random.ExpFloat64()/rate, s.phaseEnd(phase).Seconds()
		for at < end && yield(time.Duration(at*float64(time.Second))) {
			at += random.ExpFloat64() / rate
		}
	}
}

// Each of these is drawn from a stream of its own, so that it leaves a seed's other choices as they were.
const (
	forArrivals = iota
	forCompanies
	forNewcomers
	forRequests
	forSpeeds
	forAccounts
	forOnward
	forFloods
)

// stream returns one of the random streams of one of the route's ledgers. No other ledger, and no other route, draws from it.
func (s *Scenario) stream(chain protocol.Side, purpose uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Seed), uint64(s.route)<<32+2*purpose+uint64(chain)))
}

// PhaseAt returns the route's traffic at a moment of the run, which is none before the first phase and after the last.
func (s *Scenario) PhaseAt(at time.Duration) Phase {
	for i, phase := range s.Traffic {
		if phase.routeName() == s.RouteName() && phase.At.Duration <= at && at < s.phaseEnd(i) {
			return phase
		}
	}
	return Phase{}
}

func (s *Scenario) phaseEnd(i int) time.Duration {
	for _, next := range s.Traffic[i+1:] {
		if next.routeName() == s.Traffic[i].routeName() {
			return min(next.At.Duration, s.Duration.Duration)
		}
	}
	return s.Duration.Duration
}

func (u Users) draw(random *rand.Rand) User {
	if u.Hot == u.Count || (u.Hot > 0 && random.Float64() < u.HotShare) {
		return User(random.IntN(u.Hot))
	}
	return User(u.Hot + random.IntN(u.Count-u.Hot))
}

func drawAmount(random *rand.Rand, bands []Band) uint64 {
	total := 0.0
	for _, band := range bands {
		total += band.Share
	}
	pick := random.Float64() * total
	var band Band
	for _, band = range bands {
		if pick -= band.Share; pick < 0 {
			break
		}
	}
	amount := float64(band.Min) * math.Pow(float64(band.Max)/float64(band.Min), random.Float64())
	return min(max(uint64(math.Round(amount)), band.Min), band.Max)
}
