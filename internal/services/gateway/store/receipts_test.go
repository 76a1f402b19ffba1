package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// cluster is a primary, a standby that it does not wait for, and a replica.
type cluster struct {
	*fixture
	primary, standby *databasetest.Server
}

// newCluster gives the primary a synchronous standby too, if it is asked to.
func newCluster(t *testing.T, hasSynchronous bool) (c cluster) {
	t.Parallel()
	if hasSynchronous {
		c.primary, _, _ = databasetest.NewPair(t, "fsync=off")
	} else {
		c.primary = databasetest.NewServer(t, "fsync=off")
	}
	c.standby = c.primary.AddStandby("far", "fsync=off", "wal_retrieve_retry_interval=50ms")
	c.fixture = replicaOf(t, c.primary.URL("postgres")+","+c.standby.Folder)
	c.deposits(1, 1)
	return c
}

// promote replaces the primary with a standby that lacks only what lost does.
func (c cluster) promote(lost func()) {
	version := ok(reading(c.Context(), c.Store, func(t *session) (int64, error) { return t.version, nil }))
	c.eventually(func() error {
		return c.standby.Run("psql", c.standby.URL("postgres"), "-c", fmt.Sprint("SELECT 1 / count(*) FROM gateway_state WHERE version = ", version))
	})
	c.standby.Crash()
	lost()
	c.primary.Crash()
	c.standby.Start("fsync=off", "synchronous_standby_names=")
	c.is(c.standby.Promote(), nil)
	c.db.Reconnect()
}

func (f *fixture) tryAccept(key string) error { return f.tryDeposit(key)() }

func TestAPromotedStandbyThatLostNothingNeedsNoRecovery(t *testing.T) {
	c := newCluster(t, false)
	c.promote(func() {})
	c.is(c.tryAccept("a"), nil)
	c.is(replicaOf(t, c.location).tryAccept("b"), nil)
}

// Patroni starts every server as a standby, and promotes the one that leads.
func TestARestartOnANewTimelineNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	server := databasetest.NewServer(t, "fsync=off")
	f := replicaOf(t, server.URL("postgres"))
	f.deposits(1, 1)
	server.Crash()
	f.is(os.WriteFile(filepath.Join(server.Data(), "standby.signal"), nil, 0o666), nil)
	server.Start("fsync=off")
	f.is(server.Promote(), nil)
	f.db.Reconnect()
	f.is(replicaOf(t, f.location).tryAccept("a"), nil)
	f.is(f.tryAccept("b"), nil)
}

func TestALostCommitIsNoticedThoughOthersHaveWrittenPastIt(t *testing.T) {
	for name, hasSynchronous := range map[string]bool{"with one standby": false, "though another standby was synchronous": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, hasSynchronous)
			other := replicaOf(t, c.location)
			c.promote(func() { other.deposits(2, 2) })
			for n := 3; n < 6; n++ {
				c.deposits(n, n)
			}
			other.db.Reconnect()
			c.is(errOf(other.Get(c.Context(), IDOf("2"))), ErrStale)
			c.is(other.tryAccept("a"), ErrStale)
			c.is(c.tryAccept("b"), ErrStale)
		})
	}
}

func TestAnIdleReplicaNoticesTheLossOfAnothersCommit(t *testing.T) {
	c := newCluster(t, false)
	gone := replicaOf(t, c.location)
	c.promote(func() {
		gone.deposits(2, 2)
		time.Sleep(receiptEvery)
		c.is(c.Check(c.Context()), nil)
	})
	c.is(c.tryAccept("a"), ErrStale)
}
