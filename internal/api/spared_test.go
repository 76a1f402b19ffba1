package api

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// payPart has the Vault hold only so many dollars when it pays, which must be the debt halved.
func (h *inheritance) payPart(dollars protocol.Amount) {
	end := h.heir.Ashgrove
	h.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(dollars*protocol.Unit))
	h.pay()
	h.Ashgrove.SetBalance(end.Token, end.Bridge, uint64(audittest.Opening))
	h.Ashgrove.Pass(1)
}

// eachDebtor has carol owed burns of 10 and 20, by the Vault that parked them or by its successor.
func eachDebtor(t *testing.T, test func(*inheritance, *audience)) {
	t.Parallel()
	t.Run("a successor", func(t *testing.T) {
		eachInheritance(t, func(h *inheritance) { test(h, h.listen()) })
	})
	t.Run("the Vault itself", func(t *testing.T) {
		r := startReplica(t)
		r.Issue(audittest.Dollar.PackBlacklist(carol))
		r.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
		r.Send(protocol.Payouts, alice, carol, 20*protocol.Unit)
		r.Relay()
		test(&inheritance{r, audittest.Deployment}, r.listen())
	})
}

func (h *inheritance) cannotTellIfPaid(burns ...int) {
	h.t.Helper()
	for _, burn := range burns {
		h.expectUnknown(fmt.Sprint("/v1/transfers/payouts/0/", burn))
	}
}

// Bugs api-108 and api-109. Half is paid, and a repair strikes the rest.
func TestABurnIsNotCalledOwedOnceAStrikeHasLeftNothing(t *testing.T) {
	eachDebtor(t, func(h *inheritance, a *audience) {
		h.payPart(15)
		a.settle()
		h.strike(15)
		a.expect(transfer.Unknown, transfer.Unknown)
		h.cannotTellIfPaid(1)
		h.strike(-15)
		h.pay()
		a.expect(transfer.Released, transfer.Released)
		h.expect(transfer.Released, transfer.Released)
	})
}

// Bugs api-108 and api-109. Two strikes of 5 take both burns, and carol is paid 20.
func TestABurnThatMayHaveBeenPaidInFullIsNotCalledVoided(t *testing.T) {
	eachDebtor(t, func(h *inheritance, a *audience) {
		h.strike(5)
		h.strike(5)
		h.pay()
		a.expect(transfer.Unknown, transfer.Unknown)
		h.cannotTellIfPaid(1, 2)
	})
}

// Bug api-108. Parts have covered the inherited debt, so the strike takes only what is left of the successor's own.
func TestAStrikeOfASuccessorsOwnRestLeavesNoBurnOwed(t *testing.T) {
	h := handOverDebts(startReplica(t))
	a := h.listen()
	h.park()
	h.payPart(20)
	h.payPart(10)
	a.settle()
	h.strike(10)
	a.expect(transfer.Unknown, transfer.Unknown)
	h.cannotTellIfPaid(1, 2)
}

// No count covers a successor's DebtVoided, so the payment must show a strike whose log the nodes left out.
func TestAHiddenStrikeOfASuccessorReleasesNoBurn(t *testing.T) {
	h := handOverDebts(startReplica(t))
	h.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.DebtVoidedTopic }
	a := h.listen()
	h.strike(10)
	h.expect(transfer.Unknown, transfer.Unknown)
	h.pay()
	a.expect(transfer.Unknown, transfer.Released)
	h.expect(transfer.Voided, transfer.Released)
	h.strike(-10)
	h.pay()
	a.expect(transfer.Unknown, transfer.Released)
	h.expect(transfer.Unknown, transfer.Released)
}

// parkForgedRefund has Brindle skip a forged deposit of carol's, and the Vault park its refund.
func (r *replica) parkForgedRefund(dollars protocol.Amount) {
	refused := common.Address{0xc}
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Must(r.Govern(protocol.Deposits, bindings.NewMinter().PackSetRefused(refused, true)))
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: refused, Amount: dollars * protocol.Unit}))
	r.Brindle.Pass(4)
	r.Relay()
}

