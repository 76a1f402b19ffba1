package sending

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func fast(order Order) Order {
	order.Fast = true
	return order
}

func row(order Order) Order {
	order.IsRow = true
	return order
}

func withFee(order Order) Order {
	order.Fee, order.FeeTo = dollar/100, collector
	return order
}

// fill has Alice fill one of her own deposits.
func (r *routes) fill(order Order) {
	sent := order.asSent()
	deposit := evmtest.FastDeposit{From: alice.Address(), Ref: sent.Ref(), Offer: sent.offer(), Payments: []protocol.Payment{{Recipient: sent.To, Amount: sent.Amount}}}
	r.mine(2, deposit.Fill(alice.Address(), r.base.Brindle.Bridge, 1_000))
}

func TestAFastDepositIsFilledHoweverItIsSentAndPaysOnceAtAnySpeed(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := func(i int) Order { return fast(Deposit(bob, 100*dollar, fmt.Sprint(i))) }
		first := must.Get(r.send(order(0)))
		must.Get(r.SendBatch(r.ctx, alice, []Order{order(1)}))
		must.Get(r.Submit(r.ctx, sponsor, r.sign(order(2))))
		must.NoError(t, r.SubmitBatch(r.ctx, sponsor, []Authorization{r.sign(order(3))})[0].Err)
		chain, isSettled := r.NewChain(alice, protocol.Ashgrove, reading.LinkHash{}), make(chan []int)
		go chain.Run(r.ctx)
		linked := LinkedBatch{Link: reading.NewLink(chain.End()), FillFeeBps: DefaultFillFeeBps, Orders: []LinkedOrder{{To: bob, Amount: 100 * dollar, Ref: order(4).Ref()}}}
		must.NoError(t, chain.Add(linked, func(unpaid []int) { isSettled <- unpaid }))
		<-isSettled

		for i := range 5 {
			r.fill(order(i))
		}
		r.expectBalance(r.base, protocol.Brindle, bob, 5*(100*dollar-dollar/20))
		for _, entry := range must.Get(r.base.Undelivered(protocol.Deposits, 0)) {
			if entry.Deadline() < r.nodes[1].Tip().Time+25*3600 {
				r.Errorf("%+v expires too soon for a filler", entry)
			}
		}
		if again := must.Get(r.send(Deposit(bob, 100*dollar, "0"))); !again.Repeat || again.Tx != first.Tx {
			r.Errorf("at the usual speed, it gave %+v", again)
		}
		dear, brief := order(5), order(5)
		dear.FillFeeBps, brief.Lifetime = MaxFillFeeBps+1, time.Hour
		for reason, order := range map[string]Order{"over the most that is allowed, 100": dear, "26 hours": brief, "only a deposit": fast(Burn(bob, dollar, "5"))} {
			_, err := r.send(order)
			r.expectRefusal(err, reason)
		}
		_, err := r.SendBatch(r.ctx, alice, []Order{order(5), Deposit(bob, dollar, "6")})
		r.expectRefusal(err, "one speed")
	})
}

func TestAQuoteSaysWhetherDepositsLikeItWereFilled(t *testing.T) {
	goRoutes(t, func(r *routes) {
		for i, dollars := range []protocol.Amount{100, 120, 80, 2, 100} {
			order := fast(Deposit(bob, dollars*dollar, fmt.Sprint(i)))
			if i == 4 { // It is still under way.
				must.NoError(t, r.base.Relay(protocol.Deposits))
			}
			if must.Get(r.send(order)); i < 2 {
				r.fill(order)
			}
		}
		quote := func(dollars protocol.Amount, feeBps uint16) reading.FastQuote {
			return *must.Get(r.QuoteOrder(r.ctx, alice.Address(), Order{Direction: protocol.Deposits, Amount: dollars * dollar, Fast: true, FillFeeBps: feeBps})).Fast
		}
		if got := quote(100, 0); got.Fee != dollar/20 || got.Received != 100*dollar-dollar/20 || got.Offered != 3 || got.Filled != 2 {
			r.Errorf("the quote is %+v", got)
		}
		if got := quote(2, 0); got.Offered != 1 || got.Filled != 0 || got.WaitSeconds != got.UnfilledSeconds || got.WaitSeconds == 0 {
			r.Errorf("a small deposit's quote is %+v", got)
		}
		if got := quote(100, 1); got.Offered != 0 {
			r.Errorf("a lower fee's quote is %+v", got)
		}
		r.mine(2, evmtest.Tx{From: r.base.Admin.Address(), To: r.base.Brindle.Bridge, Data: bridge.Endpoint.PackPause()})
		if got := quote(100, 0); got.Filled != 2 || got.WaitSeconds != got.UnfilledSeconds {
			r.Errorf("the quote in a pause is %+v", got)
		}
	})
}

