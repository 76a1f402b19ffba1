package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// full is the least that the Slot lets anyone deliver in any block, and whole a checkpoint.
const full, whole = protocol.DefaultDepositCheckpointSize / 2, protocol.DefaultDepositCheckpointSize

// onMinter has mints that cost what a remittance app's do.
func onMinter(t *testing.T, play func(*stage)) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }, func(s *stage) {
		s.serve(2)
		play(s)
	})
}

func (s *stage) fund() {
	for _, key := range s.coordinatorKeys {
		s.head().state.SetBalance(key.Address(), cost(1_000, ether), 0)
	}
}

func (s *stage) moveAway(roundTrip time.Duration) {
	for _, c := range s.coordinators {
		c.congest(roundTrip)
	}
}

// hog has a stranger outbid everybody for the next block. It offers that many entries of each lane, from the highest lane
// down and the fewest first, so that the Minter takes the worst that its rules allow.
func (s *stage) hog(limits ...uint32) { s.hogLanes([]int{2, 1, 0}, nil, limits...) }

// hogLanes is hog for lanes in any order, with the help of some signers that sign for the stranger alone.
func (s *stage) hogLanes(lanes []int, helpers []keys.Key, limits ...uint32) {
	from, tip := s.head().books.consumed, int64(5_000*gwei)
	for _, limit := range limits {
		for _, lane := range lanes {
			var goals []protocol.Checkpoint
			for _, said := range s.oracle.statements {
				if said.source == protocol.Ashgrove && said.Checkpoint[lane].Count > from[lane].Count && len(s.oracle.signatures[said])+len(helpers) >= threshold {
					goals = append(goals, said.Checkpoint)
				}
			}
			if len(goals) == 0 {
				continue
			}
			slices.SortStableFunc(goals, func(a, b protocol.Checkpoint) int { return cmp.Compare(a[lane].Count, b[lane].Count) })
			for len(goals) > 1 && goals[0][lane].Count < from[lane].Count+uint64(limit) {
				goals = goals[1:]
			}
			others := goals[0]
			others[lane] = from[lane]
			d, _ := s.trueDelivery(others, goals[0])
			for _, key := range helpers {
				d.signatures[key.Address()] = s.sign(key, folio{protocol.Ashgrove, 0}, goals[0])
			}
			d.limit = &limit
			tx := d.to(s.ledger, tip)
			tx.gas, tip = params.MaxTxGas, tip-1
			s.submit(tx)
		}
	}
}

// pester has a stranger waste every block that it can for the price of a single mint.
func (s *stage) pester() { s.hog(1) }

// honestBatch returns a coordinator's transaction from the mempool, or nil.
func (s *stage) honestBatch() *transaction {
	for _, tx := range s.pool {
		if tx.from == s.coordinatorKeys[0].Address() || tx.from == s.coordinatorKeys[1].Address() {
			return tx
		}
	}
	return nil
}

// playFickleRival has a stranger take each block that a coordinator is about to use, and no other. It sends a copy of
// that batch, or else the worst delivery that it can, beside a backlog of large deposits.
func (s *stage) playFickleRival(copies bool) {
	if !copies {
		s.send(800, 250_000)
		s.run(30, 0)
	}
	s.beforeBlock = func() {
		switch honest := s.honestBatch(); {
		case honest == nil:
		case copies:
			tx := s.call(attacker, s.Bridge, honest.data)
			tx.gas, tx.tip = params.MaxTxGas, 5_000*gwei
			s.submit(tx)
		default:
			s.hog(1, full)
		}
	}
	for range 180 {
		s.send(2, 2_000)
		s.run(1, peak)
	}
}

// playRivalOfLargeDeposits has a stranger take each block that a coordinator is about to use, for lane 0 if it may.
func (s *stage) playRivalOfLargeDeposits(distance time.Duration, remittances int) {
	s.moveAway(distance)
	s.beforeBlock = func() {
		if s.honestBatch() != nil {
			s.hogLanes([]int{0, 1, 2}, nil, 1, full)
		}
	}
	for range 150 {
		s.send(1, 2_000)
		s.send(1, 30_000)
		s.run(1, remittances)
	}
}

