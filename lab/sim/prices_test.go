package sim

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Version 1's token and Circle's forget a holder who has nothing. A stranger can therefore empty its recipients just
// before each batch, and refill them before any simulation. The test does that to the bridge's own token by hand.
func TestAStrangerWhoMakesMintsCostlierThanTheirPriceStallsNoLane(t *testing.T) {
	onMinter(t, func(s *stage) {
		setHolders := func(word common.Hash) {
			for n := 0; n < 12*peak; n += 4 {
				s.head().state.SetState(s.Token, evmtest.BackedStorage.Slot(customerAddress(n)), word)
			}
			s.head().state.Finalise(s.evm.Rules.Rules(common.Big1, true, s.head().Time))
		}
		s.repriced = true
		s.beforeBlock, s.afterBlock = func() { setHolders(common.Hash{}) }, func() { setHolders(evmtest.BackedStorage.Word(0)) }
		s.run(108, peak)
		s.demandP5(0, 0)
		exhausted := 0
		for _, b := range s.chain() {
			for _, r := range b.receipts {
				if r.tx.signed && r.Err != nil && r.GasUsed > r.tx.gas/2 {
					exhausted++
				}
			}
		}
		// A second batch can be sent before the first one's receipt is read.
		if exhausted == 0 || exhausted > 4*len(s.coordinators) {
			t.Errorf("%d batches ran out of gas, want at most two a minute for each coordinator", exhausted)
		}
	})
}

// A mint to a new holder then takes 120,000 gas, so max_tx_gas holds barely a full delivery.
func TestPeakIsMintedToNewHoldersThroughAmsterdamWithTheDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, size := range []uint64{protocol.DefaultDepositCheckpointSize, 490} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withCheckpointsOf(t, protocol.Brindle, size, func(s *stage) {
				s.serve(100)
				s.run(30, peak)
				s.evm.Rules.AmsterdamTime, s.repriced = new(s.clock()+1), true
				s.run(66, peak)
				s.demandP5(0, 0)
			})
		})
	}
}

// Deposits are priced while they wait for finality, so the first batches after the fork have Osaka's prices.
func TestTwicePeakIsMintedWithoutABacklogThroughAmsterdam(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(side protocol.Side, terms *terms) {
		uncapped(side, terms)
		terms.depths = [3]uint64{3, 4, 5}
	}, func(s *stage) {
		s.serve(2)
		s.run(54, 2*peak)
		s.evm.Rules.AmsterdamTime, s.repriced = new(s.clock()+1), true
		s.run(66, 2*peak)
		s.demandP5(0, 0)
		s.demandNoWaste()
	})
}

func withCheckpointsOf(t *testing.T, to protocol.Side, size uint64, play func(*stage)) {
	t.Parallel()
	onStage(t, to, func(side protocol.Side, terms *terms) {
		if terms.depths = [3]uint64{1, 2, 3}; side == to {
			terms.checkpointSize = size
		}
	}, play)
}

// A bridge that was taken over may have these sizes, and coordinators that nobody has listed yet.
func TestPeakKeepsP5WithVersion1sCheckpointSizesAndUnlistedCoordinators(t *testing.T) {
	t.Parallel()
	for side, size := range map[protocol.Side]uint64{protocol.Brindle: 490, protocol.Ashgrove: 360} {
		for _, perSecond := range []int{1, peak} {
			t.Run(fmt.Sprint(side, "/", perSecond), func(t *testing.T) {
				withCheckpointsOf(t, side, size, func(s *stage) {
					for _, key := range s.coordinatorKeys {
						if s.status().HasSlot() {
							s.submit(s.call(admin, s.status().Contracts.Slot, slot.PackSetListed(key.Address(), false)))
						}
					}
					s.serve(100)
					s.runMix(84, perSecond)
					s.demandP5(0, 0)
					s.demandNoWaste()
				})
			})
		}
	}
}
