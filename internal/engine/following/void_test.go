package following

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestVoidedIsFinalFromTheDepthOfItsRepair(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: enginetest.Sender, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	repairedAt := w.Status(protocol.Ashgrove).RepairedAt
	pass := func() { w.Ashgrove.Pass(1) }
	for _, step := range []func(){func() {}, pass, pass, pass, w.Resume, w.Relay} {
		step()
		confirmations := w.Ashgrove.Tip().Number - repairedAt + 1
		if got := statusOf(t, w, protocol.Payouts, 1); got.Stage != transfer.Voided || got.Final() != (confirmations >= 4) {
			t.Errorf("with %d confirmations of the repair it is %s, and final is %t", confirmations, got.Stage, got.Final())
		}
	}
}

// The creditor is owed a burn, the refund of a true deposit and that of a forged one. A repair strikes only the last.
func TestAStruckRefundIsNotPaidWithTheCreditorsTrueDebts(t *testing.T) {
	refused := common.Address{8}
	w := audittest.New(t, enginetest.Sender, enginetest.Creditor)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, 20*protocol.Unit)
	w.Send(protocol.Deposits, enginetest.Creditor, refused, 9*protocol.Unit)
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Relay()
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: 9 * protocol.Unit, Detail: 1 << 39}))
	w.Relay()
	w.Repair()
	w.Resume()
	expect := func(trueDebts transfer.Stage) {
		t.Helper()
		for i, want := range []transfer.Stage{trueDebts, trueDebts, transfer.Voided} {
			if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want || !got.Final() {
				t.Errorf("payout %d is %s, and should be %s and final: %+v", i+1, got.Stage, want, got)
			}
		}
	}
	expect(transfer.Owed)
	w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(enginetest.Creditor)))
	expect(transfer.Released)
}

func TestAnExpiredDepositDoesNotWaitForTheDailyCap(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	caps := protocol.CapLimits{Daily: 312_500 * protocol.Unit, Burst: 1 << 50, Refill: time.Hour}
	w.Must(w.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(bridge.PackCaps(caps))))
	for range 2 {
		w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 200_000*protocol.Unit)
	}
	w.Relay()
	for _, want := range []transfer.Reason{transfer.ForCap, ""} {
		s := must.Get(tracerOf(t, w).snapshot(t.Context(), protocol.Deposits))
		if got, err := s.Obstacle(t.Context(), must.Get(s.Entry(t.Context(), 2, 2, 0))); got != want || err != nil {
			t.Errorf("it waits for %q, and not for %q: %v", got, want, err)
		}
		w.Brindle.Wait(3_601)
		w.Brindle.Pass(1)
	}
}

// The deposit keeps its block and its number, and loses confirmations.
func TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{8, 8, 8}, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Ashgrove.Pass(9)
	w.Relay()
	w.Ashgrove.Shorten(5)
	for _, isPaused := range []bool{false, true} {
		if isPaused {
			w.Must(w.Govern(protocol.Deposits, bridge.Endpoint.PackPause()))
		}
		got := statusOf(t, w, protocol.Deposits, 1)
		if text := got.Explain(audittest.Deployment); got.Stage != transfer.Held || !strings.Contains(text, "may be among them") {
			t.Errorf("it is %s: %s", got.Stage, text)
		}
	}
	w.Ashgrove.Pass(2)
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted {
		t.Errorf("once the branch has grown, it is %s", got.Stage)
	}
}

// A part of the debt is paid before the repair, which then strikes less than the forged refund's amount.
func TestARefundThatWasPaidInPartAndStruckIsNotCalledPaid(t *testing.T) {
	refused, large := common.Address{8}, 200_000*protocol.Unit
	w := audittest.New(t, enginetest.Sender, enginetest.Creditor)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, large)
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Relay()
	w.Issue(reading.Token.PackMint(audittest.Deployment.Ashgrove.Custodian, reading.BigOf(uint64(2*large))))
	forged := protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: large, Detail: 1 << 39}
	w.Must(w.Deliver(protocol.Deposits, forged, forged))
	w.Relay()
	w.LeastBurst(protocol.Payouts)
	w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
	pay := func() {
		w.Ashgrove.Pass(60)
		w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(enginetest.Creditor)))
	}
	pay() // 250,000 of 600,000
	w.Repair()
	w.Resume()
	for i, want := range []transfer.Fate{{Paid: large}, {Paid: large / 4, Struck: large * 3 / 4}, {Struck: large}} {
		got := must.Get(tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Lane: 2, Number: uint64(i + 1)}))
		if got.Debt.Paid/protocol.Unit != want.Paid/protocol.Unit || got.Debt.Owed != 0 || (got.Stage == transfer.Released) != (want.Struck == 0) {
			t.Errorf("payout %d is %s, with the debt %+v", i+1, got.Stage, got.Debt)
		}
	}
}

// The creditor's last payment is that of an earlier debt.
func TestADebtThatARepairStruckIsNotCalledPaid(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	park(w, 2, false)
	w.Ashgrove.Wait(600)
	record := func() bridge.Creditor {
		return must.Get(w.End(protocol.Ashgrove).Creditor(t.Context(), w.Ashgrove.Tip().Hash, enginetest.Creditor))
	}
	before := record()
	w.Repair()
	if tx, err := PaymentInFull(t.Context(), tracerOf(t, w).views[protocol.Ashgrove], before, record()); err == nil || record().Owed != 0 {
		t.Errorf("it was paid in %s, and %s is owed", tx, record().Owed)
	}
}

