package client

import (
	"fmt"
	"math/big"
	"testing"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Bug outside-16. The creditor is owed burns of 10 and 20. A repair call that is made by hand strikes 10, and the rest is paid.
func TestABurnWhoseDebtWasStruckByHandIsNotCalledReleased(t *testing.T) {
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, 10*protocol.Unit)
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Relay()
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove))
	plan.Basis = w.Plan().Basis
	debts := []bindings.IVaultDebt{{Creditor: creditor, Amount: big.NewInt(int64(10 * protocol.Unit))}}
	w.Must(w.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(plan, debts, new(big.Int))))
	w.Resume()
	w.Issue(token.PackUnBlacklist(creditor))
	w.Must(w.Govern(protocol.Payouts, vault.PackPayDebt(creditor)))

	var released protocol.Amount
	for number := range uint64(2) {
		// An error says that it cannot tell, which is not false.
		got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: protocol.Payouts, Number: number + 1})
		if err == nil && got.Stage == transfer.Released {
			released += got.Amount
		}
	}
	var found error
	if released > 20*protocol.Unit {
		found = fmt.Errorf("%s is called released, and 20 was paid", released)
	}
	knownbug.Expect(t, "outside-16", "30 is called released", found)
}
