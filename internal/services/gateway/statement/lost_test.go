package statement_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/transfer"
)

func TestALostOrderCountsThoughItsTransactionRanAfterTheRecovery(t *testing.T) {
	inCompany(t, func(c *company) {
		ctx := c.t.Context()
		must.NoError(c.t, recovery.Run(ctx, recovery.Config{Client: c.Client, Key: gatewaytest.Treasury, Store: c.Store, Out: io.Discard}))
		time.Sleep(10 * time.Second)
		from := now()
		var orders []store.Submission
		for name, sender := range map[string]client.Key{"the sponsor's": gatewaytest.Treasury, "her own": customer} {
			signed := must.Get(c.Client.Authorize(ctx, customer, client.Deposit(shop, dollar, name), time.Hour))
			must.Get(c.Client.Submit(ctx, sender, signed))
			orders = append(orders, store.Submission{Payment: store.Payment{Key: name, Queue: store.SponsoredDeposits, Request: payments.Request{Order: &signed}}})
		}
		c.Accept(orders...)
		c.Await(payments.Succeeded, "", orders...)
		made := c.awaitFinal(transfer.Period{From: from, To: now().Add(time.Second)})
		if got := made.Flows()[payments.SponsoredDeposit].Delivered.Count; got != 1 || len(made.Missing) == 0 {
			c.t.Errorf("the statement counts %d, and lacks %q", got, made.Missing)
		}
	})
}

// No lost order is sent again, so nothing shows the gateway what it lacks.
func TestAStatementSaysThatItIsIncompleteForAsLongAsALostPaymentCanMove(t *testing.T) {
	inCompany(t, func(c *company) {
		must.NoError(c.t, recovery.Run(c.t.Context(), recovery.Config{Client: c.Client, Key: gatewaytest.Treasury, Store: c.Store, Out: io.Discard}))
		time.Sleep(10 * time.Second)
		period := transfer.Period{From: now(), To: now().Add(time.Second)}
		made := c.awaitFinal(period)
		if !strings.Contains(strings.Join(made.Missing, " "), "incomplete") {
			c.t.Errorf("it lacks only %q", made.Missing)
		}
		if lines := must.Get(c.Books.Export(c.t.Context(), period, payments.CSV)); !slices.Equal(lines.Missing, made.Missing) {
			c.t.Errorf("its lines lack %q", lines.Missing)
		}
	})
}
