package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/relay"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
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

// The second burn's recipient is refused on Cedar, so the payer must also bring its refund home.
func TestRelayCarriesOnwardTransfersToTheirEndsWithoutACoordinator(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})
	w.relay(w.send(w.alice, client.Deposit(w.alice.Address(), 20*dollar, "funds")), transfer.Minted)

	var payments []protocol.Payment
	for _, to := range []common.Address{w.bob.Address(), scenario.Refused(protocol.Brindle)[0]} {
		payments = append(payments, protocol.Payment{Recipient: to, Amount: 10 * dollar})
	}
	burn := evmtest.BurnOnward(w.alice.Address(), deployed.Brindle.Bridge, w.net.On(1).Deployment().Brindle.ChainID, common.Address{}, payments...)
	tx := must.Get(w.net.SendCall(w.ctx, network.WalletKey(1), protocol.Brindle, burn.To, burn.Data))
	transfers, err := relay.Deliver(w.ctx, w.Client, w.carol, tx, client.WaitOptions{})
	if err != nil || len(transfers) != 2 || transfers[0].Stage != transfer.Arrived || transfers[1].Stage != transfer.Refunded {
		t.Fatalf("the transfers are %+v: %v", transfers, err)
	}
}
