//go:build anvil

package anvil

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/version"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// issuer is the first of the accounts that anvil unlocks. It owns the dollar, and sends in bulk.
var issuer = common.HexToAddress("0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266")

// issuerKey is the well-known key of that account.
const issuerKey = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"

var erc20 = bindings.NewDollarToken()

// ledger is one node, as the test itself reaches it: directly, and by none of the bridge's code.
type ledger struct {
	*world
	protocol.End
	name     string
	address  string
	client   *rpc.Client
	txGas    uint64    // what the test gives its own transactions
	provider *provider // what the bridge goes through, or nil
}

func startAnvil(l *ledger) { startAnvilWith(l) }

func startAnvilWith(l *ledger, options ...string) {
	l.start(l.name, append([]string{filepath.Join(networktest.Root(l.t), "scripts", "anvil"), "--port", l.port(), "--chain-id", fmt.Sprint(l.ChainID),
		"--block-time", "1", "--hardfork", "osaka", "--enable-tx-gas-limit", "--cache-path", l.t.TempDir(), "--quiet"}, options...)...)
}

// gethVersion is that of the go-ethereum in go.mod, which is the one that the Makefile installs.
var gethVersion = fmt.Sprintf("v%d.%d.%d", version.Major, version.Minor, version.Patch)

// fork names the rules of a geth chain.
type fork string

const (
	osaka     fork = "Osaka"
	amsterdam fork = "Amsterdam"
	// development is what `geth --dev` has: Amsterdam's prices for storage, under Osaka's other rules.
	development fork = "development"
)

func geth(rules fork) func(*ledger) { return func(l *ledger) { l.startGeth(rules) } }

// startGeth starts a chain in development mode. The node prunes, and its RPC limits are the defaults.
func (l *ledger) startGeth(rules fork) {
	geth, dir := built(l.t, ".tools", "geth-"+gethVersion, "geth"), filepath.Join(l.dir, l.name)
	genesis := core.DeveloperGenesisBlock(60_000_000, &issuer)
	genesis.Config.ChainID = new(big.Int).SetUint64(l.ChainID)
	if rules != development {
		genesis.Config.BogotaTime, genesis.GasLimit = nil, 150_000_000 // EIP-8037 prices state for blocks of this size.
	}
	if rules == amsterdam { // A transaction may have more than MaxTxGas, to pay for new state.
		genesis.Config.AmsterdamTime, l.txGas = new(uint64), 100_000_000
	}
	text, err := json.Marshal(genesis)
	l.must(err)
	l.must(os.WriteFile(dir+".json", text, 0o600))
	if output, err := exec.CommandContext(l.t.Context(), geth, "init", "--datadir", dir, dir+".json").CombinedOutput(); err != nil {
		l.t.Fatalf("geth init: %v\n%s", err, output)
	}
	// In development mode geth unlocks the first account of its keystore.
	accounts := keystore.NewKeyStore(filepath.Join(dir, "keystore"), keystore.LightScryptN, keystore.LightScryptP)
	_, err = accounts.ImportECDSA(crypto.ToECDSAUnsafe(common.FromHex(issuerKey)), "")
	l.must(err)
	l.start(l.name, geth, "--datadir", dir, "--ipcdisable", "--http", "--http.port", l.port(), "--ws", "--ws.port", l.port(),
		"--miner.gaslimit", fmt.Sprint(genesis.GasLimit), "--dev", "--dev.period", "1")
}

// setGethBlockTime restarts geth, which keeps its chain.
func (l *ledger) setGethBlockTime(seconds int) {
	geth := l.processes.Process(l.name)
	geth.Command[len(geth.Command)-1] = fmt.Sprint(seconds)
	l.must(geth.Restart())
	l.eventually(func() error { return l.client.Call(nil, "eth_blockNumber") })
}

// beginAmsterdam restarts geth with the fork a few seconds ahead, and waits for its first block.
func (l *ledger) beginAmsterdam() {
	geth := l.processes.Process(l.name)
	geth.Command = append(geth.Command, "--override.amsterdam", fmt.Sprint(time.Now().Unix()+5))
	l.must(geth.Restart())
	l.eventually(func() error {
		var head types.Header
		err := l.client.Call(&head, "eth_getBlockByNumber", "latest", false)
		if err == nil && head.BlockAccessListHash == nil {
			err = fmt.Errorf("block %d is before the fork", head.Number)
		}
		return err
	})
}

func (l *ledger) port() string { return l.address[strings.LastIndex(l.address, ":")+1:] }

func (w *world) startLedger(name string, chainID uint64, startNode func(*ledger)) *ledger {
	l := &ledger{world: w, name: name, address: w.newAddress(), txGas: params.MaxTxGas, End: protocol.End{ChainID: chainID}}
	startNode(l)
	var err error
	l.client, err = rpc.Dial("http://" + l.address)
	w.must(err)
	w.eventually(func() error { return l.client.Call(nil, "eth_blockNumber") })
	if l.txGas > params.MaxTxGas {
		return l
	}

	tooMuch := map[string]any{"from": issuer, "to": issuer, "gas": hexutil.Uint64(params.MaxTxGas + 1)}
	if err := l.client.Call(nil, "eth_sendTransaction", tooMuch); err == nil || !strings.Contains(err.Error(), "gas") {
		w.t.Fatalf("the node does not enforce the limit on a transaction's gas: %v", err)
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
func (l *ledger) transact(to *common.Address, input []byte) *types.Receipt {
	l.t.Helper()
	return l.await(l.send(map[string]any{"to": to, "input": hexutil.Bytes(input), "gas": hexutil.Uint64(l.txGas)}))
}

// transactAll is transact for several transactions, which share blocks.
func (l *ledger) transactAll(txs []thirdparty.Tx) (receipts []*types.Receipt) {
	l.t.Helper()
	var hashes []common.Hash
	nonce := l.number("eth_getTransactionCount", issuer, "latest")
	for i, tx := range txs {
		hashes = append(hashes, l.send(map[string]any{
			"to": tx.To, "input": hexutil.Bytes(tx.Data), "gas": hexutil.Uint64(l.txGas), "nonce": hexutil.Uint64(nonce + uint64(i)),
		}))
	}
	for _, hash := range hashes {
		receipts = append(receipts, l.await(hash))
	}
	return receipts
}

func (l *ledger) send(tx map[string]any) (hash common.Hash) {
	l.t.Helper()
	tx["from"] = issuer
	l.must(l.client.Call(&hash, "eth_sendTransaction", tx))
	return hash
}

func (l *ledger) await(hash common.Hash) (receipt *types.Receipt) {
	l.t.Helper()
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

// word calls a view that returns one word.
func (l *ledger) word(contract common.Address, input []byte) (word common.Hash) {
	l.t.Helper()
	l.must(l.client.Call(&word, "eth_call", map[string]any{"to": contract, "input": hexutil.Bytes(input)}, "latest"))
	return word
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

// setGasLimit returns once the head has the limit. Anvil loses a limit that is set while it mines a block.
func (l *ledger) setGasLimit(limit hexutil.Uint64) {
	l.t.Helper()
	l.eventually(func() error {
		l.do("evm_setBlockGasLimit", limit)
		l.do("evm_mine")
		var head struct{ GasLimit hexutil.Uint64 }
		if l.must(l.client.Call(&head, "eth_getBlockByNumber", "latest", false)); head.GasLimit != limit {
			return fmt.Errorf("the gas limit is still %d", head.GasLimit)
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
