package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

// serveSocket applies a provider's limits, if it is given any.
func serveSocket(w http.ResponseWriter, r *http.Request, server *rpc.Server, limits *provider) {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }}
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // Upgrade has told the client.
	}
	conn.SetReadLimit(maxRequestSize)
	server.ServeCodec(rpc.NewCodec(&socket{Conn: conn, limits: limits}), 0)
}

// socket turns a WebSocket into the stream that the RPC server's codec reads, and writes one message at a time.
type socket struct {
	*websocket.Conn
	limits *provider
	unread bytes.Buffer
}

func (s *socket) Read(into []byte) (int, error) {
	for s.unread.Len() == 0 {
		_, request, err := s.ReadMessage()
		if err == nil {
			request, err = boundRequest(request)
		}
		if err != nil {
			return 0, err
		}
		if !json.Valid(request) { // or one request could go on through any number of messages
			return 0, errors.New("a message must be one JSON value")
		}
		if s.limits != nil {
			request = s.limits.screen(s.limits.node.ctx, request)
		}
		s.unread.Write(request)
	}
	return s.unread.Read(into)
}

func (s *socket) Write(reply []byte) (int, error) {
	size := len(reply)
	if s.limits != nil {
		reply = s.limits.limit(reply)
	}
	return size, s.WriteMessage(websocket.TextMessage, reply)
}
