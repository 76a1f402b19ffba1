package dispatch_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// expectTrue compares payments that have crossed the bridge with what a new client says of their transfers.
func (w *world) expectTrue(ids []store.ID) {
	w.Helper()
	c, _ := w.Connect()
	defer c.Close()
	for _, id := range ids {
		p := w.get(id)
		t := must.Get(c.StatusOf(w.Context(), p.Transfer))
		if last := t.Leg().Destination; !t.Final() || t.Sender != p.Sender || t.Ref != p.Ref || t.Recipient != p.Recipient || t.Amount != p.Amount ||
			p.Source != (payments.Tx{Hash: t.Source.Hash, Block: t.Source.Block}) || p.Destination != (payments.Tx{Hash: last.Hash, Block: last.Block}) {
			w.Fatalf("the gateway says %+v, and the ledgers %+v", p, t)
		}
	}
}

func TestAReorgMovesAPaymentBackOnEitherLedger(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		ids, random := w.accept(w.burn(alice, 1)), rand.New(rand.NewPCG(1, 1))
		w.await(3*time.Second, payments.Sent, "depth", ids...)
		w.Halt(protocol.Brindle, true)
		w.Reorg(protocol.Brindle, 2, random)
		w.await(time.Second, payments.Sending, payment.LedgerBusy, ids...)
		rival := bridge.Minter.PackBurn(bindings.IMinterBurn{Amount: big.NewInt(int64(dollar + 1)), ChainId: common.Big1, Recipient: shop})
		w.Submit(protocol.Brindle, evmtest.Tx{From: alice.Address(), To: w.Deployment.Brindle.Bridge, Data: rival}) // An equal entry takes its number.
		w.Halt(protocol.Brindle, false)

		w.await(20*time.Second, payments.Delivered, "", ids...)
		w.Halt(protocol.Ashgrove, true)
		w.Reorg(protocol.Ashgrove, 2, random)
		w.await(time.Second, payments.Sent, "quorum", ids...)
		w.Halt(protocol.Ashgrove, false)
		if got := w.succeed(ids...); got.Transfer.Number != 2 {
			w.Errorf("it is %s", got.Transfer)
		}
		w.expectTrue(ids)
	})
}

func TestARefundAndADebtAreFollowedToTheirEndsByANewLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		deposit := w.accept(w.signed(alice, client.Deposit(suspect, dollar, "in"), time.Hour))
		w.await(10*time.Second, payments.Sent, "depth", deposit...)
		w.govern(protocol.Brindle, w.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(suspect, true))
		burn := w.accept(w.signed(alice, client.Burn(suspect, dollar, "out"), time.Hour))
		w.await(10*time.Second, payments.Sent, "depth", burn...)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(suspect))

		w.await(20*time.Second, payments.Sent, "refunding", deposit...)
		w.await(20*time.Second, payments.Owed, "recipient_blocked", burn...)
		first.kill()
		w.start("b")
		w.await(time.Minute, payments.Refunded, "recipient_refused", deposit...)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackUnBlacklist(suspect))
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(suspect))
		w.await(10*time.Second, payments.Delivered, "", burn...)
		w.succeed(burn...)
		w.expectTrue(append(burn, deposit...))
	})
}

func TestAPauseIsGivenAsTheReasonAndFailsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		sent := w.accept(w.burn(alice, 1))
		w.await(3*time.Second, payments.Sent, "depth", sent...)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPause())
		w.await(40*time.Second, payments.Sent, "pause", sent...)
		queued := w.accept(w.burn(alice, 2))
		w.await(2*time.Second, payments.Queued, "paused", queued...)

		w.resume()
		w.succeed(sent[0], queued[0])
	})
}

func TestAPaymentThatARepairVoidsSaysWhoGotTheMoney(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		ids := w.accept(w.burns(alice, 1, 2)...)
		w.await(3*time.Second, payments.Sent, "depth", ids...)
		second := w.Outbox(protocol.Payouts)[1].Entry
		w.With(func(world *audittest.World) { world.Must(world.Deliver(protocol.Payouts, second)) })
		w.await(3*time.Second, payments.Sent, "repair", ids...) // They lack two confirmations.
		w.With(func(world *audittest.World) {
			world.Ashgrove.Pass(10)
			world.Brindle.Pass(10)
			world.Repair()
			world.Resume()
		})
		w.await(2*time.Minute, payments.Voided, "void_paid", ids[1])
		w.succeed(ids[0])
	})
}

func TestABacklogOfSentPaymentsCostsABoundedNumberOfRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lacksTreasury = true // Its requests are not in step with the blocks.
		w.start("a")
		w.Halt(protocol.Ashgrove, true)
		time.Sleep(500 * time.Millisecond) // Counting begins and ends between blocks.
		requestsWhileIdle := func() int {
			time.Sleep(5 * time.Second)
			before, _ := w.Counts(protocol.Brindle)
			time.Sleep(5 * time.Second)
			after, _ := w.Counts(protocol.Brindle)
			return after - before
		}
		var ids []store.ID
		none := requestsWhileIdle()
		for i := range 30 {
			ids = append(ids, w.accept(w.signed(alice, client.Burn(shop, dollar, fmt.Sprint(i)), time.Hour))...)
			time.Sleep(500 * time.Millisecond)
		}
		if many := requestsWhileIdle(); many != none {
			w.Errorf("five blocks took %d requests with 30 open batches, and %d with none", many, none)
		}
		w.Halt(protocol.Ashgrove, false)
		w.succeed(ids...)
	})
}

