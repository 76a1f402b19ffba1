package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/protocol"
)

const peak = 300 // transfers a second

func onVault(t *testing.T, play func(*stage)) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, nil, play)
}

func TestPeakKeepsP5WithTheDefaultLimits(t *testing.T) {
	t.Parallel()
	for _, side := range []protocol.Side{protocol.Ashgrove, protocol.Brindle} {
		t.Run(side.String(), func(t *testing.T) {
			t.Parallel()
			onStage(t, side, nil, func(s *stage) {
				s.run([...]int{60, 150}[side], peak)
				if s.demandP5(0, 0); slices.Max(s.waits[0]) > 12 {
					t.Error("a transfer took longer than one of Ashgrove's blocks")
				}
			})
		})
	}
}

// The stranger does all the work for four blocks, so that the leading coordinator steps down too, and then one checkpoint a block.
func TestAStrangerCannotKeepBothCoordinatorsIdle(t *testing.T) {
	onVault(t, func(s *stage) {
		s.beforeBlock = func() { s.rivalDelivers(math.MaxInt, 3*gwei) }
		s.run(48, peak)
		from := s.ticks
		s.beforeBlock = func() { s.rivalDelivers(1, 3*gwei) }
		s.run(180, peak)
		s.demandP5(0, from)
	})
}

// The stranger does all the work whenever a coordinator has sent any, and as little as it can while both are watching.
func TestAStrangerCannotDriveTheCoordinatorsOffAgainAndAgain(t *testing.T) {
	onVault(t, func(s *stage) {
		s.beforeBlock = func() {
			isRaced := slices.ContainsFunc(s.pool, func(tx *transaction) bool { return tx.signed })
			s.rivalDelivers(map[bool]int{false: 1, true: math.MaxInt}[isRaced], 600*gwei)
		}
		s.run(360, 10)
		s.demandP5(0, 0)
	})
}

// Whales have spent the burst cap. The rival opens each block with a delivery that fits, and closes it with one in
// which the cap stops lane 2. A rule that the Vault once had made every honest batch between them revert.
func TestARivalCannotKeepCoordinatorsFromTheVault(t *testing.T) {
	t.Parallel()
	slowBucket := func(_ protocol.Side, terms *terms) { terms.Burst, terms.Refill = 40_000_000*unit, 40*time.Second }
	for name, adjust := range map[string]func(protocol.Side, *terms){"the default bucket": nil, "a slow bucket": slowBucket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, protocol.Ashgrove, adjust, func(s *stage) {
				s.beforeBlock = func() {
					from, room := s.head().books.consumed, s.status().Room(2)+12_000_000*unit
					var fitting *delivery
					for _, goal := range s.oracle.checkpoints[protocol.Brindle] {
						switch d, value := s.trueDelivery(from, goal); {
						case goal[2].Count <= from[2].Count || len(d.signatures) < threshold:
						case value <= room:
							fitting = &d
						default:
							if s.submit(d.to(s.ledger, 0)); fitting == nil {
								fitting = &d // It spends the cap ahead of the honest batches instead.
							}
							s.submit(fitting.to(s.ledger, 5_000*gwei))
							return
						}
					}
				}
				for s.ticks < 360 {
					if s.ticks == 5 {
						s.send(150, 250_000)
					} else if s.ticks >= 12 && s.ticks < 28 {
						s.send(48, 250_000)
					}
					s.run(1, 1)
				}
				if s.demandP5(0, 0); slices.Max(s.waits[0]) > p5 || s.coverage["attacker's delivery accepted"] < 10 {
					t.Errorf("the rival made %d deliveries", s.coverage["attacker's delivery accepted"])
				}
			})
		})
	}
}

// A fifth of the burns are of 26,000, which is more than the bucket refills.
func TestRemittancesDoNotWaitBehindWhales(t *testing.T) {
	onVault(t, func(s *stage) {
		s.run(12, peak)
		for range 180 {
			s.send(60, 26_000)
			s.run(1, 240)
		}
		s.demandP5(0, 0)
	})
}

func TestRemittancesDoNotWaitBehindOneWhale(t *testing.T) {
	onVault(t, func(s *stage) {
		s.run(12, 250)
		s.send(1_200, 25_000)
		s.run(12, 250)
		s.send(2_800, 25_000)
		s.run(120, 250)
		s.demandP5(0, 0)
	})
}

