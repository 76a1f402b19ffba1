package ethrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// mute is a healthy node in every way, but its subscriptions announce nothing.
type mute struct {
	height   atomic.Uint64
	refusals atomic.Int32 // how many of the next probes meet a rate limit
	probes   atomic.Int32
	client   *ethrpc.Node // that watches it
}

func (*mute) ChainId() hexutil.Uint64 { return chainID } //nolint:revive,staticcheck // It names the RPC method.

func (m *mute) BlockNumber() (hexutil.Uint64, error) {
	defer m.probes.Add(1)
	if m.refusals.Add(-1) >= 0 {
		return 0, errors.New("rate limit reached")
	}
	return hexutil.Uint64(m.height.Load()), nil
}

func (m *mute) GetBlockByNumber(string, bool) json.RawMessage {
	return json.RawMessage(block(int(m.height.Load())))
}

func (*mute) NewHeads(ctx context.Context) (*rpc.Subscription, error) {
	notifier, _ := rpc.NotifierFromContext(ctx)
	return notifier.CreateSubscription(), nil
}

// watch follows a node over a WebSocket, and reports each change of its head or of its health.
func watch(t *testing.T, node *mute) <-chan struct{} {
	handler := rpc.NewServer()
	node.height.Store(5)
	if err := handler.RegisterName("eth", node); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(handler.WebsocketHandler(nil))
	t.Cleanup(server.Close)

	heard := make(chan struct{}, 16)
	node.client = ethrpc.Dial(chainID, strings.Replace(server.URL, "http", "ws", 1))
	go node.client.Watch(t.Context(), func() { heard <- struct{}{} })
	return heard
}

func TestANodeThatRefusesEveryProbeHasNoHead(t *testing.T) {
	t.Parallel()
	node := new(mute)
	node.refusals.Store(1_000)
	heard := watch(t, node)
	headAfter := func(probes int32) error {
		for node.probes.Load() < probes {
			time.Sleep(10 * time.Millisecond)
		}
		_, err := node.client.Head(t.Context())
		return err
	}
	if headAfter(5) == nil {
		t.Error("the old head passes for an answer")
	}
	node.refusals.Store(0)
	if err := headAfter(node.probes.Load() + 3); err != nil || len(heard) != 1 {
		t.Errorf("once the limit had passed, the client had connected %d times, and gave %v", len(heard), err)
	}
}

// Dropping the connection would fail every request that is under way, and their repetition would meet the limit again.
func TestARateLimitedProbeKeepsTheConnection(t *testing.T) {
	t.Parallel()
	node := new(mute)
	node.refusals.Store(1)
	heard := watch(t, node)
	for node.probes.Load() < 2 {
		time.Sleep(10 * time.Millisecond)
	}
	if len(heard) != 1 {
		t.Error("the client dropped the connection")
	}
}

func TestASubscriptionThatFallsSilentIsReplaced(t *testing.T) {
	t.Parallel()
	node := new(mute)
	heard := watch(t, node)
	<-heard
	node.height.Store(6)
	select {
	case <-heard:
	case <-time.After(20 * time.Second):
		t.Fatal("the head stays at block 5")
	}
}
