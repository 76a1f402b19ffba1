package store

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

func TestNoEndRestsOnThePrimaryAlone(t *testing.T) {
	t.Parallel()
	_, standby, location := databasetest.NewPair(t, "fsync=off")
	f := replicaOf(t, location).lead(time.Minute)
	f.deposits(1, 3)
	b, stored := f.seal(Deposits, 3), ok(f.Payments(t.Context(), []int64{1, 2, 3}))
	f.record(b, payments.Delivered, b.Members)

	standby.Crash()
	for i, end := range []payments.Status{payments.Succeeded, payments.Refunded, payments.Voided} {
		f.interruptCommit(byTerminating, func() error { return f.term.Record(t.Context(), b.Number, reaching(end, b.Members[i:i+1])) })
		if p, err := f.Get(f.brief(), stored[i].ID); err == nil {
			t.Errorf("a payment is shown as %s", p.Status)
		}
	}
	for reader, err := range map[string]error{
		"a list":      errOf(f.List(f.brief(), Filter{Limit: 3})),
		"a repeat":    f.describeRepeats(f.brief(), []*candidate{{Submission: Submission{Payment: stored[0]}}}),
		"a statement": errOf(f.Items(f.brief(), b.Number, func(Movement) bool { return true })),
	} {
		if err == nil {
			t.Errorf("%s shows an end", reader)
		}
	}
}

func BenchmarkGetOfAnEndWithAStandby(b *testing.B) {
	_, _, location := databasetest.NewPair(b)
	f := replicaOf(b, location).lead(time.Minute)
	f.deposits(1, 1)
	batch := f.seal(Deposits, 1)
	f.record(batch, payments.Succeeded, batch.Members)
	for b.Loop() {
		f.get("1")
	}
}
