package monitor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestLaggingNodesAndReorgsPauseNothing(t *testing.T) {
	t.Parallel()
	const short, long = 40 * time.Second, 3 * time.Minute
	for _, lags := range [][2]time.Duration{{0, 0}, {short, 0}, {0, short}, {short, short}, {long, 0}, {0, long}, {long, long}, {short, long}} {
		t.Run(fmt.Sprint(lags), func(t *testing.T) {
			w := start(t)
			w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = lags[ashgrove], lags[brindle]
			for i := range 6 {
				w.run(41 * time.Second)
				w.ledgers[ashgrove].Reorg(6, i%2 == 0)
				w.ledgers[brindle].Reorg(2, i%3 == 0)
			}
			for _, side := range protocol.Sides {
				if blind := w.fires(monitor.Blind, side); lags[side] != short && blind != (lags[side] == long) {
					t.Errorf("blind on %s is %t", side, blind)
				}
				w.nodes[side].Lag = 0
			}
			w.run(7 * time.Minute)      // until the review has been through all of it
			if lags[ashgrove] == long { // The node has skipped blocks in catching up.
				w.wantCalmButForMovedReleases()
			} else {
				w.wantCalm()
			}
		})
	}
}

// The deposits are minted on their last confirmation. The reorg then takes confirmations away, and a lagging node
// never shows the blocks that had given them.
func TestShorterBranchPausesNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		depth int
		lag   time.Duration
	}{{2, 0}, {2, 5 * time.Second}, {4, 30 * time.Second}, {7, 0}, {7, 80 * time.Second}} {
		for _, described := range []bool{false, true} {
			t.Run(fmt.Sprint(c, described), func(t *testing.T) {
				w := start(t)
				if described {
					w.describeLedgers()
				}
				w.nodes[ashgrove].Lag = c.lag
				w.run(2*time.Minute + 4*time.Second)
				w.ledgers[ashgrove].Shorten(c.depth)
				w.nodes[ashgrove].SetLag(0)
				w.run(15 * time.Second)
				if c.lag > 0 && !w.fires(monitor.Suspicious, brindle) {
					t.Error("the early-looking mints raised no alert")
				}
				w.run(2 * time.Minute)
				w.wantRunning()
				w.wipe()
				w.run(time.Minute)
				w.wantRunning()
			})
		}
	}
}

// With the configured value, no branch that the monitor assumes could explain these mints.
func TestABlockTimeThatTheLedgerHasDisprovedPausesNothing(t *testing.T) {
	w := start(t)
	w.config.Ashgrove.MinBlockTime.Duration = time.Minute
	w.restart()
	w.nodes[ashgrove].Lag = 30 * time.Second
	w.run(2*time.Minute + 4*time.Second)
	w.ledgers[ashgrove].Shorten(4)
	w.nodes[ashgrove].SetLag(0)
	w.run(2 * time.Minute)
	w.wantRunning()
}

// Entries before the change keep their confirmations. The reorg either removes the change, or moves it into an earlier block.
func TestReorgAcrossAChangeOfConfirmations(t *testing.T) {
	t.Parallel()
	for _, changed := range [][3]uint32{{4, 8, 16}, {12, 20, 36}} {
		for _, keep := range []bool{false, true} {
			for _, lag := range []time.Duration{0, 40 * time.Second} {
				t.Run(fmt.Sprint(changed, keep, lag), func(t *testing.T) {
					w := start(t)
					w.describeLedgers()
					w.nodes[ashgrove].Lag = lag
					change := vault.PackSetConfirmations(changed)
					w.govern(ashgrove, admin, bridge.Governance.PackSchedule(w.ends[ashgrove].Bridge, change))
					w.run(time.Minute)
					w.asAdmin(ashgrove, change)
					w.run(14 * time.Second)
					changedAt := w.status(ashgrove).Confirmations.ChangedAt
					w.ledgers[ashgrove].Reorg(3, keep)
					if moved := w.status(ashgrove).Confirmations.ChangedAt; changedAt == 0 || moved >= changedAt || (moved != 0) != keep {
						t.Fatalf("the change went from block %d to %d", changedAt, moved)
					}
					w.run(time.Minute)
					w.asAdmin(ashgrove, change) // It reverts if the reorg kept the change.
					w.run(8 * time.Minute)
					w.nodes[ashgrove].Lag = 0
					w.wipe()
					w.run(time.Minute)
					w.wantCalmButForMovedReleases()

					// What the old confirmations made final is too early for higher ones, and one confirmation is for any.
					early := [3]uint32{1, 99, 99}
					if changed[0] > confirmations[ashgrove][0] {
						early = confirmations[ashgrove]
					}
					w.nextBlock(ashgrove)
					w.run(2 * time.Second)
					w.relay(brindle, early)
					w.wantPaused(30*time.Second, judge.Premature)
				})
			}
		}
	}
}

