package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// revoke has a customer cancel some references on the ledger.
func (w *world) revoke(customer keys.Key, direction protocol.Direction, references ...client.Reference) {
	c, _ := w.Connect()
	defer c.Close()
	must.Get(c.Cancel(w.Context(), customer, direction, references...))
}

// unsent starts a gateway with three orders that it does not send: one is cancelled, one denied and one unfunded.
func (w *world) unsent(validFor time.Duration) ([]payments.Request, []store.ID) {
	w.screen = screenBy(func(c payments.Candidate) payments.Action {
		if c.Customer == bob.Address() {
			return payments.Deny
		}
		return payments.Allow
	})
	var requests []payments.Request
	for _, customer := range []keys.Key{alice, bob, evmtest.Key("pauper")} {
		requests = append(requests, w.signed(customer, client.Burn(shop, dollar, "rent"), validFor))
	}
	ids := w.accept(requests...)
	must.Get(w.db.Cancel(w.Context(), ids[0]))
	w.start("a")
	time.Sleep(10 * time.Second)
	for i, reason := range []string{"cancelling", "screening_denied", "insufficient_funds"} {
		w.await(0, payments.Queued, reason, ids[i])
	}
	w.expectSent(protocol.Payouts, 0)
	return requests, ids
}

func TestAnUnsentOrderSucceedsIfSomebodyElseSubmitsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		requests, ids := w.unsent(time.Hour)
		w.give(alice.Address(), requests[2].Order.From, dollar)
		time.Sleep(2 * time.Second)
		w.submitElsewhere(requests...)
		w.succeed(ids...)
		w.expectSent(protocol.Payouts, 3)
	})
}

func TestAnUnsentOrderEndsOnceItsTimeIsUpInAFinalBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		_, ids := w.unsent(20 * time.Second)
		w.Halt(protocol.Brindle, true)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPause())
		time.Sleep(15 * time.Second)
		w.Step(protocol.Brindle)
		time.Sleep(10 * time.Second)
		w.await(0, payments.Queued, "cancelling", ids[0])
		w.Halt(protocol.Brindle, false)
		w.await(time.Minute, payments.Cancelled, "", ids[0])
		w.await(time.Minute, payments.Failed, "screening_denied", ids[1])
		w.await(time.Minute, payments.Failed, "order_expired", ids[2])
		w.expectSent(protocol.Payouts, 0)
	})
}

func TestAnUnsentOrderEndsOnceItsSenderRevokesOrReplacesIt(t *testing.T) {
	inWorld(t, func(w *world) {
		_, ids := w.unsent(time.Hour)
		w.revoke(bob, protocol.Payouts, client.Text("rent"))
		w.succeed(w.accept(w.signed(alice, client.Burn(shop, dollar, "rent"), time.Hour))...)
		w.await(time.Minute, payments.Failed, "reference_used", ids[0])
		w.await(time.Minute, payments.Failed, "screening_denied", ids[1])
		w.expectSent(protocol.Payouts, 1)
	})
}

func TestDepositsWaitInTheirQueuesWhileTheDollarIsPaused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackPause())
		w.Step(protocol.Ashgrove)
		own := payments.Request{Recipient: shop, Amount: dollar}
		ids := w.accept(own, own, w.signed(alice, client.Deposit(shop, dollar, "rent"), time.Hour))
		w.start("a")
		w.await(15*time.Second, payments.Queued, "paused", ids...)
		must.Get(w.db.Cancel(w.Context(), ids[0]))
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackUnpause())
		w.succeed(ids[1:]...)
		w.expectSent(protocol.Deposits, 2)
	})
}

func TestAnOrderBehindItsWindowDoesNotFailOnANodeThatLacksItsLog(t *testing.T) {
	inWorld(t, func(w *world) {
		paid := w.burn(alice, 1)
		for _, order := range []payments.Request{paid, w.burn(alice, 2), w.burn(alice, 66)} {
			w.submitElsewhere(order)
		}
		block := w.Outbox(protocol.Payouts)[0].Block
		w.With(func(world *audittest.World) {
			world.Brindle.Hide = func(log types.Log) bool { return log.BlockNumber == block }
		})
		ids := w.accept(paid)
		w.start("a")
		time.Sleep(20 * time.Second)
		w.await(0, payments.Queued, "reference_used", ids...)
		w.With(func(world *audittest.World) { world.Brindle.Hide = nil })
		w.succeed(ids...)
	})
}

