package store

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

func TestAPaymentsLife(t *testing.T) { onBoth(t, playALife) }

func playALife(f *fixture) {
	ctx := f.Context()
	f.deposits(1, 4)
	b := f.seal(Deposits, 3)
	f.equal(ok(f.OpenBatches(ctx, 0, 10)), []Batch{b})
	f.equal([]any{f.get("1").Status, f.get("1").Ref}, []any{payments.Sending, b.Members[0].Ref})
	f.is(errOf(f.Cancel(ctx, IDOf("1"))), ErrNotCancellable)
	f.equal(ok(f.Backlog(ctx)).Queues[Deposits], QueueBacklog{
		Queued: 1, QueuedAmount: 10 * protocol.Unit, Sending: 3, SendingAmount: 30 * protocol.Unit, Oldest: f.get("4").Created,
	})

	changes := reaching(payments.Sent, b.Members[:2])
	for range 2 {
		f.is(f.term.Record(ctx, b.Number, changes), nil)
	}
	f.equal(f.get("2").Progress, changes[1].Event.(payment.Seen).Progress)
	f.equal(ok(f.Events(ctx, 0, 2))[1].Payment, f.get("2"))

	f.is(f.term.Carried(ctx, b.Number, []int64{3}), nil)
	f.equal(f.queue(Deposits), []int64{3, 4})
	f.equal(ok(f.Batch(ctx, b.Number)).seqs(), []int64{1, 2})
	next := f.seal(Deposits, 2)
	f.is(f.term.Carried(ctx, b.Number, []int64{3}), nil) // A repeat must not take it out of its new batch.
	f.record(b, payments.Succeeded, b.Members)
	f.record(b, payments.Sent, b.Members)
	f.equal(ok(f.OpenBatches(ctx, 0, 10)), []Batch{next})
	f.equal(f.story(), []string{"1 sent", "2 sent", "3 queued", "1 succeeded", "2 succeeded"})

	if f.term.Record(ctx, next.Number, reaching(payments.Failed, next.Members)) == nil {
		f.Error("a payment that may have been signed was recorded as failed")
	}
}

func TestASealThatIsOutOfDateChangesNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 3)
		planned := f.plan(Deposits, 3)
		for range 2 {
			f.equal(ok(f.Cancel(f.Context(), IDOf("3"))).Status, payments.Cancelled)
		}
		f.is(f.trySeal(planned), ErrChanged)

		unlinked, doubled := f.plan(Deposits, 2), f.plan(Deposits, 2)
		unlinked.Link.Previous[0], doubled.Members[1] = 1, doubled.Members[0]
		f.is(f.trySeal(unlinked), ErrChanged)
		f.is(f.trySeal(doubled), ErrChanged)
		f.is(errOf(f.term.Seal(f.Context(), []Batch{f.plan(Deposits, 1)}, []Verdict{{Seq: 1}})), ErrChanged)

		f.equal(f.queue(Deposits), []int64{1, 2})
		f.equal(ok(f.ChainEnd(f.Context(), protocol.Ashgrove)), reads.LinkHash{})
		f.equal(f.story(), []string{"3 cancelled"})
	})
}

func TestADeferredPaymentReturnsToItsPlace(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 5)
		held, short, now := payments.Reason{Code: "held", Message: "Held."}, payments.Reason{Code: "short"}, time.Now()
		until := func(seq int64, due time.Time) Verdict { return Verdict{Seq: seq, Reason: held, Until: due} }
		f.judge(until(1, now), until(2, now.Add(time.Hour)), until(3, now), Verdict{Seq: 4, Reason: held})
		ok(f.Cancel(f.Context(), IDOf("3")))
		f.is(f.term.SetWaiting(f.Context(), Deposits, short), nil)

		due := ok(f.term.Due(f.Context(), Deposits, 10))
		f.equal([]any{f.queue(Deposits), seqsOf(due), due[0].Deferral, len(ok(f.term.Due(f.Context(), Burns, 10)))}, []any{[]int64{5}, []int64{1}, held, 0})
		f.is(f.term.Record(f.Context(), NoBatch, Reports([]int64{1, 3, 4}, payment.Unblocked{})), nil)
		f.equal(f.queue(Deposits), []int64{1, 5})
		f.equal(mapped([]string{"1", "2", "3", "4"}, func(key string) payments.Progress { return f.get(key).Progress }), []payments.Progress{
			{Status: payments.Queued, Reason: short}, {Status: payments.Queued, Reason: held}, {Status: payments.Cancelled}, {Status: payments.Failed, Reason: held},
		})
	})
}

