//go:build anvil

package anvil

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
)

// tagDistance is how far anvil's finalized block is behind its head: two epochs.
const tagDistance = 520

// Both ledgers wait for their finalized block. The test mines the blocks in between at once.
func TestFinalityByTag(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(l *ledger) { startAnvilWith(l, "--slots-in-an-epoch", fmt.Sprint(tagDistance/2)) })
	a, b := w.ashgrove, w.brindle
	w.makeKeys(nil)
	w.issueDollars()
	w.fund("deployer", "alice", "coordinator", "monitor")
	mine := func(l *ledger, blocks int) { l.do("anvil_mine", hexutil.Uint64(blocks), hexutil.Uint64(0)) }

	deployer := w.parties["deployer"]
	deployer.write("config.toml", strings.ReplaceAll(w.plan(), "deepest_reorg = 2", "finality_tag = 'finalized'"))
	deploying := deployer.begin([]string{"deploy", "--send"})
	for side, l := range []*ledger{a, b} {
		w.eventually(func() error {
			if l.number("eth_getTransactionCount", deployer.account, "latest") < creations[side] {
				return fmt.Errorf("not all has been created on %s", l.name)
			}
			return nil
		})
		mine(l, tagDistance)
	}
	w.must(deploying.Finish())
	w.shareDeployment()
	w.launch(signers[:3]...)
	w.launch("coordinator", "monitor", "api")

	alice := w.parties["alice"]
	a.transact(&a.Token, erc20.PackApprove(a.Bridge, dollars(100_000)))
	deposit := func(amount int64) *types.Receipt {
		return a.transact(&a.Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: alice.account, Amount: dollars(amount)}))
	}
	shows := func(tx *types.Receipt, want string) {
		t.Helper()
		w.eventually(func() error {
			if body, err := w.get(w.parties["api"].public, "/v1/transactions/"+tx.TxHash.Hex()); err != nil || !strings.Contains(body, want) {
				return fmt.Errorf("the API does not show %s: %s: %w", want, body, err)
			}
			return nil
		})
	}

	// One deposit is before the blocks that the reorg replaces, and one is in them, with nearly 500 confirmations.
	release := a.hold()
	kept := deposit(100)
	var fork string
	w.must(a.client.Call(&fork, "evm_snapshot"))
	lost := deposit(7)
	mine(a, 499)
	shows(lost, `"have":500`)
	shows(kept, `"reason":"depth"`)
	alice.write("config.toml", strings.Replace(alice.config(), "[ashgrove]\n", "[ashgrove]\nmax_head_age = '1h'\n", 1)) // It is held, so it idles.
	if output, _ := alice.try("status", kept.TxHash.Hex(), "--timeout", "10s"); !strings.Contains(output, "501 of 521") {
		t.Errorf("the client does not count toward the tag:\n%s", output)
	}
	alice.write("config.toml", alice.config())
	a.do("evm_revert", fork)
	deposit(30) // It takes the lost deposit's number.
	mine(a, tagDistance+1)
	release()
	b.awaitBalance(alice.account, 130)
	shows(kept, `"stage":"minted"`)

	// The same reorg on Brindle undoes a mint, which is delivered again, and a burn, which is never released.
	release = b.hold()
	w.must(b.client.Call(&fork, "evm_snapshot"))
	deposit(5)
	mine(a, tagDistance)
	b.awaitBalance(alice.account, 135)
	alice.expect(0, "", "burn", "50", "--to", bob.Hex())
	mine(b, 498)
	b.do("evm_revert", fork)
	mine(b, 501)
	release()
	b.awaitBalance(alice.account, 135)
	alice.expect(0, "", "burn", "20", "--to", bob.Hex())
	mine(b, tagDistance)
	a.awaitBalance(bob, 20)
	a.awaitBalance(a.Custodian, 115)
	shows(kept, `"final":true`)
	alice.expect(0, "", "audit")
	if status, err := w.get(w.parties["api"].public, "/v1/status"); err != nil || strings.Contains(status, `"paused":true`) {
		t.Errorf("the bridge is paused: %s: %v", status, err)
	}
}
