package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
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

	w.addToGateway("[fees.payouts]\nfixed = \"0.50\"\nshare_bps = 100\n")
	w.playScenes("web/test/sponsored.ts", []string{"redeeming for a fee"}, env...)

	w.must(w.net.Transact(t.Context(), network.IssuerKey, protocol.Ashgrove, deployed.Ashgrove.Token, bindings.NewDollarToken().PackPause()))
	w.playScenes(walletScenes, []string{"issuer's pause"}, env...)
}

func TestTheWebAppStaysTrueThroughMishaps(t *testing.T) {
	chromium := findChromium(t)
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI(), Wallets: 4})
	var pauses uint64
	admin := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		call := vault.PackResume(pauses, 0)
		if request.URL.Path == "/pause" {
			call, pauses = vault.PackPause(), pauses+1
		}
		if err := w.net.Command(w.ctx, network.AdminKey, protocol.Ashgrove, deployed.Ashgrove.Bridge, call); err != nil {
			http.Error(reply, err.Error(), http.StatusInternalServerError)
		}
	}))
	defer admin.Close()
	w.playScenes("web/test/mishaps.ts", []string{
		"reload after a swap or a link", "one payment in two tabs", "confirmed after the wait was stopped", "no coin for gas",
		"payment that ends on another page", "searches as people make them", "invisible characters", "tap on a row",
		"instant payment", "retry of an old payment", "pause during the prompt", "refusal that a resume lifts",
	}, "CHROMIUM="+chromium, "ADMIN="+admin.URL, "API_KEY="+w.net.APIKey)
}

// addToGateway restarts the one replica with more tables in its file.
func (w *world) addToGateway(tables string) {
	replicas := w.net.WithRole(network.Gateway)
	file := w.net.ConfigFile(replicas[0])
	w.must(os.WriteFile(file, fmt.Appendf(nil, "%s\n%s", must.Get(os.ReadFile(file)), tables), 0o600))
	w.must(w.net.Process(replicas[0].Name).Restart())
	networktest.Eventually(w.t, func() error { return w.net.Ready(w.t.Context(), replicas[0]) }) // The scenes before may have used up w.ctx.
}
