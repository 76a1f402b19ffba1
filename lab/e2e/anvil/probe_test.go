//go:build anvil

package anvil

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// compileTether returns the creation code of testdata/Tether.sol, for the oldest fork that a test runs.
func (w *world) compileTether() []byte {
	solc := exec.CommandContext(w.t.Context(), filepath.Join(networktest.Root(w.t), "scripts", "solc"))
	solc.Stdin = strings.NewReader(fmt.Sprintf(`{"language": "Solidity", "sources": {"T": {"content": %q}}, "settings":
		{"evmVersion": "berlin", "outputSelection": {"*": {"*": ["evm.bytecode.object"]}}}}`, w.read("testdata/Tether.sol")))
	output, err := solc.Output()
	w.must(err)
	code := regexp.MustCompile(`"object":"(\w+)"`).FindSubmatch(output)
	if code == nil {
		w.t.Fatalf("solc says %s", output)
	}
	return common.FromHex(string(code[1]))
}

// tether holds the arguments of Tether's constructor.
type tether struct{ decimals, feeBasisPoints, extraGas int64 }

func (l *ledger) issueTether(code []byte, habits tether, holders ...common.Address) {
	code = bytes.Clone(code)
	for _, argument := range []int64{cmp.Or(habits.decimals, protocol.Decimals), habits.feeBasisPoints, habits.extraGas} {
		code = append(code, common.BigToHash(big.NewInt(argument)).Bytes()...)
	}
	price := hexutil.Uint64(10 * params.GWei) // A chain from before EIP-1559 needs one.
	l.Token = l.await(l.send(map[string]any{"gasPrice": price, "input": hexutil.Bytes(code)})).ContractAddress
	for _, holder := range holders {
		l.await(l.send(map[string]any{"gasPrice": price, "to": l.Token, "input": hexutil.Bytes(erc20.PackMint(holder, dollars(100_000)))}))
	}
}

// anvilWith starts a chain that makes a block for each transaction, unless the flags say otherwise.
func anvilWith(flags string) func(*ledger) {
	return func(l *ledger) {
		l.start(l.name, append([]string{filepath.Join(networktest.Root(l.t), "scripts", "anvil"),
			"--port", l.port(), "--chain-id", fmt.Sprint(l.ChainID), "--cache-path", l.t.TempDir(), "--quiet"}, strings.Fields(flags)...)...)
	}
}

