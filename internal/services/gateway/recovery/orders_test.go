package recovery_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

// loseAndRecover has some orders paid, and returns the folder of an empty database that has been recovered since.
func (w world) loseAndRecover(orders []store.Submission) string {
	p := w.StartSponsor(w.T, w.TempDir(), nil)
	pay(p, orders)
	p.Kill()
	return w.recovered(w.TempDir())
}

func (w world) recovered(folder string) string {
	db := w.OpenStore(w.T, folder)
	defer db.Close()
	must.Get(w.recover(db))
	return folder
}

func TestAPaidOrderIsNotScreenedAgainAfterARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		paid := w.orders(1, time.Hour)
		pay(w.StartSponsor(w.T, w.loseAndRecover(paid), func(context.Context, []payments.Candidate) ([]payments.Decision, error) {
			w.Error("the hook is asked")
			return nil, nil
		}), paid)
	})
}

func TestThePaidKeyOfALostOrderTakesNoOtherOrder(t *testing.T) {
	inWorld(t, func(w world) {
		paid, others := w.orders(1, time.Hour), append(w.orders(2, time.Hour)[:1], alike("own")[0])
		others[0].Key, others[1].Key = paid[0].Key, paid[1].Key
		for _, answer := range must.Get(w.OpenStore(w.T, w.loseAndRecover(paid)).Accept(w.Context(), others)) {
			if !errors.Is(answer.Err, store.ErrConflict) {
				w.Errorf("a paid key with another body gets %v", answer.Err)
			}
		}
	})
}

func TestNoLimitRefusesALostOrder(t *testing.T) {
	inWorld(t, func(w world) {
		paid := w.orders(1, time.Hour)
		folder := w.loseAndRecover(paid)
		paid[0].Gas, paid[0].Daily.Gas, paid[1].Refusal = 2, 1, errors.New("the queue is full")
		pay(w.StartSponsor(w.T, folder, nil), paid)
	})
}

func TestAnOldCopyGivesNoOrderTheTransferOfItsReplacement(t *testing.T) {
	for name, hasEnded := range map[string]bool{"that has failed": true, "that still waits": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				first, second := w.orders(1, time.Hour)[1:2], w.orders(1, 2*time.Hour)[1:2]
				second[0].Key = "second"
				live, backup := w.backUpQueued(first)
				db := w.OpenStore(w.T, live)
				must.Get(db.Cancel(w.Context(), store.IDOf(first[0].Key)))
				db.Close()
				w.Sleep(5 * time.Minute) // An order of that age is looked at once a minute.
				p := w.StartSponsor(w.T, live, nil)
				time.Sleep(10 * time.Second)
				if putInBlock(p, second); hasEnded {
					p.Await(payments.Failed, "reference_used", first...)
				} else {
					p.Await(payments.Queued, payment.Cancelling, first...)
				}
				p.Kill()

				p = w.StartSponsor(w.T, backup, nil)
				must.Get(w.recoverWith(p.Store, recovery.Config{}))
				if time.Sleep(2 * time.Minute); hasEnded {
					p.Await(payments.Failed, "reference_used", first...)
				} else {
					p.Await(payments.Queued, payment.Cancelling, first...)
				}
				pay(p, second)
				p.Await(payments.Failed, "reference_used", first...)
				p.ExpectHolds(shop, dollar, 0)
			})
		})
	}
}

func TestFailuresAndCancellationsOutliveTheDatabase(t *testing.T) {
	inWorld(t, func(w world) {
		kept, lost := alike("kept")[:2], alike("lost")[:2]
		live, backup := w.backUpQueued(kept)
		p := w.StartSponsor(w.T, live, denyAll)
		p.Cut(5 * time.Second)
		p.Accept(lost...)
		must.Get(p.Store.Cancel(w.Context(), store.IDOf(kept[0].Key)))
		must.Get(p.Store.Cancel(w.Context(), store.IDOf(lost[0].Key)))
		p.Await(payments.Failed, payment.Denied, kept[1], lost[1])
		p.Kill()

		p = w.start(backup)
		must.Get(w.recoverWith(p.Store, recovery.Config{Cancel: []string{kept[1].Key}}))
		p.Accept(slices.Concat(kept, lost)...)
		p.Await(payments.Cancelled, "", kept[0], lost[0])
		p.Await(payments.Failed, "reason_lost", kept[1], lost[1])
		p.ExpectHolds(shop, 0, 0)
	})
}

func TestAnOrderWhoseLogsArePrunedDoesNotStopARecovery(t *testing.T) {
	inWorld(t, func(w world) {
		old := w.orders(1, time.Hour)
		backup := w.loseAndRecover(old)
		p := w.start(backup)
		pay(p, alike("later"))
		time.Sleep(2 * time.Minute)
		p.Kill()
		db := w.OpenStore(w.T, backup)
		must.Get(db.Accept(w.Context(), old))
		c, link := w.Connect()
		defer c.Close()
		link.PruneLogs()
		var said strings.Builder
		config := recovery.Config{Client: c, Key: gatewaytest.Treasury, Store: db, Out: &said}
		if err := recovery.Run(w.Context(), config); !errors.Is(err, recovery.ErrUnreviewed) || strings.Count(said.String(), "may have been paid") != len(old) {
			w.Fatalf("it ends with %v, after:\n%s", err, &said)
		}
		config.PayQueued, config.Cancel = true, []string{old[1].Key}
		must.NoError(w, recovery.Run(w.Context(), config))
		pay(w.StartSponsor(w.T, backup, nil), old) // With the logs, each shows as paid.
	})
}

func TestRepeatsOfLostPaymentsCountAgainstNoDailyLimit(t *testing.T) {
	inWorld(t, func(w world) {
		paid := append(alike("paid"), w.orders(1, time.Hour)...)
		paid[len(paid)-1].Gas = 1
		p := w.start(w.loseAndRecover(paid))
		p.Accept(paid...)
		if spent := must.Get(p.Store.SpentToday(w.Context(), "", "")); spent != (store.Spending{}) {
			w.Errorf("they have spent %+v", spent)
		}
	})
}
