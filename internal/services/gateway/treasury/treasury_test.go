package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const dollar = protocol.Unit

var (
	own, shop, suspect = gatewaytest.Treasury.Address(), common.Address{7}, common.Address{8}
	some               = gatewaytest.Payments
)

func onLedgers(t *testing.T, test func(*testing.T, *gatewaytest.Ledgers)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, gatewaytest.Run(t, own)) })
}

func setBalance(l *gatewaytest.Ledgers, side protocol.Side, amount protocol.Amount) {
	l.With(func(w *audittest.World) {
		w.Source(side.Outbound()).SetBalance(l.Deployment.End(side).Token, own, uint64(amount))
	})
}

func ofEachRoute(name string, count int) []store.Submission {
	return slices.Concat(some(name, count, store.Deposits, shop, dollar), some(name, count, store.Burns, shop, dollar), some(name, count, store.Instant, shop, dollar))
}

func TestEachPaymentIsMadeOnceThroughReorgsAndRestarts(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		folder, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
		p := l.StartPayer(t, folder, dollar)
		all := some("large", 1, store.Deposits, suspect, 100_000*dollar) // Its batch stays open after later ones have ended.
		p.Accept(all...)
		for round := range 40 {
			more := ofEachRoute(string(rune('A'+round)), 3)
			p.Accept(more...)
			all = append(all, more...)
			switch time.Sleep(900 * time.Millisecond); round % 10 {
			case 3, 7:
				l.Reorg(protocol.Side(round/5%2), 2, random)
			case 8:
				p.Kill()
				p = l.StartPayer(t, folder, dollar)
			}
		}
		p.Await(payments.Succeeded, "", all...)
		p.ExpectHolds(shop, 120*dollar, 240*dollar)
	})
}

func TestABadPaymentHoldsUpNoOther(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		setBalance(l, protocol.Ashgrove, 100*dollar)
		p := l.StartPayer(t, t.TempDir(), dollar)
		unfunded, huge := some("unfunded", 1, store.Deposits, suspect, 200*dollar), some("huge", 1, store.Burns, shop, 300_000*dollar)
		good, refusedSince := ofEachRoute("good", 2), some("refused", 1, store.Instant, common.Address{9}, dollar)
		l.Halt(protocol.Brindle, true)
		p.Accept(slices.Concat(unfunded, huge, refusedSince, good)...)
		p.Await(payments.Sending, "", refusedSince...)
		refusal := bridge.Mint.PackSetRefused(common.Address{9}, true)
		l.Submit(protocol.Brindle, evmtest.Tx{From: audittest.Admin, To: l.Deployment.Brindle.Custodian, Data: refusal})
		l.Halt(protocol.Brindle, false)

		p.Await(payments.Succeeded, "", good...)
		p.Await(payments.Failed, "amount_out_of_range", huge...)
		p.Await(payments.Failed, "recipient_refused", refusedSince...)
		p.Await(payments.Queued, "insufficient_funds", unfunded...)
		setBalance(l, protocol.Ashgrove, 200*dollar)
		p.Await(payments.Succeeded, "", unfunded...)
		p.ExpectHolds(shop, 2*dollar, 4*dollar)
	})
}

func TestInstantPaymentsWaitInOrderForTheFloatWhileOthersGoOn(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		const float = 1_000 * dollar
		setBalance(l, protocol.Brindle, float)
		p := l.StartPayer(t, t.TempDir(), float)
		large, small := some("large", 2, store.Instant, shop, 700*dollar), some("small", 1, store.Instant, shop, 50*dollar)
		deposit, burn := some("other", 1, store.Deposits, suspect, dollar), some("other", 1, store.Burns, suspect, dollar)
		overFloat := some("over", 1, store.Instant, shop, 2*float) // The float may have been lowered since it was accepted.
		large[1].Request.InstantOnly, small[0].Request.InstantOnly = true, true
		p.Accept(slices.Concat(overFloat, large, small, deposit, burn)...)

		p.Await(payments.Failed, "amount_out_of_range", overFloat...)
		p.Await(payments.Sent, string(transfer.ForDepth), deposit...)
		p.Await(payments.Queued, "float_short", large[1], small[0])
		first, second := p.Await(payments.Succeeded, "", large[1]), p.Await(payments.Succeeded, "", small[0])
		if second.Source.Block < first.Source.Block || first.Transfer.Number+second.Transfer.Number != 0 {
			t.Errorf("they were paid as %+v and %+v", first.Progress, second.Progress)
		}
		time.Sleep(time.Minute)
		p.Await(payments.Queued, "insufficient_funds", burn...)
		p.ExpectHolds(own, audittest.Opening-1_451*dollar, float)
	})
}

