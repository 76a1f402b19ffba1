package statement_test

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The gateway looks for such an order only every 30 s, which is longer than these ledgers take to be final.
func TestAFinalStatementHasAnOrderThatWasPassedOverAndThenPaid(t *testing.T) {
	inCompany(t, func(c *company) {
		give := func(from, to common.Address) {
			data := audittest.Dollar.PackTransfer(to, common.Big1)
			c.Submit(protocol.Brindle, evmtest.Tx{From: from, To: c.Deployment.Brindle.Token, Data: data})
		}
		order := must.Get(c.Client.Authorize(c.t.Context(), customer, client.Burn(shop, dollar, "out"), time.Hour))
		c.With(func(w *audittest.World) {
			w.Brindle.SetBalance(c.Deployment.Brindle.Token, customer.Address(), uint64(dollar))
		})
		time.Sleep(2 * time.Second)
		burn := store.Submission{Payment: store.Payment{Key: "out", Queue: store.SponsoredBurns, Request: payments.Request{Order: &order}}}
		c.Halt(protocol.Brindle, true)
		c.Accept(burn)
		c.Await(payments.Sending, "", burn)
		give(customer.Address(), audittest.Admin)
		c.Halt(protocol.Brindle, false)
		c.Await(payments.Sending, "passed_over", burn)
		time.Sleep(2 * time.Second)
		sent := len(c.Outbox(protocol.Payouts))
		for give(audittest.Admin, customer.Address()); len(c.Outbox(protocol.Payouts)) == sent; {
			time.Sleep(100 * time.Millisecond)
		}
		if made := c.awaitFinal(transfer.Period{From: c.began, To: now().Add(time.Second)}); made.SponsoredPayouts.Sent.Count != 1 {
			c.t.Errorf("the final statement has %+v", made.SponsoredPayouts)
		}
	})
}

// A small payment ends before its block is final in every lane, and so after the block at which the books begin.
func TestAStatementSaysThatItLacksWhatEndedJustBeforeAnUpgrade(t *testing.T) {
	inCompany(t, func(c *company) {
		var period transfer.Period
		for _, name := range []string{"early", "late"} {
			time.Sleep(10 * time.Second)
			period.From = now()
			c.Accept(some(name, 1, store.Instant, shop, dollar)...)
			c.Await(payments.Succeeded, "", some(name, 1, store.Instant, shop, dollar)...)
			period.To = now()
		}
		c.Kill()
		c.Halt(protocol.Brindle, true) // Its lanes differ by only three blocks.
		old := must.Get(database.Open(filepath.Join(c.folder, "gateway.db"), database.Options{ChecksPages: true}))
		var dropLater string
		must.NoError(c.t, old.Reader.QueryRowContext(c.t.Context(), `SELECT group_concat('DROP TABLE ' || name, ';') FROM sqlite_schema WHERE type = 'table'
			AND substr(name, 9) NOT IN ('state', 'payments', 'pages', 'verdicts', 'batches', 'progress', 'found', 'events')`).Scan(&dropLater))
		must.Get(old.Writer.ExecContext(c.t.Context(), dropLater+`; DROP INDEX gateway_verdicts_by_route; ALTER TABLE gateway_verdicts DROP COLUMN route;
			ALTER TABLE gateway_verdicts DROP COLUMN account;
			CREATE INDEX gateway_verdicts_by_due ON gateway_verdicts (due); ALTER TABLE gateway_state DROP COLUMN arrivals; ALTER TABLE gateway_events DROP COLUMN previous;
			ALTER TABLE gateway_events DROP COLUMN accounts; ALTER TABLE gateway_events DROP COLUMN ordinal;
			UPDATE gateway_state SET body = CAST(json_remove(json_set(CAST(body AS TEXT), '$.Schema', 1, '$.LastEvent', (SELECT max(last) FROM gateway_events)), '$.Books', '$.Logged', '$.Leases') AS BLOB)`))
		old.Close()
		c.Payer = c.StartSponsor(c.t, c.folder, nil)
		time.Sleep(5 * time.Second)
		c.Halt(protocol.Brindle, false)
		after := now()
		if made := c.awaitFinal(period); made.Missing == nil {
			c.t.Errorf("the statement is said to be whole, with %+v", made.Instant)
		}
		c.check(c.awaitFinal(transfer.Period{From: after, To: now()}))
	})
}

// newBooks returns those of an empty database, which no leader keeps.
func (c *company) newBooks() *statement.Books {
	connected, link := c.Connect()
	c.t.Cleanup(connected.Close)
	return link.OpenBooks(c.OpenStore(c.t, c.t.TempDir()))
}

func (c *company) keep(books *statement.Books) {
	var final [len(protocol.Sides)]uint64
	for side, ledger := range books.Ledgers {
		final[side] = must.Get(ledger.Nodes.Head(c.t.Context())).Number + 1 - uint64(gatewaytest.Depths[protocol.Lanes-1])
	}
	must.NoError(c.t, books.Keep(c.t.Context(), final))
}

