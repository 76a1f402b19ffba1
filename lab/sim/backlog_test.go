package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/lab/sim"
)

func TestABacklogOfMintsInSmallBatchesClearsInTime(t *testing.T) {
	t.Parallel()
	var found error
	if violation := sim.Run(84018750, nil).Violation; violation != nil {
		found = violation
	}
	knownbug.Expect(t, "coordinator-43", "late at tick 95: brindle has reached only 392:", found)
}