// rivalsBlocks counts the blocks whose delivery was the stranger's, and those in which it came before any
// coordinator and the Slot refused it.
func (s *stage) rivalsBlocks() (won, barred int) {
	for _, b := range s.chain() {
		hasWon, isBarred := false, false
		for _, r := range b.receipts {
			if r.delivered(s.ledger) {
				hasWon = r.tx.from == attacker
				break
			}
			if r.tx.from == attacker && r.Err != nil {
				isBarred = isBarred || slices.Contains([]string{"BlockReserved", "ShortDeliveryTooSoon"}, errorName(r.Err))
			}
		}
		if hasWon {
			won++
		} else if isBarred {
			barred++
		}
	}
	return won, barred
}

// Large deposits outrun the bucket for the whole test, so the rival has something of theirs to deliver in every block.
func TestARivalThatWinsEveryBlockStarvesNoLaneOfTheMinter(t *testing.T) {
	t.Parallel()
	for _, inParts := range []bool{false, true} {
		for _, distance := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(inParts, "/", distance), func(t *testing.T) {
				onMinter(t, func(s *stage) {
					s.moveAway(distance)
					s.send(800, 250_000)
					s.run(30, 0)
					s.beforeBlock = func() { s.hog(map[bool][]uint32{false: {whole}, true: {1, full}}[inParts]...) }
					for range 108 {
						s.send(2, 2_000)
						s.run(1, peak)
					}
					if s.demandP5(0, 0); slices.Max(s.waits[0]) > 20 {
						t.Error("the remittances would fall behind in a longer run")
					}
					s.demandP5(1, 0)
					won, barred := s.rivalsBlocks()
					t.Logf("the rival won %d blocks, the Slot kept it from %d, and %d of the large deposits were minted", won, barred, len(s.waits[2]))
					if won < 30 || won+barred < 100 || len(s.waits[2]) < 200 {
						t.Fail()
					}
				})
			})
		}
	}
}

func TestPeakIsMintedInPartsAtAHighBaseFeeUnderGethsCap(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.baseFee = 70 * gwei
		s.fund()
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

// The honest quorum needs a signer that is 15 s behind. Two dishonest ones give a stranger a quorum that much sooner.
func (s *stage) playEarlyRival() {
	s.signers[3].gone, s.signers[4].gone = true, true
	s.signers[2].nodes[protocol.Ashgrove].lag = 15
	s.beforeBlock = func() { s.hogLanes([]int{2, 1, 0}, signerKeys[3:], 1, full) }
	for second := range 132 {
		if second%36 == 0 {
			s.send(1, 2_000)
			s.send(1, 30_000)
		}
		s.run(1, peak)
	}
}

func TestARivalWithEarlierSignaturesDoesNotHoldUpRemittances(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.playEarlyRival()
		for lane := range protocol.Lanes {
			s.demandP5(lane, 0)
		}
	})
}

func TestDistantCoordinatorsKeepP5AgainstARivalWithEarlierSignatures(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.moveAway(200 * time.Millisecond)
		s.playEarlyRival()
		s.demandP5(0, 0)
	})
}

func TestARivalThatDeliversOnlyToBeatTheCoordinatorsDoesNotSlowTheMinter(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.playFickleRival(copies)
				s.demandP5(0, 0)
				s.demandP5(1, 0)
			})
		})
	}
}

func TestDistantCoordinatorsKeepP5AtAContestedMinter(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.moveAway(500 * time.Millisecond)
		s.playFickleRival(false)
		s.demandP5(0, 0)
	})
}

func TestVeryDistantCoordinatorsKeepP5ForLargeDepositsAtAContestedMinter(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.playRivalOfLargeDeposits(time.Second, peak/2)
		s.demandP5(2, 0)
	})
}

func TestARivalCannotUseTheGapsBetweenBatchesToPostponeLargeDeposits(t *testing.T) {
	t.Parallel()
	for _, remittances := range []int{20, peak / 2} {
		t.Run(fmt.Sprint(remittances), func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.playRivalOfLargeDeposits(500*time.Millisecond, remittances)
				for lane := range protocol.Lanes {
					s.demandP5(lane, 0)
				}
			})
		})
	}
}

