package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// give moves backed tokens at the front of Brindle's next block.
func (w *world) give(from, to common.Address, amount protocol.Amount) {
	data := audittest.Dollar.PackTransfer(to, big.NewInt(int64(amount)))
	w.Submit(protocol.Brindle, evmtest.Tx{From: from, To: w.Deployment.Brindle.Token, Data: data})
}

// submitElsewhere has another sponsor carry out some orders.
func (w *world) submitElsewhere(requests ...payments.Request) {
	c, _ := w.Connect()
	defer c.Close()
	var orders []client.Authorization
	for _, r := range requests {
		orders = append(orders, *r.Order)
	}
	for _, result := range c.SubmitBatch(w.Context(), carol, orders) {
		must.NoError(w, result.Err)
	}
}

func TestOrdersThatCannotBePaidFailWithTheirReasonsAndHoldUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(suspect))
		w.submitElsewhere(w.signed(bob, client.Burn(shop, 2*dollar, "used"), time.Hour))
		time.Sleep(5 * time.Second)
		const validFor = 20 * time.Second
		forged := w.signed(bob, client.Deposit(shop, dollar, "forged"), validFor)
		forged.Order.From, forged.ContractAccount = alice.Address(), true
		bad := map[string]payments.Request{
			"insufficient_funds":  w.signed(evmtest.Key("pauper"), client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1), validFor),
			"recipient_refused":   w.signed(bob, client.NumberedBurn(suspect, dollar, transfer.WindowSeries, 1), validFor),
			"amount_out_of_range": w.signed(bob, client.NumberedBurn(shop, 500_000*dollar, transfer.WindowSeries, 2), validFor),
			"order_expired":       w.signed(bob, client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1_000), 10*time.Second),
			"reference_used":      w.signed(bob, client.Burn(shop, dollar, "used"), time.Hour),
			"order_refused":       forged,
		}
		for reason, request := range bad {
			defer w.await(3*time.Minute, payments.Failed, reason, w.accept(request)...)
		}
		good := w.accept(w.burn(alice, 1), w.signed(bob, client.Burn(shop, dollar, "text"), time.Hour), w.signed(alice, client.Deposit(shop, dollar, "text"), time.Hour))
		w.start("a")
		w.succeed(good...)
		w.expectSent(protocol.Payouts, 3)
		w.expectSent(protocol.Deposits, 1)
	})
}

func TestOrdersFarAheadOfTheirWindowWaitForTheirTurnThroughReorgs(t *testing.T) {
	inWorld(t, func(w *world) {
		requests, random := w.burns(alice, 1, 300), rand.New(rand.NewPCG(1, 1))
		slices.Reverse(requests)
		ids := w.accept(requests...)
		w.start("a")
		w.await(2*time.Second, payments.Queued, "earlier_orders", ids[0])
		for range 5 {
			time.Sleep(3100 * time.Millisecond)
			w.Reorg(protocol.Brindle, 2, random)
		}
		w.succeed(ids...)
		w.expectSent(protocol.Payouts, 300)
	})
}

func TestAnOrderBeyondItsWindowNamesTheNumbersThatLetItThrough(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.succeed(w.accept(w.burn(alice, 54))...)
		ids := w.accept(w.burn(alice, 119))
		message := w.await(5*time.Second, payments.Queued, "earlier_orders", ids...).Reason.Message
		if strings.Contains(message, "earlier orders") || !strings.Contains(message, "uses or cancels a number from 55 to 118") {
			w.Errorf("with no earlier order left, it says: %s", message)
		}
		w.succeed(append(w.accept(w.burn(alice, 55)), ids...)...)
	})
}

