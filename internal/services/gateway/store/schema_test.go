package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

func TestAMigrationThatWaitsForABackupLetsOlderReplicasWrite(t *testing.T) {
	t.Parallel()
	_, _, location := databasetest.NewPair(t, "fsync=off")
	old := &fixture{TB: t, Store: ok(connect(location, true)).viewOf(protocol.OnlyRoute(protocol.Deployment{}), testTreasury)}
	defer old.Close()
	ok(old.db.Writer.Exec("CREATE TABLE gateway_state (version BIGINT PRIMARY KEY, body BYTEA NOT NULL);" + schema + booksSchema))
	ok(old.db.Writer.Exec("INSERT INTO gateway_state VALUES (1, $1)", ok(json.Marshal(state{Identity: old.identity, Schema: 2}))))
	backup := ok(old.db.Reader.Begin())
	ok(backup.Exec("LOCK TABLE gateway_verdicts IN ACCESS SHARE MODE")) // as pg_dump does

	opened := make(chan error, 1)
	go func() {
		s, err := Open(t.Context(), location, protocol.Deployment{}, testTreasury)
		if err == nil {
			s.Close()
		}
		opened <- err
	}()
	old.eventually(func() error {
		return old.db.Writer.QueryRow("SELECT pid FROM pg_locks WHERE relation = 'gateway_verdicts'::regclass AND NOT granted").Scan(new(int))
	})
	wrote := old.transact(t.Context(), routeLock(0), func(t *session) error { return errOf(column[int64](t, "SELECT seq FROM gateway_verdicts")) })
	old.is(errors.Join(wrote, backup.Rollback(), <-opened), nil)
}

func TestACommandMigratesNothing(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		f, location := &fixture{TB: t}, fresh()
		load(location, "schema12.sql", 12)
		before, _ := os.ReadFile(location) // PostgreSQL has none.
		f.is(errOf(OpenCurrent(t.Context(), location, protocol.OnlyRoute(labDeployment), labTreasury)), ErrOlder)
		after, _ := os.ReadFile(location)
		f.equal(bytes.Equal(before, after), true)
		f.equal(ok(Inspect(t.Context(), location, protocol.OnlyRoute(labDeployment), labTreasury)).IsOlder, true)
		ok(openLoaded(t, location)).Close()
		ok(OpenCurrent(t.Context(), location, protocol.OnlyRoute(labDeployment), labTreasury)).Close()
	})
}
