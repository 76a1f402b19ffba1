// Package poison stands between a node and its readers, and shows them a ledger with invented transfers.
//
// From the block after it starts, each block gains one transfer in each lane of the outbox. The real ones that
// follow are renumbered and rehashed, and the contract's counts, hashes and reserve are changed to match, so
// nothing that a reader can ask of this node gives it away. Headers are left as they are: the bridge takes a node's
// word for them. The node itself is untouched, and whatever stops it silences the proxy too.
package poison

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"trestle.example/trestle/protocol"
)

// Proxy serves JSON-RPC, over HTTP and WebSocket, in a node's place.
type Proxy struct {
	node     string
	fiction  *fiction
	listener net.Listener
	altered  atomic.Int64
	// Close stops the proxy.
	Close context.CancelFunc
}

// message is a request, a reply or a notification.
type message struct {
	Version string            `json:"jsonrpc"`
	ID      json.RawMessage   `json:"id,omitempty"`
	Method  string            `json:"method,omitempty"`
	Params  []json.RawMessage `json:"params,omitempty"`
	Result  any               `json:"result,omitempty"`
	Error   any               `json:"error,omitempty"`
}

// Start poisons the node at a host:port, whose ledger is the route's source, until ctx ends.
func Start(ctx context.Context, node string, route protocol.Leg) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{node: node, fiction: newFiction("http://"+node, route), listener: listener}
	ctx, p.Close = context.WithCancel(ctx)
	server := &http.Server{Handler: p, BaseContext: func(net.Listener) context.Context { return ctx }, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It returns when it is closed.
	return p, nil
}

// Address is the host:port on which the proxy listens.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Tally counts the transfers that were invented, and the replies that differed from the node's.
func (p *Proxy) Tally() (invented, altered int64) { return p.fiction.invented.Load(), p.altered.Load() }

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if websocket.IsWebSocketUpgrade(r) {
		p.serveSocket(w, r)
		return
	}
	request, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if lie := p.answerer(request); lie != nil {
		if reply := lie(r.Context()); reply != nil {
			_, _ = w.Write(reply)
			return
		}
	}
	forward, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, "http://"+p.node+r.URL.Path, strings.NewReader(string(request)))
	forward.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(forward)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	w.WriteHeader(response.StatusCode)
	_, _ = io.Copy(w, response.Body)
}

// serveSocket joins a reader to the node, but for the requests that it answers itself.
func (p *Proxy) serveSocket(w http.ResponseWriter, r *http.Request) {
	ctx, hangUp := context.WithCancel(r.Context())
	defer hangUp()
	node, response, err := websocket.DefaultDialer.DialContext(ctx, "ws://"+p.node+r.URL.Path, nil)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	_ = response.Body.Close()
	context.AfterFunc(ctx, func() { _ = node.Close() })
	reader, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = reader.Close() })

	toNode, toReader := writer(node), writer(reader)
	go func() {
		defer hangUp()
		each(node, toReader)
	}()
	each(reader, func(request []byte) {
		lie := p.answerer(request)
		if lie == nil {
			toNode(request)
			return
		}
		go func() {
			if reply := lie(ctx); reply != nil {
				toReader(reply)
			} else {
				toNode(request)
			}
		}()
	})
}

// writer lets several goroutines send on a connection. Its failure is noticed by whoever reads it.
func writer(connection *websocket.Conn) func([]byte) {
	var mu sync.Mutex
	return func(text []byte) {
		mu.Lock()
		defer mu.Unlock()
		_ = connection.WriteMessage(websocket.TextMessage, text)
	}
}

func each(connection *websocket.Conn, take func([]byte)) {
	for {
		_, text, err := connection.ReadMessage()
		if err != nil {
			return
		}
		take(text)
	}
}

// answerer is nil for a request that is never lied about. The answer is nil if the node's own will do.
func (p *Proxy) answerer(text []byte) func(context.Context) []byte {
	var request message
	if json.Unmarshal(text, &request) != nil || len(request.Params) == 0 {
		return nil
	}
	answer := map[string]func(context.Context, []json.RawMessage) (any, error){
		"eth_getLogs": p.fiction.logs, "eth_call": p.fiction.call,
	}[request.Method]
	if answer == nil {
		return nil
	}
	return func(ctx context.Context) []byte {
		result, err := answer(ctx, request.Params)
		reply := message{Version: request.Version, ID: request.ID, Result: result}
		switch {
		case err != nil:
			reply.Result, reply.Error = nil, map[string]any{"code": -32000, "message": err.Error()}
		case result == nil:
			return nil
		default:
			p.altered.Add(1)
		}
		encoded, _ := json.Marshal(reply) // All of it came from JSON, or has a form in it.
		return encoded
	}
}
