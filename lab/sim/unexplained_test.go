package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/lab/sim"
)

func TestEveryRevertedBatchHasAKnownCause(t *testing.T) {
	t.Parallel()
	for seed, symptom := range map[uint64]string{3526: "ShortDeliveryTooSoon", 6530: "BridgePaused"} {
		var found error
		if violation := sim.Run(seed, nil).Violation; violation != nil {
			found = violation
		}
		knownbug.Expect(t, "coordinator-109", symptom, found)
	}
}
