package monitor_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// incident is something that must pause the bridge.
type incident struct {
	name   string
	kinds  []judge.Kind
	commit func(*world)
}

var (
	// A forged number that the source has queued too is premature, until the true entry is final.
	forged      = []judge.Kind{judge.Forgery, judge.Premature}
	unexplained = []judge.Kind{judge.Unexplained}
)

var incidents = []incident{
	{"forged mint", forged, func(w *world) { w.forge(brindle, 1, w.loot(brindle, 900*unit)) }},
	{"forged mints beyond the source's end", forged, func(w *world) { w.forge(brindle, 20, w.loot(brindle, 250_000*unit)) }},
	{"forged payout", forged, func(w *world) { w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit)) }},
	{"forged skip", forged, func(w *world) {
		expired := w.loot(brindle, 20_000*unit)
		expired.Detail = 1
		w.forge(brindle, 1, expired)
	}},
	{"forged debt", forged, func(w *world) {
		parked := w.loot(ashgrove, 20_000*unit)
		parked.Recipient = blocked
		w.forge(ashgrove, 1, parked)
	}},
	{"diverted deposit, which no total shows", forged, func(w *world) {
		diverted := w.undelivered(brindle, [3]uint32{})[1][0]
		diverted.Recipient = robber
		w.forge(brindle, 1, diverted)
	}},
	{"true deposits, too early", []judge.Kind{judge.Premature}, func(w *world) {
		w.relay(brindle, [3]uint32{1, 16, 32})
		w.nextBlock(brindle)
	}},
	{"reorg deeper than lane 0", []judge.Kind{judge.DeepReorg, judge.Forgery}, func(w *world) { w.ledgers[ashgrove].Reorg(12, false) }},
	{"deep reorg that only reorders", []judge.Kind{judge.DeepReorg, judge.Forgery}, func(w *world) {
		w.idle = true
		w.run(24 * time.Second)
		w.ledgers[ashgrove].Reorg(14, true)
	}},
	{"drained vault", unexplained, func(w *world) { w.drain(1); w.nextBlock(ashgrove) }},
	{"inflated supply", unexplained, func(w *world) { w.inflate(1); w.nextBlock(brindle) }},
}

func forEachIncident(t *testing.T, test func(*world, incident)) {
	for _, i := range incidents {
		t.Run(i.name, func(t *testing.T) {
			w := start(t)
			w.run(2 * time.Second) // Every final deposit has just been minted: the best moment for a thief.
			test(w, i)
		})
	}
}

func TestIncidentPausesInTimeAndOnce(t *testing.T) {
	forEachIncident(t, func(w *world, i incident) {
		i.commit(w)
		if took := w.wantPaused(30*time.Second, i.kinds...); took[brindle] > 16*time.Second {
			w.Errorf("the Minter took %s", took[brindle])
		}
		w.resume(ashgrove, func() {})
		w.wantRunning()
		for _, mishap := range []func(){w.restart, w.wipe} {
			mishap()
			w.run(time.Minute)
			w.wantRunning()
		}

		w.forge(brindle, 2, w.loot(brindle, 800*unit))
		w.wantPaused(30*time.Second, forged...)
	})
}

func TestIncidentInTheMonitorsAbsenceIsFound(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*world){"restart": (*world).restart, "wipe": (*world).wipe} {
		for _, described := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " described=", described), func(t *testing.T) {
				t.Parallel()
				forEachIncident(t, func(w *world, i incident) {
					if described {
						w.describeLedgers()
					}
					w.stop()
					i.commit(w)
					w.run(3 * time.Minute)
					comeBack(w)
					w.wantPaused(40*time.Second, i.kinds...)

					w.resume(brindle, func() { w.run(15 * time.Second); w.wipe() })
					w.wantRunning()
				})
			})
		}
	}
}

