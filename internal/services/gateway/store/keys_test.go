package store

import (
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/gateway/payment"
)

func TestAKeyNeverPaysAgainAfterTheRetention(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 2)
		ok(f.Cancel(f.Context(), IDOf("2")))
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		ended := []payments.Payment{f.get("1"), f.get("2")}
		f.pruneAll()
		for _, was := range ended {
			same, other := deposit(was.IdempotencyKey), deposit(was.IdempotencyKey)
			other.Request.Amount++
			answers := f.accept(same, other)
			again := answers[0].Payment
			f.equal([]any{again.ID, again.Created, again.Status, again.Reason.Code}, []any{was.ID, was.Created, was.Status, "pruned"})
			f.is(answers[1].Err, ErrConflict)
			f.is(errOf(f.Get(f.Context(), ok(ParseID(was.ID)))), ErrForgotten)
		}
		f.equal(len(f.queue(Deposits)), 0)
		f.is(errOf(f.Get(f.Context(), IDOf("3"))), ErrNotFound)
	})
}

func TestPrunedKeysThatShareARowAreAllKept(t *testing.T) {
	onBoth(t, func(f *fixture) {
		id, lookalike := IDOf("1"), IDOf("1")
		lookalike[len(id)-1]++
		f.is(f.write(f.Context(), func(t *session) error {
			t.insert("gateway_keys", []row{{[]int64{short(id[:])}, encode(stubFormat, &stub{key: lookalike.secondHalf(), end: failed})}}, "")
			return nil
		}), nil)
		f.deposits(1, 1)
		ok(f.Cancel(f.Context(), id))
		f.pruneAll()
		f.is(errOf(f.Get(f.Context(), id)), ErrForgotten)
		f.is(errOf(f.Get(f.Context(), lookalike)), ErrForgotten)
	})
}

func TestAKeyIsTheSameWithAndWithoutQuotes(t *testing.T) {
	onBoth(t, func(f *fixture) {
		for first, second := range map[string]string{`"a"`: `a`, `b`: `"b"`, `c"\`: `"c\"\\"`} {
			repeat := deposit(first)
			repeat.Key = second
			answers := f.accept(deposit(first), repeat)
			made := answers[0].Payment
			f.equal([]payments.Payment{answers[1].Payment, f.accept(repeat)[0].Payment, ok(f.GetByKey(f.Context(), "", second))}, []payments.Payment{made, made, made})
			ok(f.Cancel(f.Context(), IDOf(first)))
			f.pruneAll()
			f.equal(f.accept(repeat)[0].Payment.ID, made.ID)
		}
		f.equal(len(f.queue(Deposits)), 0)
	})
}

func invoice(key string, queue Queue, text string) Submission {
	s := deposit(key)
	s.Queue, s.Request.LedgerReference = queue, text
	return s
}

func TestALedgerReferenceHasOneDepositAtEitherSpeed(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.is(f.accept(invoice("1", Instant, "a"), invoice("2", Deposits, "a"), invoice("3", Deposits, "b"), invoice("4", Burns, "c"))[1].Err, ErrReferenceInUse)
		for _, s := range []Submission{invoice("5", Deposits, "a"), invoice("6", Instant, "b"), invoice("7", Instant, "c"), invoice("8", Burns, "a")} {
			f.is(f.accept(s)[0].Err, ErrReferenceInUse)
		}
		for _, s := range []Submission{invoice("9", Burns, "b"), invoice("10", Deposits, "c")} {
			f.is(f.accept(s)[0].Err, nil)
		}
	})
}

func TestAWithheldOrderIsNeverSentAndNeverComesBack(t *testing.T) {
	onBoth(t, func(f *fixture) {
		first := order("first")
		changed := func(key string, change func(*Submission)) error {
			s := first
			s.Key, s.Request.Order = key, new(*first.Request.Order)
			change(&s)
			return f.accept(s)[0].Err
		}
		unsignedParts := func(s *Submission) { s.Request.Order.IgnoreQueue, s.Request.Order.TokenSignature = true, []byte{1} }
		f.accept(first)
		planned := f.plan(SponsoredBurns, 1)
		f.judge(Verdict{Seq: 1, Reason: payments.Reason{Code: payment.OrderRefused}, Until: time.Now()})
		f.is(changed("twin", func(s *Submission) { s.Request.Order.Signature = random(65) }), ErrReferenceInUse)
		withheld := ok(f.Cancel(f.Context(), IDOf("first")))
		f.equal([]any{withheld.Status, withheld.Reason.Code}, []any{payments.Queued, payment.Cancelling})

		f.is(f.trySeal(planned), ErrChanged)
		f.judge(Verdict{Seq: 1, Reason: payments.Reason{Code: "screening_hold"}, Until: time.Now()})
		f.is(f.term.Record(f.Context(), NoBatch, Reports([]int64{1}, payment.Unblocked{})), nil)
		f.equal(f.get("first"), withheld)
		f.is(changed("again", unsignedParts), ErrReferenceInUse)

		f.judge(Verdict{Seq: 1, Reason: withheld.Reason})
		f.equal(f.story(), []string{"first cancelled"})
		f.is(changed("once more", unsignedParts), ErrReferenceInUse)
		f.is(changed("signed anew", func(s *Submission) { s.Request.Order.ValidBefore++ }), nil)
	})
}

func TestAClockThatJumpsPrunesNothingEarly(t *testing.T) {
	const jump = 72 * time.Hour
	onBoth(t, func(f *fixture) {
		f.deposits(1, 2)
		ok(f.Cancel(f.Context(), IDOf("1")))
		f.SetLedgerTime(time.Now().Add(-jump))
		f.pruneAll()
		f.equal(f.story(), []string{"1 cancelled"})

		f.SetLedgerTime(time.Now().Add(jump))
		ok(f.Cancel(f.Context(), IDOf("2")))
		f.pruneAll()
		f.equal(f.get("2").Status, payments.Cancelled)
	})
}

// BenchmarkKeptKeys reports the disk that each pruned payment's key takes. Give a count such as -benchtime 200000x.
func BenchmarkKeptKeys(b *testing.B) {
	for name, location := range map[string]func(*testing.B) string{
		"sqlite":   func(b *testing.B) string { return filepath.Join(b.TempDir(), "gateway.db") },
		"postgres": func(b *testing.B) string { return databasetest.NewServer(b).URL("postgres") },
	} {
		b.Run(name, func(b *testing.B) {
			f := replicaOf(b, location(b)).lead(time.Hour)
			for first := 1; first <= b.N; first += 1_000 {
				f.deposits(first, min(first+999, b.N))
				f.judge(mapped(f.queue(Deposits), func(seq int64) Verdict { return Verdict{Seq: seq} })...)
			}
			b.ResetTimer()
			f.pruneAll()
			size := f.measure("SELECT sum(pgsize) FROM dbstat WHERE name = 'gateway_keys'", "SELECT pg_total_relation_size('gateway_keys')")
			b.ReportMetric(float64(size)/float64(b.N), "disk-B/op")
		})
	}
}
