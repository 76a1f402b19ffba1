package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/service"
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

func TestAClockThatTheLedgersOverruleDatesNothing(t *testing.T) {
	t.Parallel()
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	var confirming sync.WaitGroup
	defer confirming.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	began, stale := time.Now().Add(-time.Second), time.Now().Add(-day)
	f.ConfirmClock(stale, time.Now())
	confirming.Go(func() {
		for service.Sleep(ctx, 10*time.Millisecond) {
			f.ConfirmClock(stale, time.Now())
		}
	})
	for _, offset := range []string{"0", "30 days", "-2 hours"} {
		f.setClock(offset)
		f.accept(deposit(offset))
		ok(f.Cancel(ctx, IDOf(offset)))
	}
	f.equal(len(ok(f.List(ctx, Filter{From: began, Before: time.Now().Add(time.Second), Limit: 9})).Payments), 3)
	events := ok(f.Events(ctx, 0, 9))
	f.equal(len(events), 3)
	for _, e := range events {
		f.equal(isNear(e.Created, time.Now()), true)
	}
}

func TestALoneMachineThatBootsWithASlowClockDatesByTheLedgers(t *testing.T) {
	f := replicaOf(t, t.TempDir()+"/gateway.db")
	ledgers := time.Now().Add(day)
	f.ConfirmClock(ledgers, time.Now().Add(-day))
	f.equal(isNear(f.accept(deposit("one ledger lies"))[0].Payment.Created, time.Now()), true)

	f.ConfirmClock(ledgers, ledgers)
	waiting, stop := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer stop()
	f.is(errOf(f.Accept(waiting, []Submission{deposit("both agree")})), context.DeadlineExceeded)
	f.ConfirmClock(ledgers, ledgers)
	f.equal(isNear(f.accept(deposit("both agree"))[0].Payment.Created, ledgers), true)
}

func TestAWrongClockOpensNoNewDay(t *testing.T) {
	t.Parallel()
	f, noon := replicaOf(t, databasetest.Postgres(t)), time.Now().Truncate(day).Add(2*day+day/2)
	for i, offset := range []string{fmt.Sprint(int(time.Until(noon).Seconds()), " seconds"), "9 days"} {
		f.setClock(offset)
		f.ConfirmClock(noon, noon)
		f.is(f.catchUp(t.Context()), nil)
		f.ConfirmClock(noon, noon)
		one := deposit(offset)
		one.Daily.Amount = 15 * protocol.Unit
		f.is(f.accept(one)[0].Err, []error{nil, ErrLimit}[i])
		f.equal(ok(f.SpentToday(t.Context(), "", "app")).Amount, 10*protocol.Unit)
	}
}
