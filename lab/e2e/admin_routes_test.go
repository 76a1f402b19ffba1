package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// planRoute writes the plan of a route to a lab ledger, with the first route's signers, admin and guardian.
func (w *world) planRoute(to *network.Plan, deployer string) string {
	accounts, signers := w.net.Accounts, fmt.Sprintf("%q", []common.Address{{1}, {2}, {3}, {4}})
	plan := fmt.Sprintf("signers = %s\nmonitors = [%q]\ndollar = %q\ntoken_name = 'Dollar'\ntoken_symbol = 'D'\ntimelock = '1s'\nrehearsal = true\n",
		strings.ReplaceAll(signers, " ", ", "), common.Address{5}, deployed.Ashgrove.Token)
	plan += fmt.Sprintf("dollar_holder = %q\n[key]\nkeystore = %q\npassword_file = %q\n", accounts[deployer], w.net.Keystore(deployer), w.net.PasswordFile())
	for _, side := range protocol.Sides {
		plan += fmt.Sprintf("[%s]\nurls = [%q]\nchain_id = %d\nadmin = %q\nguardian = %q\nfee_recipient = %[4]q\n",
			side, to.Validators(side)[0].URL(), to.Deployment().End(side).ChainID, accounts[network.AdminKey], accounts[network.GuardianKey])
		plan += "deepest_reorg = 1\nconfirmations = [2, 2, 2]\nfees_gwei = [0, 0, 0]\ndaily_cap = '9000000'\nburst_cap = '900000'\nburst_refill = '1s'\n"
	}
	path := filepath.Join(w.t.TempDir(), "plan.toml")
	w.must(os.WriteFile(path, []byte(plan), 0o600))
	return path
}

// It follows "Adding a route" and "Retiring a route" in docs/routes.md.
func TestARouteIsAddedConnectedRetiredAndPausedWithTheOthers(t *testing.T) {
	s := networktest.Quick()
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	w := start(t, network.Options{Scenario: s, Shape: ledgersOnly.Shape})
	dir, cedar := t.TempDir(), w.net.On(1)
	lone, networkFile, config := filepath.Join(dir, "deployment.toml"), filepath.Join(dir, "network.toml"), filepath.Join(dir, "admin.toml")
	w.must(os.WriteFile(lone, must.Get(os.ReadFile(w.net.DeploymentFile())), 0o600))

	plan := w.planRoute(cedar, network.WalletKey(1))
	w.trestle("deploy", "--send", "--config", plan, "--network", lone, "--route", "brindle").Expect(1, `two ledgers are named "brindle"`)
	w.trestle("deploy", "--send", "--config", w.planRoute(w.net.Plan, network.WalletKey(1)), "--network", lone, "--route", "elm").Expect(1, "both go to chain")
	for _, file := range []string{lone, lone, networkFile} {
		w.trestle("deploy", "--send", "--config", plan, "--network", file, "--route", "elm").Expect(0, "lists the route elm")
	}
	routes := must.Get(configfile.LoadNetwork(networkFile))
	if len(routes) != 2 || routes[0].Identity() != deployed.Identity() {
		t.Fatalf("the network is %+v", routes)
	}

	nodes := fmt.Sprintf("deployment = 'network.toml'\nsigners = ['http://signer.invalid']\nashgrove.urls = [%q]\nbrindle.urls = [%q]\n", w.url(protocol.Ashgrove), w.url(protocol.Brindle))
	admin := func(key string, args ...string) *networktest.Running {
		return w.trestle(append([]string{"admin", "--config", config, "--keystore", w.net.Keystore(key), "--password-file", w.net.PasswordFile()}, args...)...)
	}
	w.must(os.WriteFile(config, []byte(nodes), 0o600))
	// The first route's Forwarder knows that ledger by the lab's own route to it.
	admin(network.AdminKey, "status").Expect(1, "to elm: WARNING", "to brindle: not connected", "the Minter on elm was left out")
	w.must(os.WriteFile(config, fmt.Appendf(nil, "%sroute.elm.urls = [%q]\n", nodes, cedar.Validators(protocol.Brindle)[0].URL()), 0o600))
	admin(network.AdminKey, "connect", "--route", "oak").Expect(64, "the routes are brindle, elm")
	admin(network.AdminKey, "connect", "--route", "elm", "--send", "--wait").Expect(0, "ashgrove/brindle: done", "ashgrove/elm: done")
	admin(network.AdminKey, "close-deposits", "--route", "elm", "--send").Expect(0, "take no more deposits")
	admin(network.AdminKey, "status").Expect(0, "to elm: connected", "to brindle: connected", "ashgrove/elm: running, and closed to deposits", "ashgrove/brindle: running,")
	admin(network.AdminKey, "reopen-deposits", "--route", "elm", "--send", "--wait").Expect(0, "timelocked as", "done in block")
	admin(network.AdminKey, "disconnect", "--route", "elm", "--by", "elm", "--send", "--wait").Expect(0, "stop carrying onward transfers to brindle")
	admin(network.AdminKey, "status", "--only", "ashgrove").Expect(0, "to elm: connected", "to brindle: not connected", "ashgrove/elm: running, epoch")

	old, fresh := w.net.Accounts["signer-1"].Hex(), common.Address{0x51}.Hex()
	admin(network.AdminKey, "rotate", "--remove", old, "--add", fresh).Expect(0, "\nbrindle: remove signers", "The route elm has none of those signers")
	admin(network.AdminKey, "rotate", "--add", old, "--threshold", "4", "--route", "elm", "--send", "--wait").Expect(0, "\nelm: done")
	admin(network.AdminKey, "rotate", "--remove", old, "--add", fresh, "--send").
		Expect(0, "ashgrove/brindle: done", "\nbrindle: done", "ashgrove/elm: done", "\nelm: done")

	thaw := w.net.Process(w.net.Validators(protocol.Brindle)[0].Name).Freeze()
	defer func() { w.must(thaw()) }()
	admin(network.GuardianKey, "pause", "--send", "--wait=false").Expect(1, "ashgrove/brindle: done", "ashgrove/elm: done", "\nelm: done")
	admin(network.AdminKey, "status", "--route", "elm").Expect(0, "ashgrove/elm: paused", "\nelm: paused")
	if !w.status(deployed.Ashgrove).Paused {
		t.Error("the Vault of the dead ledger's route is not paused")
	}
}
