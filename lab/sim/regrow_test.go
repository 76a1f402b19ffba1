package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/lab/sim"
)

// Four signers record height 228 of Ashgrove, which then goes back to 222. They abstain until it has regrown,
// and two deposits that are final on both branches wait with them.
func TestFinalDepositsMoveWhileAShorterBranchRegrows(t *testing.T) {
	t.Parallel()
	var found error
	if violation := sim.Run(84021869, nil).Violation; violation != nil {
		found = violation
	}
	knownbug.Expect(t, "signer-16", "stalled at tick 330: brindle has stood at", found)
}