func TestPeakIsMintedAtAVeryHighBaseFeeUnderGethsCap(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.baseFee = 110 * gwei
		s.fund()
		s.run(96, peak)
		s.demandP5(0, 0)
	})
}

func TestAStrangerCannotSlowTheMinterWhereTransactionsAreSmall(t *testing.T) {
	t.Parallel()
	t.Run("small parts at a high base fee", func(t *testing.T) {
		onMinter(t, func(s *stage) {
			s.baseFee, s.beforeBlock = 56*gwei, func() { s.hog(1, full) }
			s.fund()
			s.run(84, peak)
			s.demandP5(0, 0)
		})
	})
	t.Run("single mints in small blocks", func(t *testing.T) {
		onMinter(t, func(s *stage) {
			s.gasLimit, s.beforeBlock = 12_000_000, s.pester
			s.run(96, peak/2)
			s.demandP5(0, 0)
		})
	})
}

func TestARivalCannotUseCostlyBlocksToSlowTheMinter(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.beforeBlock = func() { s.hog(1, full) }
		s.fund()
		for second := range 96 {
			s.baseFee = [...]int64{47, 47, 47, 52}[second%4] * gwei
			s.run(1, peak)
		}
		s.demandP5(0, 0)
	})
}

// playSwings runs peak while the base fee alternates between two values, in gwei.
func (s *stage) playSwings(seconds int, fees ...int64) {
	s.fund()
	for second := range seconds {
		s.baseFee = fees[second%2] * gwei
		s.run(1, peak)
	}
	s.demandP5(0, 0)
}

// Geth's fee cap allows a transaction of all the gas at the lower fee only.
func TestPeakIsMintedWhileTheBaseFeeSwings(t *testing.T) {
	onMinter(t, func(s *stage) { s.playSwings(432, 46, 51) })
}

func TestSingleMintsDoNotSlowTheMinterWhileTheBaseFeeSwings(t *testing.T) {
	t.Parallel()
	for _, fees := range [][]int64{{55, 61}, {49, 55}} {
		t.Run(fmt.Sprint(fees), func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.beforeBlock = s.pester
				if s.playSwings(192, fees...); slices.Max(s.waits[0]) > 20 {
					t.Error("the remittances would fall behind in a longer run")
				}
			})
		})
	}
}

// From that far, many blocks go unused.
func TestCoordinatorsAt400msKeepP5WhileTheBaseFeeSwings(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isPestered bool
		fees       []int64
	}{"swinging": {false, []int64{49, 55}}, "swinging and pestered": {true, []int64{49, 55}}, "pestered": {true, []int64{55, 55}}} {
		t.Run(name, func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.moveAway(400 * time.Millisecond)
				if c.isPestered {
					s.beforeBlock = s.pester
				}
				s.playSwings(144, c.fees...)
			})
		})
	}
}

// The stranger also takes four blocks in 32, which makes a near coordinator send early.
func TestAStrangerWhoAlsoFillsBlocksDoesNotSlowANearCoordinator(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.moveAway(20 * time.Millisecond) // With no delay at all, the oracle lets no early batch revert.
		block := 0
		s.beforeBlock = func() {
			if s.minTip = 0; block%32 >= 24 && block%2 == 0 {
				s.minTip = 5_000 * gwei
			}
			block++
			s.pester()
		}
		if s.playSwings(288, 55, 61); slices.Max(s.waits[0]) > 20 {
			t.Errorf("a remittance waited %d s, and they would fall behind in a longer run", slices.Max(s.waits[0]))
		}
	})
}

func TestCoordinatorsAt200msKeepP5ForLongWhileTheBaseFeeSwings(t *testing.T) {
	t.Parallel()
	for _, fees := range [][]int64{{55, 61}, {61, 55, 61, 55, 49, 49, 49, 55}} {
		t.Run(fmt.Sprint(fees), func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.moveAway(200 * time.Millisecond)
				s.fund()
				s.beforeBlock = s.pester
				for second := range 720 {
					s.baseFee = fees[second%len(fees)] * gwei
					s.run(1, peak)
				}
				s.demandP5(0, 0)
			})
		})
	}
}

