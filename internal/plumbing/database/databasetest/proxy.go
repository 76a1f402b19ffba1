package databasetest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/internal/plumbing/must"
)

// Proxy stands before a PostgreSQL database until the test ends.
type Proxy struct {
	URL      string
	silences atomic.Int64
	delay    atomic.Pointer[func() time.Duration]
}

// NewProxy listens on a port of its own.
func NewProxy(t testing.TB, location string) *Proxy {
	config, listener := must.Get(pgconn.ParseConfig(location)), must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	p := &Proxy{URL: fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable&connect_timeout=60", config.User, listener.Addr(), config.Database)}
	var accepting sync.WaitGroup
	accepting.Go(func() {
		network, address := pgconn.NetworkAddress(config.Host, config.Port)
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := new(net.Dialer).DialContext(t.Context(), network, address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go link{near, p, p.silences.Load()}.copyFrom(far)
			go link{far, p, p.silences.Load()}.passStatements(near)
		}
	})
	t.Cleanup(func() { _ = listener.Close(); accepting.Wait() })
	return p
}

// Silence drops all further bytes of the connections that are open. New ones work.
func (p *Proxy) Silence() { p.silences.Add(1) }

// Delay holds up each statement for the time that a function returns, even among those that a client has sent together.
func (p *Proxy) Delay(next func() time.Duration) { p.delay.Store(&next) }

// link is one direction of a connection.
type link struct {
	to       net.Conn
	proxy    *Proxy
	silences int64 // before it was opened
}

func (l link) Write(data []byte) (int, error) {
	if l.proxy.silences.Load() != l.silences {
		return len(data), nil
	}
	return l.to.Write(data)
}

func (l link) copyFrom(from net.Conn) {
	_, _ = io.Copy(l, from)
	_ = l.to.Close()
}

// passStatements is copyFrom for a client's messages. Each has its type and then its length, except that the first has no type.
func (l link) passStatements(from net.Conn) {
	defer l.to.Close()
	const bind = 'B'
	client := bufio.NewReader(from)
	for typeSize := 0; ; typeSize = 1 {
		head, err := client.Peek(typeSize + 4)
		if err != nil {
			return
		}
		if next := l.proxy.delay.Load(); next != nil && head[0] == bind {
			time.Sleep((*next)())
		}
		if _, err := io.CopyN(l, client, int64(typeSize)+int64(binary.BigEndian.Uint32(head[typeSize:]))); err != nil {
			return
		}
	}
}
