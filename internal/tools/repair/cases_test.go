package repair_test

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/internal/tools/repair"
	"trestle.example/trestle/protocol"
)

const ten = 10 * protocol.Unit

var alice, bob, mallory = common.Address{0xa}, common.Address{0xb}, common.Address{0xe}

func wantBalance(t *testing.T, w *audittest.World, on protocol.Direction, holder common.Address, want protocol.Amount) {
	t.Helper()
	ledger, token := w.Source(on), audittest.Deployment.Leg(on).Source.Token
	got, err := bridge.View(t.Context(), ledger, token, ledger.Tip().Hash, audittest.Dollar.PackBalanceOf(holder), audittest.Dollar.UnpackBalanceOf)
	if err != nil || protocol.Amount(got.Uint64()) != want {
		t.Errorf("%s has %v millionths on %s, want %s dollars (%v)", holder, got, on.Source().String(), want, err)
	}
}

func finish(t *testing.T, w *audittest.World) {
	t.Helper()
	w.Repair()
	w.Resume()
	w.Relay()
	if report := w.Audit(); !report.Sound || report.InFlight != (audit.InFlight{}) {
		t.Errorf("not at rest:\n%s", report)
	}
}

// Brindle skips a deposit and the Vault refunds it. Then a reorg undoes the skip, so the deposit looks due again.
func TestARefundedDepositIsNotDeliveredAgain(t *testing.T) {
	w := audittest.New(t, alice)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(bob, true)))
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()
	w.Brindle.Rewind(0)

	if plan := w.Plan(); plan.Shortfall != 0 {
		t.Errorf("nothing was lost, and the plan asks for %s", plan.Shortfall)
	}
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, alice, audittest.Opening)
	wantBalance(t, w, protocol.Payouts, bob, 0)
}

// A burn has no deadline, so sending it again gives the very hash that the orphaned one was paid under.
func TestAWrittenOffPayoutDoesNotSettleALaterOne(t *testing.T) {
	w := audittest.New(t, alice)
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Brindle.Rewind(0)
	finish(t, w)

	w.Send(protocol.Payouts, alice, bob, ten)
	if report := w.Audit(); !report.Sound || report.InFlight.Payouts != ten {
		t.Errorf("the new burn should be in flight:\n%s", report)
	}
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, bob, 2*ten)
}

func TestAReorgPastARepairReopensIt(t *testing.T) {
	w := audittest.New(t, alice)
	start := w.Ashgrove.Tip().Number
	send := func(order ...protocol.Amount) {
		w.Ashgrove.Rewind(start)
		for _, amount := range order {
			w.Send(protocol.Deposits, alice, bob, amount*ten)
		}
	}
	send(1, 2)
	w.Relay()
	send(4, 2, 1)
	finish(t, w)
	send(8, 1, 4, 2)
	finish(t, w)
	wantBalance(t, w, protocol.Payouts, bob, 15*ten)
}

func TestOnlyTheUnpaidForgedPartOfADebtIsVoided(t *testing.T) {
	w := audittest.New(t, alice)
	forged := protocol.Entry{Kind: protocol.Burn, Sender: mallory, Recipient: bob, Amount: 3 * ten}
	payDebt := func() {
		w.Issue(audittest.Dollar.PackUnBlacklist(bob))
		w.PayDebt(bob)
	}
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Must(w.Deliver(protocol.Payouts, forged))
	payDebt()
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Must(w.Deliver(protocol.Payouts, forged, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: ten}))

	if plan := w.Plan(); plan.Shortfall != 3*ten {
		t.Errorf("the shortfall is %s, want only the debt that was paid", plan.Shortfall)
	}
	finish(t, w)
	payDebt()
	wantBalance(t, w, protocol.Deposits, bob, 4*ten)
}

func TestAPartOfADebtThatWasPaidIsNotVoidedAgain(t *testing.T) {
	w := audittest.New(t, alice)
	const large = 250_000 * protocol.Unit
	forged := protocol.Entry{Kind: protocol.Burn, Sender: mallory, Recipient: bob, Amount: large}
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Must(w.Deliver(protocol.Payouts, forged, forged))
	w.LeastBurst(protocol.Payouts)
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	w.Ashgrove.Pass(60)
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))

	const part = large + protocol.Unit/5 // nine tenths of the bucket
	if plan := w.Plan(); plan.Shortfall != part-ten {
		t.Errorf("the shortfall is %s, want only what was paid after the true debt", plan.Shortfall)
	}
	finish(t, w)
	collectDebt(w)
	wantBalance(t, w, protocol.Deposits, bob, part)
}

// A refund is parked, and voided as a second copy of a deposit that was minted. Then a reorg undoes the mint.
// The refund ends the deposit only because its debt is restored.
func TestAVoidedDebtSettlesNothing(t *testing.T) {
	w := audittest.New(t, alice)
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()
	w.Issue(audittest.Dollar.PackBlacklist(alice))
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Refund, Sender: bob, Recipient: alice, Amount: ten}))
	w.Repair()
	w.Brindle.Rewind(0)

	finish(t, w)
	w.Issue(audittest.Dollar.PackUnBlacklist(alice))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(alice)))
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, alice, audittest.Opening)
	wantBalance(t, w, protocol.Payouts, bob, 0)
}

