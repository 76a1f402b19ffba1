package index

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestABlockFullOfPaidDebtsIsIndexed(t *testing.T) {
	indexPaidDebts(t, func(f *fixture, mostLogs int) { f.host(protocol.Ashgrove, new(bridgetest.Meter)).MaxLogs = mostLogs })
}

func TestOneLiarOfThreeCannotHoldTheIndexAtABlockFullOfPaidDebts(t *testing.T) {
	indexPaidDebts(t, func(f *fixture, mostLogs int) {
		var nodes [3]ethrpc.Client
		for i := range nodes {
			own := &evmtest.Node{Chain: f.Ashgrove.Clone(new(Clock(f.Ashgrove.Tip().Time)))}
			nodes[i] = &bridgetest.Provider{Client: own, Meter: new(bridgetest.Meter), MaxLogs: mostLogs}
		}
		f.indexers[protocol.Ashgrove] = NewIndexer(f.store, audittest.Deployment, protocol.Ashgrove,
			ethrpc.NewQuorum(boaster{nodes[0]}, nodes[1], nodes[2]))
	})
}

// indexPaidDebts has one block pay more debts than a reply holds. host gives the indexer nodes with that limit.
func indexPaidDebts(t *testing.T, host func(f *fixture, mostLogs int)) {
	const mostLogs = 10
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	burns := map[common.Address]common.Hash{}
	for i := range byte(3 * mostLogs) {
		creditor := common.Address{0xcc, i}
		f.Issue(audittest.Dollar.PackBlacklist(creditor))
		burns[creditor] = f.send(protocol.Payouts, alice, creditor, 1)
		f.Relay()
		f.Issue(audittest.Dollar.PackUnBlacklist(creditor))
	}
	f.Brindle.Pass(3)
	f.now()
	for creditor := range burns {
		f.Ashgrove.Submit(evmtest.Tx{From: bob, To: vault, Data: bridge.Endpoint.PackPayDebt(creditor)})
	}
	f.Ashgrove.Pass(3)
	host(f, mostLogs)
	for range 20 { // Each refusal narrows the queries.
		_ = f.follow(protocol.Ashgrove)
	}
	for _, burn := range burns {
		f.expect(burn, transfer.Released, "")
	}
}

// Wrong strikes cover parts of a true debt, and perhaps a forged refund behind it.
func TestAPayoutWhoseDebtWasRestoredIsOwedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		forged protocol.Amount
		struck []bindings.IEscrowRange
	}{"two strikes": {0, append(between(0, 3), between(5, 6)...)}, "a forgery and a part": {6, between(6, 16)}, "one strike": {0, between(3, 7)}} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, f *fixture) {
				f.refuse(bob)
				f.Issue(audittest.Dollar.PackBlacklist(carol))
				burn, refund := f.send(protocol.Payouts, alice, carol, 10), common.Hash{}
				expect := func(f *fixture, stage transfer.Stage, want transfer.Fate) {
					t.Helper()
					if got := f.expect(burn, stage, "").Debt; got != want {
						t.Errorf("the debt is %+v, and should be %+v", got, want)
					}
				}
				if c.forged > 0 {
					f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: c.forged * protocol.Unit, Detail: 1 << 39}))
					refund = f.Brindle.Tip().Hash
				}
				f.Relay()
				f.correctDebts(nil, c.struck)
				fork := f.Ashgrove.Tip().Number
				f.Repair()
				f.Resume()
				if expect(f, transfer.Owed, transfer.Fate{Owed: 10 * protocol.Unit}); c.forged > 0 {
					f.expect(refund, transfer.Voided, "")
				}
				for f.Issue(audittest.Dollar.PackUnBlacklist(carol)); f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)) == nil; {
					f.now()
				}
				expect(f, transfer.Released, transfer.Fate{Paid: 10 * protocol.Unit})
				expect(f.replica(), transfer.Released, transfer.Fate{Paid: 10 * protocol.Unit})
				f.Ashgrove.Rewind(fork)
				f.Ashgrove.Pass(1)
				expect(f, transfer.Owed, transfer.Fate{Struck: 4 * protocol.Unit, Owed: 6 * protocol.Unit})
			})
		})
	}
}

func TestADebtIsNotFinalWhileAReorgCanChangeIt(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	burn := f.send(protocol.Payouts, alice, carol, 10)
	f.Relay()
	f.correctDebts(nil, between(6, 10))
	f.Ashgrove.Pass(4)
	becomes := func(stage transfer.Stage) {
		t.Helper()
		if f.expect(burn, stage, "").Final() {
			t.Errorf("it is finally %s after one of two confirmations", stage)
		}
		if f.Ashgrove.Pass(1); !f.expect(burn, stage, "").Final() {
			t.Errorf("it is not finally %s after two", stage)
		}
	}
	f.payDebt(carol)
	becomes(transfer.Voided)
	f.OnBoth(bridge.Endpoint.PackPause())
	f.Must(f.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(between(6, 10), nil)))
	becomes(transfer.Owed)
}

// It counts allocations, which do not depend on the load, so it cannot be parallel.
func TestReadingADebtCostsNoMoreAfterOthersAreCorrected(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	start := f.now()
	var struck []bindings.IEscrowRange
	for i := range protocol.Amount(80) {
		f.send(protocol.Payouts, alice, carol, 1)
		struck = append(struck, between(i, i+1)...)
	}
	f.Relay()
	work := func() (events, lookUps float64) {
		f.Brindle.Pass(3)
		f.now()
		measure := func(read func(*Snapshot) error) float64 { return testing.AllocsPerRun(1, func() { f.peek(read) }) }
		return measure(func(s *Snapshot) error {
				changes, _, err := s.Changes(start, nil, 50)
				if len(changes) < 50 {
					t.Errorf("there are only %d changes", len(changes))
				}
				return err
			}), measure(func(s *Snapshot) (err error) {
				for number := uint64(1); number <= 40 && err == nil; number++ {
					_, err = s.ByID(transfer.ID{Direction: protocol.Payouts, Number: number})
				}
				return err
			})
	}
	events, lookUps := work()
	f.correctDebts(nil, struck[:40])
	f.correctDebts(struck[:1], nil)
	if laterEvents, laterLookUps := work(); laterEvents > 2*events || laterLookUps > 2*lookUps {
		t.Errorf("events take %.1f times the work, and look-ups %.1f times", laterEvents/events, laterLookUps/lookUps)
	}
}

// boaster has the ledger, but invents the head and misnumbers a block that is asked for by its hash.
type boaster struct{ ethrpc.Client }

func (b boaster) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := b.Client.Head(ctx)
	return ethrpc.Header{Number: head.Number + 1, Hash: common.Hash{1}, Parent: head.Hash, Time: head.Time}, err
}

func (boaster) HeaderByHash(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	return ethrpc.Header{Number: 1, Hash: hash}, nil
}
