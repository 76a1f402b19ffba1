package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestADepositThroughEveryStage(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		if got := f.expect(tx, transfer.Confirming, transfer.ForDepth); got.Source.Confirmations != (transfer.Progress{Have: 1, Need: 2}) {
			t.Errorf("it has %s confirmations", got.Source.Confirmations)
		}
		f.Ashgrove.Pass(1)
		f.signatures = 2
		f.expect(tx, transfer.Signing, transfer.ForQuorum)
		f.signatures = 3
		f.expect(tx, transfer.Ready, transfer.ForDelivery)
		f.OnBoth(bridge.Endpoint.PackPause())
		f.expect(tx, transfer.Ready, transfer.ForPause)
		f.Resume()
		f.Relay()
		got := f.expect(tx, transfer.Minted, "")
		if delivery := f.Brindle.Tip(); got.Final() || got.Destination.Hash != delivery.Hash || got.Destination.Time != Clock(delivery.Time) {
			t.Errorf("just minted, it is %+v", got)
		}
		if f.Brindle.Pass(1); !f.transfer(tx).Final() {
			t.Error("it is not final at its lane's depth")
		}
	})
}

func TestTheCapAndTheTokenAreReasons(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		f.lowerCaps(protocol.Payouts, 312_500, 300_000)
		first, second := f.send(protocol.Payouts, alice, bob, 200_000), f.send(protocol.Payouts, alice, bob, 200_000)
		f.Brindle.Pass(3)
		f.Issue(audittest.Dollar.PackPause())
		f.expect(first, transfer.Ready, transfer.ForToken)
		f.Issue(audittest.Dollar.PackUnpause())
		f.Relay()
		f.expect(first, transfer.Released, "")
		f.expect(second, transfer.Ready, transfer.ForCap)
	})
}

func TestARefundThatIsOwedAndThenPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.refuse(carol)
		tx := f.send(protocol.Deposits, alice, carol, 5)
		f.Issue(audittest.Dollar.PackBlacklist(alice))
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)...))
		if got := f.expect(tx, transfer.Refunding, transfer.ForDepth); got.Skipped != transfer.RecipientRefused {
			t.Errorf("it was skipped for %q", got.Skipped)
		}
		f.Brindle.Pass(1)
		f.Relay()
		f.expect(tx, transfer.Owed, "")

		unpaid := f.Ashgrove.Tip().Number
		f.payDebt(alice)
		if got := f.expect(tx, transfer.Refunded, ""); got.Refund.Destination.Hash != f.Ashgrove.Tip().Hash {
			t.Error("its destination is not the debt's payment")
		}
		f.Ashgrove.Rewind(unpaid)
		f.Ashgrove.Pass(2)
		f.expect(tx, transfer.Owed, "")
		if listed := f.list(Involving(alice), 10); len(listed) != 1 {
			t.Errorf("the deposit and its refund are listed as %d", len(listed))
		}
	})
}

func TestAPayoutIsOwedUntilTheLastPartOfItsDebtIsPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		older := f.send(protocol.Payouts, alice, carol, 250_000)
		tx := f.send(protocol.Payouts, alice, carol, 100_000)
		f.Brindle.Pass(4)
		f.Relay()
		f.LeastBurst(protocol.Payouts)
		for _, stage := range []transfer.Stage{transfer.Owed, transfer.Released} {
			f.Ashgrove.Pass(60)
			f.payDebt(carol)
			f.expect(older, transfer.Released, "")
			f.expect(tx, stage, "")
		}
	})
}

func TestAnExpiredDepositIsRefunded(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		f.Brindle.Wait(3601)
		f.Relay()
		f.Brindle.Pass(1)
		if got := f.expect(tx, transfer.Refunded, ""); got.Skipped != transfer.DeadlinePassed {
			t.Errorf("it was skipped for %q", got.Skipped)
		}
	})
}