func TestTheVaultIsNotRepairedUntilItIsBacked(t *testing.T) {
	w := audittest.New(t, alice)
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: mallory, Amount: ten, Detail: 1 << 39}))
	w.OnBoth(bridge.Endpoint.PackPause())
	command := w.Plan().Commands(protocol.Ashgrove)[0]

	w.Give(ten - 1)
	if w.Run(protocol.Ashgrove, command) == nil {
		t.Fatal("it was repaired a millionth short")
	}
	w.Give(1)
	w.Must(w.Run(protocol.Ashgrove, command))
}

// unchanged returns a repair that leaves an inbox's cursors as they are.
func unchanged(w *audittest.World, side protocol.Side) bindings.IInboxRepair {
	plan := evmtest.EmptyRepair(side, w.Status(side))
	plan.Basis = w.Plan().Basis
	return plan
}

// withBasis returns a repair call with another basis.
func withBasis(w *audittest.World, call []byte, basis history.Basis) []byte {
	method := bridge.Inbox.GetABI().Methods["repair"]
	arguments, err := method.Inputs.Unpack(call[4:])
	w.Must(err)
	plan := *abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair)
	plan.Basis = basis
	packed, err := method.Inputs.Pack(append([]any{plan}, arguments[1:]...)...)
	w.Must(err)
	return slices.Concat(method.ID, packed)
}

// executeAfter has an admin try a call with a false basis, and execute it as it is once the contract has refused that.
func executeAfter(w *audittest.World, basis history.Basis, side protocol.Side, call []byte) {
	if err := w.Execute(side.Inbound(), withBasis(w, call, basis)); err == nil || !strings.Contains(err.Error(), "FalseBasis") {
		w.Must(errors.Join(errors.New("the false basis was not refused"), err))
	}
	w.Must(w.Execute(side.Inbound(), call))
}

// runAfter is executeAfter for a plan's command, which must begin with its repair.
func runAfter(w *audittest.World, basis history.Basis, side protocol.Side, plan *repair.Plan) {
	command := plan.Commands(side)[0]
	w.Must(w.Run(side, command[1:]))
	executeAfter(w, basis, side, command[0].Data)
}

func isSameCommand(a, b repair.Command) bool { return reflect.DeepEqual(a, b) }

var blank history.Basis

// The second wrong repair agrees with the present state in every way, so only matching its incident again shows it.
func TestAPlanUndoesAWrongRepair(t *testing.T) {
	for _, looksRight := range []bool{false, true} {
		w := audittest.New(t, alice)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Send(protocol.Deposits, alice, bob, 2*ten)
		w.OnBoth(bridge.Endpoint.PackPause())
		wrong := unchanged(w, protocol.Brindle)
		wrong.Voids = []bindings.IInboxVoidWord{{Bits: big.NewInt(1)}}
		if looksRight {
			wrong.Values[0] = big.NewInt(int64(ten))
			w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
		}
		w.Must(w.Execute(protocol.Deposits, bridge.Inbox.PackRepair(wrong)))
		w.Resume()
		w.Relay()

		if faults := w.Audit().Faults; !slices.ContainsFunc(faults, func(f audit.Finding) bool { return f.Kind == audit.Lost && f.Transfer.Amount == ten }) {
			t.Errorf("the swallowed deposit is not named: %v", faults)
		}
		finish(t, w)
		finish(t, w)
		wantBalance(t, w, protocol.Payouts, bob, 3*ten)
	}
}

func TestAPlanRestoresATrueDebtThatWasVoided(t *testing.T) {
	w := audittest.New(t, alice)
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.OnBoth(bridge.Endpoint.PackPause())
	w.Strike(bob, 0, ten)
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
	w.Must(w.Execute(protocol.Deposits, bridge.Inbox.PackRepair(unchanged(w, protocol.Brindle))))
	w.Resume()

	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	finish(t, w)
	finish(t, w)
	collectDebt(w)
	wantBalance(t, w, protocol.Deposits, bob, ten)
}

// A thief who parks dust to many creditors, and skips over a hundred thousand forged deposits, needs several calls.
func TestALargePlanIsSplit(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, alice)
	var debts []protocol.Entry
	for i := range 300 {
		debts = append(debts, protocol.Entry{Kind: protocol.Burn, Recipient: common.Address{0xd, byte(i >> 8), byte(i)}, Amount: ten})
		w.Issue(audittest.Dollar.PackBlacklist(debts[i].Recipient))
	}
	w.Must(w.Deliver(protocol.Payouts, debts...))
	for range 5 {
		w.Must(w.Deliver(protocol.Deposits, slices.Repeat([]protocol.Entry{{Kind: protocol.Deposit, Sender: mallory, Amount: 1}}, 21_000)...))
	}
	w.OnBoth(bridge.Endpoint.PackPause())

	commands := w.Plan().Commands(protocol.Ashgrove)
	if len(commands) != 4 {
		t.Fatalf("the plan has %d commands", len(commands))
	}
	for i, command := range commands {
		if rest := w.Plan().Commands(protocol.Ashgrove); !slices.EqualFunc(rest, commands[i:], isSameCommand) {
			t.Fatalf("after %d commands, a new plan is not the rest of the old", i)
		}
		size, gas := 0, uint64(0)
		for _, call := range command {
			w.Must(w.Run(protocol.Ashgrove, repair.Command{call}))
			size, gas = size+len(call.Data), gas+w.Ashgrove.Tip().PeakGas
		}
		t.Logf("command %d: %d bytes, at most %d gas", i+1, size, gas)
		if size > 120<<10 || gas+gas/4 > params.MaxTxGas {
			t.Error("that does not fit a transaction, with the sender's margin")
		}
	}
	w.Repair()
	if plan := w.Plan(); !w.Audit().Sound || plan.Vault.Epoch != 4 || plan.Vault.Lanes[0].Voids != 105_000 {
		t.Errorf("%d refunds are void after %d commands; sound: %t", plan.Vault.Lanes[0].Voids, plan.Vault.Epoch, w.Audit().Sound)
	}
}

