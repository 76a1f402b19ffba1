package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestAGatewayPaysOnOneRouteWhileTheFirstIsDownAndAKeyPaysOnOneRouteOnly(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	gateway := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: w.net.APIKey}))
	t.Cleanup(gateway.Close)
	replica := w.net.WithRole(network.Gateway)[0]
	on := func(route string) payments.Request {
		return payments.Request{Route: route, Recipient: common.Address{0x5e}, Amount: dollar}
	}
	pay := func(key, route string) payments.Payment {
		t.Helper()
		return must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, key, on(route))).ID, payments.Succeeded))
	}
	expectConflict := func(key, route string) {
		t.Helper()
		if _, err := gateway.Create(w.ctx, key, on(route)); !errors.Is(err, payments.IdempotencyConflict) {
			t.Errorf("%s got %v on %s", key, err, route)
		}
	}

	first := pay("first", "")
	thaw := w.net.Process(w.net.Validators(protocol.Brindle)[0].Name).Freeze()
	w.must(w.net.Process(replica.Name).Restart())
	second := pay("second", "cedar")
	if got := fmt.Sprint(first.Route, " ", second.Route, " ", second.Transfer); !strings.HasPrefix(got, "brindle cedar cedar/deposits/") || first.Sender == second.Sender {
		t.Errorf("they were paid as %s, by %s and %s", got, first.Sender, second.Sender)
	}
	expectConflict("first", "cedar")
	w.trestle("gateway", "recover", "--route", "cedar", "--pay-queued", "--config", w.net.ConfigFile(replica)).Expect(0, "takes payments again")
	w.trestle("gateway", "doubts", "--route", "elm", "--config", w.net.ConfigFile(replica)).Expect(1, "the routes are brindle, cedar")
	w.must(thaw())

	w.must(must.Get(w.net.Process(replica.Name).Wipe())())
	w.trestle("gateway", "recover", "--pay-queued", "--config", w.net.ConfigFile(replica)).Expect(0, "[brindle] Ashgrove: found", "[cedar] Ashgrove: found")
	expectConflict("first", "cedar")
	expectConflict("second", "brindle")
	if again := pay("second", "cedar"); again.Transfer != second.Transfer {
		t.Errorf("it was %v, and is now %v", second.Transfer, again.Transfer)
	}
}
