package store

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// host is another address of a server. Once it is silent it answers nothing and closes nothing, like a machine without power.
type host struct {
	net.Listener
	isSilent atomic.Bool
	// triedFirst counts the connections that came within the head start, which another host should have had since askedAt.
	triedFirst atomic.Int64
	askedAt    atomic.Pointer[time.Time]
}

func newHost(t *testing.T, server *pgconn.Config) *host {
	h := &host{Listener: ok(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { _ = h.Close() })
	network, address := pgconn.NetworkAddress(server.Host, server.Port)
	go func() {
		for near, err := h.Accept(); err == nil; near, err = h.Accept() {
			if at := h.askedAt.Load(); at != nil && time.Since(*at) < 200*time.Millisecond {
				h.triedFirst.Add(1)
			}
			far := ok(net.Dial(network, address))
			context.AfterFunc(t.Context(), func() { _, _ = near.Close(), far.Close() })
			go h.forward(near, far)
			go h.forward(far, near)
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
				first.askedAt.Store(new(time.Now()))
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
	// A busy machine also tries the silent host, once the other has been slow. Such a try can arrive during the next head start.
	first.triedFirst.Store(0)
	fillPools()
	if tried := first.triedFirst.Load(); tried > (readConnections+writeConnections)/4 {
		t.Errorf("%d new connections went to the silent host first", tried)
	}
}

func TestACallerWhoseTimeIsUpCostsOthersNoConnection(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t))
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	f.is(errOf(f.Get(late, IDOf("1"))), context.DeadlineExceeded)
	f.equal(f.db.Writer.Stats().Idle > 0, true)
}
