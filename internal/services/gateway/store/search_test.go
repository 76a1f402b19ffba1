package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// search returns the keys on all pages.
func (f *fixture) search(filter Filter) (keys []string) {
	for {
		page := ok(f.ListAll(f.Context(), filter))
		keys = append(keys, mapped(page.Payments, func(p payments.Payment) string { return p.IdempotencyKey })...)
		if filter.Cursor = page.Next; page.Next == "" {
			return keys
		}
	}
}

func TestASearchFindsAnAccountsOwnPaymentsByEachField(t *testing.T) {
	onBoth(t, func(f *fixture) {
		shop, signed := common.Address{5}, order("signed")
		for n := range 6 {
			one := deposit(fmt.Sprint("to shop ", n))
			one.Account, one.Request.Recipient, one.Request.Metadata = []string{"", "acme"}[n%2], shop, map[string]string{"customer": fmt.Sprint("c", n/3), "again": "c0"}
			f.accept(one)
			f.deposits(n*500, n*500+499)
			f.is(f.MergeIndexes(f.Context()), nil)
		}
		f.accept(signed)
		b := f.seal(Deposits, 3) // The accounts take turns.
		f.record(b, payments.Sent, b.Members)
		reorged := f.get("0").Source.Hash
		f.record(b, payments.Succeeded, b.Members)
		paid := f.get("0")

		for i, c := range []struct {
			Filter
			want string
		}{
			{Filter{Search: Search{Recipient: shop}, Limit: 2}, "[to shop 5 to shop 4 to shop 3 to shop 2 to shop 1 to shop 0]"},
			{Filter{Search: Search{Recipient: shop}, Limit: 1, Account: new("acme"), IsOldestFirst: true}, "[to shop 1 to shop 3 to shop 5]"},
			{Filter{Search: Search{Recipient: shop, Metadata: "c1"}, Account: new("")}, "[to shop 4]"},
			{Filter{Search: Search{Recipient: shop}, Status: payments.Succeeded}, "[to shop 1 to shop 0]"},
			{Filter{Search: Search{Metadata: "c1"}}, "[to shop 5 to shop 4 to shop 3]"},
			{Filter{Search: Search{Metadata: "customer"}}, "[]"},
			{Filter{Search: Search{Sender: signed.Request.Order.From}}, "[signed]"},
			{Filter{Search: Search{Sender: testTreasury}, Account: new("acme")}, "[to shop 5 to shop 3 to shop 1]"},
			{Filter{Search: Search{Transaction: paid.Source.Hash}}, "[to shop 1 0 to shop 0]"},
			{Filter{Search: Search{Transaction: reorged}}, "[]"},
			{Filter{Search: Search{Transfer: paid.Transfer}}, "[0]"},
			{Filter{Search: Search{Transfer: transfer.ID{Route: "cedar", Direction: protocol.Deposits, Number: paid.Transfer.Number}}}, "[]"},
		} {
			f.equal(fmt.Sprint(i, f.search(c.Filter)), fmt.Sprint(i, " ", c.want))
		}
		// Not even a cursor says that another account has such payments.
		f.equal(ok(f.ListAll(f.Context(), Filter{Search: Search{Recipient: shop}, Limit: 1, Account: new("other")})), payments.Page{Payments: []payments.Payment{}})
	})
}

func TestPruningEmptiesTheIndexOfAllButTheUnfinished(t *testing.T) {
	onBoth(t, func(f *fixture) {
		stuck := order("stuck")
		f.accept(stuck)
		f.pay(1, 3_000)
		f.is(f.MergeIndexes(f.Context()), nil)
		postings := func() (count int64) {
			f.is(f.read(f.Context(), func(t *session) error {
				for _, r := range ok(t.openIndex(searches)).runs {
					count += r.count
				}
				return nil
			}), nil)
			return count
		}
		f.equal(postings(), int64(2+3_000*5))
		f.pruneAll()
		f.equal(postings(), int64(2+(pageSize-2)*5)) // It keeps the whole page.
		f.equal(f.search(Filter{Search: Search{Recipient: stuck.Request.Order.To}}), []string{"stuck"})
		f.equal(len(f.search(Filter{Search: Search{Sender: testTreasury}})), 0)
	})
}

func TestThePaymentsOfSchema12AreIndexedAndUntilThenNotCalledAbsent(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		location := fresh()
		load(location, "schema12.sql", 12)
		f := &fixture{TB: t, Store: ok(openLoaded(t, location))}
		defer f.Close()
		all := ok(f.List(t.Context(), Filter{Limit: 100})).Payments
		f.is(errOf(f.List(t.Context(), Filter{Search: Search{Recipient: all[0].Recipient}})), ErrUnindexed)
		f.is(f.Prune(t.Context(), 100*365*24*time.Hour), nil)
		var inBlocks int
		for _, p := range all {
			for _, by := range []Search{{Recipient: p.Recipient}, {Sender: p.Sender}, {Transfer: p.Transfer}, {Transaction: p.Source.Hash}} {
				if found := f.search(Filter{Search: by}); !slices.Contains(found, p.IdempotencyKey) {
					t.Errorf("%+v finds %v, and not %s", by, found, p.IdempotencyKey)
				}
			}
			if p.Transfer.Valid() {
				inBlocks++
			}
		}
		f.equal(inBlocks > 0, true)
	})
}
