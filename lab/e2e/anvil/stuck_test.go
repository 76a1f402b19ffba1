//go:build anvil

package anvil

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// An earlier run has left an approval and a deposit in geth's pool, which offer less than the base fee ever falls to.
// The node does not show them.
func TestARetryGetsPastAStuckPaymentOnlyWithReplacePending(t *testing.T) {
	t.Parallel()
	w := newWorld(t, geth(osaka))
	w.makeKeys(nil)
	a, deployer, alice := w.ashgrove, w.parties["deployer"], w.parties["alice"]
	node := w.processes.Process(a.name)
	node.Command = append(node.Command, "--ws.api", "eth")
	w.must(node.Restart())
	w.eventually(func() error { return a.client.Call(nil, "eth_blockNumber") })
	for _, l := range []*ledger{a, w.brindle} {
		for _, p := range []*party{deployer, alice} {
			l.await(l.send(map[string]any{"to": p.account, "value": (*hexutil.Big)(new(big.Int).Mul(big.NewInt(100), big.NewInt(params.Ether)))}))
		}
	}
	w.issueDollars()
	deployer.write("config.toml", w.plan())
	deployer.expect(0, "", "deploy", "--send")
	w.shareDeployment()

	key := keys.InMemory(alice.stealKey())
	leave := func(nonce uint64, to common.Address, data []byte) {
		tx := must.Get(keys.SignTx(key, &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(a.ChainID), Nonce: nonce, GasTipCap: common.Big1, GasFeeCap: common.Big2, Gas: 500_000, To: &to, Data: data,
		}))
		a.do("eth_sendRawTransaction", hexutil.Bytes(must.Get(tx.MarshalBinary())))
	}
	leave(0, a.Token, erc20.PackApprove(a.Bridge, dollars(7)))
	batch := batchOf(protocol.AppendPayment(nil, alice.account, 7*protocol.Unit))
	batch.Groups[0].Texts = crypto.Keccak256([]byte("r"))
	leave(1, a.Bridge, vault.PackDepositMany(0, batch))
	w.eventually(func() error {
		if a.number("eth_getTransactionCount", alice.account, "pending") < 2 {
			return errors.New("the pool lacks them")
		}
		return nil
	})

	alice.expect(1, "with nonce 0 is in the way", "deposit", "7", "--ref", "r", "--timeout", "20s")
	if used := a.number("eth_getTransactionCount", alice.account, "latest"); used != 0 {
		t.Fatalf("without the flag, %d nonces were used", used)
	}
	alice.expect(0, "paid already", "deposit", "7", "--ref", "r", "--replace-pending")
	if locked := a.balance(a.Custodian); locked != 7*protocol.Unit {
		t.Errorf("the Escrow has %s", locked)
	}
}