// burnsReturn has a too-deep reorg drop burns that were parked, and a repair void their debt. A second one then brings them back.
func burnsReturn(t *testing.T, dropped, kept []protocol.Amount, beforeRepair func(*audittest.World)) *audittest.World {
	w := audittest.New(t, alice)
	burn := func(amounts ...protocol.Amount) {
		for _, amount := range amounts {
			w.Send(protocol.Payouts, alice, bob, amount)
		}
	}
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	burn(slices.Concat(dropped, kept)...)
	w.Relay()
	w.Brindle.Rewind(0)
	burn(kept...)
	w.Send(protocol.Payouts, alice, mallory, dropped[0])
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	beforeRepair(w)
	w.Repair()
	w.Brindle.Rewind(0)
	burn(slices.Concat(dropped, kept)...)
	return w
}

func collectDebt(w *audittest.World) {
	for range 4 {
		w.Ashgrove.Pass(60)
		w.Relay()
		w.PayDebt(bob)
	}
}

func payOnePart(burst protocol.Amount) func(*audittest.World) {
	return func(w *audittest.World) {
		limits := w.Status(protocol.Ashgrove).Allowance.Limits
		limits.Burst = uint64(burst)
		w.Must(w.Govern(protocol.Payouts, bridge.Inbox.PackLowerCaps(limits)))
		w.Ashgrove.Pass(60)
		w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
	}
}

func TestAVoidedDebtThatTurnsOutTrueIsRestoredInFull(t *testing.T) {
	t.Run("behind a smaller true payout", func(t *testing.T) {
		w := burnsReturn(t, []protocol.Amount{5 * ten}, []protocol.Amount{3 * ten}, func(*audittest.World) {})
		finish(t, w)
		collectDebt(w)
		wantBalance(t, w, protocol.Deposits, bob, 8*ten)
	})
	t.Run("after a part that was worth whole payouts", func(t *testing.T) {
		const each = 135_000 * protocol.Unit
		w := burnsReturn(t, []protocol.Amount{each, each, each}, nil, payOnePart(300_000*protocol.Unit))
		w.Ashgrove.Pass(60)
		finish(t, w)
		collectDebt(w)
		wantBalance(t, w, protocol.Deposits, bob, 3*each)
	})
}

func TestAVoidedRestOfADebtThatTurnsOutTrueIsRestored(t *testing.T) {
	const each = 200_000 * protocol.Unit
	w := burnsReturn(t, []protocol.Amount{each, each}, nil, payOnePart(300_000*protocol.Unit))
	w.Repair()
	w.Resume()
	collectDebt(w)
	if report := w.Audit(); !report.Sound || report.Owed != 0 {
		t.Errorf("not at rest:\n%s", report)
	}
	for range 4 {
		wantBalance(t, w, protocol.Deposits, bob, 2*each)
		w.Send(protocol.Deposits, alice, alice, ten)
		finish(t, w)
		collectDebt(w)
	}
	if report := w.FullAudit(); !report.Sound {
		t.Errorf("the full audit finds:\n%s", report)
	}
}

// A thief delivers the second of two deposits. A wrong repair forgets to void it, and the admin forces a resume.
func TestAPlanVoidsWhatAWrongRepairLeftDue(t *testing.T) {
	play := func(statesBasis, bothEnds bool) protocol.Amount {
		w := audittest.New(t, alice)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Send(protocol.Deposits, alice, bob, 2*ten)
		w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[1]))
		w.OnBoth(bridge.Endpoint.PackPause())
		wrong, other := unchanged(w, protocol.Brindle), unchanged(w, protocol.Ashgrove)
		wrong.Cursors[0], wrong.Values[0] = bindings.Position{Hash: audittest.Deployment.Leg(protocol.Deposits).Origin()[0].Hash}, common.Big0
		execute := func(side protocol.Side, call []byte) {
			if statesBasis {
				w.Must(w.Execute(side.Inbound(), call))
			} else {
				executeAfter(w, blank, side, call)
			}
		}
		if bothEnds {
			execute(protocol.Ashgrove, bridge.Inbox.PackRepair(other))
		}
		execute(protocol.Brindle, bridge.Inbox.PackRepair(wrong))
		w.Resume()
		w.Send(protocol.Payouts, alice, alice, ten)
		for range 2 {
			w.Repair()
			w.Resume()
			w.Relay()
			if report := w.Audit(); !report.Sound {
				t.Errorf("after the right repair:\n%s", report)
			}
		}
		return w.Audit().Supply - (audittest.Opening - ten)
	}
	for _, minted := range []protocol.Amount{play(true, true), play(true, false), play(false, true), play(false, false)} {
		if minted != 3*ten {
			t.Errorf("%s was deposited and %s minted", 3*ten, minted)
		}
	}
}

// Once the first voided payout counts as never made, the second looks like the burn's delivery.
func TestOneOfTwoEqualVoidedPayoutsThatTurnsOutTrueIsRestored(t *testing.T) {
	w := audittest.New(t, alice)
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	w.Brindle.Rewind(0)
	w.Send(protocol.Payouts, alice, mallory, ten)
	w.Repair()
	w.Brindle.Rewind(0)
	w.Send(protocol.Payouts, alice, bob, ten)
	for range 4 {
		finish(t, w)
		collectDebt(w)
		wantBalance(t, w, protocol.Deposits, bob, ten)
		w.Send(protocol.Deposits, alice, alice, ten)
	}
}

