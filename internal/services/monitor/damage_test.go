package monitor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func (w *world) signedPause(side protocol.Side) []evmtest.Tx {
	return []evmtest.Tx{{From: admin, To: w.ends[side].Bridge, Data: vault.PackPause()}}
}

// lose makes a change that no transfer explains, and runs until that block is out.
func (w *world) lose(side protocol.Side, amount protocol.Amount) {
	[]func(protocol.Amount){w.drain, w.inflate}[side](amount)
	w.nextBlock(side)
}

// startStill has no traffic, a final surplus, and a pause of the Vault that only the admin can send.
func startStill(t *testing.T, surplus protocol.Amount) *world {
	w := start(t)
	w.idle, w.quiet = true, true
	w.nodes[ashgrove].Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
	if surplus > 0 {
		w.gift(surplus)
		w.run(7 * time.Minute)
	}
	return w
}

func TestResumesThatWereSignedBeforeAFinalLossDoNotAcceptIt(t *testing.T) {
	t.Parallel()
	for _, robbed := range protocol.Sides {
		for name, between := range map[string]func(*world){"running": func(*world) {}, "wiped": (*world).wipe} {
			t.Run(robbed.String()+" "+name, func(t *testing.T) {
				w := start(t)
				w.asAdmin(brindle, vault.PackPause())
				w.asAdmin(ashgrove, vault.PackPause())
				first, second := w.signedResume(robbed), w.signedResume(robbed.Other())
				w.lose(robbed, 100_000*unit)
				w.run(7 * time.Minute)
				w.include(robbed, first)
				w.include(robbed.Other(), second)
				between(w)
				w.wantPaused(30*time.Second, judge.Unexplained)
				w.resume(robbed, func() { between(w) })
				w.wantRunning()
			})
		}
	}
}

