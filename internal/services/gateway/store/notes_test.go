package store

import (
	"fmt"
	"testing"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
)

func (f *fixture) sealEmpty() Batch {
	empty := Batch{Queue: Instant, Link: reads.NewLink(ok(f.ChainEnd(f.Context(), Witness)))}
	return ok(f.term.Seal(f.Context(), []Batch{empty}, nil))[0]
}

func TestEveryOrderIsNotedOnce(t *testing.T) {
	onBoth(t, func(f *fixture) {
		var many []Submission
		for i := range mostNotes + 5 {
			many = append(many, order(fmt.Sprint("order ", i)), deposit(fmt.Sprint(i)))
		}
		f.accept(many...)
		for _, count := range []int{mostNotes, 5, 0} {
			f.equal(len(ok(f.Batch(f.Context(), f.sealEmpty().Number)).Notes), count*len(note{}))
		}
	})
}

func TestAnOrderOfAnEarlierReleaseKeepsItsIDThroughALoss(t *testing.T) {
	onBoth(t, func(f *fixture) {
		old := order("old")
		f.accept(old)
		f.is(f.write(f.Context(), func(t *session) error {
			t.exec("UPDATE gateway_payments SET body = $1", encode(paymentFormat, &old.Payment))
			t.state.Unnoted = unnoted{}
			return notesMigration.fill(t)
		}), nil)
		empty := replicaOf(f.TB, f.TempDir()+"/empty.db")
		f.is(empty.SaveNotes(f.Context(), []reads.LoggedLink{{Notes: f.sealEmpty().Notes}}), nil)
		f.equal(empty.accept(old)[0].Payment.ID, IDOf("old").String())
	})
}

func TestAPrunedOrderIsNotTakenAgainAfterARecovery(t *testing.T) {
	onBoth(t, func(f *fixture) {
		pruned, lost := order("pruned"), order("lost")
		pruned.Request.Order.ValidBefore, lost.Request.Order.ValidBefore = 5, 6
		f.accept(pruned)
		b := f.seal(SponsoredBurns, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.is(f.Prune(f.Context(), 0), nil)
		f.is(f.write(f.Context(), func(t *session) error { t.state.RecoveredAt = t.now; return nil }), nil)
		pruned.Key, pruned.Refusal, lost.Refusal = "again", payments.OrderExpired, payments.OrderExpired
		f.is(f.accept(pruned)[0].Err, payments.OrderExpired)
		f.is(f.accept(lost)[0].Err, nil)
	})
}
