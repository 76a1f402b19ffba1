package monitor_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// create deploys what each side's settings need, and changes the world's deployment file to match.
func (w *world) create(chosen [2]bridge.Settings) {
	var layouts [2]bridge.Layout
	for side := range layouts {
		layouts[side] = bridge.Layout{Deployer: common.Address{0xe, byte(side)}, Parts: chosen[side].Parts(protocol.Side(side), w.ends[side])}
		w.ends[side] = layouts[side].End(w.ends[side])
	}
	for _, side := range protocol.Sides {
		for _, part := range layouts[side].Parts {
			w.ledgers[side].Submit(evmtest.Creation(layouts[side].Deployer, chosen[side].Creation(part, layouts[side], w.route(side)).Input()))
		}
		w.call(side, user, w.ends[side].Token, dollar.PackApprove(w.ends[side].Bridge, wide(1e9*unit)))
	}
	for w.now = w.now.Add(time.Second); w.now.Unix()%12 != 0; w.now = w.now.Add(time.Second) {
		w.mine(brindle)
	}
	w.mine(ashgrove)
	w.mine(brindle)
}

// startMove deploys successors, and returns a function that restarts the monitor with their file, on the data that it has now.
func startMove(t *testing.T) (w *world, swapFile func()) {
	w, dir := start(t), t.TempDir()
	must.Get(monitor.Save(dir, w.deployment(), w.monitor.Memory()))
	chosen := [2]bridge.Settings{settings(ashgrove), settings(brindle)}
	for _, side := range protocol.Sides {
		chosen[side].Inherited = w.status(side).Contracts
	}
	w.create(chosen)
	return w, func() {
		if w.monitor, w.memory = nil, must.Get(monitor.Load(dir, w.deployment())); w.memory.Bookmarks[brindle].Reviewed == 0 {
			t.Fatal("the move has lost the monitor's progress")
		}
		w.restart()
	}
}

// scheduleHandover returns the call that moves a side.
func (w *world) scheduleHandover(side protocol.Side) []evmtest.Tx {
	old, next, until := w.inService(side), w.ends[side].Bridge, big.NewInt(1<<40)
	call := vault.PackHandOver(next, until, w.endorse(side, old, vault.PackHandoverDigest(next, until)))
	w.govern(side, admin, bridge.Governance.PackSchedule(old, call))
	return []evmtest.Tx{{From: admin, To: old, Data: call}}
}

func (w *world) move(side protocol.Side, txs ...[]evmtest.Tx) {
	w.Helper()
	if w.include(side, txs...); w.inService(side) != w.ends[side].Bridge {
		w.Fatalf("the %s has not moved", side.Contract())
	}
}

func TestAMovePausesNothing(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		for _, lags := range [][2]time.Duration{{0, 0}, {10 * time.Minute, 0}, {0, 10 * time.Minute}} {
			t.Run(fmt.Sprint(first, lags), func(t *testing.T) {
				w, swapFile := startMove(t)
				swapFile()
				w.run(time.Second)
				w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = lags[ashgrove], lags[brindle]
				for _, side := range []protocol.Side{first, first.Other()} {
					handover := w.scheduleHandover(side)
					w.move(side, handover)
					w.nextBlock(side)
					w.ledgers[side].Reorg(2, false) // The handover is undone, and made again.
					w.run(15 * time.Second)
					w.move(side, handover)
					w.run(time.Minute)
					w.wantRunning()
					w.wipe()
					w.run(15 * time.Second)
				}
				w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = 0, 0
				before := w.status(ashgrove).Cursors[0].Count
				w.run(7 * time.Minute)
				w.nodes[ashgrove].KeepsStates = 33 // Only the logs of both Vaults show where the dollars went.
				w.wipe()
				w.run(30 * time.Second)
				if w.wantCalm(); w.status(ashgrove).Cursors[0].Count == before || len(w.suspicions) > 0 {
					t.Errorf("the successor has delivered nothing, or the monitor suspected %+v", w.suspicions)
				}
				w.drain(1)
				w.wantPaused(25*time.Second, judge.Unexplained)
			})
		}
	}
}

