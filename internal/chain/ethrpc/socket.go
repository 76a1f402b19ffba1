package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	json "github.com/go-json-experiment/json/v1"
	"github.com/gorilla/websocket"
)

const (
	// A WebSocket is pinged this often, and given up if nothing has arrived by the next time.
	pingEvery = 30 * time.Second
	// maxUnreadHeads is far more than a node announces at once, even when it catches up.
	maxUnreadHeads = 4096
	// keptBytes is the largest buffer that a socket keeps for its next message.
	keptBytes = 1 << 20
)

// socket is a link over a WebSocket. It holds one message at a time, and drops those that nobody waits for.
type socket struct {
	conn *websocket.Conn
	// life ends with the connection, and has the cause.
	life     context.Context
	fail     context.CancelCauseFunc
	outgoing chan []byte
	open     openRequests
	heads    atomic.Pointer[chan wireHeader] // of its one subscription
}

// openSocket returns as soon as ctx ends, which the handshake does not.
func (n *Node) openSocket(ctx context.Context) (*socket, error) {
	opened := make(chan reply[*socket])
	go func() {
		s, err := n.shakeHands(ctx)
		select {
		case opened <- reply[*socket]{answer: s, err: err}:
		case <-ctx.Done():
			if err == nil {
				s.Close()
			}
		}
	}()
	select {
	case got := <-opened:
		return got.answer, got.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) shakeHands(ctx context.Context) (*socket, error) {
	address, err := url.Parse(n.url)
	if err != nil {
		return nil, err
	}
	request := http.Request{Header: http.Header{}}
	if user := address.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
		address.User = nil
	}
	dialer := websocket.Dialer{Proxy: http.ProxyFromEnvironment, NetDialContext: n.dial}
	conn, response, err := dialer.DialContext(ctx, address.String(), request.Header)
	if response != nil {
		if response.Body.Close(); err != nil {
			err = fmt.Errorf("%w (HTTP status %s)", err, response.Status)
		}
		if err != nil && response.StatusCode == http.StatusTooManyRequests {
			err = busyError{err}
		}
	}
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(maxReplyBytes)
	s := &socket{conn: conn, outgoing: make(chan []byte)}
	s.life, s.fail = context.WithCancelCause(context.Background())
	go func() { s.fail(s.read()) }()
	go func() { s.fail(s.write(n.received)) }()
	context.AfterFunc(s.life, func() {
		_ = conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.CloseNormalClosure, ""), time.Now().Add(time.Second))
		conn.Close()
	})
	return s, nil
}

func (s *socket) isBroken() bool { return s.life.Err() != nil }
func (s *socket) Close()         { s.fail(errClosed) }

func (s *socket) read() error {
	for text := new(bytes.Buffer); ; text.Reset() {
		if text.Cap() > keptBytes {
			text = new(bytes.Buffer)
		}
		_, next, err := s.conn.NextReader()
		if err == nil {
			_, err = text.ReadFrom(next)
		}
		if err != nil {
			return err
		}
		got := new(message)
		if err := jsonv2.Unmarshal(text.Bytes(), got, inOnePass); err != nil {
			return fmt.Errorf("the node sent something that is no JSON-RPC message: %w", err)
		}
		if heads := s.heads.Load(); !s.open.answer(got) && heads != nil && got.Params.Result != nil {
			var head wireHeader
			if err := json.Unmarshal(got.Params.Result, &head); err != nil {
				return err
			}
			select {
			case *heads <- head:
			default:
				return errors.New("the node announces blocks faster than they can be read")
			}
		}
	}
}

// write has deadlines of its own, because a write that misses one breaks the connection for every request.
func (s *socket) write(received *atomic.Uint64) (err error) {
	pings := time.NewTicker(pingEvery)
	defer pings.Stop()
	for atPing := uint64(0); err == nil; {
		select {
		case <-s.life.Done():
			return nil
		case request := <-s.outgoing:
			_ = s.conn.SetWriteDeadline(time.Now().Add(callTimeout)) // It only stores the time.
			err = s.conn.WriteMessage(websocket.TextMessage, request)
		case <-pings.C:
			if received.Load() == atPing {
				return errSilent
			}
			atPing = received.Load()
			err = s.conn.WriteControl(websocket.PingMessage, nil, time.Now().Add(callTimeout))
			pings.Reset(pingEvery)
		}
	}
	return err
}

func (s *socket) exchange(ctx context.Context, id uint64, request []byte, _ int) (*message, error) {
	key := strconv.FormatUint(id, 10)
	replied := s.open.add(key)
	for outgoing := s.outgoing; ; outgoing = nil {
		select {
		case outgoing <- request:
		case got := <-replied:
			return got, nil
		case <-ctx.Done():
			if outgoing != nil {
				s.open.remove(key, false)
			} else { // Its refusal may still come, and must not pass for another's.
				time.AfterFunc(callTimeout, func() { s.open.remove(key, true) })
			}
			return nil, ctx.Err()
		case <-s.life.Done():
			if len(replied) == 0 {
				return nil, context.Cause(s.life)
			}
		}
	}
}
