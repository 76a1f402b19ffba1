package postgres_test

import (
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/postgres"
)

// PostgreSQL's default admits 127.0.0.1 alone, so another loopback address stands in for a gateway's host.
func TestAClientOnAnotherHostNeedsOnlyThePassword(t *testing.T) {
	_, err := postgres.Find()
	tooltest.Require(t, "PostgreSQL", err)
	first, guard, err := network.ClaimPorts()
	must.NoError(t, err)
	t.Cleanup(func() { _ = guard.Close() })
	config := postgres.Config{DataDir: t.TempDir(), Listen: fmt.Sprint("127.0.0.1:", first+1), Ops: fmt.Sprint("127.0.0.1:", first+2), Password: "right"}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := postgres.Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	connect := func(from, password string) error {
		client := must.Get(pgconn.ParseConfig(postgres.URL(password, config.Listen)))
		client.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext
		connection, err := pgconn.ConnectConfig(t.Context(), client)
		if err != nil {
			return err
		}
		return connection.Close(t.Context())
	}
	networktest.Eventually(t, func() error { return connect("127.0.0.1", "right") })

	must.NoError(t, connect("127.0.0.2", "right"))
	if connect("127.0.0.2", "wrong") == nil {
		t.Error("a wrong password was admitted")
	}
}
