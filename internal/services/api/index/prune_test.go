package index

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const retention = time.Minute

// age makes all blocks final, lets some seconds pass, and prunes.
func (f *fixture) age(seconds uint64, readers ...Cursor) {
	f.t.Helper()
	f.Ashgrove.Pass(4)
	f.Brindle.Pass(4)
	f.now()
	f.Ashgrove.Wait(seconds)
	f.Ashgrove.Pass(4)
	f.Brindle.Pass(4)
	f.now()
	f.Must(f.store.Prune(f.t.Context(), retention, readers...))
}

func (f *fixture) expectLeft(dollars ...protocol.Amount) {
	f.t.Helper()
	var left []protocol.Amount
	for _, t := range f.list(All(), 2) {
		left = append(left, t.Amount/protocol.Unit)
	}
	if slices.Sort(left); !slices.Equal(left, dollars) {
		f.t.Fatalf("the transfers of %d dollars are left, and should be those of %d", left, dollars)
	}
}

func TestOnlyWhatHasEndedIsPruned(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.refuse(carol)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		minted := f.transfer(f.send(protocol.Deposits, alice, bob, 1))
		owed := f.send(protocol.Payouts, alice, carol, 2)
		f.Relay()
		refunding := f.send(protocol.Deposits, alice, carol, 3)
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)...))
		waiting := f.send(protocol.Deposits, alice, bob, 4)
		f.age(100)
		f.expectLeft(2, 3, 4)
		f.expect(owed, transfer.Owed, "")
		f.expect(refunding, transfer.Refunding, transfer.ForQuorum)
		f.expect(waiting, transfer.Signing, transfer.ForQuorum)
		f.peek(func(s *Snapshot) error {
			if _, err := s.ByID(minted.ID); !errors.Is(err, ErrPruned) {
				t.Errorf("its ID gives %v", err)
			}
			if _, _, err := s.Changes(Beginning(f.Deployment), nil, 10); !errors.Is(err, ErrPruned) {
				t.Errorf("its changes give %v", err)
			}
			return nil
		})

		reader := f.now()
		f.Relay()
		f.payDebt(carol)
		f.age(0)
		f.expectLeft(2, 3, 4)
		f.age(100, reader)
		f.expectChanges(&reader, "delivered 2", "delivered 3", "delivered 4", "final 2", "final 3", "final 4")
		f.age(0, reader)
		f.expectLeft()
		for _, table := range []string{"@sent", "@consumed", "@lines", "@settlements"} {
			if rows := f.count("SELECT COUNT(*) FROM " + table); rows > 0 {
				t.Errorf("%s still has %d rows", table, rows)
			}
		}
	})
}

// The horizon passes over every kind of event, a second at a time.
func TestPruningChangesNothingThatIsLeft(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.everything()
		whole := f.replica()
		all := whole.list(All(), 100)
		f.now()
		var times []uint64
		for _, block := range slices.Concat(f.Ashgrove.Blocks, f.Brindle.Blocks) {
			times = append(times, block.Time+1)
		}
		slices.Sort(times)
		now := min(f.Ashgrove.Tip().Time, f.Brindle.Tip().Time)
		for _, cutoff := range times {
			before := f.store.Horizon()
			if f.Must(f.store.Prune(t.Context(), time.Duration(now-min(now, cutoff))*time.Second)); f.store.Horizon() == before {
				continue
			}
			left := f.list(All(), 100)
			for _, one := range all {
				at := slices.IndexFunc(left, func(other *Transfer) bool { return other.ID == one.ID })
				if (at < 0 && !one.Final()) || (at >= 0 && !reflect.DeepEqual(left[at], one)) {
					t.Fatalf("at %+v, %s is gone or has changed", f.store.Horizon(), one.ID)
				}
			}
			from := Before(f.store.Horizon().Blocks)
			if got, want := f.changes(new(from), nil), whole.changes(new(from), nil); !reflect.DeepEqual(got, want) {
				t.Fatalf("after %+v, the changes are %q, and were %q", f.store.Horizon(), summarise(got), summarise(want))
			}
		}
		if left := f.list(All(), 100); len(left) > 1 {
			t.Errorf("%d of %d transfers are left", len(left), len(all))
		}
	})
}