func TestATrueDebtFromBeforeEarlierRepairsIsRestored(t *testing.T) {
	w := audittest.New(t, alice)
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, ten)
	for range 3 {
		w.Send(protocol.Deposits, alice, alice, ten)
		finish(t, w)
	}
	w.OnBoth(bridge.Endpoint.PackPause())
	w.Strike(bob, 0, ten)
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
	if w.Audit().Sound {
		t.Error("a true debt has been voided, and the audit finds the bridge sound")
	}
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	for range 4 {
		finish(t, w)
		collectDebt(w)
		wantBalance(t, w, protocol.Deposits, bob, ten)
		w.Send(protocol.Deposits, alice, alice, ten)
	}
}

// The call is at first right in all but its basis, which is from before the incident.
func TestARightRepairWithAnOldBasisIsNotUndone(t *testing.T) {
	w := audittest.New(t, alice)
	old := w.Plan().Basis
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Send(protocol.Deposits, alice, bob, 2*ten)
	w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[1]))
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := w.Plan()
	for _, side := range protocol.Sides {
		runAfter(w, old, side, plan)
	}
	w.Resume()
	w.Relay()
	if report := w.Audit(); !report.Sound {
		t.Errorf("each deposit has been minted once:\n%s", report)
	}
	finish(t, w)
	wantBalance(t, w, protocol.Payouts, bob, 3*ten)
}

// blankRepair says how a forged payout is written off, by a right plan that is first sent without its basis.
type blankRepair struct{ bothEnds, backdated, minterLater bool }

// play sends an equal burn afterwards, and repairs again.
func (c blankRepair) play(t *testing.T) *audittest.World {
	w := audittest.New(t, alice)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: ten}))
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := w.Plan()
	w.Give(plan.Shortfall)
	runAfter(w, blank, protocol.Ashgrove, plan)
	if c.backdated { // The repair is stamped later than all that follows on Brindle.
		stamp := w.Ashgrove.Tip().Time + 600
		w.Ashgrove.Submit(w.Ashgrove.Rewind(w.Ashgrove.Tip().Number - 1)[0])
		w.Ashgrove.MinePending(stamp)
	}
	if c.bothEnds {
		runAfter(w, blank, protocol.Brindle, plan)
	}
	w.Resume()
	w.Send(protocol.Payouts, alice, bob, ten)
	if c.minterLater {
		w.OnBoth(bridge.Endpoint.PackPause())
		executeAfter(w, blank, protocol.Brindle, bridge.Inbox.PackRepair(unchanged(w, protocol.Brindle)))
		w.Resume()
	}
	w.Ashgrove.Wait(3600)
	finish(t, w)
	return w
}

func TestARepairWithABlankBasisSwallowsNoLaterTransfer(t *testing.T) {
	for _, c := range []blankRepair{
		{true, false, false}, {true, true, false}, {false, true, false}, {false, false, true}, {true, false, true},
	} {
		wantBalance(t, c.play(t), protocol.Deposits, bob, 2*ten)
	}
}

func TestTwoRepairsWithABlankBasisSwallowNoBackdatedTransfer(t *testing.T) {
	for _, c := range []blankRepair{{false, true, true}, {true, true, true}} {
		wantBalance(t, c.play(t), protocol.Deposits, bob, 2*ten)
	}
}

// The Vault is resumed first, and takes a deposit that equals a forged mint or refund which was written off.
func TestAnUnresumedRepairWithABlankBasisSwallowsNoLaterDeposit(t *testing.T) {
	for way, forged := range map[protocol.Direction]protocol.Entry{
		protocol.Deposits: {Kind: protocol.Deposit, Sender: alice, Recipient: mallory, Amount: ten},
		protocol.Payouts:  {Kind: protocol.Refund, Sender: mallory, Recipient: alice, Amount: ten},
	} {
		w := audittest.New(t, alice)
		w.Must(w.Deliver(way, forged))
		w.OnBoth(bridge.Endpoint.PackPause())
		plan := w.Plan()
		w.Give(plan.Shortfall)
		for _, side := range protocol.Sides {
			runAfter(w, blank, side, plan)
		}
		w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackResume(w.Status(protocol.Ashgrove).LastPause.Id, w.Status(protocol.Brindle).Cures)))
		w.Send(protocol.Deposits, alice, mallory, ten)
		if due := w.Plan().Minter.InFlight(); due != ten {
			t.Errorf("after a forged %s, a plan leaves %s of the later deposit due", forged.Kind, due)
		}
	}
}

// A reorg replaces the basis of a repair that wrote a payout off. The next repair leaves an equal burn due, and it must stay so.
func TestAResumeDoesNotChangeWhatARepairLeftDue(t *testing.T) {
	w := audittest.New(t, alice)
	w.Send(protocol.Payouts, alice, mallory, 2*ten)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: ten}))
	w.Repair()
	w.Resume()
	w.Brindle.Rewind(0)
	w.Send(protocol.Payouts, alice, mallory, 3*ten)
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Repair()
	before := w.Audit()
	w.Resume()
	if after := w.Audit(); !after.Sound || after.InFlight != before.InFlight {
		t.Errorf("before the resume:\n%s\nand after it:\n%s", before, after)
	}
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, bob, 2*ten)
}

