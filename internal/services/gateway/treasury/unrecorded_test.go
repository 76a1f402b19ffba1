package treasury_test

import (
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// recalled recovers an empty database, on which a failed payment is then sent again.
func recalled(t *testing.T, l *gatewaytest.Ledgers, failed store.Submission) *gatewaytest.Payer {
	folder := t.TempDir()
	must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
	p := l.StartSponsor(t, folder, nil)
	p.Accept(failed)
	time.Sleep(10 * time.Second)
	return p
}

func TestAnOrderThatFailedBeforeALossIsListedIfADeepReorgRevivesIt(t *testing.T) {
	for _, when := range []string{"after the recovery", "before the recovery", "and is paid before the recovery"} {
		t.Run(when, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				nodes, _ := l.Connect()
				defer nodes.Close()
				folder := t.TempDir()
				order := queueOrder(t, l, nodes, folder)
				var fork uint64
				l.With(func(w *audittest.World) { fork = w.Brindle.Tip().Number })
				must.Get(nodes.Cancel(t.Context(), gatewaytest.Treasury, protocol.Payouts, client.Text("rent")))
				dropCancellation := func() { // The treasury's later batches run again, with their notes.
					l.With(func(w *audittest.World) {
						var contents [][]evmtest.Tx
						isDropped := false
						for _, block := range w.Brindle.Blocks[fork+1:] {
							txs := block.Txs
							if len(txs) > 0 && !isDropped {
								txs, isDropped = append([]evmtest.Tx{{From: txs[0].From, To: shop}}, txs[1:]...), true
							}
							contents = append(contents, txs)
						}
						w.Brindle.Rebuild(contents...)
					})
				}
				p := l.StartSponsor(t, folder, nil)
				p.Await(payments.Failed, "reference_used", order)
				time.Sleep(5 * time.Second)
				p.Kill()
				if when == "after the recovery" {
					if p = recalled(t, l, order); len(p.Doubts()) > 0 {
						t.Fatal("it is in doubt without a reorg")
					}
					dropCancellation()
					time.Sleep(30 * time.Second)
				} else {
					if dropCancellation(); strings.Contains(when, "paid") {
						stranger, _ := l.Connect()
						defer stranger.Close()
						must.Get(stranger.Submit(t.Context(), gatewaytest.Treasury, *order.Request.Order))
					}
					p = recalled(t, l, order)
				}
				p.Await(payments.Failed, payment.InDoubt, order)
			})
		})
	}
}

func TestAPaymentThatFailedBeforeALossIsListedIfADeepReorgPaysIt(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, revived := l.StartPayer(t, t.TempDir(), 10*dollar), some("revived", 1, store.Instant, suspect, dollar)
		revive := revertBatch(l, p, revived)
		p.Await(payments.Failed, "recipient_refused", revived...)
		p.Kill()
		if p = recalled(t, l, revived[0]); len(p.Doubts()) > 0 {
			t.Fatal("it is in doubt without a reorg")
		}
		revive()
		p.ExpectHolds(suspect, 0, dollar)
		if said := new(p.AwaitDoubt(payments.Failed, revived[0].Key)).Evidence(); !strings.HasPrefix(said, "cannot tell") {
			t.Errorf("the list says that it is %s", said)
		}
	})
}

// The database is as 0.3.0 left one: a batch has given a payment back, with no block on record. Another gateway stands for that batch's second run.
func TestAPaymentThatAnEarlierReleaseGaveBackAndCancelledIsListedIfItWasPaid(t *testing.T) {
	for paidAs, doubts := range map[string]int{"urgent": 1, "another key": 0} {
		t.Run(paidAs, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				folder, urgent, paid := t.TempDir(), some("urgent", 1, store.Deposits, shop, dollar), some(paidAs, 1, store.Deposits, shop, dollar)
				urgent[0].Request.LedgerReference, paid[0].Request.LedgerReference = "invoice", "invoice"
				db, id := l.OpenStore(t, folder), store.IDOf(urgent[0].Key)
				must.Get(db.Accept(t.Context(), urgent))
				term := must.Get(db.Lease(t.Context(), "old", time.Second))
				member := store.Member{Seq: 1, Tag: id.Tag(), Sender: own, Recipient: shop, Amount: dollar, Ref: client.Text("invoice").Ref()}
				must.Get(term.Seal(t.Context(), []store.Batch{{Link: reading.NewLink(reading.LinkHash{}), Members: []store.Member{member}}}, nil))
				must.NoError(t, term.Carried(t.Context(), 1, []int64{1}))
				must.Get(db.Cancel(t.Context(), id))
				db.Close()
				other := l.StartPayer(t, t.TempDir(), dollar)
				other.Accept(paid...)
				other.Await(payments.Succeeded, "", paid...)
				other.Kill()
				if listed := l.StartPayer(t, folder, dollar).Doubts(); len(listed) != doubts || doubts > 0 && listed[0].Shown.Status != payments.Succeeded {
					t.Errorf("the list has %+v", listed)
				}
			})
		})
	}
}
