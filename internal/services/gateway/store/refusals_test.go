package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
)

func (f *fixture) expectRefused(s Submission, want payments.Code) {
	f.Helper()
	err := f.accept(s)[0].Err
	if refused, is := errors.AsType[*RefusedError](err); !is || refused.Code != want {
		f.Errorf("the key %q gets %v, and not %s again", s.Key, err, want)
	}
}

func TestARefusalOutlastsItsCauseAndTheRetention(t *testing.T) {
	onBoth(t, func(f *fixture) {
		over, full, public := deposit("over"), deposit("full"), deposit("public")
		over.Daily.Amount, full.Refusal = 1, payments.QueueFull
		public.Daily.Amount, public.IsPublic = 1, true
		answers := f.accept(over, deposit("over"), full, public)
		f.is(answers[0].Err, ErrLimit)
		f.equal(len(f.queue(Deposits)), 0)

		f.is(f.Prune(f.Context(), -time.Hour), nil)
		replicaOf(f.TB, f.location).expectRefused(deposit("over"), payments.LimitExceeded)
		for _, answer := range f.accept(deposit("full"), deposit("public")) {
			f.is(answer.Err, nil)
		}
	})
}

func TestAKeyThatSchema12RefusedStaysRefusedUnlessItWasThenAccepted(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.accept(deposit("accepted"))
		f.is(f.write(f.Context(), func(t *session) error {
			for _, key := range []string{"refused", "accepted"} {
				id := IDOf(key)
				t.insert("gateway_refusals", []row{{[]int64{short(id[:]), 1_799_559_944_000, t.now}, []byte(key)}}, "")
			}
			return nil
		}), nil)
		f.expectRefused(deposit("refused"), payments.InvalidRequest)
		f.equal(f.accept(deposit("accepted"))[0].IsRepeat, true)

		empty := f.afterLoss(nil) // This release has now said that the key will never be paid.
		empty.expectRefused(deposit("refused"), payments.InvalidRequest)
		f.is(empty.accept(deposit("accepted"))[0].Err, nil)
	})
}

func overLimit(first, count int) (all []Submission) {
	for i := range count {
		all = append(all, deposit(fmt.Sprint("over ", first+i)))
		all[i].Daily.Amount = 1
	}
	return all
}

func TestEachRefusalIsNotedOnceUnlessItsBatchIsShutOut(t *testing.T) {
	onBoth(t, func(f *fixture) {
		const count = mostNotes + 1
		f.accept(overLimit(0, count)...)
		f.is(f.ShutOut(f.Context(), f.sealEmpty().Number), nil)
		empty := f.afterLoss(nil)
		for _, answer := range empty.accept(overLimit(0, count)...) {
			if again, isRepeat := errors.AsType[*RefusedError](answer.Err); !isRepeat || again.Code != payments.LimitExceeded {
				f.Fatalf("a refused key gets %v", answer.Err)
			}
		}
		f.accept(overLimit(0, count)...)
		f.equal(len(f.sealEmpty().Notes), 0)
	})
}

func TestAFloodOfRefusalsIsBoundedForEachCaller(t *testing.T) {
	onBoth(t, func(f *fixture) {
		flood := overLimit(0, 4)
		for i := range flood {
			flood[i].Daily.Refusals = 2
		}
		flood[3].Caller = "another"
		for i, answer := range f.accept(flood...) {
			f.is(answer.Err, []error{ErrLimit, ErrLimit, ErrManyRefusals, ErrLimit}[i])
		}
		f.equal(len(f.sealEmpty().Notes), 3*len(note{}))
		f.expectRefused(flood[0], payments.LimitExceeded)
		flood[2].Daily.Amount = 0
		f.is(f.accept(flood[2])[0].Err, nil)
	})
}
