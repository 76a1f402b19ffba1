package audit_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// newFiat returns a bridge that has minted 100 of an issuer's token to that issuer, and burned 10 of them.
func newFiat(t *testing.T) audittest.Fiat {
	t.Parallel()
	w := audittest.NewFiat(t, audittest.FiatIssuer)
	w.AsIssuer("approve", w.Deployment.Brindle.Custodian, math.MaxBig256)
	w.Send(protocol.Deposits, audittest.FiatIssuer, audittest.FiatIssuer, 100*protocol.Unit)
	w.Relay()
	w.Send(protocol.Payouts, audittest.FiatIssuer, audittest.FiatIssuer, 10*protocol.Unit)
	if report := w.FullAudit(); !report.Sound || len(report.History) > 0 {
		t.Fatalf("the bridge's own transfers give %+v", report)
	}
	return w
}

func TestAnotherMintersChangeOfTheSupplyIsAFaultUntilItIsBookedAndBacked(t *testing.T) {
	for function, want := range map[string]struct{ supply, shortfall, surplus protocol.Amount }{"mint": {97, 7, 0}, "burn": {83, 0, 7}} {
		t.Run(function, func(t *testing.T) {
			w := newFiat(t)
			w.AsIssuer(function, map[string][]any{"mint": {audittest.Admin, big.NewInt(7e6)}, "burn": {big.NewInt(7e6)}}[function]...)
			if report := w.Audit(); report.Sound || report.Shortfall != want.shortfall*protocol.Unit {
				t.Fatalf("the audit gives %+v", report)
			}
			w.OnBoth(bridge.Endpoint.PackPause())
			w.Must(w.Execute(protocol.Deposits, bridge.Mint.PackRebook(big.NewInt(int64(want.supply*protocol.Unit)))))
			if want.shortfall > 0 {
				w.Give(want.shortfall * protocol.Unit)
				w.Must(w.Govern(protocol.Payouts, bridge.Escrow.PackRefill(big.NewInt(int64(w.Read().Reconciliation.ToBook)))))
			}
			w.Resume()
			w.Relay()
			report := w.FullAudit()
			hasMint := len(report.History) == 1 && report.History[0].Kind == audit.Unexplained
			if !report.Sound || report.Surplus != want.surplus*protocol.Unit || hasMint != (function == "mint") {
				t.Errorf("afterwards the audit gives %+v", report)
			}
		})
	}
}

func TestRemovingTheMinterLocksASupplyThatTheEscrowEndsUpHoldingExactly(t *testing.T) {
	w := newFiat(t)
	w.Send(protocol.Deposits, audittest.FiatIssuer, audittest.Admin, 5*protocol.Unit)
	w.AsIssuer("removeMinter", w.Deployment.Brindle.Custodian)
	w.Brindle.Wait(2 * 3600)
	w.Relay()
	if report := w.Audit(); !report.Sound || report.InFlight != (audit.InFlight{}) || report.Supply != 90*protocol.Unit || report.Backing != report.Supply {
		t.Errorf("the audit gives %+v", report)
	}
}
