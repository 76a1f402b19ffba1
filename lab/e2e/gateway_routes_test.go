package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/lab/ledger/control"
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
	onward := payments.Request{Onward: "Cedar", Recipient: common.Address{0x5f}, Amount: 2 * dollar}
	stock := payments.Request{Recipient: first.Sender, Amount: 4 * dollar}
	must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "stock", stock)).ID))
	refused := must.Get(gateway.Create(w.ctx, "refused", payments.Request{Onward: "cedar", Recipient: scenario.Refused(protocol.Brindle)[0], Amount: dollar}))
	arrived := must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "onward", onward)).ID))
	if got := fmt.Sprint(arrived.Status, " ", arrived.Onward, " ", arrived.Transfer, " ", arrived.SecondLeg.Transfer); !strings.HasPrefix(got, "succeeded cedar payouts/0/") || arrived.SecondLeg.Transfer.Route != "cedar" {
		t.Errorf("the onward payment is %s: %+v", got, arrived)
	}
	if back := must.Get(gateway.Wait(w.ctx, refused.ID)); back.Status != payments.Refunded || back.Reason.Code != "recipient_refused" || back.RefundTo != first.Sender {
		t.Errorf("the onward payment to a refused recipient is %+v", back)
	}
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
	if _, err := gateway.Create(w.ctx, "onward", payments.Request{Direction: protocol.Payouts, Recipient: onward.Recipient, Amount: onward.Amount}); !errors.Is(err, payments.IdempotencyConflict) {
		t.Errorf("the onward payment's key got %v for a payout on the home ledger", err)
	}
	if again := must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "onward", onward)).ID)); again.SecondLeg != arrived.SecondLeg || again.Destination != arrived.Destination {
		t.Errorf("the onward payment was %+v, and is now %+v", arrived, again)
	}
	if again := pay("second", "cedar"); again.Transfer != second.Transfer {
		t.Errorf("it was %v, and is now %v", second.Transfer, again.Transfer)
	}

	// A reorg of the last ledger alone, which is deeper than any lane waits, moves one onward payment's mint and spares the other's.
	erased := must.Get(gateway.Wait(w.ctx, must.Get(gateway.Create(w.ctx, "erased", payments.Request{Onward: "cedar", Recipient: onward.Recipient, Amount: dollar})).ID))
	cedar := w.net.On(1).Ledger(protocol.Brindle)
	height := must.Get(cedar.Halt(w.ctx, true)).Head.Number
	must.Get(cedar.Reorg(w.ctx, control.Reorg{Depth: int(height-erased.Destination.Block) + 1, DropShare: 1}))
	must.Get(cedar.Halt(w.ctx, false))
	networktest.Eventually(t, func() error {
		if now := must.Get(gateway.Get(w.ctx, erased.ID)); now.Reason.Code != "in_doubt" {
			return fmt.Errorf("the erased payment is %+v", now.Progress)
		}
		return nil
	})
	if spared := must.Get(gateway.Get(w.ctx, arrived.ID)); spared.Reason.Code != "" {
		t.Errorf("the earlier onward payment has the reason %v", spared.Reason)
	}
}

func TestAGatewayPaysALedgerReferenceOnOneRouteOnly(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	company := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: w.net.APIKey}))
	t.Cleanup(company.Close)
	recipient := common.Address{0x5e}
	create := func(route, text string) (payments.Payment, error) {
		return company.Create(w.ctx, text+"-on-"+route, payments.Request{Route: route, Recipient: recipient, Amount: dollar, LedgerReference: text})
	}

	// Release 0.4.0 has paid a plain text with cedar's treasury, and only the ledger knows of it, as of a payment that has been pruned.
	replica := w.net.WithRole(network.Gateway)[0]
	_, routes, err := must.Get(gateway.LoadConfig(w.net.ConfigFile(replica))).Open("cedar", nil)
	w.must(err)
	defer routes[0].Bridge.Close()
	thaw := w.net.Process(replica.Name).Freeze() // The two would otherwise compete for a nonce.
	must.Get(routes[0].Bridge.Skipping(sending.SkipRoute).Send(w.ctx, routes[0].Key, sending.Deposit(recipient, dollar, "old")))
	w.must(thaw())
	if again := must.Get(company.Wait(w.ctx, must.Get(create("brindle", "old")).ID)); again.Status != payments.Failed || !strings.Contains(again.Reason.Message, "on the route cedar") {
		t.Errorf("the text that the other treasury has paid is %+v", again.Progress)
	}

	for text, routes := range map[string][2]string{"new": {"brindle", "cedar"}, "cedar:new": {"cedar", "brindle"}} {
		if _, err := create(routes[1], text); !errors.Is(err, payments.InvalidRequest) || !strings.Contains(err.Error(), "belongs to the route "+routes[0]) {
			t.Errorf("%q gets %v on %s", text, err, routes[1])
		}
		if paid := must.Get(company.Wait(w.ctx, must.Get(create(routes[0], text)).ID)); paid.Status != payments.Succeeded {
			t.Errorf("%q is %+v on %s", text, paid.Progress, routes[0])
		}
	}
}
