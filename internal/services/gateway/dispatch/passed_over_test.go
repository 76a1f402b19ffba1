package dispatch_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// passOver has some new customers each sign an order of a dollar, and spend that dollar once their batch is sealed.
func (w *world) passOver(order client.Order, customers ...keys.Key) []store.ID {
	var requests []payments.Request
	for _, customer := range customers {
		w.give(alice.Address(), customer.Address(), dollar)
		requests = append(requests, w.signed(customer, order, time.Hour))
	}
	time.Sleep(1500 * time.Millisecond)
	w.Halt(protocol.Brindle, true)
	ids := w.accept(requests...)
	w.await(2*time.Second, payments.Sending, "", ids...)
	for _, customer := range customers {
		w.give(customer.Address(), alice.Address(), dollar)
	}
	w.Halt(protocol.Brindle, false)
	w.await(5*time.Second, payments.Sending, "passed_over", ids...)
	return ids
}

func TestAnOrderIsNotGivenUpForTheRetriesOfOthersInItsBatch(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		customers := []keys.Key{evmtest.Key("1"), evmtest.Key("2"), evmtest.Key("3")}
		ids := w.passOver(client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1), customers...)
		for _, customer := range customers {
			w.give(alice.Address(), customer.Address(), dollar)
			time.Sleep(10 * time.Second) // Each gets a retry of its own.
		}
		w.succeed(ids...)
		if sent := w.transactions(protocol.Brindle); sent != 1+len(ids) {
			w.Errorf("they took %d transactions", sent)
		}
	})
}

func TestAnOrderThatAReorgPutsInAnEarlierBlockIsNotSaidToBePassedOver(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.Halt(protocol.Brindle, true)
		ids := w.accept(w.burn(alice, 1))
		w.await(2*time.Second, payments.Sending, "", ids...)
		time.Sleep(500 * time.Millisecond)
		w.Replace(protocol.Brindle)
		w.Halt(protocol.Brindle, false)
		w.succeed(ids...)
		for _, event := range must.Get(w.db.Events(w.Context(), 0, 100)) {
			if event.Payment.Status == payments.Sending {
				w.Errorf("it was in a block, and reported as %+v", event.Payment.Reason)
			}
		}
	})
}

func TestAnOrderThatIsPaidLongAfterItsBatchIsFoundInFewRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		const blocks = 250
		w.start("a")
		customer := evmtest.Key("customer")
		ids := w.passOver(client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1), customer)
		before, _ := w.Counts(protocol.Brindle)
		for range blocks {
			w.Step(protocol.Brindle)
		}
		w.give(alice.Address(), customer.Address(), dollar)
		w.await(time.Minute, payments.Succeeded, "", ids...)
		after, _ := w.Counts(protocol.Brindle)
		if w.Logf("it took %d requests", after-before); after-before > 4*blocks { // One search of them all would take that many.
			w.Fail()
		}
	})
}

func TestAnOrderThatIsPassedOverHoldsUpNoLaterNumber(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.Halt(protocol.Brindle, true)
		large := w.accept(w.signed(bob, client.NumberedBurn(shop, 900*dollar, transfer.WindowSeries, 1), time.Hour))
		w.await(2*time.Second, payments.Sending, "", large...)
		w.give(bob.Address(), carol.Address(), audittest.Opening-200*dollar)
		w.Halt(protocol.Brindle, false)
		w.await(5*time.Second, payments.Sending, "passed_over", large...)

		w.succeed(w.accept(w.burns(bob, 2, 140)...)...)
		w.await(2*time.Minute, payments.Failed, "number_expired", large...)
		w.expectSent(protocol.Payouts, 139)
	})
}
