package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestOnlyWhatTheHookAllowsIsSent(t *testing.T) {
	inWorld(t, func(w *world) {
		var isUp, isCleared atomic.Bool
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if !isUp.Load() {
				return nil, errors.New("it is down")
			}
			return screenBy(func(c payments.Candidate) payments.Action {
				if isCleared.Load() {
					return payments.Allow
				}
				return []payments.Action{payments.Hold, payments.Deny, "Allow ", payments.Allow}[c.Amount-dollar-1]
			})(ctx, candidates)
		}
		w.start("a")
		ids := w.accept(w.burns(alice, 1, 4)...)
		time.Sleep(5 * time.Second)
		w.await(0, payments.Queued, "screening_unavailable", ids...)

		isUp.Store(true)
		w.succeed(ids[3])
		w.await(time.Second, payments.Queued, "screening_hold", ids[0])
		w.await(0, payments.Queued, "screening_denied", ids[1])
		w.await(0, payments.Queued, "screening_unavailable", ids[2])
		w.expectSent(protocol.Payouts, 1)

		isCleared.Store(true)
		w.succeed(ids[0], ids[2])
		w.expectSent(protocol.Payouts, 3)
	})
}

func TestABacklogStaysCancellableWhileTheLedgerTakesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.Halt(protocol.Brindle, true)
		var ids []store.ID
		for number := range uint64(30) {
			ids = append(ids, w.accept(w.burn(alice, number))...)
			time.Sleep(time.Second)
		}
		w.await(0, payments.Queued, "ledger_busy", ids[20:]...)
		for _, id := range ids[20:29] {
			must.Get(w.db.Cancel(w.Context(), id))
		}
		w.Halt(protocol.Brindle, false)
		w.succeed(ids[29])
		w.succeed(ids[:20]...)
		w.expectSent(protocol.Payouts, 21)
	})
}

func TestSlowBlocksGetFewTransactionsAndLeaveFewPaymentsBehind(t *testing.T) {
	inWorld(t, func(w *world) {
		const blocks = 4
		w.start("a")
		var ids []store.ID
		for end := time.Now().Add(blocks * gatewaytest.AshgroveBlockTime); time.Now().Before(end); time.Sleep(230 * time.Millisecond) {
			ids = append(ids, w.accept(w.signed(alice, client.Deposit(shop, dollar, fmt.Sprint(len(ids))), time.Hour))...)
		}
		for _, id := range ids {
			p := w.succeed(id)
			w.With(func(world *audittest.World) {
				if took := time.Unix(int64(world.Ashgrove.At(p.Source.Block).Time), 0).Sub(p.Created); took > gatewaytest.AshgroveBlockTime+time.Second {
					w.Errorf("%s took %s to reach a block", p.IdempotencyKey, took)
				}
			})
		}
		if sent := w.transactions(protocol.Ashgrove); sent > 2*blocks+1 {
			w.Errorf("%d blocks took %d transactions", blocks, sent)
		}
	})
}

// The order is paid as it would be by a gateway that has since lost its database.
func TestADenialFailsNoOrderThatIsPaidAlready(t *testing.T) {
	t.Parallel()
	for _, reason := range []string{"reference_used", "paused"} {
		t.Run(reason, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.screen = screenBy(func(payments.Candidate) payments.Action { return payments.Deny })
				paid := w.signed(alice, client.Burn(shop, 30_000*dollar, "text"), time.Hour)
				if w.submitElsewhere(paid); reason == "paused" {
					w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPause())
					w.Step(protocol.Ashgrove)
				}
				ids := w.accept(paid, w.signed(bob, client.Burn(shop, dollar, "text"), 20*time.Second))
				w.start("a")
				if w.await(3*time.Second, payments.Queued, "screening_denied", ids[0]); reason == "paused" {
					w.resume()
				}
				w.succeed(ids[0])
				w.await(time.Minute, payments.Failed, "screening_denied", ids[1])
				w.expectSent(protocol.Payouts, 1)
			})
		})
	}
}