// Large deposits outrun the bucket. With the default limits, a turn of their lane takes the whole of a block's one delivery.
func TestRemittancesKeepUpAtTheMinterBesideWhales(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ seconds, medium, large int }{"in one lane": {300, 60, 0}, "in both lanes": {156, 60, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }, func(s *stage) {
				for range c.seconds {
					s.send(c.medium, 25_000)
					s.send(c.large, 250_000)
					s.run(1, peak)
				}
				if s.demandP5(0, 0); slices.Max(s.waits[0]) > 20 {
					t.Error("the remittances fall behind")
				}
				// The bucket refills 1,000,000 a second, and the first of them are final after half a minute.
				if minted := 25_000*len(s.waits[1]) + 250_000*len(s.waits[2]); minted < (c.seconds-30)*750_000 || len(s.waits[2]) < 20*c.large {
					t.Errorf("only %d and %d of the large deposits were minted", len(s.waits[1]), len(s.waits[2]))
				}
			})
		})
	}
}

// Under the least burst cap that the contracts take, the largest transfer fits only a bucket that is quite full.
func TestTheLargestTransferGoesThroughUnderTheLeastBurstCap(t *testing.T) {
	t.Parallel()
	for _, side := range []protocol.Side{protocol.Ashgrove, protocol.Brindle} {
		for _, refill := range []time.Duration{ampleCaps[side].Refill, 40 * time.Second} {
			for _, distance := range []time.Duration{0, 500 * time.Millisecond} {
				for _, others := range []protocol.Amount{1_000, 1_001} {
					t.Run(fmt.Sprint(side, "/", refill, "/", distance, "/", uint64(others)), func(t *testing.T) {
						t.Parallel()
						onStage(t, side, func(s protocol.Side, terms *terms) {
							if terms.Burst, terms.Refill = 277_778*unit, refill; s != side {
								terms.blockTicks = 1 // Every block of the destination has other transfers to take.
							}
						}, func(s *stage) {
							for _, c := range s.coordinators {
								c.congest(distance)
							}
							for s.ticks < 240 {
								if s.send(1, others); s.ticks == 30 || s.ticks == 31 {
									s.send(1, map[int]protocol.Amount{30: 250_000, 31: 25_001}[s.ticks])
								}
								s.run(1, 1)
							}
							if s.demandP5(0, 0); len(s.waits[2]) < 2 || s.waits[2][0] >= p5 {
								t.Errorf("the two large transfers waited %v s", s.waits[2])
							}
						})
					})
				}
			}
		}
	}
}

// Under the least daily cap, the largest transfer fits beside a tenth of it for the others.
func TestTheLargestTransferGoesThroughUnderTheLeastDailyCap(t *testing.T) {
	t.Parallel()
	for _, side := range []protocol.Side{protocol.Ashgrove, protocol.Brindle} {
		t.Run(side.String(), func(t *testing.T) {
			t.Parallel()
			onStage(t, side, func(s protocol.Side, terms *terms) {
				if terms.Daily = 312_500 * unit; s != side {
					terms.blockTicks = 1
				}
			}, func(s *stage) {
				s.send(1, 1_001)
				s.run(30, 1)
				s.send(2, 250_000)
				s.run(90, 1)
				reverts, _ := s.waste()
				if s.demandP5(0, 0); len(s.waits[2]) != 1 || s.waits[2][0] >= p5 || reverts > 0 {
					t.Errorf("the large transfers waited %v s, and %d batches reverted", s.waits[2], reverts)
				}
			})
		})
	}
}

func TestReleasesResumeAfterATokenPause(t *testing.T) {
	onVault(t, func(s *stage) {
		s.run(24, peak)
		s.wishes[protocol.Ashgrove].tokenPaused = true
		s.run(48, peak)
		s.wishes[protocol.Ashgrove].tokenPaused = false
		s.run(12, peak)
		if s.isTokenPaused(s.head()) {
			t.Fatal("the token is still paused")
		}
		s.run(36, 0)
		// The leader loses the batches that were in flight when the pause began.
		if reverts, tip := s.waste(); s.head().books.consumed != s.other().head().books.tip() || tip > gwei+1 || reverts > 12 {
			t.Errorf("the cursors are at %s, %d batches reverted, and the last tipped %d wei", s.head().books.consumed, reverts, tip)
		}
	})
}

