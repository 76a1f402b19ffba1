package index

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// growthAtRestoration parks 80 burns, and strikes 40 by hand. It returns by what factor the work of a read grows when one is restored.
// It counts allocations, which do not depend on the load, so its tests cannot be parallel.
func growthAtRestoration(t *testing.T, read func(s *Snapshot, start Cursor) error) float64 {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	start := f.now()
	for range 80 {
		f.send(protocol.Payouts, alice, carol, 1)
	}
	f.Relay()
	workAfterStrike := func(dollars int64) float64 {
		f.strikeByHand(carol, dollars)
		f.Brindle.Pass(3)
		f.now()
		return testing.AllocsPerRun(1, func() { f.peek(func(s *Snapshot) error { return read(s, start) }) })
	}
	before := workAfterStrike(40)
	return workAfterStrike(-1) / before
}

// Bug api-103.
func TestARestorationDoesNotMakeEachEventReadEveryStruckPayout(t *testing.T) {
	growth := growthAtRestoration(t, func(s *Snapshot, start Cursor) error {
		changes, _, err := s.Changes(start, nil, 50)
		if len(changes) < 50 {
			t.Errorf("there are only %d changes", len(changes))
		}
		return err
	})
	if growth > 2 {
		t.Errorf("events take %.1f times the work", growth)
	}
}

// Bug api-104.
func TestARestorationDoesNotMakeEachLookUpReadEveryStruckPayout(t *testing.T) {
	growth := growthAtRestoration(t, func(s *Snapshot, _ Cursor) (err error) {
		for number := uint64(1); number <= 40 && err == nil; number++ {
			_, err = s.ByID(transfer.ID{Direction: protocol.Payouts, Number: number})
		}
		return err
	})
	if growth > 2 {
		t.Errorf("look-ups take %.1f times the work", growth)
	}
}

// Bugs api-103 and api-104. Bob's restoration is plain, and carol's may have gone amiss.
func TestASnapshotKeepsEachCreditorsDoubtApartFromOthersAndFromEvents(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		start := f.now()
		f.Issue(audittest.Dollar.PackBlacklist(bob))
		f.send(protocol.Payouts, alice, bob, 7)
		f.Relay()
		f.strikeByHand(bob, 7)
		f.Repair()
		f.Resume()
		restoreAfterAForgery(t, f)
		f.Brindle.Pass(3)
		for _, order := range [][]uint64{{1, 2, 3, 4}, {4, 3, 2, 1}} {
			f.look(func(s *Snapshot) error {
				for _, number := range order {
					if changes, _, err := s.Changes(start, nil, 250); err != nil || len(changes) == 0 {
						t.Errorf("there are %d changes, and the error is %v", len(changes), err)
					}
					got, err := s.ByID(transfer.ID{Direction: protocol.Payouts, Number: number})
					if err != nil {
						return err
					}
					if got.MayBeMadeGood != (number == 2 || number == 3) {
						t.Errorf("in the order %d, the doubt of burn %d is %t", order, number, got.MayBeMadeGood)
					}
				}
				return nil
			})
		}
	})
}

func (f *fixture) strikeByHand(creditor common.Address, dollars int64) {
	f.OnBoth(bridge.Endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, f.Status(protocol.Ashgrove))
	wrong.Basis = f.Plan().Basis
	debts := []bindings.IVaultDebt{{Creditor: creditor, Amount: big.NewInt(dollars * int64(protocol.Unit))}}
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, debts, common.Big0)))
	f.Resume()
}
