package sim_test

import (
	"testing"

	"trestle.example/trestle/lab/sim"
)

func TestABacklogOfMintsInSmallBatchesClearsInTime(t *testing.T) {
	t.Parallel()
	if violation := sim.Run(84018750, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}
