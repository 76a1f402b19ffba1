package store

import (
	"testing"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
)

func TestAnEndThatAwaitsItsLinkHoldsUpNoOtherEvent(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.RequireWitness()
		f.deposits(1, 2)
		ok(f.Cancel(f.Context(), IDOf("1")))
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.pruneAll()
		f.equal(f.story(), []string{"2 succeeded"})

		link := reads.NewLink(reads.LinkHash{})
		f.is(f.trySeal(Batch{Queue: Instant, Link: link}), nil)
		linkedAt := ok(reading(f.Context(), f.Store, func(t *session) (int64, error) { return t.now, nil }))
		f.is(f.ReleaseEnds(f.Context(), reads.ChainEnds{Final: [...]reads.ChainEnd{2: {Hash: link.Hash(), Block: 1}}}), nil)
		f.equal(f.story(), []string{"2 succeeded", "1 cancelled"})
		f.is(f.writeWhile(f.Context(), func(t *session) (bool, error) { return t.prune(linkedAt) }), nil)
		f.equal(f.story(), []string{"1 cancelled"})
	})
}

func TestACancellationThatARestoreHasUndoneIsNotConfirmed(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.RequireWitness()
		f.deposits(1, 1)
		restore := f.backUp()
		ok(f.Cancel(f.Context(), IDOf("1")))
		restore()
		other := replicaOf(f, f.location)
		f.equal(ok(other.AwaitsWitness(f.Context(), IDOf("1"))), true)
		f.is(f.term.Renew(f.Context()), ErrNotLeader)
		f.is(errOf(f.AwaitsWitness(f.Context(), IDOf("1"))), ErrStale)
	})
}
