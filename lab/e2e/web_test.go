package e2e

import (
	"testing"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/wallet"
	"trestle.example/trestle/protocol"
)

func TestTheWebAppWithWalletsASponsorAndAnExplorer(t *testing.T) {
	chromium := findChromium(t)
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI(), Wallets: 4})
	app, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(1), 0)
	w.must(err)
	env := []string{"APP=" + app, "CHROMIUM=" + chromium, "CONTRACT_WALLET=" + w.deployContractWallet().Hex()}

	const walletScenes = "web/test/wallets.ts"
	w.playScenes(walletScenes, []string{
		"refused prompts", "change of account", "change of chain", "smart account", "keypad with only a comma",
		"balance, Max and swap", "adding the token", "prompts that are never answered",
	}, env...)
	w.playScenes("web/test/sponsored.ts", []string{"there and back with no coin", "lost answer", "earlier order", "fall-back to gas"}, env...)
	w.playScenes("web/test/explorer.ts", []string{
		"batch and filters", "batch in a wind-down", "local days", "mistyped address", "late transfer", "backing and debts",
		"mistyped hash", "one of a batch", "long sums", "refund that is owed",
	}, env...)

	w.must(w.net.Transact(t.Context(), network.IssuerKey, protocol.Ashgrove, deployed.Ashgrove.Token, bindings.NewDollarToken().PackPause()))
	w.playScenes(walletScenes, []string{"issuer's pause"}, env...)
}
