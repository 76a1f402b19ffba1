package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/serve"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const deliveryPromise = 30 * time.Second

type nodeRequest struct {
	ID     json.RawMessage
	Method string
	Params json.RawMessage
}

// nodeFront stands before a node. It may answer a request itself or leave it unanswered, and may change what the node sends.
type nodeFront struct {
	later  time.Duration // for each announcement of a block
	sick   atomic.Bool
	answer func(nodeRequest) (result any, taken bool) // a nil result is never sent
	alter  func([]byte) []byte
}

func (f *nodeFront) serve(t *testing.T, node network.Member) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		behind, response, err := websocket.DefaultDialer.Dial("ws://"+node.Address(network.PublicPort), nil)
		if err != nil {
			return
		}
		defer response.Body.Close()
		defer behind.Close()
		reader, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer reader.Close()
		var writing sync.Mutex
		reply := func(text []byte) {
			writing.Lock()
			defer writing.Unlock()
			_ = reader.WriteMessage(websocket.TextMessage, text)
		}
		go func() {
			for _, text, err := behind.ReadMessage(); err == nil; _, text, err = behind.ReadMessage() {
				if f.alter != nil && f.sick.Load() {
					text = f.alter(text)
				}
				if announcement := text; f.later > 0 && strings.Contains(string(text), "eth_subscription") {
					time.AfterFunc(f.later, func() { reply(announcement) })
				} else {
					reply(text)
				}
			}
		}()
		for _, text, err := reader.ReadMessage(); err == nil; _, text, err = reader.ReadMessage() {
			var request nodeRequest
			if _ = json.Unmarshal(text, &request); f.answer != nil && f.sick.Load() {
				if result, taken := f.answer(request); taken {
					if refusal, is := result.(error); is {
						encoded, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": request.ID, "error": map[string]any{"code": -32000, "message": refusal.Error()}})
						reply(encoded)
					} else if result != nil {
						encoded, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": request.ID, "result": result})
						reply(encoded)
					}
					continue
				}
			}
			_ = behind.WriteMessage(websocket.TextMessage, text)
		}
	}))
	t.Cleanup(server.Close)
	return "ws" + strings.TrimPrefix(server.URL, "http")
}

// startBehind starts a network whose coordinator has three nodes of Brindle: the one given, and two that are honest
// and current, but hear of each block 300 ms after it.
func startBehind(t *testing.T, nearest *nodeFront) *world {
	w := start(t, network.Options{Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	w.net.Process("coordinator-1").Kill()
	w.coordinateBehind(nearest)
	w.mints("while all is well", 3*deliveryPromise)
	nearest.sick.Store(true)
	return w
}

func (w *world) coordinateBehind(nearest *nodeFront) {
	member, _ := w.net.Member("coordinator-1")
	config, err := coordinator.LoadConfig(w.net.ConfigFile(member))
	w.must(err)
	config.Brindle.URLs = nil
	for _, f := range []*nodeFront{nearest, {later: 300 * time.Millisecond}, {later: 300 * time.Millisecond}} {
		config.Brindle.URLs = append(config.Brindle.URLs, f.serve(w.t, w.net.Validators(protocol.Brindle)[0]))
	}
	ended := make(chan error)
	go func() { ended <- serve.Run(w.t.Context(), config) }()
	w.t.Cleanup(func() { w.must(<-ended) })
}

func (w *world) mints(ref string, within time.Duration) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), within)
	defer cancel()
	if got, err := w.Pay(ctx, w.alice, client.Deposit(w.alice.Address(), 10_000*protocol.Unit, ref), client.WaitOptions{}); err != nil {
		w.t.Fatalf("%s: after %s the deposit is %q for %q", ref, within, got.Stage, got.Reason)
	}
}

// The node has every block first, but what it accepts reaches no block producer.
func TestOneBadNodeThatKeepsTransactionsStopsNoDelivery(t *testing.T) {
	var kept atomic.Int64
	w := startBehind(t, &nodeFront{answer: func(request nodeRequest) (any, bool) {
		var raw []hexutil.Bytes
		if request.Method != "eth_sendRawTransaction" || json.Unmarshal(request.Params, &raw) != nil {
			return nil, false
		}
		kept.Add(1)
		return crypto.Keccak256Hash(raw[0]), true
	}})
	defer func() { t.Logf("the node was given %d transactions", kept.Load()) }()
	w.mints("with one node of three keeping transactions", 3*deliveryPromise)
}

// The node announces blocks that are two higher than the ledger's, and that no other node has.
func TestOneBadNodeThatClaimsToBeAheadStopsNoDelivery(t *testing.T) {
	w := startBehind(t, &nodeFront{alter: func(text []byte) []byte {
		var news struct {
			Params struct {
				Result struct {
					Number *hexutil.Uint64
					Hash   common.Hash
				}
			}
		}
		if json.Unmarshal(text, &news) != nil || news.Params.Result.Number == nil {
			return text
		}
		head := news.Params.Result
		return []byte(strings.NewReplacer(
			fmt.Sprintf(`"number":"%s"`, *head.Number), fmt.Sprintf(`"number":"%s"`, *head.Number+2),
			head.Hash.Hex(), crypto.Keccak256Hash(head.Hash[:]).Hex(),
		).Replace(string(text)))
	}})
	w.mints("with one node of three claiming to be ahead", 3*deliveryPromise)
}

