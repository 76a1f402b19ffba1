package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

func onMinter(t *testing.T, play func(*stage)) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }, play)
}

// hog has a stranger outbid everybody for the next block. It offers each lane's nearest checkpoint, from the highest lane
// down, first as a part of one entry if it may, so that the Minter takes the worst that its rules allow.
func (s *stage) hog(inParts bool) {
	from, tip := s.head().books.consumed, int64(5_000*gwei)
	for _, limit := range map[bool][]uint32{false: {490}, true: {1, 490}}[inParts] {
		for lane := protocol.Lanes - 1; lane >= 0; lane-- {
			var nearest *delivery
			for _, said := range s.oracle.statements {
				goal := said.Checkpoint
				if said.source != protocol.Ashgrove || goal[lane].Count <= from[lane].Count || (nearest != nil && nearest.Checkpoint[lane].Count <= goal[lane].Count) {
					continue
				}
				others := goal
				others[lane] = from[lane]
				if len(s.oracle.signatures[said]) >= threshold {
					d, _ := s.trueDelivery(others, goal)
					nearest = &d
				}
			}
			if nearest != nil {
				tx := nearest.to(s.ledger, tip)
				tx.data, tx.gas, tip = inPart(tx.data, limit), params.MaxTxGas, tip-1
				s.submit(tx)
			}
		}
	}
}

// Large deposits outrun the bucket for the whole test, so the rival has something of theirs to deliver in every block.
func TestARivalThatWinsEveryBlockStarvesNoLaneOfTheMinter(t *testing.T) {
	t.Parallel()
	for _, inParts := range []bool{false, true} {
		for _, distance := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(inParts, "/", distance), func(t *testing.T) {
				onMinter(t, func(s *stage) {
					for _, c := range s.coordinators {
						c.congest(distance)
					}
					s.send(800, 250_000)
					s.run(30, 0)
					s.beforeBlock = func() { s.hog(inParts) }
					for range 108 {
						s.send(2, 2_000)
						s.run(1, peak)
					}
					if s.demandP5(0, 0); slices.Max(s.waits[0]) > 20 {
						t.Error("the remittances are announced too late, and would fall behind in a longer run")
					}
					s.demandP5(1, 0)
					if won := s.coverage["attacker's delivery accepted"]; won < 100 || len(s.waits[2]) < 200 {
						t.Errorf("the rival won %d blocks, and %d of the large deposits were minted", won, len(s.waits[2]))
					}
				})
			})
		}
	}
}

// The stranger announces everything that is signed, and delivers nothing.
func TestAnnouncementsDoNotHoldUpHonestBatches(t *testing.T) {
	t.Parallel()
	for _, baseFee := range []int64{1, 70} {
		t.Run(fmt.Sprint(baseFee), func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.baseFee = baseFee * gwei
				s.head().state.SetBalance(coordinatorKeys[0].Address(), cost(1_000, ether), 0)
				s.beforeBlock = func() {
					for _, goal := range slices.Backward(s.oracle.checkpoints[protocol.Ashgrove]) {
						if d, _ := s.trueDelivery(goal, goal); len(d.signatures) >= threshold {
							tx := d.to(s.ledger, 0)
							tx.data = asOffer(tx.data)
							s.submit(tx)
							return
						}
					}
				}
				s.send(400, 250_000)
				for range 84 {
					s.send(2, 2_000)
					s.run(1, 200)
				}
				s.demandP5(0, 0)
				s.demandP5(1, 0)
				refused := s.coverage["batch reverted: OutOfTurn"] + s.coverage["batch reverted: PartTooSmall"]
				if known := s.announcementsAt(s.head()); refused > 0 || known[0].Count == 0 || known[2].Count == 0 {
					t.Errorf("%d batches were refused, and the announcements are %v", refused, known)
				}
			})
		})
	}
}

func TestPeakIsMintedInPartsAtAHighBaseFeeUnderGethsCap(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.baseFee = 70 * gwei
		s.head().state.SetBalance(coordinatorKeys[0].Address(), cost(1_000, ether), 0)
		s.run(96, peak)
		if s.demandP5(0, 0); slices.Max(s.waits[0]) > 15 {
			t.Error("the deposits fall behind")
		}
	})
}

// A repricing has the same effect.
func TestACheckpointIsMintedInBlocksThatCannotHoldIt(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.gasLimit = 6_000_000
		for range 10 {
			s.other().submit(s.toNewcomers(100, unit))
		}
		if s.run(12+p5, 0); len(s.waits[0]) < 1_000 {
			t.Error(s.coordinators[0].complaints[protocol.Ashgrove])
		}
	})
}
