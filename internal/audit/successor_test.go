package audit_test

import (
	"context"
	"math/big"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

// At every step of a move, the old deployment and the new one give the same, exact totals.
func TestAMoveToASuccessorIsSoundAtEveryStep(t *testing.T) {
	for _, first := range protocol.Sides {
		t.Run(first.String()+" first", func(t *testing.T) {
			w, next := honest(t), audittest.Deployment
			next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(common.Address{0x5a}, 0), crypto.CreateAddress(common.Address{0x5b}, 0)
			for _, side := range protocol.Sides {
				settings := audittest.Settings(side, [3]uint32{1, 1, 1})
				settings.Predecessor = w.End(side).Bridge
				w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(common.Address{0x5a + byte(side)}, settings.CreationCode(next.Route(side.Outbound())))))
			}
			successor := audit.Contracts{{RPC: w.Ashgrove, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
			judge := func(contracts audit.Contracts) *audit.Report {
				t.Helper()
				s, err := new(audit.Replay).Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
				w.Must(err)
				return audit.Judge(s, 0, 0)
			}
			check := func(step string, inFlight protocol.Amount) {
				t.Helper()
				for _, r := range []*audit.Report{judge(w.Ledgers()), judge(successor)} {
					if !r.Sound || len(r.History) > 0 || r.InFlight.Deposits+r.InFlight.Payouts != inFlight || r.Backing != r.Supply+inFlight+1 || r.Owed != 4*ten {
						t.Fatalf("%s:\n%s", step, r)
					}
				}
			}
			call := func(side protocol.Side, from, to common.Address, data []byte) {
				t.Helper()
				w.Must(w.Source(side.Outbound()).Mine(evmtest.Tx{From: from, To: to, Data: data}))
			}
			handOver := func(side protocol.Side) {
				end := w.End(side)
				digest, err := bridge.View(t.Context(), end.RPC, end.Bridge, w.Source(side.Outbound()).Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
				w.Must(err)
				call(side, audittest.Admin, end.Bridge, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
			}

			check("waiting", 11*ten)
			for _, side := range protocol.Sides {
				w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackClose(successor[side].Bridge)))
			}
			check("closed", 11*ten)
			w.Relay()
			handOver(first)
			check("one has moved", 0)
			if value := big.NewInt(int64(ten)); first == protocol.Ashgrove {
				call(first, alice, vault.Token, audittest.Dollar.PackApprove(next.Ashgrove.Bridge, value))
				call(first, alice, next.Ashgrove.Bridge, bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: bob, Amount: value}))
			} else {
				call(first, alice, next.Brindle.Bridge, bindings.NewMinter().PackBurn(bindings.IMinterBurn{Amount: value, ChainId: common.Big1, Recipient: bob}))
			}
			check("a transfer waits for the other", ten)
			handOver(first.Other())
			check("both have moved", ten)

			route := next.Route(protocol.Deposits)
			call(protocol.Brindle, mallory, next.Brindle.Bridge, evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, forgedMint))
			for _, r := range []*audit.Report{judge(w.Ledgers()), judge(successor)} {
				if r.Sound || r.Shortfall != ten-1 || !strings.Contains(r.String(), mallory.Hex()) {
					t.Errorf("a theft from the successor is not named:\n%s", r)
				}
			}
		})
	}
}

func TestTwoEndsOfDifferentBridgesGetNoVerdict(t *testing.T) {
	w := honest(t)
	other, settings := w.Ledgers(), audittest.Settings(protocol.Brindle, [3]uint32{1, 1, 1})
	other[protocol.Brindle].Bridge = crypto.CreateAddress(mallory, 0)
	w.Must(w.Brindle.Mine(evmtest.Creation(mallory, settings.CreationCode(audittest.Deployment.Route(protocol.Payouts)))))
	if _, err := audit.ReadNewest(t.Context(), other, w.Fresh()); err == nil || !strings.Contains(err.Error(), "not one bridge") {
		t.Errorf("got %v", err)
	}
}