func TestANewLeaderReadsEachLogOnlyAFewTimes(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		var ids []store.ID
		for number := range uint64(12) {
			ids = append(ids, w.accept(w.signed(alice, client.NumberedBurn(shop, 30_000*dollar, transfer.WindowSeries, number), time.Hour))...)
			time.Sleep(600 * time.Millisecond)
		}
		w.Halt(protocol.Ashgrove, true)
		w.Halt(protocol.Brindle, true)
		first.kill()
		served := 0
		w.With(func(world *audittest.World) { world.Brindle.Alter = func(*types.Log) { served++ } })
		w.start("b")
		time.Sleep(10 * time.Second)
		w.With(func(*audittest.World) {
			if w.Logf("the node served %d logs", served); served > 5*len(ids) {
				w.Fail()
			}
		})
		w.Halt(protocol.Ashgrove, false)
		w.Halt(protocol.Brindle, false)
		w.succeed(ids...)
	})
}

// That is how a delivery looks while the gateway's nodes of the source are a block behind the signers'.
func TestADeliveryThatIsSeenBeforeItsLastConfirmationRaisesNoAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		ids := w.accept(w.burn(alice, 1))
		w.await(3*time.Second, payments.Sent, "depth", ids...)
		entry := w.Outbox(protocol.Payouts)[0].Entry
		w.With(func(world *audittest.World) { world.Must(world.Deliver(protocol.Payouts, entry)) })
		time.Sleep(time.Second)
		w.await(0, payments.Sent, "depth", ids...)
		w.await(2*time.Second, payments.Delivered, "", ids...)
	})
}

func TestADebtIsSeenPaidWhenAReorgPutsItsPaymentInPlaceOfAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		var ids []store.ID
		for _, creditor := range []common.Address{suspect, shop} {
			ids = append(ids, w.accept(w.signed(alice, client.Burn(creditor, dollar, creditor.Hex()), time.Hour))...)
			w.await(3*time.Second, payments.Sent, "depth", ids[len(ids)-1])
			w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(creditor))
		}
		w.await(20*time.Second, payments.Owed, "recipient_blocked", ids...)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackUnBlacklist(suspect))
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackUnBlacklist(shop))
		time.Sleep(30 * time.Second)

		w.Halt(protocol.Ashgrove, true)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(suspect))
		w.Step(protocol.Ashgrove)
		w.await(2*time.Second, payments.Delivered, "", ids[0])
		time.Sleep(time.Second)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(shop))
		w.Replace(protocol.Ashgrove)
		w.Halt(protocol.Ashgrove, false)
		w.succeed(ids[1])
		w.await(0, payments.Owed, "recipient_blocked", ids[0])
	})
}

func TestABatchWhoseLogsAreSlowHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		leader := w.start("a")
		slow := w.accept(w.signed(bob, client.Burn(shop, 30_000*dollar, "text"), time.Hour))
		leader.HangOnLogs(w.await(3*time.Second, payments.Sent, "depth", slow...).Source.Block)
		for number := range uint64(20) {
			w.await(3*time.Second, payments.Sent, "depth", w.accept(w.burn(alice, number))...)
		}
		leader.HangOnLogs(0)
		w.succeed(slow...)
	})
}

func TestPaymentsEndThroughAMoveOfTheBridge(t *testing.T) {
	inWorld(t, func(w *world) {
		outdated := []payments.Request{w.burn(bob, 1), w.signed(bob, client.Deposit(shop, dollar, "late"), time.Hour)}
		early := []payments.Request{w.burn(alice, 1), w.signed(alice, client.Deposit(shop, dollar, "early"), time.Hour)}
		sealed := w.signed(carol, client.NumberedBurn(shop, dollar, transfer.WindowSeries, 1), time.Minute)
		w.With(func(world *audittest.World) { world.Move(); w.Deployment = world.Deployment })
		w.start("a")
		ids := w.accept(early...)
		w.await(10*time.Second, payments.Sent, "depth", ids[1])
		w.Halt(protocol.Brindle, true)
		overtaken := w.accept(sealed)
		w.await(2*time.Second, payments.Sending, "", overtaken...)
		w.With(func(world *audittest.World) { world.HandOver(protocol.Brindle, protocol.Ashgrove) })
		w.Halt(protocol.Brindle, false)

		w.await(10*time.Second, payments.Queued, "order_refused", w.accept(outdated...)...)
		ids = append(ids, w.accept(w.burn(alice, 2), payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar})...)
		w.succeed(ids...)
		w.await(2*time.Minute, payments.Failed, "order_expired", overtaken...)
		w.expectTrue(ids)
	})
}

func TestALaneIsNotReadAgainWhenOthersOfItsBatchMove(t *testing.T) {
	inWorld(t, func(w *world) {
		deliveries := 0
		w.With(func(world *audittest.World) {
			world.Ashgrove.Alter = func(log *types.Log) {
				if log.Topics[0] == bridge.DeliveredTopic {
					deliveries++
				}
			}
		})
		var requests []payments.Request
		for number, dollars := range []protocol.Amount{1, 2_000, 30_000} {
			requests = append(requests, w.signed(alice, client.NumberedBurn(shop, dollars*dollar, transfer.WindowSeries, uint64(number)), time.Hour))
		}
		w.start("a")
		w.succeed(w.accept(requests...)...)
		w.With(func(*audittest.World) {
			if deliveries != len(requests) {
				w.Errorf("three deliveries were read %d times", deliveries)
			}
		})
	})
}

func TestAPaymentThatIsSentToAHaltedLedgerSaysWhyItWaits(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.Halt(protocol.Ashgrove, true)
		ids := w.accept(payments.Request{Recipient: shop, Amount: dollar})
		w.await(time.Minute, payments.Sending, "ledger_unreachable", ids...)
		w.Halt(protocol.Ashgrove, false)
		w.succeed(ids...)
	})
}
