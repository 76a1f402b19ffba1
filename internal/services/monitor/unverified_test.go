package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// interruptions are what may happen to a monitor while something else does.
var interruptions = map[string]func(w *world, meanwhile func()){
	"none":      func(_ *world, meanwhile func()) { meanwhile() },
	"a restart": func(w *world, meanwhile func()) { w.stop(); meanwhile(); w.restart() },
	"a wipe":    func(w *world, meanwhile func()) { w.stop(); meanwhile(); w.wipe() },
}

// halt stops a source, and delivers all that is final there, so that no entry is left for a forgery to conflict with.
func (w *world) halt(source protocol.Side) {
	w.halted[source] = true
	w.run(13 * time.Second)
	w.idle = true
}

func (w *world) wantPausedAsUnverified(inbox protocol.Side, within time.Duration) {
	w.Helper()
	if w.run(within); !w.status(inbox).Paused || !w.found[judge.Unverified] {
		w.Fatalf("the %s is not paused as unverified; the alerts are %+v", inbox.Contract(), w.monitor.Alerts(w.now))
	}
}

// The daily cap is 10,000,000, so the limit is 400,000 beyond the source's last entries.
func TestATheftFromAHaltedSourceIsPausedWithTheDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, inbox := range protocol.Sides {
		for name, interrupt := range interruptions {
			t.Run(fmt.Sprint(inbox, " ", name), func(t *testing.T) {
				w := start(t)
				for range 3 { // A theft of more than is booked would show in the books.
					w.mintMuch()
				}
				w.halt(inbox.Other())
				w.run(time.Minute)
				w.wantRunning()
				interrupt(w, func() { w.forge(inbox, 6, w.loot(inbox, 250_000*unit)) })
				w.run(30 * time.Second)
				if name == "a restart" { // It does not begin the wait again.
					interrupt(w, func() {})
				}
				w.run(30 * time.Second)
				w.wantPausedAsUnverified(inbox, 13*time.Second)
			})
		}
	}
}

func TestARestartForgivesNothingThatIsUnverified(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		for _, isDown := range []bool{false, true} {
			if isDown && name == "a wipe" {
				continue // That monitor has never seen the source.
			}
			t.Run(fmt.Sprint(name, " down=", isDown), func(t *testing.T) {
				w := start(t)
				w.config.MaxUnverified = 100 * unit
				w.restart()
				w.halt(ashgrove)
				w.nodes[ashgrove].Down = isDown
				interrupt(w, func() { w.forge(brindle, 1, w.loot(brindle, 1_000*unit)) })
				w.wantPausedAsUnverified(brindle, 13*time.Second)
			})
		}
	}
}

// allowAStuckNode restarts the monitor with a limit that a node which is stuck or down does not reach.
func (w *world) allowAStuckNode() {
	w.config.MaxUnverified = settings(brindle).Caps.Daily
	w.restart()
}

// mintMuch has honest signers mint more than the default limit.
func (w *world) mintMuch() {
	for range 20 {
		w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(25_000 * unit)}))
	}
	w.run(18 * 12 * time.Second)
}

// releaseMuchAfterAHalt has honest signers release more than that limit, as a halt of two minutes ends.
func (w *world) releaseMuchAfterAHalt(lag time.Duration) {
	w.mintMuch()
	w.nodes[brindle].SetLag(lag)
	w.halted[brindle] = true
	w.run(2 * time.Minute)
	w.burnMuchAsAHaltEnds()
}

func (w *world) burnMuchAsAHaltEnds() {
	w.halted[brindle] = false
	for range 20 {
		w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(25_000 * unit), ChainId: common.Big1}))
	}
	w.run(time.Minute)
}

func TestATheftIsPausedByDefaultWhileTheSourcesNodeIsUnreachable(t *testing.T) {
	t.Parallel()
	for _, inbox := range protocol.Sides {
		t.Run(inbox.String(), func(t *testing.T) {
			w := start(t)
			for range 3 {
				w.mintMuch()
			}
			w.halt(inbox.Other())
			w.nodes[inbox.Other()].Down = true
			w.forge(inbox, 1, w.loot(inbox, 250_000*unit))
			w.run(2 * time.Minute)
			w.wantRunning()
			w.forge(inbox, 5, w.loot(inbox, 250_000*unit))
			w.run(time.Minute)
			w.wantPausedAsUnverified(inbox, 26*time.Second)
		})
	}
}

func TestANodeThatFailsForLessThanMaxHeadAgePausesNothing(t *testing.T) {
	t.Parallel()
	t.Run("down as a halt ends", func(t *testing.T) {
		w := start(t)
		w.mintMuch()
		w.halted[brindle], w.nodes[brindle].Down = true, true
		w.run(2 * time.Minute)
		w.burnMuchAsAHaltEnds()
		w.nodes[brindle].Down = false
		w.run(2 * time.Minute)
		w.wantRunning()
	})
	t.Run("40 s behind as a halt ends", func(t *testing.T) {
		w := start(t)
		w.releaseMuchAfterAHalt(40 * time.Second)
		w.run(time.Minute)
		w.wantRunning()
	})
}

func TestAStuckNodeDoesNotUndoTheResumeAfterItsPause(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.nodes[ashgrove].Lag = time.Hour
			w.mintMuch()
			w.wantPausedAsUnverified(brindle, time.Minute+13*time.Second)
			interrupt(w, func() {
				w.asAdmin(brindle, w.resumption(brindle))
				w.run(24 * time.Second)
			})
			if w.run(70 * time.Second); w.status(brindle).Paused || len(w.findings()) > 0 {
				t.Fatalf("the resume was undone for %v", w.findings())
			}
		})
	}
}

func TestAMonitorThatStartsBeforeANodeUndoesNoResume(t *testing.T) {
	t.Parallel()
	for _, late := range protocol.Sides {
		t.Run(late.String(), func(t *testing.T) {
			w := start(t)
			w.nodes[ashgrove].Lag = time.Hour
			w.mintMuch()
			w.wantPausedAsUnverified(brindle, time.Minute+13*time.Second)
			w.stop()
			for _, side := range protocol.Sides {
				w.asAdmin(side, w.resumption(side))
			}
			w.run(24 * time.Second)
			w.nodes[ashgrove].Lag, w.nodes[late].Down = 0, true
			w.restart()
			w.run(8 * time.Second)
			w.nodes[late].Down = false
			w.run(24 * time.Second)
			w.wantRunning()
		})
	}
}

// The monitor reads just what it would in a true halt with a theft.
func TestANodeThatShowsALongHaltLateCostsAPauseThatAResumeEnds(t *testing.T) {
	w := start(t)
	w.releaseMuchAfterAHalt(2 * time.Minute)
	w.wantPausedAsUnverified(ashgrove, time.Minute)
	w.run(2 * time.Minute)
	for _, side := range protocol.Sides {
		w.asAdmin(side, w.resumption(side))
	}
	if w.run(time.Minute); w.status(ashgrove).Paused || w.status(brindle).Paused {
		t.Fatalf("the resume was undone for %v", w.findings())
	}
}

func TestATheftOfMoreThanIsBookedIsPausedWhileBrindleIsHalted(t *testing.T) {
	w := start(t)
	w.gift(2_000_000 * unit)
	w.nextBlock(ashgrove)
	w.halt(brindle)
	w.run(time.Minute)
	w.forge(ashgrove, 6, w.loot(ashgrove, 250_000*unit))
	if w.run(13 * time.Second); !w.status(ashgrove).Paused {
		t.Fatalf("the Vault is not paused; the alerts are %+v", w.monitor.Alerts(w.now))
	}
}