// At any moment of Ashgrove's block, a forgery is found by the first block stamped later than skew allows.
func TestTimeToPauseAtEveryPhase(t *testing.T) {
	t.Parallel()
	for phase := range 12 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := start(t)
			w.run(time.Duration(phase) * time.Second)
			// It comes after all that is queued, so that no final entry can give it away.
			w.deliver(brindle, [3][]protocol.Entry{2: append(w.undelivered(brindle, [3]uint32{})[2], w.loot(brindle, 250_000*unit))})
			w.idle = true
			w.nextBlock(brindle)
			took := w.wantPaused(25*time.Second, forged...)
			if t.Log(took); took[brindle] > 14*time.Second {
				t.Errorf("the Minter took %s", took[brindle])
			}
		})
	}
}

// The thief takes all that the default caps allow in every block, from each second of Ashgrove's block on. It hides behind
// the entries that are queued, so that only a later block can convict it.
func TestLossUnderTheDefaultCaps(t *testing.T) {
	t.Parallel()
	for phase := range 12 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := start(t)
			w.gift(50_000_000 * unit)
			for _, side := range protocol.Sides {
				w.timelocked(side, w.ends[side].Inbox, bridge.Inbox.PackSetCaps(bridge.PackCaps(protocol.DefaultCaps[side])))
			}
			w.nextBlock(ashgrove)
			w.run(time.Duration(phase) * time.Second)
			stolen := w.raid()
			// These ledgers put the pause last in its block, so the Vault loses a second bucket that a real pause outbids.
			if t.Log(stolen); max(stolen[ashgrove], stolen[brindle]) > 25_000_000*unit || min(stolen[ashgrove], stolen[brindle]) == 0 {
				t.Errorf("the thief took %v", stolen)
			}
		})
	}
}

// raid returns what a thief gets from each ledger before the pause.
func (w *world) raid() (stolen [2]protocol.Amount) {
	w.idle = true
	for seconds := 0; !w.status(ashgrove).Paused || (!w.status(brindle).Paused && !w.halted[brindle]); seconds++ {
		for _, side := range protocol.Sides {
			if side == brindle || w.now.Unix()%12 == 11 {
				loot := slices.Repeat([]protocol.Entry{w.loot(side, 250_000*unit)}, 48)
				w.deliver(side, [3][]protocol.Entry{2: append(w.undelivered(side, [3]uint32{})[2], loot...)})
			}
		}
		if w.run(time.Second); seconds > 30 {
			w.Fatal("the bridge is not paused")
		}
	}
	for _, side := range protocol.Sides {
		balance := must.Get(bridge.View(w.Context(), w.nodes[side], w.ends[side].Token, w.ledgers[side].Tip().Hash, dollar.PackBalanceOf(robber), dollar.UnpackBalanceOf))
		stolen[side] = protocol.Amount(balance.Uint64())
	}
	return stolen
}

// A shorter branch could explain the timing, and no count or sum is wrong, so only the entry itself gives this away.
func TestDivertedEntryIsPausedBeforeItIsFinal(t *testing.T) {
	w := start(t)
	w.config.Ashgrove.MinBlockTime.Duration = time.Second
	w.restart()
	w.idle = true
	for range 3 {
		w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(unit)}))
	}
	w.run(38 * time.Second)
	entries := w.undelivered(brindle, [3]uint32{1, 99, 99})
	first := slices.IndexFunc(entries[0], func(e protocol.Entry) bool { return e.Amount == unit })
	entries[0] = entries[0][:first+1]
	entries[0][first].Recipient = robber
	w.deliver(brindle, entries)
	if took := w.wantPaused(25*time.Second, judge.Forgery); took[brindle] > 14*time.Second {
		t.Errorf("the Minter took %s", took[brindle])
	}
}

