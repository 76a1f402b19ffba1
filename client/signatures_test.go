package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The frozen signers hold each request until the client gives it up.
func TestFrozenSignersFailNoStatus(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(frozen.Close)
	c := inMemory(w)
	c.config.Signers = []string{frozen.URL, frozen.URL, frozen.URL}
	if got, err := c.StatusOf(t.Context(), firstDeposit); err != nil || got.Stage != transfer.Signing || got.Signatures.Have != 0 {
		t.Errorf("it is %+v: %v", got, err)
	}
}

// Lane 0 has been delivered far past the height that the signers share, which is the first with the large deposit.
func TestSignaturesOfAHeightThatAnotherLaneHasPassedCount(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	c := inMemory(w)
	// With two of five down, a status waits for all of the other three, up to feedTimeout.
	down := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(down.Close)
	c.config.Signers = append(w.OvertakenFeeds(sender), down.URL, down.URL)
	got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Lane: 2, Number: 1})
	if err != nil || got.Stage != transfer.Ready {
		t.Errorf("it is %+v: %v", got, err)
	}
}
