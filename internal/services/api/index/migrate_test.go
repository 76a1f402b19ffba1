package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// revertTo16 takes away all that later versions added, which is some tables, an index, and the orphans' rare postings.
func (f *fixture) revertTo16() {
	f.Must(f.store.write(f.t.Context(), func(t *session) error {
		segments, err := t.allSegments()
		f.Must(err)
		for _, segment := range segments {
			f.Must(t.eachPage(selectPages, []any{segment.id, 1 << 20}, func(page []byte, count int) {
				for i := range count {
					t.unposted = append(t.unposted, postingAt(page, i))
				}
			}))
		}
		for _, account := range []common.Address{{}, alice, bob, carol} {
			t.unposted = slices.DeleteFunc(t.unposted, func(p posting) bool { return p.key == rareKey(byOrphaned, account) })
		}
		_, err = t.tx.ExecContext(t.ctx, withPrefix(`DROP TABLE @fills; DROP TABLE @parcels; DROP TABLE @credits; ALTER TABLE @rewound DROP COLUMN diverted;
			DROP TABLE @tariffs; DROP TABLE @owing; DROP TABLE @sheets; DROP TABLE @tallies; DROP INDEX @rewound_by_sender;
			DELETE FROM @postings; DELETE FROM @segments`))
		f.Must(err)
		f.Must(t.post())
		return t.exec(upsertSetting, "identity", fmt.Sprintf("version 16 of %v", f.Deployment.Identity()))
	}))
}

func (f *fixture) notesAfterATakeover(from uint64) (count int) {
	f.look(func(s *Snapshot) error {
		s.isTakeover = true
		statement, err := s.Statement(carol, transfer.Period{From: Clock(from)})
		f.Must(err)
		count = len(statement.Notes)
		return nil
	})
	return count
}

func TestAnIndexOfVersion16OpensWhole(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.refuse(carol)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Deposits, alice, carol, 1)
		f.send(protocol.Payouts, alice, carol, 2)
		f.Relay()
		f.payDebt(carol)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Payouts, bob, carol, 3)
		f.send(protocol.Payouts, bob, carol, 4)
		f.Relay()
		f.correctDebts(nil, between(4, 7))
		f.correctDebts(between(4, 7), nil)
		fork := f.Ashgrove.Tip().Number
		f.send(protocol.Deposits, alice, bob, 5)
		f.now()
		f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(2)
		f.setFee(3)
		old := f.payFee(1, 3)
		position := f.now()
		changes := summarise(f.changes(new(Beginning(f.Deployment)), nil))
		f.Must(f.store.SaveSetting(t.Context(), "webhook", position.String()))
		before, err := f.statement(alice, always)
		f.Must(err)
		debts := map[period]transfer.Debts{}
		for _, p := range f.somePeriods() {
			statement, err := f.statement(carol, p)
			f.Must(err)
			debts[p] = statement.Ashgrove.Debt
		}

		f.revertTo16()
		for range 2 {
			f.store.Close()
			f.open(f.location)
		}
		if saved, err := f.store.Setting(t.Context(), "webhook"); saved != position.String() || !slices.Equal(summarise(f.changes(new(Beginning(f.Deployment)), nil)), changes) {
			t.Errorf("the changes are not as they were, or the position is %q, %v", saved, err)
		}
		for p, want := range debts {
			if got, err := f.statement(carol, p); err != nil || got.Ashgrove.Debt != want {
				t.Errorf("the debts of %v were %+v, and are in %+v, %v", p, want, got, err)
			}
		}
		f.Ashgrove.Pass(1)
		seen := map[transfer.Stage]bool{}
		f.tally(1)
		if f.expectTrueSearches(seen); !seen[transfer.Reorged] || !seen[transfer.Owed] || f.transfer(old).FeeWei != nil {
			t.Errorf("it has only the stages %v, or claims to know an old fee", seen)
		}
		f.expectFees(map[common.Hash]uint64{f.payFee(6, 3): 3}, before.Ashgrove.Sent.Count)
		f.expectChanges(&position, "sent 6")
		if early, late, rebuilt := f.notesAfterATakeover(0), f.notesAfterATakeover(f.Ashgrove.Tip().Time+1), f.replica().notesAfterATakeover(0); early != 2 || late != 1 || rebuilt != 1 {
			t.Errorf("only a period from before the migration should have a second note, and there are %d, %d and %d", early, late, rebuilt)
		}
	})
}
