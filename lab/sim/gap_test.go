package sim_test

import (
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/lab/sim"
)

// The request with nonce 134 fails to reach the node, and the rest of its group goes regardless.
func TestNoBatchIsSentBehindAGapInTheNonces(t *testing.T) {
	t.Parallel()
	var found error
	if violation := sim.Run(86015813, nil).Violation; violation != nil {
		found = violation
	}
	knownbug.Expect(t, "coordinator-70", "nonce 135 was sent to ashgrove, and nonce 134 never was", found)
}
