package repair_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// One of two users' equal burns is paid. A reorg then gives both new numbers.
func TestItMakesNoDifferenceWhichOfTwoEqualBurnsWasPaid(t *testing.T) {
	carol := common.Address{0xc}
	var delivered []protocol.Checkpoint
	for _, paid := range []common.Address{alice, carol} {
		w := audittest.New(t, alice, carol)
		w.Send(protocol.Payouts, paid, bob, ten)
		w.Relay()
		delivered = append(delivered, w.Status(protocol.Ashgrove).Consumed())
		w.Brindle.Rewind(0)
		w.Send(protocol.Payouts, alice, mallory, protocol.Unit)
		w.Send(protocol.Payouts, alice, bob, ten)
		w.Send(protocol.Payouts, carol, bob, ten)

		finish(t, w)
		wantBalance(t, w, protocol.Deposits, bob, 2*ten)
		wantBalance(t, w, protocol.Payouts, alice, audittest.Opening-ten-protocol.Unit)
		wantBalance(t, w, protocol.Payouts, carol, audittest.Opening-ten)
	}
	if delivered[0] != delivered[1] {
		t.Error("the Vault's inbox shows whose burn it paid, so a repair could tell")
	}
}