func TestAReorgDropsOneTransferAndRenumbersAnother(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		fork := f.Ashgrove.Tip().Number
		dropped, moved := f.send(protocol.Deposits, alice, bob, 5), f.send(protocol.Deposits, alice, bob, 6)
		f.transfer(moved)
		orphans := f.Ashgrove.Rewind(fork)
		f.remine(f.Ashgrove, orphans[1], moved)
		f.Ashgrove.Pass(1)
		if got := f.expect(dropped, transfer.Reorged, transfer.ForBlock); got.ID != (transfer.ID{}) || got.Amount != 5*protocol.Unit {
			t.Errorf("the dropped one is %+v", got)
		}
		if got := f.expect(moved, transfer.Signing, transfer.ForQuorum); got.ID.Number != 1 {
			t.Errorf("the other is %s", got.ID)
		}

		// A second reorg of the same height, whose orphan has the key that the first one's had.
		f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(2)
		f.expect(moved, transfer.Reorged, transfer.ForBlock)
		f.remine(f.Ashgrove, orphans[0], dropped)
		f.expect(dropped, transfer.Confirming, transfer.ForDepth)
		if listed := f.list(From(alice), 1); len(listed) != 2 {
			t.Errorf("two transactions are listed as %d", len(listed))
		}
	})
}

func TestAReorgUndoesADelivery(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		tx, fork := f.send(protocol.Deposits, alice, bob, 5), f.Brindle.Tip().Number
		f.Ashgrove.Pass(1)
		f.Relay()
		f.expect(tx, transfer.Minted, "")
		f.Brindle.Rewind(fork)
		f.Brindle.Pass(1)
		f.expect(tx, transfer.Ready, transfer.ForDelivery)
	})
}

func TestANumberTakenFromAnEntryThatIsNotFinalIsHeld(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		// This is how an honest bridge looks to a replica that has yet to hear of a reorg of the source.
		tx := f.send(protocol.Payouts, alice, bob, 5)
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: protocol.Unit}))
		f.now()
		f.peek(func(s *Snapshot) error {
			if _, err := s.ByTx(tx, Bookmark{}, 1); !errors.Is(err, ErrMayLag) {
				f.t.Errorf("before the source's next block, it gives %v", err)
			}
			return nil
		})
		f.Brindle.Pass(1)
		f.expect(tx, transfer.Held, transfer.ForRepair)
	})
}

func TestAForgeryIsNoPaymentAndARepairIsFollowed(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		robbed, copied, behind := f.send(protocol.Payouts, alice, bob, 5), f.send(protocol.Payouts, alice, bob, 6), f.send(protocol.Payouts, alice, bob, 7)
		f.Brindle.Pass(1)
		forged := protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: 5 * protocol.Unit}
		f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)[1], forged))
		f.expect(robbed, transfer.Held, transfer.ForRepair)
		f.expect(behind, transfer.Held, transfer.ForRepair)

		f.Repair()
		f.expect(robbed, transfer.Ready, transfer.ForPause)
		f.expect(copied, transfer.Voided, "")
		f.Resume()
		f.Relay()
		f.expect(robbed, transfer.Released, "")
		f.expect(copied, transfer.Voided, "")
		f.expect(behind, transfer.Released, "")
	})
}

func TestAVoidedDebtIsNotPaidByALaterOne(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		// A forged deposit is skipped, and its refund, a true entry of Brindle's outbox, is parked.
		f.refuse(bob)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: 9 * protocol.Unit, Detail: 1 << 39}))
		refund := f.Brindle.Tip().Hash
		f.Brindle.Pass(1)
		f.Relay()
		f.expect(refund, transfer.Owed, "")
		f.Repair()
		f.Resume()
		burn := f.send(protocol.Payouts, alice, carol, 20)
		f.Brindle.Pass(1)
		f.Relay()
		f.payDebt(carol)
		f.expect(refund, transfer.Voided, "")
		f.expect(burn, transfer.Released, "")
	})
}

