package monitor_test

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/internal/repair"
)

// Bug monitor-50. The gift keeps the backing as it was, so only the token's logs show the loss.
func TestALossFromAWaitingVaultThatAGiftHidesRaisesAnAlert(t *testing.T) {
	m := startMove(t, true)
	old, end := m.old, m.old.ends[ashgrove]
	held := must.Get(bridge.View(t.Context(), old.truth(ashgrove).RPC, end.Bridge, old.ledgers[ashgrove].Tip().Hash, vault.PackBacking(), vault.UnpackBacking))
	old.ledgers[ashgrove].LimitTransfers(end.Token, held.Uint64()/250)
	m.submitHandover(ashgrove)
	old.run(7 * time.Minute)
	m.next.wantCalm()
	old.gift(unit)
	m.next.drain(unit)
	if old.run(7 * time.Minute); m.next.status(ashgrove).InPhase() != bridge.Waiting {
		t.Fatal("the successor has opened")
	}
	m.next.wantAlert(monitor.Suspicious, ashgrove)
}

// forgeARefundAndRepair has the closed Minter queue a refund to the retired Vault, and repairs that by the runbook.
func forgeARefundAndRepair(t *testing.T) move {
	m := startMove(t, true)
	old := m.old
	m.handOver(ashgrove)
	old.run(time.Minute)
	expired := old.loot(brindle, 100*unit)
	expired.Detail = 1
	old.forge(brindle, 1, expired)
	old.wantPaused(time.Minute, judge.Forgery)
	old.run(7 * time.Minute)
	snapshot := must.Get(audit.Read(t.Context(), audit.Contracts{old.truth(ashgrove), old.truth(brindle)},
		audit.Heights{&old.ledgers[ashgrove].Tip().Number, &old.ledgers[brindle].Tip().Number}))
	plan := repair.NewPlan(snapshot.Reconciliation)
	if plan.Shortfall != 0 {
		t.Fatalf("the plan asks for %s", plan.Shortfall)
	}
	old.timelocked(brindle, plan.Calls(brindle)[0])
	old.run(time.Minute)
	return m
}

// Bug monitor-51. The refund is never paid, and no repair can take it out of the retired Vault's way.
func TestAForgedRefundToARetiredVaultIsNoShortfall(t *testing.T) {
	old := forgeARefundAndRepair(t).old
	old.resume(ashgrove, func() {})
	if old.wantRunning(); old.fires(monitor.Unrepaired, ashgrove) {
		t.Errorf("the alerts are %+v", old.monitor.Alerts(old.now))
	}
}
