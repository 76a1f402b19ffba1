package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// These tests script what seeds of 0.2.0 played. A seed takes another course whenever a service's requests change.

func shallow(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }

// afterALateBatch plays on in a backlog of mints, in which one batch has landed a block late.
func afterALateBatch(t *testing.T, play func(*stage)) error {
	return playOnStage(t, protocol.Brindle, shallow, func(s *stage) {
		s.coordinators[1].gone = true
		s.serve(100)
		s.send(7_000, 10)
		for len(s.waits[0]) == 0 {
			s.run(1, 0)
		}
		var late []*transaction
		s.beforeBlock = func() { late, s.pool = s.pool, nil }
		s.afterBlock = func() { s.pool = late }
		s.run(1, 0)
		s.beforeBlock, s.afterBlock = func() {}, func() {}
		s.run(3, 0)
		play(s)
		if s.settle(30); s.coverage["batch reverted: AlreadyDeliveredInThisBlock, after an overdue block"] != 1 {
			t.Errorf("it is not so that two batches met once: %v", s.coverage)
		}
	})
}

func stall(s *stage) { s.stalledUntil, s.pace = s.ticks+4, math.MaxInt }

// stepBeforeALateBlock makes one block half a second late.
func stepBeforeALateBlock(s *stage) {
	s.beforeBlock = func() {
		s.now, s.beforeBlock = s.now.Add(time.Second/2), func() {}
		s.coordinators[0].step(protocol.Ashgrove)
	}
}

func TestBatchesThatMeetInAnOverdueBlockHaveAKnownCause(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage){
		"a stall, as in 203007 and 77007246":                       stall,
		"a late producer, as in 77000972, 77010576 and 1077004213": stepBeforeALateBlock,
		"late news of a block that left a batch out, as in 77012503": func(s *stage) {
			n := s.coordinators[0].nodes[s.Side]
			s.minTip, n.lag = 100*gwei, 2
			s.run(1, 0)
			s.minTip = 0
			stepBeforeALateBlock(s)
			s.afterBlock = func() { n.lag = 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must.NoError(t, afterALateBatch(t, play))
		})
	}
}

func TestAnOverdueBlockIsNoExcuseWithoutALateBatch(t *testing.T) {
	t.Parallel()
	err := afterALateBatch(t, func(s *stage) {
		s.coordinators[0].byClockUntil = 0
		stall(s)
	})
	if !strings.Contains(fmt.Sprint(err), "AlreadyDeliveredInThisBlock") {
		t.Errorf("the oracle found %v", err)
	}
}

// As in 77008046 and 1077003146, a rival mints the entry of a distant coordinator's pending batch, and so empties the bucket.
// That batch comes late, when there is room for the next entry, and mints that.
func TestNoBatchFollowsOneThatDoesMoreIfItComesLate(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(side protocol.Side, terms *terms) {
		shallow(side, terms)
		terms.Burst, terms.Refill = 277_778*unit, 5*time.Second
	}, func(s *stage) {
		s.coordinators[1].gone = true
		s.coordinators[0].congest(1200 * time.Millisecond)
		s.other().submit(s.other().pay(users[0], 0, []payment{{users[0], 250_000 * unit}, {users[0], 100_000 * unit}}))
		s.run(36, 0)
		s.stalledUntil = math.MaxInt
		mineWith := func(txs ...*transaction) {
			s.publish(append(s.chain(), s.build(s.head(), s.head().Time+1, txs)), s.head().Number)
		}
		s.run(5, 0)
		s.rivalDelivers(1, gwei)
		mineWith(s.pool[1])
		s.run(5, 0)
		mineWith()
		mineWith(s.pool[0])
		mineWith(s.pool[2:]...)
		if s.demandNoWaste(); s.head().books.consumed[2].Count != 2 {
			t.Errorf("the inbox is at %s", s.head().books.consumed)
		}
	})
}

// As in 77006087, a reorg of Ashgrove orphans a release, and then too deep a reorg of Brindle takes its burn. The heads agree throughout.
func TestTheMonitorMayPauseOverALostBurnWhoseReleaseWasOrphaned(t *testing.T) {
	onVault(t, func(s *stage) {
		s.actors = append(s.actors, s.monitor.step)
		s.run(16, 0)
		source, fork := s.other(), s.other().head().Number
		s.run(1, 1)
		if s.run(10, 0); len(s.waits[0]) != 1 {
			t.Fatal("the burn was not released")
		}
		for _, c := range s.coordinators {
			c.gone = true
		}
		s.monitor.nodes[s.Side].lag = 2 // It doubts the release before it sees that go.
		s.reorg(s.head().Number-1, []uint64{s.head().Time}, 1)
		s.oracle.undermined = true
		source.reorg(fork, timesOf(source.chain()[fork+1:]), 1)
		if s.oracle.wronged {
			t.Fatal("the heads have parted")
		}
		if s.pass(60); !s.status().Paused || !source.status().Paused {
			t.Error("the monitor has not paused both ledgers")
		}
	})
}
