package store

import (
	"errors"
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
	})
}
