//go:build anvil

package anvil

import (
	"cmp"
	"fmt"
	"math/big"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// twoRoutes is a world with a second destination.
type twoRoutes struct {
	*world
	cedar *ledger
}

// USDC is locked on geth under Amsterdam, and minted on two anvils. Every file comes from `trestle init`.
func TestTwoRoutesCarryAnOnwardTransferOfUSDC(t *testing.T) {
	t.Parallel()
	w := twoRoutes{world: newWorld(t, func(l *ledger) {
		if l.name == "ashgrove" {
			l.startGeth(amsterdam)
		} else {
			startAnvil(l)
		}
	})}
	w.cedar, w.contracts = w.startLedger("cedar", 31_339, startAnvil), must.Get(thirdparty.Load(networktest.Root(t)))
	w.perform([]act{
		{"keys", func() { w.makeKeys(nil) }},
		{"USDC", w.issueUSDC},
		{"deploy", w.deployBoth},
		{"files and further keys", w.configure},
		{"start", func() { w.launch(append(signers[:3:3], "monitor")...); w.launch("coordinator", "api") }},
		{"an onward transfer", w.sendOnward},
		{"a fault on one route", w.robCedar},
	})
}

func (w twoRoutes) fund(account common.Address) {
	w.brindle.fund(account)
	w.cedar.fund(account)
	w.ashgrove.await(w.ashgrove.send(map[string]any{"to": account, "value": (*hexutil.Big)(new(big.Int).Mul(big.NewInt(1_000), big.NewInt(params.Ether)))}))
}

func (w twoRoutes) newKey(p *party, flags ...string) common.Address {
	account := common.HexToAddress(strings.TrimSpace(p.expect(0, "0x", append([]string{"keys", "new"}, flags...)...)))
	w.fund(account)
	return account
}

// deployBoth deploys one bridge, and then adds a route to it.
func (w twoRoutes) deployBoth() {
	deployer := w.parties["deployer"]
	for _, name := range []string{"deployer", "admin", "monitor", "coordinator", "alice"} {
		w.fund(w.parties[name].account)
	}
	deploy := func(l *ledger, flags ...string) {
		w.must(os.Remove(deployer.path("config.toml")))
		deployer.initializeWith("plan", "--ashgrove", w.ashgrove.url(""), "--brindle", l.url(""))
		deployer.write("config.toml", strings.Replace(w.read(deployer.path("config.toml")), `"72h"`, `"5s"`, 1))
		deployer.expect(0, "", append([]string{"deploy", "--send"}, flags...)...)
	}
	deploy(w.brindle)
	w.must(os.Remove(deployer.path("key.json"))) // Each bridge needs a deployer that has sent nothing.
	w.newKey(deployer)
	deploy(w.cedar, "--network", "deployment.toml", "--route", "cedar")
	network := must.Get(configfile.LoadNetwork(deployer.path("network.toml")))
	w.ashgrove.End, w.brindle.End, w.cedar.End = network[0].Ashgrove, network[0].Brindle, network[1].Brindle
}

func (w twoRoutes) configure() {
	flags := []string{"--deployment", w.parties["deployer"].path("network.toml")}
	for _, l := range []*ledger{w.ashgrove, w.brindle, w.cedar} {
		flags = append(flags, "--node", l.name+"="+l.url("")+ethrpc.OneNode)
	}
	for _, name := range append(signers[:3:3], "coordinator", "monitor", "api", "alice", "admin") {
		p := w.parties[name]
		w.must(os.MkdirAll(p.path(""), 0o700))
		w.must(os.RemoveAll(p.path("config.toml")))
		p.initializeWith(cmp.Or(p.command, "client"), flags...)
	}
	coordinator, monitor, admin := w.parties["coordinator"], w.parties["monitor"], w.parties["admin"]
	w.newKey(coordinator, "--route", "cedar")
	w.newKey(coordinator, "--onward")
	pauser := w.newKey(monitor, "--route", "cedar").Hex()
	monitor.expect(1, "add-monitor "+pauser+" --route cedar", "doctor", "monitor")
	admin.expect(0, "done in block", "admin", "add-monitor", pauser, "--route", "cedar", "--send")
	admin.expect(0, "done in block", "admin", "connect", "--route", "cedar", "--send", "--wait")
	monitor.expect(0, "its Forwarder reaches every other route", "doctor", "monitor")
}

func (w twoRoutes) sendOnward() {
	alice := w.parties["alice"]
	alice.expect(0, "minted", "deposit", "100", "--wait")
	alice.expect(0, "arrived", "burn", "30", "--to", "cedar:"+bob.Hex(), "--wait")
	alice.expect(0, "minted", "deposit", "12", "--route", "cedar", "--wait")
	alice.expect(0, "released", "burn", "5", "--route", "cedar", "--to", bob.Hex(), "--wait")
	w.cedar.awaitBalance(bob, 30)
	w.ashgrove.awaitBalance(bob, 5)
	w.ashgrove.awaitBalance(w.ashgrove.Custodian, 70)
	w.awaitPage("/v1/transfers/payouts/0/1", `"arrived"`)
	report := strings.Join(strings.Fields(alice.expect(0, "Sound", "audit", "--full")), " ")
	if want := "brindle sound 70 0 70 0 0 0 cedar sound 37 0 37 0 0 0 total 2 of 2 routes 107 0 107 0 0 0"; !strings.Contains(report, want) {
		w.t.Errorf("the audit lacks %q:\n%s", want, report)
	}
}

// robCedar mints there as only a broken ledger could.
func (w twoRoutes) robCedar() {
	l, alice := w.cedar, w.parties["alice"]
	l.do("anvil_impersonateAccount", l.Bridge)
	l.fund(l.Bridge)
	mint := bridge.Mint.PackMintMany(protocol.AppendPayment(nil, robber, 1_000*protocol.Unit), common.Big0)
	l.do("eth_sendTransaction", map[string]any{"from": l.Bridge, "to": l.Custodian, "input": hexutil.Bytes(mint)})
	for _, side := range protocol.Sides {
		w.awaitMetric("monitor", fmt.Sprintf(`trestle_monitor_paused{ledger=%q,route="cedar"} 1`, side))
	}
	alice.expect(0, "released", "burn", "7", "--to", bob.Hex(), "--wait")
	alice.expect(1, "not every route is sound: cedar is unsound", "audit")
}

// lendTheDeployersKey has a coordinator of one route carry onward transfers on, so that it exports all of its metrics.
func (w *world) lendTheDeployersKey() {
	p := w.parties["coordinator"]
	p.write("config.toml", w.read(p.path("config.toml"))+"[onward.key]\nkeystore = '../deployer/key.json'\npassword_file = '../deployer/password'\n")
}
