package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

func laterRoute(name string) protocol.Route {
	return protocol.Route{Name: name, Deployment: protocol.Deployment{Brindle: protocol.End{ChainID: uint64(name[0])}}}
}

// route opens another route in the same replica.
func (f *fixture) route(name string) *fixture {
	return &fixture{TB: f.TB, Store: ok(f.Route(f.Context(), laterRoute(name), common.Address{name[0]})), location: f.location}
}

func keysOf(shown []payments.Payment) []string {
	return mapped(shown, func(p payments.Payment) string { return p.IdempotencyKey })
}

// listAll follows every cursor.
func (f *fixture) listAll(filter Filter) (all []payments.Payment) {
	for hasMore := true; hasMore; hasMore = filter.Cursor != "" {
		page := ok(f.ListAll(f.Context(), filter))
		all, filter.Cursor = append(all, page.Payments...), page.Next
	}
	return all
}

func TestAKeyBelongsToOneRouteForEver(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := f.route("cedar").lead(time.Minute)
		refused := deposit("refused")
		refused.Daily.Amount = 1
		f.is(cedar.accept(refused)[0].Err, ErrLimit)
		cedar.accept(deposit("1"))
		made := cedar.get("1")
		f.equal([]any{made.Route, made.Sender}, []any{"cedar", common.Address{'c'}})
		// The last replica has never heard of the route.
		f.equal(ok(replicaOf(f.TB, f.location).Find(f.Context(), new(""), ok(ParseID(made.ID)))), made)
		for _, step := range []func(){func() {}, func() { cedar.pay(1, 1) }, cedar.pruneAll} {
			step()
			answers := f.accept(deposit("1"), deposit(`"1"`), deposit("refused"))
			f.is(answers[0].Err, ErrConflict)
			f.is(answers[1].Err, ErrConflict)
			f.equal(answers[2].Err.(*RefusedError).Code, payments.LimitExceeded) //nolint:errorlint // It is not wrapped.
		}
		f.is(errOf(f.FindByKey(f.Context(), "", "1")), ErrForgotten)
		f.equal(len(f.queue(Deposits)), 0)
	})
}

func TestKeysOfSchema12PayOnNoNewRoute(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "schema12.sql", 12)
		f := &fixture{TB: t}
		f.is(errOf(OpenRoute(t.Context(), location, laterRoute("cedar"), testTreasury)), ErrForeign)
		f.Store = ok(openLoaded(t, location))
		defer f.Close()
		cedar := f.route("cedar")
		for range 2 {
			for _, key := range []string{"pruned", "paid", "last"} {
				f.is(cedar.accept(deposit(key))[0].Err, ErrConflict)
			}
			f.is(f.Prune(t.Context(), 100*365*day), nil)
		}
	})
}

func TestRoutesShareOneOrderOfEventsAndOneList(t *testing.T) {
	onBoth(t, func(f *fixture) {
		routes, want := []*fixture{f, f.route("cedar").lead(time.Minute), f.route("dune").lead(time.Minute)}, []string{}
		for n := 1; n <= 20; n += 2 {
			routes[n*n/7%3].pay(n, n+1)
			want = append(want, fmt.Sprint(n), fmt.Sprint(n+1))
		}
		for _, limit := range []int{1, 3, 100} {
			var got []string
			for events := ok(f.Events(f.Context(), 0, limit)); len(events) > 0; events = ok(f.Events(f.Context(), events[len(events)-1].Number, limit)) {
				got = append(got, mapped(events, func(e payments.Event) string { return e.Payment.IdempotencyKey })...)
			}
			f.equal(got, want)
			f.equal(keysOf(f.listAll(Filter{Limit: limit, IsOldestFirst: true})), want)
			got = keysOf(f.listAll(Filter{Limit: limit}))
			slices.Reverse(got)
			f.equal(got, want)
		}
		f.equal(keysOf(f.listAll(Filter{Route: "dune", Limit: 1})), keysOf(ok(routes[2].List(f.Context(), Filter{})).Payments))
		f.equal(routes[1].get("3").Transfer.String(), "cedar/deposits/0/1")
	})
}

func TestARouteThatNeedsARecoveryHoldsUpNoOther(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := f.route("cedar").lead(time.Minute)
		f.deposits(1, 1)
		f.is(f.ExpectLink(f.Context(), Witness, reads.ChainEnd{Hash: reads.LinkHash{1}, Block: 1}, "its destination says so", func() reads.Link { return reads.NewLink(reads.LinkHash{}) }), ErrStale)
		cedar.pay(2, 2)
		f.equal(ok(f.FindByKey(f.Context(), "", "2")).Status, payments.Succeeded)
		f.equal(keysOf(f.listAll(Filter{Route: "cedar"})), []string{"2"})
		for _, err := range []error{errOf(f.FindByKey(f.Context(), "", "1")), errOf(f.FindByKey(f.Context(), "", "lost")), errOf(f.ListAll(f.Context(), Filter{}))} {
			f.is(err, ErrStale)
		}
	})
}

func TestARecoveryOfOneRouteClosesTheLimitsOnAll(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar, limited := f.route("cedar"), deposit("1")
		limited.Daily.Amount = 1_000 * protocol.Unit
		f.is(replicaOf(f.TB, f.location).CloseLimits(f.Context(), true), nil) // That process does not serve cedar.
		f.is(cedar.accept(limited)[0].Err, ErrLimitsClosed)
		f.is(f.CloseLimits(f.Context(), false), nil)
		f.is(cedar.accept(limited)[0].Err, nil)
	})
}