func TestInstantPaymentsHonourAPauseAndNeedNoAshgrove(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartPayer(t, t.TempDir(), dollar)
		l.Halt(protocol.Ashgrove, true)
		time.Sleep(time.Minute)
		both := some("instant", 2, store.Instant, shop, dollar)
		p.Accept(both[0])
		p.Await(payments.Succeeded, "", both[0])

		l.Submit(protocol.Brindle, evmtest.Tx{From: audittest.Admin, To: l.Deployment.Brindle.Bridge, Data: bridge.Endpoint.PackPause()})
		time.Sleep(2 * time.Second)
		p.Accept(both[1])
		p.Await(payments.Queued, "paused", both[1])
	})
}

func TestALedgerReferenceIsPaidOnce(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartPayer(t, t.TempDir(), dollar)
		byHand := []client.Order{client.Burn(shop, dollar, "same"), client.Burn(shop, dollar, "other amount"), client.Burn(shop, dollar, "other speed")}
		sent := must.Get(p.Client.SendBatch(t.Context(), gatewaytest.Treasury, byHand))
		named := func(text string, queue store.Queue, amount protocol.Amount) store.Submission {
			one := some(text, 1, queue, shop, amount)[0]
			one.Request.LedgerReference = text
			p.Accept(one)
			return one
		}
		same, fresh := named("same", store.Burns, dollar), named("fresh", store.Burns, dollar)
		p.Await(payments.Failed, "reference_used", named("other amount", store.Burns, 2*dollar), named("other speed", store.Instant, dollar))
		if adopted := p.Await(payments.Succeeded, "", fresh, same); adopted.Source.Hash != sent.Tx {
			t.Errorf("it shows the transaction %s, and not %s", adopted.Source.Hash, sent.Tx)
		}
		if use := must.Get(p.Client.LookUp(t.Context(), protocol.Payouts, own, client.Text("fresh"))).Uses[0]; use.State != client.Paid {
			t.Error(use)
		}
		p.ExpectHolds(shop, 4*dollar, 0)
	})
}

func TestPaymentsStayQueuedWhileTheTreasuryHasNoGas(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		setCoin := func(wei uint64) {
			l.Submit(protocol.Brindle, evmtest.Tx{Effect: func(s *state.StateDB) { s.SetBalance(own, uint256.NewInt(wei), 0) }})
			time.Sleep(2 * time.Second)
		}
		setCoin(1)
		p, both := l.StartPayer(t, t.TempDir(), dollar), some("instant", 2, store.Instant, shop, dollar)
		p.Accept(both[0])
		time.Sleep(10 * time.Second)
		p.Accept(both[1])
		p.Await(payments.Queued, "cannot_send", both[1])
		p.Await(payments.Sending, "cannot_send", both[0])
		setCoin(params.Ether)
		p.Await(payments.Succeeded, "", both...)
	})
}

// The ledger asks for no signature from the account that sends the transaction, and by default the treasury is the sponsor.
func TestAnOrderThatTheTreasuryDidNotSignCannotSpendItsMoney(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p, first := l.StartSponsor(t, t.TempDir(), nil), some("approves", 1, store.Deposits, shop, dollar)
		p.Accept(first...)
		p.Await(payments.Succeeded, "", first...)
		var unsigned []store.Submission
		for _, queue := range []store.Queue{store.SponsoredDeposits, store.SponsoredBurns} {
			for _, signature := range [][]byte{nil, evmtest.Sign(common.Hash{1}, evmtest.Key("customer"))} {
				name := fmt.Sprint(queue, len(signature))
				order := client.Authorization{
					Order: client.Order{Direction: queue.Source().Outbound(), To: suspect, Amount: dollar, Reference: name}, From: own,
					ValidBefore: uint64(time.Now().Add(time.Hour).Unix()), Bridge: l.Deployment.End(queue.Source()).Bridge, Signature: signature,
				}
				request := payments.Request{Direction: order.Direction, Order: &order, ContractAccount: true}
				unsigned = append(unsigned, store.Submission{Payment: store.Payment{Key: name, Queue: queue, Request: request}})
			}
		}
		p.Accept(unsigned...)
		p.Await(payments.Queued, "order_refused", unsigned...)
		p.ExpectHolds(suspect, 0, 0)
	})
}
