package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// Each incident has a forgery on one ledger, and a loss in the paused Vault. All is repaired, and paid back.
func TestAnEmptyDiskBringsBackNoneOfSeveralIncidents(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		t.Run(fmt.Sprint(first, " is resumed first"), func(t *testing.T) {
			w := start(t)
			w.quiet = true
			forget := func() {
				w.wipe()
				w.run(time.Minute)
				if b := w.monitor.Memory().Bookmarks[ashgrove]; len(b.Unreplayed)+len(b.Untraced) > 0 {
					t.Fatalf("the past is not read yet: %v, %v", b.Unreplayed, b.Untraced)
				}
			}
			for _, robbed := range []protocol.Side{brindle, ashgrove, brindle} {
				w.idle = true
				w.nextBlock(ashgrove)
				w.forge(robbed, 1, w.loot(robbed, 30_000*unit))
				w.wantPaused(30*time.Second, forged...)
				w.drain(1_000 * unit)
				w.nextBlock(ashgrove)
				w.mend()
				w.run(7 * time.Minute)
				w.idle = false
				w.resume(first, forget)
				forget()
				w.wantRunning()
			}
			w.drain(1)
			w.wantPaused(30*time.Second, judge.Unexplained)
		})
	}
}

// replaceThePause has a reorg put a forgery in the place of the Minter's pause, which the admin saw as it resumed the Vault. Brindle then stalls.
func (w *world) replaceThePause(before, after func()) {
	w.idle, w.quiet = true, true
	w.nextBlock(ashgrove)
	w.nextBlock(brindle)
	minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
	before()
	w.asAdmin(brindle, vault.PackPause())
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	minter.Rewind(fork)
	w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
	minter.MinePending(minter.Tip().Time + 1)
	after()
	w.run(30 * time.Second)
	w.wantAlert(monitor.Incident, brindle)
}

func TestATheftInThePlaceOfThePauseBeforeAStallPausesTheVault(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]func(*world){"running": func(*world) {}, "restarted": (*world).restart} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			if w.replaceThePause(func() {}, func() { after(w) }); !w.status(ashgrove).Paused {
				t.Fatal("the Vault runs")
			}
			w.halted[brindle] = false
			w.wantPaused(15*time.Second, forged...)
			w.resume(ashgrove, func() {})
			w.wantRunning()
		})
	}
}

func TestATheftThatReplacesThePauseUnseenOrBelowItPausesTheVault(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*world){
		"unseen":                 func(w *world) { w.replaceThePause(w.stop, w.restart) },
		"below":                  func(w *world) { w.replaceThePause(func() { w.nextBlock(brindle) }, func() {}) },
		"below, after a restart": func(w *world) { w.replaceThePause(func() { w.nextBlock(brindle) }, w.restart) },
		"below and unseen":       func(w *world) { w.replaceThePause(func() { w.stop(); w.nextBlock(brindle) }, w.restart) },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			if happen(w); !w.status(ashgrove).Paused {
				t.Fatal("the Vault runs")
			}
			w.halted[brindle] = false
			w.wantPaused(30*time.Second, forged...)
			w.resume(ashgrove, w.restart)
			w.wantRunning()
		})
	}
}

// The issuer may take without a log.
func TestALossInAPausedVaultIsFoundWithoutTheTokensLogs(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(brindle, w.resumption(brindle))
	w.stop()
	w.drain(100_000 * unit)
	w.nextBlock(ashgrove)
	w.nodes[ashgrove].Unreadable = func(uint64, common.Hash) bool { return true }
	w.run(8 * time.Minute)
	w.restart()
	w.wantPaused(time.Minute, judge.Unexplained)
}