func TestCoordinatorsAt150msKeepP5AtAHighBaseFeeThoughSomeBlocksAreFull(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.moveAway(150 * time.Millisecond)
		s.fund()
		s.beforeBlock = s.pester
		for second := range 288 {
			if s.baseFee, s.minTip = 62*gwei, 0; second%32 >= 24 && second%2 == 0 {
				s.minTip = 5_000 * gwei
			}
			s.run(1, peak)
		}
		s.demandP5(0, 0)
	})
}

func TestABatchThatWaitedForTheBaseFeeDoesNotMakeTheNextGoEarly(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.beforeBlock = s.pester
		s.fund()
		for second := range 60 {
			s.baseFee = [...]int64{56, 62}[second%2] * gwei
			s.run(1, peak)
		}
		s.demandP5(0, 0)
	})
}

// A large batch may be unable to pay the higher fee, and wait for a block. That is no sign of distance, and the oracle
// lets a near coordinator lose no batch to its own.
func TestABatchThatWaitedForTheBaseFeeUnderALowerCapDoesNotMakeTheNextGoEarly(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.beforeBlock = s.pester
		s.fund()
		for _, c := range s.coordinators {
			c.nodes[protocol.Brindle].maxCostGwei = 750_000_000
		}
		for second := range 60 {
			s.baseFee = [...]int64{42, 47}[second%2] * gwei
			s.run(1, peak)
		}
		s.demandP5(0, 0)
	})
}

// Every mint is to a new holder, so peak needs six blocks of the twelve, and more at a high base fee.
func TestTheCostliestMintsKeepP5AgainstEveryRival(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage){
		"a hog": func(s *stage) {
			s.beforeBlock = func() { s.hog(1, full) }
			s.run(144, peak)
		},
		"a hog at a high base fee": func(s *stage) {
			s.baseFee, s.beforeBlock = 56*gwei, func() { s.hog(1, full) }
			s.run(144, peak)
		},
		"a listed hog that reserves turns and wastes them": func(s *stage) {
			address := s.status().Contracts.Slot
			s.submit(s.call(admin, address, slot.PackSetListed(attacker, true)))
			s.beforeBlock = func() {
				s.submit(s.call(attacker, address, slot.PackReserve()))
				s.hog(full, 1)
			}
			s.run(144, peak)
		},
		"a fickle rival, and one near coordinator": func(s *stage) {
			s.coordinators[0].congest(500 * time.Millisecond)
			s.playFickleRival(false)
		},
		"no fee cap": func(s *stage) {
			for _, c := range s.coordinators {
				c.nodes[protocol.Brindle].maxCostGwei = 0
			}
			s.baseFee = 110 * gwei
			s.run(96, peak)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.fund()
				s.serve(100)
				play(s)
				s.demandP5(0, 0)
			})
		})
	}
}

// These are outside P5 when every mint is to a new holder.
func TestMintsCatchUpOnceALimitNoLongerApplies(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage){
		"distance and a rival": func(s *stage) { s.moveAway(500 * time.Millisecond); s.playFickleRival(false) },
		"geth's fee cap":       func(s *stage) { s.baseFee = 150 * gwei; s.run(96, peak) },
	} {
		t.Run(name, func(t *testing.T) {
			onMinter(t, func(s *stage) {
				s.fund()
				s.serve(100)
				play(s)
				sent := func() int { return len(s.other().head().books.outbox[0]) - 1 }
				if 3*len(s.waits[0]) < sent() {
					t.Errorf("meanwhile only %d of %d deposits were minted", len(s.waits[0]), sent())
				}
				s.moveAway(0)
				s.baseFee, s.beforeBlock = usualFee, func() {}
				if s.run(12+(sent()-len(s.waits[0]))/500, 0); len(s.waits[0]) != sent() {
					t.Errorf("at 500 a second they would all be minted, and only %d of %d are", len(s.waits[0]), sent())
				}
			})
		})
	}
}

func TestALoneStandbySeesThroughARivalThatDeliversInEveryBlock(t *testing.T) {
	onMinter(t, func(s *stage) {
		s.coordinators[0].gone, s.beforeBlock = true, func() { s.hog(full) }
		s.send(12_000, 10)
		s.run(12, 0)
		s.demandThroughput(s.ledger)
	})
}
