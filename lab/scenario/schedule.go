package scenario

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// fundAllBalance is what fund_all gives every user on each ledger, besides what it will send.
const fundAllBalance = 100 * Unit

// Transfer is one deposit or burn that a user will send.
type Transfer struct {
	At        time.Duration // when it is sent, from the start of the run
	Amount    uint64        // base units
	Nonce     uint64        // how many transactions the sender has sent on this ledger before
	Sender    User
	Batched   bool // it is sent by depositMany or burnMany
	Nth       int  // its index in its transaction
	From, To  common.Address
	ToRefused bool // the other ledger will not credit To
	Request
}

// Schedule is all that a scenario's users will send. It is a pure function of the scenario.
type Schedule struct {
	Scenario *Scenario
	// Transfers holds the deposits (at Ashgrove) and the burns (at Brindle), in order of time.
	// The transfers of a batch are adjacent.
	Transfers [2][]Transfer

	everyone []common.Address // with fund_all only
}

// Opening is what genesis must put on one ledger. The Escrow must hold Brindle's Supply.
type Opening struct {
	Balances map[common.Address]uint64 // token balances in base units
	Supply   uint64                    // their sum
	Senders  []common.Address          // these send transactions, and so need coin for gas
	Refused  []common.Address
}

// Schedule draws every transfer from the seed.
func (s *Scenario) Schedule() *Schedule {
	schedule := &Schedule{Scenario: s}
	var drafts [2][]draft
	wanted := map[User]int{}
	for _, chain := range protocol.Sides {
		drafts[chain] = s.intoTransactions(chain, s.draw(chain))
		for _, d := range drafts[chain] {
			wanted[d.Sender], wanted[d.recipient] = 0, 0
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
	addresses := addressesOf(users)
	if s.Users.FundAll {
		schedule.everyone = slices.DeleteFunc(slices.Clone(addresses), func(a common.Address) bool { return a == Treasury })
	}
	for _, chain := range protocol.Sides {
		refused := Refused(chain.Other())
		schedule.Transfers[chain] = slices.Grow(schedule.Transfers[chain], len(drafts[chain]))
		for i, d := range drafts[chain] {
			d.From, d.To = addresses[wanted[d.Sender]], addresses[wanted[d.recipient]]
			if d.ToRefused {
				d.To = refused[d.recipient%refusedCount]
			} else if d.toNewcomer {
				d.To = newcomer(i)
			}
			schedule.Transfers[chain] = append(schedule.Transfers[chain], d.Transfer)
		}
	}
	return schedule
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
	random := rand.New(rand.NewPCG(uint64(s.Seed), uint64(chain)))
	// Apps, partners, newcomers and requests are drawn from other streams, so that they leave a seed's amounts and arrivals as they were.
	companies := rand.New(rand.NewPCG(uint64(s.Seed), uint64(chain)+2))
	newcomers := rand.New(rand.NewPCG(uint64(s.Seed), uint64(chain)+4))
	requests, numbers := rand.New(rand.NewPCG(uint64(s.Seed), uint64(chain)+6)), map[User]uint64{}
	for i, phase := range s.Traffic {
		rate, refusedShare, batched := phase.Deposits, phase.StuckShare, phase.BatchDeposits
		if chain == protocol.Brindle {
			rate, refusedShare, batched = phase.Burns, phase.BlockedShare, phase.BatchBurns
		}
		if rate == 0 {
			continue
		}
		end := s.phaseEnd(i).Seconds()
		for at := phase.At.Seconds() + random.ExpFloat64()/rate; at < end; at += random.ExpFloat64() / rate {
			d := draft{Transfer{
				Sender:    s.Users.draw(random),
				At:        time.Duration(at * float64(time.Second)),
				Amount:    drawAmount(random, phase.Amounts) * Unit,
				Batched:   batched,
				ToRefused: random.Float64() < refusedShare,
			}, s.Users.draw(random), chain == protocol.Ashgrove && newcomers.Float64() < phase.NewShare}
			if batched {
				d.Sender = User(s.Users.Count + companies.IntN(s.Users.Apps))
			}
			if phase.Via == ViaGateway {
				s.intoRequest(&d, phase, chain, requests, numbers)
			}
			if chain == protocol.Brindle && s.Users.Partners > 0 {
				partner := companies.IntN(s.Users.Partners)
				d.recipient, d.ToRefused = User(s.Users.Count+s.Users.Apps+partner), d.ToRefused || partner < s.Users.BlockedPartners
			}
			drafts = append(drafts, d)
		}
	}
	return drafts
}

// PhaseAt returns the traffic at a moment of the run, which is none before the first phase and after the last.
func (s *Scenario) PhaseAt(at time.Duration) Phase {
	for i, phase := range s.Traffic {
		if phase.At.Duration <= at && at < s.phaseEnd(i) {
			return phase
		}
	}
	return Phase{}
}

func (s *Scenario) phaseEnd(i int) time.Duration {
	if i+1 < len(s.Traffic) {
		return min(s.Traffic[i+1].At.Duration, s.Duration.Duration)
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

// Opening works out one ledger's genesis: each sender has what it will send.
func (s *Schedule) Opening(chain protocol.Side) Opening {
	opening := Opening{Balances: map[common.Address]uint64{}, Refused: Refused(chain)}
	give := func(to common.Address, amount uint64) {
		opening.Balances[to] += amount
		opening.Supply += amount
	}
	for _, t := range s.Transfers[chain] {
		give(t.From, t.Amount)
		if t.Nonce == 0 && t.Nth == 0 && !t.ViaGateway {
			opening.Senders = append(opening.Senders, t.From)
		}
	}
	for _, user := range s.everyone {
		give(user, fundAllBalance)
	}
	if s.Scenario.HasGateway() {
		// On Ashgrove, the float's worth lets refills run ahead of the instant payments that they replace.
		give(Treasury, s.Scenario.Gateway.Float*Unit)
		opening.Senders = append(opening.Senders, Treasury)
	}
	if flooded := s.Scenario.Flooded(chain); flooded > 0 {
		give(Flooder, uint64(flooded)*FloodAmount)
	}
	if idle := s.Scenario.Users.IdleSupply; chain == protocol.Brindle && idle > 0 {
		give(IdleHolder, idle*Unit)
	}
	return opening
}