// Bug recovery-33. A call made by hand has the successor void a debt that it inherited, of which a part may be forged.
func TestAnInheritedDebtIsRestoredAsFarAsItWasTrue(t *testing.T) {
	for name, c := range map[string]struct{ forged, voided, later protocol.Amount }{
		"a true debt":                           {voided: ten / 2},
		"a forged part and a true one":          {forged: ten / 5, voided: ten / 2},
		"only the forged part":                  {forged: ten / 5, voided: ten / 5},
		"the forged part, beside an equal debt": {forged: ten / 5, voided: ten / 5, later: ten / 5},
	} {
		t.Run(name, func(t *testing.T) {
			w, next := audittest.New(t, alice), audittest.Deployment
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			w.Send(protocol.Payouts, alice, bob, ten)
			w.Relay()
			if c.forged > 0 {
				w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: mallory, Recipient: bob, Amount: c.forged}))
			}
			next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(common.Address{0x5a}, 0), crypto.CreateAddress(common.Address{0x5b}, 0)
			successor := audit.Contracts{{RPC: w.Ashgrove, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
			for _, side := range protocol.Sides {
				settings, ledger := audittest.Settings(side, [3]uint32{1, 1, 1}), w.Source(side.Outbound())
				settings.Predecessor = w.End(side).Bridge
				w.Must(ledger.Mine(evmtest.Creation(common.Address{0x5a + byte(side)}, settings.CreationCode(next.Route(side.Outbound())))))
				w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackClose(successor[side].Bridge)))
				digest, err := bridge.View(t.Context(), ledger, settings.Predecessor, ledger.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
				w.Must(err)
				w.Must(w.Govern(side.Inbound(), bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
			}
			if route := next.Route(protocol.Payouts); c.later > 0 {
				burn := bindings.IMinterBurn{Amount: big.NewInt(int64(c.later)), ChainId: common.Big1, Recipient: bob}
				w.Must(w.Brindle.Mine(evmtest.Tx{From: alice, To: next.Brindle.Bridge, Data: bindings.NewMinter().PackBurn(burn)}))
				entry := protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: c.later}
				w.Must(w.Ashgrove.Mine(evmtest.Tx{From: alice, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, entry)}))
			}
			status, err := successor[protocol.Ashgrove].Status(t.Context(), w.Ashgrove.Tip().Hash)
			w.Must(err)
			execute := func(call []byte) {
				w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: status.Governance, Data: bridge.Governance.PackSchedule(next.Ashgrove.Bridge, call)}))
				w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: next.Ashgrove.Bridge, Data: call}))
			}
			read := func() *audit.Snapshot {
				s, err := audit.Read(t.Context(), successor, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
				w.Must(err)
				return s
			}
			w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: next.Ashgrove.Bridge, Data: bridge.Endpoint.PackPause()}))
			debts := []bindings.IVaultDebt{{Creditor: bob, Amount: big.NewInt(int64(c.voided))}}
			execute(bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, status), debts, common.Big0))
			for range 2 {
				for _, call := range repair.NewPlan(read().Reconciliation).Calls(protocol.Ashgrove) {
					execute(call)
				}
				if r := audit.Judge(read(), 0, 0); !r.Sound || r.Owed != ten+c.later || r.InFlight.Payouts != 0 {
					t.Fatalf("%s is truly owed:\n%s", ten+c.later, r)
				}
			}
		})
	}
}

