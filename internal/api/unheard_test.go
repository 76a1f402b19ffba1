package api

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/knownbug"
)

// Bug outside-17. The index is current, and the first request to each feed has yet to be made.
func TestAReplicaThatHasAskedNoSignerReportsNoLostQuorum(t *testing.T) {
	r := newSignedReplica(t)
	for side, tally := range r.tallies {
		r.tallies[side] = newSignatureTally(tally.route, len(tally.feeds))
	}
	var found error
	if got := fetch[Status](r, "/v1/status").Health; got.Reason == "quorum" {
		found = fmt.Errorf("it says: %s", got.Explanation)
	}
	knownbug.Expect(t, "outside-17", "Only 0 signers", found)
}
