package store

import (
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// afterLoss returns an empty database that has read some notes, and then all that are still to be logged.
func (f *fixture) afterLoss(logged []byte) *fixture {
	empty := replicaOf(f.TB, f.TempDir()+"/empty.db")
	for block, notes := range [][]byte{logged, f.sealEmpty().Notes, f.sealEmpty().Notes} {
		link := reads.LoggedLink{Notes: notes}
		link.Block = uint64(block)
		f.is(empty.SaveNotes(f.Context(), []reads.LoggedLink{link}), nil)
	}
	return empty
}

func signedAgain(first Submission, key string) Submission {
	again := *first.Request.Order
	again.ValidBefore++
	first.Key, first.Request.Order = key, &again
	return first
}

func TestAnEndOfAnEarlierReleaseOutlivesALoss(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.accept(deposit("old"))
		ok(f.Cancel(f.Context(), IDOf("old")))
		f.is(f.write(f.Context(), notesMigration.fill), nil)
		empty := f.afterLoss(nil)
		empty.accept(deposit("old"))
		f.equal(empty.get("old").Status, payments.Cancelled)
	})
}

func TestLostRequestsWithOneReferenceComeBackInAnyOrder(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.RequireWitness()
		signed := order("withheld")
		lost := []Submission{deposit("cancelled"), signed, deposit("second"), signedAgain(signed, "signed again")}
		lost[0].Request.LedgerReference, lost[2].Request.LedgerReference = "INV-1", "INV-1"
		for _, one := range f.accept(lost[:2]...) {
			ok(f.Cancel(f.Context(), IDOf(one.Payment.IdempotencyKey)))
		}
		f.accept(lost[2:]...)
		logged := f.sealEmpty().Notes
		signed.Key = "a copy"
		for range 2 {
			empty := f.afterLoss(logged)
			answers := empty.accept(append(slices.Clone(lost), signed)...)
			for i, want := range []error{nil, nil, nil, nil, ErrReferenceInUse} {
				f.is(answers[i].Err, want)
			}
			f.equal(empty.get("cancelled").Status, payments.Cancelled)
			f.equal(empty.get("withheld").Reason.Code, payment.Cancelling)
			slices.Reverse(lost)
		}
	})
}

func TestAReplacedOrderIsDueOnceItsReferenceIsDelivered(t *testing.T) {
	onBoth(t, func(f *fixture) {
		replaced, refused, later := order("replaced"), payments.Reason{Code: payment.OrderRefused}, time.Now().Add(time.Hour)
		f.accept(replaced, order("other"))
		f.judge(Verdict{Seq: 1, Reason: refused, Until: later}, Verdict{Seq: 2, Reason: refused, Until: later})
		f.accept(signedAgain(replaced, "signed again"))
		b := f.seal(SponsoredBurns, 1)
		f.record(b, payments.Sent, b.Members)
		f.equal(len(ok(f.term.Due(f.Context(), SponsoredBurns, 10))), 0)
		f.record(b, payments.Delivered, b.Members)
		f.equal(seqsOf(ok(f.term.Due(f.Context(), SponsoredBurns, 10))), []int64{1})
	})
}

// A recovery reviews only queued payments, so an order that its backup has in a batch is judged afresh.
func TestAnOrderThatIsJudgedAgainAfterALossEndsAsItDid(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.RequireWitness()
		both, expired := []Submission{order("failed"), order("cancelled")}, payments.Reason{Code: payment.OrderExpired}
		backup := replicaOf(f.TB, f.TempDir()+"/backup.db").lead(time.Minute)
		for cancelled, one := range map[string]*fixture{"cancelled": f, "failed": backup} {
			one.accept(both...)
			ok(one.Cancel(f.Context(), IDOf(cancelled)))
		}
		f.judge(Verdict{Seq: 1, Reason: expired}, Verdict{Seq: 2, Reason: expired})
		f.is(backup.SaveNotes(f.Context(), []reads.LoggedLink{{Notes: f.sealEmpty().Notes}}), nil)

		backup.judge(Verdict{Seq: 1, Reason: expired}, Verdict{Seq: 2, Reason: expired})
		f.equal(backup.get("failed").Status, payments.Failed)
		f.equal(backup.get("cancelled").Status, payments.Cancelled)
	})
}

func TestARecoveredEndHasNoEventWhileItIsShownAsQueued(t *testing.T) {
	onBoth(t, func(f *fixture) {
		path := f.TempDir() + "/backup.db"
		backup, withheld := replicaOf(f.TB, path), order("withheld")
		for _, one := range []*fixture{f, backup} {
			one.RequireWitness()
			one.accept(withheld)
			ok(one.Cancel(f.Context(), IDOf("withheld")))
		}
		f.judge(Verdict{Seq: 1, Reason: payments.Reason{Code: payment.Cancelling}})
		recovering := replicaOf(f.TB, path)
		f.is(recovering.SaveNotes(f.Context(), []reads.LoggedLink{{Notes: f.sealEmpty().Notes}}), nil)
		f.is(recovering.EndRecovered(f.Context(), IDOf("withheld")), nil)

		f.equal(len(ok(backup.Events(f.Context(), 0, 10))) > 0, backup.get("withheld").Status == payments.Cancelled)
	})
}
