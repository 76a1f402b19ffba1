package scenario

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// fundAllBalance is what fund_all gives every user on each ledger, besides what it will send.
const fundAllBalance = 100 * Unit

// Transfer is one deposit or burn that a user will send.
type Transfer struct {
	At        time.Duration // from the start of the run
	Amount    uint64        // base units
	Nonce     uint64        // how many transfers the sender has sent on this ledger before
	Sender    User
	From, To  common.Address
	ToRefused bool // the other ledger will not credit To
}

// Schedule is all that a scenario's users will send. It is a pure function of the scenario.
type Schedule struct {
	Scenario *Scenario
	// Transfers holds the deposits (at Ashgrove) and the burns (at Brindle), in order of time.
	Transfers [2][]Transfer

	everyone []common.Address // with fund_all only
}

// Opening is what genesis must put on one ledger. The vault must hold Brindle's Supply.
type Opening struct {
	Balances map[common.Address]uint64 // token balances in base units
	Supply   uint64                    // their sum
	Senders  []common.Address          // these need coin for gas, and on Ashgrove an allowance for the vault
	Refused  []common.Address
}

// Schedule draws every transfer from the seed.
func (s *Scenario) Schedule() *Schedule {
	schedule := &Schedule{Scenario: s}
	var recipients [2][]User
	wanted := map[User]int{}
	for _, chain := range Chains {
		schedule.Transfers[chain], recipients[chain] = s.draw(chain)
		for i, t := range schedule.Transfers[chain] {
			wanted[t.Sender], wanted[recipients[chain][i]] = 0, 0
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
		schedule.everyone = addresses
	}
	for _, chain := range Chains {
		refused := Refused(chain.Other())
		for i, recipient := range recipients[chain] {
			t := &schedule.Transfers[chain][i]
			t.From, t.To = addresses[wanted[t.Sender]], addresses[wanted[recipient]]
			if t.ToRefused {
				t.To = refused[recipient%refusedCount]
			}
		}
	}
	return schedule
}

// draw makes one ledger's transfers, less their addresses. Each ledger has its
// own random stream, so that changing the burns leaves the deposits as they were.
func (s *Scenario) draw(chain Chain) (transfers []Transfer, recipients []User) {
	random := rand.New(rand.NewPCG(uint64(s.Seed), uint64(chain)))
	nonces := map[User]uint64{}
	for i, phase := range s.Traffic {
		rate, refusedShare := phase.Deposits, phase.StuckShare
		if chain == Brindle {
			rate, refusedShare = phase.Burns, phase.BlockedShare
		}
		if rate == 0 {
			continue
		}
		end := s.phaseEnd(i).Seconds()
		for at := phase.At.Seconds() + random.ExpFloat64()/rate; at < end; at += random.ExpFloat64() / rate {
			sender := s.Users.draw(random)
			transfers = append(transfers, Transfer{
				At:        time.Duration(at * float64(time.Second)),
				Amount:    drawAmount(random, phase.Amounts) * Unit,
				Nonce:     nonces[sender],
				Sender:    sender,
				ToRefused: random.Float64() < refusedShare,
			})
			recipients = append(recipients, s.Users.draw(random))
			nonces[sender]++
		}
	}
	return transfers, recipients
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
func (s *Schedule) Opening(chain Chain) Opening {
	opening := Opening{Balances: map[common.Address]uint64{}, Refused: Refused(chain)}
	give := func(to common.Address, amount uint64) {
		opening.Balances[to] += amount
		opening.Supply += amount
	}
	for _, t := range s.Transfers[chain] {
		give(t.From, t.Amount)
		if t.Nonce == 0 {
			opening.Senders = append(opening.Senders, t.From)
		}
	}
	for _, user := range s.everyone {
		give(user, fundAllBalance)
	}
	if idle := s.Scenario.Users.IdleSupply; chain == Brindle && idle > 0 {
		give(IdleHolder, idle*Unit)
	}
	return opening
}
