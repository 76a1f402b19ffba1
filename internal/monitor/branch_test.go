package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The Vault's resume names all that the reorg removes. The new branch has one backdated block.
func TestABadMintBelowTheNamedPauseBeforeAStallPausesTheVault(t *testing.T) {
	for _, c := range []struct{ early, resumed, paused bool }{{early: true}, {resumed: true}, {resumed: true, paused: true}, {true, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := start(t)
			w.idle, w.forced = true, true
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

// The cursor was true at a greater height, but the admin has accepted the shorter branch.
func TestAnAcceptedForgeryOnAShorterBranchDoesNotComeBack(t *testing.T) {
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

// The command could not show that the cursors were true.
func TestAForgeryBelowAnUnseenPauseThatAForcedResumeNamesPausesTheVault(t *testing.T) {
	w := start(t)
	w.forced = true
	var found error
	if w.replaceTheNamedPause(func() { w.stop(); w.nextBlock(brindle) }, w.restart); !w.status(ashgrove).Paused {
		found = errors.New("the Vault runs")
	}
	w.halted[brindle] = false
	w.wantPaused(30*time.Second, forged...)
	knownbug.Expect(t, "monitor-75", "the Vault runs", found)
}

// The resume is forced for the shortfall, and says that the Minter's cursors were true.
func TestAForgeryBelowAnUnseenPauseWhoseCursorsWereTruePausesTheVault(t *testing.T) {
	w := start(t)
	w.drain(100_000 * unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.resume(ashgrove, func() {})
	if w.replaceTheNamedPause(func() { w.stop(); w.nextBlock(brindle) }, w.restart); !w.status(ashgrove).Paused {
		t.Fatal("the Vault runs")
	}
}

// The cursors are true on both branches, so the word cannot rule this mint out.
func TestAnEarlyMintBelowAnUnseenPauseThatAResumeNamesPausesTheVault(t *testing.T) {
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
	var found error
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		found = errors.New("the Vault runs")
	}
	w.wantAlert(monitor.Incident, brindle)
	w.halted[brindle] = false
	w.wantPaused(30*time.Second, judge.Premature)
	knownbug.Expect(t, "monitor-75", "the Vault runs", found)
}

// The resume accepts the Vault's loss. The reorg shows that the Minter is broken too.
func TestANamedShortfallDoesNotAnswerAChangeOfTheSupplyThatAReorgAdds(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.stop()
	w.lose(ashgrove, 100_000*unit)
	w.asAdmin(ashgrove, vault.PackPause())
	minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
	w.asAdmin(brindle, vault.PackPause())
	w.halted[brindle] = true
	w.restart()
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
	for _, seen := range []bool{false, true} {
		t.Run(fmt.Sprint("seen=", seen), func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			w.asAdmin(brindle, vault.PackPause())
			w.asAdmin(ashgrove, vault.PackPause())
			resume := w.signedResume(ashgrove)
			if w.lose(brindle, unit); seen {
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
func TestDustThatAReorgDropsDoesNotUndoAForcedResume(t *testing.T) {
	for name, wait := range map[string]time.Duration{"a recent loss": 0, "a final loss": 7 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.drain(100_000 * unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.run(wait)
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

// The repairs leave the total as it was.
func TestRepairsThatMoveSlackDoNotBringBackAnAcceptedShortfall(t *testing.T) {
	w := start(t)
	w.moveSlackUnderAnAcceptedShortfall()
	if w.run(30 * time.Second); len(w.findings()) > 0 {
		t.Fatalf("the findings are %v", w.findings())
	}
}

func (w *world) moveSlackUnderAnAcceptedShortfall() {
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

// The resume names the pause's block, so it was made later, whatever its own block says.
func TestAResumeInABackdatedBlockAnswersOnlyThePauseThatItNames(t *testing.T) {
	for name, lostAgain := range map[string]bool{"nothing else": false, "a later loss": true} {
		t.Run(name, func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			w.asAdmin(brindle, vault.PackPause())
			w.halted[brindle] = true
			w.nextBlock(ashgrove)
			w.lose(ashgrove, unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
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

// Once the gift is final it raises the baseline, and the head shows the loss again. The second loss is after the resume was prepared.
func TestAGiftThatBecomesFinalAfterTheLossThatItCoversDoesNotUndoAResume(t *testing.T) {
	for _, later := range []struct{ gift, loss protocol.Amount }{{}, {gift: 1}, {loss: unit}, {10 * unit, unit}} {
		t.Run(fmt.Sprintf("%+v", later), func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.gift(1_000 * unit)
			w.nextBlock(ashgrove)
			w.lose(ashgrove, unit)
			w.wantPaused(30*time.Second, judge.Unexplained)
			resume := w.signedResume(brindle)
			if later.gift > 0 {
				w.gift(later.gift)
				w.nextBlock(ashgrove)
			}
			if later.loss > 0 {
				w.lose(ashgrove, later.loss)
			}
			w.include(brindle, resume)
			var found error
			if w.run(8 * time.Minute); w.status(brindle).Paused {
				found = errors.New("the Minter is paused again")
			}
			if later.loss == 0 {
				knownbug.Expect(t, "monitor-63", "paused again", found)
			} else if found == nil {
				t.Fatal("the Minter runs")
			}
		})
	}
}

// The first loss was reported, and the resume answers it. No two heads in a row show the second, which the gift covers too.
func TestAGiftThatBecomesFinalShowsASecondLossThatTheHeadsHid(t *testing.T) {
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
			w.asAdmin(brindle, w.resumption(brindle))
			hide(w)
			w.run(finalAt.Sub(w.now))
			w.wantPaused(5*time.Second, judge.Unexplained)
		})
	}
}

// Bug monitor-81. In each case the Minter's resume was prepared before the monitor had reported the last loss.
func TestAGiftThatBecomesFinalPausesTheMinterForALossThatTheAdminHasNotSeen(t *testing.T) {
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
			w.nextBlock(ashgrove)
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

// The admin has seen this loss, but the ledgers would be the same if it had not.
func TestALossInAPausedVaultThatARecentGiftCoversDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.gift(1_000 * unit)
	w.asAdmin(ashgrove, vault.PackPause())
	w.lose(ashgrove, unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.asAdmin(brindle, w.resumption(brindle))
	var found error
	if w.run(8 * time.Minute); w.status(brindle).Paused {
		found = errors.New("the Minter is paused again")
	}
	knownbug.Expect(t, "monitor-63", "paused again", found)
}

// A node that lags shows the same for a supply that changed twice before the resume was prepared.
func TestACoveredChangeOfThePausedMintersSupplyBeforeAStallPausesTheVault(t *testing.T) {
	w := startStill(t, 1_000*unit)
	w.nodes[ashgrove].Refuse = nil
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	resume := w.signedResume(ashgrove)
	w.lose(brindle, unit)
	w.halted[brindle] = true
	w.include(ashgrove, resume)
	var found error
	if w.run(30 * time.Second); !w.status(ashgrove).Paused {
		found = errors.New("the Vault runs")
	}
	w.halted[brindle] = false
	w.wantPaused(30*time.Second, judge.Unexplained)
	knownbug.Expect(t, "monitor-63", "the Vault runs", found)
}

// misdating is a node that stamps one block an hour late.
type misdating struct {
	*evmtest.Node
	block uint64
}

func (n misdating) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	header, err := n.Node.HeaderByNumber(ctx, number)
	if number == n.block {
		header.Time += 3600
	}
	return header, err
}

// The node has been replaced with an honest one by the time of the loss.
func TestAPauseThatANodeDatedInTheFutureMakesNoResumeAnswerALaterLoss(t *testing.T) {
	w := start(t)
	w.asAdmin(brindle, vault.PackPause())
	w.stop()
	w.asAdmin(ashgrove, vault.PackPause())
	liar := misdating{w.nodes[ashgrove], w.ledgers[ashgrove].Tip().Number}
	w.nextBlock(ashgrove)
	w.monitor = monitor.New(w.config, w.deployment(), [2]ethrpc.Client{liar, w.nodes[brindle]}, pauseKey, w.memory)
	w.asAdmin(brindle, w.resumption(brindle))
	w.restart()
	w.run(time.Minute)
	w.lose(ashgrove, 100_000*unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
}

func TestRepairsThatMoveSlackDoNotUndoAForcedResumeOfTheMinter(t *testing.T) {
	w := start(t)
	w.moveSlackUnderAnAcceptedShortfall()
	w.asAdmin(brindle, w.resumption(brindle))
	var found error
	if w.run(30 * time.Second); w.status(brindle).Paused {
		found = errors.New("the Minter is paused again")
	}
	w.resume(brindle, func() {})
	w.wantRunning()
	knownbug.Expect(t, "monitor-80", "paused again", found)
}

// Bug monitor-82. The ends have had different numbers of repairs, so the monitor cannot add the slacks until the Minter is resumed.
func TestALossAfterRepairsPausesTheResumedMinter(t *testing.T) {
	for name, c := range map[string]struct {
		byHand, inReorg bool
		loss            protocol.Amount
	}{
		"after a resume that names no damage was signed": {byHand: true, loss: 50_000 * unit},
		"within the rounding of a forced resume":         {loss: 150 * unit},
		"in a reorg after that resume":                   {inReorg: true, loss: 150 * unit},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			if w.idle, w.quiet, w.byHand = true, true, c.byHand; c.byHand {
				w.asAdmin(brindle, vault.PackPause())
				w.asAdmin(ashgrove, vault.PackPause())
				w.repair(brindle, w.status(brindle).Cursors)
				w.repair(ashgrove, w.status(ashgrove).Cursors)
				w.repair(brindle, w.status(brindle).Cursors)
			} else {
				w.moveSlackUnderAnAcceptedShortfall()
				w.repair(brindle, w.status(brindle).Cursors)
				w.gift(950 * unit) // With this, bug monitor-80 does not show.
				w.nextBlock(ashgrove)
			}
			resume := w.signedResume(brindle)
			if !c.inReorg {
				w.lose(ashgrove, c.loss)
			}
			w.ledgers[brindle].Submit(resume[0])
			if w.nextBlock(brindle); c.inReorg {
				w.run(30 * time.Second)
				if w.status(brindle).Paused {
					t.Fatal("the Minter is paused before the loss")
				}
				w.ledgers[ashgrove].Rebuild(w.ledgers[ashgrove].Withhold(func() { w.drain(c.loss) }))
			}
			w.wantPaused(15*time.Second, judge.Shortfall)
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
	w.asAdmin(brindle, w.resumption(brindle))
	w.restart()
	w.nodes[ashgrove].SetLag(w.now.Sub(before))
	if w.run(30 * time.Second); w.status(brindle).Paused {
		t.Fatal("the Minter is paused again")
	}
}
