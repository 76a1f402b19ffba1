package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// The pause has left final entries waiting, so the forgery is not even early.
func TestForgeryInTheBlockOfAResumeIsFoundLater(t *testing.T) {
	w := start(t)
	w.asAdmin(brindle, vault.PackPause())
	w.run(time.Minute)
	w.stop()
	w.idle = true
	w.call(brindle, admin, w.ends[brindle].Bridge, w.resumption(brindle))
	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.run(30 * time.Second)
	w.restart()
	w.wantPaused(30*time.Second, judge.Forgery)
}

func (w *world) signedResume(side protocol.Side) []evmtest.Tx {
	return []evmtest.Tx{{From: admin, To: w.ends[side].Bridge, Data: w.resumption(side)}}
}

// include puts transactions into a side's next block, and runs until that is out.
func (w *world) include(side protocol.Side, txs ...[]evmtest.Tx) {
	for _, tx := range slices.Concat(txs...) {
		w.ledgers[side].Submit(tx)
	}
	w.nextBlock(side)
}

// pauseForMaintenance leaves a large burn final and waiting. It returns a forged payout that takes its place, and so is not early.
func (w *world) pauseForMaintenance() (forgery []evmtest.Tx) {
	w.asAdmin(ashgrove, vault.PackPause())
	w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(26_000 * unit), ChainId: common.Big1}))
	w.run(time.Minute)
	w.idle = true
	if len(w.undelivered(ashgrove, confirmations[brindle])[2]) == 0 {
		w.Fatal("no burn is waiting")
	}
	return w.ledgers[ashgrove].Withhold(func() { w.deliver(ashgrove, [3][]protocol.Entry{2: {w.loot(ashgrove, 250_000*unit)}}) })
}

func TestTheftInTheBlockOfAResumeIsPausedInTime(t *testing.T) {
	t.Parallel()
	together := func(w *world, resume, theft []evmtest.Tx) { w.include(ashgrove, resume, theft) }
	for name, happen := range map[string]func(w *world, resume, theft []evmtest.Tx){
		"when nothing else goes wrong": together,
		"when that block's logs cannot be read": func(w *world, resume, theft []evmtest.Tx) {
			next := w.ledgers[ashgrove].Tip().Number + 1
			w.nodes[ashgrove].Unreadable = func(block uint64, _ common.Hash) bool { return block == next }
			together(w, resume, theft)
		},
		"when a reorg of two blocks brings them together": func(w *world, resume, theft []evmtest.Tx) {
			w.include(ashgrove, resume)
			w.nextBlock(ashgrove)
			w.ledgers[ashgrove].Rebuild(slices.Concat(resume, theft), nil)
		},
		"when the monitor is wiped meanwhile": func(w *world, resume, theft []evmtest.Tx) {
			w.stop()
			together(w, resume, theft)
			w.wipe()
		},
	} {
		t.Run("a forgery "+name, func(t *testing.T) {
			w := start(t)
			forgery := w.pauseForMaintenance()
			happen(w, w.signedResume(ashgrove), forgery)
			w.wantPaused(30*time.Second, judge.Forgery)
		})
		t.Run("a drain "+name, func(t *testing.T) {
			w := start(t)
			w.pauseForMaintenance()
			happen(w, w.signedResume(ashgrove), w.ledgers[ashgrove].Withhold(func() { w.drain(100_000 * unit) }))
			w.wantPaused(30*time.Second, judge.Unexplained)
		})
	}
}

// The admin sent the resume before the forgery was made, so it is no answer to it, wherever a reorg puts the two.
func TestResumeThatAReorgMovesAcceptsNoLaterForgery(t *testing.T) {
	t.Parallel()
	for name, rebuild := range map[string]func(w *world, pause, resume, forgery []evmtest.Tx){
		"the forgery comes first": func(w *world, pause, resume, forgery []evmtest.Tx) {
			w.ledgers[ashgrove].Rebuild(forgery, pause, nil, resume)
		},
		"the forgery is dropped": func(w *world, pause, resume, _ []evmtest.Tx) {
			w.ledgers[ashgrove].Rebuild(nil, pause, nil, resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle = true
			w.nextBlock(ashgrove)
			pause := []evmtest.Tx{{From: admin, To: w.ends[ashgrove].Bridge, Data: vault.PackPause()}}
			forgery := w.ledgers[ashgrove].Withhold(func() { w.deliver(ashgrove, [3][]protocol.Entry{2: {w.loot(ashgrove, 250_000*unit)}}) })
			w.include(ashgrove, pause)
			resume := w.signedResume(ashgrove)
			w.include(ashgrove, resume)
			w.include(ashgrove, forgery)
			w.nextBlock(ashgrove)
			rebuild(w, pause, resume, forgery)
			w.wantPaused(30*time.Second, forged...)
		})
	}
}

