//go:build anvil

// Package anvil runs the released trestle, as its operators would, on two stock anvil or geth chains.
// `make test-real` builds the release first. The lab lends it only a way to start processes and to find free ports.
package anvil

import (
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/keys/kmstest"
	"trestle.example/trestle/internal/plumbing/keys/softhsm"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

var (
	refused = common.HexToAddress("0x00000000000000000000000000000000b10c4ed0")
	bob     = common.HexToAddress("0x0000000000000000000000000000000000000B0b")
	robber  = common.HexToAddress("0x0000000000000000000000000000000000000Bad")
)

func TestTheRelease(t *testing.T) {
	token := softhsm.NewToken(t, t.TempDir())
	clouds := map[string]*kmstest.Server{signers[1]: kmstest.AWS(t), signers[2]: kmstest.Google(t)}
	for _, kms := range clouds {
		kms.Play(kmstest.Fault{Throttle: true}, kmstest.Fault{Delay: 100 * time.Millisecond})
	}
	var all sync.WaitGroup // t.Parallel is not allowed once the environment has been changed.
	all.Go(func() {
		t.Run("on its own nodes", func(t *testing.T) {
			w := newWorld(t, startAnvil)
			w.kms = clouds
			w.play(&token)
		})
	})
	all.Go(func() {
		t.Run("through a bad provider", func(t *testing.T) {
			w := newWorld(t, startAnvil)
			for _, l := range []*ledger{w.ashgrove, w.brindle} {
				l.provider = newProvider(t, "http://"+l.address)
			}
			w.play(nil)
		})
	})
	all.Go(func() {
		t.Run("with an issuer's token", func(t *testing.T) {
			w := newWorld(t, startAnvil)
			w.kms = clouds
			fiatWorld{w, thirdparty.ForTest(t)}.play()
		})
	})
	for _, fork := range []fork{osaka, amsterdam} {
		all.Go(func() {
			t.Run("with USDC and a Safe under "+string(fork), func(t *testing.T) { newWorld(t, geth(fork)).playWithUSDC() })
		})
	}
	all.Go(func() {
		t.Run("through a fork", func(t *testing.T) { newWorld(t, geth(osaka)).playThroughAFork() })
	})
	all.Wait()
}

type act struct {
	name string
	play func()
}

func (w *world) perform(acts []act) {
	for _, act := range acts {
		act.play()
		w.t.Logf("%3.0f s: %s", time.Since(w.began).Seconds(), act.name)
	}
}

func (w *world) play(token *keys.PKCS11) {
	w.perform([]act{
		{"keys", func() { w.makeKeys(token) }},
		{"dollars", w.issueDollars},
		{"deploy", w.deploy},
		{"the doctor's findings", w.consultTheDoctor},
		{"an onward key", w.lendTheDeployersKey},
		// Three signers are exactly a quorum, so nothing moves without the keys on the token and in each KMS.
		{"start", func() { w.launch(signers[:3]...); w.launch("coordinator", "monitor", "api") }},
		{"mint, release and refund", w.transfer},
		{"full checkpoints", w.transferInBulk},
		{"a reorg drops a deposit", w.dropADeposit},
		{"a reorg undoes a mint", w.undoAMint},
		{"late signers", w.replaceTwoSigners},
		{"a gateway", func() { w.payThroughAGateway() }},
		{"a filler", w.fill},
		{"pause and resume", w.pause},
		{"audit", w.audit},
		{"metrics", w.checkMetrics},
		{"secrets", func() { w.checkSecrets(token) }},
	})
}

func (w *world) transfer() {
	alice := w.parties["alice"]
	alice.expect(0, "minted", "deposit", "30000", "--wait")
	alice.expect(0, "released", "burn", "2000", "--to", bob.Hex(), "--wait")
	w.ashgrove.awaitBalance(bob, 2_000)
	alice.expect(0, "done in block", "admin", "collect-fees", "--send")
	if got := w.ashgrove.number("eth_getBalance", feeRecipient, "latest"); got != 1_000*params.GWei {
		w.t.Errorf("the fee recipient has %d wei for one deposit in the largest lane", got)
	}

	// The client will not send to a refused recipient, so this deposit is sent by hand.
	w.govern("refuse", refused.Hex())
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackApprove(w.ashgrove.Bridge, dollars(100_000)))
	receipt := w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: refused, Amount: dollars(7)}))
	alice.expect(3, "refunded", "status", receipt.TxHash.Hex(), "--wait")
	w.ashgrove.awaitBalance(issuer, 100_000)
	w.brindle.awaitBalance(alice.account, 28_000)
}

var vault, minter = bindings.NewVault(), bindings.NewMinter()

func batchOf(payments []byte) bindings.Batch {
	return bindings.Batch{Groups: []bindings.Group{{Payments: payments}}}
}

// bulk is more than a checkpoint of either direction.
const bulk = 500

// transferInBulk fills whole checkpoints with the costliest entries, which must fit the limit on a transaction's gas.
func (w *world) transferInBulk() {
	const count = bulk
	stranger := func(i int) common.Address { return common.BigToAddress(big.NewInt(int64(1_000_000 + i))) }
	var payments, skips []byte
	for i := range count {
		payments, skips = protocol.AppendPayment(payments, stranger(i), protocol.Unit), protocol.AppendPayment(skips, refused, protocol.Unit)
	}
	w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDepositMany(0, batchOf(protocol.AppendPayment(payments, issuer, count*protocol.Unit))))
	w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDepositMany(0, batchOf(skips)))
	w.brindle.awaitBalance(issuer, count)
	w.brindle.transact(&w.brindle.Bridge, minter.PackBurnMany(new(big.Int).SetUint64(w.ashgrove.ChainID), batchOf(payments)))
	w.ashgrove.awaitBalance(stranger(count-1), 1)
	w.ashgrove.awaitBalance(issuer, 100_000-2*count)
}

