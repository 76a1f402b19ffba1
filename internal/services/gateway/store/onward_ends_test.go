package store

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

func TestAnOnwardPaymentIsPrunedOnlyWhileItsLastLedgerIsWatched(t *testing.T) {
	onBoth(t, func(f *fixture) {
		const lastChain = 7
		ctx := f.Context()
		f.deposits(1, 3)
		b := f.seal(Deposits, 3)
		ends := reaching(payments.Succeeded, b.Members)
		for i := range 2 {
			seen := ends[i].Event.(payment.Seen)
			seen.SecondLeg = payments.SecondLeg{Transfer: seen.Transfer, Source: seen.Source}
			ends[i].Event = seen
		}
		f.is(f.term.Record(ctx, b.Number, ends), nil)
		f.is(f.term.Carried(ctx, b.Number, nil), nil)
		f.is(f.Anchor(ctx, []int64{1}, lastChain, transfer.Block{Number: 5}), nil)
		kept := func() int { return f.rows()[0] }

		f.is(f.Prune(ctx, 0), nil)
		f.equal(kept(), 2)
		f.is(f.NoteAnchorsStand(ctx, lastChain), nil)
		f.pruneAll()
		f.equal(kept(), 1)
		unanchored, _, err := f.Unanchored(ctx, 0)
		f.is(err, nil)
		f.equal(unanchored[0].Members[0].Seq, int64(2))
	})
}
