package ledger_test

import (
	"bytes"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

func deploy(gas uint64, code []byte) *types.Transaction {
	return newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = nil, gas, code })
}

func TestNoTransactionOrCallGetsAWholeBlocksGas(t *testing.T) {
	t.Parallel()
	node := member{Node: ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded()}).Nodes[1]}
	client := dial(t, node.HTTP)
	// PUSH0 JUMPDEST PUSH1 1 ADD DUP1 DUP1 TSTORE PUSH1 1 JUMP fills transient storage until its gas is gone.
	hog := common.FromHex("5f5b60010180805d600156")
	for _, gas := range []uint64{ledger.DefaultGasLimit, ledger.DefaultMaxTxGas + 1} {
		if err := client.SendTransaction(t.Context(), deploy(gas, hog)); !refused(err) {
			t.Fatalf("a transaction with %d gas: %v", gas, err)
		}
	}
	awaitReceipt(t, client, send(t, client, deploy(ledger.DefaultMaxTxGas, nil)))
	gasLeft := program.New().Op(vm.GAS).Push0().Op(vm.MSTORE).Return(0, 32).Bytes()
	if gas := new(big.Int).SetBytes(must.Get(client.CallContract(t.Context(), ethereum.CallMsg{Data: gasLeft}, nil))); gas.Uint64() > ledger.DefaultMaxTxGas {
		t.Errorf("a call has %s gas", gas)
	}
}

// Under Prague's prices, this use of MODEXP would take about 10 s for the most gas that a transaction may have.
func TestSlowestTransactionKeepsNoBlockWaitingForLong(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	follower := c.members[1]
	size := func(n byte) []byte { return common.Hash{31: n}.Bytes() }
	input := slices.Concat(size(8), size(81), size(8), bytes.Repeat([]byte{0xf3}, 8), bytes.Repeat([]byte{0xff}, 88), []byte{0xfe})
	code, loop := program.New().Mstore(input, 0).Jumpdest()
	code.Push0().Push0().Push(len(input)).Push0().Push(5).Op(vm.GAS, vm.STATICCALL, vm.POP).Jump(loop)
	hog := deploy(ledger.DefaultMaxTxGas, code.Bytes())
	sendUntilAccepted(t, follower, hog)

	sent := must.Get(c.control[0].Status(t.Context()))
	time.Sleep(2*time.Second + outageLimit)
	if follower.AwaitStatus().Seq < sent.Seq+2 { // one block may have been under way
		t.Error("the ledger stood still")
	}
	if receipt := awaitReceipt(t, dial(t, follower.HTTP), hog); receipt.GasUsed != hog.Gas() {
		t.Errorf("it paid for %d gas", receipt.GasUsed)
	}
}

func TestBatchOfMillionsOfCallsCostsANodeLittle(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Followers: 1})
	follower := c.members[1]
	body := "[" + strings.Repeat("{},", 5_000_000) + "{}]"
	post := func(want string) {
		for _, path := range []string{"", ledger.ProviderPath} {
			response, err := http.Post(follower.HTTP+path, "application/json", strings.NewReader(body))
			must.NoError(t, err)
			reply := string(must.Get(io.ReadAll(io.LimitReader(response.Body, 1<<20))))
			if must.Do(response.Body.Close()); len(reply) == 1<<20 || !strings.Contains(reply, want) {
				t.Fatalf("%q answered %d bytes or more: %.200s", path, len(reply), reply)
			}
		}
	}
	post("batch too large")
	for _, path := range []string{"", ledger.ProviderPath} {
		socket, response, err := websocket.DefaultDialer.Dial(follower.WS+path, nil)
		must.NoError(t, err)
		must.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(body)))
		if _, reply, err := socket.ReadMessage(); !strings.Contains(string(reply), "batch too large") {
			t.Errorf("the socket of %q answered %.200s, %v", path, reply, err)
		}
		_, _ = socket.Close(), response.Body.Close()
	}
	c.members[0].process.Kill()
	must.NoError(t, follower.process.Kill()())
	follower.AwaitStatus()
	post("catching up")
	if peak := follower.process.Usage().PeakRSSBytes >> 20; peak > 2<<10 {
		t.Errorf("it peaked at %d MiB", peak)
	}
}

// Bug checks-12. Values that are nested need no commas.
func TestCallWithMillionsOfNestedValuesIsRefused(t *testing.T) {
	t.Parallel()
	node := ledgertest.Start(t, ledgertest.Options{}).Nodes[0]
	for open, closing := range map[string]string{`{"":`: "}", "[": "]"} {
		nested := strings.Repeat(open, 5_000) + "0" + strings.Repeat(closing, 5_000)
		body := `{"jsonrpc":"2.0","id":1,"method":"eth_getLogs","params":[{"topics":[` + strings.Repeat(nested+",", 600) + `0]}]}`
		response, err := http.Post(node.HTTP, "application/json", strings.NewReader(body))
		must.NoError(t, err)
		reply := string(must.Get(io.ReadAll(response.Body)))
		if must.Do(response.Body.Close()); !strings.Contains(reply, "too many values") {
			t.Errorf("values nested in %s got %.200s", open, reply)
		}
	}
}

// Arguments are decoded whole before they are counted, and each of these takes 400 bytes.
func TestCallWithMillionsOfArgumentsCostsANodeLittle(t *testing.T) {
	t.Parallel()
	node := startCluster(t, ledgertest.Options{}).members[0]
	simulate := func(calls int) string {
		return `{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[` +
			strings.Repeat("{},", calls-1) + `{}]}]},"latest"]}`
	}
	for _, path := range []string{"", ledger.ProviderPath} {
		for calls, want := range map[int]string{100_000: "too many calls", 5_000_000: "too many values"} {
			response, err := http.Post(node.HTTP+path, "application/json", strings.NewReader(simulate(calls)))
			must.NoError(t, err)
			reply := string(must.Get(io.ReadAll(response.Body)))
			if must.Do(response.Body.Close()); !strings.Contains(reply, want) {
				t.Errorf("%q answered %d calls with %.200s", path, calls, reply)
			}
		}
		socket, response, err := websocket.DefaultDialer.Dial(node.WS+path, nil)
		must.NoError(t, err)
		must.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(simulate(5_000_000))))
		if _, reply, err := socket.ReadMessage(); err == nil && !strings.Contains(string(reply), "parse error") {
			t.Errorf("the socket of %q answered %.200s", path, reply)
		}
		_, _ = socket.Close(), response.Body.Close()
	}
	if peak := node.process.Usage().PeakRSSBytes >> 20; peak > 2<<10 {
		t.Errorf("it peaked at %d MiB", peak)
	}
}

func TestATransactionMayBeAsLargeAsConfigured(t *testing.T) {
	t.Parallel()
	nodes := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) { c.Chain.MaxTxKiB = 1024 }}).Nodes
	client := dial(t, nodes[1].HTTP)
	sized := func(kib int) *types.Transaction {
		return newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 20_000_000, make([]byte, kib<<10) })
	}
	expectError(t, client.SendTransaction(t.Context(), sized(1024)), "oversized data")
	awaitReceipt(t, client, send(t, client, sized(1023)))
}