func TestBranchOneBlockShorterRaisesNoAlert(t *testing.T) {
	w := start(t)
	w.run(8 * time.Second) // Deposits have been minted on their eighth confirmation, which now goes.
	w.ledgers[ashgrove].Shorten(2)
	w.run(2 * time.Minute)
	w.wantCalm()
}

// A sequencer stalls, and then makes the missed blocks at once. Its first one delivers what became final meanwhile.
func TestSequencerCatchUpPausesNothing(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		for _, stall := range []time.Duration{time.Minute, 8 * time.Minute} {
			t.Run(fmt.Sprint(side, stall), func(t *testing.T) {
				w := start(t)
				if side == brindle {
					w.letSignersRunAhead()
				}
				w.halted[side] = true
				w.run(stall)
				w.relay(side, confirmations[side.Other()])
				w.catchUp(side, []uint64{12, 1}[side])
				w.halted[side] = false
				w.run(7 * time.Minute)
				w.wantRunning()
				if side == brindle && !w.fires(monitor.Suspicious, brindle) {
					t.Error("the early-looking mints raised no alert")
				}
				w.run(16 * time.Minute)
				w.wantCalm()
			})
		}
	}
}

// The reorg moves the releases of burns that followed the catch-up into blocks from before the minted deposits were final.
func TestCatchUpAndReorgTogetherPauseNothing(t *testing.T) {
	t.Parallel()
	for depth := 5; depth <= 7; depth++ {
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			w := start(t)
			w.letSignersRunAhead()
			w.stop()
			w.halted[brindle] = true
			w.run(2 * time.Minute)
			w.relay(brindle, confirmations[ashgrove])
			w.catchUp(brindle, 1)
			w.halted[brindle] = false
			w.run(time.Second)
			release := w.ledgers[ashgrove].Withhold(func() { w.relay(ashgrove, confirmations[brindle]) })
			w.ledgers[ashgrove].Rebuild(slices.Concat([][]evmtest.Tx{release}, make([][]evmtest.Tx, depth-1))...)
			w.run(7 * time.Minute)
			w.restart()
			w.run(time.Minute)
			w.wantRunning()
			w.wantAlert(monitor.Suspicious, brindle)
		})
	}
}

func TestNodeThatGoesBackInTimePausesNothing(t *testing.T) {
	w := start(t)
	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.forge(brindle, 1, w.loot(brindle, 901*unit))
	w.wantPaused(30*time.Second, forged...)
	w.resume(ashgrove, func() {})
	w.gift(unit)
	w.run(7 * time.Minute)
	for _, lag := range []time.Duration{450 * time.Second, 13 * time.Minute} { // to before the gift, and before the resume
		for _, n := range w.nodes {
			n.SetLag(lag)
		}
		for range 3 * 60 {
			w.run(time.Second)
			w.wantRunning()
		}
	}
}

func TestHaltedLedgerPausesNothing(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			w := start(t)
			w.halted[side] = true
			w.run(3 * time.Minute)
			w.halted[side] = false
			w.run(2 * time.Minute)
			w.wantCalm()
		})
	}
}

func TestGiftsAndDebtsPauseNothing(t *testing.T) {
	w := start(t)
	w.gift(5_000 * unit)
	w.run(time.Minute)
	w.ledgers[ashgrove].Reorg(6, false) // The gift is gone again.
	w.gift(7 * unit)
	w.run(7 * time.Minute)

	owed := func() uint64 { return w.books(ashgrove).Owed.Uint64() }
	before := owed()
	w.call(ashgrove, admin, w.ends[ashgrove].Token, dollar.PackUnBlacklist(blocked))
	w.asAdmin(ashgrove, vault.PackPayDebt(blocked))
	if before == 0 || owed() != 0 {
		t.Fatalf("the debts went from %d to %d", before, owed())
	}
	w.wipe()
	w.run(time.Minute)
	w.wantCalm()
}

func TestSlowClockAlarmsAndPausesNothing(t *testing.T) {
	w := start(t)
	w.clockError = -time.Minute
	w.nodes[ashgrove].Lag = 5 * time.Second
	w.run(2 * time.Minute)
	w.wantRunning()
	w.wantAlert(monitor.ClockBehind, brindle)
}