func TestListsArePagedWithoutGapOrRepeat(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		ref := protocol.Series{7}.Ref(1)
		batch := f.depositMany(alice, bob, 205, ref)
		f.depositMany(bob, bob, 3, ref)
		f.send(protocol.Payouts, bob, carol, 999)
		for name, c := range map[string]struct {
			filter Filter
			count  int
		}{
			"all": {All(), 209}, "from": {From(bob), 4}, "to": {To(bob), 208}, "involving": {Involving(bob), 209},
			"ref": {Labelled(ref), 2}, "ref and sender": {LabelledBy(ref, bob), 1}, "nobody": {From(carol), 0},
		} {
			listed, ids := f.list(c.filter, min(7, c.count/3+1)), map[transfer.ID]bool{}
			for _, transfer := range listed {
				ids[transfer.ID] = true
			}
			if len(listed) != c.count || len(ids) != c.count || !slices.IsSortedFunc(listed, func(a, b *Transfer) int { return b.Source.Time.Compare(a.Source.Time) }) {
				t.Errorf("%s: %d listed and %d distinct, where there should be %d, newest first", name, len(listed), len(ids), c.count)
			}
		}
		f.look(func(s *Snapshot) error {
			first, _ := s.ByTx(batch, Bookmark{}, 200)
			rest, err := s.ByTx(batch, first.Next, 200)
			if len(rest.Transfers) != 5 || rest.Transfers[0].Amount != 201*protocol.Unit || rest.Next != (Bookmark{}) {
				t.Errorf("the batch's second page is %+v", rest)
			}
			return err
		})
	})
}

func TestAPageMayEndBetweenAnOrphanAndWhatTookItsPlace(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		fork := f.Ashgrove.Tip().Number
		orphan := f.transfer(f.send(protocol.Deposits, alice, alice, 5))
		f.Ashgrove.Rewind(fork)
		tx := f.send(protocol.Deposits, alice, alice, 6)
		f.Ashgrove.Blocks[fork+1].Time = uint64(orphan.Source.Time.Unix())
		if usurper := f.transfer(tx); !usurper.Source.Time.Equal(orphan.Source.Time) {
			t.Fatalf("the two were sent at %s and %s, so they do not tie", orphan.Source.Time, usurper.Source.Time)
		}
		for _, filter := range []Filter{All(), Involving(alice)} {
			if listed := f.list(filter, 1); len(listed) != 2 || listed[0].Stage == listed[1].Stage {
				t.Errorf("the two are listed as %+v", listed)
			}
		}
	})
}

func TestLatenciesRunFromEachLanesOwnFinality(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.send(protocol.Deposits, alice, bob, 2000) // final two blocks on, and so
		f.send(protocol.Deposits, alice, bob, 5)    // in the same block as this one
		f.Ashgrove.Pass(1)
		f.Ashgrove.Wait(6)
		f.Relay()
		f.now()
		for _, waits := range Latencies(f.store.History(protocol.Ashgrove), f.store.History(protocol.Brindle), f.Status(protocol.Ashgrove).Finality()) {
			if waits.Total() == 2 && waits.Percentile(50) == 7 && waits.Percentile(100) == 7 {
				return
			}
			t.Log(waits)
		}
		t.Error("two transfers waited 7 s each")
	})
}