func TestAQuotesWaitIgnoresTheTimeOfBlockZero(t *testing.T) {
	goRoutes(t, func(r *routes) {
		r.base.Nodes[protocol.Ashgrove].Blocks[0].Time = 1
		quote := must.Get(r.QuoteOrder(r.ctx, alice.Address(), fast(Deposit(bob, dollar, "1"))))
		if quote.Fast.UnfilledSeconds > 60 {
			r.Errorf("two confirmations take %d s", quote.Fast.UnfilledSeconds)
		}
	})
}

func TestAFastRowLeavesItsRecipientExactlyItsAmount(t *testing.T) {
	for _, feeBps := range []uint16{1, 5, 33, MaxFillFeeBps} {
		for _, first := range []protocol.Amount{1, 12_500_000, protocol.MaxAmount - 30_000} {
			for amount := first; amount < first+30_000; amount++ {
				sent := Order{Direction: protocol.Deposits, Amount: amount, IsRow: true, Fast: true, FillFeeBps: feeBps}.asSent()
				less := sent
				if less.Amount--; sent.least() != amount || less.least() == amount {
					t.Fatalf("a row of %d at %d is sent as %d", amount, feeBps, sent.Amount)
				}
			}
		}
	}
}

func TestARowIsPaidOnceAcrossPayersAndSpeeds(t *testing.T) {
	goRoutes(t, func(r *routes) {
		for _, side := range protocol.Sides {
			must.NoError(t, r.base.Fund(side, sponsor.Address(), 100*dollar))
		}
		for _, paid := range []Order{row(Deposit(bob, 10*dollar, "a")), fast(row(Deposit(bob, 10*dollar, "b"))), row(Burn(bob, 10*dollar, "c"))} {
			sent := must.Get(r.send(paid))
			plain, fresh, edited := paid, paid, paid
			plain.Fast, fresh.Fast, fresh.Reference, edited.Amount = false, false, paid.Reference+" fresh", paid.Amount+1
			if again := must.Get(r.send(plain)); !again.Repeat || again.Tx != sent.Tx {
				r.Errorf("its payer's retry gave %+v", again)
			}
			if _, err := r.send(edited); !errors.Is(err, reading.ErrConflict) {
				r.Errorf("an edited row gave %v", err)
			}
			if own := must.Get(r.Review(r.ctx, alice.Address(), []Order{plain})); !r.Pays(own.Verdicts[0].Use.Payment, plain) {
				r.Errorf("its payer's review is %+v", own)
			}

			payer, both := RowPayer{alice.Address(), sent.MinBlock[paid.Direction.Source()]}, []Order{fresh, plain}
			_, err := r.SendBatch(r.ctx, sponsor, both)
			blamed, _ := errors.AsType[*OrderError](err)
			if other, _ := errors.AsType[*RowPaidError](err); !errors.Is(err, reading.ErrRefused) || blamed.Index != 1 || other.RowPayer != payer {
				r.Errorf("another payer's batch gave %v", err)
			}
			if review := must.Get(r.Review(r.ctx, sponsor.Address(), both)); !slices.Equal(review.RowPayers, []RowPayer{{}, payer}) || review.Verdicts[1].Obstacle != RowPaid {
				r.Errorf("another payer's review is %+v", review)
			}

			side := paid.Direction.Source()
			chain, isSettled := r.NewChain(sponsor, side, must.Get(r.LastLink(r.ctx, side, sponsor.Address())).Hash), make(chan []int)
			if got := must.Get(chain.Check(r.ctx, both, CheckOptions{})).Verdicts; got[0].Err != nil || got[1].Payer != payer {
				r.Errorf("a chain's verdicts are %+v", got)
			}
			running, stop := context.WithCancel(r.ctx)
			go chain.Run(running)
			linked := LinkedBatch{Link: reading.NewLink(chain.End()), Rows: true, Orders: []LinkedOrder{{To: bob, Amount: fresh.Debit(), Ref: fresh.Ref()}, {To: bob, Amount: plain.Debit(), Ref: plain.Ref()}}}
			must.NoError(t, chain.Add(linked, func(unpaid []int) { isSettled <- unpaid }))
			if unpaid := <-isSettled; !slices.Equal(unpaid, []int{1}) {
				r.Errorf("a chain left out %v", unpaid)
			}
			stop()
			_, err = r.send(fresh)
			r.expectRefusal(err, "has paid this row")
		}
	})
}