func TestNoLaterOrderMakesOneExpireThatIsHeldForScreening(t *testing.T) {
	inWorld(t, func(w *world) {
		var isCleared atomic.Bool
		w.screen = screenBy(func(c payments.Candidate) payments.Action {
			if c.Amount == dollar+3 && !isCleared.Load() {
				return payments.Hold
			}
			return payments.Allow
		})
		ids := w.accept(w.burns(alice, 1, 100)...)
		w.start("a")
		w.succeed(ids[3:66]...)
		w.expectSent(protocol.Payouts, 65)
		isCleared.Store(true)
		w.succeed(ids...)
	})
}

func TestAnOrderThatIsPassedOverCostsNoMoreGasAndEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		w.Halt(protocol.Brindle, true)
		shortLived := w.signed(alice, client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1), time.Minute)
		large := w.signed(bob, client.NumberedBurn(shop, 900*dollar, transfer.WindowSeries, 1), time.Hour)
		ids := w.accept(shortLived, large, w.burn(carol, 1))
		w.await(2*time.Second, payments.Sending, "", ids...)
		w.give(alice.Address(), carol.Address(), audittest.Opening)
		w.give(bob.Address(), carol.Address(), audittest.Opening-100*dollar)
		w.Halt(protocol.Brindle, false)

		w.await(3*time.Second, payments.Sent, "depth", ids[2])
		w.await(5*time.Second, payments.Sending, "passed_over", ids[:2]...)
		w.await(30*time.Second, payments.Succeeded, "", ids[2])
		first.kill()
		w.start("b")
		w.await(2*time.Minute, payments.Failed, "order_expired", ids[0])
		if time.Now().Unix() < int64(shortLived.Order.ValidBefore) || w.transactions(protocol.Brindle) != 1 {
			w.Fatalf("it failed at %d, after %d transactions", time.Now().Unix(), w.transactions(protocol.Brindle))
		}

		w.succeed(w.accept(w.burns(bob, 2, 64)...)...)
		w.expectSent(protocol.Payouts, 64)
		w.give(carol.Address(), bob.Address(), 1_000*dollar)
		w.succeed(ids[1])
	})
}

func TestAnAccountThatFailsOnlyInBlocksCannotDrainTheCompany(t *testing.T) {
	inWorld(t, func(w *world) {
		accept := program.New().Push(0x1626ba7e).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes()
		code := program.New().Op(vm.GASPRICE, vm.ISZERO).Push(6).Op(vm.JUMPI, vm.INVALID, vm.JUMPDEST).Append(accept).Bytes()
		w.Submit(protocol.Brindle, evmtest.Tx{Effect: func(s *state.StateDB) { s.SetCode(suspect, code, 0) }})
		w.give(alice.Address(), suspect, 10*dollar)
		time.Sleep(2 * time.Second)
		request := w.signed(alice, client.Burn(shop, dollar, "text"), time.Minute)
		request.Order.From, request.ContractAccount = suspect, true
		w.start("a")
		w.await(3*time.Minute, payments.Failed, "order_expired", w.accept(request)...)
		if sent := w.transactions(protocol.Brindle); sent == 0 || sent > 3 {
			w.Errorf("the company paid for %d transactions", sent)
		}
	})
}

// That is what clients' retries come to after the database was lost.
func TestOrdersThatArePaidAlreadyAreAdoptedEvenFromBehindTheirWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		requests := w.burns(alice, 1, 200)
		for some := range slices.Chunk(requests[1:], 10) {
			w.submitElsewhere(some...)
		}
		ids, before := w.accept(requests...), w.transactions(protocol.Brindle)
		w.start("a")
		w.await(time.Minute, payments.Failed, "number_expired", ids[0])
		w.succeed(ids[1:]...)
		w.expectTrue(ids[1:])
		if sent := w.transactions(protocol.Brindle) - before; sent > 0 {
			w.Errorf("the gateway sent %d transactions", sent)
		}
	})
}

func screenBy(decide func(payments.Candidate) payments.Action) func(context.Context, []payments.Candidate) ([]payments.Decision, error) {
	return func(_ context.Context, candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
		for _, c := range candidates {
			decisions = append(decisions, payments.Decision{ID: c.ID, Action: decide(c), RetryAfter: 5})
		}
		return decisions, nil
	}
}