// Bug recovery-35. Bob is owed a forged debt by the first of three Vaults, and true ones by the others. A wrong call voids a sum at the last.
func TestAnInheritedForgeryThatWasPaidExplainsNoVoidedSum(t *testing.T) {
	for _, c := range []struct {
		steps string
		owed  protocol.Amount // in units, in the end
	}{
		{"forge move pay park void", 10},
		{"forge move pay park move void", 10},
		{"forge move move pay park void", 10},
		{"forge move park move void", 10},
		{"forge move park void move void", 10},
		{"forge move forge park move void void void", 10},
		{"forge move park void pay park void", 10},
		{"forge move park part void", 9},
		{"forge move forge park part void", 10},
		{"forge move forge park part move void", 10},
	} {
		t.Run(c.steps, func(t *testing.T) {
			t.Parallel()
			w, now := audittest.New(t, alice), audittest.Deployment
			ends := func() audit.Contracts {
				return audit.Contracts{{RPC: w.Ashgrove, End: now.Ashgrove}, {RPC: w.Brindle, End: now.Brindle}}
			}
			status := func(side protocol.Side) bridge.Status {
				status, err := ends()[side].Status(t.Context(), w.Source(side.Outbound()).Tip().Hash)
				w.Must(err)
				return status
			}
			call := func(side protocol.Side, data []byte) {
				w.Must(w.Source(side.Outbound()).Mine(evmtest.Tx{From: audittest.Admin, To: now.End(side).Bridge, Data: data}))
			}
			execute := func(side protocol.Side, data []byte) {
				schedule := bridge.Governance.PackSchedule(now.End(side).Bridge, data)
				w.Must(w.Source(side.Outbound()).Mine(evmtest.Tx{From: audittest.Admin, To: status(side).Governance, Data: schedule}))
				call(side, data)
			}
			park := func(sender common.Address, amount protocol.Amount) {
				at, entry := status(protocol.Ashgrove), protocol.Entry{Kind: protocol.Burn, Sender: sender, Recipient: bob, Amount: amount}
				call(protocol.Ashgrove, evmtest.Deliver(now.Route(protocol.Payouts), at.Epoch, at.Consumed(), audittest.Signers, entry))
			}
			read := func() *audit.Snapshot {
				s, err := audit.Read(t.Context(), ends(), audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
				w.Must(err)
				return s
			}
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			w.Issue(audittest.Dollar.PackMint(vault.Bridge, big.NewInt(int64(ten))))
			for i, step := range strings.Fields(c.steps) {
				switch step {
				case "forge":
					park(mallory, 2*protocol.Unit)
				case "park":
					burn := bindings.IMinterBurn{Amount: big.NewInt(int64(ten)), ChainId: common.Big1, Recipient: bob}
					w.Must(w.Brindle.Mine(evmtest.Tx{From: alice, To: now.Brindle.Bridge, Data: bindings.NewMinter().PackBurn(burn)}))
					park(alice, ten)
				case "pay", "part":
					if step == "part" { // The token takes a quarter of the debt.
						w.Ashgrove.LimitTransfers(vault.Token, uint64(4*protocol.Unit))
					}
					w.Issue(audittest.Dollar.PackUnBlacklist(bob))
					call(protocol.Ashgrove, bridge.Endpoint.PackPayDebt(bob))
					w.Issue(audittest.Dollar.PackBlacklist(bob))
					w.Ashgrove.LimitTransfers(vault.Token, 1<<62)
				case "void":
					call(protocol.Ashgrove, bridge.Endpoint.PackPause())
					debts := []bindings.IVaultDebt{{Creditor: bob, Amount: big.NewInt(int64(2 * protocol.Unit))}}
					execute(protocol.Ashgrove, bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, status(protocol.Ashgrove)), debts, common.Big0))
					call(protocol.Ashgrove, bridge.Endpoint.PackResume(status(protocol.Ashgrove).LastPause.Id, common.Hash{}))
				case "move":
					next, creator := now, common.Address{0x5a, byte(i)}
					next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(creator, 0), crypto.CreateAddress(creator, 0)
					for _, side := range protocol.Sides {
						settings, ledger := audittest.Settings(side, [3]uint32{1, 1, 1}), w.Source(side.Outbound())
						settings.Predecessor = now.End(side).Bridge
						w.Must(ledger.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(side.Outbound())))))
						execute(side, bridge.Endpoint.PackClose(next.End(side).Bridge))
						digest, err := bridge.View(t.Context(), ledger, settings.Predecessor, ledger.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
						w.Must(err)
						call(side, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
					}
					now = next
				}
			}
			hideEachDebtLog(t, w, ends()) // Bug recovery-85.

			// Bugs recovery-78 and -84. Ashgrove's node drops the audited state during the first search of Bob's logs, and Brindle's
			// as soon as any log is read.
			want, pruned := audit.Judge(read(), 0, 0), ends()
			w.Ashgrove.KeepsStates, w.Brindle.KeepsStates = 128, 128
			pruned[protocol.Ashgrove].RPC = slowLogs{
				overtaken{w.Ashgrove, sync.OnceFunc(func() { w.Ashgrove.Pass(200) })}, sync.OnceFunc(func() { w.Brindle.Pass(200) }),
			}
			s, err := audit.Read(t.Context(), pruned, audit.Heights{new(w.Ashgrove.Tip().Number), new(w.Brindle.Tip().Number)})
			w.Must(err)
			if r := audit.Judge(s, 0, 0); r.String() != want.String() {
				t.Errorf("got\n%s\nwant\n%s", r, want)
			}

			// What a plan leaves due comes back as a debt once it is delivered again.
			call(protocol.Ashgrove, bridge.Endpoint.PackPause())
			for range 2 {
				for _, data := range repair.NewPlan(read().Reconciliation).Calls(protocol.Ashgrove) {
					execute(protocol.Ashgrove, data)
				}
				if r := audit.Judge(read(), 0, 0); !r.Sound || r.Owed+r.InFlight.Payouts != c.owed*protocol.Unit {
					t.Fatalf("%s is truly owed:\n%s", c.owed*protocol.Unit, r)
				}
			}
		})
	}
}

