package ethrpc_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
)

type rpcRequest struct {
	ID     json.RawMessage
	Method string
}

// healthyReply is what a sound node at block 5 answers.
func healthyReply(request rpcRequest) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, map[string]string{
		"eth_chainId": `"0x7"`, "eth_blockNumber": `"0x5"`, "eth_getBlockByNumber": block(5),
		"eth_getLogs": "[]", "eth_call": `"0x01"`, "eth_subscribe": `"0x1"`,
	}[request.Method])
}

// healthyNode calls before ahead of each reply.
func healthyNode(before func(ctx context.Context, method string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request rpcRequest
		body, _ := io.ReadAll(r.Body)
		_ = json.Unmarshal(body, &request)
		before(r.Context(), request.Method)
		_, _ = io.WriteString(w, healthyReply(request))
	}
}

// watched returns once the node has a head.
func watched(t *testing.T, url string) *ethrpc.Node { return follow(t, ethrpc.Dial(chainID, url)) }

func follow(t *testing.T, node *ethrpc.Node) *ethrpc.Node {
	heard := make(chan struct{})
	go node.Watch(t.Context(), sync.OnceFunc(func() { close(heard) }))
	<-heard
	return node
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// middlebox forwards TCP. After forget it passes nothing more on the connections that it has, and closes none,
// as a NAT or a load balancer does that has lost its state. New connections work. Each byte takes perByte.
func middlebox(t *testing.T, target string, perByte time.Duration) (address string, forget func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var generation atomic.Int64
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			born := generation.Load()
			pass := func(to, from net.Conn) {
				var due time.Time
				for buffer := make([]byte, 1<<13); ; {
					n, err := from.Read(buffer)
					if err != nil {
						return
					}
					if time.Since(due) > 200*time.Millisecond { // Otherwise it makes up for a sleep that overran.
						due = time.Now()
					}
					due = due.Add(time.Duration(n) * perByte)
					time.Sleep(time.Until(due))
					if generation.Load() == born {
						_, _ = to.Write(buffer[:n])
					}
				}
			}
			go pass(near, far)
			go pass(far, near)
		}
	}()
	return listener.Addr().String(), func() { generation.Add(1) }
}

// Over HTTP/2 a request that times out leaves its connection in the pool.
func TestAHalfDeadConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"http1", "http2"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(healthyNode(func(context.Context, string) {}))
			server.EnableHTTP2 = version == "http2"
			server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 128} // as nginx
			server.StartTLS()
			t.Cleanup(server.Close)

			address, forget := middlebox(t, server.Listener.Addr().String(), 0)
			nodes := ethrpc.Dial(chainID, "https://"+address)
			nodes.Trust(server.Certificate())
			follow(t, nodes)
			forget()
			eventually(t, func() error {
				_, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{5})
				return err
			})
		})
	}
}

func TestASpareNodeThatIsDownFailsNoSlowRequest(t *testing.T) {
	t.Parallel()
	sound := httptest.NewServer(healthyNode(func(_ context.Context, method string) {
		if method == "eth_getLogs" {
			time.Sleep(2500 * time.Millisecond) // one full block's logs
		}
	}))
	t.Cleanup(sound.Close)
	const down = "http://127.0.0.1:1"
	for name, dial := range map[string]func(*testing.T) ethrpc.Client{
		"alone": func(t *testing.T) ethrpc.Client { return watched(t, sound.URL) },
		"in a service": func(t *testing.T) ethrpc.Client {
			nodes := ethrpc.DialQuorum(chainID, sound.URL, down)
			go nodes.Watch(t.Context(), func() {})
			return nodes.Eager()
		},
		"second, in a command": func(*testing.T) ethrpc.Client { return ethrpc.DialQuorum(chainID, down, sound.URL).BestEffort() },
		"beside one that refuses": func(t *testing.T) ethrpc.Client {
			refusing := provider(t, func(w http.ResponseWriter, _ string) { fmt.Fprint(w, refuses("the quota is spent")) })
			return ethrpc.DialQuorum(chainID, refusing, sound.URL).Eager()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := dial(t)
			for attempt := range 3 {
				if _, err := nodes.Logs(t.Context(), ethereum.FilterQuery{BlockHash: &common.Hash{5}}); err != nil {
					t.Errorf("attempt %d: %v", attempt+1, err)
				}
			}
		})
	}
}

