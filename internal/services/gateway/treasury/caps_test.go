package treasury_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// nearTheCap starts a gateway on a bridge that has daily room for 450,000 dollars of large deposits.
func nearTheCap(t *testing.T, l *gatewaytest.Ledgers) *gatewaytest.Payer {
	caps := bridge.PackCaps(protocol.CapLimits{Daily: 500_000 * dollar, Burst: 1 << 50, Refill: time.Hour})
	l.Submit(protocol.Brindle, evmtest.Tx{From: audittest.Admin, To: l.Deployment.Brindle.Inbox, Data: bridge.Inbox.PackLowerCaps(caps)})
	setBalance(l, protocol.Ashgrove, 1_000_000*dollar)
	p := l.StartSponsor(t, t.TempDir(), nil)
	payOne(p, "approval", store.Deposits)
	return p
}

// ownAndSigned returns a deposit of the treasury and a customer's order, each of an amount.
func ownAndSigned(t *testing.T, p *gatewaytest.Payer, amount protocol.Amount) []store.Submission {
	signed := must.Get(p.Client.Authorize(t.Context(), gatewaytest.Treasury, client.Deposit(shop, amount, "large"), time.Hour))
	order := store.Payment{Key: "order", Queue: store.SponsoredDeposits, Request: payments.Request{Order: &signed}}
	return append(some("large", 1, store.Deposits, shop, amount), store.Submission{Payment: order})
}

func TestDepositsThatAreInNoBlockYetCountAgainstTheCaps(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := nearTheCap(t, l)
		l.Halt(protocol.Ashgrove, true)
		both := some("large", 2, store.Deposits, shop, 240_000*dollar)
		p.Accept(both[0])
		p.Await(payments.Sending, "", both[0])
		p.Accept(both[1])
		p.Await(payments.Queued, "caps_full", both[1])
	})
}

func TestTheTreasurysAndCustomersDepositsCountAgainstTheCapsTogether(t *testing.T) {
	for name, first := range map[string]int{"the treasury's first": 0, "the customer's first": 1, "at once": -1} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				p := nearTheCap(t, l)
				both := ownAndSigned(t, p, 240_000*dollar)
				if l.Halt(protocol.Ashgrove, true); first >= 0 {
					p.Accept(both[first])
					p.Await(payments.Sending, "", both[first])
				}
				p.Accept(both...)
				time.Sleep(15 * time.Second)
				if queues := must.Get(p.Store.Backlog(t.Context())).Queues; queues[store.Deposits].Sending+queues[store.SponsoredDeposits].Sending != 1 {
					t.Errorf("%d and %d are being sent", queues[store.Deposits].Sending, queues[store.SponsoredDeposits].Sending)
				}
			})
		})
	}
}

func TestADepositThatIsInABlockCountsOnceAgainstTheOtherQueue(t *testing.T) {
	for name, first := range map[string]int{"the treasury's": 0, "the customer's": 1} {
		t.Run(name, func(t *testing.T) {
			onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
				p := nearTheCap(t, l)
				both := ownAndSigned(t, p, 200_000*dollar)
				p.Accept(both[first])
				p.Await(payments.Sent, string(transfer.ForDepth), both[first])
				l.Halt(protocol.Ashgrove, true)
				time.Sleep(2 * time.Second)
				p.Accept(both[1-first])
				p.Await(payments.Sending, "", both[1-first])
			})
		})
	}
}

func TestAPlanHoldsItsRoomUntilItIsDropped(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := nearTheCap(t, l)
		signed := *ownAndSigned(t, p, 240_000*dollar)[1].Request.Order
		chain := p.Client.NewChain(gatewaytest.Treasury, protocol.Ashgrove, must.Get(p.Store.ChainEnd(t.Context(), protocol.Ashgrove)))
		sponsor, room := p.Client.NewSponsor(gatewaytest.Treasury, protocol.Deposits), new(sending.SharedRoom)
		chain.Share(room)
		sponsor.Share(room)
		ownFits := func() bool {
			checked := must.Get(chain.Check(t.Context(), []client.Order{client.Deposit(shop, 240_000*dollar, "")}, sending.CheckOptions{IsPlan: true}))
			must.Get(chain.Check(t.Context(), nil, sending.CheckOptions{})) // as a refill of the float does at any time
			return checked.Verdicts[0].Err == nil
		}
		signedFits := func() bool {
			batches, _, err := sponsor.Judge(t.Context(), []*sending.Offer{sponsor.Offer(1, signed, true)}, nil)
			must.NoError(t, err)
			return len(batches) == 1
		}
		if !ownFits() || signedFits() {
			t.Error("the treasury's plan holds no room")
		}
		if chain.EndPlan(); !signedFits() || ownFits() {
			t.Error("the room has not passed to the sponsor")
		}
		if sponsor.EndPlan(); !ownFits() {
			t.Error("the sponsor's dropped plan still holds room")
		}
	})
}
