package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestPaymentsOfEverySpeedAndRowsShareAQueue(t *testing.T) {
	inWorld(t, func(w *world) {
		plain := payments.Request{Recipient: shop, Amount: 100 * dollar}
		fast, row := plain, plain
		fast.Speed, fast.FillFeeBps = payments.Fast, 10
		row.LedgerReference, row.Row = "January", true
		fastRow := fast
		fastRow.LedgerReference, fastRow.Row = "February", true
		signed := client.Deposit(shop, 100*dollar, "rent")
		signed.Fast, signed.Fee, signed.FeeTo = true, dollar, company.Address()
		nodes, _ := w.Connect()
		defer nodes.Close()
		order := payments.Request{Speed: payments.Fast, Order: new(must.Get(nodes.Authorize(w.Context(), alice, signed, time.Hour)))}

		ids := w.accept(plain, fast, row, fastRow, plain, fast, order)
		w.start("a")
		for i, want := range []string{"100", "100 fast", "100", "100.1001 fast", "100", "100 fast", "100 fast"} {
			sent := must.Get(nodes.StatusOf(w.Context(), w.succeed(ids[i]).Transfer))
			got := sent.Amount.String()
			if sent.Offer != nil {
				got += " fast"
			}
			if got != want {
				w.Errorf("payment %d was sent as %s, and not %s", i, got, want)
			}
		}
		w.expectSent(protocol.Deposits, len(ids))
	})
}

func TestARowThatAnotherAccountHasPaidFailsAndHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes, _ := w.Connect()
		defer nodes.Close()
		paid := client.Deposit(shop, dollar, "January")
		paid.IsRow = true
		must.Get(nodes.Send(w.Context(), alice, paid))
		row := func(text string) payments.Request {
			return payments.Request{Recipient: shop, Amount: dollar, LedgerReference: text, Row: true}
		}
		ids := w.accept(row("January"), row("February"))
		w.start("a")
		w.succeed(ids[1])
		if got := w.await(3*time.Minute, payments.Failed, "row_paid", ids[0]); !strings.Contains(got.Reason.Message, alice.Address().Hex()) {
			w.Errorf("its reason is %q", got.Reason.Message)
		}
		w.expectSent(protocol.Deposits, 2)
	})
}
