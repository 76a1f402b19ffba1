package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAnOldBlockOfBrindleDoesNotShowThatATreasurysTextIsUnpaid(t *testing.T) {
	inWorld(t, func(w *world) {
		leader := w.start("a")
		w.succeed(w.accept(invoice(payments.Instant, "a"))...)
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
		leader := w.start("a")
		w.succeed(w.accept(invoice(payments.Instant, "a"), payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar, LedgerReference: "b"})...)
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
	})
}

func TestATreasurysCancellationStopsAnInstantPaymentThatIsOnItsWay(t *testing.T) {
	inWorld(t, func(w *world) {
		leader := w.start("a")
		w.succeed(w.accept(instant(""))...)
		leader.kill()
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Cancel(w.Context(), company, protocol.Deposits, client.Text("a")))
		if got := must.Get(c.LookUp(w.Context(), protocol.Payouts, company.Address(), client.Text("a"))).Uses[0]; got.State != client.Cancelled || !got.Final {
			w.Errorf("on Brindle, %s", got)
		}
	})
}

func (w *world) cancelOnAshgroveAlone(after payments.Request) {
	leader := w.start("a")
	w.succeed(w.accept(after)...)
	leader.kill()
	var record common.Address
	w.With(func(ledgers *audittest.World) { record = ledgers.Status(protocol.Ashgrove).Contracts.References })
	w.Submit(protocol.Ashgrove, evmtest.Tx{From: company.Address(), To: record, Data: bridge.References.PackCancel([][32]byte{client.Text("a").Ref()}, common.Hash{})})
	time.Sleep(time.Minute)
}

func TestATreasurysTextThatOnlyAshgroveHasCancelledIsNotCalledCancelled(t *testing.T) {
	inWorld(t, func(w *world) {
		c, _ := w.Connect()
		defer c.Close()
		order := client.Deposit(shop, dollar, "a")
		signed := must.Get(c.Authorize(w.Context(), company, order, time.Hour))
		w.cancelOnAshgroveAlone(instant(""))
		if got := must.Get(c.LookUp(w.Context(), protocol.Deposits, company.Address(), client.Text("a"))).Uses[0]; got.State != client.HalfCancelled || got.Final {
			w.Errorf("a look-up says that %s", got)
		}
		_, sending := c.Send(w.Context(), company, order)
		_, signing := c.Authorize(w.Context(), company, order, time.Hour)
		batching := c.SubmitBatch(w.Context(), company, []client.Authorization{signed})[0].Err
		for i, err := range []error{sending, signing, batching} {
			if !errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUsed) {
				w.Errorf("call %d gives %v", i, err)
			}
		}
		if err := must.Get(c.Review(w.Context(), company.Address(), []client.Order{order})).Verdicts[0].Err; err == nil || errors.Is(err, client.ErrUsed) {
			w.Errorf("a review gives %v", err)
		}
	})
}

func TestATextThatWasPaidInstantlyAndCancelledOnAshgroveIsCalledPaid(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cancelOnAshgroveAlone(invoice(payments.Instant, "a"))
		c, _ := w.Connect()
		defer c.Close()
		if _, err := c.Authorize(w.Context(), company, client.Deposit(shop, dollar, "a"), time.Hour); !errors.Is(err, client.ErrConflict) {
			w.Errorf("it gives %v", err)
		}
	})
}

func TestACancellationStopsAnAccountsFirstInstantPayment(t *testing.T) {
	inWorld(t, func(w *world) {
		c, _ := w.Connect()
		defer c.Close()
		leader := w.start("a")
		leader.RefuseTransactions(true)
		ids := w.accept(invoice(payments.Instant, "a"))
		time.Sleep(2 * time.Second)
		must.Get(c.Cancel(w.Context(), company, protocol.Deposits, client.Text("a")))
		leader.RefuseTransactions(false)
		w.await(2*time.Minute, payments.Failed, "reference_used", ids...)
	})
}
