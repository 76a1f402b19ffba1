package answers

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"github.com/gorilla/websocket"

	"trestle.example/trestle/lab/link"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// meter stands between one asker and all of the validators. It counts the JSON-RPC calls, and its links add the distance.
type meter struct {
	calls   atomic.Int64
	links   [len(protocol.Sides)][]*link.Link
	servers []*httptest.Server
}

func openMeter(plan *network.Plan) (*meter, error) {
	m := new(meter)
	for _, side := range protocol.Sides {
		for _, node := range plan.Validators(side) {
			server := httptest.NewServer(m.proxy(node.Address(network.PublicPort)))
			m.servers = append(m.servers, server)
			l, err := link.Open("127.0.0.1:0", server.Listener.Addr().String())
			if err != nil {
				m.close()
				return nil, err
			}
			m.links[side] = append(m.links[side], l)
		}
	}
	return m, nil
}

func (m *meter) close() {
	for _, links := range m.links {
		for _, l := range links {
			l.Close()
		}
	}
	for _, server := range m.servers {
		server.Close()
	}
}

func (m *meter) urls(side protocol.Side, scheme string) (urls []string) {
	for _, l := range m.links[side] {
		urls = append(urls, scheme+"://"+l.Addr())
	}
	return urls
}

// set applies a setting to the links. The node that hangs is the last of each ledger.
func (m *meter) set(s setting) {
	for _, links := range m.links {
		for i, l := range links {
			l.Set(link.Conditions{Delay: s.roundTrip / 2, Cut: s.hangsNode && i == len(links)-1})
		}
	}
}

func (m *meter) count(message []byte) {
	var batch []json.RawMessage
	if json.Unmarshal(message, &batch) != nil {
		batch = []json.RawMessage{message}
	}
	m.calls.Add(int64(len(batch)))
}

func (m *meter) proxy(node string) http.HandlerFunc {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return func(w http.ResponseWriter, r *http.Request) {
		if websocket.IsWebSocketUpgrade(r) {
			m.proxySocket(w, r, node)
			return
		}
		body, _ := io.ReadAll(r.Body)
		m.count(body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}
}

func (m *meter) proxySocket(w http.ResponseWriter, r *http.Request, node string) {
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
	pump(asker, upstream, m.count)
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
