package sim_test

import (
	"testing"

	"trestle.example/trestle/lab/sim"
)

// Two batches are in flight to the Vault when a large transfer must open the block. It replaces only the first.
func TestMakingWayLeavesNoBatchToRevert(t *testing.T) {
	t.Parallel()
	if violation := sim.Run(90006240, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}

// A small batch would pass the Minter's rule on time and 30 s late, but not two seconds late.
func TestASmallBatchSurvivesAShortDelay(t *testing.T) {
	t.Parallel()
	if violation := sim.Run(90006724, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}