// The reorg removes a pause and its resume, and the shorter branch has a forgery below the height that the resume had.
func TestResumeThatAReorgRemovedHidesNoForgery(t *testing.T) {
	w := start(t)
	w.idle = true
	w.nextBlock(ashgrove)
	w.asAdmin(ashgrove, vault.PackPause())
	w.nextBlock(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.ledgers[ashgrove].Rewind(w.ledgers[ashgrove].Tip().Number - 3)
	w.forge(ashgrove, 1, w.loot(ashgrove, 250_000*unit))
	w.wantPaused(30*time.Second, forged...)
}

// The payment is another account's, so a reorg can drop it and keep the admin's calls. The refill then reverts.
func TestShortfallThatAReorgBringsBackIsPaused(t *testing.T) {
	t.Parallel()
	for robbed, why := range [2]judge.Kind{ashgrove: judge.Unexplained, brindle: judge.Shortfall} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(why, " restart=", restart), func(t *testing.T) {
				w := start(t)
				w.lose(protocol.Side(robbed), 100_000*unit)
				w.wantPaused(30*time.Second, judge.Unexplained)
				if protocol.Side(robbed) == brindle {
					w.cure(brindle)
				}
				w.run(7 * time.Minute)
				w.mend()
				refill := slices.DeleteFunc(slices.Clone(w.ledgers[ashgrove].Tip().Txs), func(tx evmtest.Tx) bool { return tx.From != admin })
				resume := w.signedResume(ashgrove)
				w.include(ashgrove, resume)
				w.asAdmin(brindle, w.resumption(brindle))
				w.run(2 * time.Second)
				w.wantCalm()

				if w.ledgers[ashgrove].Rebuild(refill, resume); restart {
					w.restart()
				}
				w.wantPaused(30*time.Second, why)
				w.resume(ashgrove, func() {})
				w.wantRunning()
			})
		}
	}
}

// A resume can be signed long before it is included, and a loss while the ledger is paused does not change the pause's ID.
func TestResumeAcceptsNoLossFromThePause(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		for name, between := range map[string]func(*world){"running": func(*world) {}, "wiped": (*world).wipe} {
			t.Run(side.String()+" "+name, func(t *testing.T) {
				w := start(t)
				w.asAdmin(side, vault.PackPause())
				resume := w.signedResume(side)
				[]func(protocol.Amount){w.drain, w.inflate}[side](100_000 * unit)
				w.nextBlock(side)
				w.nextBlock(side)
				w.include(side, resume)
				between(w)
				w.step()
				w.wantPaused(30*time.Second, judge.Unexplained)
				w.resume(ashgrove, func() {})
				w.wantRunning()
			})
		}
	}
}

// A stranger's millionth and the admin's resume go back to the pool, and are in the next block.
func TestDustBeforeAResumePausesNothing(t *testing.T) {
	t.Parallel()
	for name, layOut := range map[string]func(dust, resume []evmtest.Tx) [][]evmtest.Tx{
		"in its block":        func(dust, resume []evmtest.Tx) [][]evmtest.Tx { return [][]evmtest.Tx{slices.Concat(dust, resume)} },
		"in the block before": func(dust, resume []evmtest.Tx) [][]evmtest.Tx { return [][]evmtest.Tx{dust, resume} },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.asAdmin(ashgrove, vault.PackPause())
			blocks := layOut(w.ledgers[ashgrove].Withhold(func() { w.gift(1) }), w.signedResume(ashgrove))
			for _, txs := range blocks {
				w.include(ashgrove, txs)
			}
			w.ledgers[ashgrove].Rebuild(make([][]evmtest.Tx, len(blocks))...)
			w.include(ashgrove, blocks...)
			w.run(time.Minute)
			w.wantCalm()
		})
	}
}

