package checker

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Onward follows the transfers that go from one destination to another, over all routes.
type Onward struct {
	Count int `json:"count"` // burned, on the surviving branches
	// Ended counts those that were credited on their last ledger, or paid or owed to their refund addresses on Ashgrove.
	Ended         int     `json:"ended"`
	FromSubmitP50 Seconds `json:"from_submit_p50_s"`
	FromSubmitP99 Seconds `json:"from_submit_p99_s"`
}

// secondLeg is what an onward deposit must be, to carry on a transfer that a Forwarder has sent.
type secondLeg struct {
	route     int
	tx        common.Hash
	forwarder common.Address
	terms
}

// journeys joins the two legs of each onward transfer, on the surviving branches.
type journeys struct {
	routes  []*verdict
	unused  map[secondLeg][]*transfer
	reading Onward
	delays  []Seconds
}

// joinOnward adds what it finds to the verdict of the route on which the transfer began.
func joinOnward(routes []*verdict) Onward {
	j := &journeys{routes: routes, unused: map[secondLeg][]*transfer{}}
	for route, v := range routes {
		for _, outbox := range v.sides[protocol.Ashgrove].outbox {
			for _, t := range outbox {
				if t.entry.isOnward {
					leg := secondLeg{route, *t.entry.tx, t.entry.owner, t.entry.terms}
					j.unused[leg] = append(j.unused[leg], t)
				}
			}
		}
	}
	for _, v := range routes {
		j.follow(v)
	}
	spread := spreadOf(j.delays)
	j.reading.FromSubmitP50, j.reading.FromSubmitP99 = spread.P50, spread.P99
	return j.reading
}

// heldBy names a transfer in the Forwarder by the delivery that put it there.
type heldBy struct {
	tx common.Hash
	place
}

func (j *journeys) follow(first *verdict) {
	home, ends := first.sides[protocol.Ashgrove], map[heldBy]*block{}
	for b := home.tip; b != nil; b = b.parent {
		for _, d := range b.departures {
			ends[heldBy{*d.held.tx, d.place}] = j.endOf(first, b, d)
		}
	}
	for leg, extra := range j.unused {
		if leg.forwarder == home.contracts.Forwarder && len(extra) > 0 {
			first.report(OnwardTwice, extra[0].queuedIn.published, fmt.Sprintf("the Forwarder made an onward %s beyond what it held", leg.terms), &leg.tx)
		}
	}
	for _, outbox := range first.sides[protocol.Brindle].outbox {
		for _, t := range outbox {
			if t.entry.isOnward {
				j.count(first, t, ends)
			}
		}
	}
}

// endOf returns the block in which a transfer that left the Forwarder ended, or nil.
func (j *journeys) endOf(first *verdict, left *block, d departure) *block {
	if d.isReturned {
		return left
	}
	home := first.sides[protocol.Ashgrove]
	leg := secondLeg{home.routeOf(d.detail), *d.tx, home.contracts.Forwarder, terms{deposit, d.sender, d.recipient, d.amount}}
	if len(j.unused[leg]) == 0 {
		first.report(OnwardLost, left.published, fmt.Sprintf("an onward %s left the Forwarder in block %d, and its route has no such deposit", d.terms, left.number), d.tx)
		return nil
	}
	second := j.unused[leg][0]
	if j.unused[leg] = j.unused[leg][1:]; second.ending() == nil {
		return nil
	}
	return second.ending().in
}

func (j *journeys) count(first *verdict, t *transfer, ends map[heldBy]*block) {
	home := first.sides[protocol.Ashgrove]
	var end *block
	if leg := t.ending(); leg != nil && leg.outcome == credited && leg.payee == home.contracts.Forwarder {
		end = ends[heldBy{*leg.tx, leg.place}]
	} else if leg != nil {
		end = leg.in
	}
	j.reading.Count++
	wait := never
	if end != nil {
		j.reading.Ended++
		wait = Seconds(end.published.Sub(t.submitted).Seconds())
	} else if last := home.routeOf(t.entry.detail); t.ending() != nil && last < len(j.routes) {
		// An unended first leg is its own route's finding.
		if first.Drained = false; mustDrain(first.played) && mustDrain(j.routes[last].played) {
			first.report(NotDrained, t.queuedIn.published, fmt.Sprintf("an onward %s had not ended when the run did", t.entry.terms), t.tx())
		}
	}
	if !t.submitted.IsZero() {
		j.delays = append(j.delays, wait)
	}
}

func mustDrain(route *scenario.Scenario) bool {
	expect, _ := route.Expectations()
	return expect.Drained != nil && *expect.Drained
}

// mayWait tells whether a route's scenario allows for transfers that never end.
func mayWait(route *scenario.Scenario) bool {
	expect, isOwn := route.Expectations()
	return !mustDrain(route) && (isOwn || expect.Drained != nil)
}

// awaitsForwarding tells whether the route's Forwarder holds a transfer that the run should wait for.
func (c *Checker) awaitsForwarding() bool {
	played := c.schedule.Scenario
	for last, route := range played.Routes() {
		if c.ledgers[protocol.Ashgrove].head().waiting[last] > 0 && !mayWait(played) && !mayWait(route) {
			return true
		}
	}
	return false
}
