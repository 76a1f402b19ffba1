package chain_test

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/chain"
)

// mute is a healthy node in every way, but its subscriptions announce nothing.
type mute struct{ height atomic.Uint64 }

func (*mute) ChainId() hexutil.Uint64       { return chainID } //nolint:revive,staticcheck // It names the RPC method.
func (*mute) Syncing() bool                 { return false }
func (m *mute) BlockNumber() hexutil.Uint64 { return hexutil.Uint64(m.height.Load()) }

func (m *mute) GetBlockByNumber(string, bool) json.RawMessage {
	return json.RawMessage(block(int(m.height.Load())))
}

func (*mute) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	notifier, _ := rpc.NotifierFromContext(ctx)
	return notifier.CreateSubscription(), nil
}

func TestASubscriptionThatFallsSilentIsReplaced(t *testing.T) {
	t.Parallel()
	node, handler := new(mute), rpc.NewServer()
	node.height.Store(5)
	if err := handler.RegisterName("eth", node); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(handler.WebsocketHandler(nil))
	defer server.Close()

	nodes := chain.Dial(chainID, strings.Replace(server.URL, "http", "ws", 1))
	heard := make(chan struct{}, 2)
	go nodes.Watch(t.Context(), func() { heard <- struct{}{} })
	<-heard
	node.height.Store(6)
	select {
	case <-heard:
	case <-time.After(20 * time.Second):
		t.Fatal("the head stays at block 5")
	}
}
