package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/lab/sim"
)

// Two batches are in flight to the Vault when a large transfer must open the block. It replaces only the first.
func TestMakingWayLeavesNoBatchToRevert(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "coordinator-95", "MissingEntries(1, 1), and nothing since", violationOf(90006240))
}

// A rival delivers the part of a batch in flight that had the Minter's turn. The next batch still counts on the rest.
func TestNoBatchFollowsOneThatHasLostItsTurn(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "coordinator-108", "MissingEntries(1, 65), and nothing since", violationOf(96007965))
}

// A small batch would pass the Minter's rule on time and 30 s late, but not two seconds late.
func TestASmallBatchSurvivesAShortDelay(t *testing.T) {
	t.Parallel()
	if err := violationOf(90006724); err != nil {
		t.Fatal(err)
	}
}

func violationOf(seed uint64) error {
	if violation := sim.Run(seed, nil).Violation; violation != nil {
		return violation
	}
	return nil
}
