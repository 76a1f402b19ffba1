package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/lab/sim"
)

func TestBatchesThatMeetAfterAStallHaveAKnownCause(t *testing.T) {
	t.Parallel()
	var found error
	if violation := sim.Run(203007, nil).Violation; violation != nil {
		found = violation
	}
	knownbug.Expect(t, "coordinator-110", "AlreadyDeliveredInThisBlock", found)
}
