package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// uncapped has shallow lanes, and caps that never bind.
func uncapped(_ protocol.Side, terms *terms) {
	terms.depths, terms.Daily, terms.Burst = [3]uint64{2, 3, 4}, 10_000_000_000*unit, 60_000_000*unit
}

// servePartners sends the transfers to twenty partners in turn, of whom that many are blocked.
func (s *stage) servePartners(blocked int) {
	served := 0
	s.customer = func() common.Address {
		if served++; served%20 < blocked {
			return shunned
		}
		return common.BytesToAddress(slices.Repeat([]byte{byte(1 + served%20)}, common.AddressLength))
	}
}

// runMix is run with the amounts of the peak scenario, of which one in a thousand is refused if it is a deposit.
func (s *stage) runMix(seconds, perSecond int) {
	for second := range seconds {
		rare := (second+1)*perSecond/1_000 - second*perSecond/1_000
		s.send(perSecond/20-rare, 7_400)
		if s.send(rare, 98_000); s.Side == protocol.Brindle {
			s.send(rare, 10, shunned)
		}
		s.run(1, perSecond-perSecond/20)
	}
}

// deliveries returns the coordinators' transactions from a block on, and the gas that they used.
func (s *stage) deliveries(from uint64) (count, gas uint64) {
	for _, b := range s.chain()[from:] {
		for _, r := range b.receipts {
			if r.tx.signed {
				count, gas = count+1, gas+r.GasUsed
			}
		}
	}
	return count, gas
}

func (s *stage) demandNoWaste() {
	s.t.Helper()
	if reverts, _ := s.waste(); reverts > 0 || s.coverage["standby delivered"] > 0 {
		s.t.Errorf("%d batches reverted, and the standby delivered %d", reverts, s.coverage["standby delivered"])
	}
}

// A block of Ashgrove brings 12 seconds of deposits at once, and a transaction has the gas for about 1,900.
func TestMintsTakeNoMoreBlocksThanTheirGasNeeds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ perSecond, blocks int }{"a trickle": {1, 1}, "peak": {peak, 2}, "five peaks": {5 * peak, 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, protocol.Brindle, uncapped, func(s *stage) {
				s.serveAmong(12*c.perSecond, 2)
				s.runMix(49, c.perSecond)
				s.run(23, 0)
				s.demandP5(0, 0)
				waits := slices.Sorted(slices.Values(slices.Concat(s.waits[:]...)))
				if s.demandNoWaste(); waits[len(waits)*99/100] > c.blocks {
					t.Error("mints waited for more blocks than the gas needs")
				}
			})
		})
	}
}

func TestABlockOfAshgroveNeedsTwoDeliveriesAndNoReleaseWaitsForThem(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		perSecond int
		gas       uint64
	}{"peak": {peak, 2_800_000}, "five peaks": {5 * peak, 9_400_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, protocol.Ashgrove, uncapped, func(s *stage) {
				const blocks = 4
				s.servePartners(0)
				s.runMix(12*(2+blocks), c.perSecond)
				count, gas := s.deliveries(3)
				longest := slices.Max(slices.Concat(s.waits[:]...))
				t.Logf("%d deliveries and %d gas a block, and the longest wait was %d s", count/blocks, gas/blocks, longest)
				if s.demandNoWaste(); count > 2*blocks || gas > blocks*c.gas || longest > 12 {
					t.Fail()
				}
			})
		})
	}
}

// Each backlog is more than a transaction holds, so a bound that is too low reverts a batch, and one too high shrinks it.
func TestDeliveriesFillATransactionAtAnyMix(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		to    protocol.Side
		queue func(*stage)
		least int // entries in the largest delivery
	}{
		"returning holders": {protocol.Brindle, func(s *stage) { s.serve(0); s.send(3_600, 10) }, 1_850},
		"a quarter new":     {protocol.Brindle, func(s *stage) { s.serve(25); s.send(3_600, 10) }, 1_200},
		"new holders":       {protocol.Brindle, func(s *stage) { s.serve(100); s.send(2_500, 10) }, 600},
		"refused holders":   {protocol.Brindle, func(s *stage) { s.send(2_500, 10, shunned) }, 800},
		"expired deposits": {protocol.Brindle, func(s *stage) {
			s.send(2_500, 10)
			s.run(12, 0)
			s.leap(2 * time.Hour)
		}, 750},
		"single deposits": {protocol.Brindle, func(s *stage) {
			s.serve(0)
			for i := range uint32(3_000) {
				s.other().submit(s.other().pay(users[0], 3_600+i, []payment{{s.customer(), 10 * unit}}))
			}
		}, 1_200},
		"partners":          {protocol.Ashgrove, func(s *stage) { s.servePartners(0); s.send(40_000, 10) }, 16_000},
		"a blocked partner": {protocol.Ashgrove, func(s *stage) { s.servePartners(1); s.send(25_000, 10) }, 9_000},
		"new individuals":   {protocol.Ashgrove, func(s *stage) { s.serve(100); s.send(1_000, 10) }, 370},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, c.to, uncapped, func(s *stage) {
				s.coordinators[0].off, s.coordinators[1].gone = true, true
				c.queue(s)
				s.run(24, 0)
				s.coordinators[0].off = false
				s.run(24, 0)
				var largest receipt
				for _, b := range s.chain() {
					for _, r := range b.receipts {
						largest = slices.MaxFunc([]receipt{largest, r}, func(a, b receipt) int { return cmp.Compare(s.entriesIn(a), s.entriesIn(b)) })
					}
				}
				t.Logf("the largest delivery had %d entries, %d bytes and %d gas", s.entriesIn(largest), len(largest.tx.data), largest.GasUsed)
				if s.demandNoWaste(); s.entriesIn(largest) < c.least || s.head().books.consumed != s.other().head().books.tip() {
					t.Errorf("the inbox is at %s", s.head().books.consumed)
				}
			})
		})
	}
}

func (s *stage) entriesIn(r receipt) (entries int) {
	for _, log := range r.Logs {
		if event, err := vault.UnpackDeliveredEvent(&log); err == nil {
			count, _ := protocol.CountItems(event.Segments, [...]int{protocol.ReleaseSize, protocol.PaymentSize}[s.Side])
			entries += count
		}
	}
	return entries
}

// They take 50,000,000 gas.
func TestABacklogOfReleasesFillsTheFirstBlock(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, uncapped, func(s *stage) {
		s.servePartners(0)
		s.coordinators[0].off, s.coordinators[1].gone = true, true
		s.run(20, 5_000)
		s.run(4, 0)
		s.coordinators[0].off = false
		if s.run(12, 0); len(s.waits[0]) < 100_000 {
			t.Errorf("the block had %d releases", len(s.waits[0]))
		}
	})
}

// The prices of the entries that are already held are then far too low.
func TestAPartnerThatIsBlockedAtFivePeaksCostsOneBlockAtMost(t *testing.T) {
	t.Parallel()
	onStage(t, protocol.Ashgrove, uncapped, func(s *stage) {
		s.submit(s.call(admin, s.Token, dollar.PackUnBlacklist(shunned)))
		s.servePartners(0)
		s.run(24, 5*peak)
		s.servePartners(1)
		s.repriced = true
		block := s.call(admin, s.Token, dollar.PackBlacklist(shunned))
		block.tip = 5_000 * gwei
		s.submit(block)
		s.run(48, 5*peak)
		s.demandP5(0, 0)
	})
}