// The thief mints true deposits two or more blocks before they are final. One block early cannot be told from on time.
func TestTrueDepositsMintedEarlyArePausedWithTheDefaultSettings(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lane, has int }{{0, 1}, {0, 2}, {0, 4}, {0, 6}, {1, 8}, {1, 12}, {1, 14}, {2, 24}, {2, 30}} {
		for _, after := range []time.Duration{time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(c, after), func(t *testing.T) {
				w := start(t)
				w.nextBlock(ashgrove)
				amount := []protocol.Amount{100, 2_000, 30_000}[c.lane] * unit
				w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(amount)}))
				for range c.has {
					w.nextBlock(ashgrove)
				}
				w.run(after)
				early := confirmations[ashgrove]
				early[c.lane] = uint32(c.has)
				w.relay(brindle, early)
				w.nextBlock(brindle)
				if took := w.wantPaused(25*time.Second, judge.Premature); took[brindle] > 12*time.Second-after {
					t.Errorf("the Minter took %s", took[brindle])
				}
			})
		}
	}
}

// The Vault released later burns before any branch can have made these deposits final, which no catch-up explains.
func TestLargeDepositsMintedEarlyInTheMonitorsAbsenceArePaused(t *testing.T) {
	t.Parallel()
	for name, early := range map[string][3]uint32{"lane 1": {8, 1, 32}, "lane 2": {8, 16, 12}} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.run(2 * time.Second)
			w.stop()
			w.relay(brindle, early)
			w.run(8 * time.Minute)
			w.nodes[ashgrove].KeepsStates, w.nodes[brindle].KeepsStates = 33, 128
			w.restart()
			w.wantPaused(40*time.Second, judge.Premature)
		})
	}
}

// No catch-up explains this block, because honest signers do not sign while Brindle is stalled.
func TestTrueDepositsMintedEarlyInTheMonitorsAbsenceArePausedWithTheDefaultSettings(t *testing.T) {
	w := start(t)
	w.run(2 * time.Second)
	w.stop()
	w.relay(brindle, [3]uint32{1, 16, 32})
	w.run(3 * time.Minute)
	w.restart()
	w.wantPaused(40*time.Second, judge.Premature)
}

// The source makes a block only when somebody sends it a transaction, and the thief picks a time when nobody does.
func TestForgeryAgainstAnIdleSourceIsPausedInTime(t *testing.T) {
	t.Parallel()
	for phase := range 12 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := start(t)
			w.sleepy[brindle] = true
			w.run(time.Duration(20+phase) * time.Second)
			if sent := len(w.ledgers[brindle].Included); sent > 0 {
				t.Fatalf("the monitor sent %d transactions to an honest bridge", sent)
			}
			w.idle = true
			w.hiddenForgery(ashgrove)
			w.nextBlock(ashgrove)
			w.wantPaused(13*time.Second, judge.Forgery)
		})
	}
}

// The node stands still, so the monitor asks for a block, and cannot see that this has used up its nonce.
func TestAskingForABlockDelaysNoPause(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			w := start(t)
			w.nodes[brindle].Lag = 10 * time.Minute
			w.run(2 * time.Minute)
			if w.wantRunning(); len(w.ledgers[brindle].Included) != 1 {
				t.Fatalf("the monitor sent %d transactions", len(w.ledgers[brindle].Included))
			}
			if restart {
				w.restart()
			}
			w.drain(unit)
			w.nextBlock(ashgrove)
			if took := w.wantPaused(13*time.Second, judge.Unexplained); took[brindle] > 2*time.Second {
				t.Errorf("the Minter took %s", took[brindle])
			}
		})
	}
}

