package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/transfer"
)

// A count of the signatures gives up after two seconds, so it never finds the transfer ready.
func TestRelayDeliversWhileTheCountOfSignaturesTimesOut(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 9*dollar, "r"))
	config := w.clientFile().Config
	for i, feed := range config.Signers {
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(feed)))
		slow := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
			select {
			case <-time.After(2200 * time.Millisecond):
				proxy.ServeHTTP(reply, request)
			case <-request.Context().Done():
			}
		}))
		t.Cleanup(slow.Close)
		config.Signers[i] = slow.URL
	}
	w.Client = w.connect(config)
	w.relay(tx, transfer.Minted)
}
