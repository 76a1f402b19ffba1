//go:build anvil

package anvil

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// fiatWorld is a world whose bridge mints Circle's FiatToken.
type fiatWorld struct {
	*world
	circle *thirdparty.Contracts
}

func (w fiatWorld) play() {
	w.perform([]act{
		{"keys", func() { w.makeKeys(nil) }},
		{"dollars", w.issueDollars},
		{"deploy", w.deploy},
		// Three signers are exactly a quorum, so nothing moves without the key in each KMS.
		{"start", func() { w.launch(signers[:3]...); w.launch("coordinator", "monitor", "api") }},
		{"the issuer appoints the bridge", w.appoint},
		{"mint, release and refund", w.transfer},
		{"a paused token", w.pauseTheToken},
		{"full checkpoints", w.transferInBulk},
		{"a gateway", w.burnThroughAGateway},
		{"statements", w.checkStatements},
		{"a hidden mint", w.hideAMint},
		{"theft and pause", func() { w.rob(protocol.Deposits, signers[0], signers[3], signers[4]) }},
		{"repair and resume", w.repair},
	})
}

// asIssuer calls a function of the FiatToken.
func (w fiatWorld) asIssuer(function string, arguments ...any) {
	w.t.Helper()
	w.brindle.transact(&w.brindle.Token, w.circle.FiatToken.Pack(function, arguments...))
}

func (w fiatWorld) deploy() {
	var txs []thirdparty.Tx
	w.brindle.Token, txs = w.circle.USDC(issuer, w.brindle.number("eth_getTransactionCount", issuer, "latest"))
	w.brindle.transactAll(append(txs, thirdparty.Tx{To: &w.brindle.Token, Data: erc20.PackMint(issuer, dollars(1))}))
	w.fund("deployer", "monitor", "coordinator", "admin", "alice")
	deployer := w.parties["deployer"]
	deployer.write("config.toml", strings.Replace(w.plan(), "token_name = 'Test Dollar'\ntoken_symbol = 'TD'", fmt.Sprintf("issuer_token = '%s'", w.brindle.Token), 1))
	deployer.expect(1, "already has a supply", "deploy", "--send")
	w.asIssuer("burn", dollars(1))
	said := deployer.expect(0, fmt.Sprintf("removeMinter(%s)", issuer), "deploy", "--send")
	if w.shareDeployment(); !strings.Contains(said, fmt.Sprintf("configureMinter(%s,", w.brindle.Custodian)) || w.brindle.TokenSymbol != "USDC" {
		w.t.Fatalf("the file has %+v, and deploy said:\n%s", w.brindle.End, said)
	}
}

func (w fiatWorld) appoint() {
	monitor := w.parties["monitor"]
	monitor.expect(0, fmt.Sprintf("configureMinter(%s,", w.brindle.Custodian), "doctor", "monitor")
	w.parties["alice"].expect(2, "does not list the bridge as a minter", "deposit", "5")
	w.asIssuer("configureMinter", w.brindle.Custodian, dollars(3_000_000_000))
	w.asIssuer("removeMinter", issuer)
	monitor.expect(0, "the bridge is its only minter", "doctor", "monitor")
}

// transfer begins with a deposit to a blacklisted recipient, which the client would not send. The next is in the same lane.
func (w fiatWorld) transfer() {
	alice := w.parties["alice"]
	w.asIssuer("blacklist", refused)
	w.asIssuer("approve", w.brindle.Custodian, dollars(bulk))
	alice.expect(2, "would only be refunded", "deposit", "7", "--to", refused.Hex())
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackApprove(w.ashgrove.Bridge, dollars(100_000)))
	receipt := w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: refused, Amount: dollars(7)}))
	alice.expect(0, "minted", "deposit", "900", "--wait")
	alice.expect(0, "", "burn", "150", "--to", bob.Hex())
	alice.write("payroll.csv", fmt.Sprintf("recipient,amount,reference,payer,direction\n%s,20,first,%s,payouts\n%[1]s,30,second,%[2]s,payouts\n", bob, alice.account))
	alice.expect(0, "paid", "pay", "payroll.csv", "--burn", "--yes")
	alice.expect(3, "refunded", "status", receipt.TxHash.Hex(), "--wait")
	w.ashgrove.awaitBalance(bob, 200)
	w.ashgrove.awaitBalance(issuer, 100_000)
	w.brindle.awaitBalance(alice.account, 700)
}