// The node announces blocks and answers the probes, which it does from memory, but nothing that needs its database.
func TestOneBadNodeThatHangsOnReadsDelaysNoReleaseBeyondThePromise(t *testing.T) {
	if os.Getenv("TRESTLE_SCALE") != "full" {
		t.Skip("it takes three minutes; set TRESTLE_SCALE=full")
	}
	w := startBehind(t, &nodeFront{answer: func(request nodeRequest) (any, bool) {
		return nil, slices.Contains([]string{"eth_call", "eth_getLogs", "eth_getBlockByHash"}, request.Method)
	}})
	vault := bridge.Bridge{RPC: ethrpc.Dial(genesis.Deployment.Ashgrove.ChainID, w.net.Validators(protocol.Ashgrove)[0].URL()), End: genesis.Deployment.Ashgrove}

	// One burn a second, each of which is final two seconds later.
	const toFinality = 2 * time.Second
	var finalAt []time.Time
	var waits []time.Duration
	for range 150 {
		next := time.After(time.Second)
		_, err := w.Send(t.Context(), w.alice, client.Burn(w.alice.Address(), protocol.Unit, fmt.Sprint(len(finalAt))))
		w.must(err)
		finalAt = append(finalAt, time.Now().Add(toFinality))
		head, err := vault.RPC.Head(t.Context())
		w.must(err)
		status, err := vault.Status(t.Context(), head.Hash)
		w.must(err)
		for uint64(len(waits)) < status.Cursors[0].Count {
			waits = append(waits, time.Since(finalAt[len(waits)]))
		}
		<-next
	}
	released := len(waits)
	for _, at := range finalAt[released:] {
		waits = append(waits, time.Since(at))
	}
	slices.Sort(waits)
	p99 := waits[len(waits)*99/100]
	if t.Logf("p99 is %s, and %d of %d burns have been released", p99.Round(time.Second), released, len(finalAt)); p99 >= deliveryPromise {
		t.Fail()
	}
}

// The node has the true blocks, and has them first. It only misstates the coordinator's nonce.
func TestANodeThatInventsStateStopsNoDelivery(t *testing.T) {
	w := startBehind(t, &nodeFront{answer: func(request nodeRequest) (any, bool) {
		return hexutil.Uint64(1_000), request.Method == "eth_getTransactionCount"
	}})
	w.mints("with one node of three misstating the nonce", deliveryPromise)
}

// Each lie is told to a new coordinator from its start, by the node of Brindle that has every block first.
func TestNoLieOfOneNodeStopsADelivery(t *testing.T) {
	w := start(t, network.Options{Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	w.net.Process("coordinator-1").Kill()
	always := func(method string, result any) func(nodeRequest) (any, bool) {
		return func(request nodeRequest) (any, bool) { return result, request.Method == method }
	}
	replace := func(pattern, with string) func([]byte) []byte {
		compiled := regexp.MustCompile(pattern)
		return func(text []byte) []byte { return compiled.ReplaceAll(text, []byte(with)) }
	}
	for name, liar := range map[string]*nodeFront{
		"a contract that is blank":   {answer: always("eth_call", make(hexutil.Bytes, 8_192))},
		"a base fee above the limit": {alter: replace(`"baseFeePerGas":"\w+"`, `"baseFeePerGas":"0xffffffffffff"`)},
		"estimates that revert":      {answer: always("eth_estimateGas", errors.New("execution reverted: no"))},
		"a tiny fee cap":             {answer: always("eth_sendRawTransaction", errors.New("underpriced, and exceeds the configured cap (1 wei)"))},
	} {
		t.Run(name, func(t *testing.T) {
			own := *w
			own.t = t
			liar.sick.Store(true)
			own.coordinateBehind(liar)
			own.mints(name, deliveryPromise)
		})
	}
}

// The first nodes that the client lists change each receipt of Ashgrove. The others are honest, and farther away.
func TestNodesThatWithholdOrChangeAReceiptHideNoDeposit(t *testing.T) {
	w := start(t, network.Options{Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	minted, err := w.Pay(w.ctx, w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"), client.WaitOptions{Final: true})
	w.must(err)
	withhold := func(reply, _ map[string]any) {
		delete(reply, "result")
		reply["error"] = map[string]any{"code": -32003, "message": "response too large"}
	}
	for name, c := range map[string]struct {
		bad, honest int
		change      func(reply, receipt map[string]any)
	}{
		"too large for one of two":   {1, 1, withhold},
		"too large for two of three": {2, 1, withhold},
		"reverted":                   {1, 2, func(_, receipt map[string]any) { receipt["status"] = "0x0" }},
		"without logs":               {1, 2, func(_, receipt map[string]any) { receipt["logs"] = []any{} }},
	} {
		front := &nodeFront{alter: func(text []byte) []byte {
			var reply map[string]any
			_ = json.Unmarshal(text, &reply)
			if receipt, _ := reply["result"].(map[string]any); receipt["cumulativeGasUsed"] != nil {
				c.change(reply, receipt)
				text, _ = json.Marshal(reply)
			}
			return text
		}}
		front.sick.Store(true)
		node, config := w.net.Validators(protocol.Ashgrove)[0], w.clientFile().Config
		config.Ashgrove.URLs = nil
		for range c.bad {
			config.Ashgrove.URLs = append(config.Ashgrove.URLs, front.serve(t, node))
		}
		for range c.honest {
			address, _ := w.distant(node, 20*time.Millisecond)
			config.Ashgrove.URLs = append(config.Ashgrove.URLs, "ws://"+address)
		}
		got, err := w.connect(config).Wait(w.forAtMost(networktest.Patience), minted.Source.Hash, client.WaitOptions{})
		if err != nil || got[0].Stage != transfer.Minted {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}
