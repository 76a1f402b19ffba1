package index

import (
	"slices"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestEachEndIsAnnouncedOnceAndFinalOnlyAtDepth(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		cursor := f.now()
		f.refuse(carol)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Deposits, alice, carol, 1)
		f.send(protocol.Payouts, alice, carol, 2)
		f.send(protocol.Deposits, alice, bob, 2000)
		f.expectChanges(&cursor, "sent 1", "sent 2", "sent 2000")
		f.Ashgrove.Pass(2)
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)...))
		f.Brindle.Pass(1)
		f.Relay()
		f.expectChanges(&cursor, "delivered 1", "delivered 1", "delivered 2", "delivered 2000") // the skip, and its refund
		f.Ashgrove.Pass(1)
		f.expectChanges(&cursor, "final 1", "final 2")
		f.Brindle.Pass(1)
		f.expectChanges(&cursor, "final 2000")
		f.payDebt(carol)
		f.expectChanges(&cursor, "delivered 2")
		f.Ashgrove.Pass(9)
		f.expectChanges(&cursor, "final 2")
	})
}

func TestAChangeOfConfirmationsSkipsNoEndAndRepeatsNone(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		cursor := f.now()
		change := func(confirmations uint32) {
			f.Must(f.Execute(protocol.Deposits, bridge.Endpoint.PackSetConfirmations([3]uint32{confirmations, confirmations, confirmations})))
		}
		mint := func(dollars protocol.Amount) {
			f.send(protocol.Deposits, alice, bob, dollars)
			f.Ashgrove.Pass(1)
			f.Relay()
		}
		mint(1)
		change(10)
		mint(2)
		f.Brindle.Pass(8)
		f.expectChanges(&cursor, "sent 1", "delivered 1", "final 1", "sent 2", "delivered 2")
		mint(3)
		f.expectChanges(&cursor, "sent 3", "delivered 3", "final 2")

		// The reader is away during a second change. Later ends wait for the earlier one, and then are all final at once.
		change(1)
		mint(4)
		mint(5)
		f.Brindle.Pass(4)
		f.expectChanges(&cursor, "sent 4", "delivered 4", "sent 5", "delivered 5")
		f.Brindle.Pass(3)
		f.expectChanges(&cursor, "final 3", "final 4", "final 5")
	})
}

func TestAReorgIsAnnouncedAndItsBlocksAreReadAgain(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		cursor, fork := f.now(), f.Ashgrove.Tip().Number
		f.send(protocol.Deposits, alice, bob, 5)
		moved := f.send(protocol.Deposits, alice, bob, 6)
		f.expectChanges(&cursor, "sent 5", "sent 6")

		// Two reorgs while nobody reads, the second deeper than the first.
		f.Ashgrove.Rewind(fork + 1)
		f.Ashgrove.Pass(1)
		f.now()
		f.Ashgrove.Rewind(fork)
		f.Send(protocol.Deposits, alice, bob, 6*protocol.Unit)
		f.Ashgrove.Tip().Logs[0].TxHash = moved
		f.Ashgrove.Pass(1)
		f.expectChanges(&cursor, "reorg ashgrove", "reorged 5", "sent 6")
	})
}

func TestADeliveryWaitsForItsSourceButAForgeryStopsNothing(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		cursor := f.now()
		f.send(protocol.Deposits, alice, bob, 5)
		f.Ashgrove.Pass(1)
		f.Relay()
		f.Must(f.follow(protocol.Brindle))
		if early := f.changes(&cursor, nil); len(early) > 0 {
			t.Fatal(summarise(early))
		}
		f.expectChanges(&cursor, "sent 5", "delivered 5")

		f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}))
		f.send(protocol.Payouts, alice, bob, 6)
		f.Ashgrove.Pass(1)
		f.expectChanges(&cursor, "final 5", "sent 6")
	})
}

func TestEveryCursorResumesOnARebuiltReplica(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		f.depositMany(bob, alice, 5, [32]byte{})
		f.everything()
		f.now()
		other := f.replica()
		other.now()

		cursor := Beginning(audittest.Deployment)
		all := f.changes(&cursor, nil)
		for i, change := range all {
			cursor, err := ParseCursor(change.After.String())
			f.Must(err)
			cursor = cursor.Elsewhere()
			if got, want := summarise(other.changes(&cursor, nil)), summarise(all[i+1:]); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
				t.Fatalf("after change %d of %d it has %v, and should have %v", i, len(all), got, want)
			}
		}
		ids := func(changes []Change) (ids []string) {
			for _, change := range changes {
				ids = append(ids, change.ID)
			}
			return slices.Compact(slices.Sorted(slices.Values(ids)))
		}
		f.Ashgrove.Pass(30) // so that the next replica reads the history in ranges, and not block by block
		f.Brindle.Pass(30)
		late := f.replica()
		late.now()
		f.now()
		all = append(all, f.changes(&cursor, nil)...)
		cursor = Beginning(audittest.Deployment)
		if got := ids(late.changes(&cursor, nil)); len(got) != len(all) || !slices.Equal(got, ids(all)) {
			t.Errorf("the IDs are %v on one replica, and %v on another", ids(all), got)
		}
		cursor = Beginning(audittest.Deployment)
		for _, change := range f.changes(&cursor, &carol) {
			if change.Transfer.Recipient != carol {
				t.Errorf("among carol's changes is %+v", change.Transfer)
			}
		}
	})
}

func TestADebtIsAnnouncedAsFinalThoughItsPaymentIsUndone(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		cursor := f.now()
		f.send(protocol.Payouts, alice, carol, 2)
		f.Brindle.Pass(1)
		f.Relay()
		f.payDebt(carol)
		f.expectChanges(&cursor, "sent 2", "delivered 2", "final 2", "delivered 2")
		f.Ashgrove.Rewind(f.Ashgrove.Tip().Number - 1)
		f.Ashgrove.Pass(4)
		f.expectChanges(&cursor, "reorg ashgrove")
	})
}

// A delivery does not name a burn's owner, and it is read before Brindle's index has the burn.
func TestAnOwnerIsToldOfItsBurnsEndAndOfNoOthers(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		early := f.now()
		late := early
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Payouts, alice, carol, 1)
		f.send(protocol.Payouts, bob, carol, 2)
		f.Brindle.Pass(4)
		f.Relay()
		f.payDebt(carol)
		f.Ashgrove.Pass(1)
		f.Must(f.follow(protocol.Ashgrove))
		heard := f.changes(&early, &alice)
		f.now()
		for _, changes := range [][]Change{append(heard, f.changes(&early, &alice)...), f.changes(&late, &alice)} {
			if got := slices.Sorted(slices.Values(summarise(changes))); !slices.Equal(got, []string{"delivered 1", "delivered 1", "final 1", "final 1", "sent 1"}) {
				t.Errorf("alice is told %q", got)
			}
		}
	})
}