// The Vault's call is from before the deposits, so it says nothing of what the Minter's call had in view.
func TestAnOldCallWithABlankBasisHasNothingPaidTwice(t *testing.T) {
	for _, isRight := range []bool{false, true} {
		w := audittest.New(t, alice)
		w.OnBoth(bridge.Endpoint.PackPause())
		executeAfter(w, blank, protocol.Ashgrove, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove)))
		w.Resume()
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Send(protocol.Deposits, alice, bob, 2*ten)
		w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[1]))
		w.OnBoth(bridge.Endpoint.PackPause())
		call := unchanged(w, protocol.Brindle)
		call.Cursors[0], call.Values[0] = bindings.Position{Hash: audittest.Deployment.Leg(protocol.Deposits).Origin()[0].Hash}, common.Big0
		if isRight {
			call.Voids, call.Values[0] = []bindings.IInboxVoidWord{{Bits: big.NewInt(1 << 1)}}, big.NewInt(int64(2*ten))
		}
		executeAfter(w, blank, protocol.Brindle, bridge.Inbox.PackRepair(call))
		for range 3 {
			finish(t, w)
			wantBalance(t, w, protocol.Payouts, bob, 3*ten)
			w.Send(protocol.Payouts, alice, alice, ten)
		}
	}
}

// Every payout is true. Wrong repairs void parts of the debt and restore parts of what they voided, while it is being paid in parts.
func TestDebtsThatAreVoidedAndRestoredAtRandomEndExactly(t *testing.T) {
	var seeds []uint64
	for seed := range uint64(*histories / 2) {
		seeds = append(seeds, seed)
	}
	voidAndRestore(t, seeds...)
}

// Bug recovery-60. In these histories a plan restores one sum, after payouts have been cancelled for another.
func TestARestorationUndoesNoEarlierPlan(t *testing.T) { voidAndRestore(t, 168, 257, 287) }

func voidAndRestore(t *testing.T, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const step = 15_000 * protocol.Unit
			w, dice := audittest.New(t, alice), rand.New(rand.NewPCG(seed, 2))
			w.LeastBurst(protocol.Payouts)
			var sent, struck protocol.Amount
			for range 3 {
				w.Issue(audittest.Dollar.PackBlacklist(bob))
				for range 1 + dice.IntN(3) {
					amount := step * protocol.Amount(4+dice.IntN(12))
					w.Send(protocol.Payouts, alice, bob, amount)
					w.Ashgrove.Wait(60)
					w.Relay()
					sent += amount
				}
				w.Issue(audittest.Dollar.PackUnBlacklist(bob))
				if w.Ashgrove.Wait(60); dice.IntN(2) == 0 {
					w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
				}
				w.OnBoth(bridge.Endpoint.PackPause())
				owed := w.Audit().Owed
				if change := min(step*protocol.Amount(1+dice.IntN(20)), owed); dice.IntN(3) > 0 {
					w.Strike(bob, (owed-change)*protocol.Amount(seed%3)/2, change)
					struck += change
				} else {
					change = struck / protocol.Amount(1+dice.IntN(2))
					w.Restore(bob, change)
					struck -= change
				}
				w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
				if dice.IntN(2) == 0 {
					w.Repair()
					struck = 0
				}
				w.Resume()
			}
			for range 2 {
				w.Repair()
				w.Resume()
				for range 3 {
					collectDebt(w)
				}
				wantBalance(t, w, protocol.Deposits, bob, sent)
				if r := w.FullAudit(); !r.Sound || !w.Audit().Sound || r.Backing != r.Supply {
					t.Fatalf("not backed exactly:\n%s", r)
				}
			}
		})
	}
}

// Too-deep reorgs keep replacing the burns, many of them equal, whose payouts a blocked account has been owed. Each is followed by the plan's repair.
func TestDebtsOfEqualBurnsEndExactlyAfterRepeatedReorgs(t *testing.T) {
	for seed := range uint64(*histories / 2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, dice := audittest.New(t, alice), rand.New(rand.NewPCG(seed, 3))
			w.LeastBurst(protocol.Payouts)
			paid := func() protocol.Amount {
				has, err := bridge.View(t.Context(), w.Ashgrove, audittest.Deployment.Ashgrove.Token, w.Ashgrove.Tip().Hash,
					audittest.Dollar.PackBalanceOf(bob), audittest.Dollar.UnpackBalanceOf)
				w.Must(err)
				return protocol.Amount(has.Uint64())
			}
			var sent, lost protocol.Amount
			for round := range 4 {
				w.Brindle.Rewind(0)
				sent, lost = 0, paid()
				for range 1 + dice.IntN(3) {
					amount := 100_000 * protocol.Unit * protocol.Amount(1+dice.IntN(2))
					w.Send(protocol.Payouts, alice, bob, amount)
					sent += amount
				}
				w.Issue(audittest.Dollar.PackBlacklist(bob))
				if round > 0 {
					w.Repair()
					w.Resume()
				}
				for range 3 {
					w.Ashgrove.Wait(60)
					w.Relay()
				}
				w.Issue(audittest.Dollar.PackUnBlacklist(bob))
				if w.Ashgrove.Wait(60); w.Audit().Owed > 0 && dice.IntN(3) == 0 {
					w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
				}
			}
			for range 2 {
				for range 4 {
					collectDebt(w)
				}
				if got := paid(); got < sent || got > sent+lost {
					t.Fatalf("%s was burned, %s paid before the last reorg, and %s in all", sent, lost, got)
				}
				if r := w.FullAudit(); !r.Sound || !w.Audit().Sound || r.Owed != 0 {
					t.Fatalf("not at rest:\n%s", r)
				}
				w.Repair()
				w.Resume()
				w.Relay()
			}
		})
	}
}