func TestADeliveryOrADebtsPaymentIsFoundByItsHash(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		expect := func(tx common.Hash, want string) {
			t.Helper()
			var got []string
			for _, transfer := range f.byTx(tx, 1) {
				got = append(got, fmt.Sprint(transfer.Stage, " ", transfer.Amount))
			}
			if strings.Join(got, ", ") != want {
				t.Errorf("the transaction has %q, and should have %q", got, want)
			}
		}
		f.refuse(carol)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Deposits, alice, carol, 1)
		f.send(protocol.Deposits, alice, carol, 2)
		f.send(protocol.Deposits, alice, bob, 3)
		f.Ashgrove.Pass(1)
		forged := protocol.Entry{Kind: protocol.Deposit, Recipient: bob, Amount: 9 * protocol.Unit, Detail: 1 << 39}
		f.Must(f.Deliver(protocol.Deposits, append(f.Waiting(protocol.Deposits), forged)...))
		f.Ashgrove.Pass(1)
		expect(f.Brindle.Tip().Hash, "refunding 1, refunding 2, minted 3")

		f.send(protocol.Payouts, alice, carol, 4)
		f.send(protocol.Payouts, alice, carol, 5)
		f.Brindle.Pass(1)
		f.Relay()
		expect(f.Ashgrove.Tip().Hash, "refunded 1, refunded 2, owed 4, owed 5")
		f.payDebt(carol)
		expect(f.Ashgrove.Tip().Hash, "released 4, released 5")
	})
}

func TestAVoidedTransferSaysWhoGotTheMoney(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		paid, refunded := f.send(protocol.Deposits, alice, bob, 5), f.send(protocol.Deposits, alice, carol, 500)
		twin := f.send(protocol.Deposits, alice, bob, 7)
		f.send(protocol.Deposits, alice, bob, 7)
		owed := f.send(protocol.Payouts, alice, carol, 6)
		burn := f.Waiting(protocol.Payouts)[0]
		copies := f.Waiting(protocol.Deposits)
		copies[1].Detail, copies[2].Detail = 1, 1 // These have expired, so they are skipped.
		slices.Reverse(copies)
		f.Must(f.Deliver(protocol.Deposits, copies...))
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: protocol.Unit}, burn))
		onBrindle, onAshgrove := f.Brindle.Tip().Hash, f.Ashgrove.Tip().Hash
		f.Repair()
		for _, step := range []func(){f.Resume, f.Relay} {
			step()
			for tx, want := range map[common.Hash]transfer.Void{
				paid: {Outcome: transfer.VoidPaid, Tx: onBrindle}, refunded: {Outcome: transfer.VoidRefunded, Tx: onBrindle},
				owed: {Outcome: transfer.VoidOwed, Tx: onAshgrove}, twin: {Outcome: transfer.VoidUnknown},
			} {
				if got := f.expect(tx, transfer.Voided, ""); got.Void != want {
					t.Errorf("the transfer of %s is voided as %+v, and should be as %+v", got.Amount, got.Void, want)
				}
			}
		}
	})
}

func TestAVoidedTransferTakesNoRoomUnderTheCaps(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		f.send(protocol.Deposits, alice, bob, 200_000)
		fits, waits := f.send(protocol.Deposits, alice, bob, 200_001), f.send(protocol.Deposits, alice, bob, 200_002)
		f.Ashgrove.Pass(3)
		copied := f.Waiting(protocol.Deposits)[0]
		copied.Detail++
		f.Must(f.Deliver(protocol.Deposits, copied))
		f.Repair()
		f.Resume()
		f.lowerCaps(protocol.Deposits, 550_000, 1<<30)
		f.expect(fits, transfer.Ready, transfer.ForDelivery)
		f.expect(waits, transfer.Ready, transfer.ForCap)
	})
}

