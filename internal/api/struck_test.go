package api

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// expectUnknown checks that a payout's stage is unknown, and that it claims no end.
func (r *replica) expectUnknown(path string) {
	r.t.Helper()
	if got := fetch[OneTransfer](r, path).Transfer; got.Stage != transfer.Unknown || got.Final || got.Destination != nil || got.Void != (transfer.Void{}) {
		r.t.Errorf("%s should be unknown: %+v", path, got)
	}
}

// Bug clients-71. A burn of 20 is struck by hand, and a forged payout of 20 is parked. The plan finds the debt right, and leaves it.
func TestABurnThatAForgeryHasMadeGoodIsNotCalledVoided(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 20*protocol.Unit)
	r.Relay()
	r.OnBoth(bridge.Endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, r.Status(protocol.Ashgrove))
	wrong.Basis = r.Plan().Basis
	all := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(20 * protocol.Unit))}}
	r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, all, common.Big0)))
	r.Resume()
	r.Must(r.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 20 * protocol.Unit}))
	r.Repair()
	r.Resume()
	r.Send(protocol.Payouts, alice, carol, 5*protocol.Unit)
	r.Relay()
	r.Brindle.Pass(3)
	r.index()
	r.expectUnknown("/v1/transfers/payouts/0/1")
	if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/2").Transfer; got.Stage != transfer.Owed {
		t.Errorf("a later burn is %s", got.Stage)
	}
}
