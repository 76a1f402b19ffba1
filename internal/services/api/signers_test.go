package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestOnlyDistinctSignersOnOneCheckpointCount(t *testing.T) {
	var pages [5]*protocol.Page
	r := startReplica(t, func(c *Config) {
		for i := range pages {
			feed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if pages[i] == nil {
					w.WriteHeader(http.StatusBadGateway)
				}
				_ = json.NewEncoder(w).Encode(pages[i])
			}))
			t.Cleanup(feed.Close)
			c.Signers = append(c.Signers, feed.URL)
		}
	})
	path, route := "/v1/transactions/"+r.deposit(alice, bob, 5), audittest.Deployment.Leg(protocol.Deposits)
	r.Ashgrove.Pass(1)
	r.index()
	honest := route.Origin()
	honest[0] = honest[0].Extend(r.Waiting(protocol.Deposits)[0])
	other, invented := honest, honest
	other[0].Hash[0]++
	invented[0].Count += 1000

	// The world's signers have the keys 0 to 2.
	for _, step := range []struct {
		feed, key  byte
		checkpoint protocol.Checkpoint
		signatures uint64
	}{
		{0, 0, honest, 1}, {1, 0, honest, 1}, {3, 9, honest, 1}, {2, 1, other, 1},
		{4, 2, invented, 1}, {4, 2, honest, 2}, {2, 1, honest, 3},
	} {
		raw, err := evmtest.Key(step.key).Sign(route.Digest(0, step.checkpoint))
		r.Must(err)
		signed := protocol.SignedCheckpoint{Lanes: step.checkpoint, Signature: protocol.NewSignature(raw)}
		pages[step.feed] = &protocol.Page{State: protocol.Signing, Height: 1, Checkpoints: []protocol.SignedCheckpoint{signed}}
		r.pollFeed(t.Context(), protocol.Deposits, int(step.feed))
		if got := fetch[TransferPage](r, path).Transfers[0].Signatures; got.Have != step.signatures {
			t.Fatalf("after %+v it has %s", step, got)
		}
	}
	if got := fetch[TransferPage](r, path).Transfers[0]; got.Stage != transfer.Ready {
		t.Errorf("it is %+v", got)
	}

	pages[1] = nil
	r.pollFeed(t.Context(), protocol.Deposits, 1)
	for i := range r.config.Signers {
		r.pollFeed(t.Context(), protocol.Payouts, i)
	}
	all := fetch[Signers](r, "/v1/signers").Signers
	if good, stranger := all[0].Deposits, all[3].Deposits; good.State != "signing" || good.Unsigned != 0 || good.LagBlocks != r.Ashgrove.Tip().Number-1 ||
		stranger.State != invalid || stranger.Unsigned != 1 || all[1].Deposits.State != unreachable {
		t.Errorf("the signers are %+v", all)
	}
}

// Lane 0 has been delivered far past the height that the signers share, which is the first with the large deposit.
func TestSignaturesOfAHeightThatAnotherLaneHasPassedCount(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Signers = make([]string, 3) })
	copy(r.config.Signers, r.OvertakenFeeds(alice))
	r.index()
	for i := range r.config.Signers {
		r.pollFeed(t.Context(), protocol.Deposits, i)
	}
	if got := fetch[struct{ Transfer transfer.Transfer }](r, "/v1/transfers/deposits/2/1").Transfer; got.Stage != transfer.Ready {
		t.Errorf("it is %+v", got)
	}
}