func TestMoneyThatWasNeverPaidIsNotCalledReleased(t *testing.T) {
	forged := protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: 9 * protocol.Unit, Detail: 1 << 39}
	each(t, func(t *testing.T, f *fixture) {
		// A forged deposit is skipped. Its refund is a true entry of Brindle's outbox, which a repair voids.
		f.refuse(bob)
		f.Must(f.Deliver(protocol.Deposits, forged))
		refund := f.Brindle.Tip().Hash
		f.Repair()
		f.Resume()
		f.Relay()
		f.expect(refund, transfer.Voided, "")
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: alice, Amount: protocol.Unit}))
		f.Repair()
		f.Resume()
		f.Ashgrove.Pass(2 * stateKept)
		f.Ashgrove.KeepsStates = stateKept // so that no totals can be checked between the repairs
		f.replica().expect(refund, transfer.Voided, "")
		f.Ashgrove.KeepsStates = 0

		// Such a refund is parked among true debts to the same creditor, and so is a forged payout.
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		larger, equal := f.send(protocol.Payouts, alice, carol, 20), f.send(protocol.Payouts, alice, carol, 9)
		f.Must(f.Deliver(protocol.Deposits, forged))
		refund = f.Brindle.Tip().Hash
		later := f.send(protocol.Payouts, alice, carol, 9)
		f.Brindle.Pass(1)
		f.Relay()
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: 11 * protocol.Unit}))
		f.Repair()
		f.Resume()
		f.payDebt(carol) // up to the first strike
		f.payDebt(carol)
		f.expect(refund, transfer.Voided, "")
		for _, tx := range []common.Hash{larger, equal, later} {
			f.expect(tx, transfer.Released, "")
		}
	})
}

// Whatever was forged, copied or paid in part, the index must not take a customer's
// payout for one that was struck, nor call more released than was paid.
func TestARepairStrikesNoCustomersPayout(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, func() string { return t.TempDir() + "/index.db" }), rand.New(rand.NewPCG(seed, 0))
			f.refuse(bob)
			f.LeastBurst(protocol.Payouts)
			f.Issue(audittest.Dollar.PackBlacklist(carol))
			var burns, refunds []common.Hash
			for range 3 {
				for range 5 {
					dollars := 60_000 * protocol.Amount(1+random.IntN(3))
					f.Ashgrove.Pass(10)
					switch random.IntN(5) {
					case 0, 1:
						burns = append(burns, f.send(protocol.Payouts, alice, carol, dollars))
					case 2:
						f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: dollars * protocol.Unit, Detail: 1 << 39}))
						refunds = append(refunds, f.Brindle.Tip().Hash)
					case 3:
						f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: dollars*protocol.Unit + 1})) // An equal one would be a copy.
					default:
						f.Issue(audittest.Dollar.PackUnBlacklist(carol))
						_ = f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)) // She may be owed nothing.
						f.Issue(audittest.Dollar.PackBlacklist(carol))
					}
					f.Ashgrove.Pass(10)
					f.Relay()
				}
				f.Repair()
				f.Resume()
			}
			f.Issue(audittest.Dollar.PackUnBlacklist(carol))
			for range 20 {
				f.Ashgrove.Pass(10)
				f.Relay()
				_ = f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol))
			}
			f.Brindle.Pass(4)
			var released protocol.Amount
			for _, tx := range burns {
				released += f.expect(tx, transfer.Released, "").Amount
			}
			for _, tx := range refunds {
				if got := f.transfer(tx); got.Stage == transfer.Released {
					released += got.Amount
				}
			}
			paid, err := bridge.View(t.Context(), f.Ashgrove, audittest.Deployment.Ashgrove.Token, f.Ashgrove.Tip().Hash, token.PackBalanceOf(carol), token.UnpackBalanceOf)
			if f.Must(err); released > amountOf(paid) {
				t.Errorf("%s is called released, and %s was paid", released, amountOf(paid))
			}
		})
	}
}