func TestABalanceShowsNoDebtThatASuccessorHasPaid(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	enginetest.ParkBurns(w, 1)
	outdated := inMemory(w)
	w.Move(protocol.Brindle, protocol.Ashgrove)
	before := balanceOf(t, w).Owed
	if enginetest.PayCreditor(w); before != enginetest.Dollar || balanceOf(t, w).Owed != 0 {
		t.Errorf("%s was owed, and %s is after the payment", before, balanceOf(t, w).Owed)
	}
	if got, err := outdated.Balance(t.Context(), enginetest.Creditor); !errors.Is(err, reading.ErrMoved) {
		t.Errorf("the old file gave %+v, %v", got, err)
	}
}

// A forgery has displaced a true deposit, which was skipped. Its refund stands, although the repair strikes another of its creditor's.
func TestTheRefundOfADisplacedDepositIsNotTakenForAStruckOne(t *testing.T) {
	refused := common.Address{8}
	w := audittest.New(t, enginetest.Sender, enginetest.Creditor)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Send(protocol.Deposits, enginetest.Creditor, refused, 5*protocol.Unit)
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Issue(reading.Token.PackMint(audittest.Deployment.Ashgrove.Custodian, reading.BigOf(uint64(9*protocol.Unit))))
	forged := protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: 9 * protocol.Unit, Detail: 1 << 39}
	w.Must(w.Deliver(protocol.Deposits, forged, w.Waiting(protocol.Deposits)[0]))
	w.Relay()
	w.Repair()
	w.Resume()
	expect := func(trueRefund transfer.Stage) {
		t.Helper()
		for i, want := range []transfer.Stage{transfer.Voided, trueRefund} {
			if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want {
				t.Errorf("the refund of %s is %s, and should be %s", got.Amount, got.Stage, want)
			}
		}
	}
	expect(transfer.Owed)
	w.Relay()
	w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(enginetest.Creditor)))
	expect(transfer.Released)
}

func TestALaterRepairDoesNotChangeWhoGotAVoidedTransfersMoney(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	for i := range 2 { // Both repairs write the same word of marks.
		w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Amount(i+1)*protocol.Unit)
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: enginetest.Sender, Amount: 5}, w.Waiting(protocol.Payouts)[i]))
		w.Repair()
		w.Resume()
		if got := statusOf(t, w, protocol.Payouts, 1); got.Void.Outcome != transfer.VoidPaid {
			t.Errorf("after repair %d it is %s, with the outcome %s", i+1, got.Stage, got.Void.Outcome)
		}
	}
}

// Two equal deposits were displaced, so each has two copies, and both refunds are true.
func TestTheRefundsOfEqualDisplacedDepositsStand(t *testing.T) {
	refused := common.Address{8}
	w := audittest.New(t, enginetest.Sender, enginetest.Creditor)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	for range 2 {
		w.Send(protocol.Deposits, enginetest.Creditor, refused, 5*protocol.Unit)
	}
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Issue(reading.Token.PackMint(audittest.Deployment.Ashgrove.Custodian, reading.BigOf(uint64(18*protocol.Unit))))
	forged, waiting := protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: 9 * protocol.Unit, Detail: 1 << 39}, w.Waiting(protocol.Deposits)
	w.Must(w.Deliver(protocol.Deposits, forged, forged, waiting[0], waiting[1]))
	w.Relay()
	w.Repair()
	w.Resume()
	for i, want := range []transfer.Stage{transfer.Voided, transfer.Voided, transfer.Owed, transfer.Owed} {
		if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want {
			t.Errorf("the refund of %s is %s, and should be %s", got.Amount, got.Stage, want)
		}
	}
}

// Its parking is final, but the debt may have been paid since.
func TestOwedIsNotReportedFromNodesInDoubt(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Relay()
	got := statusOf(t, w, protocol.Payouts, 1)
	if err := vouchFor((reading.Views{{Behind: reading.ErrCannotTell}, {}}), []transfer.Transfer{got}, nil); got.Stage != transfer.Owed || !got.Final() || !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
}

// Ashgrove has been repaired, and Brindle has not.
func TestATrueRefundIsNotCalledVoidedBetweenTheTwoEndsRepairs(t *testing.T) {
	refused := common.Address{8}
	w := audittest.New(t, enginetest.Sender, enginetest.Creditor)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Send(protocol.Deposits, enginetest.Creditor, refused, 5*protocol.Unit)
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Issue(reading.Token.PackMint(audittest.Deployment.Ashgrove.Custodian, reading.BigOf(uint64(9*protocol.Unit))))
	forged := protocol.Entry{Kind: protocol.Deposit, Sender: enginetest.Creditor, Recipient: refused, Amount: 9 * protocol.Unit, Detail: 1 << 39}
	w.Must(w.Deliver(protocol.Deposits, forged, w.Waiting(protocol.Deposits)[0]))
	w.Relay()
	before := enginetest.CloneOf(w.Brindle)
	w.Repair()
	w.Brindle = before
	if got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: 2}); err != nil || got.Stage != transfer.Owed {
		t.Errorf("a refund that is still owed is %s: %v", got.Stage, err)
	}
}