// Bug recovery-57. An equal burn gives the outbox the hash that it had at the first repair, before the reorg.
func TestABasisThatComesTrueAgainSwallowsNoLaterBurn(t *testing.T) {
	w := audittest.New(t, alice)
	before := w.Brindle.Tip().Number
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Repair()
	w.Resume()
	w.Send(protocol.Payouts, alice, mallory, ten)
	w.Relay()
	w.Brindle.Rewind(before)
	w.Repair()
	w.Resume()
	w.Send(protocol.Payouts, alice, bob, ten)
	wantPaidAfterARepair(t, w, 2*ten)
}

// Bug recovery-58. An equal payout gives the cursor the hash that it had at a repair of the Minter, before the reorg.
func TestABasisThatComesTrueAgainHasNoPayoutRepeated(t *testing.T) {
	w := audittest.New(t, alice)
	ashgrove := w.Ashgrove.Tip().Number
	w.Repair()
	w.Resume()
	brindle := w.Brindle.Tip().Number
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Brindle.Rewind(brindle)
	w.Repair()
	w.Resume()
	w.Ashgrove.Rewind(ashgrove)
	w.Repair()
	w.Resume()
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	wantPaidAfterARepair(t, w, ten)
}

func wantPaidAfterARepair(t *testing.T, w *audittest.World, paid protocol.Amount) {
	t.Helper()
	for _, r := range []*audit.Report{w.Audit(), w.FullAudit()} {
		if !r.Sound {
			t.Errorf("an honest transfer is taken for a fault:\n%s", r)
		}
	}
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, bob, paid)
}

// Bug recovery-59. Any burn of the same amount fills the place that the first repair had marked void, before the reorg.
func TestAnOvertakenRepairDoesNotComeToStandAgain(t *testing.T) {
	w := audittest.New(t, alice)
	before := w.Brindle.Tip().Number
	w.Send(protocol.Payouts, alice, mallory, 2*ten)
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Must(w.Deliver(protocol.Payouts, w.Waiting(protocol.Payouts)[1]))
	finish(t, w)
	w.Brindle.Rewind(before)
	w.Send(protocol.Payouts, alice, bob, ten)
	finish(t, w)
	w.Send(protocol.Payouts, alice, mallory, ten)
	wantPaidAfterARepair(t, w, ten)
}

// Bug recovery-60. Of two equal payouts that were voided, one had been paid in part, and a reorg brings one burn back.
func TestOneRepairRestoresADebtThatWholePayoutsExplainInPart(t *testing.T) {
	w, dollar := audittest.New(t, alice), audittest.Deployment.Ashgrove.Token
	first := w.Brindle.Tip().Number
	w.Send(protocol.Payouts, alice, mallory, ten)
	second := w.Brindle.Tip().Number
	burn := func(after uint64, amounts ...protocol.Amount) {
		w.Brindle.Rewind(after)
		for _, amount := range amounts {
			w.Send(protocol.Payouts, alice, bob, amount*ten)
		}
	}
	burn(second, 16, 16, 8)
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Relay()
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	w.Ashgrove.LimitTransfers(dollar, uint64(5*ten))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
	w.Ashgrove.LimitTransfers(dollar, 1<<62)
	burn(second)
	w.Repair()
	w.Resume()
	burn(first, 8, 16)
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, (8+16)*ten)
}

// Bug recovery-61. A wrong call restores a sum that was rightly voided, and the next repair voids it again. A true payout equals it.
func TestVoidingAWrongRestorationCancelsNoTruePayout(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	w.Brindle.Rewind(0)
	w.Repair()
	changeDebtByHand(w, -10)
	parkForBob(w, ten)
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, ten)
}

func changeDebt(w *audittest.World, by int64) {
	if by < 0 {
		w.Restore(bob, protocol.Amount(-by)*protocol.Unit)
	} else {
		w.Strike(bob, 0, protocol.Amount(by)*protocol.Unit)
	}
}

// changeDebtByHand makes a call that voids some of the debt to Bob, or restores it if negative.
func changeDebtByHand(w *audittest.World, by int64) {
	w.OnBoth(bridge.Endpoint.PackPause())
	changeDebt(w, by)
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
	w.Resume()
}

// repeatByHand makes a call that has the Vault deliver one payout of the first lane again, and changes the debt to Bob as well.
func repeatByHand(w *audittest.World, number uint64, by int64) {
	w.OnBoth(bridge.Endpoint.PackPause())
	call, lane := unchanged(w, protocol.Ashgrove), w.Read().Payouts.Lanes[0]
	before := lane.Prefix(number - 1)
	call.Voids = []bindings.IInboxVoidWord{{Bits: big.NewInt(1<<lane.Cursor.Count - 1<<number)}}
	call.Cursors[0] = bindings.Position{Count: before.Count, Hash: before.Hash}
	call.Values[0] = big.NewInt(lane.Cursor.Value.Int64() - lane.Prefix(number).Value.Int64() + before.Value.Int64())
	changeDebt(w, by)
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
	w.Must(w.Execute(protocol.Deposits, bridge.Inbox.PackRepair(unchanged(w, protocol.Brindle))))
	w.Resume()
}

