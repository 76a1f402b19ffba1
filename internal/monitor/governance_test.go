package monitor_test

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

var guardian = evmtest.Key("guardian").Address()

// endorse has the quorum sign the digest that a contract's view returns.
func (w *world) endorse(side protocol.Side, contract common.Address, view []byte) (signatures []byte) {
	digest := must.Get(bridge.View(w.Context(), w.truth(side).RPC, contract, w.ledgers[side].Tip().Hash, view, vault.UnpackHandoverDigest))
	for _, key := range slices.SortedFunc(slices.Values(quorum), func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) }) {
		signature := protocol.NewSignature(must.Get(key.Sign(digest)))
		signatures = append(signatures, signature[:]...)
	}
	return signatures
}

func TestEveryChangeOfPowerRaisesAnAlert(t *testing.T) {
	propose := func(role uint8, proposer common.Address) func(*world) {
		return func(w *world) {
			until := big.NewInt(w.now.Unix() + 60)
			endorsements := w.endorse(brindle, w.status(brindle).Governance, bridge.Governance.PackReplacementDigest(role, robber, until))
			w.govern(brindle, proposer, bridge.Governance.PackProposeReplacement(role, robber, until, endorsements))
		}
	}
	nominate := bridge.Governance.PackNominateAdmin(robber)
	schedule := func(w *world) {
		w.govern(brindle, admin, bridge.Governance.PackSchedule(w.status(brindle).Governance, nominate))
	}
	for _, c := range []struct {
		alert, says string
		do          func(*world)
		undoneBy    common.Address
		undo        []byte
	}{
		{monitor.ChangeScheduled, "nominateAdmin", schedule, guardian, bridge.Governance.PackCancelAll()},
		{monitor.AdminNominated, robber.Hex(), func(w *world) { schedule(w); w.govern(brindle, admin, nominate) }, guardian, bridge.Governance.PackCancelAll()},
		{monitor.ReplacementProposed, "the admin", propose(0, guardian), guardian, bridge.Governance.PackWithdrawReplacement(0)},
		{monitor.ReplacementProposed, "the guardian", propose(1, admin), admin, bridge.Governance.PackWithdrawReplacement(1)},
		{monitor.NotAuthorized, "cannot pause", func(w *world) {
			w.govern(brindle, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), false))
		}, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), true)},
	} {
		t.Run(c.alert+" "+c.says, func(t *testing.T) {
			w := start(t)
			c.do(w)
			for _, next := range []func(){func() {}, func() { w.wipe(); w.run(time.Second) }} {
				next()
				if !slices.ContainsFunc(w.monitor.Alerts(w.now), func(a monitor.Alert) bool {
					return a.Name == c.alert && a.Ledger == brindle.String() && strings.Contains(a.Text+a.Evidence, c.says)
				}) {
					t.Fatalf("the alerts are %+v", w.monitor.Alerts(w.now))
				}
			}
			w.govern(brindle, c.undoneBy, c.undo)
			w.run(30 * time.Second)
			w.wantCalm()
		})
	}
}

// A stolen admin key refills the schedule in every block, and then leaves one change that matters among the others.
func TestFloodOfTheScheduleRaisesFewAlertsAndHidesNothing(t *testing.T) {
	w := start(t)
	governance, ids := w.status(brindle).Governance, map[string]bool{}
	for second := range 65 {
		w.call(brindle, admin, governance, bridge.Governance.PackCancelAll())
		for i := range 63 {
			w.call(brindle, admin, governance, bridge.Governance.PackSchedule(robber, []byte{byte(second), byte(i)}))
		}
		w.run(time.Second)
		for _, alert := range w.monitor.Alerts(w.now) {
			ids[alert.ID] = true
		}
	}
	w.govern(brindle, admin, bridge.Governance.PackSchedule(governance, bridge.Governance.PackSetGuardian(robber)))
	w.run(30 * time.Second)
	alerts := w.monitor.Alerts(w.now)
	if len(ids) != 3 || len(alerts) != 1 || ids[alerts[0].ID] || !strings.Contains(alerts[0].Evidence, "setGuardian") {
		t.Errorf("the flood raised %d alerts, and left %+v", len(ids), alerts)
	}
}

// move is a bridge and its successor on the same ledgers. Each has a monitor.
type move struct{ old, next *world }

