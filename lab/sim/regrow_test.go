package sim_test

import (
	"testing"

	"trestle.example/trestle/lab/sim"
)

// Four signers record height 228 of Ashgrove, which then goes back to 222 while three of them wait for Brindle.
// Two deposits are final on both branches.
func TestFinalDepositsMoveWhileAShorterBranchRegrows(t *testing.T) {
	t.Parallel()
	if violation := sim.Run(84021869, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}