// without serves the node, but refuses every request that matches a pattern.
func (l *ledger) without(pattern string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call request
		if _ = json.Unmarshal(body, &call); regexp.MustCompile(pattern).Match(body) {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32602,"message":"not supported"}}`, call.ID)
		} else if reply, err := http.Post("http://"+l.address, "application/json", bytes.NewReader(body)); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	l.t.Cleanup(server.Close)
	return server.URL
}

func TestDeployRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, startAnvil)
	code, key := w.compileTether(), evmtest.Key("deployer")
	for _, name := range append([]string{"deployer", "coordinator", "monitor", "admin", "guardian"}, signers...) {
		w.parties[name] = &party{world: w, name: name, account: evmtest.Key(name).Address(), keyTable: "[key]\nkeystore = 'k'\npassword_file = 'p'\n"}
	}
	w.brindle.fund(key.Address())
	mine := func(l *ledger) { l.do("anvil_mine", 200) }
	idle := func(l *ledger) {
		l.do("evm_increaseTime", 3*60*60)
		l.await(l.send(map[string]any{"to": bob}))
	}
	const depths, tagged = "[3, 4, 5]", "[1, 1, 1]\nfinality_tag = 'finalized'"
	for i, c := range []struct {
		name, flags string
		token       tether
		unheld      bool
		then        func(*ledger)
		refuse      string // the node refuses requests that match
		from, to    string // a change to Ashgrove's part of the plan
		want        string // in the error, or else in the output
		passes      bool
	}{
		{name: "a dollar like USDT", want: "checkpoint_size is 256", passes: true},
		{name: "18 decimals", token: tether{decimals: 18}, want: "6 decimals"},
		{name: "a fee", token: tether{feeBasisPoints: 1}, want: "takes a fee"},
		{name: "no holder", unheld: true, want: "dollar_holder"},
		{name: "too little payout gas", token: tether{extraGas: 150_000}, want: "would become debts"},
		{name: "a costly dollar", token: tether{extraGas: 40_000}, want: "checkpoint_size is 128", passes: true},
		{name: "and a stated size", token: tether{extraGas: 30_000}, from: depths, to: depths + "\ncheckpoint_size = 300", want: "does not fit"},
		{name: "small blocks", flags: "--gas-limit 12000000", from: depths, to: depths + "\ncheckpoint_size = 360", want: "transaction of 12000000 gas"},
		{name: "smaller blocks, and no stated size", flags: "--gas-limit 10000000", want: "checkpoint_size is 128", passes: true},
		{name: "before Cancun", flags: "--hardfork shanghai", want: "Cancun's opcodes"},
		{name: "before EIP-1559", flags: "--hardfork berlin", want: "no base fee"},
		{name: "no fee history", refuse: "eth_feeHistory", want: "the node must serve"},
		{name: "no logs by hash", refuse: "eth_getLogs.*blockHash", want: "the node must serve"},
		{name: "no calls by hash", refuse: "eth_call.*blockHash", want: "the node must serve"},
		{name: "no overrides", refuse: `"code"`, want: "state overrides"},
		{name: "the deepest that fits", flags: "--prune-history 128", then: mine, from: depths, to: "[3, 4, 90]", want: "Nothing was sent", passes: true},
		{name: "no room for the window", flags: "--prune-history 128", then: mine, from: depths, to: "[3, 4, 110]", want: "state of 142 blocks"},
		{name: "deeper than any state", flags: "--prune-history 128", then: mine, from: depths, to: "[3, 4, 140]", want: "state of 172 blocks"},
		{name: "too young to tell", from: depths, to: "[3, 4, 140]", want: "too young"},
		{name: "no tag", refuse: "finalized", from: depths, to: tagged, want: "does not serve the finalized block"},
		{name: "a stuck tag", then: idle, from: depths, to: tagged, want: "behind the head"},
		{name: "no empty blocks", then: idle, want: "no empty blocks"},
		{name: "no empty blocks, with a tag", flags: "--slots-in-an-epoch 0", then: idle, from: depths, to: tagged, want: "Nothing was sent", passes: true},
	} {
		l := &ledger{world: w, name: fmt.Sprint("chain-", i), address: w.newAddress(), End: protocol.End{ChainID: 31_337}}
		anvilWith(c.flags)(l)
		l.client = must.Get(rpc.Dial("http://" + l.address))
		w.eventually(func() error { return l.client.Call(nil, "eth_blockNumber") })
		l.name, w.ashgrove = "ashgrove", l
		l.fund(key.Address())
		if l.issueTether(code, c.token, issuer); c.unheld {
			l.issueTether(code, c.token)
		}
		if c.then != nil {
			c.then(l)
		}
		text := strings.Replace(w.plan(), c.from, c.to, 1)
		if c.refuse != "" {
			text = strings.Replace(text, l.url(""), l.without(c.refuse), 1)
		}
		deployer := w.parties["deployer"]
		deployer.write("plan.toml", text)
		plan, err := deploy.LoadPlan(deployer.path("plan.toml"))
		w.must(err)
		var out strings.Builder
		err = deploy.Run(t.Context(), plan, key, deploy.Options{File: deployer.path("deployment.toml"), Out: &out})
		if got := fmt.Sprint(out.String(), err); (err == nil) != c.passes || !strings.Contains(got, c.want) {
			t.Errorf("%s: want %q, and got %s", c.name, c.want, got)
		}
		w.processes.Process(fmt.Sprint("chain-", i)).Kill()
	}
}

// A rehearsal on forks of the two chains, with the same plan and key, leaves such a file.
func TestDeployLeavesNoFileWithTheWrongBlocks(t *testing.T) {
	t.Parallel()
	w, key := newWorld(t, startAnvil), evmtest.Key("deployer")
	for _, name := range append([]string{"deployer", "coordinator", "monitor", "admin", "guardian", "alice"}, signers...) {
		w.parties[name] = &party{world: w, name: name, account: evmtest.Key(name).Address(), keyTable: "[key]\nkeystore = 'k'\npassword_file = 'p'\n"}
	}
	w.issueDollars()
	w.fund("deployer")
	deployer := w.parties["deployer"]
	deployer.write("plan.toml", w.plan())
	plan, err := deploy.LoadPlan(deployer.path("plan.toml"))
	w.must(err)
	run := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), networktest.Patience)
		defer cancel()
		return deploy.Run(ctx, plan, key, deploy.Options{File: deployer.path("deployment.toml"), Send: true, Out: io.Discard})
	}
	refuses := func(block uint64) {
		t.Helper()
		end := func(side protocol.Side, before protocol.End) protocol.End {
			end := bridge.Layout{Deployer: key.Address(), Parts: bridge.DefaultSettings(side).Parts(side, before)}.End(before)
			end.DeployedAt, end.CreatedIn = block, []uint64{block}
			return end
		}
		deployer.write("deployment.toml", string(must.Get(toml.Marshal(protocol.Deployment{
			Ashgrove: end(protocol.Ashgrove, protocol.End{ChainID: w.ashgrove.ChainID, Token: w.ashgrove.Token}),
			Brindle:  end(protocol.Brindle, protocol.End{ChainID: w.brindle.ChainID}),
		}))))
		if err := run(); err == nil || !strings.Contains(err.Error(), "remove the file") {
			t.Fatalf("with a file that has deployed_at = %d: %v", block, err)
		}
		w.must(os.Remove(deployer.path("deployment.toml")))
	}
	refuses(1)
	refuses(1_000)
	w.brindle.do("anvil_setBlockTimestampInterval", 1)
	w.brindle.do("anvil_mine", 32)
	w.must(run())
	w.must(run())
	if file := w.read(deployer.path("deployment.toml")); strings.Count(file, "makes_empty_blocks = true") != 1 {
		t.Errorf("the file does not say that Brindle makes empty blocks: %s", file)
	}
	refuses(1)
	refuses(1_000)
}
