package sim

import (
	"slices"
	"testing"

	"trestle.example/trestle/protocol"
)

// onMinterOfMany has a Minter that takes any number of deliveries, in blocks and transactions of a third of Ethereum's gas.
func onMinterOfMany(t *testing.T, play func(*stage)) {
	t.Parallel()
	onStage(t, protocol.Brindle, func(side protocol.Side, terms *terms) {
		if uncapped(side, terms); side == protocol.Brindle {
			terms.takesMany, terms.blockGas, terms.limits.MaxTxGas = true, 20_000_000, 1<<24/3
		}
	}, play)
}

func TestMintsFillBlocksThatTakeManyDeliveries(t *testing.T) {
	onMinterOfMany(t, func(s *stage) {
		s.serveAmong(12*500, 2)
		s.runMix(25, 500)
		s.run(23, 0)
		waits := slices.Sorted(slices.Values(slices.Concat(s.waits[:]...)))
		if s.demandNoWaste(); waits[len(waits)*99/100] > 3 {
			t.Error("mints waited for more blocks than the gas needs")
		}
	})
}

func TestABacklogOfMintsFillsEveryBlock(t *testing.T) {
	onMinterOfMany(t, func(s *stage) {
		s.serveAmong(12*500, 2)
		s.runMix(13, 30)
		s.send(30_000, 10)
		s.runMix(48, 30)
		s.demandNoWaste()
		s.demandP99(0, 0, 16) // Their gas alone fills 13 blocks.
	})
}
