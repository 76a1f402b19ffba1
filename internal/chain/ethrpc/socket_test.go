package ethrpc_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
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
		if request.Method != "eth_getRawTransactionByHash" {
			return []string{healthyReply(request)}
		}
		return []string{fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"result":"0x%s"}`, request.ID, long)}
	})
	call := func(ctx context.Context) error {
		_, err := ethrpc.Request[string](ctx, node, "eth_getRawTransactionByHash")
		return err
	}
	// One at a time, since on a slow machine a reply that waits behind nine others outlasts its request.
	step := ethrpc.WithBudget(t.Context())
	for reply := 1; reply <= 10; reply++ {
		if err := call(step); reply <= 8 && err != nil || reply > 8 && !strings.Contains(fmt.Sprint(err), "longer together") {
			t.Errorf("reply %d of 8 MiB gives %v", reply, err)
		}
	}
	if err := call(ethrpc.WithBudget(t.Context())); err != nil {
		t.Errorf("the next step gets %v", err)
	}
}