// TestLaggingNodeDoesNotUndoAResume relies on this monitor's own key having paused. Here another has.
func TestLaggingNodeDoesNotUndoAResumeAfterAnothersPause(t *testing.T) {
	w := start(t)
	w.nodes[ashgrove].Lag = 3 * time.Minute
	w.drain(unit)
	w.nextBlock(ashgrove)
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(brindle, vault.PackPause())
	w.resume(ashgrove, func() {})
	w.wantRunning()

	w.run(8 * time.Minute)
	w.wantRunning()
}

// The theft first appears on the new branch, ahead of a pause and a resume that the monitor has already seen.
func TestResumeThatAReorgMovesAcceptsNothingThatTheReorgAdded(t *testing.T) {
	t.Parallel()
	for name, steal := range map[string]func(*world){
		"a forgery":                  func(w *world) { w.deliver(ashgrove, [3][]protocol.Entry{2: {w.loot(ashgrove, 250_000*unit)}}) },
		"a drain that a gift covers": func(w *world) { w.drain(10 * unit) },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restart=", restart), func(t *testing.T) {
				w := start(t)
				if w.idle = true; name != "a forgery" {
					w.gift(1_000 * unit)
					w.run(7 * time.Minute)
				}
				w.nextBlock(ashgrove)
				theft := w.ledgers[ashgrove].Withhold(func() { steal(w) })
				w.nextBlock(ashgrove)
				pause := []evmtest.Tx{{From: admin, To: w.ends[ashgrove].Bridge, Data: vault.PackPause()}}
				w.include(ashgrove, pause)
				resume := w.signedResume(ashgrove)
				w.include(ashgrove, resume)
				if w.ledgers[ashgrove].Rebuild(theft, pause, resume); restart {
					w.step()
					w.restart()
				}
				w.wantPaused(30*time.Second, judge.Forgery, judge.Premature, judge.Unexplained)
				w.resume(ashgrove, func() {})
				w.wantRunning()
			})
		}
	}
}

// The admin has cured these, and a reorg that changes nothing else moves the resume.
func TestResumeThatAReorgMovesStillHolds(t *testing.T) {
	t.Parallel()
	for name, steal := range map[string]func(*world){
		"a forgery": func(w *world) { w.forge(ashgrove, 1, w.loot(ashgrove, 250_000*unit)) },
		"a drain":   func(w *world) { w.drain(10 * unit); w.nextBlock(ashgrove) },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			steal(w)
			w.wantPaused(30*time.Second, judge.Forgery, judge.Premature, judge.Unexplained)
			w.mend()
			w.asAdmin(brindle, w.resumption(brindle))
			resume := w.signedResume(ashgrove)
			w.gift(1)
			w.nextBlock(ashgrove)
			w.include(ashgrove, resume)
			w.nextBlock(ashgrove)
			w.ledgers[ashgrove].Rebuild(nil, resume)
			w.run(time.Minute)
			w.restart()
			w.run(time.Minute)
			w.wantRunning()
		})
	}
}

// The reorg returns the admin's pause and resume to the mempool, and the next block has both.
func TestResumeThatReturnsAfterAReorgAcceptsNothingThatTheReorgAdded(t *testing.T) {
	t.Parallel()
	for name, steal := range map[string]func(*world){
		"nothing":   func(*world) {},
		"a forgery": func(w *world) { w.deliver(ashgrove, [3][]protocol.Entry{2: {w.loot(ashgrove, 250_000*unit)}}) },
		"a drain":   func(w *world) { w.drain(10 * unit) },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restart=", restart), func(t *testing.T) {
				w := start(t)
				w.idle = true
				w.nextBlock(ashgrove)
				theft := w.ledgers[ashgrove].Withhold(func() { steal(w) })
				pause := []evmtest.Tx{{From: admin, To: w.ends[ashgrove].Bridge, Data: vault.PackPause()}}
				w.include(ashgrove, pause)
				resume := w.signedResume(ashgrove)
				w.include(ashgrove, resume)
				w.ledgers[ashgrove].Rebuild(theft, nil)
				if w.run(5 * time.Second); restart {
					w.restart()
				}
				w.include(ashgrove, pause, resume)
				if w.run(30 * time.Second); len(theft) > 0 {
					w.wantPaused(0, judge.Forgery, judge.Premature, judge.Unexplained, judge.Shortfall)
					w.resume(ashgrove, func() {})
				}
				w.wantRunning()
			})
		}
	}
}

