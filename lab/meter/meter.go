// Package meter stands between a program and the validators, and counts its JSON-RPC calls.
package meter

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"trestle.example/trestle/lab/link"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// Meter is a proxy for every validator. Its links add the distance.
type Meter struct {
	mu    sync.Mutex
	calls map[string]map[string]int64 // by node and method

	links   [len(protocol.Sides)][]*link.Link
	servers []*httptest.Server
}

// Open starts the proxies.
func Open(plan *network.Plan) (*Meter, error) {
	m := &Meter{calls: map[string]map[string]int64{}}
	for _, side := range protocol.Sides {
		for _, node := range plan.Validators(side) {
			server := httptest.NewServer(m.proxy(node.Address(network.PublicPort)))
			m.servers = append(m.servers, server)
			l, err := link.Open("127.0.0.1:0", server.Listener.Addr().String())
			if err != nil {
				m.Close()
				return nil, err
			}
			m.links[side] = append(m.links[side], l)
		}
	}
	return m, nil
}

// Close stops the proxies.
func (m *Meter) Close() {
	for _, links := range m.links {
		for _, l := range links {
			l.Close()
		}
	}
	for _, server := range m.servers {
		server.Close()
	}
}

// URLs returns the proxies of one ledger's validators.
func (m *Meter) URLs(side protocol.Side, scheme string) (urls []string) {
	for _, l := range m.links[side] {
		urls = append(urls, scheme+"://"+l.Addr())
	}
	return urls
}

// Set sets the round trip to every node, and has the last node of each ledger hang or not.
func (m *Meter) Set(roundTrip time.Duration, lastHangs bool) {
	for _, links := range m.links {
		for i, l := range links {
			l.Set(link.Conditions{Delay: roundTrip / 2, Cut: lastHangs && i == len(links)-1})
		}
	}
}

// Reroute restarts a service with the validators behind the meter.
func (m *Meter) Reroute(ctx context.Context, running *network.Network, service network.Member) error {
	text, err := os.ReadFile(running.ConfigFile(service))
	if err != nil {
		return err
	}
	config := string(text)
	for _, side := range protocol.Sides {
		for i, socket := range running.Sockets(side) {
			config = strings.ReplaceAll(config, socket, m.URLs(side, "ws")[i])
		}
	}
	if err := errors.Join(os.WriteFile(running.ConfigFile(service), []byte(config), 0o600), running.Process(service.Name).Restart()); err != nil {
		return err
	}
	return running.AwaitReady(ctx, []network.Member{service}, func(string) {})
}

// Reset forgets the calls so far.
func (m *Meter) Reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.calls)
}

// Calls returns how many calls all nodes got together.
func (m *Meter) Calls() (total int64) {
	for _, calls := range m.byNode(nil) {
		total += calls
	}
	return total
}

// Busiest returns the most calls that one node got of some methods, or of any if none is given.
func (m *Meter) Busiest(methods ...string) int64 { return slices.Max(append(m.byNode(methods), 0)) }

func (m *Meter) byNode(methods []string) (sums []int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, byMethod := range m.calls {
		var sum int64
		for method, calls := range byMethod {
			if len(methods) == 0 || slices.Contains(methods, method) {
				sum += calls
			}
		}
		sums = append(sums, sum)
	}
	return sums
}

func (m *Meter) count(node string, message []byte) {
	var batch []struct {
		Method string `json:"method"`
	}
	if json.Unmarshal(message, &batch) != nil {
		_ = json.Unmarshal(slices.Concat([]byte("["), message, []byte("]")), &batch) // What is not JSON is no call.
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.calls[node] == nil {
		m.calls[node] = map[string]int64{}
	}
	for _, call := range batch {
		m.calls[node][call.Method]++
	}
}

func (m *Meter) proxy(node string) http.HandlerFunc {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return func(w http.ResponseWriter, r *http.Request) {
		if websocket.IsWebSocketUpgrade(r) {
			m.proxySocket(w, r, node)
			return
		}
		body, _ := io.ReadAll(r.Body)
		m.count(node, body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}
}

func (m *Meter) proxySocket(w http.ResponseWriter, r *http.Request, node string) {
	upstream, response, err := websocket.DefaultDialer.DialContext(r.Context(), "ws://"+node, nil)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	defer upstream.Close()
	asker, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	go pump(upstream, asker, func([]byte) {})
	pump(asker, upstream, func(message []byte) { m.count(node, message) })
}

func pump(from, to *websocket.Conn, see func([]byte)) {
	defer to.Close()
	for {
		kind, message, err := from.ReadMessage()
		if err != nil {
			return
		}
		if see(message); to.WriteMessage(kind, message) != nil {
			return
		}
	}
}
