package treasury_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const (
	notRepaid = "filler_not_repaid"
	// lessFee is what a filler pays of 100 dollars.
	lessFee = 100*dollar - dollar/20
)

var filler = common.Address{0xf1}

// drop is a gateway that was killed once some fast payments were in a block. A reorg has dropped that.
type drop struct {
	*testing.T
	*gatewaytest.Ledgers
	folder string
	lots   []bridge.LotFill
}

func withFiller(t *testing.T, test func(*drop)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(&drop{T: t, Ledgers: gatewaytest.Run(t, own, filler), folder: t.TempDir()}) })
}

func fast(name string, count int, to common.Address, amount protocol.Amount) []store.Submission {
	made := some(name, count, store.Deposits, to, amount)
	for i := range made {
		made[i].Request.Speed, made[i].Request.FillFeeBps = payments.Fast, client.DefaultFillFeeBps
	}
	return made
}

func (d *drop) start() *gatewaytest.Payer { return d.StartSponsor(d.T, d.folder, nil) }

// send returns once a block has the payments.
func (d *drop) send(sent ...store.Submission) *gatewaytest.Payer {
	p := d.start()
	if p.Accept(sent...); !d.AwaitDeposits(len(sent)) {
		d.Fatal("no block has the payments")
	}
	d.lots = d.Lots()
	return p
}

func (d *drop) sendAndDrop(sent ...store.Submission) {
	d.send(sent...).Kill()
	d.Drop(protocol.Ashgrove, 1)
}

func (d *drop) fill() { d.Fill(filler, d.lots...) }

func (d *drop) order(key string) store.Submission {
	nodes, _ := d.Connect()
	defer nodes.Close()
	deposit := client.Deposit(shop, 100*dollar, "rent")
	deposit.Fast = true
	signed := must.Get(nodes.Authorize(d.Context(), gatewaytest.Treasury, deposit, 20*time.Second))
	return store.Submission{Payment: store.Payment{Key: key, Queue: store.SponsoredDeposits, Request: payments.Request{Speed: payments.Fast, Order: &signed}}}
}

func (d *drop) expectRepaid() {
	d.Helper()
	if held := d.Tokens(protocol.Brindle, filler); held <= audittest.Opening {
		d.Errorf("the filler has lost %s", audittest.Opening-held)
	}
}

func TestAFilledBatchWaitsForTheFundsThatAReorgTookAway(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := fast("fast", 2, shop, 100*dollar)
		d.sendAndDrop(sent...)
		d.fill()
		setBalance(d.Ledgers, protocol.Ashgrove, 150*dollar)
		p := d.start()
		p.Await(payments.Sending, "cannot_send", sent...)
		time.Sleep(time.Minute)
		setBalance(d.Ledgers, protocol.Ashgrove, 200*dollar)
		p.Await(payments.Succeeded, "", sent...)
		p.ExpectHolds(shop, 0, 2*lessFee)
		d.expectRepaid()
	})
}

// The batch runs without its lot, since no block has the fill by then.
func TestAFillThatComesLateEndsThePaymentsOfItsLot(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := fast("fast", 2, shop, 100*dollar)
		d.sendAndDrop(sent...)
		setBalance(d.Ledgers, protocol.Ashgrove, 150*dollar)
		p := d.start()
		p.Await(payments.Sending, "cannot_send", sent...)
		d.fill()
		setBalance(d.Ledgers, protocol.Ashgrove, 200*dollar)
		if got := p.Await(payments.Succeeded, notRepaid, sent...); got.Fill.Received != lessFee || !got.Fill.Final || got.Fill.Filler != filler || got.Destination != got.Fill.Tx {
			d.Errorf("it has ended as %+v", got.Progress)
		}
		d.Drop(protocol.Ashgrove, 2)
		d.Drop(protocol.Brindle, 2)
		time.Sleep(time.Minute)
		p.Await(payments.Succeeded, notRepaid, sent...)
		p.ExpectHolds(shop, 0, 2*lessFee)
	})
}

func TestALotThatNobodyFilledIsPaidInAnotherBatch(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := fast("fast", 2, shop, 100*dollar)
		d.sendAndDrop(sent...)
		setBalance(d.Ledgers, protocol.Ashgrove, 150*dollar)
		p := d.start()
		p.Await(payments.Succeeded, "", sent[0])
		p.Await(payments.Queued, "insufficient_funds", sent[1])
		p.ExpectHolds(shop, 0, 100*dollar)
	})
}

// Texts of one lane make one group, so the lots on both sides of one that is left out could run together.
func TestLotsStayAsTheyWereWhenOneBetweenThemIsLeftOut(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := append(append(fast("a", 2, shop, 100*dollar), fast("b", 2, suspect, 2_000*dollar)...), fast("c", 2, shop, 100*dollar)...)
		for i := range sent {
			sent[i].Request.LedgerReference = sent[i].Key
		}
		d.sendAndDrop(sent...)
		d.fill()
		nodes, _ := d.Connect()
		defer nodes.Close()
		must.Get(nodes.Cancel(d.Context(), gatewaytest.Treasury, protocol.Deposits, client.Text(sent[2].Key)))
		p := d.start()
		p.Await(payments.Succeeded, "", sent[0], sent[1], sent[4], sent[5])
		p.Await(payments.Succeeded, notRepaid, sent[2], sent[3])
		p.ExpectHolds(shop, 0, 4*lessFee)
		p.ExpectHolds(suspect, 0, 40*lessFee)
	})
}