func TestARefillIsOnItsWayUntilItIsDelivered(t *testing.T) {
	onBoth(t, func(f *fixture) {
		refill := deposit("refill")
		refill.IsRefill = true
		f.accept(refill, deposit("other"))
		b := f.seal(Deposits, 2)
		for i, status := range []payments.Status{payments.Delivered, payments.Sent, payments.Succeeded} {
			f.record(b, status, b.Members)
			f.equal(ok(f.Backlog(f.Context())).Refills, protocol.Amount(i%2)*refill.Request.Amount)
		}
	})
}

func TestALeaderThatWasReplacedCanWriteNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx, other := f.Context(), replicaOf(f.TB, f.location)
		f.is(errOf(other.Lease(ctx, "leader", time.Minute)), ErrNotLeader)
		f.is(f.term.Resign(ctx), nil)
		f.lead(0).deposits(1, 2)
		b := f.seal(Deposits, 1)
		planned := f.plan(Deposits, 1)

		other.lead(time.Minute)
		for _, err := range []error{
			f.trySeal(planned), f.term.Renew(ctx), f.term.Resign(ctx), f.term.Carried(ctx, b.Number, b.seqs()),
			f.term.Record(ctx, b.Number, reaching(payments.Sent, b.Members)), errOf(f.term.Queued(ctx, Deposits, 1)),
		} {
			f.is(err, ErrNotLeader)
		}
		f.is(other.trySeal(planned), nil)
	})
}

func TestAStaleDatabaseConfirmsNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx := f.Context()
		f.deposits(1, 1)
		planned := f.plan(Deposits, 1)
		f.is(f.MarkStale(ctx, "the ledger is ahead"), nil)
		f.equal(ok(replicaOf(f.TB, f.location).NeedsRecovery(ctx)), "the ledger is ahead")
		for _, err := range []error{
			f.trySeal(planned), errOf(f.Accept(ctx, []Submission{deposit("2")})), errOf(f.Cancel(ctx, IDOf("1"))), errOf(f.Get(ctx, IDOf("lost"))),
		} {
			f.is(err, ErrStale)
		}
	})
}

func TestAPaymentThatComesBackDoesNotMakeItsQueueLookStuck(t *testing.T) {
	onBoth(t, func(f *fixture) {
		oldest := func() time.Time { return ok(f.Backlog(f.Context())).Queues[Deposits].Oldest }
		f.deposits(1, 2)
		f.judge(Verdict{Seq: 1, Until: time.Unix(1, 0)})
		f.is(f.term.Record(f.Context(), NoBatch, Reports([]int64{1}, payment.Unblocked{})), nil)
		f.equal(f.queue(Deposits), []int64{1, 2})
		f.equal(oldest(), f.get("2").Created)

		f.deposits(3, 2*pageSize-2)
		b := f.seal(Deposits, 1_000)
		f.is(f.term.Carried(f.Context(), b.Number, b.seqs()), nil)
		f.equal(oldest(), time.Time{})
		f.accept(order("of another queue"))
		f.deposits(0, 0)
		f.equal(oldest(), f.get("0").Created)
	})
}

func TestAnInstantPaymentThatIsPrunedIsNotQueuedAgain(t *testing.T) {
	onBoth(t, func(f *fixture) {
		pruned := deposit("pruned")
		pruned.Queue = Instant
		f.accept(pruned)
		b := f.plan(Instant, 1)
		b.Link = reads.NewLink(reads.LinkHash{})
		b = ok(f.term.Seal(f.Context(), []Batch{b}, nil))[0]
		f.record(b, payments.Succeeded, b.Members)
		f.is(f.Prune(f.Context(), -time.Hour), nil)
		f.is(f.term.Carried(f.Context(), b.Number, b.seqs()), nil)
		f.equal(ok(f.Backlog(f.Context())).Queues[Deposits].Queued, int64(0))
		f.equal(len(f.queue(Instant)), 0)
	})
}