// A provider may refuse in the frame that closes a WebSocket. That error is what Head returns, to logs and /readyz.
func TestAKeyInAClosingFrameIsRedacted(t *testing.T) {
	t.Parallel()
	const key = "0123456789abcdef0123456789abcdef"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connection, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer connection.Close()
		for request := (rpcRequest{}); connection.ReadJSON(&request) == nil; {
			_ = connection.WriteMessage(websocket.TextMessage, []byte(healthyReply(request)))
			if request.Method == "eth_blockNumber" {
				time.Sleep(100 * time.Millisecond)
				_ = connection.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.ClosePolicyViolation, "key "+key+" is over its quota"))
			}
		}
	}))
	t.Cleanup(server.Close)
	nodes := watched(t, strings.Replace(server.URL, "http", "ws", 1)+"/v2/"+key)
	eventually(t, func() error {
		_, err := nodes.Head(t.Context())
		if err != nil && strings.Contains(err.Error(), key) {
			t.Fatal(err)
		}
		if err == nil || !strings.Contains(err.Error(), "the subscription ended") || !strings.Contains(err.Error(), "quota") {
			return fmt.Errorf("the refusal has not been reported: %w", err)
		}
		return nil
	})
}

// A provider quotes the request as it came.
func TestAnEscapedKeyIsRedacted(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "over quota: "+r.RequestURI, http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	for _, key := range []string{"c2VjcmV0LWtleS0xMjM%3D", "c2VjcmV0+LWtleS0xMjM0", "c2VjcmV0%2fLWtleS0x"} {
		for _, place := range []string{"/?apikey=", "/?", "/v2/"} {
			if _, err := ethrpc.Dial(chainID, server.URL+place+key).Head(t.Context()); err == nil || strings.Contains(err.Error(), "c2VjcmV0") {
				t.Errorf("got %v", err)
			}
		}
	}
}

// The client reads through nodes that it does not watch.
func TestAHalfDeadWebSocketIsReplacedWithoutAWatch(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(serveBusy(t, "ws"))
	t.Cleanup(server.Close)
	address, forget := middlebox(t, server.Listener.Addr().String(), 0)
	node := ethrpc.Dial(chainID, "ws://"+address)
	defer node.Close()
	if _, err := node.Head(t.Context()); err != nil {
		t.Fatal(err)
	}
	forget()
	if _, err := node.Head(t.Context()); err == nil {
		t.Fatal("the dead connection answered")
	}
	if _, err := node.Head(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// The monitor reads both ledgers in one loop, on the ground that a node that hangs holds it for about 6 s.
func TestARequestEndsWhenItsNodeIsFoundSilent(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "ws"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			var frozen atomic.Bool
			handler := serveBusy(t, scheme)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if frozen.Load() {
					<-t.Context().Done()
				}
				handler.ServeHTTP(w, r)
			}))
			t.Cleanup(server.Close)
			address, forget := middlebox(t, server.Listener.Addr().String(), 0)
			nodes := watched(t, scheme+"://"+address)
			frozen.Store(true)
			forget()
			for range 2 { // The second has to connect.
				began := time.Now()
				if _, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{5}); time.Since(began) > 8*time.Second {
					t.Fatalf("the request held its caller for %s: %v", time.Since(began), err)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// A feed may be behind a proxy that speaks HTTP/2.
func TestAHalfDeadConnectionToAFeedIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := feed.NewReader(authority)
	if err != nil {
		t.Fatal(err)
	}
	address, forget := middlebox(t, server.Listener.Addr().String(), 0)
	fetch := func() error {
		_, err := reader.Fetch(t.Context(), "https://"+address, protocol.Deposits, protocol.FeedQuery{}, 0)
		return err
	}
	eventually(t, fetch)
	forget()
	eventually(t, fetch)
}

