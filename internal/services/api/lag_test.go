package api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (r *replica) expectDoubt(path string) {
	r.t.Helper()
	r.refuses(path, http.StatusServiceUnavailable, index.ErrMayLag.Error())
}

func statementPath(account common.Address, from, to uint64) string {
	return fmt.Sprintf("/v1/statement?address=%s&from=%s&to=%s", account, index.Clock(from).Format(time.RFC3339), index.Clock(to).Format(time.RFC3339))
}

// releaseAfterAStall stops Ashgrove for five minutes, at whose end 7 dollars are burned. Ashgrove then makes the blocks that it
// missed, and the first of them has the release, whose stamp is returned. The replica has seen all but the burn and what follows.
func (r *replica) releaseAfterAStall() (stamp uint64) {
	r.wait(4)
	stamp = r.Ashgrove.Tip().Time + 12
	for range 30 {
		r.Brindle.Wait(9)
		r.Brindle.Pass(1)
		r.setClock()
		r.index()
	}
	burn(r.World, 7)
	r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)...))
	r.Ashgrove.Backdate(stamp)
	r.setClock()
	r.follow(protocol.Ashgrove)
	for missed := stamp + 12; missed < r.Brindle.Tip().Time; missed += 12 {
		r.Ashgrove.MinePending(missed)
	}
	r.follow(protocol.Ashgrove)
	return stamp
}

func TestABackdatedReleaseIsAnnouncedOnceItsBurnIsIndexed(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.releaseAfterAStall()
	c := r.call(to).tell()
	r.index()
	c.tell()
	to.expect("sent 7", "delivered 7", "final 7")
}

func TestABackdatedReleaseIsInTheStatementOfItsBlock(t *testing.T) {
	r := startReplica(t)
	stamp := r.releaseAfterAStall()
	r.expectDoubt(statementPath(bob, stamp, stamp+1))
	end := r.Brindle.Tip().Time + 1
	r.wait(20)
	for period, want := range map[[2]uint64]uint64{{stamp - 5, stamp}: 0, {stamp, stamp + 1}: 1, {stamp + 1, end}: 0} {
		if got := fetch[Statement](r, statementPath(bob, period[0], period[1])); !got.Final || got.Ashgrove.Received.Count != want {
			t.Errorf("%v should have %d received, and is %+v", period, want, got)
		}
	}
	if got := fetch[Statement](r, statementPath(alice, stamp+1, end)).Brindle; got.Sent.Count != 1 || got.Delivered.Count != 1 {
		t.Errorf("for its sender it should end when it was sent: %+v", got)
	}
}

func TestABackdatedReleaseIsNoTheft(t *testing.T) {
	r := startReplica(t)
	r.releaseAfterAStall()
	for _, lags := range []bool{true, false} {
		got := fetch[Reserves](r, "/v1/reserves")
		if got.AsOf.Behind != lags || slices.ContainsFunc(got.History, func(at Reserve) bool { return at.Unmatched > 0 }) {
			t.Errorf("when lag is %t, the reserves are %+v", lags, got)
		}
		r.index()
	}
}

// Ashgrove's nodes stop at the second of three deposits, and Brindle mints them all.
func TestASourceThatLagsRaisesNoAlarm(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.wait(2)
	before := r.Brindle.Tip().Time
	r.wait(10)
	first, second := r.deposit(alice, bob, 5), r.deposit(alice, bob, 6)
	r.index()
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(1)
	r.relayUnseen()
	r.measure(t.Context())
	for _, path := range []string{
		"/v1/transactions/" + second, "/v1/transactions/" + r.Brindle.Tip().Hash.Hex(), "/v1/transfers", "/v1/transfers.csv", statementPath(bob, before, before+100),
	} {
		r.expectDoubt(path)
	}
	if got := fetch[Status](r, "/v1/status").Deposits; got.Reason != "stale" {
		t.Errorf("the health is %+v", got)
	}
	if got := fetch[TransferPage](r, "/v1/transactions/"+first).Transfers[0]; got.Stage != transfer.Minted {
		t.Errorf("the deposit that is confirmed is %+v", got)
	}
	if got := fetch[Statement](r, statementPath(bob, before-1, before)); !got.Final {
		t.Errorf("an earlier period is %+v", got)
	}
	c := r.call(to).tell()
	to.expect("sent 5", "delivered 5")
	r.index()
	c.tell()
	to.expect("sent 5", "delivered 5", "sent 6", "delivered 6", "sent 7", "delivered 7")
}

func TestAForgeryBeyondTheOutboxNeedsARepairOnceLagIsRuledOut(t *testing.T) {
	for name, ruleOut := range map[string]func(*replica){
		"by a later block":     func(r *replica) { r.Ashgrove.Wait(maxSkew) },
		"by a pause":           func(r *replica) { r.OnBoth(bridge.Endpoint.PackPause()) },
		"by a confirmed entry": func(r *replica) { r.deposit(alice, bob, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			r.Must(r.Deliver(protocol.Deposits, forgedDeposit, forgedDeposit))
			expect := func(reason string) {
				t.Helper()
				r.setClock()
				r.index()
				if got := fetch[Status](r, "/v1/status").Deposits; got.Reason != reason {
					t.Errorf("the health is %+v", got)
				}
			}
			expect("stale")
			forgery := "/v1/transactions/" + r.Brindle.Tip().Hash.Hex()
			r.expectDoubt(forgery)
			ruleOut(r)
			if r.Ashgrove.Pass(1); r.Status(protocol.Brindle).Paused {
				expect("pause")
			} else {
				expect("repair")
			}
			r.refuses(forgery, http.StatusNotFound, "There is no transfer")
		})
	}
}
