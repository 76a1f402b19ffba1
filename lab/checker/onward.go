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
	routes []*verdict
	unused map[secondLeg][]*transfer
	// left has what became of each transfer that has left a Forwarder.
	left map[heldBy]standing
}

// heldBy names a transfer in a Forwarder by the delivery that put it there.
type heldBy struct {
	forwarder common.Address
	tx        common.Hash
	place
}

// standing is how far a transfer has come on the surviving branches.
type standing struct {
	secondLeg string // the ID of an onward transfer's deposit

	// These are zero until it has ended.
	status  string // as a gateway should report it
	endedIn *block
	endedBy *common.Hash
	endedOn *side
}

// joinOnward adds what it finds to the verdict of the route on which the transfer began.
func joinOnward(routes []*verdict) *journeys {
	j := &journeys{routes: routes, unused: map[secondLeg][]*transfer{}, left: map[heldBy]standing{}}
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
	return j
}

func (j *journeys) follow(first *verdict) {
	home := first.sides[protocol.Ashgrove]
	for b := home.tip; b != nil; b = b.parent {
		for _, d := range b.departures {
			j.left[heldBy{home.contracts.Forwarder, *d.held.tx, d.place}] = j.afterLeaving(first, b, d)
		}
	}
	for leg, extra := range j.unused {
		if leg.forwarder == home.contracts.Forwarder && len(extra) > 0 {
			first.report(OnwardTwice, extra[0].queuedIn.published, fmt.Sprintf("the Forwarder made an onward %s beyond what it held", leg.terms), &leg.tx)
		}
	}
}

func (j *journeys) afterLeaving(first *verdict, left *block, d departure) standing {
	home := first.sides[protocol.Ashgrove]
	if d.isReturned {
		return standing{status: "refunded", endedIn: left, endedBy: d.tx, endedOn: home}
	}
	leg := secondLeg{home.routeOf(d.detail), *d.tx, home.contracts.Forwarder, terms{deposit, d.sender, d.recipient, d.amount}}
	if len(j.unused[leg]) == 0 {
		first.report(OnwardLost, left.published, fmt.Sprintf("an onward %s left the Forwarder in block %d, and its route has no such deposit", d.terms, left.number), d.tx)
		return standing{}
	}
	second, last := j.unused[leg][0], j.routes[leg.route]
	j.unused[leg] = j.unused[leg][1:]
	outcome := last.crossing(protocol.Ashgrove, second)
	outcome.secondLeg = idOf(last.played, protocol.Ashgrove, second.entry.place)
	return outcome
}

// idOf returns the ID of the transfer at a place in one of a route's outboxes.
func idOf(route *scenario.Scenario, source protocol.Side, at place) string {
	if route.Route() > 0 {
		return fmt.Sprintf("%s/%s/%s", route.RouteName(), source.Outbound(), at)
	}
	return fmt.Sprintf("%s/%s", source.Outbound(), at)
}

// crossing is the outcome of a transfer on its own route.
func (r *replay) crossing(source protocol.Side, t *transfer) standing {
	end := t.ending()
	if end == nil {
		return standing{}
	}
	outcome := standing{status: "succeeded", endedIn: end.in, endedBy: end.tx, endedOn: r.sides[source.Other()]}
	if end.kind == refund {
		outcome.status, outcome.endedOn = "refunded", r.sides[source]
	}
	if end.outcome == parked {
		outcome.status = "owed"
	}
	return outcome
}

// outcome follows a transfer of a route over all its legs.
func (j *journeys) outcome(first *replay, source protocol.Side, t *transfer) standing {
	outcome, forwarder := first.crossing(source, t), first.sides[protocol.Ashgrove].contracts.Forwarder
	if outcome.status != "succeeded" || !t.entry.isOnward {
		return outcome
	} else if leg := t.ending(); leg.payee == forwarder {
		return j.left[heldBy{forwarder, *leg.tx, leg.place}]
	}
	outcome.status = "refunded" // The token has refused the Forwarder.
	return outcome
}

// read counts and times the transfers, once each route has been judged.
func (j *journeys) read() (reading Onward) {
	var delays []Seconds
	for _, first := range j.routes {
		for _, outbox := range first.sides[protocol.Brindle].outbox {
			for _, t := range outbox {
				if !t.entry.isOnward {
					continue
				}
				reading.Count++
				wait := never
				if end := j.outcome(first.replay, protocol.Brindle, t).endedIn; end != nil {
					reading.Ended++
					wait = Seconds(end.published.Sub(t.submitted).Seconds())
				} else {
					j.noteUnended(first, t)
				}
				if !t.submitted.IsZero() {
					delays = append(delays, wait)
				}
			}
		}
	}
	spread := spreadOf(delays)
	reading.FromSubmitP50, reading.FromSubmitP99 = spread.P50, spread.P99
	return reading
}

// noteUnended leaves an unended first leg to its own route's verdict.
func (j *journeys) noteUnended(first *verdict, t *transfer) {
	if last := first.sides[protocol.Ashgrove].routeOf(t.entry.detail); t.ending() != nil && last < len(j.routes) {
		if first.Drained = false; mustDrain(first.played) && mustDrain(j.routes[last].played) {
			first.report(NotDrained, t.queuedIn.published, fmt.Sprintf("an onward %s had not ended when the run did", t.entry.terms), t.tx())
		}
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
