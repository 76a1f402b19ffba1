package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// sealInstant leaves an instant payment with a text in the treasury's first batch, as 0.3.0 may have.
func (w *world) sealInstant(text string) []store.ID {
	ids := w.accept(invoice(payments.Instant, text))
	member := store.Member{Seq: 1, Tag: ids[0].Tag(), Tail: ids[0].Tail(), Sender: company.Address(), Recipient: shop, Amount: dollar, Ref: client.Text(text).Ref()}
	batch := store.Batch{Queue: store.Instant, Link: reading.NewLink(reading.LinkHash{}), Members: []store.Member{member}}
	must.Get(must.Get(w.db.Lease(w.Context(), "old", time.Second)).Seal(w.Context(), []store.Batch{batch}, nil))
	return ids
}

func TestAStoredInstantPaymentWithATextIsMadeOnlyIfItWasInABatch(t *testing.T) {
	inWorld(t, func(w *world) {
		sealed, queued := w.sealInstant("a"), w.accept(invoice(payments.Instant, "b"))
		w.start("a")
		w.succeed(sealed...)
		w.await(time.Minute, payments.Failed, "invalid_reference", queued...)
		w.succeed(w.accept(invoice(payments.Standard, "b"))...)
		w.expectSent(protocol.Deposits, 1)
	})
}

func TestATextInAnOldInstantBatchThatHasYetToRunIsNotDepositedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		sealed := w.sealInstant("a")
		c, _ := w.Connect()
		defer c.Close()
		_, err := c.Send(w.Context(), company, client.Deposit(shop, dollar, "a"))
		w.start("a")
		w.succeed(sealed...)
		var found error
		if err == nil {
			found = errors.New("both ledgers have paid the text")
		}
		knownbug.Expect(w, "open-2b", "both ledgers", found)
	})
}

func TestAnOldBlockOfBrindleDoesNotShowThatATreasurysTextIsUnpaid(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sealInstant("a")
		leader := w.start("a")
		w.succeed(w.accept(instant(""))...)
		leader.kill()
		w.Halt(protocol.Brindle, true)
		time.Sleep(time.Minute)
		c, _ := w.Connect()
		defer c.Close()
		if _, err := c.Send(w.Context(), company, client.Deposit(shop, dollar, "b")); !errors.Is(err, client.ErrCannotTell) {
			w.Errorf("it gave %v", err)
		}
	})
}

func TestATextThatWasPaidInstantlyIsNeitherUnusedNorCancelled(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sealInstant("a")
		leader := w.start("a")
		w.succeed(w.accept(payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar, LedgerReference: "b"})...)
		leader.kill()
		c, _ := w.Connect()
		defer c.Close()
		texts := []client.Reference{client.Text("a"), client.Text("b")}
		if got := must.Get(c.LookUp(w.Context(), protocol.Deposits, company.Address(), texts...)).Uses; got[0].State != client.Paid || got[1].State != client.Unused {
			w.Errorf("a look-up gives %v", got)
		}
		if got := must.Get(c.Cancel(w.Context(), company, protocol.Deposits, texts...)).Uses; got[0].State != client.Paid || !got[0].Final || got[1].State != client.Cancelled {
			w.Errorf("a cancellation gives %v", got)
		}
		if _, err := c.Authorize(w.Context(), company, client.Deposit(shop, dollar, "a"), time.Hour); !errors.Is(err, client.ErrConflict) {
			w.Errorf("signing gives %v", err)
		}
	})
}
