package index

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

func TestADepositThroughEveryStage(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		if got := f.expect(tx, client.Confirming, client.ForDepth); got.Source.Confirmations != (client.Progress{Have: 1, Need: 2}) {
			t.Errorf("it has %s confirmations", got.Source.Confirmations)
		}
		f.Ashgrove.Pass(1)
		f.signatures = 2
		f.expect(tx, client.Signing, client.ForQuorum)
		f.signatures = 3
		f.expect(tx, client.Ready, client.ForDelivery)
		f.OnBoth(chain.Endpoint.PackPause())
		f.expect(tx, client.Ready, client.ForPause)
		f.Resume()
		f.Relay()
		got := f.expect(tx, client.Minted, "")
		if delivery := f.Brindle.Tip(); got.Final() || got.Destination.Hash != delivery.Hash || got.DeliveredAt != Clock(delivery.Time) {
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
		f.Must(f.Govern(protocol.Payouts, chain.Endpoint.PackLowerCaps(uint64(300_000*protocol.Unit), uint64(300_000*protocol.Unit))))
		first, second := f.send(protocol.Payouts, alice, bob, 200_000), f.send(protocol.Payouts, alice, bob, 200_000)
		f.Brindle.Pass(3)
		f.Issue(audittest.Dollar.PackPause())
		f.expect(first, client.Ready, client.ForToken)
		f.Issue(audittest.Dollar.PackUnpause())
		f.Relay()
		f.expect(first, client.Released, "")
		f.expect(second, client.Ready, client.ForCap)
	})
}

func TestARefundThatIsOwedAndThenPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.refuse(carol)
		tx := f.send(protocol.Deposits, alice, carol, 5)
		f.Issue(audittest.Dollar.PackBlacklist(alice))
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)...))
		if got := f.expect(tx, client.Refunding, client.ForDepth); got.Skipped != client.RecipientRefused {
			t.Errorf("it was skipped for %q", got.Skipped)
		}
		f.Relay()
		f.expect(tx, client.Owed, "")

		unpaid := f.Ashgrove.Tip().Number
		f.payDebt(alice)
		if got := f.expect(tx, client.Refunded, ""); got.Back.Destination.Hash != f.Ashgrove.Tip().Hash {
			t.Error("its destination is not the debt's payment")
		}
		f.Ashgrove.Rewind(unpaid)
		f.Ashgrove.Pass(2)
		f.expect(tx, client.Owed, "")
		if listed := f.list(Involving(alice), 10); len(listed) != 1 {
			t.Errorf("the deposit and its refund are listed as %d", len(listed))
		}
	})
}

func TestAnExpiredDepositIsRefunded(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		f.Brindle.Wait(3601)
		f.Relay()
		if got := f.expect(tx, client.Refunded, ""); got.Skipped != client.DeadlinePassed {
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
		if got := f.expect(dropped, client.Reorged, client.ForBlock); got.ID != (client.ID{}) || got.Amount != 5*protocol.Unit {
			t.Errorf("the dropped one is %+v", got)
		}
		if got := f.expect(moved, client.Signing, client.ForQuorum); got.ID.Number != 1 {
			t.Errorf("the other is %s", got.ID)
		}

		// A second reorg of the same height, whose orphan has the key that the first one's had.
		f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(2)
		f.expect(moved, client.Reorged, client.ForBlock)
		f.remine(f.Ashgrove, orphans[0], dropped)
		f.expect(dropped, client.Confirming, client.ForDepth)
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
		f.expect(tx, client.Minted, "")
		f.Brindle.Rewind(fork)
		f.Brindle.Pass(1)
		f.expect(tx, client.Ready, client.ForDelivery)
	})
}

func TestANumberTakenFromAnEntryThatIsNotFinalCallsForNoRepair(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		// This is how an honest bridge looks to a replica that has yet to hear of a reorg of the source.
		tx := f.send(protocol.Payouts, alice, bob, 5)
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: carol, Recipient: carol, Amount: protocol.Unit}))
		f.expect(tx, client.Confirming, client.ForDepth)
	})
}

func TestAForgeryIsNoPaymentAndARepairIsFollowed(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.signatures = 3
		robbed, copied, behind := f.send(protocol.Payouts, alice, bob, 5), f.send(protocol.Payouts, alice, bob, 6), f.send(protocol.Payouts, alice, bob, 7)
		f.Brindle.Pass(1)
		forged := protocol.Entry{Kind: protocol.Burn, Sender: carol, Recipient: carol, Amount: 5 * protocol.Unit}
		f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)[1], forged))
		f.expect(robbed, client.Signing, client.ForRepair)
		f.expect(behind, client.Ready, client.ForRepair)

		f.Repair()
		f.expect(robbed, client.Ready, client.ForPause)
		f.expect(copied, client.Voided, "")
		f.Resume()
		f.Relay()
		f.expect(robbed, client.Released, "")
		f.expect(copied, client.Voided, "")
		f.expect(behind, client.Released, "")
	})
}

func TestAVoidedDebtIsNotPaidByALaterOne(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		// A forged deposit is skipped, and its refund, a true entry of Brindle's outbox, is parked.
		f.refuse(bob)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: 9 * protocol.Unit, Detail: 1 << 39}))
		refund := f.Brindle.Tip().Hash
		f.Relay()
		f.expect(refund, client.Owed, "")
		f.Repair()
		f.Resume()
		burn := f.send(protocol.Payouts, alice, carol, 20)
		f.Relay()
		f.payDebt(carol)
		f.expect(refund, client.Voided, "")
		f.expect(burn, client.Released, "")
	})
}

func TestListsArePagedWithoutGapOrRepeat(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		ref := common.Hash{7}
		batch := f.depositMany(alice, bob, 2*bulkRows+5, ref)
		f.depositMany(bob, bob, 3, ref)
		f.send(protocol.Payouts, bob, carol, 999)
		for name, c := range map[string]struct {
			filter Filter
			count  int
		}{
			"all": {All(), 209}, "from": {From(bob), 4}, "to": {To(bob), 208}, "involving": {Involving(bob), 209},
			"ref": {Labelled(ref), 208}, "ref and sender": {LabelledBy(ref, bob), 3}, "nobody": {From(carol), 0},
		} {
			listed, ids := f.list(c.filter, 7), map[client.ID]bool{}
			for _, transfer := range listed {
				ids[transfer.ID] = true
			}
			if len(listed) != c.count || len(ids) != c.count || !slices.IsSortedFunc(listed, func(a, b *Transfer) int { return b.SentAt.Compare(a.SentAt) }) {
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
		f.Ashgrove.Blocks[fork+1].Time = uint64(orphan.SentAt.Unix())
		if usurper := f.transfer(tx); !usurper.SentAt.Equal(orphan.SentAt) {
			t.Fatalf("the two were sent at %s and %s, so they do not tie", orphan.SentAt, usurper.SentAt)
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
		for _, waits := range Latencies(f.store.Trail(Ashgrove), f.store.Trail(Brindle)) {
			if waits.Total() == 2 && waits.Percentile(50) == 7 && waits.Percentile(100) == 7 {
				return
			}
			t.Log(waits)
		}
		t.Error("two transfers waited 7 s each")
	})
}