// The Vault is paused while Brindle stands still, and resumed. The theft comes later, in a block that is stamped earlier.
func TestAnEarlierResumeDoesNotAnswerATheftInABackdatedBlock(t *testing.T) {
	t.Parallel()
	for _, pause := range []string{"backdated too", "refused"} {
		t.Run("the Minter's pause is "+pause, func(t *testing.T) {
			w := start(t)
			w.halted[brindle] = true
			w.asAdmin(ashgrove, vault.PackPause())
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			w.run(30 * time.Second)
			if pause == "refused" {
				w.nodes[brindle].Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
			}
			w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
			w.ledgers[brindle].MinePending(w.ledgers[brindle].Tip().Time + 1)
			w.step()
			w.catchUp(brindle, 1)
			w.halted[brindle] = false
			if w.run(13 * time.Second); !w.status(ashgrove).Paused {
				t.Fatalf("the Vault runs, and the findings are %v", w.findings())
			}
			w.nodes[brindle].Refuse = nil
			w.wantPaused(5*time.Second, forged...)
			w.resume(ashgrove, func() { w.run(15 * time.Second); w.wipe() })
			w.wantRunning()
		})
	}
}

// forgetfulNode fails the next few reads of a nonce while the bridge is paused.
type forgetfulNode struct {
	*evmtest.Node
	w        *world
	failures int
}

func (n *forgetfulNode) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	if n.failures > 0 && n.w.status(brindle).Paused {
		n.failures--
		return 0, errors.New("the connection is lost")
	}
	return n.Node.Nonce(ctx, account, at)
}

// stealInABackdatedBlock pauses and resumes the Vault during Brindle's stall. The monitor's pause for the theft is backdated too.
func (w *world) stealInABackdatedBlock() {
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(30 * time.Second)
	w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
	w.ledgers[brindle].MinePending(w.ledgers[brindle].Tip().Time + 1)
	w.step()
	w.catchUp(brindle, 1)
	w.halted[brindle] = false
}

func TestAFailedReadAfterItsBackdatedPauseDoesNotLeaveTheVaultRunning(t *testing.T) {
	w := start(t)
	nodes := [2]ethrpc.Client{w.nodes[ashgrove], &forgetfulNode{w.nodes[brindle], w, 3}}
	w.monitor = monitor.New(w.config, deployment, nodes, pauseKey, w.monitor.Memory())
	w.stealInABackdatedBlock()
	w.wantPaused(15*time.Second, forged...)
	w.resume(ashgrove, func() {})
	w.wantRunning()
}

