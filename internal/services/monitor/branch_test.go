package monitor_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The admin has seen all that the reorg removes. The new branch has one backdated block.
func TestABadMintBelowThePauseBeforeAStallPausesTheVault(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ early, resumed, paused bool }{{early: true}, {resumed: true}, {resumed: true, paused: true}, {true, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := start(t)
			w.idle = true
			w.nextBlock(ashgrove)
			w.nextBlock(brindle)
			minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
			w.nextBlock(brindle)
			if w.asAdmin(brindle, vault.PackPause()); c.resumed {
				w.asAdmin(brindle, w.resumption(brindle))
			}
			w.halted[brindle] = true
			w.asAdmin(ashgrove, vault.PackPause())
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			if minter.Rewind(fork); c.early {
				w.relay(brindle, [3]uint32{1, 1, 1})
			} else {
				w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
			}
			if c.paused {
				minter.Submit(w.signedPause(brindle)[0])
			}
			minter.MinePending(minter.Tip().Time + 1)
			if w.run(30 * time.Second); !w.status(ashgrove).Paused {
				t.Fatalf("the Vault runs, and the findings are %v", w.findings())
			}
		})
	}
}

// The cursor was true at a greater height, but the admin has cured the shorter branch.
func TestACuredForgeryOnAShorterBranchDoesNotComeBack(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.nextBlock(ashgrove)
	for range 6 {
		w.nextBlock(ashgrove)
	}
	w.ledgers[ashgrove].Rewind(w.ledgers[ashgrove].Tip().Number - 6)
	w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit))
	robbed := w.now
	w.wantPaused(30*time.Second, forged...)
	w.resume(ashgrove, w.restart)
	w.nodes[ashgrove].SetLag(w.now.Sub(robbed))
	w.run(5 * time.Second)
	w.nodes[ashgrove].SetLag(0)
	w.run(30 * time.Second)
	w.wantRunning()
}

func TestAForgeryBelowAnUnseenPausePausesTheVaultAfterAnEarlierIncident(t *testing.T) {
	w := start(t)
	w.drain(100_000 * unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.resume(ashgrove, func() {})
	if w.replaceThePause(func() { w.stop(); w.nextBlock(brindle) }, w.restart); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
}

// Bug monitor-75. The cursors are true on both branches.
func TestAnEarlyMintBelowAnUnseenPausePausesTheVault(t *testing.T) {
	w := start(t)
	w.idle = true
	w.nextBlock(ashgrove)
	w.nextBlock(brindle)
	minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
	w.stop()
	w.nextBlock(brindle)
	w.asAdmin(brindle, vault.PackPause())
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	minter.Rewind(fork)
	w.relay(brindle, [3]uint32{1, 1, 1})
	minter.MinePending(minter.Tip().Time + 1)
	w.restart()
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
	w.wantAlert(monitor.Incident, brindle)
	w.halted[brindle] = false
	w.wantPaused(30*time.Second, judge.Premature)
}

// The refill cures the Vault's loss. The reorg shows that the Minter is broken too.
func TestARefillDoesNotAnswerAChangeOfTheSupplyThatAReorgAdds(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.stop()
	w.lose(ashgrove, 100_000*unit)
	w.asAdmin(ashgrove, vault.PackPause())
	minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
	w.asAdmin(brindle, vault.PackPause())
	w.halted[brindle] = true
	w.restart()
	w.cure(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(15 * time.Second)
	w.stop()
	minter.Rewind(fork)
	w.inflate(unit)
	minter.Submit(w.signedPause(brindle)[0])
	minter.MinePending(minter.Tip().Time + 1)
	w.halted[brindle] = false
	w.restart()
	w.wantPaused(30*time.Second, judge.Unexplained)
}

func TestAResumeDoesNotAnswerALaterChangeOfThePausedMintersSupply(t *testing.T) {
	t.Parallel()
	for _, seen := range []bool{false, true} {
		t.Run(fmt.Sprint("seen=", seen), func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
			resume := w.signedResume(ashgrove)
			if w.lose(brindle, unit); seen {
				w.mend()
				resume = w.signedResume(ashgrove)
			}
			w.include(ashgrove, resume)
			w.restart()
			if w.run(30 * time.Second); w.status(ashgrove).Paused == seen {
				t.Fatalf("the Vault is paused: %t", seen)
			}
		})
	}
}

// A stranger's millionth is in the block before the resume, and a reorg drops it.
func TestDustThatAReorgDropsDoesNotUndoAResume(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"a recent loss": 0, "a final loss": 7 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.drain(100_000 * unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.run(wait)
			w.mend()
			w.asAdmin(brindle, w.resumption(brindle))
			resume := w.signedResume(ashgrove)
			w.gift(1)
			w.nextBlock(ashgrove)
			w.include(ashgrove, resume)
			w.ledgers[ashgrove].Rebuild(nil, resume)
			w.run(time.Minute)
			w.wantRunning()
			w.drain(1)
			w.wantPaused(30*time.Second, judge.Unexplained)
		})
	}
}

