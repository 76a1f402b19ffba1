package api

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

func (r *replica) wantHealth(when, want string) {
	r.t.Helper()
	if got := fetch[Status](r, "/v1/status").Deposits; got.Health+" "+got.Reason != want {
		r.t.Errorf("%s the health is %+v, and should be %q", when, got, want)
	}
}

// newCappedReplica has a deposit that has waited 100 s for the daily cap.
func newCappedReplica(t *testing.T) *replica {
	r := newSignedReplica(t)
	r.lowerCaps(312_500, 300_000)
	r.deposit(alice, bob, 200_000)
	r.deposit(alice, bob, 200_000)
	r.Relay()
	r.wait(100)
	r.wantHealth("without room", "degraded cap")
	return r
}

func (r *replica) raiseCaps() {
	raise := bridge.Inbox.PackSetCaps(bridge.PackCaps(protocol.CapLimits{Daily: 9_000_000 * protocol.Unit, Burst: 300_000 * protocol.Unit, Refill: 40 * time.Second}))
	r.govern(protocol.Brindle, bridge.Governance.PackSchedule(r.contracts.Brindle.Inbox, raise))
	r.Must(r.Govern(protocol.Deposits, raise))
}

func TestAWaitForACapIsNoStallOnceRoomReturns(t *testing.T) {
	r := newCappedReplica(t)
	r.raiseCaps()
	r.wait(2)
	r.wantHealth("just after room returned", "degraded cap")
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}

func TestAReplicaThatStartsAfterRoomReturnedSeesNoStall(t *testing.T) {
	r := newCappedReplica(t)
	r.raiseCaps()
	r.wait(2)
	r.measured.Store(nil)
	r.wait(1)
	r.wantHealth("just after room returned", "degraded cap")
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}

// reindexed returns a replica with a new index, which hears the same signers.
func (r *replica) reindexed(t *testing.T) *replica {
	fresh := newReplica(t, r.World)
	for side, tally := range r.tallies {
		fresh.tallies[side].feeds = tally.feeds
	}
	fresh.wait(1)
	return fresh
}

func TestAReplicaThatIsIndexedAfterRoomReturnedSeesNoStall(t *testing.T) {
	first := newCappedReplica(t)
	first.raiseCaps()
	first.wait(30)
	r := first.reindexed(t)
	if got := fetch[Status](r, "/v1/status").Deposits; got.Health != healthDegraded || got.Reason == "delivery" {
		t.Errorf("30 s after room returned the health is %+v", got)
	}
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}

func TestAReplicaThatMissedTheReturnOfRoomCannotTellAStall(t *testing.T) {
	r := newCappedReplica(t)
	r.Brindle.Pass(30)
	r.raiseCaps()
	r.wait(30)
	r.wantHealth("30 s after room returned", "degraded stale")
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}

func TestAReplicaThatIsIndexedDuringAStallReportsItAtOnce(t *testing.T) {
	first := newSignedReplica(t)
	first.deposit(alice, bob, 5)
	first.wait(100)
	first.Brindle.Pass(100)
	first.reindexed(t).wantHealth("with a new index", "stalled delivery")
}

func TestTheDailyCapDoesNotExplainAnExpiredDepositsWait(t *testing.T) {
	r := newCappedReplica(t)
	r.wait(uint64(2 * time.Hour / time.Second))
	r.wantHealth("after the deadline", "stalled delivery")
}

func TestAStallIsNotReportedAsOfTheBlockThatEndedIt(t *testing.T) {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 5)
	r.wait(70)
	before := r.measured.Load()
	r.Relay()
	r.wait(1)
	before.takenAt = r.now()
	r.measured.Store(before)
	r.wantHealth("between two measurements", "ok ")
}

func TestADepositThatACatchUpMakesFinalHasNotStalled(t *testing.T) {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 2_000)
	stamp := r.Ashgrove.Tip().Time
	for range 12 {
		r.Brindle.Wait(9)
		r.Brindle.Pass(1)
		r.setClock()
		r.index()
	}
	for missed := stamp + 12; missed < r.Brindle.Tip().Time; missed += 12 {
		r.Ashgrove.MinePending(missed)
	}
	r.index()
	r.wantHealth("just after the catch-up", "degraded stale")
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}

func TestAReplicaThatWasDownDuringACatchUpReportsNoStall(t *testing.T) {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 2_000)
	stamp := r.Ashgrove.Tip().Time
	r.index()
	for range 12 {
		r.Brindle.Wait(9)
		r.Brindle.Pass(1)
	}
	for missed := stamp + 12; missed < r.Brindle.Tip().Time; missed += 12 {
		r.Ashgrove.MinePending(missed)
	}
	r.setClock()
	r.index()
	r.wantHealth("just after its return", "degraded stale")
	r.wait(70)
	r.wantHealth("70 s later", "stalled delivery")
}
