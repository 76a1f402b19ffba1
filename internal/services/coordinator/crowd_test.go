package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// The node suggests 1 gwei throughout. Blocks hold a quarter more than the traffic, for longer than a tip is remembered unseen.
func TestACoordinatorStaysAboveACrowdOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		t.Run(fmt.Sprint(coordinators), func(t *testing.T) {
			t.Parallel()
			w := roomyFrom(t, coordinators, tick)
			w.space, w.crowdTip = 1_500, 5*params.GWei
			w.run((crowding+8)*w.blockTime, nil)
			must.NoError(t, w.lateness())
			if w.highestTip > 3*w.crowdTip {
				t.Errorf("the tip rose to %d wei", w.highestTip)
			}

			w.space, w.crowdTip = 3_600, 0
			w.run(4*w.blockTime, nil)
			w.highestTip = 0
			if w.run(2*w.blockTime, nil); w.highestTip != params.GWei+1 {
				t.Errorf("in blocks with room, the tip is %d wei", w.highestTip)
			}
		})
	}
}

// A reorg can put several blocks' deposits back in the mempool, after a head that had room.
func TestASuddenCrowdAtTheGoingTipTakesNoBlockFromReleases(t *testing.T) {
	t.Parallel()
	w := roomyFrom(t, 1, 2*tick)
	before := w.destination.Status.Consumed().Total()
	w.crowdTip = params.GWei
	w.run(w.blockTime, nil)
	if delivered := w.destination.Status.Consumed().Total() - before; delivered < 1_000 {
		t.Errorf("the block had %d releases", delivered)
	}
}

// The stranger delivers three fifths of the traffic, and adds a tenth to its tip in each block, so winning ties is not enough.
func TestACoordinatorOutbidsARivalThatLagsAndCreepsUp(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		w, tip := roomy(t, coordinators), int64(2*params.GWei)
		w.stranger = func(block uint64) uint64 {
			if tip += tip / 10; slices.ContainsFunc(w.mempool, func(tx queuedTx) bool { return len(tx.Data()) > 0 && tx.GasTipCap().Int64() > tip }) {
				return 0
			}
			w.deliverFirst(720, block)
			w.destination.MarketTip = tip
			return w.space
		}
		w.run(12*w.blockTime, nil)
		must.NoError(t, w.lateness())
	}
}

// After a short block, the two coordinators' copies alternate in the next, which makes it look too small for the traffic.
func TestOneBlockOfCopiesDoesNotLeaveTheWorkToASlowLeader(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 1_800
	for _, inFlight := range []uint64{900, 0} {
		w.join(2*tick, func(l *LedgerConfig) { onAshgrove(l); l.MaxEntriesInFlight = inFlight })
	}
	w.run(3*w.blockTime, nil)
	w.space, w.crowdTip = 600, params.GWei
	w.run(w.blockTime, nil)
	w.space = 1_800
	w.run(2*time.Minute, nil)
	must.NoError(t, w.lateness())
}

// A stranger takes one block, and the next has room. Then a crowd at the going tip lets in only the one batch that had been replaced.
func TestBatchesFromBeforeACrowdAreBumpedThoughNewOnesWouldWin(t *testing.T) {
	t.Parallel()
	w := roomyFrom(t, 1, 2*tick)
	w.crowdTip = params.GWei
	w.run(w.blockTime, nil)
	w.crowdTip = 0
	w.run(w.blockTime, nil)
	w.crowdTip = params.GWei
	w.run(4*w.blockTime, nil)
	must.NoError(t, w.lateness())
}

// Blocks hold five sixths of the traffic. Each twin delivers less after a takeover, which makes the other wary of giving way.
func TestWaryTwinsDoNotOutbidEachOtherInBlocksThatAreTooSmall(t *testing.T) {
	t.Parallel()
	w := roomy(t, 2)
	w.space = 1_000
	if w.run(32*w.blockTime, nil); w.highestTip > 3e9 {
		t.Errorf("the tip rose to %d wei", w.highestTip)
	}
}

// tipAfterADearBlock has others take one block at that tip, and then fill the rest of each at half a gwei. Releases take four
// fifths of a block, so they set its median. It returns their tip that many blocks later.
func tipAfterADearBlock(t *testing.T, coordinators int, tip int64, blocks int) int64 {
	w := roomyFrom(t, coordinators, tick)
	w.space, w.crowdTip = 1_500, tip
	w.run(w.blockTime, nil)
	w.crowdTip = params.GWei / 2
	w.run(time.Duration(blocks)*w.blockTime, nil)
	w.highestTip = 0
	w.run(w.blockTime, nil)
	must.NoError(t, w.lateness())
	return w.highestTip
}

// An eighth above that block is more than max_fee_gwei allows.
func TestATipAtTheLimitDoesNotSustainItself(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		if tip := tipAfterADearBlock(t, coordinators, 480*params.GWei, crowding+1); tip > 2*params.GWei {
			t.Errorf("with %d coordinators, the tip is still %d wei", coordinators, tip)
		}
	}
}

// A bump alone has worn off by the fifth block.
func TestOneDearBlockDoesNotSetTheTipForLong(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		if tip := tipAfterADearBlock(t, coordinators, 50*params.GWei, 6); tip > 2*params.GWei {
			t.Errorf("with %d coordinators, the tip is still %d wei", coordinators, tip)
		}
	}
}
