package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func onAshgrove(l *LedgerConfig) { *l = DefaultConfig().Ashgrove }

// besiege has a stranger fill each of eight blocks in which its 2 gwei are the highest tip, and deliver that many entries in it.
func (w *traffic) besiege(entries uint64) *traffic {
	const tip = 2 * params.GWei
	w.stranger = func(block uint64) uint64 {
		if slices.ContainsFunc(w.mempool, func(tx queuedTx) bool {
			return tx.Nonce() == tx.from.nonce && len(tx.Data()) > 0 && tx.GasTipCap().Int64() > tip
		}) {
			return 0
		}
		w.deliverFirst(entries, block)
		w.destination.MarketTip = tip
		return w.space
	}
	w.run(8*w.blockTime, nil)
	return w
}

// The node suggests the very tip of those who fill the blocks. The last batch of each slot is too late for its block.
func TestACoordinatorOutbidsATipEqualToItsOwn(t *testing.T) {
	t.Parallel()
	const tip = 20 * params.GWei
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 20_000
	p := w.join(0, onAshgrove)
	p.Client, p.lag = &suggesting{p.Client, tip}, time.Second
	w.run(3*w.blockTime, nil)
	w.crowdTip = tip
	w.run(15*w.blockTime, nil)
	must.NoError(t, w.lateness())
	if w.highestTip > 2*tip {
		t.Errorf("the tip rose to %d wei", w.highestTip)
	}
}

// At peak, in blocks of 60,000,000 gas, a third of the traffic takes a quarter of a block. At gas_per_entry it would take four fifths.
func TestCheapPayoutsDoNotMakeAStrangerATwin(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.space, w.gasPerEntry = 5_000, 12_000
	w.join(0, onAshgrove)
	w.run(3*w.blockTime, nil)
	must.NoError(t, w.besiege(1_200).lateness())
}

// Both are active after two full blocks, and the third has just room for the backlog.
func TestTwoCoordinatorsThatBumpTogetherDoNotAlternate(t *testing.T) {
	t.Parallel()
	must.NoError(t, roomy(t, 2).pester(400, strings.Repeat("ffd", 4)).lateness())
}

// The standby sees every other head of the Minter, and a rival delivers one checkpoint in every other block.
func TestAStandbyThatMissesHeadsSeesThroughASlowRival(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Deposits)
	w.join(0, nil)
	p := w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig })
	w.peers = w.peers[1:]
	idle, longest := 0, 0
	w.stranger = func(block uint64) uint64 {
		if idle++; p.relayer.failover.active {
			idle = 0
		}
		if longest = max(longest, idle); block%2 == 0 {
			if w.deliverFirst(w.size, block); idle > 0 {
				p.busy = w.clock + 14*tick
			}
		}
		return 0
	}
	w.run(3*time.Minute, nil)
	if longest > 23 { // That is the longest for a standby that sees every head.
		t.Errorf("the standby left %d blocks in a row to the rival", longest)
	}
}

// The stranger delivers three fifths of the traffic, and never raises its tip.
func TestACoordinatorOutbidsAStrangerWhoDeliversMostOfTheTraffic(t *testing.T) {
	t.Parallel()
	must.NoError(t, roomy(t, 1).besiege(720).lateness())
}

// Others fill whatever is left of each block, at four fifths of the going tip.
func TestACoordinatorUsesTheRoomAboveACrowd(t *testing.T) {
	t.Parallel()
	w := roomy(t, 1)
	w.crowdTip = params.GWei / 5 * 4
	must.NoError(t, w.pester(720, "fff..").lateness())
}

func TestAStandbyStepsInPromptlyAboveACrowd(t *testing.T) {
	t.Parallel()
	w := loseALateLeader(t)
	w.space, w.crowdTip = 20_000, params.GWei/5*4
	w.run(time.Minute, nil)
	w.demandOneBlockLateAtMost()
}

// Blocks hold 35% of the traffic, and then 25%, which is less than max_tx_gas.
func TestTheTipOfDistantTwinsStaysLevelInBlocksThatAreFarTooSmall(t *testing.T) {
	t.Parallel()
	rise := func(space uint64) error {
		w := newTraffic(t, protocol.Payouts)
		w.perSecond, w.space = 100, space
		for range 2 {
			w.join(5*tick, onAshgrove)
		}
		defer func() {
			w.space = 20_000
			w.run(20*w.blockTime, w.isCurrent)
			w.run(4*w.blockTime, nil)
			w.highestTip = 0
			if w.run(w.blockTime, nil); !w.isCurrent() || w.highestTip > 3e9 {
				t.Errorf("after blocks of %d, releases have not caught up, or still tip %d wei", space, w.highestTip)
			}
		}()
		if w.run(40*w.blockTime, nil); w.highestTip > 3e9 {
			return fmt.Errorf("the tip rose to %d wei", w.highestTip)
		}
		return nil
	}
	must.NoError(t, rise(420))
	must.NoError(t, rise(300))
}

// crowdOut runs that many coordinators for three roomy blocks. Then blocks shrink to that space, and others fill them at the going tip.
func crowdOut(t *testing.T, coordinators int, space uint64, blocks int) *traffic {
	w := roomyFrom(t, coordinators, tick)
	w.space, w.crowdTip = space, params.GWei
	w.run(time.Duration(blocks)*w.blockTime, nil)
	return w
}

func roomyFrom(t *testing.T, coordinators int, roundTrip time.Duration) *traffic {
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 3_600
	for range coordinators {
		w.join(roundTrip, onAshgrove)
	}
	w.run(3*w.blockTime, nil)
	return w
}

// Blocks have a twelfth to spare. The first is lost to the crowd, and releases must get no later from there.
func TestTwinsKeepPaceInNearlyFullBlocksAboveACrowd(t *testing.T) {
	t.Parallel()
	if w := crowdOut(t, 2, 1_300, 32); w.worstWait > 40*time.Second {
		t.Errorf("a signed transfer waited %s", w.worstWait)
	}
}

// The coordinator's last payouts cost 40,000 gas each, and the stranger's cost 12,000.
func TestPayoutsThatGetCheaperDoNotMakeAStrangerATwin(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.space = 5_000
	w.join(0, onAshgrove)
	w.run(3*w.blockTime, nil)
	w.gasPerEntry = 12_000
	must.NoError(t, w.besiege(1_200).lateness())
}

// The stranger fills two blocks in three, whatever the coordinators offer, and delivers a quarter of the traffic in each of the three.
func TestDistantCoordinatorsKeepUpWithOneBlockInThree(t *testing.T) {
	t.Parallel()
	w := roomyFrom(t, 2, 2*tick).pester(300, strings.Repeat("ffd", 4))
	w.demandOneBlockLateAtMost()
}

// Blocks hold one and a half times the traffic.
func TestACoordinatorMakesUpForTheFirstBlockOfACrowd(t *testing.T) {
	t.Parallel()
	must.NoError(t, crowdOut(t, 1, 1_800, 8).lateness())
}

func TestAStandbyStepsInPromptlyThoughASignerIsReplacedInTheBlockThatItsRivalMisses(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.join(0, nil)
	w.join(0, nil)
	w.run(38*time.Second, nil)
	w.peers = w.peers[1:]
	signers := w.destination.Status.Signers
	w.destination.Status.Signers = append(slices.Clone(signers[:len(signers)-1]), evmtest.Key(98, 0).Address())
	w.run(time.Minute, nil)
	must.NoError(t, w.lateness())
}