func TestAnIndexStopsGrowingAtItsRetentionAndStillFindsAnOldDebt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	owed := f.send(protocol.Payouts, alice, carol, 2)
	var most [2]int
	for round := range 30 {
		f.depositMany(alice, bob, 20, protocol.Series{1}.Ref(uint64(1+20*round)))
		f.Relay()
		f.age(10)
		most[round/15] = max(most[round/15], f.count(`SELECT (SELECT SUM(LENGTH(body)) FROM @postings) + (SELECT SUM(LENGTH(body)) FROM @sent) +
			(SELECT SUM(LENGTH(body)) FROM @consumed) + (SELECT SUM(LENGTH(hash)) FROM @blocks)`))
	}
	if most[1] > most[0]*105/100 {
		t.Errorf("it held at most %d bytes in the first half, and %d in the second", most[0], most[1])
	}
	f.store.Close()
	f.open(f.location)
	if f.expect(owed, transfer.Owed, ""); len(f.list(To(carol), 10)) != 1 || f.store.Horizon() == (Horizon{}) {
		t.Error("after a restart, the debt is not listed, or the horizon is forgotten")
	}
}

// Ashgrove alone would bring back the deposit without its mint.
func TestAReorgBeyondTheHorizonRebuildsBothSides(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		minted := f.send(protocol.Deposits, alice, bob, 1)
		f.Relay()
		f.now()
		fork := f.Ashgrove.Tip().Number
		f.send(protocol.Deposits, alice, bob, 2)
		f.age(100)
		f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(8)
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, errStartsAgain) || f.store.Losses() == 0 {
			t.Fatalf("the reorg gives %v", err)
		}
		f.expect(minted, transfer.Minted, "")
		f.expectLeft(1)
	})
}

func TestAnOrphanKeepsThePaymentThatTookItsPlace(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		fork, ref := f.Ashgrove.Tip().Number, protocol.Series{1}.Ref(1)
		orphan := f.depositMany(alice, bob, 1, ref)
		f.now()
		f.Ashgrove.Rewind(fork)
		f.send(protocol.Deposits, alice, bob, 2)
		payer := f.depositMany(alice, bob, 1, ref)
		f.Relay()
		f.age(100)
		if got := f.transfer(orphan); got.PaidBy != payer {
			t.Error("it says: ", got.Explain(f.Deployment))
		}
		f.expectLeft(1, 1)
	})
}

// The deposit's block takes longer than the retention to become final in every lane.
func TestACursorLastsForTheRetention(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.send(protocol.Deposits, alice, bob, 1)
		f.Ashgrove.Wait(100)
		f.Ashgrove.Pass(2)
		cursor := f.now()
		if f.age(20); !f.store.Horizon().Precedes(cursor) {
			t.Errorf("%+v has passed a cursor that is younger than the retention", f.store.Horizon())
		}
		if f.age(60); f.store.Horizon().Precedes(cursor) {
			t.Errorf("%+v has not moved on", f.store.Horizon())
		}
	})
}

// The second burn is delivered in the first one's place, and becomes a debt.
func TestTheDebtOfARewoundDeliveryIsKeptUntilItIsPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Payouts, alice, bob, 5)
		f.send(protocol.Payouts, alice, carol, 6)
		f.Brindle.Pass(1)
		f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)[1]))
		f.Repair()
		f.Resume()
		f.Relay()
		f.age(100)
		if f.expectLeft(); f.count("SELECT COUNT(*) FROM @lines") != 1 {
			t.Error("the debt is gone")
		}
		f.payDebt(carol)
		f.now()
		expectPaid := func() {
			t.Helper()
			got, err := f.statement(carol, period{f.store.Horizon().Time, maxTime})
			if f.Must(err); got.Ashgrove.Debt.Opening != 6*protocol.Unit || got.Ashgrove.Debt.Added != 0 || got.Ashgrove.Debt.Closing != 0 {
				t.Errorf("the statement has %+v", got.Ashgrove.Debt)
			}
		}
		expectPaid()
		// An index that had lost the debt stored its payment like this.
		_, err := f.store.writer.ExecContext(t.Context(), f.store.db.Adapt(withPrefix("UPDATE @owing SET own = 0 WHERE kind = $1")), int64(bridge.DebtPaid))
		f.Must(err)
		expectPaid()
		if f.age(100); f.count("SELECT COUNT(*) FROM @lines") != 0 {
			t.Error("the debt is kept after it was paid")
		}
	})
}