func TestARefillAnswersNoLaterLoss(t *testing.T) {
	t.Parallel()
	for _, more := range []protocol.Amount{0, 1} {
		t.Run(more.String(), func(t *testing.T) {
			w := start(t)
			w.drain(100_000 * unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.mend()
			w.include(ashgrove, w.ledgers[ashgrove].Withhold(func() { w.gift(1) }))
			resume := w.signedResume(brindle)
			w.ledgers[ashgrove].Rebuild(nil)
			w.lose(ashgrove, more)
			w.include(brindle, resume)
			if w.run(30 * time.Second); w.status(brindle).Paused != (more > 0) {
				t.Fatalf("the Minter is paused: %t", w.status(brindle).Paused)
			}
		})
	}
}

// The node shows the pause and the shortfall, and not yet the refill.
func TestAShortfallOnALaggingNodeDoesNotUndoAResumeAfterTheRefill(t *testing.T) {
	w := start(t)
	w.drain(100_000 * unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.nodes[ashgrove].Lag = time.Minute
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	if w.run(2 * time.Minute); w.status(brindle).Paused {
		t.Fatal("the Minter is paused again")
	}
}

// The cursors end as the admin saw them, but it has not seen that the keys are stolen.
func TestAResumeDoesNotAnswerAForgeryThatAReorgHasRemoved(t *testing.T) {
	w := startStill(t, 0)
	w.asAdmin(brindle, vault.PackPause())
	forgery := w.ledgers[ashgrove].Withhold(func() { w.deliver(ashgrove, [3][]protocol.Entry{{w.loot(ashgrove, 900*unit)}}) })
	w.asAdmin(ashgrove, vault.PackPause())
	resume := w.signedResume(brindle)
	w.ledgers[ashgrove].Rebuild(forgery)
	w.run(8 * time.Second)
	w.ledgers[ashgrove].Rebuild(w.signedPause(ashgrove))
	w.include(brindle, resume)
	w.wantPaused(15*time.Second, forged...)
}

func TestAHungNodeUndoesAResumeOnlyForALossThatTheAdminHasNotSeen(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		surplus protocol.Amount
		order   string // of the loss, the pause, and a cure with the resume that is then prepared
	}{{1_000 * unit, "lpr"}, {1_000 * unit, "prl"}, {1_000 * unit, "plr"}, {0, "plr"}, {0, "prl"}} {
		for _, robbed := range protocol.Sides {
			t.Run(fmt.Sprint(robbed, c), func(t *testing.T) {
				w := startStill(t, c.surplus)
				w.asAdmin(robbed.Other(), vault.PackPause())
				w.nodes[robbed].Lag = time.Hour
				var resume []evmtest.Tx
				for _, step := range c.order {
					map[rune]func(){
						'l': func() { w.lose(robbed, unit) },
						'p': func() { w.asAdmin(robbed, vault.PackPause()) },
						'r': func() { w.cure(robbed); w.mend(); resume = w.signedResume(robbed.Other()) },
					}[step]()
				}
				w.run(time.Second)
				w.include(robbed.Other(), resume)
				w.run(30 * time.Second)
				w.nodes[robbed].Lag, w.nodes[ashgrove].Refuse = 0, nil
				if w.run(30 * time.Second); w.status(robbed.Other()).Paused != (c.order == "prl") {
					t.Fatalf("the other ledger is paused: %t", w.status(robbed.Other()).Paused)
				}
			})
		}
	}
}

// The resume is prepared on a branch without the loss, and the ledger then goes back to the first.
func TestAPauseOnABranchWithoutACoveredLossDoesNotAnswerItOnceItIsFinal(t *testing.T) {
	w := startStill(t, 1_000*unit)
	w.lose(ashgrove, unit)
	ledger := w.ledgers[ashgrove]
	lost := *ledger.Tip()
	ledger.Rebuild(w.signedPause(ashgrove))
	w.run(2 * time.Second)
	w.asAdmin(brindle, w.resumption(brindle))
	ledger.Rewind(lost.Number - 1)
	ledger.Blocks = append(ledger.Blocks[:len(ledger.Blocks):len(ledger.Blocks)], lost)
	ledger.Submit(w.signedPause(ashgrove)[0])
	ledger.MinePending(lost.Time + 1)
	w.wantPaused(8*time.Minute, judge.Unexplained)
}

// The reorg drops the resume, and puts a forgery ahead of its pause.
func TestAForgeryAheadOfAPauseWhoseResumeIsOrphanedPausesTheOtherLedger(t *testing.T) {
	t.Parallel()
	for _, robbed := range protocol.Sides {
		t.Run(robbed.String(), func(t *testing.T) {
			w := start(t)
			w.forgeAheadOfAnOrphanedResume(robbed)
			w.wantPaused(30*time.Second, forged...)
			w.asAdmin(robbed, w.resumption(robbed))
			w.wantPaused(30*time.Second, forged...)
			w.resume(robbed.Other(), func() {})
			w.wantRunning()
		})
	}
}

func (w *world) forgeAheadOfAnOrphanedResume(robbed protocol.Side) {
	w.idle, w.quiet = true, true
	w.nextBlock(ashgrove)
	w.nextBlock(brindle)
	fork := w.ledgers[robbed].Tip().Number
	w.asAdmin(robbed, vault.PackPause())
	w.asAdmin(robbed, w.resumption(robbed))
	w.ledgers[robbed].Rewind(fork)
	w.deliver(robbed, [3][]protocol.Entry{{w.loot(robbed, 900*unit)}})
	w.asAdmin(robbed, vault.PackPause())
}

// The admin had cured this forgery, and the reorg leaves the pause.
func TestAShorterBranchWithoutAResumeBringsBackNoCuredForgery(t *testing.T) {
	w := start(t)
	w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit))
	w.wantPaused(30*time.Second, forged...)
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	w.nextBlock(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.ledgers[ashgrove].Rewind(w.ledgers[ashgrove].Tip().Number - 1)
	w.restart()
	if w.run(time.Minute); w.status(brindle).Paused || len(w.findings()) > 0 {
		t.Fatalf("the incident is back: %v", w.findings())
	}
}

func TestACoveredLossInTheLastBlockBeforeAStallPausesTheVault(t *testing.T) {
	t.Parallel()
	for name, over := range map[string]bool{"in the place of the pause": false, "after the pause is over": true} {
		t.Run(name, func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
			if over {
				w.stop()
			}
			if w.asAdmin(brindle, vault.PackPause()); over {
				w.asAdmin(brindle, w.resumption(brindle))
				fork = minter.Tip().Number
			}
			w.halted[brindle] = true
			w.asAdmin(ashgrove, vault.PackPause())
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			minter.Rewind(fork)
			w.inflate(unit)
			minter.MinePending(minter.Tip().Time + 1)
			w.restart()
			if w.run(30 * time.Second); !w.status(ashgrove).Paused {
				t.Fatal("the Vault runs")
			}
		})
	}
}

func TestAResumeDoesNotAnswerALaterLossThatTheSurplusCovers(t *testing.T) {
	w := startStill(t, 1_000*unit)
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	resume := w.signedResume(brindle)
	w.lose(ashgrove, unit)
	w.include(brindle, resume)
	w.wantPaused(2*time.Second, judge.Unexplained)
}

func TestAForgeryBelowAnOrphanedResumeBeforeAStallPausesTheVault(t *testing.T) {
	w := start(t)
	w.forgeAheadOfAnOrphanedResume(brindle)
	w.halted[brindle] = true
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
	w.halted[brindle] = false
	w.wantPaused(15*time.Second, forged...)
}
