package scenario

import (
	"cmp"
	"slices"

	"trestle.example/trestle/protocol"
)

// withOnward adds to a route's burns those whose money goes on to another route, and keeps them in order of arrival.
func (s *Scenario) withOnward(burns []draft) []draft {
	random, own := s.stream(protocol.Brindle, forOnward), len(burns)
	for i, phase := range s.Traffic {
		if phase.Onward == 0 || phase.routeName() != s.RouteName() {
			continue
		}
		next := s.On(s.RouteOf(phase.OnwardTo))
		senders, recipients := s.population(), next.population()
		for at := range s.arrivals(i, phase.Onward, random) {
			d := draft{recipient: recipients.draw(random), Transfer: Transfer{
				At: at, Sender: senders.draw(random), Amount: drawAmount(random, phase.Amounts) * Unit, Batched: phase.BatchBurns,
				IsOnward: true, OnwardTo: uint8(next.route), ToRefused: random.Float64() < next.PhaseAt(at).StuckShare,
			}}
			if d.Batched {
				d.Sender = User(s.Users.Count + random.IntN(s.Users.Apps))
			}
			if phase.Via == ViaGateway {
				s.intoRequest(&d, phase, protocol.Brindle, random)
			}
			burns = append(burns, d)
		}
	}
	if len(burns) > own {
		slices.SortStableFunc(burns, func(a, b draft) int { return cmp.Compare(a.At, b.At) })
	}
	return burns
}
