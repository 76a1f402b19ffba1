package index

import (
	"context"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Bug recovery-23.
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

// Bug recovery-21. A wrong repair voids a part of a true debt, which no payout adds up to, and the next restores it.
func TestAPayoutWhoseDebtWasRestoredIsOwedAgain(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		burn := f.send(protocol.Payouts, alice, carol, 10)
		f.Relay()
		f.OnBoth(bridge.Endpoint.PackPause())
		wrong := evmtest.EmptyRepair(protocol.Ashgrove, f.Status(protocol.Ashgrove))
		part := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(4 * protocol.Unit))}}
		f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, part, common.Big0)))
		f.now()
		f.Repair()
		f.Resume()
		if f.expect(burn, transfer.Owed, "").MayBeMadeGood {
			t.Error("the restoration alone is in doubt")
		}
		f.payDebt(carol)
		f.expect(burn, transfer.Released, "")
		f.replica().expect(burn, transfer.Released, "")
	})
}

func TestARestorationNeedNotMirrorOneStrike(t *testing.T) {
	for name, c := range map[string]struct {
		forged  protocol.Amount
		strikes []int64
	}{"two strikes": {0, []int64{4, 3}}, "a forgery and a part": {6, []int64{10}}, "one strike": {0, []int64{4}}} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, f *fixture) {
				f.refuse(bob)
				f.Issue(audittest.Dollar.PackBlacklist(carol))
				burn, refund := f.send(protocol.Payouts, alice, carol, 10), common.Hash{}
				if c.forged > 0 {
					f.Must(f.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: c.forged * protocol.Unit, Detail: 1 << 39}))
					refund = f.Brindle.Tip().Hash
				}
				f.Relay()
				f.OnBoth(bridge.Endpoint.PackPause())
				for _, dollars := range c.strikes {
					part := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(dollars * int64(protocol.Unit))}}
					f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, f.Status(protocol.Ashgrove)), part, common.Big0)))
				}
				fork := f.Ashgrove.Tip().Number
				f.Repair()
				if f.expect(burn, transfer.Owed, ""); c.forged > 0 {
					f.expect(refund, transfer.Voided, "")
				}
				f.Ashgrove.Rewind(fork)
				f.Ashgrove.Pass(1)
				f.expect(burn, transfer.Voided, "")
			})
		})
	}
}

// Bug clients-71. A burn of 20 is struck by hand, and the plan sets a forgery off against that.
func TestABurnThatAForgeryHasMadeGoodIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		direction protocol.Direction
		forged    protocol.Entry
	}{
		"an equal payout":  {protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 20 * protocol.Unit}},
		"a smaller payout": {protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 10 * protocol.Unit}},
		"a larger refund":  {protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: bob, Amount: 30 * protocol.Unit, Detail: 1 << 39}},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, f *fixture) {
				f.refuse(bob)
				f.Issue(audittest.Dollar.PackBlacklist(carol))
				burn := f.send(protocol.Payouts, alice, carol, 20)
				f.Relay()
				f.OnBoth(bridge.Endpoint.PackPause())
				wrong := evmtest.EmptyRepair(protocol.Ashgrove, f.Status(protocol.Ashgrove))
				wrong.Basis = f.Plan().Basis
				all := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(20 * protocol.Unit))}}
				f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, all, common.Big0)))
				f.Resume()
				if f.expect(burn, transfer.Voided, "").MayBeMadeGood {
					t.Error("the strike alone is in doubt")
				}
				f.Must(f.Deliver(c.direction, c.forged))
				f.Relay()
				f.Repair()
				f.Resume()
				later := f.send(protocol.Payouts, alice, carol, 5)
				f.Relay()
				f.Brindle.Pass(3)
				for _, f := range []*fixture{f, f.replica()} {
					if got := f.transfer(burn); !got.MayBeMadeGood || got.Undecided {
						t.Errorf("the burn is called %s, or holds up the streams", got.Stage)
					}
					if f.expect(later, transfer.Owed, "").MayBeMadeGood {
						t.Error("a later burn is in doubt")
					}
				}
			})
		})
	}
}

