package statement_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestEachAccountHasItsOwnStatementAndTheyAddUpToTheOwners(t *testing.T) {
	inCompany(t, func(c *company) {
		ctx, accounts := c.t.Context(), []string{"", "acme", "zenith"}
		var all []store.Submission
		for i, account := range accounts {
			for _, one := range slices.Concat(some(account+" in", i+1, store.Deposits, shop, 2*dollar), some(account+" out", 2, store.Burns, shop, 3*dollar)) {
				one.Account = account
				all = append(all, one)
			}
		}
		c.Accept(all...)
		c.Await(payments.Succeeded, "", all...)
		period := transfer.Period{From: c.began, To: now().Add(2e9)}
		whole := c.awaitFinal(period)
		c.check(whole)

		var deposits, payouts string
		for i, account := range accounts {
			books := c.Books.For(&account)
			made := must.Get(books.Statement(ctx, period))
			var out bytes.Buffer
			var lines []payments.Line
			must.NoError(c.t, must.Get(books.Export(ctx, period, payments.JSON)).Write(ctx, &out))
			must.NoError(c.t, json.Unmarshal(out.Bytes(), &lines))
			summed, transactions := sumOf(lines)
			if made.Deposits != *summed[payments.Deposit] || made.Payouts != *summed[payments.Payout] || made.Deposits.GasWei == "" ||
				made.Deposits.Delivered.Amount != protocol.Amount(i+1)*2*dollar ||
				slices.ContainsFunc(lines, func(l payments.Line) bool { return l.Kind != payments.Transaction && l.Account != account }) {
				c.t.Errorf("%q has %+v, and the lines %+v", account, made, lines)
			}
			if seesTreasury := transactions > 0 || len(made.Ashgrove.Gas) > 0 || made.Ashgrove.Closing.Amount != nil || made.Ashgrove.Paid != made.Deposits.Sent.Amount; seesTreasury != (account == "") {
				c.t.Errorf("%q sees %+v, and %d transactions", account, made.Ashgrove, transactions)
			}
			deposits, payouts = addWei(deposits, made.Deposits.GasWei), addWei(payouts, made.Payouts.GasWei)
		}
		if deposits != whole.Deposits.GasWei || payouts != whole.Payouts.GasWei {
			c.t.Errorf("the accounts' shares make %s and %s wei, and the owner has %+v", deposits, payouts, whole)
		}
	})
}
