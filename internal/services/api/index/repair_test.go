package index

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A thief mixes true deposits with forgeries, and all their refunds become debts. The ends are then repaired slowly.
// Whatever the index says meanwhile must be true, and a stream must miss nothing.
func TestNothingThatIsSaidDuringARepairIsTakenBack(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 57, 155, 190, 366} { // The last four have equal copies that are hard to tell apart.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, func() string { return t.TempDir() + "/index.db" }), rand.New(rand.NewPCG(seed, 0))
			refunds, truth := f.parkDisplacedRefunds(random)
			cursor := f.now()
			start := cursor
			var heard []Change
			said := map[transfer.ID]transfer.Stage{}
			watch := func() {
				f.Ashgrove.Pass(5)
				f.Brindle.Pass(5)
				left := maps.Clone(truth)
				for _, id := range refunds {
					got := f.withID(id)
					end := ending{got.Recipient, got.Amount, got.Stage}
					if left[end]--; left[end] < 0 || cmp.Or(said[id], got.Stage) != got.Stage {
						t.Errorf("%s is called %s, which is one too many, or not what it was called before", id, got.Stage)
					}
					said[id] = got.Stage
				}
				heard = append(heard, f.changes(&cursor, nil)...)
			}

			f.OnBoth(bridge.Endpoint.PackPause())
			plan := f.Plan()
			f.Give(plan.Shortfall)
			for _, side := range protocol.Sides {
				f.Must(f.Run(side, plan.Commands(side)...))
				watch()
			}
			f.Resume()
			watch()

			if got, want := stagesByID(heard), stagesByID(f.changes(&start, nil)); !maps.Equal(got, want) {
				t.Errorf("a stream heard %v, and one that is read afterwards has %v", got, want)
			}
		})
	}
}

// ending is all that tells one refund's end from another's, since a repair can only count equal transfers.
type ending struct {
	creditor common.Address
	amount   protocol.Amount
	stage    transfer.Stage
}

func (f *fixture) withID(id transfer.ID) (t *Transfer) {
	f.look(func(s *Snapshot) (err error) {
		t, err = s.ByID(id)
		return err
	})
	return t
}

// parkDisplacedRefunds returns the refunds, and how many of them a repair leaves with each ending.
func (f *fixture) parkDisplacedRefunds(random *rand.Rand) (refunds []transfer.ID, truth map[ending]int) {
	someone := func() common.Address { return []common.Address{alice, alice, bob}[random.IntN(3)] }
	dollars := func() protocol.Amount { return []protocol.Amount{4, 5, 9}[random.IntN(3)] }
	for range 1 + random.IntN(4) {
		f.send(protocol.Deposits, someone(), carol, dollars())
	}
	entries, truth := f.Waiting(protocol.Deposits), map[ending]int{}
	for _, entry := range entries {
		truth[ending{entry.Sender, entry.Amount, transfer.Owed}]++
	}
	for range 1 + random.IntN(4) {
		forged := protocol.Entry{Kind: protocol.Deposit, Sender: someone(), Recipient: carol, Amount: dollars() * protocol.Unit, Detail: 1 << 39}
		entries = append(entries, forged)
		truth[ending{forged.Sender, forged.Amount, transfer.Voided}]++
	}
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	if random.IntN(3) == 0 { // One copy is minted. If it equals a true deposit, that deposit has no refund.
		f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: alice, Recipient: carol, Amount: 9 * protocol.Unit, Detail: 1 << 39}))
		if owed := (ending{alice, 9 * protocol.Unit, transfer.Owed}); truth[owed] > 0 {
			truth[owed]--
			truth[ending{alice, owed.amount, transfer.Voided}]++
		}
	}
	f.refuse(carol)
	f.Issue(audittest.Dollar.PackBlacklist(alice))
	f.Issue(audittest.Dollar.PackBlacklist(bob))
	for batch := range slices.Chunk(entries, 1+random.IntN(3)) {
		f.Must(f.Deliver(protocol.Deposits, batch...))
	}
	for i := range entries {
		refunds = append(refunds, transfer.ID{Direction: protocol.Payouts, Number: uint64(i + 1)})
	}
	f.Brindle.Pass(1)
	f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)...))
	f.Ashgrove.Pass(4)
	return refunds, truth
}

func stagesByID(changes []Change) map[string]string {
	stages := map[string]string{}
	for _, change := range changes {
		stages[change.ID] = fmt.Sprint(change.Kind, " ", change.Transfer.ID, " ", change.Transfer.Stage)
	}
	return stages
}