func TestALostKeyPaysOnNoOtherRouteBeforeItsOwnIsRecovered(t *testing.T) {
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
	f.route("cedar").accept(deposit("known"))
	restore := f.backUp()
	f.pay(1, 1)
	restore()
	restarted := replicaOf(t, f.location)
	f.is(restarted.ExpectLink(t.Context(), protocol.Ashgrove, reads.ChainEnd{Hash: reads.LinkHash{1}, Block: 1}, "its ledger shows the lost batch", nil), ErrStale)
	cedar := restarted.route("cedar")
	answers := cedar.accept(deposit("1"), deposit("known"))
	f.is(answers[0].Err, ErrLossUnread)
	f.equal(answers[1].IsRepeat, true)
	f.is(cedar.OverlookLosses(t.Context()), nil)
	f.is(cedar.accept(deposit("1"))[0].Err, nil)
}

func TestADestinationStopsOtherRoutesOnlyWithALinkThatWasLost(t *testing.T) {
	for isLost, want := range map[bool]error{true: ErrLossUnread, false: nil} {
		f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
		cedar, newLink := f.route("cedar"), ok(f.LinkMaker(t.Context()))
		shown := newLink(reads.LinkHash{1})
		time.Sleep(time.Millisecond)
		sealed := ok(f.term.Seal(t.Context(), []Batch{{Queue: Instant, Link: newLink(reads.LinkHash{})}}, nil))
		if time.Sleep(time.Millisecond); isLost {
			shown = newLink(sealed[0].Link.Hash())
		}
		f.is(f.ExpectLink(t.Context(), Witness, reads.ChainEnd{Hash: shown.Hash(), Block: 1}, "it is unknown", func() reads.Link { return shown }), ErrStale)
		f.is(cedar.accept(deposit("1"))[0].Err, want)
	}
}

func TestEveryRouteNoticesARestore(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := f.route("cedar")
		restore := f.backUp()
		f.accept(deposit("1"))
		cedar.accept(deposit("2"))
		restore()
		f.is(f.tryAccept("2"), ErrStale)
		f.is(cedar.tryAccept("1"), ErrStale)
	})
}

func TestARouteIsKnownByItsTokens(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.route("cedar").accept(deposit("1"))
		other := replicaOf(f.TB, f.location)
		f.is(errOf(other.Route(f.Context(), laterRoute("cedar"), testTreasury)), ErrForeign)
		redeployed := laterRoute("cedar")
		redeployed.Brindle.Token[0]++
		f.is(errOf(other.Route(f.Context(), redeployed, common.Address{'c'})), ErrForeign)
		f.equal(other.route("cypress").get("1").Route, "cypress")
	})
}

func TestAnAccountHasItsOwnKeysPaymentsEventsAndLimits(t *testing.T) {
	onBoth(t, func(f *fixture) {
		routes, accounts := []*fixture{f, f.route("cedar").lead(time.Minute)}, []string{"", "a", "b"}
		f.pay(9, 9)
		want := map[string][]string{"": {"9"}}
		for n := 1; n <= 4; n++ {
			var all []Submission
			for _, account := range accounts {
				one := deposit(fmt.Sprint(n))
				one.Account, one.Daily.Amount = account, 50*protocol.Unit
				all, want[account] = append(all, one), append(want[account], one.Key)
			}
			routes[n%2].accept(all...)
			b := routes[n%2].seal(Deposits, len(all))
			routes[n%2].record(b, payments.Succeeded, b.Members)
		}
		ofA := ok(ParseID(ok(f.FindByKey(f.Context(), "a", "2")).ID))
		for _, account := range accounts {
			var got []string
			for events := ok(f.EventsOf(f.Context(), account, 0, 2)); len(events) > 0; events = ok(f.EventsOf(f.Context(), account, events[len(events)-1].Number, 2)) {
				got = append(got, mapped(events, func(e payments.Event) string { return e.Payment.IdempotencyKey })...)
			}
			f.equal(got, want[account])
			f.equal(keysOf(f.listAll(Filter{Account: &account, IsOldestFirst: true, Limit: 2})), want[account])
			f.equal(ok(f.SpentToday(f.Context(), account, "app")).Amount, protocol.Amount(10*len(got))*protocol.Unit)
		}
		f.is(errOf(f.Find(f.Context(), new("b"), ofA)), ErrNotFound)
		f.pruneAll()
		f.is(errOf(f.Find(f.Context(), new("a"), ofA)), ErrForgotten)
		f.is(errOf(f.Find(f.Context(), new(""), ofA)), ErrNotFound)
	})
}

func TestALostLinkThatIsShownLateStillStopsOtherRoutes(t *testing.T) {
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
	cedar, lost := f.route("cedar"), ok(f.LinkMaker(t.Context()))(reads.LinkHash{})
	for i, want := range []error{nil, ErrLossUnread} {
		shown := [...]reads.Link{{}, lost}[i]
		f.is(f.ExpectLink(t.Context(), Witness, reads.ChainEnd{Hash: lost.Hash(), Block: 1}, "it is unknown", func() reads.Link { return shown }), ErrStale)
		f.is(cedar.accept(deposit(fmt.Sprint("key ", i)))[0].Err, want)
	}
	f.is(f.OverlookLosses(t.Context()), nil)
	f.is(f.ExpectLink(t.Context(), Witness, reads.ChainEnd{Hash: lost.Hash(), Block: 1}, "it is unknown", func() reads.Link { return lost }), ErrStale)
	f.is(cedar.accept(deposit("later"))[0].Err, nil)
}
