package sending

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// withIssuersToken runs a test on a bridge that has minted 1,000 of Circle's FiatToken to Alice.
func withIssuersToken(t *testing.T, test func(*live, audittest.Fiat)) {
	fiat := audittest.NewFiat(t, enginetest.Alice.Address())
	fiat.Send(protocol.Deposits, enginetest.Alice.Address(), enginetest.Alice.Address(), 1_000*enginetest.Dollar)
	fiat.Relay()
	goLive(t, fiat.World, func(w *live) { test(w, fiat) })
}

func (w *live) expectCause(what string, err error, cause string) {
	w.t.Helper()
	if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), cause) {
		w.t.Errorf("%s gave %v, and should be refused with %q", what, err, cause)
	}
}

func (w *live) approveMint(owner common.Address) {
	w.Must(w.Brindle.Mine(evmtest.Tx{From: owner, To: w.Deployment.Brindle.Token, Data: reading.Token.PackApprove(w.Deployment.Brindle.Custodian, math.MaxBig256)}))
}

// payLinked has a new chain of Alice's pay a dollar each to as many new holders as one batch takes, up to count.
func (w *live) payLinked(count int, instant bool) {
	w.t.Helper()
	batch := LinkedBatch{Link: reading.NewLink(reading.LinkHash{}), Instant: instant}
	for i, order := range numbered(protocol.Payouts, "linked", 0, uint64(count)) {
		batch.Orders = append(batch.Orders, LinkedOrder{To: crypto.CreateAddress(enginetest.Creditor, uint64(i)), Amount: enginetest.Dollar, Ref: order.Ref()})
	}
	batch.Orders = batch.Orders[:batch.fitWithGaps(tariff.At(ethrpc.Header{}))]
	ctx, settle := context.WithCancel(w.ctx)
	defer settle()
	chain, unpaid := w.NewChain(enginetest.Alice, protocol.Brindle, reading.LinkHash{}), count
	w.Must(chain.Add(batch, func(left []int) { unpaid = len(left); settle() }))
	if chain.Run(ctx); unpaid > 0 {
		w.t.Errorf("%d orders are unpaid: %v", unpaid, chain.Trouble())
	}
}

func TestAnIssuersTokenIsBurnedByAnAllowance(t *testing.T) {
	withIssuersToken(t, func(w *live, _ audittest.Fiat) {
		order := NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1)
		_, err := w.Authorize(w.ctx, enginetest.Alice, order, time.Hour)
		w.expectCause("signing without an allowance", err, w.Deployment.Brindle.Custodian.String())
		must.Get(w.send(order))
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, numbered(protocol.Payouts, "s", 1, 2)))

		keys, _ := customers(130)
		var signed []Authorization
		for _, key := range keys {
			w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: key.Address(), Amount: 2 * enginetest.Dollar, Detail: 1 << 39}))
			w.approveMint(key.Address())
			signed = append(signed, w.sign(key, order))
		}
		w.SubmitBatch(w.ctx, sponsor, signed)
		w.expectQueued(protocol.Payouts, 133*enginetest.Dollar)
	})
}

func TestASenderWithoutGasGivesItsAllowanceByAPermit(t *testing.T) {
	withIssuersToken(t, func(w *live, fiat audittest.Fiat) {
		owner, mint, most := enginetest.Alice.Address(), w.Deployment.Brindle.Custodian, math.MaxBig256
		permit := crypto.Keccak256([]byte("Permit(address owner,address spender,uint256 value,uint256 nonce,uint256 deadline)"))
		domain := must.Get(must.Get(w.Client.Ledgers[protocol.Brindle].Look(w.ctx)).FundsOf(w.ctx, owner)).Domain
		digest := crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, hashWords(permit, owner[:], mint[:], most.Bytes(), nil, most.Bytes()).Bytes())
		fiat.AsIssuer("permit", owner, mint, most, most, must.Get(accountOf(enginetest.Alice).sign(digest))) // Anyone may send it.
		must.Get(w.Submit(w.ctx, sponsor, w.sign(enginetest.Alice, Burn(enginetest.Creditor, enginetest.Dollar, "gasless"))))
		w.expectQueued(protocol.Payouts, enginetest.Dollar)
	})
}