func TestAnOrderWhoseEarlierPaymentTheNodesCannotShowHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		old, recent := w.burn(bob, 1), w.burn(carol, 1)
		w.submitElsewhere(old)
		w.submitElsewhere(recent)
		block := w.Outbox(protocol.Payouts)[0].Block
		w.With(func(world *audittest.World) {
			world.Brindle.Hide = func(log types.Log) bool { return log.BlockNumber == block }
		})
		time.Sleep(10 * time.Second)
		ids := w.accept(old, recent, w.burn(alice, 1))
		w.start("a")
		w.succeed(ids[1:]...)
		w.await(2*time.Second, payments.Queued, "reference_used", ids[0])
		w.With(func(world *audittest.World) { world.Brindle.Hide = nil })
		w.succeed(ids[0])
	})
}

func TestANumberThatItsSenderHasCancelledIsNotSent(t *testing.T) {
	inWorld(t, func(w *world) {
		c, _ := w.Connect()
		defer c.Close()
		must.Get(c.Cancel(w.Context(), alice, protocol.Payouts, client.Number(transfer.WindowSeries, 2)))
		ids := w.accept(w.burns(alice, 1, 3)...)
		w.start("a")
		w.await(3*time.Second, payments.Failed, "reference_used", ids[1])
		w.succeed(ids[0], ids[2])
	})
}

func TestOrdersAreBackInABlockRightAfterAReorgThatDropsSome(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				const batches = 6
				w.start("a")
				w.Halt(protocol.Brindle, true)
				for number := range uint64(batches) {
					w.accept(w.burn(alice, number))
					if time.Sleep(1010 * time.Millisecond); number%3 == 2 {
						w.Step(protocol.Brindle)
					}
				}
				w.Reorg(protocol.Brindle, 2, rand.New(rand.NewPCG(seed, 1))) // The gateway has yet to see the second block.
				time.Sleep(time.Second)
				w.Step(protocol.Brindle)
				w.expectSent(protocol.Payouts, batches)
			})
		})
	}
}

func TestAnOrderThatWasAllowedKeepsItsOwnReasonPastItsDeadline(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = screenBy(func(payments.Candidate) payments.Action { return payments.Allow })
		ids := w.accept(w.signed(alice, client.Burn(shop, 1_000_000_000*dollar, "too much"), 30*time.Second))
		w.start("a")
		refused := w.await(20*time.Second, payments.Queued, "amount_out_of_range", ids...)
		w.Halt(protocol.Brindle, true)
		time.Sleep(2 * time.Minute) // Its approval lapses.
		w.Halt(protocol.Brindle, false)
		w.await(2*time.Minute, payments.Failed, refused.Reason.Code, ids...)
	})
}

func TestAnOrderThatScreeningKeepsWaitingEndsAtItsDeadline(t *testing.T) {
	for name, screen := range map[string]dispatch.Screener{
		"held": func(_ context.Context, asked []payments.Candidate) (decisions []payments.Decision, _ error) {
			for i := range asked {
				decisions = append(decisions, payments.Decision{ID: asked[i].ID, Action: payments.Hold, RetryAfter: 86_400})
			}
			return decisions, nil
		},
		"the hook is down": func(context.Context, []payments.Candidate) ([]payments.Decision, error) {
			return nil, errors.New("502")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				unpaid, paid := w.signed(alice, client.Burn(shop, dollar, "unpaid"), 30*time.Second), w.signed(alice, client.Burn(shop, dollar, "paid"), 30*time.Second)
				ids := w.accept(unpaid, paid)
				w.screen = screen
				w.start("a")
				w.submitElsewhere(paid)
				w.await(2*time.Minute, payments.Failed, "order_expired", ids[0])
				w.succeed(ids[1])
				w.expectSent(protocol.Payouts, 1)
			})
		})
	}
}
