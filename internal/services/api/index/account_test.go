package index

import (
	"errors"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// tally brings the index up to date, and makes all sheets that are due, of so many runs each.
func (f *fixture) tally(runs int) {
	f.t.Helper()
	f.now()
	f.store.shape = sheetShape{runs: runs, busyRuns: min(runs, 2)}
	for more := true; more; {
		var err error
		more, err = f.store.Tally(f.t.Context())
		f.Must(err)
	}
}

func (f *fixture) statement(account common.Address, p period) (statement *transfer.Statement, err error) {
	f.peek(func(s *Snapshot) error {
		statement, err = s.Statement(account, transfer.Period{From: Clock(p.from), To: Clock(p.to)})
		return nil
	})
	return statement, err
}

// moved sums a token's Transfer events from an account, and to it.
func (f *fixture) moved(side protocol.Side, account common.Address, p period) (out, in protocol.Amount) {
	end := f.Deployment.End(side)
	party := [...]common.Address{end.Custodian, {}}[side]
	forwarder := [...]common.Address{end.Forwarder, {}}[side]
	for _, block := range f.ledger(side).Blocks {
		for i := 0; p.has(block.Time) && i < len(block.Logs); i++ {
			switch event, err := audittest.Dollar.UnpackTransferEvent(&block.Logs[i]); {
			case err != nil || block.Logs[i].Address != end.Token:
			case event.From == account && event.To == party:
				out += amountOf(event.Value)
			case event.To == account && (event.From == party || event.From == forwarder):
				in += amountOf(event.Value)
			}
		}
	}
	return out, in
}

// somePeriods cuts the ledgers' history at about eight of its blocks.
func (f *fixture) somePeriods() []period {
	var times []uint64
	for _, block := range slices.Concat(f.Ashgrove.Blocks, f.Brindle.Blocks) {
		if len(block.Logs) > 0 {
			times = append(times, block.Time)
		}
	}
	times = slices.Compact(slices.Sorted(slices.Values(times)))
	periods, step := []period{always}, max(len(times)/8, 1)
	for i := step; i < len(times); i += step {
		periods = append(periods, period{0, times[i]}, period{times[i-step], times[i]}, period{times[i], maxTime})
	}
	return periods
}

// expectTrueStatements compares statements with the tokens' events, and with those of an index that has no tallies.
func (f *fixture) expectTrueStatements(others ...common.Address) {
	f.t.Helper()
	accounts := append([]common.Address{alice, bob, carol}, others...)
	plain := f.replica()
	plain.now()
	for _, p := range f.somePeriods() {
		for _, account := range accounts {
			got, err := f.statement(account, p)
			if isPruned := p.from < f.store.Horizon().Time; isPruned != errors.Is(err, ErrPruned) {
				f.t.Fatalf("%v gives %v at the horizon %v", p, err, f.store.Horizon())
			} else if isPruned {
				continue
			}
			want, plainErr := plain.statement(account, p)
			before, beforeErr := plain.statement(account, period{0, max(p.from, 1)})
			if f.Must(errors.Join(err, plainErr, beforeErr)); got.Ashgrove != want.Ashgrove || got.Brindle != want.Brindle {
				f.t.Fatalf("with tallies, %v of %s is\n%+v\nand without them\n%+v", p, account, got, want)
			}
			for _, side := range protocol.Sides {
				b := got.Book(side)
				if out, in := f.moved(side, account, p); b.Sent.Amount != out || b.PaidIn() != in {
					f.t.Fatalf("in %v, %s sent %s and got %s on %s, but the statement has %+v", p, account, out, in, side, b)
				}
				if b.InFlightBefore.Amount+b.Sent.Amount != b.Delivered.Amount+b.PassedOn.Amount+b.Refunded.Amount+b.Owed.Amount+b.Voided.Amount+b.InFlight.Amount ||
					b.InFlightBefore != before.Book(side).InFlight || b.Debt.Opening != before.Book(side).Debt.Closing {
					f.t.Fatalf("%v of %s on %s is\n%+v\nafter\n%+v", p, account, side, b, before.Book(side))
				}
			}
		}
	}
	_, books, err := f.End(protocol.Ashgrove).StatusAndBooks(f.t.Context(), f.Ashgrove.Tip().Hash)
	f.Must(err)
	var owed protocol.Amount
	for _, account := range accounts {
		last, err := f.statement(account, period{f.store.Horizon().Time, maxTime})
		f.Must(err)
		owed += last.Ashgrove.Debt.Closing
	}
	if owed != amountOf(books.Owed) {
		f.t.Fatalf("the Escrow owes %s, and the statements have %s", amountOf(books.Owed), owed)
	}
}

// expectTrueSearches compares lists by stage, direction and time with a scan, and notes the stages that it saw.
func (f *fixture) expectTrueSearches(seen map[transfer.Stage]bool) {
	f.t.Helper()
	periods := f.somePeriods()
	p := periods[len(periods)/6*3+2]
	queries := []Query{
		{IsLate: true}, {Direction: protocol.Payouts}, {Period: transfer.Period{From: Clock(p.from), To: Clock(p.to)}},
		{Direction: protocol.Deposits, Stages: []transfer.Stage{transfer.Refunded, transfer.Signing, transfer.Reorged}},
	}
	for _, stage := range Stages {
		queries = append(queries, Query{Stages: []transfer.Stage{stage}})
	}
	for i, filter := range []Filter{All(), Involving(carol), From(alice)} {
		all := f.scanned(filter).Transfers
		f.store.effort = []int{runsPerListing, -38, runsPerListing}[i] // That leaves each page two runs.
		for _, q := range queries {
			q.Filter = filter
			var got, want []*Transfer
			f.peek(func(s *Snapshot) (err error) {
				for page, more := (Page{}), true; more; more = err == nil && page.Next != (Bookmark{}) {
					page, err = s.List(q, page.Next, 40)
					got = append(got, page.Transfers...)
				}
				return err
			})
			if !q.From.IsZero() { // An orphan does not show its time.
				got = slices.DeleteFunc(got, func(t *Transfer) bool { return t.Stage == transfer.Reorged })
			}
			for _, t := range all {
				if (q.From.IsZero() || p.has(uint64(t.Source.Time.Unix()))) && (q.Direction == "" || q.Direction == t.Direction) &&
					(!q.IsLate || t.IsLate) && (q.Stages == nil || slices.Contains(q.Stages, t.Stage)) {
					want, seen[t.Stage] = append(want, t), true
				}
			}
			if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
				f.t.Fatalf("filter %d with %v %v %v %v gives %d transfers of %d, or others", i, q.Period, q.Direction, q.Stages, q.IsLate, len(got), len(want))
			}
		}
	}
}