func TestAChainApprovesTheMintThatNeedsIt(t *testing.T) {
	t.Parallel()
	t.Run("burns of an issuer's token", func(t *testing.T) {
		withIssuersToken(t, func(w *live, _ audittest.Fiat) { w.payLinked(3, false) })
	})
	t.Run("a full batch of instant payments of an issuer's token", func(t *testing.T) {
		withIssuersToken(t, func(w *live, _ audittest.Fiat) { w.payLinked(maxLinked, true) })
	})
	t.Run("instant payments of version 1's token", func(t *testing.T) {
		old, _ := takenOver(t)
		goLive(t, old.World, func(w *live) { w.payLinked(3, true) })
	})
}

func TestABurnThatTheIssuerHasStoppedIsRefusedWithTheCause(t *testing.T) {
	withIssuersToken(t, func(w *live, fiat audittest.Fiat) {
		w.approveMint(enginetest.Alice.Address())
		frozen := audittest.Stop{
			Cause: "has blacklisted " + enginetest.Alice.Address().String(),
			Begin: func() { fiat.AsIssuer("blacklist", enginetest.Alice.Address()) }, Lift: func() { fiat.AsIssuer("unBlacklist", enginetest.Alice.Address()) },
		}
		for i, stop := range append(fiat.Stops(), frozen) {
			order := NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, uint64(1+i))
			signed := w.sign(enginetest.Alice, order)
			stop.Begin()
			for name, pay := range w.ways() {
				_, err := pay(order)
				w.expectCause(name, err, stop.Cause)
			}
			_, err := w.Submit(w.ctx, sponsor, signed)
			w.expectCause("an earlier order", err, stop.Cause)
			w.expectCause("an earlier order in a batch", w.SubmitBatch(w.ctx, sponsor, []Authorization{signed})[0].Err, stop.Cause)

			chain := w.NewChain(enginetest.Alice, protocol.Brindle, reading.LinkHash{})
			_, err = chain.Check(w.ctx, []Order{order}, CheckOptions{})
			w.expectCause("a linked burn", err, stop.Cause)
			if _, err = chain.Check(w.ctx, []Order{order}, CheckOptions{Instant: true}); strings.Contains(stop.Cause, "as a minter") {
				w.Must(err)
			} else {
				w.expectCause("an instant payment", err, stop.Cause)
			}

			service := w.NewSponsor(sponsor, protocol.Payouts)
			offer := service.Offer(1, signed, false)
			batches, _, err := service.Judge(w.ctx, []*Offer{offer}, nil)
			if err = errors.Join(err, offer.Err); len(batches) > 0 || err == nil || !strings.Contains(err.Error(), stop.Cause) {
				w.t.Errorf("the issuer %s, and a Sponsor makes %d batches: %v", stop.Cause, len(batches), err)
			}
			stop.Lift()
			w.Must(w.SubmitBatch(w.ctx, sponsor, []Authorization{signed})[0].Err)
		}
		w.expectQueued(protocol.Payouts, 4*enginetest.Dollar)
	})
}

func TestADepositThatTheIssuerLeavesNoRoomForIsRefusedOrWaits(t *testing.T) {
	withIssuersToken(t, func(w *live, fiat audittest.Fiat) {
		expectObstacle := func(want transfer.Reason) {
			w.t.Helper()
			c := inMemory(w.World)
			s := must.Get(c.TakeSnapshot(w.ctx, protocol.Deposits, must.Get(c.Look(w.ctx))))
			if got, err := s.Obstacle(w.ctx, must.Get(s.Entry(w.ctx, 0, 2, 0))); got != want || err != nil {
				w.t.Errorf("it waits for %q, and not %q: %v", got, want, err)
			}
		}
		must.Get(w.send(Deposit(enginetest.Creditor, 10*enginetest.Dollar, "first")))
		second := Deposit(enginetest.Creditor, 6*enginetest.Dollar, "second")
		spent := audittest.Stop{Cause: "only 9 more, and 16 would be in flight", Begin: func() { fiat.Allow(9 * enginetest.Dollar) }, Lift: func() { fiat.Allow(10 * enginetest.Dollar) }}
		for _, stop := range append(fiat.Stops(), spent) {
			stop.Begin()
			_, err := w.send(second)
			w.expectCause("a deposit", err, stop.Cause)
			expectObstacle(transfer.ForToken)
			stop.Lift()
			expectObstacle("")
		}
		fiat.AsIssuer("pause")
		second.IgnoreQueue = true
		must.Get(w.send(second))

		w.Brindle.Wait(2 * 3600) // A refund needs nothing of the token.
		w.Brindle.Pass(1)
		w.Ashgrove.Pass(1)
		expectObstacle("")
	})
}
