package recovery_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// pause takes effect ahead of all that is in the mempools.
func (w world) pause() {
	for _, side := range protocol.Sides {
		w.Submit(side, evmtest.Tx{From: audittest.Admin, To: w.Deployment.End(side).Bridge, Data: bridge.Endpoint.PackPause()})
		w.Step(side)
	}
}

func TestASnapshotIsNoticedThoughNothingWasPaidSince(t *testing.T) {
	inWorld(t, func(w world) {
		w.pause()
		unwanted := alike("unwanted")[0]
		live, beforeCancel := w.backUpQueued([]store.Submission{unwanted})
		p := w.start(live)
		must.Get(p.Store.Cancel(w.Context(), store.IDOf(unwanted.Key)))
		p.Await(payments.Cancelled, "", unwanted)
		p.Kill()
		beforeAccept := w.copyOf(live)
		w.expectStale(w.start(beforeCancel))

		p = w.start(live)
		time.Sleep(10 * time.Second)
		p.Accept(alike("wanted")[0])
		time.Sleep(2 * time.Second)
		p.Kill()
		w.expectStale(w.start(beforeAccept))
	})
}

func TestACancellationShowsOnlyOnceALinkFollowsIt(t *testing.T) {
	inWorld(t, func(w world) {
		p, caught, unwanted := w.start(w.TempDir()), alike("caught")[4:5], alike("unwanted")[0]
		time.Sleep(3 * time.Second)
		w.intoMempool(p, caught)
		w.pause()
		p.Accept(unwanted)
		must.Get(p.Store.Cancel(w.Context(), store.IDOf(unwanted.Key)))
		time.Sleep(10 * time.Second)
		must.NoError(w, p.Store.Prune(w.Context(), 0))

		p.Await(payments.Queued, store.EndingCode, unwanted)
		repeat := must.Get(p.Store.Accept(w.Context(), []store.Submission{unwanted}))[0].Payment
		listed := must.Get(p.Store.List(w.Context(), store.Filter{Status: payments.Cancelled})).Payments
		if events := must.Get(p.Store.Events(w.Context(), 0, 10)); repeat.Status != payments.Queued || len(listed)+len(events) > 0 {
			w.Errorf("it shows in %+v, %+v or %+v", repeat, listed, events)
		}
		w.halt(false)
		p.Await(payments.Cancelled, "", unwanted) // The batch that the pause has caught gives way.
		p.Await(payments.Queued, "paused", caught...)
		if events := must.Get(p.Store.Events(w.Context(), 0, 10)); len(events) == 0 || events[0].Payment.Status != payments.Cancelled {
			w.Errorf("the events are %+v", events)
		}
	})
}

func TestAPaidOrderIsNeitherListedNorCancelled(t *testing.T) {
	inWorld(t, func(w world) {
		paid := w.orders(1, time.Hour)
		live, backup := w.backUpQueued(paid)
		p := w.StartSponsor(w.T, live, nil)
		pay(p, paid)
		p.Kill()

		db := w.OpenStore(w.T, backup)
		must.Get(db.Accept(w.Context(), w.orders(2, time.Hour)))
		said, err := w.recoverWith(db, recovery.Config{Cancel: []string{paid[0].Key}})
		if !errors.Is(err, recovery.ErrUnreviewed) || strings.Contains(said, "order 1") || strings.Count(said, "order 2") != 3 || !strings.Contains(said, "Cancelled 0") {
			w.Fatalf("it ends with %v", err)
		}
		must.Get(w.recover(db))
		db.Close()
		w.StartSponsor(w.T, backup, nil).Await(payments.Succeeded, "", paid...)
	})
}

func TestACancellationShowsOnlyOnceItsLinkIsAsDeepAsItsAmountWaits(t *testing.T) {
	inWorld(t, func(w world) {
		w.pause()
		p := w.StartPayer(w.T, w.TempDir(), 0)
		time.Sleep(5 * time.Second) // The replica's start asks for a link too, which must not be the last one below.
		ends := func() reading.ChainEnds {
			return must.Get(p.Client.ChainEnds(w.Context(), store.Witness, gatewaytest.Treasury.Address()))
		}
		for lane, amount := range ends().Limits {
			unwanted := gatewaytest.Payments(amount.String(), 1, store.Deposits, shop, amount)[0]
			p.Accept(unwanted)
			must.Get(p.Store.Cancel(w.Context(), store.IDOf(unwanted.Key)))
			p.Await(payments.Cancelled, "", unwanted)
			link := ends().Last
			w.With(func(a *audittest.World) {
				if depth := a.Brindle.Tip().Number + 1 - link.Block; depth != uint64(gatewaytest.Depths[lane]) {
					w.Errorf("%s dollars are cancelled at a depth of %d", amount, depth)
				}
			})
		}
	})
}