// The Minter's pause for an earlier incident never arrived, so the admin had only the Vault to resume.
func TestAPauseThatWasLostLongAgoHidesNoLaterTheft(t *testing.T) {
	w := start(t)
	w.nodes[brindle].Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
	w.drain(unit)
	w.run(30 * time.Second)
	w.cure(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.nodes[brindle].Refuse = nil
	w.run(2 * time.Minute)
	w.wantRunning()
	w.stealInABackdatedBlock()
	w.wantPaused(15*time.Second, forged...)
}

// The sequencer has kept a pause that the monitor gave up for lost, and puts that one, not the new one, behind a backdated theft.
func TestALatePauseInABackdatedBlockDoesNotLeaveTheVaultRunning(t *testing.T) {
	w := start(t)
	node := w.nodes[brindle]
	var late *types.Transaction
	node.Refuse = func(tx *types.Transaction) error { late = tx; return evmtest.ErrLost }
	w.drain(unit)
	w.run(30 * time.Second)
	w.cure(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(5 * time.Minute)
	w.wantRunning()

	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(30 * time.Second)
	w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
	w.ledgers[brindle].MinePending(w.ledgers[brindle].Tip().Time + 1)
	node.Refuse = func(*types.Transaction) error { return evmtest.ErrLost }
	w.step()
	node.Refuse = nil
	if err := node.Send(t.Context(), late); err != nil {
		t.Fatal(err)
	}
	w.catchUp(brindle, 1)
	w.halted[brindle] = false
	if !w.status(brindle).Paused {
		t.Fatal("the late pause has not landed")
	}
	w.wantPaused(15*time.Second, forged...)
}

// The monitor pauses for a first finding, and the admin resumes the Vault. Only then does the Brindle node show a second one, from
// before that pause.
func TestAFindingFromBeforeItsOwnPauseDoesNotUndoAResume(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		t.Run("the first is on "+first.String(), func(t *testing.T) {
			w := start(t)
			w.nodes[brindle].Lag = 3 * time.Minute
			w.run(3 * time.Minute)
			if first == brindle {
				w.inflate(unit)
				w.run(170 * time.Second)
			}
			w.forge(brindle, 1, w.loot(brindle, 900*unit))
			if first == ashgrove {
				w.drain(unit)
			}
			w.wantPaused(30*time.Second, judge.Unexplained)
			w.mend()
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			if w.run(4 * time.Minute); w.status(ashgrove).Paused || !w.found[judge.Forgery] {
				t.Fatalf("the Vault is paused again, or the forgery was missed: %v", w.findings())
			}
		})
	}
}

// A node that lags shows the same blocks at the same times, for a theft and a pause that were cured before the Vault's resume. Only the cures
// that the resume names differ.
func TestATheftThatAnotherPausesInBackdatedBlocksPausesTheVault(t *testing.T) {
	w := start(t)
	w.halted[brindle] = true
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(30 * time.Second)
	w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 900*unit)}})
	w.ledgers[brindle].MinePending(w.ledgers[brindle].Tip().Time + 1)
	w.call(brindle, admin, w.ends[brindle].Bridge, vault.PackPause())
	w.catchUp(brindle, 1)
	w.halted[brindle] = false
	w.run(time.Minute)
	w.wantAlert(monitor.Incident, brindle)
	w.wantPaused(0, forged...)
	w.resume(ashgrove, w.wipe)
	w.wantRunning()
}

// A pause that the monitor has given up for lost lands just after a theft. The Brindle node shows both only after the Vault's resume.
func TestAPauseThatLandsMinutesLateDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	node := w.nodes[brindle]
	node.Lag = 3 * time.Minute
	w.run(3 * time.Minute)
	var late *types.Transaction
	node.Refuse = func(tx *types.Transaction) error { late = tx; return evmtest.ErrLost }
	w.drain(unit)
	w.run(30 * time.Second)
	w.cure(ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(5 * time.Minute)
	node.Refuse = nil
	w.wantRunning()

	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.run(5 * time.Second)
	if err := node.Send(t.Context(), late); err != nil {
		t.Fatal(err)
	}
	if w.run(5 * time.Second); !w.status(brindle).Paused {
		t.Fatal("the late pause has not landed")
	}
	w.asAdmin(ashgrove, vault.PackPause())
	w.mend()
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	if w.run(4 * time.Minute); !w.found[judge.Forgery] {
		t.Fatalf("the forgery was missed: %v", w.findings())
	}
	if w.status(ashgrove).Paused {
		t.Fatal("the Vault is paused again")
	}
}

// The counterpart of TestATheftThatAnotherPausesInBackdatedBlocksPausesTheVault: the theft and the pause really come before the resume.
func TestATheftAndAPauseThatAHungNodeShowsLateDoNotUndoAResume(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			w := start(t)
			w.nodes[side].Lag = time.Hour
			w.forge(side, 1, w.loot(side, 900*unit))
			robbed := w.now
			w.asAdmin(side, vault.PackPause())
			w.asAdmin(side.Other(), vault.PackPause())
			w.mend()
			w.asAdmin(side.Other(), w.resumption(side.Other()))
			w.run(30 * time.Second)
			w.nodes[side].Lag = w.now.Sub(robbed)
			if w.run(3 * time.Minute); w.status(side.Other()).Paused || len(w.found) == 0 {
				t.Fatalf("the resume was undone, or the forgery was missed: %v", w.found)
			}
		})
	}
}