func TestAPaidOrderIsAdoptedOnlyWithItsSendersSignature(t *testing.T) {
	inWorld(t, func(w *world) {
		setCode := func(code []byte) {
			w.Submit(protocol.Brindle, evmtest.Tx{Effect: func(s *state.StateDB) { s.SetCode(suspect, code, 0) }})
			time.Sleep(2 * time.Second)
		}
		unsigned := func(reference string) payments.Request {
			request := w.signed(alice, client.Burn(shop, dollar, reference), time.Hour)
			request.Order.Signature, request.ContractAccount = []byte{0}, true
			return request
		}
		w.give(alice.Address(), suspect, 10*dollar)
		setCode(program.New().Push(0x1626ba7e).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes())
		copied, first, second := unsigned("rent"), unsigned("first"), unsigned("second")
		first.Order.From, second.Order.From = suspect, suspect
		w.submitElsewhere(w.signed(alice, client.Burn(shop, dollar, "rent"), time.Hour), first, second)
		w.start("a")
		first.Order.ValidBefore++ // The account accepts it, though no transaction had it.
		ids := w.accept(copied, first)
		w.await(time.Minute, payments.Failed, "reference_used", ids[0])
		w.await(time.Minute, payments.Succeeded, "paid_by_another_order", ids[1])
		setCode(program.New().Op(vm.INVALID).Bytes())
		w.succeed(w.accept(second)...)
	})
}

func TestOnlyNumbersOfTheWindowMustFitIt(t *testing.T) {
	inWorld(t, func(w *world) {
		invoice := func(customer keys.Key) payments.Request {
			return w.signed(customer, client.NumberedBurn(shop, dollar, "invoice", 1042), time.Hour)
		}
		w.submitElsewhere(w.burn(bob, 1), invoice(bob))
		ids := w.accept(w.burn(alice, 1), invoice(alice))
		w.start("a")
		w.succeed(ids...)
	})
}

func invoice(speed payments.Speed, text string) payments.Request {
	return payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar, Speed: speed, LedgerReference: text}
}

// forget prunes all payments that have ended.
func (w *world) forget() { must.NoError(w, w.db.Prune(w.Context(), -time.Hour)) }

func TestALedgerReferencePaysOneDepositAtEitherSpeedAfterTheRetention(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.sealInstant("a")
		w.start("a")
		payout := payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar, LedgerReference: "c"}
		w.succeed(append(old, w.accept(payout)...)...)
		w.forget()
		ids := w.accept(invoice(payments.Standard, "a"), invoice(payments.Standard, "c"))
		w.await(time.Minute, payments.Failed, "reference_used", ids[0])
		w.succeed(ids[1])
	})
}

func TestALedgerReferenceWhoseLogsAreGoneHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.sealInstant("a")
		w.start("a")
		block := w.succeed(old...).Source.Block
		time.Sleep(20 * time.Second)
		w.forget()
		w.With(func(world *audittest.World) {
			world.Brindle.Hide = func(log types.Log) bool { return log.BlockNumber == block }
		})
		ids := w.accept(invoice(payments.Instant, "a"), instant(""))
		w.succeed(ids[1])
		w.await(0, payments.Queued, "reference_used", ids[0])
		w.With(func(world *audittest.World) { world.Brindle.Hide = nil })
		if again := w.succeed(ids[0]); again.Source.Block != block {
			w.Errorf("it was paid in the blocks %d and %d", block, again.Source.Block)
		}
	})
}

func TestARefundThatIsOwedIsOwedToItsSender(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		ids := w.accept(w.signed(alice, client.Deposit(suspect, dollar, "in"), time.Hour))
		w.await(10*time.Second, payments.Sent, "depth", ids...)
		w.govern(protocol.Brindle, w.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(suspect, true))
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(alice.Address()))
		w.await(time.Minute, payments.Owed, "sender_blocked", ids...)
	})
}

func TestAClientDoesNotDepositATextThatWasPaidInstantly(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sealInstant("a")
		leader := w.start("a")
		w.succeed(w.accept(payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar, LedgerReference: "b"})...)
		leader.kill()
		c, _ := w.Connect()
		defer c.Close()
		if _, err := c.Send(w.Context(), company, client.Deposit(shop, dollar, "a")); !errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrRefused) {
			w.Errorf("it gave %v", err)
		}
		must.Get(c.Send(w.Context(), company, client.Deposit(shop, dollar, "b")))
		w.expectSent(protocol.Deposits, 1)
	})
}
