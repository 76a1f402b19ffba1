package store

import (
	"bufio"
	"context"
	"database/sql"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// host is another address of a server. Once it is silent it answers nothing and closes nothing, like a machine without power.
type host struct {
	net.Listener
	isSilent    atomic.Bool
	connections atomic.Int64
}

func newHost(t *testing.T, server *pgconn.Config) *host {
	h := &host{Listener: ok(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { _ = h.Close() })
	network, address := pgconn.NetworkAddress(server.Host, server.Port)
	go func() {
		for near, err := h.Accept(); err == nil; near, err = h.Accept() {
			far := ok(net.Dial(network, address))
			context.AfterFunc(t.Context(), func() { _, _ = near.Close(), far.Close() })
			go h.forward(near, far)
			go func() {
				// The driver asks to cancel a query that has timed out, on a connection of its own and at a time of its own.
				const cancelRequest = 80877102
				client := bufio.NewReader(near)
				if head, err := client.Peek(8); err == nil && binary.BigEndian.Uint32(head[4:]) != cancelRequest {
					h.connections.Add(1)
				}
				h.forward(far, client)
			}()
		}
	}()
	return h
}

func (h *host) forward(to io.Writer, from io.Reader) {
	data := make([]byte, 64<<10)
	for size, err := from.Read(data); err == nil && !h.isSilent.Load(); size, err = from.Read(data) {
		_, _ = to.Write(data[:size])
	}
}

func TestASilentHostCostsOneTimeoutAndNotOneForEachConnection(t *testing.T) {
	t.Parallel()
	server := ok(pgconn.ParseConfig(databasetest.Postgres(t)))
	first := newHost(t, server)
	f := replicaOf(t, fmt.Sprintf("postgres://%s@/%s?sslmode=disable&host=127.0.0.1,%s&port=%d,%d",
		server.User, server.Database, server.Host, first.Addr().(*net.TCPAddr).Port, server.Port))
	fillPools := func() {
		for _, pool := range []*sql.DB{f.db.Reader, f.db.Writer} {
			for range pool.Stats().MaxOpenConnections {
				defer ok(pool.Conn(t.Context())).Close()
			}
		}
	}
	fillPools()

	first.isSilent.Store(true)
	for _, call := range []func(context.Context, func(*session) error) error{f.write, f.read} {
		_ = call(f.brief(), func(*session) error { return nil })
		f.is(call(t.Context(), func(*session) error { return nil }), nil)
	}
	tried := first.connections.Load()
	fillPools()
	f.equal(first.connections.Load(), tried)
}

func TestACallerWhoseTimeIsUpCostsOthersNoConnection(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t))
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	f.is(errOf(f.Get(late, IDOf("1"))), context.DeadlineExceeded)
	f.equal(f.db.Writer.Stats().Idle > 0, true)
}
