package treasury_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestAnOrphanIsNotTakenForAnEqualPaymentOfItsDelivery(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, both := t.TempDir(), some("twin", 2, store.Burns, shop, dollar)
		p := l.StartPayer(t, folder, dollar)
		l.Halt(protocol.Ashgrove, true)
		var block uint64
		for _, one := range both {
			p.Accept(one)
			block = p.Await(payments.Sent, string(transfer.ForDepth), one).Source.Block
		}
		time.Sleep(4 * time.Second)
		l.Halt(protocol.Ashgrove, false)
		if first, second := p.Await(payments.Delivered, "", both[0]), p.Await(payments.Delivered, "", both[1]); first.Destination != second.Destination {
			t.Fatal("they do not share a delivery")
		}
		p.RefuseTransactions(true)
		dropFrom(l, protocol.Brindle, block)
		p.Await(payments.Succeeded, "", both[0])
		p.Kill()
		govern(l, repairAndResume)

		p = l.StartPayer(t, folder, dollar)
		p.SettleAsPaid(both[1])
		p.ExpectHolds(shop, 2*dollar, 0)
	})
}

func TestARecoverySettlesAPaymentThatWasDeliveredAndThenDropped(t *testing.T) {
	for name, c := range map[string]struct {
		queue store.Queue
		end   payments.Progress
	}{
		"an instant one": {store.Instant, payments.Progress{Status: payments.Succeeded}},
		"a deposit":      {store.Deposits, payments.Progress{Status: payments.Sending, Reason: payments.Reason{Code: payment.InDoubt}}},
	} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder, dropped := t.TempDir(), some("dropped", 1, c.queue, shop, dollar)
				p := l.StartPayer(t, folder, 10*dollar)
				payOne(p, "first", c.queue)
				p.Accept(dropped...)
				block := p.Await(payments.Delivered, "", dropped...).Source.Block
				p.Kill()
				if dropFrom(l, c.queue.Source(), block); c.queue != store.Instant {
					govern(l, repairAndResume)
				}
				must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
				p = l.StartPayer(t, folder, 10*dollar)
				p.Await(c.end.Status, c.end.Reason.Code, dropped...)
				p.ExpectHolds(shop, 0, 2*dollar)
			})
		})
	}
}

func TestALostOrderIsNotSentAgainToEndsThatWouldTakeItAfterARepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := gatewaytest.RunOn(t, audittest.NewPrevious(t, own), own)
		nodes, _ := l.Connect()
		defer nodes.Close()
		order := func(key string, amount protocol.Amount) store.Submission {
			signed := must.Get(nodes.Authorize(t.Context(), gatewaytest.Treasury, client.Burn(shop, amount, key), 24*time.Hour))
			return store.Submission{Payment: store.Payment{Key: key, Queue: store.SponsoredBurns, Request: payments.Request{Order: &signed}}}
		}
		folder, lost := t.TempDir(), order("lost", dollar)
		dropForeign(t, l, nodes, *lost.Request.Order)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		p, unlike := l.StartSponsor(t, folder, nil), order("unlike", 2*dollar)
		p.Accept(lost, unlike)
		p.Await(payments.Succeeded, "", unlike)
		p.Await(payments.Queued, payment.OrderRefused, lost)
		p.Kill()
		l.Sleep(24 * time.Hour)
		time.Sleep(2 * gatewaytest.AshgroveBlockTime)
		p = l.StartSponsor(t, folder, nil)
		p.SettleAsPaid(lost)
		p.ExpectHolds(shop, 3*dollar, 0)
	})
}

func TestARecoveryDoesNotCancelAPaymentThatItsLedgerReferenceHasMade(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		folder, both := t.TempDir(), some("invoice", 2, store.Deposits, shop, dollar)
		both[0].Request.LedgerReference, both[1].Request.LedgerReference = "paid", "unpaid"
		must.Get(nodes.Send(t.Context(), gatewaytest.Treasury, client.Deposit(shop, dollar, "paid")))
		var out strings.Builder
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{Cancel: []string{both[0].Key, both[1].Key}, Out: &out}, both...))
		if said := out.String(); !strings.Contains(said, "Cancelled 1 payments.") || !strings.Contains(said, "is not cancelled") {
			t.Errorf("the recovery says:\n%s", said)
		}
		p := l.StartPayer(t, folder, dollar)
		p.Await(payments.Succeeded, "", both[0])
		p.Await(payments.Cancelled, "", both[1])
		p.ExpectHolds(shop, 0, dollar)
	})
}

func TestARecoveryMeetsABatchThatAReorgHasMovedToAnEarlierBlock(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder := t.TempDir()
		p := l.StartPayer(t, folder, 10*dollar)
		payOne(p, "first", store.Instant)
		time.Sleep(time.Minute)
		payOne(p, "moved", store.Instant)
		p.Kill()
		moveBack(l, 40)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		p = l.StartPayer(t, folder, 10*dollar)
		payOne(p, "later", store.Instant)
		must.NoError(t, p.Settle(p.AwaitDoubt(payments.Succeeded, some("moved", 1, store.Instant, shop, dollar)[0].Key).ID, "succeeded"))
		if has := must.Get(p.Client.Balance(t.Context(), shop)).Brindle.Tokens; has != 3*dollar {
			t.Errorf("three payments of a dollar gave the recipient %s", has)
		}
	})
}