func TestATheftThatHidesInAMoveIsPaused(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		for name, steal := range map[string]func(*world){
			"a loss":    func(w *world) { []func(protocol.Amount){w.drain, w.inflate}[side](unit) },
			"a forgery": func(w *world) { w.deliver(side, [3][]protocol.Entry{{w.loot(side, 900*unit)}}) },
		} {
			for _, when := range []string{"in its block", "just after it"} {
				t.Run(fmt.Sprint(side, " ", name, " ", when), func(t *testing.T) {
					w, swapFile := startMove(t)
					swapFile()
					handover := w.scheduleHandover(side)
					if w.idle = true; when == "in its block" {
						steal(w)
						w.move(side, handover)
					} else {
						w.move(side, handover)
						steal(w)
						w.nextBlock(side)
					}
					w.wantPaused(25*time.Second, judge.Unexplained, judge.Forgery, judge.Premature)
				})
			}
		}
	}
}

// The first pause goes to the old end, and reverts behind the handover.
func TestAPauseThatAMoveOvertakesIsSentToTheSuccessor(t *testing.T) {
	w, swapFile := startMove(t)
	swapFile()
	handover := w.scheduleHandover(brindle)
	w.lose(brindle, unit)
	if w.move(brindle, handover); w.status(brindle).Paused || len(w.ledgers[brindle].Included) != 1 {
		t.Fatal("no pause was overtaken")
	}
	if took := w.wantPaused(12*time.Second, judge.Unexplained); took[brindle] > time.Second {
		t.Errorf("the Minter took %s", took[brindle])
	}
}

func TestAnOutdatedFileRaisesAnAlertAtOnce(t *testing.T) {
	w, swapFile := startMove(t)
	w.move(brindle, w.scheduleHandover(brindle))
	w.wantAlert(monitor.Moving, brindle)
	w.run(2 * time.Minute)
	w.wantAlert(monitor.Moving, brindle)
	w.wantRunning()
	swapFile()
	w.run(30 * time.Second)
	w.wantCalm()
}

// startOutdated moves both ends, and leaves the monitor with the old file.
func startOutdated(t *testing.T) *world {
	w, _ := startMove(t)
	w.move(brindle, w.scheduleHandover(brindle))
	w.move(ashgrove, w.scheduleHandover(ashgrove))
	return w
}

func TestAnOutdatedFilePausesNothing(t *testing.T) {
	w := startOutdated(t)
	w.run(8 * time.Minute)
	w.wantRunning()
	if alerts := w.monitor.Alerts(w.now); len(alerts) != 2 || alerts[0].Name != monitor.Moving || alerts[1].Name != monitor.Moving {
		t.Errorf("the alerts are %+v", alerts)
	}
}

func TestAnOutdatedFileHidesNoTheft(t *testing.T) {
	t.Parallel()
	for _, i := range incidents {
		t.Run(i.name, func(t *testing.T) {
			w := startOutdated(t)
			w.run(3*time.Minute + 2*time.Second) // The deep reorgs must not reach the move.
			i.commit(w)
			w.wantPaused(30*time.Second, i.kinds...)
		})
	}
}

// Only the successor's log shows that the entry has another recipient.
func TestAnOutdatedFileHidesNoForgeryInsideABlock(t *testing.T) {
	w, _ := startMove(t)
	w.move(ashgrove, w.scheduleHandover(ashgrove))
	w.fatBlock(10)
	w.nodes[ashgrove].Unreadable = nil
	entry := w.undelivered(brindle, confirmations[ashgrove])[0][0]
	entry.Recipient = robber
	w.forge(brindle, 1, entry)
	w.wantPaused(15*time.Second, judge.Forgery)
}
