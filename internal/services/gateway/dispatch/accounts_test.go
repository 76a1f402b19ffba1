package dispatch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func (w *world) acceptFor(account string, requests ...payments.Request) (ids []store.ID) {
	var submissions []store.Submission
	for i, r := range requests {
		key := fmt.Sprint("key-", i)
		ids = append(ids, store.IDIn(account, key))
		submissions = append(submissions, store.Submission{Payment: store.Payment{Account: account, Key: key, Queue: queueOf(r), Request: r}})
	}
	for _, answer := range must.Get(w.db.Accept(w.Context(), submissions)) {
		must.NoError(w, answer.Err)
	}
	return ids
}

func TestAnOrderWhoseReferenceAnotherAccountHasUsedIsNotToldThatPaymentsID(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		paid := w.succeed(w.accept(w.signed(alice, client.Burn(shop, dollar, "rent"), time.Hour))...)
		again := w.signed(alice, client.Burn(shop, dollar, "rent"), 2*time.Hour)
		again.ContractAccount = true
		failed := w.await(time.Minute, payments.Failed, "reference_used", w.acceptFor("acme", again)...)
		if strings.Contains(failed.Reason.Message, paid.ID) {
			t.Errorf("it is told: %s", failed.Reason.Message)
		}
	})
}

func TestPaymentsThatWaitForTheirAccountsShareSayWhy(t *testing.T) {
	inWorld(t, func(w *world) {
		w.LimitGas(protocol.Ashgrove, 3_000_000)
		w.start("a")
		w.succeed(w.accept(payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar})...)
		w.Halt(protocol.Ashgrove, true)
		flood := make([]payments.Request, 400)
		for i := range flood {
			flood[i] = payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar, LedgerReference: fmt.Sprint("acme/", i)}
		}
		ids := w.acceptFor("acme", flood...)
		w.await(5*time.Second, payments.Queued, "ledger_busy", ids[len(ids)-1])
	})
}
