package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestALostKeyPaysOnNoOtherRouteWhileItsOwnIsDown(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Replicas: 1}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	gateway := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: w.net.APIKey}))
	t.Cleanup(gateway.Close)
	home := must.Get(ethclient.Dial(w.net.Validators(protocol.Ashgrove)[0].URL()))
	t.Cleanup(home.Close)
	replica, database, snapshot := w.net.WithRole(network.Gateway)[0], w.net.Process("gateway-db"), filepath.Join(t.TempDir(), "disk")
	on := func(route string) payments.Request {
		return payments.Request{Route: route, Recipient: common.Address{0x5e}, Amount: dollar, Speed: payments.Instant}
	}

	w.must(database.Snapshot(snapshot))
	paid := must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "lost", on("brindle"))).ID, payments.Succeeded))
	for must.Get(home.NonceAt(w.ctx, paid.Sender, nil)) == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	w.net.Process(w.net.Validators(protocol.Brindle)[0].Name).Freeze()
	restart := w.net.Process(replica.Name).Kill()
	w.must(must.Get(database.Rewind(snapshot))())
	w.must(restart())

	for err := errors.ErrUnsupported; !strings.Contains(err.Error(), "lost data of another route"); {
		soon, cancel := context.WithTimeout(w.ctx, time.Second)
		_, err = gateway.Create(soon, "lost", on("cedar"))
		if cancel(); err == nil || w.ctx.Err() != nil {
			t.Fatalf("cedar has answered %v to a key that brindle has paid", err)
		}
	}
	cedarAlone := []string{"gateway", "recover", "--route", "cedar", "--pay-queued", "--config", w.net.ConfigFile(replica)}
	w.trestle(cedarAlone...).Expect(0, "New keys wait until you have also recovered brindle")
	w.trestle(append(cedarAlone, "--keys-keep-routes")...).Expect(0, "takes payments again")
	must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "new", on("cedar"))).ID, payments.Succeeded))
}