// dropADeposit reorgs one block short of finality, once every signer has seen the doomed branch. Another deposit
// then takes the number, and the first is paid again under its reference.
func (w *world) dropADeposit() {
	alice, release := w.parties["alice"], w.ashgrove.hold()
	alice.expect(0, "", "deposit", "11", "--to", bob.Hex(), "--ref", "dropped")
	w.ashgrove.awaitBalance(alice.account, 70_000-11)
	w.ashgrove.do("evm_mine")
	for _, name := range signers[:3] {
		w.awaitMetric(name, fmt.Sprintf(`trestle_signer_height{direction="deposits",route="brindle"} %d`, w.ashgrove.number("eth_blockNumber")))
	}
	w.ashgrove.do("anvil_reorg", 2, []any{})
	if got := w.ashgrove.balance(alice.account); got != 70_000*protocol.Unit {
		w.t.Fatalf("the reorg left the depositor %s", got)
	}
	release()

	alice.expect(0, "minted", "deposit", "100", "--to", bob.Hex(), "--wait")
	w.brindle.awaitBalance(bob, 100)
	for range 2 {
		alice.expect(0, "minted", "deposit", "11", "--to", bob.Hex(), "--ref", "dropped", "--wait")
	}
	w.brindle.awaitBalance(bob, 111)
}

// undoAMint has the coordinator frozen during the reorg, so that the test sees the mint gone before it is back.
func (w *world) undoAMint() {
	release := w.brindle.hold()
	before := w.brindle.number("eth_blockNumber")
	w.parties["alice"].expect(0, "", "deposit", "9", "--to", bob.Hex())
	w.brindle.awaitBalance(bob, 120)
	thaw := w.processes.Process("coordinator").Freeze()
	w.brindle.do("anvil_reorg", w.brindle.number("eth_blockNumber")-before, []any{})
	if got := w.brindle.balance(bob); got != 111*protocol.Unit {
		w.t.Fatalf("the reorg left the recipient %s", got)
	}
	w.must(thaw())
	release()
	w.brindle.awaitBalance(bob, 120)
}

// replaceTwoSigners makes the rest depend on signers that start from nothing, with a history to read.
func (w *world) replaceTwoSigners() {
	w.launch(signers[3:]...)
	w.processes.Process(signers[1]).Kill()
	w.processes.Process(signers[2]).Kill()
}

func (w *world) pause() {
	alice, admin := w.parties["alice"], w.parties["admin"]
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		w.awaitMetric("monitor", fmt.Sprintf(`trestle_monitor_alert{alert="incident",ledger=%q,route="brindle"} 0`, l.name))
	}
	// A dollar leaves the Escrow behind the bridge's back, as only a token's issuer could arrange.
	w.ashgrove.do("anvil_impersonateAccount", w.ashgrove.Custodian)
	w.ashgrove.fund(w.ashgrove.Custodian)
	w.ashgrove.do("eth_sendTransaction", map[string]any{
		"from": w.ashgrove.Custodian, "to": w.ashgrove.Token, "input": fmt.Sprintf("%#x", erc20.PackTransfer(refused, dollars(1))),
	})
	w.awaitPause()
	alice.expect(2, "paused", "deposit", "5")
	alice.expect(1, "unsound", "audit")

	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackMint(w.ashgrove.Custodian, dollars(1)))
	w.govern("refill")
	admin.expect(0, "done in block", "admin", "resume", "--send", "--wait")
	alice.expect(0, "released", "burn", "3", "--to", bob.Hex(), "--wait")
	alice.expect(0, "minted", "deposit", "5", "--to", bob.Hex(), "--wait")
	admin.expect(0, "done in block", "admin", "pause", "--send")
	alice.expect(2, "paused", "burn", "5")
}

func (w *world) audit() {
	alice := w.parties["alice"]
	alice.expect(0, "Sound", "audit")
	const supply = 30_000 - 2_000 + bulk + 120 + 4 + filled - 3 + 5
	w.ashgrove.awaitBalance(w.ashgrove.Custodian, supply)
	w.ashgrove.awaitBalance(bob, 2_003)
	w.brindle.awaitBalance(bob, 125)
	if got := w.brindle.view(erc20.PackTotalSupply()); got != supply*protocol.Unit {
		w.t.Errorf("the supply is %s, not %d", got, supply)
	}
	w.awaitPage("/v1/transfers/deposits/2/1", `"minted"`)
}

func (w *world) awaitPause() {
	w.t.Helper()
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		w.awaitMetric("monitor", fmt.Sprintf(`trestle_monitor_paused{ledger=%q,route="brindle"} 1`, l.name))
	}
}

func (w *world) awaitPage(path, want string) {
	w.t.Helper()
	w.eventually(func() error {
		page, err := w.get(w.parties["api"].public, path)
		if err == nil && !strings.Contains(page, want) {
			err = fmt.Errorf("the API's %s lacks %s: %s", path, want, page)
		}
		return err
	})
}

func (w *world) awaitMetric(name, line string) {
	w.t.Helper()
	w.eventually(func() error {
		metrics, err := w.get(w.parties[name].ops, "/metrics")
		if err == nil && !strings.Contains(metrics, line+"\n") {
			err = fmt.Errorf("%s does not show %s", name, line)
		}
		return err
	})
}