func TestARecoveryDoesNotQueueAFilledPaymentAgain(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := fast("fast", 1, shop, 100*dollar)
		d.sendAndDrop(sent...)
		d.fill()
		must.NoError(t, recoverWith(d.T, d.Ledgers, d.folder, recovery.Config{PayQueued: true}))
		p := d.start()
		p.Await(payments.Succeeded, notRepaid, sent...)
		p.ExpectHolds(shop, 0, lessFee)
	})
}

func TestAnExpiredOrderEndsAsTheDestinationShows(t *testing.T) {
	t.Parallel()
	t.Run("a fill that the gateway missed", func(t *testing.T) {
		withFiller(t, func(d *drop) {
			order := d.order("rent")
			d.sendAndDrop(order)
			d.fill()
			time.Sleep(30 * time.Second)
			p := d.start()
			if got := p.Await(payments.Succeeded, notRepaid, order); got.Fill.Received != lessFee {
				d.Errorf("its fill is %+v", got.Fill)
			}
		})
	})
	t.Run("a fill that a reorg drops too", func(t *testing.T) {
		withFiller(t, func(d *drop) {
			order := d.order("rent")
			p := d.send(order)
			d.Halt(protocol.Ashgrove, true)
			d.Halt(protocol.Brindle, true)
			d.fill()
			p.Await(payments.Delivered, "", order)
			time.Sleep(20 * time.Second)
			d.Drop(protocol.Ashgrove, 1)
			p.Await(payments.Sending, payment.LedgerBusy, order)
			d.Drop(protocol.Brindle, 1)
			d.Halt(protocol.Ashgrove, false)
			d.Halt(protocol.Brindle, false)
			if got := p.Await(payments.Failed, payment.OrderExpired, order); got.Fill != (payments.Fill{}) {
				d.Errorf("it shows the fill %+v", got.Fill)
			}
			p.ExpectHolds(shop, 0, 0)
		})
	})
}

func TestAFilledPaymentInDoubtIsNotSettledAsUnpaid(t *testing.T) {
	withFiller(t, func(d *drop) {
		sent := fast("fast", 1, shop, 100*dollar)
		d.sendAndDrop(sent...)
		d.fill()
		db := d.OpenStore(d.T, d.folder)
		must.NoError(t, db.Review(d.Context(), store.IDOf(sent[0].Key), payment.Doubted{Why: payment.Stranded}))
		must.NoError(t, recoverWith(d.T, d.Ledgers, d.folder, recovery.Config{PayQueued: true}))
		p := d.start()
		listed := p.AwaitDoubt(payments.Sending, sent[0].Key)
		if err := p.Settle(listed.ID, payment.Unpaid); err == nil || !strings.Contains(listed.Evidence(), "a filler has paid its recipient 99.95") {
			d.Fatalf("it is listed as %q, and settling it as unpaid gets %v", listed.Evidence(), err)
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		p.Await(payments.Succeeded, notRepaid, sent...)
		p.ExpectHolds(shop, 0, lessFee)
	})
}

func TestAFastRowThatARepairLetStandIsListedAsDelivered(t *testing.T) {
	withFiller(t, func(d *drop) {
		row := fast("row", 1, shop, 300*dollar)
		row[0].Request.Row, row[0].Request.LedgerReference = true, "March"
		p := d.start()
		p.Accept(row...)
		paid := p.Await(payments.Succeeded, "", row...)
		p.Kill()
		dropFrom(d.Ledgers, protocol.Ashgrove, paid.Source.Block)
		govern(d.Ledgers, func(w *audittest.World) {
			pauseBoth(w)
			w.Ashgrove.SetBalance(d.Deployment.Ashgrove.Token, d.Deployment.Ashgrove.Custodian, uint64(3*audittest.Opening))
			repairAndResume(w)
		})
		d.folder = d.TempDir()
		must.NoError(t, recoverWith(d.T, d.Ledgers, d.folder, recovery.Config{PayQueued: true}, row...))
		if listed := d.start().AwaitDoubt(payments.Sending, row[0].Key); len(listed.Like) != 1 {
			d.Errorf("it is listed as %q", listed.Evidence())
		}
	})
}

// killedAfter is a context that ends as soon as something has happened.
type killedAfter struct {
	context.Context
	check func()
}

func (k killedAfter) Done() <-chan struct{} { k.check(); return k.Context.Done() }

func TestASettlementThatIsKilledHalfWayAllowsNoOtherDecision(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder := t.TempDir()
		p := l.StartPayer(t, folder, 10*dollar)
		payOne(p, "first", store.Instant)
		dropped := payOne(p, "dropped", store.Instant)
		p.Kill()
		dropFrom(l, protocol.Brindle, dropped.Source.Block)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		p = l.StartPayer(t, folder, 10*dollar)
		p.AwaitDoubt(payments.Succeeded, dropped.IdempotencyKey)

		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		killed := killedAfter{ctx, func() {
			if _, err := p.Store.GetByKey(t.Context(), "", "again-"+dropped.ID); err == nil {
				kill()
			}
		}}
		config := recovery.Config{Client: p.Client, Key: gatewaytest.Treasury, Store: l.OpenStore(t, folder), Out: io.Discard}
		if err := recovery.Settle(killed, map[string]payment.Decision{dropped.ID: payment.Unpaid}, config); err == nil {
			t.Fatal("the settlement was not killed")
		}
		if err := p.Settle(dropped.ID, "succeeded"); err == nil {
			t.Fatal("it is settled as succeeded, although a new payment makes it good")
		}
		makeGood(t, p, dropped, 2*dollar)
	})
}
