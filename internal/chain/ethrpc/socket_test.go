package ethrpc_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const namelessRefusal = `{"jsonrpc":"2.0","id":null,"error":{"code":-32007,"message":"Request is too big"}}`

// overSocket dials a node that sends the messages which answer returns for each request.
func overSocket(t *testing.T, answer func(rpcRequest) []string) *ethrpc.Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connection, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer connection.Close()
		for request := (rpcRequest{}); connection.ReadJSON(&request) == nil; {
			for _, text := range answer(request) {
				_ = connection.WriteMessage(websocket.TextMessage, []byte(text))
			}
		}
	}))
	t.Cleanup(server.Close)
	node := ethrpc.Dial(chainID, strings.Replace(server.URL, "http", "ws", 1))
	t.Cleanup(node.Close)
	return node
}

// A call is under way when the node refuses another request, and is answered afterwards.
func TestARefusalWithoutAnIDEndsItsRequestAndNoOther(t *testing.T) {
	t.Parallel()
	var held string
	arrived, called := make(chan struct{}), make(chan error)
	node := overSocket(t, func(request rpcRequest) []string {
		switch request.Method {
		case "eth_call":
			held = healthyReply(request)
			close(arrived)
			return nil
		case "eth_getBlockByNumber":
			return []string{namelessRefusal, held}
		}
		return []string{healthyReply(request)}
	})
	go func() {
		_, err := node.Call(t.Context(), ethereum.CallMsg{}, common.Hash{})
		called <- err
	}()
	<-arrived
	if _, err := node.HeaderByNumber(t.Context(), 5); !ethrpc.IsTooLarge(err) {
		t.Errorf("the refused request gave %v", err)
	}
	if err := <-called; err != nil {
		t.Errorf("the other gave %v", err)
	}
}

func TestTheRefusalOfARequestThatWasGivenUpFailsNoOther(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	node := overSocket(t, func(request rpcRequest) []string {
		switch request.Method {
		case "eth_call":
			giveUp()
			return nil
		case "eth_getBlockByNumber":
			return []string{namelessRefusal, healthyReply(request)}
		}
		return []string{healthyReply(request)}
	})
	_, _ = node.Call(ctx, ethereum.CallMsg{}, common.Hash{})
	if _, err := node.HeaderByNumber(t.Context(), 5); err != nil {
		t.Error(err)
	}
}

func TestARefusalWithoutAnIDDoesNotShowThatATransactionWasRefused(t *testing.T) {
	t.Parallel()
	node := overSocket(t, func(request rpcRequest) []string {
		if request.Method == "eth_sendRawTransaction" {
			return []string{namelessRefusal}
		}
		return []string{healthyReply(request)}
	})
	if err := node.Send(t.Context(), types.NewTx(&types.LegacyTx{})); !ethrpc.IsTooLarge(err) || ethrpc.IsRefusal(err) {
		t.Errorf("it gave %v", err)
	}
}

func TestAStepKeepsNoMoreRepliesThanItsBudget(t *testing.T) {
	t.Parallel()
	const replyBytes = 8 << 20
	long := strings.Repeat("0", replyBytes-4)
	node := overSocket(t, func(request rpcRequest) []string {
		if request.Method != "eth_call" {
			return []string{healthyReply(request)}
		}
		return []string{fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"result":"0x%s"}`, request.ID, long)}
	})
	call := func(ctx context.Context, _ int) ([]byte, error) {
		return node.Call(ctx, ethereum.CallMsg{}, common.Hash{})
	}
	outputs, err := ethrpc.Each(ethrpc.WithBudget(t.Context()), node, 10, call)
	if kept := len(slices.DeleteFunc(outputs, func(output []byte) bool { return output == nil })); kept != 8 || err == nil {
		t.Errorf("%d replies of 8 MiB were kept: %v", kept, err)
	}
	if _, err := call(ethrpc.WithBudget(t.Context()), 0); err != nil {
		t.Errorf("the next step gets %v", err)
	}
}
