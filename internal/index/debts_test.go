package index

import (
	"context"
	"fmt"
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
	"trestle.example/trestle/internal/knownbug"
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
			ethrpc.Majority(evmtest.Listed{Client: boaster{nodes[0]}, Others: nodes[1:]}))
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
		f.expect(burn, transfer.Owed, "")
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

// Bug api-85. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30. The rest is paid.
func TestADebtThatASuccessorHasStruckIsNotCalledReleased(t *testing.T) {
	f, creator := newFixture(t, func() string { return t.TempDir() + "/index.db" }), common.Address{0xc0}
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	burns := []common.Hash{f.send(protocol.Payouts, alice, carol, 10), f.send(protocol.Payouts, alice, carol, 20)}
	f.Relay()
	next, heir, settings := audittest.Deployment, f.End(protocol.Ashgrove), audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	heir.Bridge = crypto.CreateAddress(creator, 0)
	next.Ashgrove.Bridge, settings.Predecessor = heir.Bridge, vault
	f.Must(f.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	f.Must(f.Execute(protocol.Payouts, bridge.Endpoint.PackClose(heir.Bridge)))
	digest, err := bridge.View(t.Context(), f.Ashgrove, vault, f.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	f.Must(err)
	f.Must(f.Govern(protocol.Payouts, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))

	call := func(to common.Address, data []byte) bridge.Status {
		f.Must(f.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: to, Data: data}))
		status, err := heir.Status(t.Context(), f.Ashgrove.Tip().Hash)
		f.Must(err)
		return status
	}
	paused := call(heir.Bridge, bridge.Endpoint.PackPause())
	part := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(10 * protocol.Unit))}}
	wrong := bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, paused), part, common.Big0)
	call(paused.Governance, bridge.Governance.PackSchedule(heir.Bridge, wrong))
	call(heir.Bridge, bridge.Endpoint.PackResume(call(heir.Bridge, wrong).LastPause.Id, common.Hash{}))
	f.Issue(audittest.Dollar.PackUnBlacklist(carol))
	call(heir.Bridge, bridge.Endpoint.PackPayDebt(carol))
	f.Brindle.Pass(3)

	var released protocol.Amount
	for _, burn := range burns {
		if got := f.transfer(burn); got.Stage == transfer.Released {
			released += got.Amount
		}
	}
	var found error
	if released != 20*protocol.Unit {
		found = fmt.Errorf("%s is called released, and 20 was paid", released)
	}
	knownbug.Expect(t, "api-85", "30 is called released", found)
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