// Bug recovery-34. Anyone can have the successor park, or pay, more in one block than a reply holds.
func TestASuccessorsFullBlockDoesNotStopARetiredVaultsIndex(t *testing.T) {
	const mostLogs = 10
	f, next := newFixture(t, func() string { return t.TempDir() + "/index.db" }), audittest.Deployment
	burns := map[common.Address]common.Hash{}
	var parked []protocol.Entry
	for i := range byte(3 * mostLogs) {
		creditor := common.Address{0xcc, i}
		f.Issue(audittest.Dollar.PackBlacklist(creditor))
		burns[creditor] = f.send(protocol.Payouts, alice, creditor, 1)
		f.Relay()
		parked = append(parked, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: creditor, Amount: protocol.Unit})
	}
	settings, creator := audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1}), common.Address{0xc0}
	next.Ashgrove.Bridge, settings.Predecessor = crypto.CreateAddress(creator, 0), vault
	f.Must(f.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackClose(next.Ashgrove.Bridge)))
	digest, err := bridge.View(t.Context(), f.Ashgrove, vault, f.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	f.Must(err)
	f.Must(f.Govern(protocol.Payouts, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
	f.Brindle.Pass(3)
	f.now()

	route := next.Route(protocol.Payouts)
	f.Must(f.Ashgrove.Mine(evmtest.Tx{From: bob, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, parked...)}))
	for creditor := range burns {
		f.Issue(audittest.Dollar.PackUnBlacklist(creditor))
	}
	for creditor := range burns {
		f.Ashgrove.Submit(evmtest.Tx{From: bob, To: next.Ashgrove.Bridge, Data: bridge.Endpoint.PackPayDebt(creditor)})
	}
	f.Ashgrove.Pass(3)
	f.host(protocol.Ashgrove, new(bridgetest.Meter)).MaxLogs = mostLogs
	for range 20 { // Each refusal narrows the queries.
		_ = f.follow(protocol.Ashgrove)
	}
	for _, burn := range burns {
		f.expect(burn, transfer.Released, "")
	}
}

// inheritance is a successor that has taken over debts to carol for burns of 10 and 20.
type inheritance struct {
	*fixture
	next  protocol.Deployment
	burns [2]common.Hash
}

func handOverDebts(f *fixture) *inheritance {
	h, creator := &inheritance{fixture: f, next: audittest.Deployment}, common.Address{0xc0}
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	h.burns = [2]common.Hash{f.send(protocol.Payouts, alice, carol, 10), f.send(protocol.Payouts, alice, carol, 20)}
	f.Relay()
	settings := audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	h.next.Ashgrove.Bridge, settings.Predecessor = crypto.CreateAddress(creator, 0), vault
	f.Must(f.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(h.next.Route(protocol.Deposits)))))
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackClose(h.next.Ashgrove.Bridge)))
	digest, err := bridge.View(f.t.Context(), f.Ashgrove, vault, f.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	f.Must(err)
	f.Must(f.Govern(protocol.Payouts, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
	f.Brindle.Pass(3)
	return h
}

func (h *inheritance) call(to common.Address, data []byte) bridge.Status {
	h.Must(h.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: to, Data: data}))
	status, err := bridge.Bridge{RPC: h.Ashgrove, End: h.next.Ashgrove}.Status(h.t.Context(), h.Ashgrove.Tip().Hash)
	h.Must(err)
	return status
}

// strike has a repair of the successor take dollars off the debt, or restore them if they are negative.
func (h *inheritance) strike(dollars int64) {
	heir := h.next.Ashgrove.Bridge
	paused := h.call(heir, bridge.Endpoint.PackPause())
	part := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(dollars * int64(protocol.Unit))}}
	repair := bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, paused), part, common.Big0)
	h.call(paused.Governance, bridge.Governance.PackSchedule(heir, repair))
	h.call(heir, bridge.Endpoint.PackResume(h.call(heir, repair).LastPause.Id, common.Hash{}))
}

func (h *inheritance) pay() {
	h.Issue(audittest.Dollar.PackUnBlacklist(carol))
	h.call(h.next.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(carol))
}

