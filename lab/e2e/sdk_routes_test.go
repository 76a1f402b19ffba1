package e2e

import (
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/wallet"
	"trestle.example/trestle/protocol"
)

// withCedarAndAFiller has confirmations that leave a filler time to pay.
func withCedarAndAFiller() network.Options {
	s := networktest.Quick()
	s.Ashgrove.Confirmations, s.Fillers = []uint64{8, 8, 8}, scenario.Fillers{Count: 1, Inventory: 10_000}
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
	return network.Options{Scenario: s, Shape: withPatientAPI(), Wallets: 6}
}

func TestTheSDKSendsFastAndOnwardAndPaysATextOnOneRoute(t *testing.T) {
	const scenes = "sdk/test/routes.ts"
	w := start(t, withCedarAndAFiller())
	fast, row := client.Deposit(w.alice.Address(), 30*dollar, "fast from Go"), client.Deposit(w.alice.Address(), 31*dollar, "row from Go")
	fast.Fast, row.IsRow = true, true
	w.playScene(t, scenes, "side by side", "FAST="+w.send(w.alice, fast).Hex(), "ROW="+w.send(w.alice, row).Hex(), "API_KEY="+w.net.APIKey)
	w.playScene(t, scenes, "dropped fill")

	cedar := w.net.On(1)
	w.must(cedar.Command(w.ctx, network.AdminKey, protocol.Ashgrove, cedar.Deployment().Ashgrove.Bridge, vault.PackCloseDeposits()))
	w.playScene(t, scenes, "retired route")
}

func TestTheWebAppSendsFastAndBetweenAnyTwoLedgers(t *testing.T) {
	chromium := findChromium(t)
	w := start(t, withCedarAndAFiller())
	app, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(1), 0)
	w.must(err)
	w.playScene(t, "web/test/routes.ts", "fast and onward", "APP="+app, "CHROMIUM="+chromium)
}

func TestTheWebAppKeepsAPaymentBetweenItsLedgers(t *testing.T) {
	chromium := findChromium(t)
	w := start(t, withCedarAndAFiller())
	for _, scene := range []string{"the other direction", "another last ledger", "back to an earlier form", "an equal payment on another route"} {
		app, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(1), 0)
		w.must(err)
		w.playScenes("web/test/ledgers.ts", []string{scene}, "APP="+app, "CHROMIUM="+chromium)
	}
}
