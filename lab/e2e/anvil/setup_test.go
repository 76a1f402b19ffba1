//go:build anvil

package anvil

import (
	"fmt"
	"math/big"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

var feeRecipient = common.HexToAddress("0x0000000000000000000000000000000000000Fee")

// creations is how many contracts a new bridge has on each ledger.
var creations = [2]uint64{15, 17}

var signers = []string{"signer-1", "signer-2", "signer-3", "signer-4", "signer-5"}

// makeKeys has each party make its own. The first signer's is on the token, if there is one. A key in a KMS exists already.
func (w *world) makeKeys(token *keys.PKCS11) { w.makeKeysWith(released(w.t, "trestle-*64"), token) }

func (w *world) makeKeysWith(program string, token *keys.PKCS11) {
	commands := map[string]string{"deployer": "", "admin": "", "guardian": "", "alice": "", "coordinator": "coordinator", "monitor": "monitor", "api": "api"}
	for _, name := range signers {
		commands[name] = "signer"
	}
	var making errgroup.Group
	making.SetLimit(4) // Each takes 256 MB.
	for name, command := range commands {
		p := &party{world: w, name: name, command: command, program: program, public: w.newAddress(), ops: w.newAddress()}
		w.parties[name] = p
		p.keyTable = "[key]\nkeystore = 'key.json'\npassword_file = 'password'\n"
		if name == signers[0] && token != nil {
			p.keyTable = fmt.Sprintf("[key.pkcs11]\nmodule = %q\ntoken = %q\nlabel = %q\npin_file = %q\n", token.Module, token.Token, token.Label, token.PINFile)
			p.write("config.toml", p.keyTable)
			p.expect(1, "made without cgo", "keys", "new")
			p.program = released(w.t, "trestle-*-pkcs11")
		}
		if command == "api" {
			p.keyTable = ""
			continue
		}
		verb := "new"
		if kms := w.kms[name]; kms != nil {
			p.keyTable, verb = kms.TOML(), "address"
		}
		p.write("config.toml", p.keyTable)
		making.Go(func() error {
			address, err := p.try("keys", verb)
			p.account = common.HexToAddress(strings.TrimSpace(address))
			return err
		})
	}
	w.must(making.Wait())
}

func (w *world) issueDollars() {
	code := append(common.FromHex(bindings.DollarTokenMetaData.Bin), erc20.PackConstructor(issuer)...)
	w.ashgrove.Token = w.ashgrove.transact(nil, code).ContractAddress
	for _, holder := range []common.Address{issuer, w.parties["alice"].account} {
		w.ashgrove.transact(&w.ashgrove.Token, erc20.PackMint(holder, dollars(100_000)))
	}
}

func dollars(n int64) *big.Int { return big.NewInt(n * int64(protocol.Unit)) }

func (w *world) fund(names ...string) {
	for _, name := range names {
		w.ashgrove.fund(w.parties[name].account)
		w.brindle.fund(w.parties[name].account)
	}
}

func (w *world) plan() string {
	var addresses []string
	for _, name := range signers {
		addresses = append(addresses, w.parties[name].account.Hex())
	}
	text := fmt.Sprintf("rehearsal = true\ntimelock = '5s'\nsigners = %s\nmonitors = ['%s']\ncoordinators = ['%s']\ndollar = '%s'\ntoken_name = 'Test Dollar'\ntoken_symbol = 'TD'\n",
		list(addresses), w.parties["monitor"].account, w.parties["coordinator"].account, w.ashgrove.Token)
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		text += fmt.Sprintf("[%s]\nname = 'Test Chain'\nurls = [%q]\nchain_id = %d\nadmin = '%s'\nguardian = '%s'\ndeepest_reorg = 2\nconfirmations = [3, 4, 5]\n"+
			"fees_gwei = [0, 0, 1000]\nfee_recipient = '%s'\ndaily_cap = '2000000000'\nburst_cap = '40000000'\nburst_refill = '40s'\n",
			l.name, l.url("deployer"), l.ChainID, w.parties["admin"].account, w.parties["guardian"].account, feeRecipient)
	}
	return text + w.parties["deployer"].keyTable
}

func list(items []string) string { return "['" + strings.Join(items, "', '") + "']" }