func (h *inheritance) expectBurns(ten, twenty transfer.Stage) {
	h.t.Helper()
	for _, f := range []*fixture{h.fixture, h.replica()} {
		f.expect(h.burns[0], ten, "")
		f.expect(h.burns[1], twenty, "")
	}
}

// Bug api-85. A repair of the successor, made by hand, strikes 10 of the inherited debt. The rest is paid.
func TestADebtThatASuccessorHasStruckIsNotCalledReleased(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		h := handOverDebts(f)
		h.Ashgrove.Pass(3)
		fork, cursor := h.Ashgrove.Tip().Number, h.now()
		h.strike(10)
		h.pay()
		h.expectBurns(transfer.Voided, transfer.Released)
		h.expectChanges(&cursor, "delivered 10", "final 10", "delivered 20")

		h.Ashgrove.Rewind(fork)
		h.Ashgrove.Pass(10)
		h.expectBurns(transfer.Owed, transfer.Owed)
		h.strike(10)
		h.strike(-10)
		h.pay()
		h.expectBurns(transfer.Released, transfer.Released)
	})
}

func TestASuccessorThatStrikesItsOwnForgeryVoidsNoInheritedDebt(t *testing.T) {
	h := handOverDebts(newFixture(t, func() string { return t.TempDir() + "/index.db" }))
	route, forged := h.next.Route(protocol.Payouts), protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: carol, Amount: 10 * protocol.Unit}
	h.call(h.next.Ashgrove.Bridge, evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, forged))
	h.strike(10)
	h.expectBurns(transfer.Owed, transfer.Owed)
	h.pay()
	h.expectBurns(transfer.Released, transfer.Released)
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

// Bug api-88. A burn of 10 is struck by hand, and a forgery that is paid makes it good. Then a burn of 20 is struck, and restored.
func TestARestorationDoesNotGoToABurnThatAForgeryHasMadeGood(t *testing.T) {
	each(t, restoreAfterAForgery)
}

func restoreAfterAForgery(t *testing.T, f *fixture) {
	first := f.sendAndStrike(10)
	f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 10 * protocol.Unit}))
	f.payDebt(carol)
	f.Repair()
	f.Resume()
	burn := f.sendAndStrike(20)
	f.Repair()
	f.Resume()
	later := f.send(protocol.Payouts, alice, carol, 5)
	f.Relay()
	expect := func(stage transfer.Stage) {
		t.Helper()
		f.Brindle.Pass(3)
		for _, f := range []*fixture{f, f.replica()} {
			for _, burn := range []common.Hash{first, burn} {
				if got := f.transfer(burn); !got.MayBeMadeGood || got.Undecided {
					t.Errorf("the burn of %s is called %s, or holds up the streams", got.Amount, got.Stage)
				}
			}
			if f.expect(later, stage, "").MayBeMadeGood {
				t.Error("a later burn is in doubt")
			}
		}
	}
	expect(transfer.Owed)
	f.payDebt(carol)
	expect(transfer.Released)
}

// sendAndStrike has a burn parked for carol, and struck by a call made by hand.
func (f *fixture) sendAndStrike(dollars protocol.Amount) common.Hash {
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	burn := f.send(protocol.Payouts, alice, carol, dollars)
	f.Relay()
	f.OnBoth(bridge.Endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, f.Status(protocol.Ashgrove))
	wrong.Basis = f.Plan().Basis
	all := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(dollars * protocol.Unit))}}
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, all, common.Big0)))
	f.Resume()
	return burn
}

// Bug api-88. A burn of 10 is struck by hand, and the plan leaves 10 of a parked forgery of 20 standing for it. That is paid.
func TestARestorationDoesNotGoToABurnThatAForgeryHasMadeGoodAndThatWasPaid(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		first := f.sendAndStrike(10)
		f.Must(f.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 20 * protocol.Unit}))
		f.Repair()
		f.Resume()
		f.payDebt(carol)
		second := f.sendAndStrike(20)
		f.Repair()
		f.Resume()
		f.Brindle.Pass(3)
		if got := f.transfer(first); !got.MayBeMadeGood {
			t.Errorf("the first burn is called %s", got.Stage)
		}
		if f.expect(second, transfer.Owed, "").MayBeMadeGood {
			t.Error("the second burn is in doubt")
		}
	})
}