func TestTheLargestBatchOfFastRowsFits(t *testing.T) {
	goRoutes(t, func(r *routes) {
		var orders []Order
		for i := range MaxRows + 1 {
			orders = append(orders, fast(row(Deposit(common.Address{0xb0, byte(i)}, dollar, fmt.Sprint(i)))))
		}
		if _, err := r.SendBatch(r.ctx, alice, orders); !errors.Is(err, reading.ErrTooLarge) {
			r.Errorf("one row more gave %v", err)
		}
		must.Get(r.SendBatch(r.ctx, alice, orders[1:]))
		estimated, spare := workOf(orders[0], groupsOf(protocol.DefaultLaneLimits, orders[1:]))
		if most := estimated.Plus(spare).Osaka; r.nodes[1].lastGas > most {
			r.Errorf("it took %d gas, and was allowed %d", r.nodes[1].lastGas, most)
		}
	})
}

func TestSignedOrdersPayTheirFeesByEveryMethod(t *testing.T) {
	goRoutes(t, func(r *routes) {
		account := SmartAccount{Account: common.Address{0xc9}, Key: alice}
		for _, side := range protocol.Sides {
			must.NoError(t, r.base.Fund(side, account.Account, 100*dollar))
			r.mine(uint64(1+side), evmtest.Tx{Effect: func(s *state.StateDB) {
				s.SetCode(account.Account, program.New().Push(0x1626ba7e).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes(), 0)
			}})
		}
		var batch []Authorization
		methods := map[method]bool{}
		for i, key := range []reading.Key{alice, account, alice, account} {
			named := withFee(NumberedBurn(bob, dollar, transfer.WindowSeries, uint64(1+i)))
			named.Submitter = sponsor.Address()
			for _, order := range []Order{withFee(Deposit(bob, dollar, fmt.Sprint(i))), withFee(Burn(bob, dollar, fmt.Sprint(i))), named} {
				var a Authorization // A sponsor gets it as JSON.
				must.NoError(t, json.Unmarshal(must.Get(json.Marshal(must.Get(r.Authorize(r.ctx, key, order, time.Hour)))), &a))
				if methods[r.newSubmitted(a, false).carrier().method] = true; i < 2 {
					must.Get(r.Submit(r.ctx, sponsor, a))
				}
				batch = append(batch, a)
			}
		}
		forged, stripped, early := batch[8], batch[7], r.sign(withFee(NumberedBurn(bob, dollar, transfer.WindowSeries, 500)))
		forged.Numbered.Number, stripped.Form = 9, Plain
		_, err := r.Submit(r.ctx, alice, batch[8])
		r.expectRefusal(err, "may submit the order")
		r.expectRefusal(r.SubmitBatch(r.ctx, alice, batch[11:])[0].Err, "may submit the order")
		_, err = r.Submit(r.ctx, sponsor, early)
		r.expectRefusal(err, "ReferenceTooFarAhead")
		_, err = r.Authorize(r.ctx, account, onward("cedar", Burn(bob, 5*dollar, "on")), time.Hour)
		r.expectRefusal(err, "for a refund")

		results := r.SubmitBatch(r.ctx, sponsor, append(batch, forged, stripped))
		for i, result := range results[:len(batch)] {
			if result.Err != nil || result.Repeat != (i < 6) {
				r.Errorf("order %d gave %+v", i, result)
			}
		}
		r.expectRefusal(results[len(batch)].Err, "has not signed it")
		r.expectRefusal(results[len(batch)+1].Err, "must have the form full")
		r.expectBalance(r.base, protocol.Ashgrove, collector, 4*dollar/100)
		if r.expectBalance(r.base, protocol.Brindle, collector, 8*dollar/100); len(methods) != 4 {
			r.Errorf("only %v were used", methods)
		}

		late := r.sign(withFee(NumberedBurn(bob, dollar, transfer.WindowSeries, 10)))
		r.mine(2, evmtest.Tx{From: r.base.Admin.Address(), To: r.base.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(collector, true)})
		r.expectRefusal(r.SubmitBatch(r.ctx, sponsor, []Authorization{late})[0].Err, "would collect the fee")
	})
}

