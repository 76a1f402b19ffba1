package client

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// A relayer has wrapped a deposit in a transaction that logs more than the node will send. The node gives everything else.
func TestADepositIsFoundInATransactionWhoseReceiptIsTooLarge(t *testing.T) {
	if found, err := receiptWithout(t, "eth_getTransactionReceipt"); err != nil || found.Status != 1 || len(found.events) != 1 {
		t.Fatalf("%+v, %v", found, err)
	}
}

// The bridge's own logs of that block are too large as well.
func TestADepositIsFoundWhenItsReceiptAndItsBlockAreTooLarge(t *testing.T) {
	_, err := receiptWithout(t, "eth_getTransactionReceipt", "eth_getLogs")
	knownbug.Expect(t, "rpc-2", "response too large", err)
}

// receiptWithout reads a deposit's receipt from a node whose replies to some methods are too large, unless they name a topic.
func receiptWithout(t *testing.T, tooLarge ...string) (*receipt, error) {
	chain := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	head, end := chain.Mine(10), chain.Bridge().End
	logs := must.Get(chain.Logs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big1, ToBlock: common.Big1}))
	results := map[string]any{
		"eth_chainId": "0x1", "eth_syncing": false, "eth_getLogs": logs,
		"eth_getBlockByNumber":     map[string]any{"number": "0x1", "hash": head.Hash},
		"eth_getTransactionByHash": map[string]any{"blockNumber": "0x1", "blockHash": head.Hash},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Method string
			Params json.RawMessage
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		reply := map[string]any{"result": results[request.Method]}
		if slices.Contains(tooLarge, request.Method) && !bytes.Contains(request.Params, []byte("topics")) {
			reply = map[string]any{"error": map[string]any{"code": -32003, "message": "response too large"}}
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(server.Close)
	l := &endpoint{nodes: ethrpc.Dial(1, server.URL), contract: end.Bridge}
	t.Cleanup(l.nodes.Close)
	l.RPC, l.End = l.nodes, end

	return must.Get(l.look(t.Context())).receipt(t.Context(), logs[0].TxHash)
}