// slowLogs lets time pass whenever it is asked for logs, and is overtaken in a search for payments too.
type slowLogs struct {
	overtaken
	pass func()
}

func (s slowLogs) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if s.pass(); query.Topics[0][0] == bridge.DebtPaidTopic {
		s.moveOn()
	}
	return s.overtaken.Logs(ctx, query)
}

// Bug recovery-78. The old Vault once repeated a payout, and the new one parks a forgery between the two handovers.
func TestAPrunedNodeOutlastsTheSearchOfAPredecessorsLogs(t *testing.T) {
	w, next := audittest.New(t, alice), audittest.Deployment
	misrepair(w, true, bob)
	next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(common.Address{0x5a}, 0), crypto.CreateAddress(common.Address{0x5b}, 0)
	for _, side := range protocol.Sides {
		settings := audittest.Settings(side, [3]uint32{1, 1, 1})
		settings.Predecessor = w.End(side).Bridge
		w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(common.Address{0x5a + byte(side)}, settings.CreationCode(next.Route(side.Outbound())))))
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackClose(next.End(side).Bridge)))
	}
	digest, err := bridge.View(t.Context(), w.Ashgrove, vault.Bridge, w.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	w.Must(err)
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
	w.Issue(audittest.Dollar.PackBlacklist(mallory))
	route, forged := next.Route(protocol.Payouts), protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: ten}
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: mallory, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, forged)}))

	w.Ashgrove.KeepsStates = 128
	node := overtaken{w.Ashgrove, sync.OnceFunc(func() { w.Ashgrove.Pass(200) })}
	successor := audit.Contracts{{RPC: node, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
	_, err = audit.Read(t.Context(), successor, audit.Heights{new(w.Ashgrove.Tip().Number), new(w.Brindle.Tip().Number)})
	w.Must(err)
}

// Bug recovery-87. In one block, the old Vault pays Bob and hands over, and the new one parks a forgery for him.
func TestAPaymentInTheBlockOfAHandoverDoesNotStopTheAudit(t *testing.T) {
	w, next := audittest.New(t, alice), audittest.Deployment
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(common.Address{0x5a}, 0), crypto.CreateAddress(common.Address{0x5b}, 0)
	for _, side := range protocol.Sides {
		settings := audittest.Settings(side, [3]uint32{1, 1, 1})
		settings.Predecessor = w.End(side).Bridge
		w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(common.Address{0x5a + byte(side)}, settings.CreationCode(next.Route(side.Outbound())))))
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackClose(next.End(side).Bridge)))
	}
	digest, err := bridge.View(t.Context(), w.Ashgrove, vault.Bridge, w.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	w.Must(err)
	route, forged := next.Route(protocol.Payouts), protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: 2 * ten}
	for _, tx := range []evmtest.Tx{
		{From: audittest.Admin, To: vault.Token, Data: audittest.Dollar.PackUnBlacklist(bob)},
		{From: mallory, To: vault.Bridge, Data: bridge.Endpoint.PackPayDebt(bob)},
		{From: audittest.Admin, To: vault.Token, Data: audittest.Dollar.PackBlacklist(bob)},
		{From: audittest.Admin, To: vault.Bridge, Data: bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))},
		{From: mallory, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, forged)},
	} {
		w.Ashgrove.Submit(tx)
	}
	w.Ashgrove.Pass(1)
	w.Must(w.Ashgrove.Tip().Err)

	successor := audit.Contracts{{RPC: w.Ashgrove, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
	s, err := audit.Read(t.Context(), successor, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	if debts := s.Reconciliation.ForgedDebts; s.Owed != 2*ten || len(debts) != 1 || debts[0].Amount.Uint64() != uint64(2*ten) {
		t.Errorf("the whole debt of twenty is forged:\n%s", audit.Judge(s, 0, 0))
	}
}

// move deploys a successor, closes both ends, and hands over on some ledgers.
func move(t *testing.T, w *audittest.World, sides ...protocol.Side) protocol.Deployment {
	t.Helper()
	next := audittest.Deployment
	next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(common.Address{0x5a}, 0), crypto.CreateAddress(common.Address{0x5b}, 0)
	for _, side := range protocol.Sides {
		settings := audittest.Settings(side, [3]uint32{1, 1, 1})
		settings.Predecessor = w.End(side).Bridge
		w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(common.Address{0x5a + byte(side)}, settings.CreationCode(next.Route(side.Outbound())))))
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackClose(next.End(side).Bridge)))
	}
	for _, side := range sides {
		ledger := w.Source(side.Outbound())
		digest, err := bridge.View(t.Context(), ledger, w.End(side).Bridge, ledger.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
		w.Must(err)
		w.Must(w.Govern(side.Inbound(), bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...))))
	}
	return next
}

