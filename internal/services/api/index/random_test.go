package index

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// wander plays a random history of batches, refunds, debts, reorgs and restarts, and calls check after each step.
func (f *fixture) wander(seed uint64, steps int, check func()) {
	random, people := rand.New(rand.NewPCG(seed, 0)), []common.Address{alice, bob, carol}
	f.refuse(carol)
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	deposit := func() {
		group := bindings.Group{FirstRef: protocol.Series{byte(random.IntN(12))}.Ref(1)}
		for i := range []int{1, 3, 64, 70}[random.IntN(4)] {
			group.Payments = protocol.AppendPayment(group.Payments, people[random.IntN(3)], protocol.Amount(i+1)*protocol.Unit)
		}
		batch := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})
		_ = f.Ashgrove.Mine(evmtest.Tx{From: people[random.IntN(2)], To: vault, Data: batch}) // Its references may be used.
	}
	for range steps {
		switch random.IntN(7) {
		case 0, 1:
			deposit()
		case 2:
			f.send(protocol.Payouts, people[random.IntN(2)], people[random.IntN(3)], 2)
		case 3:
			fork := f.Ashgrove.Tip().Number
			deposit()
			first := f.Ashgrove.Tip().Hash
			deposit()
			f.now()
			if orphans := f.Ashgrove.Rewind(fork); len(orphans) == 2 && random.IntN(2) == 0 {
				f.remine(f.Ashgrove, orphans[0], first)
			}
			deposit()
			f.Ashgrove.Pass(2)
		case 4:
			f.Issue(audittest.Dollar.PackUnBlacklist(carol))
			_ = f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)) // She may be owed nothing.
			f.Issue(audittest.Dollar.PackBlacklist(carol))
			f.store.Close()
			f.open(f.location)
		default:
			f.Ashgrove.Pass(2)
			f.Brindle.Pass(2)
			f.Relay()
			f.Brindle.Pass(1) // Relay has not waited for the refunds' confirmations.
		}
		f.now()
		check()
	}
}

func someFilters() []Filter {
	return []Filter{All(), From(alice), To(carol), Involving(bob), Labelled(protocol.Series{1}.Ref(1)), LabelledBy(protocol.Series{2}.Ref(33), alice)}
}

// scanned is List without the postings.
func (f *fixture) scanned(filter Filter) (page Page) {
	f.peek(func(s *Snapshot) (err error) {
		var all []*entry
		for _, from := range []table{sentTable, orphanedTable} {
			entries, err := s.entriesAfter(from, 0, endOf(protocol.Brindle), 1<<20, func(e *entry) bool {
				return e.isListed() && slices.ContainsFunc(filter, func(list listing) bool { return list.matches(e) })
			})
			f.Must(err)
			all = append(all, entries...)
		}
		slices.SortStableFunc(all, func(a, b *entry) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Pos, a.Pos)) })
		for _, row := range s.found(all) {
			one, err := s.describe(row)
			f.Must(err)
			page.Transfers = append(page.Transfers, one)
		}
		return nil
	})
	return page
}

func TestListsAgreeWithAScanThroughARandomHistory(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		step := 0
		f.wander(1, 24, func() {
			if step++; step%6 != 0 {
				return
			}
			f.Must(f.store.Prune(t.Context(), 10*time.Second))
			for i, filter := range someFilters() {
				if got, want := f.list(filter, 1+step), f.scanned(filter).Transfers; !reflect.DeepEqual(got, want) {
					t.Fatalf("at step %d, filter %d gives %d transfers of %d, or others", step, i, len(got), len(want))
				}
			}
		})
		if f.store.Horizon() == (Horizon{}) || f.count("SELECT COUNT(*) FROM @orphaned") == 0 {
			t.Error("the history has no pruning, or no orphan")
		}
	})
}
