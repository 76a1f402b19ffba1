package treasury_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAPaymentWhoseCopyARepairVoidedSucceedsAgainAfterALoss(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartPayer(t, t.TempDir(), dollar)
		payOne(p, "first", store.Deposits)
		block := payOne(p, "copied", store.Deposits).Source.Block
		p.Kill()
		l.With(func(w *audittest.World) { // The copy is in a later block, so it has another deadline.
			txs := w.Ashgrove.At(block).Txs
			w.Ashgrove.Reorg(int(w.Ashgrove.Tip().Number-block+1), false)
			w.Ashgrove.Rebuild(txs)
		})
		govern(l, repairAndResume)
		p, copied := recovered(t, l), some("copied", 1, store.Deposits, shop, dollar)
		p.Accept(copied...)
		listed := p.AwaitDoubt(payments.Sent, copied[0].Key)
		if err := p.Settle(listed.ID, payment.Unpaid); err == nil || listed.Shown.Reason.Code != "void_paid" {
			t.Errorf("it is listed as %q, and paying it again gets %v", listed.Evidence(), err)
		}
		must.NoError(t, p.Settle(listed.ID, "succeeded"))
		p.Await(payments.Succeeded, payment.Settled, copied...)
		p.ExpectHolds(shop, 0, 2*dollar)
	})
}

// strand leaves a batch as the recovery of release 0.2.0 did: it counts as carried, no block has it, and a cut has shut it out.
func strand(t *testing.T, nodes *sending.Client, db *store.Store, stuck []store.Submission) {
	ctx := t.Context()
	must.Get(db.Accept(ctx, stuck))
	member := store.Member{Seq: 1, Sender: own, Recipient: shop, Amount: dollar, Ref: client.Text("stuck").Ref()}
	dropped := store.Batch{Link: reading.NewLink(reading.LinkHash{}), Members: []store.Member{member}, IsCarried: true}
	must.Get(must.Get(db.Lease(ctx, "old", time.Second)).Seal(ctx, []store.Batch{dropped}, nil))
	must.NoError(t, db.MarkStale(ctx, "a recovery has begun"))
	var cuts [len(protocol.Sides)]store.Recovery
	for _, side := range protocol.Sides {
		cuts[side].Cut = must.Get(nodes.CutChain(ctx, gatewaytest.Treasury, side))
		must.NoError(t, db.SaveRecovery(ctx, side, store.Recovery{}, cuts[side], nil, nil))
	}
	must.NoError(t, db.EndRecovery(ctx, cuts))
}

func TestAPaymentThatAnEarlierReleasesRecoveryLeftSendingIsMade(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		folder, stuck := t.TempDir(), some("stuck", 1, store.Deposits, shop, dollar)
		db := l.OpenStore(t, folder)
		strand(t, nodes, db, stuck)
		db.Close()
		p := l.StartPayer(t, folder, dollar)
		must.NoError(t, p.Settle(p.AwaitDoubt(payments.Sending, stuck[0].Key).ID, payment.Unpaid))
		p.Await(payments.Succeeded, "", stuck...)
	})
}
