//go:build anvil

package anvil

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// Every file comes from `trestle init`, the dollar is like USDT, and the chains have the names of the presets.
func TestABridgeFromInitCarriesADollarLikeUSDT(t *testing.T) {
	t.Parallel()
	w := newWorld(t, anvilWith("--block-time 1 --hardfork osaka --enable-tx-gas-limit --slots-in-an-epoch 1"))
	w.makeKeys(nil)
	alice, deployer := w.parties["alice"], w.parties["deployer"]
	w.ashgrove.issueTether(w.compileTether(), tether{}, alice.account)
	w.fund("deployer", "monitor", "coordinator", "alice")
	deployer.initialize("plan")
	deployer.expect(0, "says where the bridge is", "deploy", "--send")
	for name, p := range w.parties {
		if p.write("deployment.toml", w.read(deployer.path("deployment.toml"))); p.command != "" {
			p.initialize(p.command)
		} else if name == "alice" {
			p.initialize("client")
		}
	}
	w.launch(signers[:3]...)
	w.launch("coordinator", "monitor", "api")
	file := must.Get(client.LoadFile(alice.path("config.toml")))
	w.ashgrove.End, w.brindle.End = file.Deployment.Ashgrove, file.Deployment.Brindle

	read := alice.expect(0, "was minted to "+alice.account.Hex()+" on OP Mainnet", "deposit", "100", "--wait")
	read += alice.expect(0, "on Ethereum", "burn", "10", "--to", bob.Hex(), "--wait")
	read += alice.expect(0, "99900 USDT", "balance")
	for _, path := range []string{"/v1/transfers", "/v1/status", "/v1/deployment", "/v1/transfers/deposits/0/1"} {
		w.eventually(func() error {
			body, err := w.get(w.parties["api"].public, path)
			read += regexp.MustCompile(`"(ashgrove|brindle)(_hash|_time)?"`).ReplaceAllString(body, "") // These are keys and identifiers.
			return err
		})
	}
	if name := regexp.MustCompile(`(?i).*(ashgrove|brindle).*`).FindString(read); name != "" || !strings.Contains(read, "https://etherscan.io") {
		t.Errorf("a customer reads %q, or no explorer, in %s", name, read)
	}

	w.sendTetherEveryWay(file)
	w.brindle.awaitBalance(bob, 2*(2+3+4))
	w.ashgrove.awaitBalance(bob, 10+2*(5+6))
	for _, args := range [][]string{{"audit"}, {"admin", "status"}} {
		command := networktest.Command(t, networktest.Patience, alice.program, args...)
		command.Env = append(os.Environ(), "TRESTLE_CLIENT="+alice.path("config.toml"))
		networktest.Begin(t, command).Expect(0, "")
	}

	// The doctor finds what deploy would have refused, when it happens later.
	signer := w.parties[signers[3]]
	config := w.read(signer.path("config.toml"))
	signer.write("config.toml", strings.Replace(config, w.brindle.url(""), w.brindle.without("finalized"), 1))
	signer.expect(1, "does not serve the finalized block", "doctor", "signer")
	signer.write("config.toml", config)
	w.brindle.setGasLimit(8_000_000)
	signer.expect(1, "does not fit a transaction", "doctor", "signer")
}

// initialize has trestle write the party's file. It fills in the blanks, and changes what differs on anvil.
func (p *party) initialize(role string) {
	p.write("config.toml", "")
	p.expect(1, "exists", "init", role, "--ashgrove", "ethereum", "--brindle", "op")
	p.must(os.Remove(p.path("config.toml")))
	p.initializeWith(role, "--ashgrove", "ethereum", "--brindle", "op")
}

