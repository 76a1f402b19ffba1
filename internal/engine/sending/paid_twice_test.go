package sending

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// overpaid delivers the deposits of two routes, and returns an error if a recipient then has more than some amount on both together.
func (r *routes) overpaid(recipient common.Address, due protocol.Amount) error {
	var held protocol.Amount
	for _, route := range []*evmtest.Route{r.base, r.cedar} {
		if err := route.Relay(protocol.Deposits); err != nil && !strings.Contains(err.Error(), "NothingDelivered") {
			r.Fatal(err)
		}
		held += must.Get(route.Balance(protocol.Brindle, recipient))
	}
	if held > due {
		return fmt.Errorf("it is paid twice: the recipient has %s of %s", held, due)
	}
	return nil
}

// Transaction has the calldata of any transaction that has a log.
func (m *miner) Transaction(_ context.Context, hash common.Hash) (*types.Transaction, error) {
	defer m.serve()()
	for _, block := range m.Blocks {
		for _, log := range block.Logs {
			if log.TxHash == hash {
				return types.NewTx(&types.LegacyTx{Data: block.Txs[log.TxIndex].Data}), nil
			}
		}
	}
	return nil, ethrpc.ErrNotFound
}

// fillBatch has Alice fill a lot that somebody may have sent. In these tests no block has it, which is what a reorg leaves of a filled deposit.
func (r *routes) fillBatch(from common.Address, orders ...Order) {
	lot := bridge.LotFill{Sender: from, Ref: orders[0].Ref(), Offer: orders[0].offer(), First: 1_000}
	for _, order := range allAsSent(orders) {
		lot.Payments = append(lot.Payments, protocol.Payment{Recipient: order.To, Amount: order.Amount})
	}
	r.mine(2, evmtest.Tx{From: alice.Address(), To: r.base.Brindle.Bridge, Data: bridge.PackFill(0, []bridge.LotFill{lot})})
}

func TestADroppedDepositThatWasFilledIsNotPaidAgainInAnotherLot(t *testing.T) {
	goRoutes(t, func(r *routes) {
		rent, wage := fast(Deposit(bob, 100*dollar, "rent")), fast(Deposit(collector, 100*dollar, "wage"))
		r.fill(rent)
		_, _ = must.Get(r.On("cedar")).Send(r.ctx, alice, rent)
		_, err := r.SendBatch(r.ctx, alice, []Order{rent, wage})
		r.expectRefusal(err, "a filler has paid")
		must.NoError(t, r.overpaid(bob, rent.Amount))

		must.Get(r.send(fast(Deposit(bob, 100*dollar, "next rent"))))
		batch := []Order{fast(Deposit(bob, 7*dollar, "tip")), wage}
		r.fillBatch(alice.Address(), batch...)
		_, err = r.send(wage)
		r.expectRefusal(err, "its 2 payments again")
		must.Get(r.SendBatch(r.ctx, alice, batch))
		must.NoError(t, r.overpaid(collector, wage.Amount))
	})
}

func TestARowThatWasFilledForAnotherKeyIsNotPaidAgain(t *testing.T) {
	goRoutes(t, func(r *routes) {
		wage := row(Deposit(bob, 900*dollar, "wage"))
		r.fillBatch(sponsor.Address(), fast(row(Deposit(collector, dollar, "tip"))), fast(wage))
		for _, again := range []Order{wage, fast(wage)} {
			_, err := r.send(again)
			r.expectRefusal(err, "for a fast deposit of "+sponsor.Address().Hex())
		}
		must.Get(r.send(fast(Deposit(bob, 900*dollar, "wage")))) // It is no row, so it is another payment.
	})
}

func TestAPaymentOfADroppedBatchIsNotPaidAgainAtTheStandardSpeed(t *testing.T) {
	goRoutes(t, func(r *routes) {
		rent := Deposit(bob, 100*dollar, "rent")
		r.fillBatch(alice.Address(), fast(Deposit(collector, dollar, "tip")), fast(rent))
		_, _ = r.send(rent)
		knownbug.Expect(r.T, "refill-speed-3", "paid twice", r.overpaid(bob, rent.Amount))
	})
}

func TestADroppedBatchIsFoundAfterItsFirstTextHasPaidSomebodyElse(t *testing.T) {
	goRoutes(t, func(r *routes) {
		rent := fast(Deposit(bob, 100*dollar, "rent"))
		r.fillBatch(alice.Address(), fast(Deposit(collector, dollar, "tip")), rent)
		must.Get(r.send(Deposit(sponsor.Address(), dollar, "tip")))
		_, _ = r.send(rent)
		knownbug.Expect(r.T, "refill-speed-3", "paid twice", r.overpaid(bob, rent.Amount))
	})
}

func TestAChainFindsTheFillOfAnotherKeysDroppedRow(t *testing.T) {
	goRoutes(t, func(r *routes) {
		wage := row(Deposit(bob, 900*dollar, "wage"))
		r.fillBatch(sponsor.Address(), fast(wage))
		var found error
		if checked := must.Get(r.NewChain(alice, protocol.Ashgrove, reading.LinkHash{}).Check(r.ctx, []Order{wage}, CheckOptions{})); checked.Verdicts[0].Err == nil {
			found = errors.New("it may be paid twice")
		}
		knownbug.Expect(r.T, "refill-speed-3", "paid twice", found)
	})
}

func TestADepositIsNotSentOnAStaleNodesWordThatNobodyFilledIt(t *testing.T) {
	goRoutes(t, func(r *routes) {
		r.Ledgers[protocol.Brindle].MaxHeadAge = -enginetest.AnyAge
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		if _, err := r.Send(ctx, alice, Deposit(bob, dollar, "rent")); !errors.Is(err, reading.ErrCannotTell) || !strings.Contains(err.Error(), "filler") {
			t.Errorf("it gives %v", err)
		}
		must.NoError(t, r.overpaid(bob, 0))
	})
}

func TestAReferenceThatAFillerHasPaidIsNotCalledCancelled(t *testing.T) {
	goRoutes(t, func(r *routes) {
		expect := func(want string, references ...reading.Reference) {
			t.Helper()
			looked := must.Get(r.LookUp(r.ctx, protocol.Deposits, alice.Address(), references...)).Uses
			var got []string
			for i, use := range must.Get(r.Cancel(r.ctx, alice, protocol.Deposits, references...)).Uses {
				got = append(got, fmt.Sprint(looked[i].State, " ", use.State, " ", looked[i].MayBeFilled || use.MayBeFilled))
			}
			if strings.Join(got, ", ") != want {
				t.Errorf("%v are %q, and not %q", references, got, want)
			}
		}
		r.fill(fast(Deposit(bob, 100*dollar, "rent")))
		r.fillBatch(alice.Address(), fast(NumberedDeposit(bob, dollar, "a", 1)), fast(NumberedDeposit(bob, dollar, "a", 2)))
		expect("filled filled false, unused cancelled false", reading.Text("rent"), reading.Text("other"))
		expect("filled filled false, unused cancelled false", reading.Number("a", 2), reading.Number("a", 3))

		r.fillBatch(alice.Address(), fast(Deposit(bob, dollar, "first")), fast(Deposit(bob, dollar, "second")))
		expect("unused cancelled true", reading.Text("second"))
		var found error
		if use := must.Get(r.LookUp(r.ctx, protocol.Deposits, alice.Address(), reading.Text("second"))).Uses[0]; use.State != reading.Filled {
			found = fmt.Errorf("it is called %s", use.State)
		}
		knownbug.Expect(r.T, "refill-speed-4", "called cancelled", found)
	})
}