// moveClaims cures a loss, and then has two repairs move claims between the ledgers, which leaves their total as it was.
func (w *world) moveClaims() {
	w.idle, w.quiet = true, true
	w.drain(100_000 * unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.resume(ashgrove, func() {})
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	for side, change := range [2]int64{ashgrove: -900, brindle: 900} {
		cursors := w.status(protocol.Side(side)).Cursors
		cursors[0].Value = new(big.Int).Add(cursors[0].Value, big.NewInt(change*int64(unit)))
		w.repair(protocol.Side(side), cursors)
	}
}

func TestAResumeInABackdatedBlockAnswersOnlyWhatWasCured(t *testing.T) {
	t.Parallel()
	for name, lostAgain := range map[string]bool{"nothing else": false, "a later loss": true} {
		t.Run(name, func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			w.asAdmin(brindle, vault.PackPause())
			w.halted[brindle] = true
			w.nextBlock(ashgrove)
			w.lose(ashgrove, unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.cure(ashgrove)
			if w.ledgers[brindle].Submit(w.signedResume(brindle)[0]); lostAgain {
				w.lose(ashgrove, unit)
			}
			w.catchUp(brindle, 1)
			w.halted[brindle] = false
			w.run(30 * time.Second)
			w.restart()
			if w.run(8 * time.Minute); w.status(brindle).Paused != lostAgain {
				t.Fatalf("the Minter is paused: %t", !lostAgain)
			}
		})
	}
}

// Bug monitor-63. The second loss is after the resume was prepared.
func TestAGiftThatBecomesFinalAfterTheLossThatItCoversDoesNotUndoAResume(t *testing.T) {
	t.Parallel()
	for _, later := range []struct{ gift, loss protocol.Amount }{{}, {gift: 1}, {loss: unit}, {10 * unit, unit}} {
		t.Run(fmt.Sprintf("%+v", later), func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.gift(1_000 * unit)
			w.nextBlock(ashgrove)
			w.lose(ashgrove, unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.cure(ashgrove)
			resume := w.signedResume(brindle)
			if later.gift > 0 {
				w.gift(later.gift)
				w.nextBlock(ashgrove)
			}
			if later.loss > 0 {
				w.lose(ashgrove, later.loss)
			}
			w.include(brindle, resume)
			if w.run(8 * time.Minute); w.status(brindle).Paused != (later.loss > 0) {
				t.Fatalf("the Minter is paused: %t", later.loss == 0)
			}
		})
	}
}

// The first loss was reported and cured. No two heads in a row show the second, which the gift covers too.
func TestAGiftThatBecomesFinalShowsASecondLossThatTheHeadsHid(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(*world){
		"a reorg": func(w *world) {
			w.nextBlock(ashgrove)
			w.ledgers[ashgrove].Rebuild(w.ledgers[ashgrove].Withhold(func() { w.drain(unit) }))
		},
		"a restart": func(w *world) { w.stop(); w.lose(ashgrove, unit); w.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.gift(1_000 * unit)
			w.nextBlock(ashgrove)
			finalAt := w.now.Add(time.Duration(confirmations[ashgrove][2]-1) * 12 * time.Second)
			w.lose(ashgrove, unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.cure(ashgrove)
			w.asAdmin(brindle, w.resumption(brindle))
			hide(w)
			w.run(finalAt.Sub(w.now))
			w.wantPaused(5*time.Second, judge.Unexplained)
		})
	}
}

// Bug monitor-81. In each case the Minter's resume was prepared before the monitor had reported the last loss.
func TestAGiftThatBecomesFinalPausesTheMinterForALossThatTheAdminHasNotSeen(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*world){
		"before a pause for maintenance": func(w *world) {
			w.stop()
			w.lose(ashgrove, 500*unit)
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
			w.restart()
			w.run(30 * time.Second)
			w.asAdmin(brindle, w.resumption(brindle))
		},
		"made good afterwards": func(w *world) {
			w.lose(ashgrove, 500*unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.cure(ashgrove)
			resume := w.signedResume(brindle)
			w.lose(ashgrove, 100*unit)
			w.gift(100 * unit)
			w.nextBlock(ashgrove)
			w.include(brindle, resume)
		},
		"after the resume, while the monitor is down": func(w *world) {
			w.lose(ashgrove, 500*unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.run(2 * time.Minute)
			w.gift(400 * unit)
			w.cure(ashgrove)
			w.asAdmin(brindle, w.resumption(brindle))
			w.stop()
			w.lose(ashgrove, 400*unit)
			w.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.gift(1_000 * unit)
			w.nextBlock(ashgrove)
			finalAt := w.now.Add(time.Duration(confirmations[ashgrove][2]-1) * 12 * time.Second)
			happen(w)
			w.run(finalAt.Sub(w.now))
			w.wantPaused(5*time.Second, judge.Unexplained)
		})
	}
}

// Bug monitor-83. The monitor sees a loss in the running Vault, but the admin has not heard of the 500 when it resumes the Minter.
func TestAGiftThatBecomesFinalPausesTheMinterThoughALossHasBeenReported(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*world){
		"an earlier loss while the monitor was down": func(w *world) {
			w.stop()
			w.lose(ashgrove, 500*unit)
			w.restart()
			w.nextBlock(ashgrove)
			w.lose(ashgrove, 1)
			w.wantPaused(30*time.Second, judge.Unexplained)
		},
		"an earlier loss in a reorg": func(w *world) {
			w.nextBlock(ashgrove)
			w.ledgers[ashgrove].Rebuild(w.ledgers[ashgrove].Withhold(func() { w.drain(500 * unit) }))
			w.nextBlock(ashgrove)
			w.lose(ashgrove, 1)
			w.wantPaused(30*time.Second, judge.Unexplained)
		},
		"a node that shows it only after the resume": func(w *world) {
			w.nodes[ashgrove].Lag = 48 * time.Second
			w.run(time.Minute)
			w.lose(ashgrove, 500*unit)
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.gift(1_000 * unit)
			w.nextBlock(ashgrove)
			finalAt := w.now.Add(time.Duration(confirmations[ashgrove][2]-1) * 12 * time.Second)
			happen(w)
			w.asAdmin(brindle, w.resumption(brindle))
			w.run(finalAt.Sub(w.now) + w.nodes[ashgrove].Lag)
			w.wantPaused(5*time.Second, judge.Unexplained)
		})
	}
}

