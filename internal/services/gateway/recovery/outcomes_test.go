package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var customer = evmtest.Key("customer")

// orders returns a customer's deposit, a burn with a text, and a burn in her window. Together they pay 2 dollars and 1 backed token.
func (w world) orders(number uint64, validFor time.Duration) (all []store.Submission) {
	c, _ := w.Connect()
	defer c.Close()
	text := fmt.Sprint("order ", number)
	for i, order := range []client.Order{
		client.Deposit(shop, dollar, text), client.Burn(shop, dollar, text), client.NumberedBurn(shop, dollar, transfer.WindowSeries, number),
	} {
		signed := must.Get(c.Authorize(w.Context(), customer, order, validFor))
		queue := [...]store.Queue{protocol.Ashgrove: store.SponsoredDeposits, protocol.Brindle: store.SponsoredBurns}[order.Direction.Source()]
		request := payments.Request{Direction: order.Direction, Order: &signed}
		all = append(all, store.Submission{Payment: store.Payment{Key: fmt.Sprint(text, "-", i), Queue: queue, Request: request}})
	}
	return all
}

func denyAll(_ context.Context, asked []payments.Candidate) (decisions []payments.Decision, _ error) {
	for _, c := range asked {
		decisions = append(decisions, payments.Decision{ID: c.ID, Action: payments.Deny})
	}
	return decisions, nil
}

func TestALostCancellationWaitsForTheOperator(t *testing.T) {
	inWorld(t, func(w world) {
		unwanted, wanted := alike("unwanted"), alike("wanted")
		_, backup := w.backUpQueued(unwanted, wanted)
		p := w.start(backup)
		p.Cut(time.Second)
		said, err := w.recoverWith(p.Store, recovery.Config{})
		if !errors.Is(err, recovery.ErrUnreviewed) || strings.Count(said, "queued: 1 to "+shop.String()) != 12 {
			w.Fatalf("it ends with %v", err)
		}
		keys := []string{"unknown"}
		for _, one := range unwanted {
			keys = append(keys, one.Key)
		}
		keys[1] = strconv.Quote(keys[1])
		said, err = w.recoverWith(p.Store, recovery.Config{Cancel: keys})
		if !errors.Is(err, recovery.ErrUnreviewed) || strings.Contains(said, "unwanted") || !strings.Contains(said, "Cancelled 6 payments. 1 of") ||
			!strings.Contains(said, "order may yet be paid, or be in doubt") {
			w.Fatalf("it ends with %v", err)
		}
		w.expectStale(p)
		p.ExpectHolds(shop, 0, 0)
		if said := must.Get(w.recover(p.Store)); strings.Contains(said, "waiting") {
			w.Error("it waited for another cut")
		}
		p.Await(payments.Succeeded, "", wanted...)
		p.Await(payments.Cancelled, "", unwanted...)
		p.ExpectHolds(shop, 2*dollar, 4*dollar)
	})
}

// The orders have expired by the time of the restore, and the hook has changed its mind.
func TestWhatWasPaidIsNotFailedByAnOldCopy(t *testing.T) {
	inWorld(t, func(w world) {
		queued, lost := append(alike("queued"), w.orders(1, 30*time.Second)...), w.orders(2, time.Hour)
		live, backup := w.backUpQueued(queued)
		p := w.StartSponsor(w.T, live, nil)
		pay(p, queued, lost)
		p.Kill()

		p = w.StartSponsor(w.T, backup, denyAll)
		p.Cut(2 * gatewaytest.AshgroveBlockTime)
		time.Sleep(2 * gatewaytest.AshgroveBlockTime)
		if failed := must.Get(p.Store.List(w.Context(), store.Filter{Status: payments.Failed})).Payments; len(failed) > 0 {
			w.Errorf("it has failed %d payments without a look at the ledgers", len(failed))
		}
		must.Get(w.recover(p.Store))
		denied := append(alike("new"), w.orders(3, 30*time.Second)...)
		p.Accept(denied...)
		pay(p, queued, lost)
		p.Await(payments.Failed, "screening_denied", denied...)
		p.ExpectHolds(shop, 6*dollar, 6*dollar)
	})
}

func TestARecoveryCorrectsACancellationThatALostBatchOverruled(t *testing.T) {
	inWorld(t, func(w world) {
		queued := alike("queued")
		live, backup := w.backUpQueued(queued)
		db := w.OpenStore(w.T, backup)
		must.Get(db.Cancel(w.Context(), store.IDOf(queued[0].Key)))
		db.Close()
		p := w.start(live)
		pay(p, queued)
		p.Kill()

		p = w.start(backup)
		if said := must.Get(w.recoverWith(p.Store, recovery.Config{})); strings.Count(said, "was reported as cancelled") != 1 {
			w.Error("it gives no warning")
		}
		p.Await(payments.Succeeded, "", queued...)
		p.ExpectHolds(shop, 2*dollar, 4*dollar)
	})
}

