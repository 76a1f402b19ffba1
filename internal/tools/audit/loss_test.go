package audit_test

import (
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

func dollarsOf(t *testing.T, w *audittest.World, holder common.Address) protocol.Amount {
	balance := must.Get(bridge.View(t.Context(), w.Ashgrove, vault.Token, w.Ashgrove.Tip().Hash, audittest.Dollar.PackBalanceOf(holder), audittest.Dollar.UnpackBalanceOf))
	return protocol.Amount(balance.Uint64())
}

// seize has the token move dollars out of the Escrow.
func seize(w *audittest.World, amount protocol.Amount) {
	transfer := audittest.Dollar.PackTransfer(audittest.Admin, big.NewInt(int64(amount)))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: w.Deployment.Ashgrove.Custodian, To: vault.Token, Data: transfer}))
}

func wantFaults(t *testing.T, r *audit.Report, want ...audit.Kind) {
	t.Helper()
	if !slices.Equal(kinds(r.Faults), want) {
		t.Fatalf("want the faults %v:\n%s", want, r)
	}
}

// Two holders and a creditor have claims on an Escrow that has lost half of its dollars.
func TestALossIsSharedAmongHolders(t *testing.T) {
	const held = 1_000 * protocol.Unit
	w := audittest.New(t, alice, bob)
	w.Issue(audittest.Dollar.PackBlacklist(blocked))
	w.Send(protocol.Payouts, alice, blocked, held)
	w.Relay()
	w.Issue(audittest.Dollar.PackUnBlacklist(blocked))
	seize(w, audittest.Opening)
	w.Send(protocol.Payouts, alice, alice, held)
	w.WindDown()
	wantFaults(t, w.Audit(), audit.Shortfall, audit.Unshared)
	w.ShareLoss()
	w.Resume()
	w.Relay()
	w.Send(protocol.Payouts, bob, bob, held)
	w.Relay()
	w.PayDebt(blocked)

	for holder, had := range map[common.Address]protocol.Amount{alice: audittest.Opening, bob: audittest.Opening, blocked: 0} {
		if got := dollarsOf(t, w, holder) - had; got != held/2 {
			t.Errorf("%s got %s for %s", holder, got, held)
		}
	}
	r := w.FullAudit()
	if wantFaults(t, r); *r.Ratio != (audit.Ratio{Assets: audittest.Opening, Claims: 2 * audittest.Opening}) || r.Surplus != 0 || len(r.History) != 1 ||
		strings.Contains(r.String(), "P3 hold") {
		t.Errorf("wrong report:\n%s", r)
	}
}

// No share here is a whole number, and payouts to one recipient are sent, and so rounded, as one.
func TestASecondLossInAWindDownIsFoundAndShared(t *testing.T) {
	w := honest(t)
	for round := range 2 {
		seize(w, audittest.Opening/3)
		if r := w.Audit(); r.Sound || r.Shortfall > audittest.Opening/3 || r.Shortfall < audittest.Opening/3-1 {
			t.Fatalf("loss %d is not found:\n%s", round+1, r)
		}
		w.WindDown()
		w.ShareLoss()
		w.Resume()
		for _, recipient := range []common.Address{bob, bob, bob, bob, blocked, mallory} {
			w.Send(protocol.Payouts, alice, recipient, ten+1)
			w.Send(protocol.Payouts, alice, recipient, 1)
		}
		w.Relay()
		r := w.FullAudit()
		if wantFaults(t, r); len(r.History) != round+1 {
			t.Fatalf("only the losses should be listed:\n%s", r)
		}
	}
	hideEachLog(t, w)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: 3 * ten}))
	r := w.Audit()
	if wantFaults(t, r, audit.Diverged, audit.Shortfall, audit.Unbacked); r.Shortfall > ten || r.Shortfall < ten-100 {
		t.Errorf("the thief got a third of the face value:\n%s", r)
	}
	w.Repair()
	wantFaults(t, w.FullAudit())
}

