//go:build anvil

package anvil

import (
	"fmt"
	"math/big"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// issuer is the first of the accounts that anvil unlocks. It owns the dollar, and sends in bulk.
var issuer = common.HexToAddress("0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266")

var erc20 = bindings.NewDollarToken()

// ledger is one anvil, as the test itself reaches it: directly, and by none of the bridge's code.
type ledger struct {
	*world
	protocol.End
	name     string
	address  string
	client   *rpc.Client
	provider *provider // what the bridge goes through, or nil
}

func (w *world) startLedger(name string, chainID uint64) *ledger {
	l := &ledger{world: w, name: name, address: w.newAddress(), End: protocol.End{ChainID: chainID}}
	_, port, _ := strings.Cut(l.address, ":")
	w.start(name, filepath.Join(networktest.Root(w.t), "scripts", "anvil"), "--port", port, "--chain-id", fmt.Sprint(chainID),
		"--block-time", "1", "--hardfork", "osaka", "--enable-tx-gas-limit", "--cache-path", w.t.TempDir(), "--quiet")
	var err error
	l.client, err = rpc.Dial("http://" + l.address)
	w.must(err)
	w.eventually(func() error { return l.client.Call(nil, "eth_blockNumber") })

	tooMuch := map[string]any{"from": issuer, "to": issuer, "gas": hexutil.Uint64(params.MaxTxGas + 1)}
	if err := l.client.Call(nil, "eth_sendTransaction", tooMuch); err == nil || !strings.Contains(err.Error(), "gas") {
		w.t.Fatalf("anvil does not enforce the limit on a transaction's gas: %v", err)
	}
	return l
}

// url is how one party reaches the ledger.
func (l *ledger) url(party string) string {
	if l.provider != nil {
		return l.provider.URL + "/v2/" + apiKey(party)
	}
	return "ws://" + l.address
}

func (l *ledger) do(method string, args ...any) {
	l.t.Helper()
	l.must(l.client.Call(nil, method, args...))
}

func (l *ledger) fund(account common.Address) {
	l.do("anvil_setBalance", account, (*hexutil.Big)(new(big.Int).Mul(big.NewInt(1_000), big.NewInt(params.Ether))))
}

// transact sends from the issuer, and waits for success. A nil address creates a contract.
func (l *ledger) transact(to *common.Address, input []byte) (receipt *types.Receipt) {
	l.t.Helper()
	var hash common.Hash
	l.must(l.client.Call(&hash, "eth_sendTransaction",
		map[string]any{"from": issuer, "to": to, "input": hexutil.Bytes(input), "gas": hexutil.Uint64(params.MaxTxGas)}))
	l.eventually(func() error {
		if err := l.client.Call(&receipt, "eth_getTransactionReceipt", hash); err != nil || receipt == nil {
			return fmt.Errorf("no receipt for %s: %w", hash, err)
		}
		return nil
	})
	if receipt.Status != types.ReceiptStatusSuccessful {
		l.t.Fatalf("%s: transaction %s reverted", l.name, hash)
	}
	return receipt
}

func (l *ledger) number(method string, args ...any) uint64 {
	l.t.Helper()
	var text string
	l.must(l.client.Call(&text, method, args...))
	value, _ := new(big.Int).SetString(text, 0)
	return value.Uint64()
}

func (l *ledger) view(input []byte) protocol.Amount {
	l.t.Helper()
	return protocol.Amount(l.number("eth_call", map[string]any{"to": l.Token, "input": hexutil.Bytes(input)}, "latest"))
}

func (l *ledger) balance(account common.Address) protocol.Amount {
	l.t.Helper()
	return l.view(erc20.PackBalanceOf(account))
}

func (l *ledger) awaitBalance(account common.Address, dollars protocol.Amount) {
	l.t.Helper()
	l.eventually(func() error {
		if got := l.balance(account); got != dollars*protocol.Unit {
			return fmt.Errorf("%s has %s on %s, not %d", account, got, l.name, uint64(dollars))
		}
		return nil
	})
}

// hold makes a block for each transaction and no other, so that a reorg has exactly the depth that is meant.
func (l *ledger) hold() (release func()) {
	l.do("evm_setIntervalMining", 0)
	l.do("evm_setAutomine", true)
	return func() { l.do("evm_setIntervalMining", 1) }
}