// The gateway may stay down, or the bridge paused, for longer than the retention.
func TestNeitherPruningNorALaggingNodeUndoesARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		live, backup := w.backUpQueued(alike("queued"))
		p := w.start(live)
		pay(p, alike("queued"), alike("forgotten"))
		lagging := must.Get(p.Client.LastLink(w.Context(), protocol.Brindle, gatewaytest.Treasury.Address()))
		p.Kill()

		db := w.OpenStore(w.T, backup)
		must.Get(w.recover(db))
		time.Sleep(2 * time.Second)
		must.NoError(w, db.Prune(w.Context(), time.Second))
		db.Close()
		p = w.start(backup)
		pay(p, alike("queued"))
		p.ExpectHolds(shop, 4*dollar, 8*dollar)

		must.NoError(w, p.Store.Prune(w.Context(), 0))
		late := alike("forgotten")[:1]
		late[0].Refusal = errors.New("the queue is full")
		if must.Get(p.Store.Accept(w.Context(), late))[0].Err != nil {
			w.Error("what was found has been pruned")
		}
		must.NoError(w, p.Store.ExpectLink(w.Context(), protocol.Brindle, lagging, "a node lags", nil))
	})
}

func TestCopiesFromBeforeAndDuringAnEarlierRecoveryPayNothingTwice(t *testing.T) {
	inWorld(t, func(w world) {
		lost, queued, later := alike("lost"), alike("queued"), alike("later")
		live, before := w.backUpQueued(queued)
		p := w.start(w.TempDir())
		pay(p, lost)
		p.Kill()
		db := w.OpenStore(w.T, live)
		if _, err := w.recoverWith(db, recovery.Config{}); !errors.Is(err, recovery.ErrUnreviewed) {
			w.Fatal(err)
		}
		db.Close()
		for _, folder := range []string{live, w.copyOf(live), before} {
			db = w.OpenStore(w.T, folder)
			must.Get(w.recover(db))
			db.Close()
			p = w.start(folder)
			pay(p, slices.Concat(lost, queued, later))
			p.ExpectHolds(shop, 6*dollar, 12*dollar)
			p.Kill()
		}
	})
}

func TestALostOrderThatIsRequestedAgainIsBackInTheStatement(t *testing.T) {
	inWorld(t, func(w world) {
		period, lost := transfer.Period{From: time.Now()}, w.orders(1, time.Hour)
		p := w.StartSponsor(w.T, w.TempDir(), nil)
		pay(p, lost)
		p.Kill()
		period.To = time.Now()

		p = w.StartSponsor(w.T, w.TempDir(), nil)
		must.Get(w.recover(p.Store))
		pay(p, lost)
		time.Sleep(time.Minute)
		if made := must.Get(p.Books.Statement(w.Context(), period)); made.SponsoredDeposits.Sent.Count != 1 || made.SponsoredPayouts.Sent.Count != 2 {
			w.Errorf("the statement is %+v", made)
		}
	})
}

func TestAnothersOrderIsInNoStatementAfterARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		period, foreign := transfer.Period{From: time.Now()}, w.orders(1, time.Hour)[:1]
		p := w.StartSponsor(w.T, w.TempDir(), nil)
		must.Get(p.Client.Submit(w.Context(), customer, *foreign[0].Request.Order))
		must.Get(w.recover(p.Store))
		period.To = time.Now()
		pay(p, foreign)
		time.Sleep(time.Minute)
		if made := must.Get(p.Books.Statement(w.Context(), period)); made.SponsoredDeposits.Sent.Count != 0 {
			w.Errorf("the statement is %+v", made)
		}
	})
}

func TestARecoveryNeedsNoLogsFromBeforeItsBackup(t *testing.T) {
	inWorld(t, func(w world) {
		live := w.TempDir()
		p := w.start(live)
		pay(p, alike("old"))
		time.Sleep(2 * time.Minute)
		p.Kill()
		backup := w.copyOf(live)
		c, link := w.Connect()
		defer c.Close()
		link.PruneLogs()
		p = w.start(live)
		pay(p, alike("lost"))
		p.Kill()

		config := recovery.Config{Client: c, Key: gatewaytest.Treasury, Store: w.OpenStore(w.T, backup), Out: w.Output()}
		must.NoError(w, recovery.Run(w.Context(), config))
		p = w.start(backup)
		pay(p, alike("lost"))
		p.ExpectHolds(shop, 4*dollar, 8*dollar)
	})
}