func TestTheClaimsAreGivenOnlyOnceTheyAreTrueAndFinal(t *testing.T) {
	const depth = 8
	w := audittest.NewDeep(t, [3]uint32{1, 2, depth}, alice)
	refused := func(reason string, waitingHelps bool) {
		t.Helper()
		_, err := audit.ReadClaims(t.Context(), w.Ledgers(), w.Fresh())
		if err == nil || !strings.Contains(err.Error(), reason) || errors.Is(err, audit.ErrNotFinal) != waitingHelps {
			t.Fatalf("want %q, got %v", reason, err)
		}
	}
	settle := func() {
		w.Brindle.Pass(depth)
		w.Ashgrove.Pass(depth)
	}
	w.Issue(audittest.Dollar.PackBlacklist(blocked))
	w.Send(protocol.Payouts, alice, blocked, 2*ten)
	w.Relay()
	w.Send(protocol.Deposits, alice, bob, 4*ten)
	w.Send(protocol.Payouts, alice, bob, 8*ten)
	w.Must(w.Deliver(protocol.Deposits, forgedMint, protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Amount: 16 * ten}))
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: blocked, Amount: 32 * ten}))
	w.OnBoth(bridge.Endpoint.PackPause())
	settle()
	for _, side := range protocol.Sides {
		refused(side.Contract()+" has not begun to wind down", false)
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackWindDown()))
	}
	plan := w.Plan()
	plan.LeaveShort = true
	for _, side := range protocol.Sides {
		refused("needs a repair", false)
		w.Must(w.Run(side, plan.Commands(side)...))
	}
	refused("the wind-down on ashgrove", true)
	w.Ashgrove.Pass(depth)
	w.Brindle.Pass(depth - 2)
	refused("a repair on brindle", true)

	w.Must(w.Govern(protocol.Deposits, bridge.Endpoint.PackResume(w.Status(protocol.Brindle).LastPause.Id, 0)))
	settle()
	refused("Minter is not paused", false)
	w.OnBoth(bridge.Endpoint.PackPause())
	refused("the pause on brindle", true)
	settle()

	claims := must.Get(audit.ReadClaims(t.Context(), w.Ledgers(), w.Fresh()))
	want := audit.Claims{
		Total: audittest.Opening + 5*ten, Supply: audittest.Opening - 9*ten, InFlight: audit.InFlight{Deposits: 4 * ten, Payouts: 8 * ten}, Owed: 2 * ten,
		Balance: audittest.Opening + 4*ten, Digest: claims.Digest, AsOf: w.Audit().AsOf,
	}
	if claims != want {
		t.Errorf("got %+v\nwant %+v", claims, want)
	}
	w.ShareLoss() // The Escrow takes the digest.
}

func TestAGiftMakesNothingGoodUntilItIsBooked(t *testing.T) {
	w := honest(t)
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := w.Plan()
	plan.LeaveShort = true
	for _, side := range protocol.Sides {
		w.Must(w.Run(side, plan.Commands(side)...))
	}
	w.Give(ten)
	wantFaults(t, w.Audit(), audit.Unbacked, audit.Unbooked)

	commands := w.Plan().Commands(protocol.Ashgrove)
	if len(commands) != 1 || len(commands[0]) != 1 || commands[0][0].Timelocked {
		t.Fatalf("want only a refill, got %+v", commands)
	}
	w.Must(w.Run(protocol.Ashgrove, commands...))
	wantFaults(t, w.FullAudit())
}

func TestASupplyThatOthersHaveChangedIsBookedAndBacked(t *testing.T) {
	for _, c := range []struct{ supply, shortfall protocol.Amount }{{audittest.Opening + ten, ten}, {audittest.Opening - ten, 0}} {
		w := audittest.New(t, alice)
		w.Brindle.Pass(1)
		w.Brindle.SetBalance(audittest.Deployment.Brindle.Token, alice, uint64(c.supply))
		if r := w.Audit(); !slices.Contains(kinds(r.Faults), audit.Unbooked) || r.Shortfall != c.shortfall {
			t.Errorf("wrong report:\n%s", r)
		}
		w.Repair()
		w.Resume()
		wantFaults(t, w.FullAudit())
	}
}

// The Escrow cannot resume with less than it has booked, even if that is more than the claims.
func TestALossOfBookedSurplusIsAShortfall(t *testing.T) {
	w := audittest.New(t, alice)
	w.Give(2 * ten)
	w.Ashgrove.Book(vault.Custodian)
	seize(w, ten)
	r := w.Audit()
	if wantFaults(t, r, audit.Shortfall); r.Shortfall != ten {
		t.Errorf("wrong report:\n%s", r)
	}
	w.Repair()
	w.Resume()
}

// An Executor makes a command's calls in one transaction, so several corrections share a block.
func TestEachLogOfABlockOfCorrectionsIsAccountedFor(t *testing.T) {
	w := honest(t)
	w.OnBoth(bridge.Endpoint.PackPause())
	part := func(position protocol.Amount) bindings.IEscrowRange {
		return bridge.Range{Creditor: blocked, Position: position, Amount: ten}.Pack()
	}
	for _, data := range [][]byte{
		bridge.Escrow.PackCorrectDebts(nil, []bindings.IEscrowRange{part(0), part(ten), part(3 * ten)}),
		bridge.Escrow.PackRefill(big.NewInt(int64(w.Audit().Booked))),
		bridge.Escrow.PackCorrectDebts([]bindings.IEscrowRange{part(ten)}, nil),
	} {
		w.Must(w.Govern(protocol.Payouts, bridge.Governance.PackSchedule(vault.Custodian, data)))
		w.Ashgrove.Submit(evmtest.Tx{From: audittest.Admin, To: vault.Custodian, Data: data})
	}
	w.Ashgrove.Pass(1)
	if got := w.Plan().WrongDebts; !slices.Equal(got, []history.WrongDebt{{Creditor: blocked, Missing: 2 * ten}}) {
		t.Fatalf("the wrong debts are %v", got)
	}
	hideEachLog(t, w)
}
