package monitor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

func TestLaggingNodesAndReorgsPauseNothing(t *testing.T) {
	const short, long = 40 * time.Second, 3 * time.Minute
	for _, lags := range [][2]time.Duration{{0, 0}, {short, 0}, {0, short}, {short, short}, {long, 0}, {0, long}, {long, long}, {short, long}} {
		t.Run(fmt.Sprint(lags), func(t *testing.T) {
			w := start(t)
			w.nodes[ashgrove].lag, w.nodes[brindle].lag = lags[ashgrove], lags[brindle]
			for i := range 6 {
				w.run(41 * time.Second)
				w.ledgers[ashgrove].reorg(6, i%2 == 0)
				w.ledgers[brindle].reorg(2, i%3 == 0)
			}
			for _, side := range judge.Sides {
				if blind := w.fires(monitor.Blind, side); lags[side] != short && blind != (lags[side] == long) {
					t.Errorf("blind on %s is %t", side, blind)
				}
				w.nodes[side].lag = 0
			}
			w.run(7 * time.Minute) // until the review has been through all of it
			w.wantCalm()
		})
	}
}

func TestShorterBranchPausesNothing(t *testing.T) {
	w := start(t)
	w.run(8 * time.Second) // Deposits have been minted on their eighth confirmation, which now goes.
	w.ledgers[ashgrove].shorten()
	w.run(2 * time.Minute)
	w.wantCalm()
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
			n.seen, n.lag = 0, lag
		}
		for range 3 * 60 {
			w.run(time.Second)
			w.wantRunning()
		}
	}
}

func TestHaltedLedgerPausesNothing(t *testing.T) {
	for _, side := range judge.Sides {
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
	w.ledgers[ashgrove].reorg(6, false) // The gift is gone again.
	w.gift(7 * unit)
	w.run(7 * time.Minute)

	owed := func() uint64 {
		return must(chain.View(t.Context(), w.truth(ashgrove).Ledger, ends[ashgrove].Bridge, w.ledgers[ashgrove].head().Hash,
			vault.PackTotalOwed(), vault.UnpackTotalOwed)).Uint64()
	}
	before := owed()
	w.ledgers[ashgrove].call(admin, ends[ashgrove].Token, dollar.PackUnBlacklist(blocked))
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
	w.nodes[ashgrove].lag = 5 * time.Second
	w.run(2 * time.Minute)
	w.wantRunning()
	if !w.fires(monitor.ClockBehind, brindle) {
		t.Error("the clock is not reported")
	}
}

func TestNodeThatLosesLogsAlarmsAndPausesNothing(t *testing.T) {
	w := start(t)
	for range 9 { // Burns in one block, of which the delivery takes only some.
		w.ledgers[brindle].call(user, ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(unit), ChainId: common.Big1}))
	}
	w.idle = true
	w.run(5 * time.Second)
	part := w.undelivered(ashgrove, depths[brindle])[0]
	lost := w.status(ashgrove).Cursors[0].Count + uint64(len(part)) - 4
	w.nodes[brindle].losesLog = func(log types.Log) bool {
		return log.Topics[0] == chain.QueuedTopic && uint64(log.Data[31]) == lost
	}
	w.deliver(ashgrove, [3][]protocol.Entry{part[:len(part)-2]})
	w.run(time.Minute)
	w.wantRunning()
	if !w.fires(monitor.Blind, brindle) {
		t.Error("the monitor does not say that it is blind")
	}
	w.nodes[brindle].losesLog = nil
	w.run(time.Minute)
	w.wantCalm()
}

// Whatever happens to an honest bridge and its monitor, the monitor neither pauses it nor stops watching.
func TestRandomMishapsPauseNothingAndHideNothing(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := start(t), rand.New(rand.NewPCG(seed, 0))
			old := w.monitor.Memory()
			for range 40 {
				side := judge.Side(random.IntN(2))
				n, flip := w.nodes[side], random.IntN(3) == 0
				mishaps := []func(){
					func() { n.lag = []time.Duration{0, 3 * time.Second, 40 * time.Second, 3 * time.Minute}[random.IntN(4)] },
					func() { n.down = flip },
					func() { n.keepsStates = 128 },
					func() { w.halted[side] = flip },
					func() { w.idle = flip },
					func() { w.ledgers[side].reorg(1+random.IntN([]int{6, 2}[side]), flip) },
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
				n.lag, n.down = 0, false
			}
			w.halted, w.idle = [2]bool{}, false
			w.run(time.Minute)
			w.wantCalm()
			inbox := judge.Side(seed % 2)
			w.forge(inbox, 1, w.loot(inbox, 999*unit))
			w.wantPaused(30*time.Second, judge.Premature, judge.Forgery)
		})
	}
}