// startMove deploys the successor, closes the bridge and, if drain is set, delivers all that is under way.
func startMove(t *testing.T, drain bool, beforeClosing ...func(old *world)) move {
	old, deployer := start(t), common.Address{0xe}
	next := &world{T: t, now: old.now, ends: old.ends, ledgers: old.ledgers, nodes: old.nodes, config: old.config, idle: true}
	for side := range next.ends {
		next.ends[side].Bridge = crypto.CreateAddress(common.Address{deployer[0], byte(side)}, 0)
	}
	for _, side := range protocol.Sides {
		s := settings(side)
		s.Predecessor = old.ends[side].Bridge
		old.ledgers[side].Submit(evmtest.Creation(common.Address{deployer[0], byte(side)}, s.CreationCode(next.route(side))))
		old.nextBlock(side)
		next.ends[side].DeployedAt = old.ledgers[side].Tip().Number
	}
	old.call(ashgrove, user, old.ends[ashgrove].Token, dollar.PackApprove(next.ends[ashgrove].Bridge, wide(1e9*unit)))
	next.restart()
	old.successor = next
	old.run(time.Minute) // The successor's monitor sees the reserves follow the old bridge's transfers.
	for _, do := range beforeClosing {
		do(old)
	}
	for _, side := range protocol.Sides {
		old.timelocked(side, vault.PackClose(next.ends[side].Bridge))
	}
	if drain {
		old.run(8 * time.Minute)
	}
	return move{old, next}
}

func (m move) submitHandover(side protocol.Side) {
	end := m.old.ends[side].Bridge
	m.old.call(side, admin, end, vault.PackHandOver(m.old.endorse(side, end, vault.PackHandoverDigest())))
}

func (m move) handOver(side protocol.Side) {
	m.old.Helper()
	m.submitHandover(side)
	if m.old.nextBlock(side); m.next.status(side).InPhase() != bridge.Open {
		m.old.Fatalf("the successor on %s is %s", side, m.next.status(side).InPhase())
	}
}

func TestAnnouncedMovePausesNeitherBridge(t *testing.T) {
	for _, first := range protocol.Sides {
		for _, lags := range [][2]time.Duration{{0, 0}, {10 * time.Minute, 0}, {0, 10 * time.Minute}} {
			t.Run(fmt.Sprint(first, lags), func(t *testing.T) {
				m := startMove(t, false)
				old, next := m.old, m.next
				old.nodes[ashgrove].Lag, old.nodes[brindle].Lag = lags[ashgrove], lags[brindle]
				old.run(8 * time.Minute)
				for _, side := range []protocol.Side{first, first.Other()} {
					m.handOver(side)
					old.nextBlock(side)
					old.ledgers[side].Reorg(2, false) // The handover is undone, and made again.
					old.run(15 * time.Second)
					m.handOver(side)
					old.run(time.Minute)
					old.wantRunning()
					next.wantRunning()
					next.wipe()
					old.run(15 * time.Second)
				}
				next.idle, old.nodes[ashgrove].Lag, old.nodes[brindle].Lag = false, 0, 0
				old.run(7 * time.Minute)
				old.nodes[ashgrove].KeepsStates = 33 // Only the token's logs show where the dollars went.
				old.wipe()
				old.run(30 * time.Second)
				old.wantRunning()
				next.wantCalm()
				if alerts := old.monitor.Alerts(old.now); len(alerts) != 2 || !old.fires(monitor.Moving, ashgrove) || !old.fires(monitor.Moving, brindle) {
					t.Errorf("the old monitor's alerts are %+v", alerts)
				}
				if next.status(ashgrove).Cursors[0].Count == 0 || next.status(brindle).Cursors[0].Count == 0 {
					t.Error("the successor has delivered nothing")
				}
				next.drain(1)
				old.run(25 * time.Second)
				next.wantPaused(0, judge.Unexplained)
			})
		}
	}
}

// Bug contracts-11. Neither monitor takes the dollars that are on their way for a loss, and both see one that is.
func TestAHandoverInSeveralTransactionsIsWatched(t *testing.T) {
	for name, steal := range map[string]func(move){"honest": nil, "a drain of the old vault": func(m move) { m.old.drain(1) }, "a drain of the new vault": func(m move) { m.next.drain(1) }} {
		t.Run(name, func(t *testing.T) {
			m := startMove(t, true)
			old, end := m.old, m.old.ends[ashgrove]
			held := must.Get(bridge.View(t.Context(), old.truth(ashgrove).RPC, end.Bridge, old.ledgers[ashgrove].Tip().Hash, vault.PackBacking(), vault.UnpackBacking))
			old.ledgers[ashgrove].LimitTransfers(end.Token, held.Uint64()/250)
			m.submitHandover(ashgrove)
			old.run(time.Minute)
			if steal != nil {
				steal(m)
				old.run(40 * time.Second)
				old.wantPaused(0, judge.Unexplained)
				return
			}
			for range 3 { // Each call halves what is left to find its pieces, so they are smaller than the limit.
				if m.next.status(ashgrove).InPhase() != bridge.Waiting {
					t.Fatal("the successor has opened early")
				}
				old.call(ashgrove, user, end.Bridge, vault.PackHandOver(nil))
				m.next.wipe()
				old.run(time.Minute)
			}
			if m.handOver(brindle); m.next.status(ashgrove).InPhase() != bridge.Open {
				t.Error("the successor has not opened")
			}
			old.run(time.Minute)
			old.wantRunning()
			m.next.wantCalm()
		})
	}
}

