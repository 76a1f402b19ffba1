package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

const day = 24 * time.Hour

// atNoon returns a leader whose database's clock is far from midnight, and a function that puts that clock off by some more.
func atNoon(t *testing.T) (_ *fixture, now time.Time, shift func(time.Duration)) {
	t.Parallel()
	f := replicaOf(t, databasetest.Postgres(t))
	now = time.Now().Truncate(day).Add(day + day/2)
	base := time.Until(now)
	shift = func(by time.Duration) { f.setClock(fmt.Sprint((base + by).Milliseconds(), " milliseconds")) }
	shift(0)
	f.SetLedgerTime(now)
	return f.lead(time.Minute), now, shift
}

func TestEachDayHasItsOwnLimitWhateverTheClockHasShown(t *testing.T) {
	f, _, shift := atNoon(t)
	for i, step := range []struct {
		days int
		want error
	}{{0, nil}, {30, nil}, {0, ErrLimit}, {1, nil}, {-2, nil}, {1, ErrLimit}, {2, nil}} {
		shift(time.Duration(step.days) * day)
		one := deposit(fmt.Sprint(i))
		one.Daily.Amount = 15 * protocol.Unit
		f.is(f.accept(one)[0].Err, step.want)
		f.equal(ok(f.SpentToday(t.Context(), "", "app")).Amount, 10*protocol.Unit)
	}
}

func TestPaymentsAreDatedAndListedByTheClockOnceItIsRightAgain(t *testing.T) {
	f, now, shift := atNoon(t)
	const each = 3*pageSize + 5
	days := []time.Duration{0, 30 * day, 0, -30 * day, 0, day}
	for i, by := range days {
		shift(by)
		f.deposits(i*each+1, (i+1)*each)
	}
	for _, listed := range days {
		var want []string
		for n := range len(days) * each {
			if days[n/each] == listed {
				want = append(want, fmt.Sprint(n+1))
			}
		}
		for _, isOldestFirst := range []bool{true, false} {
			var got []string
			filter := Filter{From: now.Add(listed - day/2), Before: now.Add(listed + day/2), IsOldestFirst: isOldestFirst, Limit: 50}
			for hasMore := true; hasMore; hasMore = filter.Cursor != "" {
				page := ok(f.List(t.Context(), filter))
				got, filter.Cursor = append(got, mapped(page.Payments, func(p payments.Payment) string { return p.IdempotencyKey })...), page.Next
			}
			f.equal(got, want)
			slices.Reverse(want)
		}
	}
}

func TestNothingWaitsForATimeThatAWrongClockStored(t *testing.T) {
	f, now, shift := atNoon(t)
	shift(30 * day)
	f.deposits(1, rowsAtOnce+2)
	for range rowsAtOnce + 1 {
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.is(f.term.Carried(t.Context(), b.Number, nil), nil)
	}
	f.judge(Verdict{Seq: rowsAtOnce + 2, Until: now.Add(30 * day), Reason: payments.Reason{Code: "screening_hold"}})
	// A database that is restored numbers its events from the time, and readers skip those that they seem to have had.
	f.equal(ok(f.Events(t.Context(), now.Add(time.Hour).UnixMicro(), 1)), []payments.Event{})

	shift(0)
	f.is(f.Prune(t.Context(), day), nil)
	f.equal(len(f.story()), rowsAtOnce+1)
	f.equal(len(ok(f.term.Due(t.Context(), Deposits, 1))), 1)

	shift(2 * day)
	f.SetLedgerTime(now.Add(2 * day))
	f.is(f.Prune(t.Context(), day), nil)
	f.equal(len(f.story()), 0)
	f.is(errOf(f.Get(t.Context(), IDOf("1"))), ErrForgotten)
	f.is(errOf(reading(t.Context(), f.Store, func(t *session) (Batch, error) { return t.batch(1) })), ErrNoBatch)
}