func TestConflictWithAFinalEntryPausesAtOnceWithEvidence(t *testing.T) {
	w := start(t)
	w.idle = true
	w.run(26 * time.Second)
	w.halted[ashgrove] = true // So that no later block can be what gives it away.
	entries := w.undelivered(brindle, [3]uint32{1, 99, 99})
	entries[0][1].Recipient = robber
	number := w.status(brindle).Cursors[0].Count + 2
	w.deliver(brindle, entries)
	w.run(2 * time.Second)
	if !w.status(brindle).Paused || !w.fires(monitor.NotPaused, ashgrove) {
		t.Fatalf("the alerts are %+v", w.monitor.Alerts(w.now))
	}
	evidence := w.monitor.Alerts(w.now)[0].Evidence
	for _, want := range []string{"FORGERY on brindle", "Transaction", fmt.Sprintf("Entry %d was delivered as", number), robber.Hex()} {
		if !strings.Contains(evidence, want) {
			t.Errorf("the evidence lacks %q:\n%s", want, evidence)
		}
	}
}

func TestBusyThiefCannotStayAheadOfALaggingNode(t *testing.T) {
	w := start(t)
	w.run(2 * time.Second) // Nothing final is left to conflict with.
	w.idle, w.nodes[ashgrove].Lag = true, 200*time.Second
	for range 230 {
		w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, unit)}, {w.loot(brindle, 1_001*unit)}, {w.loot(brindle, 25_001*unit)}})
		w.run(time.Second)
	}
	w.wantPaused(0, forged...)
}

func TestGiftDoesNotCoverALaterLoss(t *testing.T) {
	w := start(t)
	w.gift(1_000 * unit)
	w.run(7 * time.Minute)
	w.stop()
	w.drain(10 * unit)
	w.run(time.Minute)
	w.restart()
	w.wantPaused(15*time.Second, judge.Unexplained)
}

func TestShortfallIsFoundWithoutAnyHistory(t *testing.T) {
	w := start(t)
	w.stop()
	w.inflate(unit)
	w.run(3 * time.Minute)
	w.nodes[ashgrove].KeepsStates, w.nodes[brindle].KeepsStates = 33, 128
	w.wipe()
	w.wantPaused(15*time.Second, judge.Unexplained)
}

func TestPauseSurvivesReorgsLostPoolsAndRestarts(t *testing.T) {
	w := start(t)
	w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit))
	w.wantPaused(30*time.Second, forged...)

	// The forgery goes too, but the keys that made it are still out there.
	w.stop()
	w.ledgers[ashgrove].Reorg(6, false)
	w.ledgers[brindle].Reorg(30, false)
	if w.status(ashgrove).Paused || w.status(brindle).Paused {
		t.Fatal("the reorgs left a pause in place")
	}
	w.restart()
	w.run(3 * time.Second)
	w.ledgers[ashgrove].Mempool = nil
	w.wantPaused(12*time.Second, forged...)
}

func TestPauseOutbidsAsFarAsTheKeyCanPay(t *testing.T) {
	w := start(t)
	gas := pauseGas(w.nodes[brindle])
	if gas > 71_000 { // The rivals' bids are derived from it, so they would weaken unseen.
		t.Fatalf("a pause is sent with %d gas, which lowers the tip that a balance or a fee cap allows", gas)
	}
	balance := 1_255_000 * gas / params.GWei // in whole native tokens, for about 1,255,000 gwei a gas
	w.fund(brindle, uint64(balance))
	w.ledgers[brindle].MinTip = balance * params.GWei / gas * 96 / 100 * params.GWei
	w.inflate(unit)
	if took := w.wantPaused(15*time.Second, judge.Unexplained); took[brindle] > 6*time.Second {
		t.Errorf("the Minter took %s", took[brindle])
	}
}

func TestLaggingNodeDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.nodes[ashgrove].Lag = 3 * time.Minute
	w.inflate(unit)
	w.wantPaused(15*time.Second, judge.Unexplained)
	w.resume(ashgrove, func() {})
	w.run(4 * time.Minute)
	w.wantRunning()
}

