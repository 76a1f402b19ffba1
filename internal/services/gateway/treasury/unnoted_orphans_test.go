package treasury_test

import (
	"cmp"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// erased has a payment of two dollars delivered, and dropped by a reorg that no gateway sees. The folder has the database from before it.
func erased(t *testing.T, l *gatewaytest.Ledgers, queue store.Queue) (dropped []store.Submission, folder string) {
	folder, lost := t.TempDir(), t.TempDir()
	p := l.StartPayer(t, folder, dollar)
	payOne(p, "first", queue)
	p.Kill()
	must.NoError(t, recoverWith(t, l, lost, recovery.Config{}))
	p, dropped = l.StartPayer(t, lost, dollar), some("dropped", 1, queue, shop, 2*dollar)
	p.Accept(dropped...)
	block := p.Await(payments.Succeeded, "", dropped...).Source.Block
	p.Kill()
	dropFrom(l, queue.Source(), block)
	return dropped, folder
}

func recoverWith(t *testing.T, l *gatewaytest.Ledgers, folder string, config recovery.Config, queued ...store.Submission) error {
	db := l.OpenStore(t, folder)
	defer db.Close()
	if len(queued) > 0 {
		must.Get(db.Accept(t.Context(), queued))
	}
	nodes, _ := l.Connect()
	defer nodes.Close()
	config.Client, config.Key, config.Store, config.Out = nodes, gatewaytest.Treasury, db, cmp.Or(config.Out, io.Discard)
	return recovery.Run(t.Context(), config)
}

func expectDoubted(t *testing.T, p *gatewaytest.Payer, sent []store.Submission) {
	t.Helper()
	if err := must.Get(p.Store.Accept(t.Context(), sent))[0].Err; !errors.Is(err, store.ErrConflict) || !strings.Contains(err.Error(), "--new-since") {
		t.Fatalf("%s gets %v", sent[0].Key, err)
	}
}

func expectReceived(p *gatewaytest.Payer, queue store.Queue, amount protocol.Amount) {
	if queue == store.Burns {
		p.ExpectHolds(shop, amount, 0)
	} else {
		p.ExpectHolds(shop, 0, amount)
	}
}

func TestWhatARepairLetStandIsNotPaidAgainThoughNoGatewaySawThat(t *testing.T) {
	for name, c := range map[string]struct {
		queue   store.Queue
		isEmpty bool
	}{"a deposit, and a backup": {store.Deposits, false}, "a deposit, and no backup": {store.Deposits, true}, "a burn": {store.Burns, false}} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				dropped, folder := erased(t, l, c.queue)
				if govern(l, repairAndResume); c.isEmpty {
					folder = t.TempDir()
				}
				must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
				p := l.StartPayer(t, folder, dollar)
				expectDoubted(t, p, dropped)
				payOne(p, "unlike", c.queue)
				p.Kill()

				must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
				p, alike := l.StartPayer(t, folder, dollar), some("alike", 1, c.queue, shop, 2*dollar)
				expectDoubted(t, p, alike)
				expectReceived(p, c.queue, 4*dollar)
				p.Kill()

				must.NoError(t, recoverWith(t, l, folder, recovery.Config{NewSince: time.Now()}))
				p = l.StartPayer(t, folder, dollar)
				p.Accept(alike...)
				p.Await(payments.Succeeded, "", alike...)
				expectReceived(p, c.queue, 6*dollar)
			})
		})
	}
}

func TestAQueuedPaymentThatIsLikeALostOrphanIsNotSent(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		dropped, folder := erased(t, l, store.Deposits)
		if err := recoverWith(t, l, folder, recovery.Config{PayQueued: true}, dropped...); !errors.Is(err, following.ErrUnrepaired) {
			t.Fatalf("before the repair, the recovery returns %v", err)
		}
		govern(l, repairAndResume)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		p := l.StartPayer(t, folder, dollar)
		payOne(p, "unlike", store.Deposits)
		p.SettleAsPaid(dropped[0])
		p.ExpectHolds(shop, 0, 4*dollar)
	})
}

func TestNewSinceLiftsNoDoubtFromAPaymentThatWasAcceptedBeforeIt(t *testing.T) {
	for name, isListedFirst := range map[string]bool{"in the first run": false, "in the second run": true} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				dropped, folder := erased(t, l, store.Deposits)
				if err := recoverWith(t, l, folder, recovery.Config{}, dropped...); !errors.Is(err, following.ErrUnrepaired) {
					t.Fatalf("before the repair, the recovery returns %v", err)
				}
				if govern(l, repairAndResume); isListedFirst {
					must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
				}
				must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true, NewSince: time.Now()}))
				p := l.StartPayer(t, folder, dollar)
				payOne(p, "unlike", store.Deposits)
				p.SettleAsPaid(dropped[0])
				alike := some("new", 1, store.Deposits, shop, 2*dollar)
				p.Accept(alike...)
				p.Await(payments.Succeeded, "", alike...)
				p.ExpectHolds(shop, 0, 6*dollar)
			})
		})
	}
}

func TestAPaymentThatIsLikeALostOrphanIsNotCalledCancelled(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		dropped, folder := erased(t, l, store.Deposits)
		govern(l, repairAndResume)
		var out strings.Builder
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{Cancel: []string{dropped[0].Key}, Out: &out}, dropped...))
		if said := out.String(); !strings.Contains(said, "Cancelled 0 payments. 0 of") || !strings.Contains(said, "in doubt, because") {
			t.Errorf("the recovery says:\n%s", said)
		}
		p := l.StartPayer(t, folder, dollar)
		payOne(p, "unlike", store.Deposits)
		p.SettleAsPaid(dropped[0])
		p.ExpectHolds(shop, 0, 4*dollar)
	})
}

func TestANewPaymentIsNotTakenForTheOrphanOfARepairThatARecoveryWaitedFor(t *testing.T) {
	for name, queue := range map[string]store.Queue{"a deposit": store.Deposits, "a burn": store.Burns} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				_, folder := erased(t, l, queue)
				if err := recoverWith(t, l, folder, recovery.Config{}); !errors.Is(err, following.ErrUnrepaired) {
					t.Fatalf("before the repair, the recovery returns %v", err)
				}
				govern(l, repairAndResume)
				must.NoError(t, recoverWith(t, l, folder, recovery.Config{NewSince: time.Now()}))
				p, alike := l.StartPayer(t, folder, dollar), some("alike", 1, queue, shop, 2*dollar)
				p.Accept(alike...)
				p.Await(payments.Succeeded, "", alike...)
				expectReceived(p, queue, 5*dollar)
			})
		})
	}
}

func TestAnOrphanThatTheDatabaseHasCastsNoDoubt(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder := t.TempDir()
		orphan(t, l, folder, payments.Succeeded, "")
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		p := l.StartPayer(t, folder, dollar)
		payOne(p, "alike", store.Deposits)
		p.ExpectHolds(shop, 0, 3*dollar)
	})
}