func (p *party) initializeWith(role string, flags ...string) {
	p.expect(0, "Wrote", append([]string{"init", role}, flags...)...)
	var addresses, feeds []string
	for _, name := range signers {
		addresses, feeds = append(addresses, p.parties[name].account.Hex()), append(feeds, "https://"+p.parties[name].public)
	}
	certificate := fmt.Sprintf("cert_file = %q\nkey_file = %q\n", p.certFile, p.keyFile)
	text := p.read(p.path("config.toml"))
	for _, change := range [][2]string{
		{"ASHGROVE_NODE_URL", p.ashgrove.url(p.name)}, {"BRINDLE_NODE_URL", p.brindle.url(p.name)},
		{`\["SIGNER_ADDRESSES"]`, list(addresses)}, {`\["SIGNER_FEED_URLS"]`, fmt.Sprintf("%s\nsigners_ca = %q", list(feeds), p.certFile)},
		{"MONITOR_ADDRESS", p.parties["monitor"].account.Hex()}, {"ADMIN_ADDRESS", p.parties["admin"].account.Hex()},
		{"GUARDIAN_ADDRESS", p.parties["guardian"].account.Hex()}, {"FEE_RECIPIENT_ADDRESS", feeRecipient.Hex()},
		{`"0x\w+" # USDC`, fmt.Sprintf("%q #", p.ashgrove.Token)}, {"rehearsal = false", "rehearsal = true"},
		{"chain_id = 1\n", "chain_id = 31337\n"}, {"chain_id = 10\n", "chain_id = 31338\n"},
		{"deepest_reorg = 6", "deepest_reorg = 1"}, {`\[8, 16, 32]`, "[2, 3, 4]"}, {`"12s"`, `"1s"`}, {"min_finality_time", "#"},
		{"DOLLAR_ADDRESS", p.ashgrove.Token.Hex()}, {`name     = ""`, `name = "Test Chain"`}, {`"DEEPEST_REORG"`, "1"}, {`"CONFIRMATIONS"`, "2, 3, 4"},
		{`\[key]\n.*\n.*\n`, p.keyTable},
		{`0\.0\.0\.0:\d+`, p.public}, {`127\.0\.0\.1:940\d"`, p.ops + "\"\n[ops.tls]\n" + certificate}, {`# \[tls]`, "[tls]\n" + certificate},
	} {
		text = regexp.MustCompile(change[0]).ReplaceAllLiteralString(text, change[1])
	}
	p.write("config.toml", text)
}

// sendTetherEveryWay sends Bob deposits of 2, 3 and 4 dollars and burns of 5 and 6, in Go and then by the SDK.
func (w *world) sendTetherEveryWay(file client.File) {
	ctx, private := w.t.Context(), w.parties["alice"].stealKey()
	c, alice, sponsor := must.Get(client.Open(file.Config)), client.NewKey(private), client.NewKey(must.Get(crypto.HexToECDSA(issuerKey)))
	defer c.Close()
	setAllowance := func(amount int64) { // The clients leave none behind, so they start from zero.
		w.ashgrove.do("anvil_impersonateAccount", alice.Address())
		var hash common.Hash
		w.must(w.ashgrove.client.Call(&hash, "eth_sendTransaction", map[string]any{
			"from": alice.Address(), "to": w.ashgrove.Token, "input": hexutil.Bytes(erc20.PackApprove(w.ashgrove.Bridge, dollars(amount))),
		}))
		w.ashgrove.await(hash)
	}
	inGo := func(way string, order client.Order) (err error) {
		switch way {
		case "single":
			_, err = c.Send(ctx, alice, order)
		case "batch":
			_, err = c.SendBatch(ctx, alice, []client.Order{order})
		default:
			var signed client.Authorization
			if signed, err = c.Authorize(ctx, alice, order, networktest.Patience); err == nil {
				_, err = c.Submit(ctx, sponsor, signed)
			}
		}
		return err
	}
	bySDK := func(way string, order client.Order) error {
		attempt := must.Get(json.Marshal(map[string]any{
			"way": way, "deployment": file.Deployment, "ashgrove": "http://" + w.ashgrove.address, "brindle": "http://" + w.brindle.address,
			"key": hexutil.Encode(crypto.FromECDSA(private)), "sponsor": "0x" + issuerKey, "contract": common.Address{},
			"orders":    []map[string]any{{"direction": order.Direction, "to": order.To, "amount": order.Amount, "reference": order.Reference}},
			"timeoutMs": networktest.Patience.Milliseconds(),
		}))
		command := networktest.TypeScript(w.t, "sdk/test/send-once.ts")
		command.Env, command.Stderr = append(os.Environ(), "ATTEMPT="+string(attempt)), nil
		if output, err := command.CombinedOutput(); err != nil {
			return errors.New(string(output))
		}
		return nil
	}
	for language, send := range map[string]func(string, client.Order) error{"Go": inGo, "SDK": bySDK} {
		deposit := func(dollars protocol.Amount) client.Order {
			return client.Deposit(bob, dollars*protocol.Unit, fmt.Sprint(language, dollars))
		}
		if err := send("gasless", deposit(4)); err == nil || !strings.Contains(err.Error(), "must first approve the Vault") {
			w.t.Fatalf("%s signs a deposit that the token cannot take: %v", language, err)
		}
		if err := send("single", deposit(200_000)); err == nil || !strings.Contains(err.Error(), "on Ethereum") {
			w.t.Fatalf("%s does not name the chain in a refusal: %v", language, err)
		}
		setAllowance(1) // A leftover allowance must be reset before it can be raised.
		w.must(send("single", deposit(2)))
		setAllowance(1)
		w.must(send("batch", deposit(3)))
		setAllowance(4)
		w.must(send("gasless", deposit(4)))
		w.must(send("single", client.Burn(bob, 5*protocol.Unit, language+"5")))
		w.must(send("gasless", client.Burn(bob, 6*protocol.Unit, language+"6")))
	}
}
