package dispatch_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// stub is a Carrier that sends nothing, and calls a function at each Plan and Carry.
type stub struct {
	queue store.Queue
	act   func()
}

func (s stub) Queues() []store.Queue { return []store.Queue{s.queue} }
func (s stub) Carry(context.Context, store.Batch, func([]int64)) func() bool {
	s.act()
	return func() bool { return true }
}

func (s stub) Plan(context.Context, store.Queue, []store.Payment) (dispatch.Plan, error) {
	s.act()
	return dispatch.Plan{}, nil
}

func TestANewLeaderPlansNoDepositUntilBothQueuesBatchesAreRead(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		w.Halt(protocol.Ashgrove, true)
		w.await(10*time.Second, payments.Sending, "", w.accept(w.signed(alice, client.Deposit(shop, dollar, "order"), time.Hour))...)
		first.kill()
		w.Halt(protocol.Ashgrove, false)
		w.accept(payments.Request{Recipient: shop, Amount: dollar})

		var isRead atomic.Bool
		planned := make(chan bool, 1)
		nodes, _ := w.Connect()
		defer nodes.Close()
		d := dispatch.New(dispatch.Options{
			Store: w.db, Client: nodes, Replica: "b", Log: slog.New(slog.DiscardHandler),
			Carriers: func(context.Context, *store.Term) ([]dispatch.Carrier, error) {
				return []dispatch.Carrier{
					&stub{store.SponsoredDeposits, func() { time.Sleep(20 * time.Second); isRead.Store(true) }},
					&stub{store.Deposits, sync.OnceFunc(func() { planned <- isRead.Load() })},
				}, nil
			},
		})
		ctx, stop := context.WithCancel(w.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		if running.Go(func() { d.Run(ctx) }); !<-planned {
			w.Error("it planned the treasury's deposits before it had read the customers' batch")
		}
	})
}

func TestAnOrderThatIsCancelledAsItExpiresEndsAsCancelled(t *testing.T) {
	inWorld(t, func(w *world) {
		id, term := w.accept(w.burn(alice, 1))[0], must.Get(w.db.Lease(w.Context(), "a", time.Minute))
		judged := must.Get(term.Queued(w.Context(), store.SponsoredBurns, 1))[0]
		must.Get(w.db.Cancel(w.Context(), id))
		must.Get(term.Seal(w.Context(), nil, []store.Verdict{{Seq: judged.Seq, Reason: payments.Reason{Code: payment.OrderExpired}}}))
		w.await(0, payments.Cancelled, "", id)
	})
}

func TestANewLeaderShowsAtOnceWhatHappenedWhileNoneLed(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		w.Halt(protocol.Ashgrove, true)
		var ids []store.ID
		for number := range uint64(60) {
			ids = append(ids, w.accept(w.burn(alice, number))...)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		first.kill()
		w.Halt(protocol.Ashgrove, false)
		time.Sleep(time.Minute)
		w.start("b")
		w.await(3*time.Second, payments.Succeeded, "", ids...)
	})
}
