package following

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The frozen signers hold each request until the client gives it up.
func TestFrozenSignersFailNoStatus(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(frozen.Close)
	c := inMemory(w)
	c.Settings.Signers = []string{frozen.URL, frozen.URL, frozen.URL}
	if got, err := c.StatusOf(t.Context(), enginetest.FirstDeposit); err != nil || got.Stage != transfer.Signing || got.Signatures.Have != 0 {
		t.Errorf("it is %+v: %v", got, err)
	}
}

// Lane 0 has been delivered far past the height that the signers share, which is the first with the large deposit.
func TestSignaturesOfAHeightThatAnotherLaneHasPassedCount(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	c := inMemory(w)
	// With two of five down, a status waits for all of the other three, up to feedTimeout.
	down := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(down.Close)
	c.Settings.Signers = append(w.OvertakenFeeds(enginetest.Sender), down.URL, down.URL)
	got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Lane: 2, Number: 1})
	if err != nil || got.Stage != transfer.Ready {
		t.Errorf("it is %+v: %v", got, err)
	}
}

// The feed that completes the quorum is the slowest of three, or of five of which two have nothing.
func TestASlowerFeedThatCompletesTheQuorumCounts(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	feeds := w.OvertakenFeeds(enginetest.Sender)
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(feeds[2])))
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(4 * feedGrace)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	t.Cleanup(empty.Close)
	for _, count := range []int{3, 5} {
		c := inMemory(w)
		c.Settings.Signers = []string{feeds[0], feeds[1], slow.URL, empty.URL, empty.URL}[:count]
		got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Lane: 2, Number: 1})
		if err != nil || got.Stage != transfer.Ready {
			t.Errorf("with %d feeds it has %s signatures: %v", count, got.Signatures, err)
		}
	}
}