// deploy meets each refusal that a newcomer might. Then a reorg undoes the Vault and two contracts before it, and it is killed before the Minter.
func (w *world) deploy() {
	deployer, plan := w.parties["deployer"], w.plan()
	refused := func(from, to, want string) {
		w.t.Helper()
		deployer.write("config.toml", strings.ReplaceAll(plan, from, to))
		deployer.expect(1, want, "deploy", "--send")
		deployer.write("config.toml", plan)
	}
	w.ashgrove.fund(deployer.account)
	refused("", "", "has 0 wei") // on Brindle
	w.brindle.fund(deployer.account)
	refused("rehearsal = true\ntimelock = '5s'", "timelock = '72h'", "must be a multisig")
	refused("'40000000'", "'1000'", "CapTooLow")
	refused("31338", "5", "serves chain 31338")
	deployer.expect(0, "can take 4000000000 dollars in a day: 2000000000 on the home ledger", "deploy")
	deployer.expect(0, "Nothing was sent", "deploy")
	sent := func(l *ledger) uint64 { return l.number("eth_getTransactionCount", deployer.account, "latest") }
	if sent(w.ashgrove)+sent(w.brindle) != 0 {
		w.t.Fatal("a plan that was refused, or only shown, has sent something")
	}

	release := w.ashgrove.hold()
	first := w.start("deploy", deployer.program, "deploy", "--send", "--config", deployer.path("config.toml"), "--out", deployer.path("deployment.toml"))
	awaitCreation := func(times int) {
		w.eventually(func() error {
			if log := w.read(first.LogFile); strings.Count(log, "the Vault has 1 of") < times {
				return fmt.Errorf("the Vault has not been created %d times:\n%s", times, log)
			}
			return nil
		})
	}
	awaitCreation(1)
	w.ashgrove.do("anvil_reorg", 3, []any{})
	awaitCreation(2)
	first.Kill()
	release()
	if _, err := os.Stat(deployer.path("deployment.toml")); err == nil {
		w.t.Fatal("there is a deployment file for half a bridge")
	}
	refused("'5s'", "'6s'", "from another plan")
	deployer.expect(0, "already", "deploy", "--send")
	deployer.expect(0, "already", "deploy", "--send")
	if sent(w.ashgrove) != creations[0] || sent(w.brindle) != creations[1] {
		w.t.Fatalf("three runs sent %d and %d transactions", sent(w.ashgrove), sent(w.brindle))
	}
	w.shareDeployment()
}

// shareDeployment gives every party the deployer's file, and a configuration to go with it.
func (w *world) shareDeployment() {
	deployer := w.parties["deployer"]
	public := w.read(deployer.path("deployment.toml"))
	w.show(public)
	var deployment protocol.Deployment
	w.must(toml.Unmarshal([]byte(public), &deployment))
	w.ashgrove.End, w.brindle.End = deployment.Ashgrove, deployment.Brindle
	for _, p := range w.parties {
		if p != deployer {
			p.write("deployment.toml", public)
			p.write("config.toml", p.config())
		}
	}
}

// config leaves every limit at its default, and has TLS on every listener.
func (p *party) config() string {
	certificate := fmt.Sprintf("cert_file = %q\nkey_file = %q\n", p.certFile, p.keyFile)
	text, tables, nodes := "deployment = 'deployment.toml'\n", p.keyTable, "[%s]\nurls = [%q]\n"
	if p.command == "signer" || p.command == "api" || p.command == "gateway" {
		text += fmt.Sprintf("listen = %q\n", p.public)
		tables += "[tls]\n" + certificate
	}
	if p.command != "signer" && p.command != "monitor" && p.command != "filler" {
		var feeds []string
		for _, name := range signers {
			feeds = append(feeds, "https://"+p.parties[name].public)
		}
		text += fmt.Sprintf("signers = %s\nsigners_ca = %q\n", list(feeds), p.certFile)
	}
	if p.command != "" && p.command != "coordinator" && p.command != "filler" {
		text += "data_dir = 'data'\n"
	}
	if p.command != "" {
		tables += fmt.Sprintf("[ops]\nlisten = %q\nlog_level = 'DEBUG'\n[ops.tls]\n%s", p.ops, certificate)
	}
	if p.command == "api" || p.command == "gateway" { // Nothing answers there.
		p.write("password", "whsec_c2VjcmV0IG9mIHRoZSB3ZWJob29rIGhlcmUh")
		tables += fmt.Sprintf("[[webhook]]\nname = 'app'\nurl = 'http://127.0.0.1:1/%s'\nsecret_file = 'password'\n", apiKey("webhook"))
	}
	return text + fmt.Sprintf(nodes, "ashgrove", p.ashgrove.url(p.name)+ethrpc.OneNode) + fmt.Sprintf(nodes, "brindle", p.brindle.url(p.name)+ethrpc.OneNode) + tables
}

// launch starts services that the doctor has passed, and waits until they are ready.
func (w *world) launch(names ...string) {
	var checks errgroup.Group
	for _, name := range names {
		checks.Go(func() error {
			_, err := w.parties[name].try("doctor", w.parties[name].command)
			return err
		})
	}
	w.must(checks.Wait())
	for _, name := range names {
		p := w.parties[name]
		w.start(name, p.program, p.command, "--config", p.path("config.toml"))
	}
	for _, name := range names {
		w.eventually(func() error {
			_, err := w.get(w.parties[name].ops, "/readyz")
			return err
		})
	}
}
