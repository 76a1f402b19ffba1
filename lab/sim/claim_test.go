package sim

import (
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// As in 920007770, a claim that would enlarge another waits in the mempool until that one's first hour is over.
func TestAClaimThatComesTooLateToGrowHasAKnownCause(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, smallDailyCap, func(s *stage) {
		s.offerToEnlargeAClaim()
		s.beforeBlock = func() { s.leap(time.Hour) }
		if s.run(11, 0); s.coverage["batch reverted: NothingToClaim, after a late block"] != 1 {
			t.Errorf("it has not reverted: %v", s.coverage)
		}
	})
}

// As in 2000103863, two such claims are late together, behind a delivery that has spent the caps at the block's real time.
func TestLateClaimsBehindADeliveryHaveAKnownCause(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, smallDailyCap, func(s *stage) {
		s.offerToEnlargeAClaim()
		twin := *s.pool[slices.IndexFunc(s.pool, (*transaction).isClaim)]
		twin.hash, twin.from, twin.signed, twin.tip = s.freshHash(), attacker, false, 2*twin.tip
		s.submit(&twin)
		s.coordinators[0].off = true
		s.send(1, 10)
		s.beforeBlock = func() {
			signed := s.oracle.checkpoints[protocol.Brindle]
			all, _ := s.trueDelivery(s.head().books.consumed, signed[len(signed)-1])
			s.submit(all.to(s.ledger, 10*gwei))
			s.leap(time.Hour)
		}
		if s.run(11, 0); s.head().books.consumed[0].Count != 1 || s.coverage["batch reverted: NothingToClaim, after a late block"] != 1 {
			t.Errorf("it has not reverted behind a delivery: %v", s.coverage)
		}
	})
}

func smallDailyCap(side protocol.Side, terms *terms) {
	shallow(side, terms)
	terms.Daily = 312_500 * unit
}

func (s *stage) offerToEnlargeAClaim() {
	s.coordinators[1].gone = true
	s.send(10, 25_000)
	s.run(24, 0)
	s.send(1, 250_000)
	s.run(24, 0)
	s.send(1, 250_000)
	s.run(12, 0)
	s.leap(11 * time.Minute)
	s.run(13, 0)
	if s.coverage["room claimed"] != 1 || !slices.ContainsFunc(s.pool, (*transaction).isClaim) {
		s.t.Fatalf("no second claim is in flight: %v", s.coverage)
	}
}

func TestOnlyItsOwnLaneExcusesAClaim(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*changes)
		want   string
	}{
		"a delivery in its lane":     {func(c *changes) { c.overtaken, c.found.Cursors[2].Count = true, 1 }, "another delivery"},
		"a delivery in another lane": {func(c *changes) { c.overtaken, c.found.Cursors[0].Count = true, 1 }, ""},
		"the loss of a batch ahead":  {func(c *changes) { c.pipelineBroken, c.planned.Cursors[0].Count = true, 1 }, ""},
		"room that came back":        {func(c *changes) { c.delay, c.found.Allowance.DailyRoom = 1, [3]uint64{1, 1, 1} }, ""},
	} {
		since := changes{planned: new(bridge.Status), found: new(bridge.Status), claimed: 2}
		c.change(&since)
		if got := since.causeOf("NothingToClaim"); got != c.want {
			t.Errorf("after %s, the cause is %q", name, got)
		}
	}
}
