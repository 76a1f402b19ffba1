package monitor_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// After the theft, the node goes back to an earlier pause for a moment.
func TestAnEarlierPauseThatANodeGoesBackToAnswersNoTheft(t *testing.T) {
	t.Parallel()
	for _, robbed := range protocol.Sides {
		t.Run(robbed.String(), func(t *testing.T) {
			w := start(t)
			if robbed == brindle {
				w.gift(unit)
			}
			w.asAdmin(robbed, vault.PackPause())
			during := w.now
			w.asAdmin(robbed.Other(), vault.PackPause())
			w.asAdmin(robbed, w.resumption(robbed))
			resume := w.signedResume(robbed.Other())
			[]func(protocol.Amount){w.drain, w.inflate}[robbed](unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.nodes[robbed].SetLag(w.now.Sub(during))
			w.step()
			w.nodes[robbed].SetLag(0)
			w.include(robbed.Other(), resume)
			w.wantPaused(15*time.Second, judge.Unexplained)
			w.resume(robbed.Other(), func() {})
			w.wantRunning()
		})
	}
}

// The sequencer makes one backdated block, with the theft, and stalls again.
func TestATheftInTheLastBlockBeforeAStallPausesTheVault(t *testing.T) {
	w := start(t)
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(30 * time.Second)
	w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
	w.ledgers[brindle].MinePending(w.ledgers[brindle].Tip().Time + 1)
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		t.Fatalf("the Vault runs, and the findings are %v", w.findings())
	}
}

func TestALossInAPausedVaultDuringAnAbsencePausesTheResumedMinter(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*world){"restarted": (*world).restart, "wiped": (*world).wipe} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
			w.asAdmin(brindle, w.resumption(brindle))
			w.stop()
			w.drain(100_000 * unit)
			w.nextBlock(ashgrove)
			comeBack(w)
			w.wantPaused(8*time.Minute, judge.Unexplained)
			w.resume(brindle, func() { w.wipe(); w.run(time.Minute) })
			w.wantRunning()
		})
	}
}

func TestAResumeDoesNotAnswerALaterLossOnAPausedLedger(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(w *world, lose, resume func()){
		"that a multisig sends after the loss": func(w *world, lose, resume func()) {
			lose()
			w.run(5 * time.Second)
			resume()
		},
		"from before a loss in the monitor's absence": func(w *world, lose, resume func()) {
			resume()
			w.stop()
			lose()
			w.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
			resume := w.signedResume(brindle)
			happen(w, func() { w.drain(100_000 * unit); w.nextBlock(ashgrove) }, func() { w.include(brindle, resume) })
			if w.run(30 * time.Second); !w.status(brindle).Paused {
				t.Fatal("the Minter runs")
			}
			w.wantAlert(monitor.Incident, ashgrove)
			w.run(7 * time.Minute)
			w.resume(brindle, w.wipe)
			w.wantRunning()
		})
	}
}

// The Vault is resumed during the Minter's second pause. The new branch is shorter, and has a theft and one pause.
func TestAReorgThatRemovesThePauseAndTheResumeBeforeItPausesTheVault(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.gift(unit)
	w.nextBlock(ashgrove)
	minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(brindle, w.resumption(brindle))
	w.asAdmin(brindle, vault.PackPause())
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	minter.Rewind(fork)
	minter.MinePending(minter.Tip().Time + 1)
	w.inflate(unit)
	w.call(brindle, admin, w.ends[brindle].Bridge, vault.PackPause())
	minter.MinePending(minter.Tip().Time + 1)
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
	w.wantAlert(monitor.Incident, brindle)
	minter.MinePending(minter.Tip().Time + 1)
	w.wantPaused(13*time.Second, judge.Unexplained)
}

// TestATheftAndAPauseThatAHungNodeShowsLateDoNotUndoAResume, for a loss.
func TestALossAndAPauseThatAHungNodeShowsLateDoNotUndoAResume(t *testing.T) {
	w := start(t)
	w.nodes[ashgrove].Lag = time.Hour
	w.drain(unit)
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(brindle, vault.PackPause())
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	w.run(30 * time.Second)
	w.nodes[ashgrove].Lag = time.Minute
	if w.run(90 * time.Second); w.status(brindle).Paused || len(w.found) == 0 {
		t.Fatalf("the resume was undone, or the loss was missed: %v", w.found)
	}
}

// The node shows, late, a branch on which the Vault still runs at the height of its pause.
func TestAnOrphanedBranchWithoutThePauseDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.idle = true
	w.nodes[ashgrove].Lag = time.Minute
	w.nodes[ashgrove].Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
	w.drain(unit)
	for range 3 {
		w.nextBlock(ashgrove)
	}
	w.run(2 * time.Second)
	w.ledgers[ashgrove].Rebuild([]evmtest.Tx{{From: admin, To: w.ends[ashgrove].Bridge, Data: vault.PackPause()}}, nil)
	w.asAdmin(brindle, vault.PackPause())
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	if w.run(90 * time.Second); w.status(brindle).Paused || len(w.found) == 0 {
		t.Fatalf("the resume was undone, or the loss was missed: %v", w.findings())
	}
}