func TestNoBlockIsReadForAnAccountThatSentOnlyBeforeTheBooksBegan(t *testing.T) {
	inCompany(t, func(c *company) {
		must.Get(c.Client.Send(c.t.Context(), gatewaytest.Treasury, client.Burn(shop, dollar, "before the gateway")))
		c.Kill()
		time.Sleep(30 * time.Second)
		books := c.newBooks()
		books.Ledgers[protocol.Brindle].Transactions = func(_ context.Context, block uint64, _ []common.Address) ([]statement.Transaction, error) {
			c.t.Errorf("block %d was read", block)
			return nil, nil
		}
		for range 2 {
			c.keep(books)
			time.Sleep(time.Second)
		}
	})
}

func TestTheGasOfASponsorThatIsReplacedIsStillCounted(t *testing.T) {
	inCompany(t, func(c *company) {
		books, period := c.newBooks(), transfer.Period{From: now()}
		books.Accounts = []common.Address{own, customer.Address()}
		c.keep(books)
		must.Get(c.Client.Send(c.t.Context(), customer, client.Burn(shop, dollar, "its last transaction")))
		books.Accounts[1], period.To = suspect, now().Add(3*time.Second)
		time.Sleep(30 * time.Second)
		c.keep(books)
		gas := must.Get(books.Statement(c.t.Context(), period)).Brindle.Gas
		if last := gas[len(gas)-1]; last.Account != customer.Address() || last.Transactions != 1 || gas[0].Transactions != 0 {
			c.t.Errorf("the gas is %+v", gas)
		}
	})
}

func TestAStatementOfAWindDownHasWhatWasReallyPaid(t *testing.T) {
	inCompany(t, func(c *company) {
		c.With(func(w *audittest.World) {
			w.Ashgrove.SetBalance(c.Deployment.Ashgrove.Token, c.Deployment.Ashgrove.Custodian, uint64(audittest.Opening))
			w.WindDown()
			w.Ashgrove.Pass(6)
			w.Brindle.Pass(6)
			w.ShareLoss()
			w.Resume()
		})
		c.Kill()
		var resumed time.Time
		c.With(func(w *audittest.World) {
			resumed = time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)), 0)
		})
		c.haltUntil(resumed)
		time.Sleep(5 * time.Second)
		c.Payer = c.StartSponsor(c.t, c.folder, nil)
		from, exit := now(), some("exit", 1, store.Burns, own, 8*dollar)
		c.Accept(exit...)
		c.Await(payments.Succeeded, "", exit...)
		made := c.awaitFinal(transfer.Period{From: from, To: now()})
		if made.Payouts.Delivered.Amount != 8*dollar || made.Ashgrove.Received != 4*dollar || *made.Ashgrove.Outside != 0 || *made.Brindle.Outside != 0 {
			c.t.Errorf("the statement is %+v", made)
		}
		lines := string(c.export(transfer.Period{From: made.From, To: made.To}, payments.CSV))
		if made.Payouts.Loss != 4*dollar || !strings.Contains(lines, ",metadata,paid_out,") || !strings.Contains(lines, ",,4,") {
			c.t.Errorf("the loss is %s, and the lines are:\n%s", made.Payouts.Loss, lines)
		}
	})
}

func TestAFastPaymentsLineShowsItsFill(t *testing.T) {
	inCompany(t, func(c *company) {
		fast := some("fast", 1, store.Deposits, shop, 10*dollar)
		fast[0].Request.Speed, fast[0].Request.FillFeeBps = payments.Fast, 100
		c.Halt(protocol.Brindle, true)
		c.Accept(fast...)
		lot := evmtest.FastDeposit{From: own, Offer: protocol.Offer{FeeBps: 100, FillBy: math.MaxUint32}, Payments: []protocol.Payment{{Recipient: shop, Amount: 10 * dollar}}}
		lot.Ref = c.Await(payments.Sent, "depth", fast...).Ref
		c.With(func(w *audittest.World) {
			w.Must(w.Brindle.Mine(lot.Fill(customer.Address(), c.Deployment.Brindle.Bridge, 1<<40)))
		})
		c.Halt(protocol.Brindle, false)
		fill := c.Await(payments.Succeeded, "", fast...).Fill

		made := c.awaitFinal(transfer.Period{From: c.began, To: now()})
		lines := string(c.export(transfer.Period{From: made.From, To: made.To}, payments.CSV))
		if want := fmt.Sprintf(",%#x,0.1,9.9,%s", customer.Address(), fill.Tx.Hash); !strings.Contains(lines, want) {
			c.t.Errorf("no line has %s:\n%s", want, lines)
		}
	})
}