// Bug api-110. Of two forged refunds of 10, half is paid, and the plan strikes the rest.
func TestAForgedRefundIsNotCalledOwedOnceAPlanHasLeftNothing(t *testing.T) {
	h := &inheritance{startReplica(t), audittest.Deployment}
	a := h.listen()
	h.parkForgedRefund(10)
	h.parkForgedRefund(10)
	h.payPart(10)
	a.mend()
	h.expect(transfer.Voided, transfer.Voided)
	if ends := endsOf(a.live.standing(), 2); ends[0] != transfer.Voided || ends[1] != transfer.Voided {
		t.Errorf("the ends are %q", ends)
	}
}

// Bug api-111. A burn is parked under another number, and voided. A reorg then renumbers it, so it is parked again.
// Half of the debt is paid, and the plan strikes the rest.
func TestAPlanThatStrikesASecondCopyLeavesTheBurnAnEnd(t *testing.T) {
	h := &inheritance{startReplica(t), audittest.Deployment}
	h.Issue(audittest.Dollar.PackBlacklist(carol))
	fork := h.Brindle.Tip().Number
	h.Send(protocol.Payouts, alice, bob, 7*protocol.Unit)
	h.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
	h.Must(h.Deliver(protocol.Payouts, h.Waiting(protocol.Payouts)[1]))
	h.Repair()
	h.Resume()
	h.Brindle.Rewind(fork)
	h.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
	h.Brindle.Pass(4)
	h.Relay()
	h.payPart(10)
	h.listen().mend()
	var found error
	if got := h.stageOf(1); got != transfer.Released {
		found = fmt.Errorf("the burn is %s", got)
	}
	knownbug.Expect(t, "api-111", "the burn is unknown", found)
}

// Bug api-113. Of a debt of 40, half is paid and the rest is struck. A later burn of 10 is struck too, and 1 is restored and paid.
func TestWhatWasPaidOfAnEndedDebtReopensNoLaterBurn(t *testing.T) {
	for name, endDebt := range map[string]func(*inheritance, *audience){
		"a forged refund": func(h *inheritance, a *audience) { h.parkForgedRefund(40); h.payPart(20); a.mend() },
		"a burn":          func(h *inheritance, _ *audience) { h.parkBurn(40); h.payPart(20); h.strike(20) },
	} {
		t.Run(name, func(t *testing.T) {
			h := &inheritance{startReplica(t), audittest.Deployment}
			a := h.listen()
			endDebt(h, a)
			h.parkBurn(10)
			h.strike(10)
			h.strike(-1)
			h.pay()
			a.settle()
			h.cannotTellIfPaid(2)
			h.strike(-9)
			h.pay()
			a.settle()
			if got := h.stageOf(2); got != transfer.Released {
				t.Errorf("the burn is %s once all of it is restored and paid", got)
			}
		})
	}
}

func (r *replica) parkBurn(dollars protocol.Amount) {
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, dollars*protocol.Unit)
	r.Brindle.Pass(4)
	r.Relay()
}

// Bug api-119. As in api-113, but the strike of the first debt leaves something owed, or takes the later burn too.
func TestWhatWasPaidOfAnyEarlierDebtReopensNoLaterBurn(t *testing.T) {
	for name, strikeBoth := range map[string]func(*inheritance){
		"paid before its strike": func(h *inheritance) { h.payPart(20); h.strike(19); h.parkBurn(10); h.strike(10) },
		"paid after its strike":  func(h *inheritance) { h.strike(20); h.pay(); h.parkBurn(10); h.strike(10) },
		"one strike":             func(h *inheritance) { h.payPart(20); h.parkBurn(10); h.strike(30) },
	} {
		t.Run(name, func(t *testing.T) {
			h := &inheritance{startReplica(t), audittest.Deployment}
			a := h.listen()
			h.parkBurn(40)
			strikeBoth(h)
			h.strike(-1)
			h.pay()
			a.settle()
			h.cannotTellIfPaid(2)
			h.strike(-9)
			h.pay()
			a.settle()
			if got := h.stageOf(2); got != transfer.Released {
				t.Errorf("the burn is %s once all of it is restored and paid", got)
			}
		})
	}
}

func TestRestoringAllThatWasStruckReopensBurnsThatWerePaidInPart(t *testing.T) {
	h := &inheritance{startReplica(t), audittest.Deployment}
	a := h.listen()
	h.parkBurn(40)
	h.payPart(20)
	h.parkBurn(10)
	h.strike(30)
	h.strike(-30)
	h.pay()
	a.expect(transfer.Released, transfer.Released)
	h.expect(transfer.Released, transfer.Released)
}