// The node shows a theft and its pause only after the admin has cured it, resumed, paused again, and resumed the Vault.
func TestAnEarlierIncidentThatANodeShowsLateDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.nodes[brindle].Lag = 2 * time.Minute
	w.inflate(unit)
	shown := w.now.Add(2*time.Minute + 10*time.Second)
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, vault.PackPause())
	w.run(40 * time.Second)
	w.mend()
	w.asAdmin(brindle, w.resumption(brindle))
	w.asAdmin(brindle, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(shown.Sub(w.now))
	w.wantAlert(monitor.Incident, brindle)
	if w.run(time.Minute); w.status(ashgrove).Paused {
		t.Fatal("the Vault is paused again")
	}
}

// A multisig collects signatures while the monitor restarts and loses its disk.
func TestResumesThatWerePreparedLongBeforeHold(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		t.Run(first.String(), func(t *testing.T) {
			forEachIncident(t, func(w *world, i incident) {
				i.commit(w)
				w.wantPaused(30*time.Second, i.kinds...)
				w.mend()
				resumes := [2][]evmtest.Tx{w.signedResume(ashgrove), w.signedResume(brindle)}
				for _, mishap := range []func(){w.restart, w.wipe} {
					mishap()
					w.run(15 * time.Second)
				}
				w.include(first, resumes[first])
				w.run(30 * time.Second)
				w.include(first.Other(), resumes[first.Other()])
				w.run(30 * time.Second)
				w.wantRunning()
			})
		})
	}
}

// The resume is for a pause of that ledger alone. The other is robbed and paused before the multisig sends it.
func TestAResumeThatWasPreparedBeforeATheftDoesNotAnswerIt(t *testing.T) {
	t.Parallel()
	for _, robbed := range protocol.Sides {
		for name, between := range map[string]func(*world){"running": nil, "restarted": (*world).restart, "wiped": (*world).wipe} {
			t.Run(robbed.String()+" "+name, func(t *testing.T) {
				w := start(t)
				w.asAdmin(robbed.Other(), vault.PackPause())
				resume := w.signedResume(robbed.Other())
				w.forge(robbed, 1, w.loot(robbed, 900*unit))
				w.wantPaused(30*time.Second, forged...)
				if w.run(15 * time.Second); between != nil {
					w.stop()
				}
				if w.include(robbed.Other(), resume); between != nil {
					between(w)
				}
				w.wantPaused(15*time.Second, forged...)
				w.resume(robbed.Other(), func() {})
				w.wantRunning()
			})
		}
	}
}

// The new branch has its own pause, stamped before the Vault's resume.
func TestAReorgThatPutsATheftAheadOfThePausePausesTheVault(t *testing.T) {
	t.Parallel()
	pause := []evmtest.Tx{{From: admin, To: deployment.Brindle.Bridge, Data: vault.PackPause()}}
	for name, layOut := range map[string]func(theft []evmtest.Tx) [][]evmtest.Tx{
		"at the same height":  func(theft []evmtest.Tx) [][]evmtest.Tx { return [][]evmtest.Tx{theft, nil, pause} },
		"on a shorter branch": func(theft []evmtest.Tx) [][]evmtest.Tx { return [][]evmtest.Tx{theft, pause} },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.nextBlock(brindle)
			minter, fork := w.ledgers[brindle], w.ledgers[brindle].Tip().Number
			theft := minter.Withhold(func() { w.inflate(unit) })
			w.gift(unit)
			w.run(2 * time.Second)
			w.include(brindle, pause)
			w.halted[brindle] = true
			w.asAdmin(ashgrove, vault.PackPause())
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			minter.Rewind(fork)
			for _, txs := range layOut(theft) {
				for _, tx := range txs {
					minter.Submit(tx)
				}
				minter.MinePending(minter.Tip().Time + 1)
			}
			w.wantPaused(13*time.Second, judge.Unexplained)
		})
	}
}
