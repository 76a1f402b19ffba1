package audit_test

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
)

// Two holders have the same claim on a Vault that has lost half of its dollars.
func TestALossIsSharedAmongHolders(t *testing.T) {
	const held = 1_000 * protocol.Unit
	w := audittest.New(t, alice, bob)
	w.Ashgrove.SetBalance(audittest.Deployment.Ashgrove.Token, audittest.Deployment.Ashgrove.Bridge, uint64(held))
	w.Send(protocol.Payouts, alice, alice, held)
	w.Send(protocol.Payouts, bob, bob, held)
	burns := w.Waiting(protocol.Payouts)

	var found error
	if first, second := w.Deliver(protocol.Payouts, burns[0]), w.Deliver(protocol.Payouts, burns[1]); first == nil && second != nil {
		found = fmt.Errorf("the first holder was paid in full, and the second not at all: %w", second)
	}
	knownbug.Expect(t, "B6", "the first holder was paid in full", found)
}