// Above a base fee of 30 gwei, geth's cap refuses a full batch at the usual max fee.
func TestPeakKeepsP5AtAHighBaseFeeUnderGethsCap(t *testing.T) {
	t.Parallel()
	for _, baseFee := range []int64{40, 100} {
		t.Run(fmt.Sprint(baseFee), func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.baseFee = baseFee * gwei
				s.serve(0)
				s.run(12, 0)
				s.run(60, peak)
				s.demandP5(0, 0)
				if reverts, _ := s.waste(); reverts > 0 {
					t.Error("batches reverted")
				}
			})
		})
	}
}

// The batches that fit the cap are so small that a block's traffic takes 144 of them.
func TestPeakKeepsP5AtAVeryHighBaseFeeUnderGethsCap(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[1].gone = true
		s.head().state.SetBalance(s.coordinatorKeys[0].Address(), cost(1_000, ether), 0)
		s.baseFee = 250 * gwei
		s.serve(0)
		s.run(12, 0)
		s.run(72, peak)
		if wait := slices.Max(s.waits[0]); wait >= p5 {
			t.Errorf("a release waited %d s, and the last block had %d transactions", wait, len(s.head().receipts))
		}
	})
}

// A block's time is too short to send 144 batches one by one.
func TestPeakKeepsP5AtAVeryHighBaseFeeFromAFarNode(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[1].gone = true
		s.coordinators[0].congest(200 * time.Millisecond)
		s.head().state.SetBalance(s.coordinatorKeys[0].Address(), cost(1_000, ether), 0)
		s.baseFee = 250 * gwei
		s.serve(0)
		s.run(12, 0)
		s.run(84, peak)
		if wait := slices.Max(s.waits[0]); wait >= p5 {
			t.Errorf("a release waited %d s", wait)
		}
	})
}

// No node takes a replacement unless its max fee rises too, so a batch at the highest max fee keeps its tip for good.
func TestABatchSentNearAFeeLimitDoesNotStick(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		side    protocol.Side
		baseFee int64
		rate    int
	}{
		"half of max_fee_gwei":          {protocol.Ashgrove, 260, 1},
		"nearly max_fee_gwei":           {protocol.Ashgrove, 480, 1},
		"half of geth's cap":            {protocol.Brindle, 32, 50},
		"just under half of geth's cap": {protocol.Brindle, 28, 50},
		"nearly geth's cap":             {protocol.Brindle, 50, 50},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, c.side, func(_ protocol.Side, terms *terms) { terms.depths, terms.showsTips = [3]uint64{3, 6, 12}, true }, func(s *stage) {
				s.coordinators[1].gone = true // Its batches would come later, and hide the leader's that is stuck.
				s.serve(100)
				s.run(24, c.rate)
				s.baseFee = c.baseFee * gwei
				s.run(12, c.rate)
				s.minTip = 3 * gwei
				s.run(36, c.rate)
				s.baseFee = usualFee
				from := s.ticks
				s.run(120, c.rate)
				s.demandP5(0, from)
			})
		})
	}
}

// A small batch goes out at a high base fee. Under geth's cap, the larger one that should replace it cannot offer as much.
func TestASmallBatchWithAHighMaxFeeDoesNotBlockLargerOnes(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths, terms.showsTips = [3]uint64{1, 2, 3}, true }, func(s *stage) {
		s.coordinators[1].gone, s.baseFee = true, 100*gwei
		s.serve(100)
		s.send(1, 10)
		for len(s.pool) == 0 {
			s.run(1, 0)
		}
		s.baseFee, s.minTip, s.coordinators[0].off = usualFee, 3*gwei, true
		s.coordinators[0].crash()
		s.send(600, 10)
		s.run(13, 0)
		s.coordinators[0].off = false
		s.run(p5, 0)
		s.demandP5(0, 0)
		if _, tip := s.waste(); tip > 10*gwei {
			t.Error("outbidding its own transaction raised the fees of later ones")
		}
	})
}