// pauseTheToken keeps a deposit waiting, first for the pause and then for the allowance.
func (w fiatWorld) pauseTheToken() {
	alice := w.parties["alice"]
	sent := func() uint64 {
		return w.brindle.number("eth_getTransactionCount", w.parties["coordinator"].account, "pending")
	}
	w.asIssuer("configureMinter", w.brindle.Custodian, dollars(29))
	w.asIssuer("pause")
	before := sent()
	tx := w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: bob, Amount: dollars(30)})).TxHash.Hex()
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackMint(issuer, dollars(30)))
	alice.expect(2, "has paused the token", "burn", "5")
	w.awaitPage("/v1/status", "has paused the token")
	w.awaitPage("/v1/transfers/deposits/0/3", `"reason":"token"`)
	w.asIssuer("unpause")
	w.awaitPage("/v1/status", "mint only 29 more")
	if said, _ := alice.try("status", tx); !strings.Contains(said, "allows it too little") || sent() != before {
		w.t.Errorf("the coordinator has sent %d transactions, and the status is:\n%s", sent()-before, said)
	}
	w.asIssuer("configureMinter", w.brindle.Custodian, dollars(3_000_000_000))
	w.brindle.awaitBalance(bob, 30)
}

func (w fiatWorld) burnThroughAGateway() {
	gateway, alice, payee := w.payThroughAGateway(), w.parties["alice"], common.Address{0x6a, 0x7f}
	file, err := client.LoadFile(alice.path("config.toml"))
	w.must(err)
	bridge, err := client.Open(file.Config)
	w.must(err)
	defer bridge.Close()
	customer := client.NewKey(must.Get(crypto.HexToECDSA(issuerKey)))
	w.settle(gateway, payments.Request{Recipient: issuer, Amount: 3 * protocol.Unit, Speed: payments.Instant})
	w.asIssuer("approve", w.brindle.Custodian, dollars(3))
	signed, err := bridge.Authorize(w.t.Context(), customer, client.NumberedBurn(payee, 3*protocol.Unit, transfer.WindowSeries, 1), time.Hour)
	w.must(err)
	w.settle(gateway, payments.Request{Direction: protocol.Payouts, Recipient: payee, Amount: 2 * protocol.Unit}, payments.Request{Order: &signed})
	w.ashgrove.awaitBalance(payee, 5)
}

// checkStatements compares with the token's events an account that has burned and paid instantly, and one that has signed a burn.
func (w fiatWorld) checkStatements() {
	alice := w.parties["alice"]
	var deployed types.Header // Before it the issuer minted and burned by itself, which the check rightly reports.
	w.must(w.brindle.client.CallContext(w.t.Context(), &deployed, "eth_getBlockByNumber", hexutil.Uint64(w.brindle.DeployedAt), false))
	from := time.Unix(int64(deployed.Time)+1, 0)
	for _, account := range []common.Address{alice.account, issuer} {
		alice.expect(0, "lines equal the token's Transfer events", "statement", account.Hex(), "--check",
			"--from", from.Format(time.RFC3339), "--to", from.Add(time.Hour).Format(time.RFC3339),
			"--api", "https://"+w.parties["api"].public)
	}
}

// hideAMint mints and burns while the monitor is frozen, so that no head that it reads has a wrong supply.
func (w fiatWorld) hideAMint() {
	alice := w.parties["alice"]
	thaw := w.processes.Process("monitor").Freeze()
	w.asIssuer("configureMinter", issuer, dollars(9))
	w.asIssuer("mint", issuer, dollars(9))
	w.asIssuer("burn", dollars(9))
	w.asIssuer("removeMinter", issuer)
	w.must(thaw())
	w.awaitPause()
	alice.expect(0, "9 more than the bridge's transfers explain", "audit", "--full")
	w.govern("rebook", "--wait")
	w.govern("resume", "--wait")
}

func (w fiatWorld) repair() {
	alice, loot := w.parties["alice"], w.brindle.balance(robber)
	if loot == 0 {
		w.t.Fatal("the thief took nothing")
	}
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackMint(w.ashgrove.Custodian, new(big.Int).SetUint64(uint64(loot))))
	w.govern("repair", "--wait")
	w.govern("resume", "--wait")
	alice.expect(0, "", "burn", "4", "--to", bob.Hex())
	alice.expect(0, "", "deposit", "5", "--to", bob.Hex())
	w.ashgrove.awaitBalance(bob, 204)
	w.brindle.awaitBalance(bob, 35)
	alice.expect(0, "Sound", "audit")
	if backing, supply := w.ashgrove.balance(w.ashgrove.Custodian), w.brindle.view(erc20.PackTotalSupply()); backing != supply {
		w.t.Errorf("%s backs a supply of %s", backing, supply)
	}
}