// Bug recovery-36. Only the first of the calls logs the handover.
func TestTheLaterCallsOfAHandoverRaiseNoSuspicion(t *testing.T) {
	m := startMove(t, true)
	old, end := m.old, m.old.ends[ashgrove]
	held := must.Get(bridge.View(t.Context(), old.truth(ashgrove).RPC, end.Bridge, old.ledgers[ashgrove].Tip().Hash, vault.PackBacking(), vault.UnpackBacking))
	old.ledgers[ashgrove].LimitTransfers(end.Token, held.Uint64()/250)
	m.submitHandover(ashgrove)
	for old.run(30 * time.Second); m.next.status(ashgrove).InPhase() == bridge.Waiting; old.run(30 * time.Second) {
		old.call(ashgrove, user, end.Bridge, vault.PackHandOver(nil))
	}
	old.run(7 * time.Minute)
	old.wipe()
	old.run(30 * time.Second)
	if old.wantRunning(); len(old.suspicions) > 0 {
		t.Fatalf("it suspected %+v", old.suspicions)
	}

	// A gift that leaves for anyone else changes no backing, so only the token's logs show it.
	old.call(ashgrove, user, end.Token, dollar.PackTransfer(end.Bridge, wide(1)))
	old.drain(1)
	if old.run(7 * time.Minute); len(old.suspicions) == 0 {
		t.Error("it did not see dollars leave the retired vault")
	}
}

// The successor's lanes are empty, so its totals would set today's supply against a backing from before the last deposit.
func TestWaitingSuccessorIsNotPausedByALaggingNode(t *testing.T) {
	m := startMove(t, false, func(old *world) {
		old.nodes[ashgrove].Lag = 20 * time.Minute
		for range 8 {
			old.call(ashgrove, user, old.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(250_000 * unit)}))
		}
	})
	m.old.run(8 * time.Minute)
	m.handOver(brindle)
	m.old.run(time.Minute)
	m.next.wantRunning()
}

func TestLossThatHidesInAMoveIsPaused(t *testing.T) {
	for name, c := range map[string]struct {
		side          protocol.Side
		before, after func(move)
	}{
		"a drain of the old vault just before":   {ashgrove, func(m move) { m.old.drain(unit) }, func(move) {}},
		"a drain of the new vault just after":    {ashgrove, func(move) {}, func(m move) { m.next.drain(unit) }},
		"a mint by the old Minter just before":   {brindle, func(m move) { m.old.inflate(unit) }, func(move) {}},
		"a mint by the new Minter just after it": {brindle, func(move) {}, func(m move) { m.next.inflate(unit) }},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMove(t, true)
			c.before(m)
			m.submitHandover(c.side)
			c.after(m)
			m.old.nextBlock(c.side)
			m.old.run(25 * time.Second) // The mempool holds one transaction, so the Vaults are paused in separate blocks.
			m.old.wantPaused(0, judge.Unexplained)
			m.next.wantPaused(0, judge.Shortfall)
		})
	}
}

func TestDrainToTheAnnouncedSuccessorWithoutAHandoverIsPaused(t *testing.T) {
	m := startMove(t, false)
	m.old.call(ashgrove, m.old.ends[ashgrove].Bridge, m.old.ends[ashgrove].Token, dollar.PackTransfer(m.next.ends[ashgrove].Bridge, wide(unit)))
	m.old.wantPaused(25*time.Second, judge.Unexplained)
}

func TestHandoverThatStrandsTransfersIsPaused(t *testing.T) {
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			m := startMove(t, false)
			m.old.idle = true
			m.old.run(15 * time.Second)
			m.handOver(side)
			m.old.wantPaused(30*time.Second, judge.BadHandover)
		})
	}
}

func TestBadHandoverThatWasAnsweredStaysClosedAfterARestart(t *testing.T) {
	m := startMove(t, false)
	m.old.idle = true
	m.old.run(15 * time.Second)
	m.handOver(brindle)
	m.old.wantPaused(30*time.Second, judge.BadHandover)
	m.old.resume(ashgrove, func() {})
	m.old.restart()
	m.old.run(time.Minute)
	m.old.wantRunning()
}
