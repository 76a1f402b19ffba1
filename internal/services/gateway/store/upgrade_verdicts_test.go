package store

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// The gateway of release 0.2.0 wrote the rows, and was killed. Its hook held each payment whose key says so.
func TestDeferredPaymentsOfSchema2StayInTheirRoutesAndPayAReferenceOnce(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "deferred2.sql", 2)
		f := &fixture{TB: t, Store: ok(openLoaded(t, location))}
		defer f.Close()
		f.is(f.write(f.Context(), func(t *session) error { // Its times must have passed, whatever today's date.
			t.exec("UPDATE gateway_verdicts SET due = 1 WHERE due <> 0")
			t.state.Leases = nil
			return nil
		}), nil)
		f.lead(time.Minute)

		for queue, want := range map[Queue][]string{Deposits: {"held first"}, Instant: {"held instant"}, SponsoredBurns: {"held order", "later order"}} {
			f.equal(mapped(ok(f.term.Due(f.Context(), queue, 10)), func(p Payment) string { return p.Key }), want)
			f.equal(ok(f.Backlog(f.Context())).Queues[queue].Deferred, int64(len(want)))
		}
		for key, want := range map[string]payments.Status{
			"paid instant": payments.Succeeded, "held standard twin": payments.Failed, "held instant twin": payments.Failed, "held and cancelled": payments.Cancelled,
		} {
			f.equal([]any{key, f.get(key).Status}, []any{key, want})
		}
		f.pruneAll()
		paid := Submission{Payment: Payment{Key: "paid instant", Queue: Instant}}
		f.is(f.accept(paid)[0].Err, ErrConflict)
	})
}