func TestRepairIsNoIncidentAndTheNextTheftIs(t *testing.T) {
	t.Parallel()
	for _, lags := range [][2]time.Duration{{0, 0}, {time.Minute, 0}, {0, time.Minute}} {
		t.Run(fmt.Sprint(lags), func(t *testing.T) {
			w := start(t)
			w.run(2 * time.Second)
			sound := w.status(brindle).Cursors[2]
			w.forge(brindle, 2, w.loot(brindle, 250_000*unit))
			w.wantPaused(30*time.Second, forged...)
			w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = lags[ashgrove], lags[brindle]

			for _, side := range protocol.Sides {
				cursors := w.status(side).Cursors
				if side == brindle {
					cursors[2] = sound
				}
				w.repair(side, cursors)
			}
			w.refill()
			w.run(time.Minute)
			if found := w.findings(); slices.Contains(found, judge.Unexplained) || slices.Contains(found, judge.Shortfall) {
				t.Errorf("the repair was taken for %v", found)
			}
			w.resume(brindle, func() {})
			w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = 0, 0
			w.wipe()
			w.run(time.Minute)
			w.wantCalm()
			if status := w.status(brindle); status.Epoch != 1 || status.Cursors[2].Count <= sound.Count {
				t.Fatalf("the repair did not bring lane 2 back: %+v", status)
			}

			w.drain(1)
			w.wantPaused(30*time.Second, judge.Unexplained)
		})
	}
}

func TestBlindMonitorPausesOnlyPastItsLimit(t *testing.T) {
	w := start(t)
	w.run(2 * time.Second) // Nothing final is left to conflict with.
	w.config.MaxUnverified = 1_400_000 * unit
	w.restart()
	w.nodes[ashgrove].Down = true
	w.forge(brindle, 4, w.loot(brindle, 250_000*unit))
	w.run(time.Minute)
	w.wantRunning()
	w.wantAlert(monitor.Blind, ashgrove)

	w.restart()
	w.run(30 * time.Second)
	w.wantRunning()
	w.forge(brindle, 4, w.loot(brindle, 250_000*unit))
	w.run(2 * time.Second)
	if !w.status(brindle).Paused {
		t.Fatal("the Minter is not paused")
	}
	w.nodes[ashgrove].Down = false
	w.wantPaused(15*time.Second, judge.Unverified)
}

func TestWarnings(t *testing.T) {
	w := start(t)
	w.wantCalm()
	caps := w.status(brindle).Caps()
	caps.Daily = max(caps.Daily-protocol.Amount(w.status(brindle).Allowance.DailyRoom[0]), 312_500*unit)
	w.call(brindle, admin, w.ends[brindle].Inbox, bridge.Inbox.PackLowerCaps(bridge.PackCaps(caps)))
	w.govern(brindle, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), false))
	w.fund(ashgrove, 1)
	w.run(2 * time.Minute)
	for name, side := range map[string]protocol.Side{monitor.CapNearlySpent: brindle, monitor.NotAuthorized: brindle, monitor.FeeBalanceLow: ashgrove} {
		if !w.fires(name, side) || w.fires(name, side.Other()) {
			t.Errorf("%s should fire on %s alone: %+v", name, side, w.monitor.Alerts(w.now))
		}
	}
	w.wantRunning()
}

// Brindle is still paused for an earlier incident, so nobody sends it anything.
func TestForgeryAgainstAnIdleSourceIsPausedBetweenTwoResumes(t *testing.T) {
	w := start(t)
	w.inflate(unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.mend()
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.run(time.Minute)
	w.sleepy[brindle], w.idle = true, true
	w.hiddenForgery(ashgrove)
	w.nextBlock(ashgrove)
	w.wantPaused(13*time.Second, judge.Forgery)
}

// Ashgrove makes no empty blocks either, and its last one comes just before the forgery.
func TestForgeryAgainstASlowSourceThatGoesIdleIsPausedInTime(t *testing.T) {
	w := start(t)
	w.nextBlock(ashgrove)
	w.sleepy[ashgrove], w.idle = true, true
	w.hiddenForgery(brindle)
	if w.run(30 * time.Second); !w.status(brindle).Paused {
		t.Fatal("the Minter is not paused")
	}
}
