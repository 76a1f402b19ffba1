package api

import (
	"net/http"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// Bug outside-17. The index is current, and the first request to each feed has yet to end.
func TestAReplicaThatHasAskedNoSignerReportsNoLostQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		signing, failed int
		reason          string
	}{
		"none has answered":              {0, 0, "stale"},
		"a bare quorum has answered":     {3, 1, "stale"},
		"the last one is not needed":     {4, 0, ""},
		"two have failed":                {3, 2, "signers"},
		"all have failed, so it is true": {0, 5, "quorum"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSignedReplica(t)
			for side, heard := range r.tallies {
				tally := newSignatureTally(heard.route, 5)
				for i, feed := range heard.feeds[:c.signing+c.failed] {
					page := protocol.Page{Signer: feed.address, State: protocol.Signing, Height: feed.height}
					tally.add(i, "", bridge.DirectionStatus{}, page, i < c.signing, r.now())
				}
				r.tallies[side] = tally
			}
			if got := fetch[Status](r, "/v1/status"); got.Reason != c.reason || got.Behind {
				t.Errorf("it says %+v, and behind is %t", got.Health, got.Behind)
			}
		})
	}
}

// Bug api-86.
func TestASignerThatHasNotBeenTriedIsNotCalledUnreachable(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Signers = []string{"http://127.0.0.1:9"} })
	r.index()
	for _, direction := range protocol.Directions {
		r.refuses("/v1/signers", http.StatusServiceUnavailable, "has yet to hear from the signers")
		r.pollFeed(t.Context(), direction, 0)
	}
	if got := fetch[Signers](r, "/v1/signers").Signers[0]; got.Deposits.State != unreachable || got.Payouts.State != unreachable {
		t.Errorf("once it has failed, it is %+v", got)
	}
}