func parkForBob(w *audittest.World, amount protocol.Amount) {
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	w.Send(protocol.Payouts, alice, bob, amount)
	w.Relay()
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
}

// Bug recovery-62. One call has a voided payout delivered again, and a wrong call restores its debt as well.
func TestARestorationInAnOlderIncidentHasNoBurnPaidTwice(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	changeDebtByHand(w, 10)
	repeatByHand(w, 1, 0)
	changeDebtByHand(w, -10)
	w.Relay()
	w.Send(protocol.Payouts, alice, bob, ten)
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, 2*ten)
}

// Bug recovery-63. The plan has restored both sums that were wrongly voided, so the call after it restores too much.
func TestASumIsNotSetAgainstTwoRestorations(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	before := w.Brindle.Tip().Number
	parkForBob(w, 2*ten)
	w.Brindle.Rewind(before)
	finish(t, w)
	changeDebtByHand(w, 5)
	changeDebtByHand(w, 5)
	finish(t, w)
	changeDebtByHand(w, -10)
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, ten)
}

// Bug recovery-63. The second restoration is too large, and the last call voids its excess together with a part of a true payout.
func TestAnExcessThatWasVoidedAgainIsNotStillOwed(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	w.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(ten/2))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
	w.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
	parkForBob(w, 2*ten)
	repeatByHand(w, 1, 10)
	for _, change := range []int64{5, -5, 10, -15, 20} {
		changeDebtByHand(w, change)
	}
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, 3*ten)
}

// Bug recovery-64. This is recovery-57, where a second reorg has undone the Minter's later repair too.
func TestARepairOfTheVaultAloneOverrulesABasisThatComesTrueAgain(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		w := audittest.New(t, alice)
		w.Send(protocol.Payouts, alice, bob, ten)
		w.Relay()
		finish(t, w)
		w.Send(protocol.Payouts, alice, mallory, ten)
		w.Relay()
		w.Brindle.Rewind(0)
		if w.Repair(); isResumed {
			w.Resume()
		}
		w.Brindle.Rewind(0)
		w.Send(protocol.Payouts, alice, bob, ten)
		if doubts := w.Plan().Doubts; len(doubts) != 1 || !doubts[0].IsDue {
			t.Errorf("the new burn rests on the Vault's word, and the doubts are %v", doubts)
		}
		finish(t, w)
		wantPaidAfterARepair(t, w, 2*ten)
	}
}

// Bug recovery-64. This is recovery-58, where a second reorg has undone the Vault's later repair too.
func TestARepairOfTheMinterAloneOverrulesABasisThatComesTrueAgain(t *testing.T) {
	w := audittest.New(t, alice)
	before := w.Ashgrove.Tip().Number
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	w.Brindle.Rewind(0)
	for range 2 {
		finish(t, w)
		w.Ashgrove.Rewind(before)
	}
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	wantPaidAfterARepair(t, w, ten)
}

// callWithBasis makes a call that changes no cursor, and takes the half that its end cannot check from an older basis.
func callWithBasis(w *audittest.World, side protocol.Side, old history.Basis) {
	w.OnBoth(bridge.Endpoint.PackPause())
	call := unchanged(w, side)
	call.Basis[side.Other()].Sent = old[side.Other()].Sent
	call.Basis[side].Consumed, call.Basis[side].Epoch = old[side].Consumed, old[side].Epoch
	w.Must(w.Execute(side.Inbound(), bridge.Inbox.PackRepair(call)))
	w.Resume()
}

// The fix of recovery-64 must not let a false basis overrule the repairs that both ends have executed, or those before them.
func TestTooOldABasisOverrulesNoRepair(t *testing.T) {
	for _, side := range protocol.Sides {
		w := audittest.New(t, alice)
		blank := w.Plan().Basis
		w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: alice, Recipient: bob, Amount: ten, Detail: 1 << 39}))
		forged := w.Brindle.Tip().Number
		finish(t, w)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Brindle.Rewind(forged)
		finish(t, w)
		w.Send(protocol.Payouts, alice, bob, ten)
		w.Relay()
		callWithBasis(w, side, blank)
		callWithBasis(w, side, blank)
		if r := w.FullAudit(); !r.Sound {
			t.Errorf("after the calls on %s:\n%s", side, r)
		}
	}
}

// Bug recovery-66. The payout has been made again, so the next repair should void the restored debt.
func TestADebtThatIsRestoredAfterItsPayoutWasRepeatedIsVoided(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	changeDebtByHand(w, 10)
	repeatByHand(w, 1, 0)
	w.Relay()
	changeDebtByHand(w, -10)
	finish(t, w)
	collectDebt(w)
	wantPaidAfterARepair(t, w, ten)
}

// Bug recovery-67. A call made by hand says that the Vault has paid only the first of two burns that were written off.
func TestACallThatStatesTooFewDeliveriesSwallowsNoBurn(t *testing.T) {
	w := audittest.New(t, alice)
	w.Send(protocol.Payouts, alice, bob, ten)
	w.Relay()
	old := w.Plan().Basis
	w.Send(protocol.Payouts, alice, mallory, ten)
	w.Relay()
	w.Brindle.Rewind(0)
	finish(t, w)
	w.Send(protocol.Payouts, alice, bob, ten)
	callWithBasis(w, protocol.Brindle, old)
	wantPaidAfterARepair(t, w, 2*ten)
}