// Bug recovery-90. The successor has paid one inherited debt, and parks a forgery for the creditor of another. It has never been repaired.
func TestAForgeryForAnInheritedCreditorNeedsNoLateStateOfBrindle(t *testing.T) {
	w := audittest.New(t, alice)
	for _, creditor := range []common.Address{bob, mallory} {
		w.Issue(audittest.Dollar.PackBlacklist(creditor))
		w.Send(protocol.Payouts, alice, creditor, ten)
	}
	w.Relay()
	next := move(t, w, protocol.Sides[:]...)
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: bob, To: next.Ashgrove.Bridge, Data: bridge.Endpoint.PackPayDebt(bob)}))
	route, forged := next.Route(protocol.Payouts), protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: 2 * ten}
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: mallory, To: next.Ashgrove.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, forged)}))

	w.Brindle.KeepsStates = 128
	node := slowLogs{overtaken{w.Ashgrove, func() {}}, sync.OnceFunc(func() { w.Brindle.Pass(200) })}
	successor := audit.Contracts{{RPC: node, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}}
	s, err := audit.Read(t.Context(), successor, audit.Heights{new(w.Ashgrove.Tip().Number), new(w.Brindle.Tip().Number)})
	w.Must(err)
	if debts := s.Reconciliation.ForgedDebts; len(debts) != 1 || debts[0].Amount.Uint64() != uint64(2*ten) {
		t.Errorf("twenty of the debt is forged:\n%s", audit.Judge(s, 0, 0))
	}
}

// Bug recovery-91. Three stolen keys can sign a handover too, and no plan voids or restores a debt of a retired Vault.
func TestBothFilesGiveOneShortfallForTheDebtsOfARetiredVault(t *testing.T) {
	forge := func(w *audittest.World) {
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: ten}))
	}
	for name, c := range map[string]struct {
		before func(*audittest.World)
		want   protocol.Amount
	}{
		"a forged debt": {forge, ten},
		"a forged debt, and dollars that move in pieces": {func(w *audittest.World) {
			forge(w)
			w.Ashgrove.LimitTransfers(vault.Token, uint64(ten))
		}, ten},
		"a voided debt, and a theft": {func(w *audittest.World) {
			w.Send(protocol.Payouts, alice, bob, ten)
			w.Relay()
			w.OnBoth(bridge.Endpoint.PackPause())
			debts := []bindings.IVaultDebt{{Creditor: bob, Amount: big.NewInt(int64(ten))}}
			w.Must(w.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove)), debts, common.Big0)))
			w.Resume()
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: 3 * ten}))
		}, 2 * ten},
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.New(t, alice)
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			c.before(w)
			next := move(t, w, protocol.Ashgrove)
			for file, ends := range map[string]audit.Contracts{
				"old": w.Ledgers(), "new": {{RPC: w.Ashgrove, End: next.Ashgrove}, {RPC: w.Brindle, End: next.Brindle}},
			} {
				s, err := audit.Read(t.Context(), ends, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
				w.Must(err)
				if r := audit.Judge(s, 0, 0); r.Sound || r.Shortfall != c.want {
					t.Errorf("the Vault is %s short, and the %s file gives:\n%s", c.want, file, r)
				}
			}
		})
	}
}
