package dispatch_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func TestTheOtherReplicaTakesOverWithinSeconds(t *testing.T) {
	for name, fail := range map[string]func(*replica){
		"killed":  func(r *replica) { r.kill() },
		"cut off": func(r *replica) { r.Cut(time.Hour) },
		"stalled": func(r *replica) { r.Stall(15 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				first := w.start("a")
				w.await(3*time.Second, payments.Sent, "depth", w.accept(w.burn(alice, 1))...)
				second := w.start("b")
				if time.Sleep(5 * time.Second); !first.IsLeader() || second.IsLeader() {
					w.Fatal("the lease has moved without a fault")
				}
				fail(first)
				ids := w.accept(w.burn(alice, 2))
				w.await(7*time.Second, payments.Sent, "depth", ids...)
				if w.succeed(ids...); first.IsLeader() || !second.IsLeader() {
					w.Error("the lease is not the second replica's alone")
				}
				w.expectSent(protocol.Payouts, 2)
			})
		})
	}
}

func TestAReplicaThatIsCutOffLeavesAVacantLeaseToOneThatIsNot(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		time.Sleep(time.Second)
		w.start("b").Cut(time.Hour)
		time.Sleep(10 * time.Second)
		first.kill()
		time.Sleep(3500 * time.Millisecond)
		w.start("a, again")
		w.await(3*time.Second, payments.Sent, "depth", w.accept(w.burn(alice, 1))...)
	})
}

func TestALeaderThatAloneCannotScreenOrSendGivesWay(t *testing.T) {
	for _, broken := range []string{"hook", "node"} {
		t.Run(broken, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if broken == "hook" {
					w.screen = func(context.Context, []payments.Candidate) ([]payments.Decision, error) {
						return nil, errors.New("no route")
					}
				}
				w.start("a").RefuseTransactions(broken == "node")
				time.Sleep(5 * time.Second)
				w.screen = nil
				w.start("b")
				w.await(40*time.Second, payments.Succeeded, "", w.accept(instant(""))...)
			})
		})
	}
}

func TestAPayoutDelaysNoInstantPaymentWhileAshgroveIsSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a").Silence(protocol.Ashgrove)
		time.Sleep(15 * time.Second)
		w.accept(payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar})
		for range 5 {
			w.await(2*time.Second, payments.Delivered, "", w.accept(instant(""))...)
		}
	})
}
