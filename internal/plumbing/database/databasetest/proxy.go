package databasetest

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/internal/plumbing/must"
)

// Proxy stands before a PostgreSQL database until the test ends.
type Proxy struct {
	URL      string
	silences atomic.Int64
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
			go link{far, p, p.silences.Load()}.copyFrom(near)
		}
	})
	t.Cleanup(func() { _ = listener.Close(); accepting.Wait() })
	return p
}

// Silence drops all further bytes of the connections that are open. New ones work.
func (p *Proxy) Silence() { p.silences.Add(1) }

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
