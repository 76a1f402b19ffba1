package sim

import (
	"testing"

	"trestle.example/trestle/protocol"
)

// drainBacklog starts a lone coordinator behind a backlog of releases, and lets that many blocks pass.
func drainBacklog(t *testing.T, blockGas, maxTxGas uint64, blocks int, queue func(*stage)) (released int) {
	onStage(t, protocol.Ashgrove, func(side protocol.Side, terms *terms) {
		if uncapped(side, terms); side == protocol.Ashgrove && maxTxGas > 0 {
			terms.limits.MaxTxGas = maxTxGas
		}
	}, func(s *stage) {
		s.blockGas, s.coordinators[0].off, s.coordinators[1].gone = blockGas, true, true
		queue(s)
		s.run(12, 0)
		s.coordinators[0].off = false
		s.run(12*blocks, 0)
		s.demandNoWaste()
		released = len(s.waits[0])
	})
	return released
}

func TestReleasesToIndividualsFillSmallBlocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		blockGas, maxTxGas uint64
		least              int // in each block, on average
	}{
		"a block holds one whole transaction":   {30_000_000, 0, 1_650},
		"a block holds none":                    {15_000_000, 0, 650},
		"an eighth of a block holds just proof": {8_000_000, 3_000_000, 280},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const blocks = 3
			got := drainBacklog(t, c.blockGas, c.maxTxGas, blocks, func(s *stage) {
				s.serveAmong(2*blocks*c.least, 0)
				s.send(2*blocks*c.least, 10)
			})
			if got < blocks*c.least {
				t.Errorf("%d blocks had %d releases", blocks, got)
			}
		})
	}
}

func TestABacklogFillsHalfOfAVerySmallBlock(t *testing.T) {
	t.Parallel()
	const blockGas, backlog = 6_000_000, 2_000
	var fullest uint64
	released := drainBacklog(t, blockGas, 0, 3, func(s *stage) {
		s.serveAmong(backlog, 0)
		s.send(backlog, 10)
		s.beforeBlock = func() { fullest = max(fullest, s.head().Gas) }
	})
	if released == 0 || released == backlog {
		t.Fatalf("%d of %d were released, so no backlog was being worked off", released, backlog)
	}
	if fullest < blockGas/2 {
		t.Errorf("the fullest block used %d of %d gas, and %d releases still wait", fullest, blockGas, backlog-released)
	}
	t.Log(fullest, released)
}

// A page of lane checkpoints covers 16,384 entries. Until the next, the only stop is the height checkpoint at the backlog's end.
func TestNoBlockIsFilledWithProofOfAFarCheckpoint(t *testing.T) {
	t.Parallel()
	const backlog = 20_500
	for name, c := range map[string]struct {
		blockGas uint64
		blocks   int
	}{"large blocks": {60_000_000, 1}, "small blocks": {8_000_000, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := drainBacklog(t, c.blockGas, 3_000_000, c.blocks, func(s *stage) {
				s.servePartners(0)
				s.send(backlog, 10)
			})
			if got != backlog {
				t.Errorf("%d blocks had %d releases", c.blocks, got)
			}
		})
	}
}
