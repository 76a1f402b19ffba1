package ledger

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync"
)

// maxBacklog holds the logs of a deep reorg at peak.
const maxBacklog = 128 << 20

var errSlowSubscriber = errors.New("the subscriber is not reading")

// backlogged gives a WebSocket a connection whose writes never block. go-ethereum tells its subscribers one
// after another, so one frozen client would otherwise keep new heads from all the rest.
type backlogged struct{ http.ResponseWriter }

func (w backlogged) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	return &backlogConn{Conn: conn}, buffers, nil
}

type backlogConn struct {
	net.Conn
	mu       sync.Mutex
	backlog  net.Buffers
	size     int
	draining bool
}

func (c *backlogConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.size += len(p); c.size > maxBacklog {
		return 0, errors.Join(errSlowSubscriber, c.Close())
	}
	c.backlog = append(c.backlog, bytes.Clone(p))
	if !c.draining {
		c.draining = true
		go c.drain()
	}
	return len(p), nil
}

func (c *backlogConn) drain() {
	for written := 0; ; {
		c.mu.Lock()
		pending := c.backlog
		c.backlog, c.size, c.draining = nil, c.size-written, len(pending) > 0
		c.mu.Unlock()
		if len(pending) == 0 {
			return
		}
		n, err := pending.WriteTo(c.Conn)
		if err != nil {
			_ = c.Close() // the server's next read fails, and it ends the subscriptions
			return
		}
		written = int(n)
	}
}
