package e2e

import (
	"testing"

	"trestle.example/trestle/lab/wallet"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestSDKActions(t *testing.T) {
	s := networktest.Quick()
	s.Caps.DailyMint = 312_500
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI(), Wallets: 6})
	w.send(w.alice, client.Deposit(common.Address{1}, 100_000*dollar, "leaves no room for the largest transfer"))
	// A reference that looks like hex is still text, in both languages.
	paid := w.send(w.alice, client.Deposit(w.alice.Address(), 7_250_000, "0x1234"))
	refused := common.Address{0xba, 0xd0}
	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(refused, true))
	w.runTypeScript("sdk/test/actions.test.ts", "PAID_BY_GO="+paid.Hex(), "REFUSED="+refused.Hex())
}

func TestTheSDKPaysThroughAGateway(t *testing.T) {
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite, Accounts: 1}
	w := start(t, network.Options{Scenario: s})
	w.runTypeScript("sdk/test/gateway.test.ts", "API_KEY="+w.net.APIKey, "OWNER_KEY="+w.net.OwnerKey())
}

func TestInABrowser(t *testing.T) {
	chromium := findChromium(t)
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{2, 15, 15} // so that the one large deposit can be seen confirming
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI(), Labels: [2]protocol.Labels{
		{Name: "Ethereum", TokenSymbol: "USDC", Explorer: "https://one.example"},
		{Name: "Base", TokenSymbol: "tUSD", Explorer: "https://two.example/"},
	}})
	app, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(1), 0)
	w.must(err)
	w.runTypeScript("web/test/app.test.ts", "APP="+app, "CHROMIUM="+chromium, "ADMIN_KEY="+w.hexKey(network.AdminKey))
}