// The process freezes after it has read the clock for a step. What it then reads was delivered much later, and the
// source's node, which lags, shows a block from in between.
func TestMonitorFrozenInMidStepPausesNothing(t *testing.T) {
	w := start(t)
	frozen, clock := w.monitor, w.now
	w.monitor, w.nodes[ashgrove].Lag = nil, 2*time.Minute
	w.run(3 * time.Minute)
	w.monitor = frozen
	_ = frozen.Step(t.Context(), clock)
	w.run(30 * time.Second)
	w.wantRunning()
}

// Ashgrove's head is ahead of a clock that is 10 s slow only for the first seconds of each block.
func TestSlowClockAlertDoesNotFlap(t *testing.T) {
	w := start(t)
	w.clockError = -10 * time.Second
	w.nextBlock(ashgrove)
	for second := range 36 {
		if !w.fires(monitor.ClockBehind, ashgrove) {
			t.Fatalf("the alert ended after %d s", second)
		}
		w.run(time.Second)
	}
	w.clockError = 0
	w.run(2 * time.Minute)
	w.wantCalm()
}

func TestMonitorThatFallsBehindSaysSo(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range map[string]func(*world){
		"a slow step": func(w *world) {
			busy := w.monitor
			w.monitor = nil
			w.run(8 * time.Second)
			w.monitor = busy
			w.run(30 * time.Second)
		},
		"a stuck node, with too few mints to pause for": func(w *world) {
			w.nodes[ashgrove].Lag = 15 * time.Minute
			w.run(time.Minute)
			w.idle = true
			w.run(11 * time.Minute)
			w.nodes[ashgrove].Lag = 0
		},
		"a review that cannot keep up": func(w *world) {
			w.allowAStuckNode()
			w.nodes[ashgrove].Lag = 15 * time.Minute
			w.run(12 * time.Minute)
			w.nodes[ashgrove].Lag = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			fallBehind(w)
			w.wantAlert(monitor.FallingBehind, brindle)
			w.run(2 * time.Minute)
			w.wantCalm()
		})
	}
}

func TestNodeThatLosesLogsAlarmsAndPausesNothing(t *testing.T) {
	w := start(t)
	w.idle = true
	for range 9 { // Burns in one block, of which the delivery takes only some.
		w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(unit), ChainId: common.Big1}))
	}
	w.run(5 * time.Second)
	part := w.undelivered(ashgrove, confirmations[brindle])[0]
	part = part[:slices.IndexFunc(part, func(e protocol.Entry) bool { return e.Amount == unit })+5]
	lost := w.status(ashgrove).Cursors[0].Count + uint64(len(part))
	w.nodes[brindle].Hide = func(log types.Log) bool {
		run, err := w.truth(brindle).ParseQueued(&log)
		return err == nil && run.Has(lost)
	}
	w.deliver(ashgrove, [3][]protocol.Entry{part})
	w.run(time.Minute)
	w.wantRunning()
	w.wantAlert(monitor.Blind, brindle)
	w.nodes[brindle].Hide = nil
	w.run(time.Minute)
	w.wantCalm()
}

// Whatever happens to an honest bridge and its monitor, the monitor neither pauses it nor stops watching.
func TestRandomMishapsPauseNothingAndHideNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := start(t), rand.New(rand.NewPCG(seed, 0))
			old := w.monitor.Memory()
			for range 40 {
				side := protocol.Side(random.IntN(2))
				n, flip := w.nodes[side], random.IntN(3) == 0
				mishaps := []func(){
					func() { n.Lag = []time.Duration{0, 3 * time.Second, 40 * time.Second, 3 * time.Minute}[random.IntN(4)] },
					func() { n.Down = flip },
					func() { n.KeepsStates = 128 },
					func() { w.halted[side] = flip },
					func() { w.idle = flip },
					func() { w.ledgers[side].Reorg(1+random.IntN([]int{6, 2}[side]), flip) },
					func() { w.gift(unit) },
					func() { w.restart(); old, w.memory = w.memory, old; w.monitor = nil; w.restart() }, // an old disk
					w.restart,
					w.wipe,
				}
				mishaps[random.IntN(len(mishaps))]()
				w.run(time.Duration(random.IntN(30)) * time.Second)
				w.wantRunning()
			}
			for _, n := range w.nodes {
				n.Lag, n.Down = 0, false
			}
			w.halted, w.idle = [2]bool{}, false
			w.run(time.Minute)
			w.wantCalmButForMovedReleases()
			inbox := protocol.Side(seed % 2)
			w.forge(inbox, 1, w.loot(inbox, 999*unit))
			w.wantPaused(30*time.Second, judge.Premature, judge.Forgery)
		})
	}
}
