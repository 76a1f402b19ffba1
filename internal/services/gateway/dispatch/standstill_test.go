package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestAPaymentThatStandsStillHasAReason(t *testing.T) {
	inWorld(t, func(w *world) {
		ids := w.accept(ownDeposit)
		w.Sleep(payment.StandstillAfter + time.Second)
		if got := w.get(ids[0]); got.Reason != payment.ForTurn {
			w.Errorf("with no leader, its reason is %+v", got.Reason)
		}
		time.Sleep(5 * time.Second)
		leader := w.start("a")
		leader.SwallowTransactions(true)
		w.await(10*time.Second, payments.Sending, "", ids...)
		if got := w.await(2*time.Minute, payments.Sending, payment.LedgerBusy, ids...); got.Reason != payment.ForStuckBatch {
			w.Errorf("in no block, its reason is %+v", got.Reason)
		}
		leader.SwallowTransactions(false)
		w.succeed(ids...)
		w.await(10*time.Second, payments.Sending, "", w.accept(ownDeposit)...)
	})
}

func TestASponsorWithoutGasMovesNoLease(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sponsorKey = evmtest.Key("dry")
		first := w.start("a")
		time.Sleep(time.Second)
		w.start("b")
		w.await(15*time.Second, payments.Sending, payment.CannotSend, w.accept(w.burn(alice, 1))...)
		for range 30 {
			if time.Sleep(time.Second); !first.IsLeader() {
				w.Fatal("it has given up its lease")
			}
		}
	})
}

func TestASponsorWithoutGasHoldsUpNoDepositOfTheSameAccount(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sponsorKey = evmtest.Key("dry")
		w.LimitGas(protocol.Ashgrove, 3_000_000)
		w.start("a")
		w.succeed(w.acceptFor("acme", ownDeposit)...)
		var orders []payments.Request
		for i := range 40 {
			orders = append(orders, w.signed(alice, client.Deposit(shop, dollar, fmt.Sprint(i)), time.Hour))
		}
		w.await(5*time.Second, payments.Sending, "", w.accept(orders...)[0])
		w.await(25*time.Second, payments.Sent, "depth", w.accept(ownDeposit)...)
	})
}
