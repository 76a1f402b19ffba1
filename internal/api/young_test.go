package api

import (
	"testing"

	"trestle.example/trestle/protocol"
)

// The next block comes on time, and the signers have it a moment before the replica. A ledger with more blocks is the control.
func TestALedgersSecondBlockIsNotOverdueOnTime(t *testing.T) {
	t.Parallel()
	behindAt := func(height uint64, age int64) error {
		r := newReplica(t, newWorld(t))
		r.Ashgrove.Blocks = r.Ashgrove.Blocks[:min(uint64(len(r.Ashgrove.Blocks)), height+1)]
		for r.Ashgrove.Tip().Number < height {
			r.Ashgrove.Wait(11)
			r.Ashgrove.Pass(1)
		}
		r.index()
		tip := r.Ashgrove.Tip()
		if tip.Number != height {
			t.Fatalf("the ledger is at block %d, and not %d", tip.Number, height)
		}
		r.clock.Store(int64(tip.Time) + age)
		tally := r.tallies[protocol.Ashgrove]
		for range 5 {
			tally.feeds = append(tally.feeds, feedState{SignerHealth: SignerHealth{HeardAt: r.now()}, height: height + 1})
		}
		return r.ledgers[protocol.Ashgrove].behind()
	}
	for _, height := range []uint64{1, 6} {
		if err := behindAt(height, 12); err != nil {
			t.Errorf("at block %d: %v", height, err)
		}
		if behindAt(height, 17) == nil {
			t.Errorf("at block %d, a block that is 5 s late is not overdue", height)
		}
	}
}
