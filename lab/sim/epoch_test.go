package sim

import (
	"testing"

	"trestle.example/trestle/internal/knownbug"
)

// One of the three signers that are left learns of a new epoch 10 s late, and only the standby is there to deliver.
func TestAStandbyReleasesInTimeAfterASignerIsLateForAnEpoch(t *testing.T) {
	t.Parallel()
	var found error
	if violation := Run(86022363, nil).Violation; violation != nil {
		found = violation
	}
	knownbug.Expect(t, "signer-71", "stalled at tick 594: ashgrove has stood at 0:", found)
}
