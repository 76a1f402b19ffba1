package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/transfer"
)

// dropWrites undoes what some steps write to one table.
func (f *fixture) dropWrites(table string, steps func()) {
	ok(f.db.Writer.Exec("CREATE TABLE old AS SELECT * FROM " + table))
	steps()
	ok(f.db.Writer.Exec("DELETE FROM " + table + "; INSERT INTO " + table + " SELECT * FROM old"))
}

func TestAnOlderVersionOfAStatementsRowIsNoticed(t *testing.T) {
	for name, then := range map[string]func(*fixture, Batch){
		"open":   func(f *fixture, b Batch) { f.record(b, payments.Sent, b.Members) },
		"ended":  func(f *fixture, b Batch) { f.record(b, payments.Succeeded, b.Members) },
		"pruned": func(f *fixture, b Batch) { f.record(b, payments.Succeeded, b.Members); f.pruneAll() },
	} {
		t.Run(name, func(t *testing.T) {
			onBoth(t, func(f *fixture) {
				f.deposits(1, 1)
				b := f.seal(Deposits, 1)
				f.is(f.term.Carried(f.Context(), b.Number, nil), nil)
				f.dropWrites("gateway_entries", func() { then(f, b) })
				batches, err := f.BatchesAround(f.Context(), transfer.Period{From: time.Now(), To: time.Now()})
				f.is(cmp.Or(err, errOf(f.Entries(f.Context(), batches))), errCorrupt)
				f.expectProof()
			})
		})
	}
}

func TestAnOlderStatusIsNeitherShownNorActedOn(t *testing.T) {
	deny := payment.Screened{Decision: payments.Decision{Action: payments.Deny}}
	uses := map[string]func(*fixture) error{
		"get":    func(f *fixture) error { return errOf(f.Find(f.Context(), nil, IDOf("1"))) },
		"list":   func(f *fixture) error { return errOf(f.List(f.Context(), Filter{})) },
		"cancel": func(f *fixture) error { return errOf(f.Cancel(f.Context(), IDOf("1"))) },
		"decide": func(f *fixture) error { return errOf(f.Decide(f.Context(), IDOf("1"), deny.Decision)) },
		"screen": func(f *fixture) error { return f.term.Record(f.Context(), NoBatch, []Report{{1, deny}}) },
	}
	for _, table := range []string{"gateway_pages", "gateway_progress"} {
		for name, use := range uses {
			if name == "screen" && table == "gateway_progress" {
				continue // Its page says that it has left the queue.
			}
			t.Run(table+"/"+name, func(t *testing.T) {
				f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
				f.deposits(1, 1)
				var b Batch
				if table == "gateway_progress" {
					b = f.seal(Deposits, 1)
				}
				f.dropWrites(table, func() {
					if b.Number == 0 {
						b = f.seal(Deposits, 1)
					}
					f.record(b, payments.Succeeded, b.Members)
				})
				if err := use(f); !errors.Is(err, errCorrupt) && !errors.Is(err, ErrStale) {
					t.Errorf("it gives %v", err)
				}
				f.expectProof()
			})
		}
	}
}

func TestAnOrderThatWasWithheldIsNotSentIfADiskDropsTheWrite(t *testing.T) {
	for _, c := range []struct {
		table      string
		isDeferred bool
	}{{"gateway_pages", false}, {"gateway_verdicts", true}} {
		f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
		one := order("1")
		one.Request.Order.ValidBefore = uint64(time.Now().Add(time.Hour).Unix())
		f.accept(one)
		planned := f.plan(SponsoredBurns, 1)
		if c.isDeferred {
			f.judge(Verdict{Seq: 1, Until: time.Now(), Reason: payments.Reason{Code: "funds_short"}})
		}
		f.dropWrites(c.table, func() { f.equal(ok(f.Cancel(t.Context(), IDOf("1"))).Reason.Code, payment.Cancelling) })
		f.is(f.trySeal(planned), ErrStale)
		f.expectProof()
	}
}

func TestARevokedKeyDoesNotWorkAgainIfADiskDropsTheWrite(t *testing.T) {
	setKeys := func(f *fixture, keys ...Key) error {
		return errOf(f.EditAccount(f.Context(), Edit{AccountChange: payments.AccountChange{Account: "acme"}}, func(a *Account, _ *payments.AccountChange) error {
			a.Keys = keys
			return nil
		}))
	}
	for _, use := range []func(*fixture) error{
		func(f *fixture) error { return errOf(f.Directory(f.Context(), 0)) },
		func(f *fixture) error { return setKeys(f) },
	} {
		f := replicaOf(t, databasetest.Postgres(t))
		f.is(setKeys(f, Key{SHA256: "stolen"}), nil)
		f.dropWrites("gateway_directory", func() { f.is(setKeys(f), nil) })
		f.is(use(f), errCorrupt)
		f.expectProof()
	}
}

func TestAnOlderVersionOfADaysSpendingIsNoticed(t *testing.T) {
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
	f.deposits(1, 1)
	f.dropWrites("gateway_spending", func() { f.deposits(2, 2) })
	third := deposit("3")
	third.Daily.Amount = 2 * third.Request.Amount
	var found error
	if answers, err := f.Accept(t.Context(), []Submission{third}); err == nil && answers[0].Err == nil {
		found = errors.New("a payment passes the limit")
	}
	knownbug.Expect(t, "warder-5c", "passes the limit", found)
}

func BenchmarkGetOfAQueuedPayment(b *testing.B) {
	f := replicaOf(b, filepath.Join(b.TempDir(), "gateway.db")).lead(time.Minute)
	for n := range 30 { // about a second of traffic at five times peak, which has not been folded
		f.deposits(n*100+1, n*100+100)
	}
	for b.Loop() {
		f.get("1")
	}
}
