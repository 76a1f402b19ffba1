package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func instant(reference string) payments.Request {
	return payments.Request{Recipient: shop, Amount: dollar, Speed: payments.Instant, Reference: reference}
}

// slowHook takes some time for every 250 payments or fewer. It holds those whose reference is "held", and allows the others.
func slowHook(takes time.Duration) dispatch.Screener {
	return func(ctx context.Context, candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
		service.Sleep(ctx, takes*time.Duration(1+len(candidates)/250))
		for _, c := range candidates {
			decisions = append(decisions, payments.Decision{ID: c.ID, Action: payments.Allow, RetryAfter: 1})
			if c.Reference == "held" {
				decisions[len(decisions)-1].Action = payments.Hold
			}
		}
		return decisions, ctx.Err()
	}
}

func TestCancellationsHoldUpNoOtherPayment(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"hook", "nodes"} {
		t.Run(slow, func(t *testing.T) {
			inWorld(t, func(w *world) {
				kept, doomed := w.accept(instant("")), w.accept(slices.Repeat([]payments.Request{instant("")}, 200)...)
				if slow == "hook" {
					w.screen = slowHook(1500 * time.Millisecond)
				}
				if leader := w.start("a"); slow == "nodes" {
					leader.Delay(100 * time.Millisecond)
				}
				for _, id := range slices.Backward(doomed) {
					time.Sleep(100 * time.Millisecond)
					if _, err := w.db.Cancel(w.Context(), id); err != nil || w.get(kept[0]).Status != payments.Queued {
						break
					}
					w.accept(instant(""))
				}
				if w.get(kept[0]).Status == payments.Queued {
					w.Fatal("it is still queued after 20 s")
				}
				w.succeed(kept...)
			})
		})
	}
}

func TestABacklogIsScreenedByASlowHook(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = slowHook(4900 * time.Millisecond)
		large := instant("")
		large.Metadata = map[string]string{"note": strings.Repeat("x", 1_990)}
		ids := w.accept(slices.Repeat([]payments.Request{large}, 2_000)...) // They take longer than an approval lasts.
		w.start("a")
		w.succeed(ids[0], ids[len(ids)-1])
	})
}

func TestPaymentsThatComeBackEverySecondHoldUpNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"held", "unfunded"} {
		t.Run(fate, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.screen = slowHook(4 * time.Second)
				crowd, pauper := make([]payments.Request, 500), evmtest.Key("pauper")
				for i := range crowd {
					crowd[i] = w.signed(pauper, client.Deposit(shop, dollar, fmt.Sprint(i)), time.Hour)
					crowd[i].Reference = fate
				}
				waiting := w.accept(crowd...)
				w.start("a")
				w.succeed(w.accept(w.signed(alice, client.Deposit(shop, dollar, "rent"), time.Hour))...)
				for _, id := range waiting {
					if p := w.get(id); p.Status != payments.Queued || p.Reason.Code == "" {
						w.Fatalf("%s is %s %+v", p.IdempotencyKey, p.Status, p.Reason)
					}
				}
				w.expectSent(protocol.Deposits, 1)
			})
		})
	}
}

func TestAPaymentThatBreaksTheHookHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
				return nil, errors.New("500")
			}
			return slowHook(time.Millisecond)(ctx, candidates)
		}
		ids := w.accept(instant("odd"), instant(""), instant(""))
		w.start("a")
		w.succeed(ids[1:]...)
		w.await(0, payments.Queued, "screening_unavailable", ids[0])
	})
}

func TestABatchOfOrdersGoesInPartsWhereBlocksAreSmall(t *testing.T) {
	inWorld(t, func(w *world) {
		w.LimitGas(protocol.Brindle, 6_000_000)
		orders := make([]payments.Request, 60)
		for i := range orders {
			orders[i] = w.signed(alice, client.Burn(shop, dollar, fmt.Sprint(i)), time.Hour)
		}
		w.start("a")
		w.succeed(w.accept(orders[:30]...)...)
		w.submitElsewhere(orders[30:]...)
		w.expectSent(protocol.Payouts, 60)
	})
}

func TestAnOrderSaysSoWhileNoNodeTakesItsTransaction(t *testing.T) {
	inWorld(t, func(w *world) {
		w.LimitGas(protocol.Brindle, 50_000) // That is less than its estimate.
		w.start("a")
		ids := w.accept(w.burn(alice, 1))
		w.await(time.Minute, payments.Sending, "cannot_send", ids...)
		later := w.accept(w.burn(bob, 1))
		w.await(5*time.Second, payments.Queued, "cannot_send", later...)
		w.LimitGas(protocol.Brindle, 0)
		w.succeed(append(ids, later...)...)
	})
}

func TestInstantPaymentsWaitWhileOnlyAshgroveIsPaused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPause())
		w.Step(protocol.Ashgrove)
		ids := w.accept(instant(""))
		w.start("a")
		time.Sleep(10 * time.Second)
		w.await(0, payments.Queued, "paused", ids...)
		w.resume()
		w.succeed(ids...)
	})
}

func TestPaymentsOnWhichTheHookTimesOutHoldUpNoOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if slices.ContainsFunc(candidates, func(c payments.Candidate) bool { return c.Reference == "odd" }) {
				service.Sleep(ctx, 5*time.Second)
				return nil, context.DeadlineExceeded
			}
			// It must not sleep: others wait for this answer on a mutex, which stops a bubble's clock.
			return screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(ctx, candidates)
		}
		w.accept(slices.Repeat([]payments.Request{instant("odd")}, 30)...)
		good := w.accept(slices.Repeat([]payments.Request{instant("")}, 10)...)
		w.start("a")
		w.await(time.Minute, payments.Succeeded, "", good...)
	})
}

func TestACancelledOrderEndsWhileTheHookIsDownAndAnotherIsHeld(t *testing.T) {
	inWorld(t, func(w *world) {
		downAt := time.Now().Add(3 * time.Second)
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if time.Now().After(downAt) {
				return nil, errors.New("502")
			}
			return slowHook(0)(ctx, candidates)
		}
		orders := make([]payments.Request, 300) // They fill a page.
		for i := range orders {
			orders[i] = w.signed(alice, client.Deposit(shop, dollar, fmt.Sprint(i)), 20*time.Second+time.Duration(i)*time.Minute)
			orders[i].Reference = "held"
		}
		ids := w.accept(orders...)
		w.start("a")
		time.Sleep(8 * time.Second)
		must.Get(w.db.Cancel(w.Context(), ids[0]))
		w.await(10*time.Minute, payments.Cancelled, "", ids[0])
		w.expectSent(protocol.Deposits, 0)
	})
}