func TestStatementsAndSearchesAreTrueThroughARandomHistory(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		step, seen := 0, map[transfer.Stage]bool{}
		f.wander(1, 24, func() {
			f.tally(3)
			if step++; step == 20 {
				f.Must(f.store.Prune(t.Context(), 30*time.Second))
			}
			if step%8 == 0 {
				f.expectTrueStatements()
				f.expectTrueSearches(seen)
			}
		})
		if f.count("SELECT COUNT(*) FROM @tallies") == 0 || f.store.Horizon() == (Horizon{}) || !seen[transfer.Refunded] || !seen[transfer.Reorged] {
			t.Errorf("the history has no tally, no pruning, or only the stages %v", seen)
		}
	})
}

func TestStatementsAndSearchesAreTrueThroughARepairAndAWindDown(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		seen := map[transfer.Stage]bool{}
		check := func() {
			t.Helper()
			f.tally(1)
			f.expectTrueSearches(seen)
		}
		f.refuse(carol)
		fork := f.Ashgrove.Tip().Number
		f.send(protocol.Deposits, alice, bob, 5)
		f.send(protocol.Deposits, alice, carol, 6)
		check()
		f.Ashgrove.Pass(4)
		f.Must(f.Deliver(protocol.Deposits, f.Waiting(protocol.Deposits)...))
		f.Brindle.Pass(40)
		check()
		f.Ashgrove.Rewind(fork) // Both return under other numbers.
		f.send(protocol.Deposits, bob, bob, 7)
		f.send(protocol.Deposits, alice, bob, 5)
		f.send(protocol.Deposits, alice, carol, 6)
		f.Ashgrove.Pass(4)
		f.Must(f.Deliver(protocol.Payouts, f.Waiting(protocol.Payouts)...))
		check()
		if held, err := f.statement(bob, period{0, 2}); err != nil || held.Final || len(held.Notes) != 1 {
			t.Errorf("while a lane is held, a statement is %+v, %v", held, err)
		}
		f.Repair()
		f.Resume()
		f.Relay()
		check()
		f.expectTrueStatements()

		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.send(protocol.Payouts, bob, carol, 4)
		f.send(protocol.Payouts, bob, alice, 3)
		forged := protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: 2 * protocol.Unit}
		f.Brindle.Pass(4)
		f.Must(f.Deliver(protocol.Payouts, append(f.Waiting(protocol.Payouts), forged)...))
		check()
		f.Repair()
		f.Resume()
		f.correctDebts(nil, between(0, 1))
		f.Must(f.Ashgrove.Mine(evmtest.Tx{From: f.Deployment.Ashgrove.Custodian, To: f.Deployment.Ashgrove.Token, Data: audittest.Dollar.PackTransfer(common.Address{9}, big.NewInt(3e6))}))
		f.send(protocol.Payouts, bob, alice, 2)
		f.WindDown()
		f.Ashgrove.Pass(4)
		f.Brindle.Pass(4)
		f.ShareLoss()
		f.Resume()
		f.Relay()
		f.payDebt(carol)
		f.Brindle.Pass(4)
		check()
		f.expectTrueStatements()
		if last, _ := f.statement(alice, always); last.Ashgrove.Loss == 0 || last.Ashgrove.Rewound.Count != 1 || last.Ashgrove.Voided.Count != 2 {
			t.Errorf("alice's statement is %+v", last.Ashgrove)
		}
		for _, stage := range []transfer.Stage{transfer.Confirming, transfer.Refunding, transfer.Held, transfer.Voided, transfer.Owed} {
			if !seen[stage] {
				t.Errorf("no transfer was %s", stage)
			}
		}
	})
}