// Bug recovery-70. A call made by hand takes back a forged payout. It, or the call before it, voids a true debt, which is then restored and paid.
func TestTakingBackAForgeryMakesNoVoidedDebtGood(t *testing.T) {
	for _, isOneCall := range []bool{true, false} {
		w := audittest.New(t, alice)
		parkForBob(w, ten)
		if !isOneCall {
			changeDebtByHand(w, 10)
		}
		right := unchanged(w, protocol.Ashgrove)
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: mallory, Recipient: mallory, Amount: 3 * ten}))
		w.OnBoth(bridge.Endpoint.PackPause())
		call := unchanged(w, protocol.Ashgrove)
		call.Cursors, call.Values = right.Cursors, right.Values
		if isOneCall {
			changeDebt(w, 10)
		}
		w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
		w.Resume()
		changeDebtByHand(w, -10)
		collectDebt(w)
		finish(t, w)
		wantPaidAfterARepair(t, w, ten)
	}
}

// restoreAndPay restores a debt to Bob by hand, and has it paid before the next plan.
func restoreAndPay(t *testing.T, w *audittest.World) {
	t.Helper()
	changeDebtByHand(w, -10)
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
	finish(t, w)
	collectDebt(w)
}

// Bug recovery-70. The call has another creditor's payout delivered again.
func TestRepeatingAnotherCreditorsPayoutMakesNoVoidedDebtGood(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	w.Issue(audittest.Dollar.PackBlacklist(mallory))
	w.Send(protocol.Payouts, alice, mallory, ten)
	w.Relay()
	w.Issue(audittest.Dollar.PackUnBlacklist(mallory))
	w.OnBoth(bridge.Endpoint.PackPause())
	w.Strike(mallory, 0, ten)
	w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(unchanged(w, protocol.Ashgrove))))
	w.Resume()
	repeatByHand(w, 2, 10)
	w.Relay()
	restoreAndPay(t, w)
	wantPaidAfterARepair(t, w, ten)
	wantBalance(t, w, protocol.Deposits, mallory, ten)
}

// Bug recovery-71. The call has one of Bob's payouts delivered again, and voids the debt for the other.
func TestRepeatingOnePayoutMakesNoOtherVoidedDebtGood(t *testing.T) {
	w := audittest.New(t, alice)
	parkForBob(w, ten)
	changeDebtByHand(w, 10)
	parkForBob(w, ten)
	repeatByHand(w, 2, 10)
	restoreAndPay(t, w)
	wantPaidAfterARepair(t, w, 2*ten)
}

// Bug recovery-74. A call made by hand voids a true debt, or passes over a burn. Calls of both ends follow it, and change nothing.
func TestTheDefaultAuditTakesNoOlderRepairOnTrust(t *testing.T) {
	for _, fault := range []audit.Kind{audit.BadDebt, audit.Lost} {
		t.Run(string(fault), func(t *testing.T) {
			w := audittest.New(t, alice)
			parkForBob(w, ten)
			w.Send(protocol.Payouts, alice, bob, ten)
			for round := range 2 {
				w.OnBoth(bridge.Endpoint.PackPause())
				vault, minter := unchanged(w, protocol.Ashgrove), unchanged(w, protocol.Brindle)
				if end := w.Status(protocol.Brindle).Outbox[0]; round == 0 && fault == audit.Lost {
					vault.Cursors[0], vault.Values[0] = bindings.Position{Count: end.Count, Hash: end.Hash}, end.Value
				} else if round == 0 {
					w.Strike(bob, 0, ten)
				}
				w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(vault)))
				w.Must(w.Execute(protocol.Deposits, bridge.Inbox.PackRepair(minter)))
				w.Resume()
				w.Send(protocol.Deposits, alice, alice, ten)
				w.Relay()
			}
			if r := w.Audit(); !slices.ContainsFunc(r.Faults, func(f audit.Finding) bool { return f.Kind == fault }) {
				t.Fatalf("Bob is 10 short, and the audit says:\n%s", r)
			}
			finish(t, w)
			collectDebt(w)
			wantBalance(t, w, protocol.Deposits, bob, 2*ten)
		})
	}
}

// Bug recovery-75. A call made by hand has two payouts repeated. One delivery pays the first, and parks the second, which is too large for the token.
func TestARepeatThatIsPaidBesideOneThatIsParkedIsVoidedOnce(t *testing.T) {
	for _, later := range []protocol.Amount{0, 5 * ten} {
		t.Run(fmt.Sprint("with a later debt of ", later), func(t *testing.T) {
			w := audittest.New(t, alice)
			w.Send(protocol.Payouts, alice, bob, ten)
			w.Send(protocol.Payouts, alice, bob, 3*ten)
			w.Relay()
			w.OnBoth(bridge.Endpoint.PackPause())
			call, start := unchanged(w, protocol.Ashgrove), w.Read().Payouts.Lanes[0].Prefix(0)
			call.Cursors[0], call.Values[0] = bindings.Position{Hash: start.Hash}, start.Value
			w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
			w.Resume()
			w.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(2*ten))
			w.Relay()
			w.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
			if later > 0 {
				parkForBob(w, later)
			}
			finish(t, w)
			collectDebt(w)
			wantBalance(t, w, protocol.Deposits, bob, max(5*ten, 4*ten+later))

			// The plan's refill has made the loss good, so no debt after it is touched.
			parkForBob(w, ten)
			if r := w.Audit(); !r.Sound {
				t.Errorf("a true debt is taken for a fault:\n%s", r)
			}
			finish(t, w)
			collectDebt(w)
			wantBalance(t, w, protocol.Deposits, bob, max(5*ten, 4*ten+later)+ten)
		})
	}
}
