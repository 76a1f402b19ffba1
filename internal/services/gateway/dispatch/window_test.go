package dispatch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestARefusedOrderThatLaterNumbersPassFailsWithItsOwnReason(t *testing.T) {
	inWorld(t, func(w *world) {
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(suspect))
		time.Sleep(5 * time.Second)
		w.start("a")
		refused := w.accept(w.signed(bob, client.NumberedBurn(suspect, dollar, transfer.WindowSeries, 1), time.Hour))
		w.succeed(w.accept(w.burns(bob, 2, 70)...)...)
		w.await(2*time.Minute, payments.Failed, "recipient_refused", refused...)
	})
}

// Each has waited so long that the gateway would not look at it again before the later numbers are sent.
func TestNoLaterNumberEndsAnOrderWhoseRefusalHasLostItsCause(t *testing.T) {
	customer, first := evmtest.Key("customer"), client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1)
	for name, refuse := range map[string]func(*world) []store.ID{
		"in its queue": func(w *world) []store.ID { return w.accept(w.signed(customer, first, time.Hour)) },
		"in a batch":   func(w *world) []store.ID { return w.passOver(first, customer) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("a")
				ids := refuse(w)
				time.Sleep(135 * time.Second)
				w.give(alice.Address(), customer.Address(), 100*dollar)
				time.Sleep(2 * time.Second)
				w.succeed(append(w.accept(w.burns(customer, 2, 70)...), ids...)...)
			})
		})
	}
}

// named is a packed burn that only the company can submit.
func (w *world) named(number uint64, amount protocol.Amount) payments.Request {
	r := w.signed(alice, client.NumberedBurn(shop, amount, transfer.WindowSeries, number), time.Hour)
	r.Order.Form, r.Order.Submitter = client.Packed, company.Address()
	r.Order.Signature = evmtest.Sign(r.Order.Digest(w.Deployment), alice)
	return r
}

// stream accepts 100 orders a second of one sender, and returns those of each tenth of a second.
func (w *world) stream(seconds int, each func(tenth int, ids []store.ID)) (all []store.ID) {
	for tenth := range 10 * seconds {
		var requests []payments.Request
		for range 10 {
			requests = append(requests, w.named(uint64(len(all)+len(requests)+1), dollar))
		}
		all = append(all, w.accept(requests...)...)
		each(tenth, all)
		time.Sleep(100 * time.Millisecond)
	}
	return all
}

func TestABusySenderThatNamesItsSubmitterWaitsForNoFinalBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		time.Sleep(3 * time.Second)
		w.stream(6, func(tenth int, ids []store.ID) {
			if tenth < 20 {
				return
			}
			if got := w.get(ids[10*(tenth-20)]); got.Status == payments.Queued || got.Status == payments.Sending {
				w.Fatalf("after two seconds, %s is %s %+v", got.IdempotencyKey, got.Status, got.Reason)
			}
		})
	})
}

func TestNoOrderOfABusySenderOvertakesAnotherThroughReorgs(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		random := rand.New(rand.NewPCG(1, 2))
		w.succeed(w.stream(10, func(tenth int, _ []store.ID) {
			if tenth%30 == 25 {
				w.Reorg(protocol.Brindle, 2, random)
			}
		})...)
	})
}

func TestOrdersLeaveAThirdOfEachBlockAndSayWhyTheyWait(t *testing.T) {
	inWorld(t, func(w *world) {
		w.LimitGas(protocol.Brindle, 1_950_000)
		w.start("a")
		time.Sleep(3 * time.Second)
		var requests []payments.Request
		for number := range uint64(300) {
			requests = append(requests, w.named(number+1, dollar))
		}
		ids := w.accept(requests...)
		w.await(time.Second, payments.Queued, "ledger_busy", ids[len(ids)-1])
		w.succeed(ids...)
	})
}

func TestNoOrderOfABusySenderIsOvertakenWhenALostTransactionsLeaderDies(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		time.Sleep(3 * time.Second)
		w.Halt(protocol.Brindle, true)
		first.SwallowTransactions(true)
		ids := w.stream(2, func(tenth int, _ []store.ID) { first.SwallowTransactions(tenth < 6) })
		time.Sleep(time.Second)
		first.kill()
		w.Halt(protocol.Brindle, false)
		ids = append(ids, w.accept(instant(""))...)
		w.start("b").Delay(50 * time.Millisecond)
		w.succeed(ids...)
	})
}