func TestOnlyOrdersThatNameTheirSubmitterGoBeyondTheWindow(t *testing.T) {
	goRoutes(t, func(r *routes) {
		s := r.NewSponsor(sponsor, protocol.Payouts)
		judge := func(submitter common.Address, missing uint64) ([]*Offer, uint64) {
			var offers []*Offer
			for number := uint64(1); number <= 300; number++ {
				a := Authorization{Order: withFee(NumberedBurn(bob, dollar, transfer.WindowSeries, number)), Form: Packed, From: alice.Address(), ValidBefore: 1 << 39, Bridge: r.base.Brindle.Bridge}
				a.Submitter = submitter
				if a.Signature = must.Get(accountOf(alice).sign(r.digest(a))); number != missing {
					offers = append(offers, s.Offer(int64(number), a, true))
				}
			}
			batches, height, err := s.Judge(r.ctx, offers, func(context.Context, []WindowNumber) ([]*Offer, error) { return nil, nil })
			must.NoError(t, err)
			return batches[0], height
		}
		if batch, _ := judge(common.Address{}, 0); len(batch) != reading.WindowSize {
			r.Errorf("%d orders that anyone may submit share a batch", len(batch))
		}
		if batch, _ := judge(sponsor.Address(), 100); batch[len(batch)-1].ID != 100+reading.WindowSize-1 {
			r.Errorf("a batch without the number 100 goes up to %d", batch[len(batch)-1].ID)
		}
		batch, height := judge(sponsor.Address(), 0)
		isDone := make(chan struct{})
		s.Carry(r.ctx, batch, height, Reports{
			PassedOver: func(id int64, why error) { r.Errorf("%d was passed over: %v", id, why) }, Trouble: func(err error) { r.Error(err) },
			Unpaid: func(ids []int64) { r.Errorf("%v are unpaid", ids) }, Done: func() { close(isDone) },
		})
		<-isDone
		r.Logf("%d gas for each packed burn with a fee", r.nodes[2].lastGas/300)
		if r.expectBalance(r.base, protocol.Brindle, collector, 3*dollar); len(r.nodes[2].mined) != 1 {
			r.Errorf("it took %d transactions", len(r.nodes[2].mined))
		}
	})
}

func TestOlderEndsRefuseEachNewKindOfOrderByName(t *testing.T) {
	goLive(t, audittest.NewPrevious(t, alice.Address()), func(w *live) {
		other := protocol.Route{Name: "cedar", Deployment: evmtest.Deployment(common.Address{9}, 1, 9)}
		nodes := reading.NodeConfig{MaxHeadAge: reading.Duration{Duration: enginetest.AnyAge}}
		config := reading.Config{Ashgrove: nodes, Brindle: nodes, Deployment: w.Deployment, Network: append(w.Network, other)}
		w.Client = must.Get(OpenThrough(config, func(side protocol.Side) *ethrpc.Quorum { return ethrpc.NewQuorum(w.nodes[side]) }))
		defer w.Close()
		for feature, order := range map[bridge.Feature]Order{
			bridge.FastDeposits: fast(Deposit(bob, dollar, "r")), bridge.PayrollRows: row(Burn(bob, dollar, "r")), bridge.OrderFees: withFee(Burn(bob, dollar, "r")),
			bridge.OnwardTransfers: onward("cedar", Burn(bob, dollar, "r")),
		} {
			for way, send := range w.ways() {
				if isSigned := strings.HasPrefix(way, "sponsored"); isSigned && order.IsRow || !isSigned && order.Fee != 0 {
					continue
				}
				if _, err := send(order); !errors.Is(err, reading.ErrRefused) || !errors.Is(err, bridge.MissingFeatureError{Feature: feature}) {
					w.t.Errorf("%s, as a %s, gave %v", feature, way, err)
				}
			}
		}
	})
}

// To the ledgers, a deposit that was filled and then dropped is one that was filled and never sent.
func TestADroppedDepositThatWasFilledGoesAgainOnlyAsItsOwnLot(t *testing.T) {
	goRoutes(t, func(r *routes) {
		row := Deposit(bob, 100*dollar, "wage")
		row.IsRow = true
		for _, plain := range []Order{Deposit(bob, 100*dollar, "rent"), NumberedDeposit(bob, 100*dollar, "series", 1), row} {
			dropped := fast(plain)
			dropped.FillFeeBps = 37
			r.fill(dropped)
			paid := must.Get(r.base.Balance(protocol.Brindle, bob))
			for _, retry := range []Order{plain, fast(plain)} {
				_, err := r.send(retry)
				r.expectRefusal(err, "fee of 37 ten-thousandths")
				if !retry.IsRow {
					_, err = r.Authorize(r.ctx, alice, retry, time.Hour)
					r.expectRefusal(err, "fee of 37 ten-thousandths")
				}
			}
			must.Get(r.send(dropped))
			must.NoError(t, r.base.Relay(protocol.Deposits))
			r.expectBalance(r.base, protocol.Brindle, bob, paid)
		}

		var batch []Order
		for i := range protocol.LotSize + 1 {
			batch = append(batch, NumberedDeposit(bob, dollar, "batch", uint64(i)))
		}
		r.fill(fast(batch[protocol.LotSize]))
		_, err := r.SendBatch(r.ctx, alice, batch)
		r.expectRefusal(err, "fee of 5 ten-thousandths")
	})
}