// Bug monitor-63.
func TestALossInAPausedVaultThatARecentGiftCoversDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.gift(1_000 * unit)
	w.asAdmin(ashgrove, vault.PackPause())
	w.lose(ashgrove, unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.cure(ashgrove)
	w.asAdmin(brindle, w.resumption(brindle))
	if w.run(8 * time.Minute); w.status(brindle).Paused {
		t.Fatal("the Minter is paused again")
	}
}

// Bug monitor-63.
func TestACoveredChangeOfThePausedMintersSupplyBeforeAStallPausesTheVault(t *testing.T) {
	w := startStill(t, 1_000*unit)
	w.nodes[ashgrove].Refuse = nil
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	resume := w.signedResume(ashgrove)
	w.lose(brindle, unit)
	w.halted[brindle] = true
	w.include(ashgrove, resume)
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
	w.halted[brindle] = false
	w.wantPaused(30*time.Second, judge.Unexplained)
}

// Bug monitor-80.
func TestRepairsThatMoveClaimsDoNotUndoAResume(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		for name, before := range map[string]func(*world){
			"running": func(*world) {}, "wiped": (*world).wipe, "lagging": func(w *world) { w.nodes[ashgrove].SetLag(20 * time.Second) },
		} {
			t.Run(fmt.Sprint(first, " ", name), func(t *testing.T) {
				w := start(t)
				w.moveClaims()
				before(w)
				w.resumeAsItIs(first, func() {})
				if w.wantRunning(); w.found[judge.Shortfall] {
					t.Error("the repairs were taken for a shortfall")
				}
			})
		}
	}
}

// Bug monitor-82. The ends have had different numbers of repairs.
func TestALossAfterRepairsPausesTheResumedMinter(t *testing.T) {
	t.Parallel()
	for name, inReorg := range map[string]bool{"after the resume was signed": false, "in a reorg after the resume": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.moveClaims()
			w.repair(brindle, w.status(brindle).Cursors)
			resume := w.signedResume(brindle)
			if !inReorg {
				w.lose(ashgrove, 1)
			}
			if w.include(brindle, resume); inReorg {
				if w.run(30 * time.Second); w.status(brindle).Paused {
					t.Fatal("the Minter is paused before the loss")
				}
				w.ledgers[ashgrove].Rebuild(w.ledgers[ashgrove].Withhold(func() { w.drain(1) }))
			}
			w.wantPaused(15*time.Second, judge.Unexplained)
		})
	}
}

// The cursor was true above the named pause, on the old branch. The node then goes back to just before the forgery.
func TestAForgeryOnAShorterBranchThatWasSeenPausedDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	for range 7 {
		w.nextBlock(ashgrove)
	}
	w.ledgers[ashgrove].Rewind(w.ledgers[ashgrove].Tip().Number - 6)
	w.nextBlock(ashgrove)
	before := w.now
	w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit))
	w.wantPaused(30*time.Second, forged...)
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	w.restart()
	w.nodes[ashgrove].SetLag(w.now.Sub(before))
	if w.run(30 * time.Second); w.status(brindle).Paused {
		t.Fatal("the Minter is paused again")
	}
}