// The leader stops at each second of a block in turn.
func TestAStandbyStepsInWhateverItsClock(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, 5 * time.Second, 12 * time.Second, time.Hour, -time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			for offset := range 12 {
				onStage(t, protocol.Ashgrove, nil, func(s *stage) {
					s.coordinators[1].clockError = ahead
					s.run(24+offset, 1)
					if s.coverage["standby delivered"]+s.coverage["batch reverted: NothingDelivered"] > 0 {
						t.Error("the standby took over from a working leader")
					}
					s.coordinators[0].gone = true
					if s.run(72, 1); slices.Max(s.waits[0]) >= p5 {
						t.Errorf("a release waited %d s", slices.Max(s.waits[0]))
					}
				})
			}
		})
	}
}

// makeTokenCostly puts the dollar behind a proxy, which spends gas on each transfer by touching that much memory.
// A transfer to the blocked account uses up all the gas that it is given.
func (s *stage) makeTokenCostly(memory int) {
	original, state := common.Address{0xd0}, s.head().state
	code := program.New().Push(4).Op(vm.CALLDATALOAD).Push(shunned).Op(vm.EQ).Push(32).Op(vm.SHL).Push(memory).Op(vm.ADD).
		Push(0).Op(vm.CALLDATALOAD).Push(224).Op(vm.SHR).Push(dollar.PackTransfer(shunned, common.Big0)[:4]).Op(vm.EQ, vm.MUL, vm.MLOAD, vm.POP).
		Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).Push(original).
		Op(vm.GAS, vm.DELEGATECALL, vm.RETURNDATASIZE, vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY)
	code.Push(code.Size()+6).Op(vm.JUMPI, vm.RETURNDATASIZE, vm.PUSH0, vm.REVERT, vm.JUMPDEST, vm.RETURNDATASIZE, vm.PUSH0, vm.RETURN)
	state.SetCode(original, state.GetCode(s.Token), 0)
	state.SetCode(s.Token, code.Bytes(), 0)
	state.Finalise(s.evm.Rules.Rules(common.Big1, true, s.head().Time))
	s.repriced = true
}

// No transaction has the gas for either checkpoint.
func TestACheckpointThatTheTokenMakesCostlyIsDeliveredInParts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ memory, refusals, newcomers int }{
		"eighty costly refusals":          {0, 80, 1},
		"a checkpoint of costly refusals": {0, 359, 1},
		"a costlier token":                {240_000, 0, 300},
	} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.run(24, 1)
				s.makeTokenCostly(c.memory)
				s.send(c.refusals, 1, shunned)
				s.other().mine() // The honest transfers are behind them.
				for count := c.newcomers; count > 0; count -= 100 {
					s.other().submit(s.toNewcomers(min(count, 100), unit))
				}
				s.run(120, 1)
				from := s.ticks
				s.run(36, 1)
				if s.demandP5(0, from); s.coverage[parked] != c.refusals || slices.Max(s.waits[0]) > 60 {
					t.Errorf("%d payouts became debts, and the longest wait was %d s", s.coverage[parked], slices.Max(s.waits[0]))
				}
			})
		})
	}
}

// Nothing has been delivered for a long time, in which there was a small burn each second, and then a large one.
// Whoever counts its signatures finds them in the first page, and whoever then delivers starts with nothing.
func TestDeliveryStartsAfterALongOutage(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[0].off, s.coordinators[1].gone = true, true
		s.run(2*protocol.MaxPageSize+50, 1)
		s.send(1, 100_000)
		s.run(15, 1)
		for _, host := range s.signers {
			page := host.serve(protocol.Brindle, protocol.FeedQuery{})
			if last := page.Checkpoints[len(page.Checkpoints)-1]; len(page.Checkpoints) > protocol.MaxPageSize || last.Lanes[2].Count != 1 {
				t.Fatalf("%s serves %d checkpoints, up to %s", host.name, len(page.Checkpoints), last.Lanes)
			}
		}
		s.coordinators[0].off = false
		if s.run(24, 0); s.head().books.consumed != s.other().head().books.tip() {
			t.Errorf("the cursors are at %s", s.head().books.consumed)
		}
	})
}

func TestAFullCheckpointIsMintedAtAHighBaseFeeUnderGethsCap(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{1, 2, 3} }, func(s *stage) {
		s.baseFee = 70 * gwei
		for range 5 {
			s.other().submit(s.toNewcomers(100, unit))
		}
		if s.run(12+p5, 0); len(s.waits[0]) < 500 {
			t.Error(s.coordinators[0].complaints[protocol.Ashgrove])
		}
	})
}
