package scenario

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// FundAllBalance is what fund_all gives every user on each ledger, besides what it will send.
const FundAllBalance = 100 * Unit

// Opening is what genesis must put on one ledger. Each route's Escrow must hold the Supply of its destination.
type Opening struct {
	Balances map[common.Address]uint64 // token balances in base units
	Supply   uint64                    // their sum
	Senders  []common.Address          // these send transactions, and so need coin for gas
	Refused  []common.Address
	// Population is the users that fund_all funds, whatever the traffic, without the apps and the partners.
	Population []common.Address
}

func (o *Opening) give(to common.Address, amount uint64) {
	o.Balances[to] += amount
	o.Supply += amount
}

// Opening works out the genesis of one of the route's ledgers: each sender has what it will send. Ashgrove's covers all routes.
func (s *Schedule) Opening(chain protocol.Side) Opening {
	opening := Opening{Balances: make(map[common.Address]uint64, len(s.everyone)), Refused: Refused(chain)}
	routes, funded := s.Routes(), s.everyone
	count := s.Scenario.Users.Count
	if chain == protocol.Brindle {
		routes, count = []*Schedule{s}, s.Scenario.population().Count
	}
	if funded != nil { // The apps and the partners follow the users.
		opening.Population, funded = funded[:count], slices.Concat(funded[:count], funded[s.Scenario.Users.Count:])
	}
	for _, route := range routes {
		route.fundSenders(chain, &opening)
	}
	for _, user := range funded {
		opening.give(user, FundAllBalance)
	}
	if fillers := s.Scenario.Fillers; chain == protocol.Brindle {
		for n := 1; n <= fillers.Count; n++ {
			opening.give(FillerUser(n).Address(), fillers.Inventory*Unit)
			opening.Senders = append(opening.Senders, FillerUser(n).Address())
		}
	}
	if idle := s.Scenario.Users.IdleSupply; chain == protocol.Brindle && idle > 0 {
		opening.give(IdleHolder, idle*Unit)
	}
	return opening
}

func (s *Schedule) fundSenders(chain protocol.Side, opening *Opening) {
	for _, t := range s.Transfers[chain] {
		opening.give(t.From, t.Amount)
		if t.Nonce == 0 && t.Nth == 0 && !t.ViaGateway {
			opening.Senders = append(opening.Senders, t.From)
		}
	}
	if s.Scenario.HasGateway() {
		// On Ashgrove, the float's worth lets refills run ahead of the instant payments that they replace.
		treasury := s.Scenario.TreasuryUser().Address()
		opening.give(treasury, s.Scenario.Gateway.Float*Unit)
		opening.Senders = append(opening.Senders, treasury)
	}
	if flooded := s.Scenario.Flooded(chain); flooded > 0 {
		opening.give(Flooder, uint64(flooded)*FloodAmount)
	}
}