func TestTheTrueRefundOfADisplacedDepositIsNotStruck(t *testing.T) {
	// A forged payout is made, or else the refund of a forged deposit.
	for _, forgedRefund := range []bool{false, true} {
		t.Run(fmt.Sprint(forgedRefund), func(t *testing.T) {
			each(t, func(t *testing.T, f *fixture) {
				f.refuse(carol)
				f.send(protocol.Deposits, alice, carol, 9)
				f.send(protocol.Deposits, bob, bob, 50)
				f.Issue(audittest.Dollar.PackBlacklist(alice))
				forged := protocol.Entry{Kind: protocol.Deposit, Recipient: bob, Amount: protocol.Unit, Detail: 1 << 39}
				if forgedRefund {
					forged.Sender, forged.Recipient = alice, carol
				}
				displaced := f.Waiting(protocol.Deposits)[0]
				f.Must(f.Deliver(protocol.Deposits, forged))
				struck := f.Brindle.Tip().Hash
				f.Must(f.Deliver(protocol.Deposits, displaced))
				refund := f.Brindle.Tip().Hash
				f.Brindle.Pass(1)
				payouts := f.Waiting(protocol.Payouts)
				if !forgedRefund {
					payouts = append(payouts, protocol.Entry{Kind: protocol.Burn, Recipient: alice, Amount: 11 * protocol.Unit})
				}
				f.Must(f.Deliver(protocol.Payouts, payouts...))
				f.Repair()
				f.Resume()
				f.payDebt(alice)
				payment, err := bridge.ParseDebt(&f.Ashgrove.Tip().Logs[1]) // The first log is the token's.
				if f.Must(err); payment.Change() != -9*int64(protocol.Unit) {
					t.Fatalf("the payment is %+v", payment)
				}
				for _, first := range protocol.Sides {
					f := f.replica()
					f.Must(f.follow(first))
					if f.expect(refund, transfer.Released, ""); forgedRefund {
						f.expect(struck, transfer.Voided, "")
					}
				}
			})
		})
	}
}

func TestATrueRefundIsNotCalledVoidedBetweenTheTwoEndsRepairs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.refuse(carol)
	f.send(protocol.Deposits, alice, carol, 9)
	f.send(protocol.Deposits, bob, bob, 50)
	f.Issue(audittest.Dollar.PackBlacklist(alice))
	displaced := f.Waiting(protocol.Deposits)[0]
	f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: bob, Amount: protocol.Unit, Detail: 1 << 39}))
	f.Must(f.Deliver(protocol.Deposits, displaced))
	refund := f.Brindle.Tip().Hash
	f.Brindle.Pass(1)
	f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)[0], protocol.Entry{Kind: protocol.Burn, Recipient: alice, Amount: 11 * protocol.Unit}))
	f.Must(f.follow(protocol.Brindle))
	f.Repair()
	f.Must(f.follow(protocol.Ashgrove))
	f.peek(func(s *Snapshot) error {
		page, err := s.ByTx(refund, Bookmark{}, 1)
		if err == nil && page.Transfers[0].Stage != transfer.Owed {
			t.Errorf("a refund that is still owed is %s", page.Transfers[0].Stage)
		}
		return err
	})
	f.expect(refund, transfer.Owed, "")
}

func TestAPayoutThatTheEscrowCannotCoverWaitsForBacking(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		covered, short := f.send(protocol.Payouts, alice, bob, 5), f.send(protocol.Payouts, alice, bob, 6)
		f.Brindle.Pass(1)
		f.Ashgrove.SetBalance(f.Deployment.Ashgrove.Token, f.Deployment.Ashgrove.Custodian, uint64(10*protocol.Unit))
		f.expect(covered, transfer.Ready, transfer.ForDelivery)
		f.expect(short, transfer.Ready, transfer.ForBacking)
	})
}

func TestVoidMarksAreReadAtTheEdgesOfAChunk(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.depositMany(alice, bob, protocol.ChunkSize+2, common.Hash{})
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)[protocol.ChunkSize-1:][:2]...))
		f.Repair()
		f.look(func(s *Snapshot) error {
			for number := 1; number <= protocol.ChunkSize+2; number++ {
				if got := f.byID(s, number); (got.Void.Outcome == transfer.VoidPaid) != (number == protocol.ChunkSize || number == protocol.ChunkSize+1) {
					t.Errorf("deposit %d is %s", number, got.Stage)
				}
			}
			return nil
		})
	})
}
