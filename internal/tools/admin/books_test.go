package admin

import (
	"testing"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// payBesideADebt has a repair made by hand repeat a payout that is owed. The second one is paid.
func (w *world) payBesideADebt() {
	before := w.Status(protocol.Ashgrove).Cursors[0]
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	w.Send(protocol.Payouts, remitter, relative, remittance)
	w.Relay()
	w.OnBoth(endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove))
	wrong.Cursors[0], wrong.Values[0] = bindings.Position{Count: before.Count, Hash: before.Hash}, before.Value
	wrong.Basis = w.Plan().Basis
	w.Must(w.Execute(protocol.Payouts, inbox.PackRepair(wrong)))
	w.Resume()
	w.Issue(audittest.Dollar.PackUnBlacklist(relative))
	w.Relay()
	w.OnBoth(endpoint.PackPause())
}

func TestARefillBeforeTheRepairHasNobodyPaidTwice(t *testing.T) {
	w := newDeepWorld(t)
	w.payBesideADebt()
	if proposal, err := Refill(w.bridge, false)(t.Context()); err == nil {
		w.send(proposal.Calls...)
	}
	w.send(w.planRepair()...)
	if report := w.Audit(); !report.Sound || report.Owed != 0 {
		t.Errorf("the payout is still owed:\n%s", report)
	}
}

func TestAForcedRefillKeepsTheDebtOfACreditorWhoReturnedARepeatedPayout(t *testing.T) {
	w := newDeepWorld(t)
	w.payBesideADebt()
	w.Give(remittance)
	w.refuses(Refill(w.bridge, false), "run `trestle admin repair`")
	w.send(w.plan(Refill(w.bridge, true))...)
	w.send(w.planRepair()...)
	if report := w.Audit(); !report.Sound || report.Owed != remittance || report.Surplus != 0 {
		t.Errorf("the debt is not backed by what was returned:\n%s", report)
	}
}
