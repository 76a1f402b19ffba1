package store

import (
	"testing"

	"trestle.example/trestle/client/payments"
)

func TestHeadsAgreeWithTheOpenBatches(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.accept(deposit("ended"), deposit("sending"), order("carried"))
		ended, sending, carried := f.seal(Deposits, 1), f.seal(Deposits, 1), f.seal(SponsoredBurns, 1)
		f.record(ended, payments.Succeeded, ended.Members)
		f.is(f.term.Carried(f.Context(), ended.Number, nil), nil)
		f.is(f.term.Carried(f.Context(), carried.Number, nil), nil)
		f.equal(ok(f.OpenHeads(f.Context(), 0, 1)), []Head{{sending.Number, Deposits, false}})
		f.equal(ok(f.OpenHeads(f.Context(), sending.Number, 10)), []Head{{carried.Number, SponsoredBurns, true}})
	})
}

func TestALinkedBatchStaysOpenUntilItsLinkIsFinal(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 1)
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.pruneAll()
		f.equal(ok(f.OpenHeads(f.Context(), 0, 10)), []Head{{b.Number, Deposits, false}})
	})
}
