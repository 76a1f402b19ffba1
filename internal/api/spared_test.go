package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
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
		h.refuses(fmt.Sprint("/v1/transfers/payouts/0/", burn), http.StatusServiceUnavailable, "other payouts may account for that")
	}
}

// Bugs api-108 and api-109. Half is paid, and a repair strikes the rest.
func TestABurnIsNotCalledOwedOnceAStrikeHasLeftNothing(t *testing.T) {
	eachDebtor(t, func(h *inheritance, a *audience) {
		h.payPart(15)
		a.settle()
		h.strike(15)
		a.expect(unknown, unknown)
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
		a.expect(unknown, unknown)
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
	a.expect(unknown, unknown)
	h.cannotTellIfPaid(1, 2)
}

// No count covers a successor's DebtVoided, so the payment must show a strike whose log the nodes left out.
func TestAHiddenStrikeOfASuccessorReleasesNoBurn(t *testing.T) {
	h := handOverDebts(startReplica(t))
	h.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.DebtVoidedTopic }
	a := h.listen()
	h.strike(10)
	h.expect(inDoubt, inDoubt)
	h.pay()
	a.expect(unknown, transfer.Released)
	h.expect(transfer.Voided, transfer.Released)
	h.strike(-10)
	h.pay()
	a.expect(unknown, transfer.Released)
	h.expect(inDoubt, transfer.Released)
}