// busy is a sound node with one block whose logs take 9 s on the link below.
type busy struct{ mute }

func (*busy) GetLogs(json.RawMessage) []types.Log {
	logs := make([]types.Log, 1_000)
	for i := range logs {
		logs[i] = types.Log{Topics: make([]common.Hash, 3), Data: make([]byte, 7*32)}
	}
	return logs
}

func serveBusy(t *testing.T, scheme string) http.Handler {
	handler, node := rpc.NewServer(), new(busy)
	node.height.Store(5)
	if err := handler.RegisterName("eth", node); err != nil {
		t.Fatal(err)
	}
	return map[string]http.Handler{"http": handler, "ws": handler.WebsocketHandler(nil)}[scheme]
}

// The probe shares the WebSocket, and so waits behind a long reply.
func TestTheProbeSparesAReplyThatIsArriving(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "ws"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(serveBusy(t, scheme))
			t.Cleanup(server.Close)
			address, _ := middlebox(t, server.Listener.Addr().String(), 8*time.Microsecond) // 1 Mbit/s
			nodes := watched(t, scheme+"://"+address)
			for attempt := range 3 {
				began := time.Now()
				logs, err := nodes.Logs(t.Context(), ethereum.FilterQuery{BlockHash: &common.Hash{5}})
				if t.Logf("attempt %d: %d logs after %.1f s, %v", attempt+1, len(logs), time.Since(began).Seconds(), err); err == nil {
					return
				}
				time.Sleep(time.Second)
			}
			t.Fatal("the block cannot be read")
		})
	}
}

// Anybody can make a transaction whose logs are over the limit of a reply, and ask the API about it again and again.
func TestAHugeReceiptDoesNotKeepBreakingAWebSocket(t *testing.T) {
	t.Parallel()
	var broken atomic.Int32 // connections that had been used for anything else
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connection, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer connection.Close()
		for request, shared := (rpcRequest{}), false; connection.ReadJSON(&request) == nil; shared = shared || request.Method == "eth_call" {
			if request.Method != "eth_getTransactionReceipt" {
				_ = connection.WriteMessage(websocket.TextMessage, []byte(healthyReply(request)))
				continue
			}
			if shared {
				broken.Add(1)
			}
			time.Sleep(100 * time.Millisecond)
			_, _ = connection.UnderlyingConn().Write([]byte{0x81, 127, 0, 0, 0, 0, 0x10, 0, 0, 0}) // the head of a frame of 256 MiB
		}
	}))
	t.Cleanup(server.Close)
	nodes := ethrpc.Dial(chainID, strings.Replace(server.URL, "http", "ws", 1))
	defer nodes.Close()
	for range 5 {
		eventually(t, func() error {
			_, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{5})
			return err
		})
		if _, err := nodes.Receipt(t.Context(), common.Hash{1}); err == nil || errors.Is(err, ethrpc.ErrNotFound) {
			t.Fatalf("the receipt: %v", err)
		}
	}
	if broken.Load() > 1 {
		t.Fatalf("five look-ups broke the shared connection %d times", broken.Load())
	}
}

// A request is written just as its deadline passes, before its context has ended.
func TestARequestWhoseDeadlinePassesBreaksNoOther(t *testing.T) {
	t.Parallel()
	var connections atomic.Int32
	node := serveBusy(t, "ws")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connections.Add(1)
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	nodes := ethrpc.Dial(chainID, "ws://"+server.Listener.Addr().String())
	t.Cleanup(nodes.Close)
	for _, ctx := range []context.Context{t.Context(), overdue{t.Context()}, t.Context()} {
		_, _ = nodes.HeaderByNumber(ctx, 5)
	}
	if connections.Load() != 1 {
		t.Errorf("it took %d connections", connections.Load())
	}
}

type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Now(), true }
