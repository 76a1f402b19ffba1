package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// Each incident has a forgery on one ledger, and a loss in the paused Vault. All is repaired, and paid back.
func TestAnEmptyDiskBringsBackNoneOfSeveralIncidents(t *testing.T) {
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
				sound := w.status(robbed).Cursors
				w.forge(robbed, 1, w.loot(robbed, 30_000*unit))
				w.wantPaused(30*time.Second, forged...)
				w.drain(1_000 * unit)
				w.nextBlock(ashgrove)
				w.gift(31_000 * unit)
				w.repair(robbed, sound)
				w.repair(robbed.Other(), w.status(robbed.Other()).Cursors)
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

// Once the loss is final, the token's logs show it again.
func TestALossThatIsReadAgainDoesNotUndoAResume(t *testing.T) {
	for name, moved := range map[string]bool{"as a rule": false, "after a reorg of the named pause": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.nodes[ashgrove].Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
			w.drain(unit)
			w.nextBlock(ashgrove)
			pause := []evmtest.Tx{{From: admin, To: w.ends[ashgrove].Bridge, Data: vault.PackPause()}}
			w.include(ashgrove, pause)
			w.nextBlock(ashgrove)
			if w.asAdmin(brindle, w.resumption(brindle)); moved {
				w.ledgers[ashgrove].Rebuild(nil, pause)
			}
			if w.run(time.Minute); w.status(brindle).Paused {
				t.Fatal("the Minter is paused before the loss is final")
			}
			if w.run(7 * time.Minute); w.status(brindle).Paused {
				t.Fatal("the Minter is paused again")
			}
		})
	}
}

// replaceTheNamedPause has a reorg put a forgery in the place of the pause that the Vault's resume names. Brindle then stalls.
func (w *world) replaceTheNamedPause(before, after func()) {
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

func TestATheftInThePlaceOfTheNamedPauseBeforeAStallPausesTheVault(t *testing.T) {
	for name, after := range map[string]func(*world){"running": func(*world) {}, "restarted": (*world).restart} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			if w.replaceTheNamedPause(func() {}, func() { after(w) }); !w.status(ashgrove).Paused {
				t.Fatal("the Vault runs")
			}
			w.halted[brindle] = false
			w.wantPaused(15*time.Second, forged...)
			w.resume(ashgrove, func() {})
			w.wantRunning()
		})
	}
}

func TestATheftThatReplacesTheNamedPauseUnseenOrBelowItPausesTheVault(t *testing.T) {
	for name, happen := range map[string]func(*world){
		"unseen": func(w *world) { w.replaceTheNamedPause(w.stop, w.restart) },
		"below":  func(w *world) { w.replaceTheNamedPause(func() { w.nextBlock(brindle) }, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			if happen(w); !w.status(ashgrove).Paused {
				t.Fatal("the Vault runs")
			}
			w.halted[brindle] = false
			w.wantPaused(30*time.Second, forged...)
		})
	}
}

// The replay alone has to date the loss, as it does if the issuer takes without a log.
func TestALossInAPausedVaultIsDatedWithoutTheTokensLogs(t *testing.T) {
	w := start(t)
	w.idle, w.quiet, w.byHand = true, true, true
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