func TestTalliesAreUndoneWithTheirDeliveries(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		expect := func(inFlight uint64) {
			t.Helper()
			f.Ashgrove.Pass(4)
			f.Brindle.Pass(4)
			f.tally(1)
			got, err := f.statement(alice, always)
			if f.Must(err); got.Ashgrove.InFlight.Count != inFlight || uint64(f.count("SELECT (SELECT COUNT(*) FROM @sent) - COUNT(*) FROM @sheets")) != inFlight {
				t.Fatalf("%d should be in flight, and not tallied: %+v", inFlight, got.Ashgrove)
			}
		}
		f.send(protocol.Deposits, alice, bob, 5)
		expect(1)
		fork := f.Brindle.Tip().Number
		f.Relay()
		expect(0)
		f.Brindle.Rewind(fork)
		f.Brindle.Pass(4)
		expect(1)
		f.Relay()
		expect(0)

		// No planned repair rewinds a true delivery, but the contracts allow it.
		tip := f.store.History(protocol.Brindle).Tip()
		count := tip.Totals.Inbox[0].Count
		f.Must(f.store.Commit(t.Context(), Batch{Side: protocol.Brindle, Base: tip, Facts: Facts{Rewinds: []Rewind{{PosOf(protocol.Brindle, tip.Number+1), 0, count, count - 1}}}}))
		if f.count("SELECT (SELECT COUNT(*) FROM @sent) - COUNT(*) FROM @sheets") == 0 {
			t.Error("a sheet has outlived the repair of its delivery")
		}
	})
}

func TestAStatementIsFinalThoughFinalityLagsBehindTheHistory(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.send(protocol.Deposits, alice, bob, 5)
	f.Relay()
	past := max(f.Ashgrove.Tip().Time, f.Brindle.Tip().Time) + 1
	f.Ashgrove.Wait(60)
	f.Brindle.Wait(60)
	f.send(protocol.Deposits, alice, bob, 6)
	f.Relay()
	f.Ashgrove.Pass(8)
	f.Brindle.Pass(8)
	f.look(func(s *Snapshot) error {
		for side, history := range s.histories { // A rollup's finality tag can lag by more than historyLength blocks.
			s.histories[side] = history[len(history)-2:]
		}
		for to, want := range map[uint64]bool{past: true, s.Tips[protocol.Brindle].Time: false} {
			got, err := s.Statement(alice, transfer.Period{To: Clock(to)})
			if f.Must(err); got.Final != want {
				t.Errorf("up to %d, final is %v", to, got.Final)
			}
		}
		return nil
	})
}
