package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func TestEveryFilterListsWhatMatchesIt(t *testing.T) {
	onBoth(t, func(f *fixture) {
		var submissions []Submission
		for n := range 600 {
			s := []func(string) Submission{deposit, deposit, order}[n%3](fmt.Sprint(n))
			s.Request.Reference = []string{"", "a", "b", "a", ""}[n%5]
			submissions = append(submissions, s)
		}
		f.accept(submissions...)
		f.judge(Verdict{Seq: 2}, Verdict{Seq: 599}, Verdict{Seq: 128, Until: time.Now().Add(time.Hour)})
		for _, queue := range []Queue{Deposits, SponsoredBurns} {
			b := f.seal(queue, 150)
			f.record(b, payments.Succeeded, b.Members[:90])
		}
		all := mapped(f.accept(submissions...), func(a Acceptance) payments.Payment { return a.Payment })

		draw := rand.New(rand.NewPCG(1, 2)).IntN
		someTime := func() time.Time {
			return []time.Time{{}, {}, all[draw(600)].Created, all[draw(4)*pageSize+127].Created}[draw(4)]
		}
		for range 100 {
			filter := Filter{
				Reference: []string{"", "", "a", "c"}[draw(4)], Direction: []protocol.Direction{"", "", protocol.Deposits, protocol.Payouts}[draw(4)],
				Status: []payments.Status{"", "", payments.Queued, payments.Sending, payments.Succeeded, payments.Failed}[draw(6)],
				From:   someTime(), Before: someTime(), IsOldestFirst: draw(2) == 0, Limit: []int{9, 128, 1_000}[draw(3)],
			}
			var got, want []payments.Payment
			for _, p := range all {
				if (filter.Reference == "" || filter.Reference == p.Reference) && (filter.Direction == "" || filter.Direction == p.Direction) &&
					(filter.Status == "" || filter.Status == p.Status) && !p.Created.Before(filter.From) && (filter.Before.IsZero() || p.Created.Before(filter.Before)) {
					want = append(want, p)
				}
			}
			if !filter.IsOldestFirst {
				slices.Reverse(want)
			}
			for hasMore := true; hasMore; hasMore = filter.Cursor != "" {
				page := ok(f.List(f.Context(), filter))
				got, filter.Cursor = append(got, page.Payments...), page.Next
				f.equal(len(page.Payments) <= filter.Limit, true)
			}
			f.equal([]any{filter, len(got)}, []any{filter, len(want)})
			f.equal(got, want)
		}
		f.is(errOf(f.List(f.Context(), Filter{Cursor: "-1"})), ErrCursor)
	})
}

func TestASearchOfManyPagesGoesOnFromItsCursor(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 1)
		f.is(f.write(f.Context(), func(t *session) error { t.state.Newest.Seq += 3 * pagesSearched * pageSize; return nil }), nil)
		f.deposits(2, 2)
		for isOldestFirst, keys := range map[bool][]string{true: {"1", "2"}, false: {"2", "1"}} {
			first := ok(f.List(f.Context(), Filter{IsOldestFirst: isOldestFirst}))
			f.equal(first.Payments, []payments.Payment{f.get(keys[0])})
			f.equal(ok(f.List(f.Context(), Filter{IsOldestFirst: isOldestFirst, Cursor: first.Next})), payments.Page{Payments: []payments.Payment{f.get(keys[1])}})
		}
	})
}

func TestEventsCanBeReadInPartsOfAnySize(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 45)
		for size := range 9 {
			b := f.seal(Deposits, size+1)
			f.record(b, payments.Sent, b.Members)
		}
		all := ok(f.Events(f.Context(), 0, 100))
		f.equal(len(all), 45)
		for i, e := range all {
			f.equal(e.Payment, f.get(fmt.Sprint(i+1)))
			f.equal(ok(f.Events(f.Context(), e.Number, 7)), all[i+1:min(i+8, 45)])
		}
	})
}

func TestAPaymentThatIsEndingIsListedAsQueued(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.RequireWitness()
		f.deposits(1, 3)
		ok(f.Cancel(f.Context(), IDOf("2")))
		var keys []string
		for filter := (Filter{Status: payments.Queued, Limit: 1}); len(keys) == 0 || filter.Cursor != ""; {
			page := ok(f.List(f.Context(), filter))
			keys, filter.Cursor = append(keys, page.Payments[0].IdempotencyKey), page.Next
		}
		f.equal(keys, []string{"3", "2", "1"})
	})
}

func TestAListFindsALedgerReferenceOnEitherLedger(t *testing.T) {
	onBoth(t, func(f *fixture) {
		first, second, other := deposit("first"), deposit("second"), deposit("other")
		first.Request.LedgerReference, second.Request.LedgerReference, second.Queue = "wage", "wage", Burns
		other.Request.Reference, other.Request.LedgerReference = "wage", "rent"
		f.accept(first, second, other)
		keys := func(filter Filter) []string {
			return mapped(ok(f.List(f.Context(), filter)).Payments, func(p payments.Payment) string { return p.IdempotencyKey })
		}
		f.equal(keys(Filter{LedgerReference: "wage"}), []string{"second", "first"})
		f.equal(keys(Filter{LedgerReference: "wage", Direction: protocol.Deposits}), []string{"first"})
	})
}
