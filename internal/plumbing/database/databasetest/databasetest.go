// Package databasetest runs a test against both databases.
package databasetest

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the driver "pgx"

	"trestle.example/trestle/internal/plumbing/database/pgserver"
	"trestle.example/trestle/internal/testrig/tooltest"
)

// Each runs a test on SQLite and on PostgreSQL. Each call of fresh returns the location of a new, empty database.
// The test's package must call Main from its TestMain.
func Each(t *testing.T, test func(t *testing.T, fresh func() string)) {
	t.Parallel()
	t.Run("sqlite", func(t *testing.T) {
		test(t, func() string { return filepath.Join(t.TempDir(), "test.db") })
	})
	t.Run("postgres", func(t *testing.T) {
		test(t, func() string { return Postgres(t) })
	})
}

// Postgres returns the location of a new, empty PostgreSQL database, which publishes all its tables. Its server does not sync to disk.
func Postgres(t testing.TB) string {
	_, err := pgserver.Find()
	tooltest.Require(t, "PostgreSQL", err)
	admin, err := start()
	if err != nil {
		t.Fatal("start PostgreSQL:", err)
	}
	name := fmt.Sprint("test", databases.Add(1))
	if _, err := admin.ExecContext(t.Context(), "CREATE DATABASE "+name); err != nil {
		t.Fatal(err)
	}
	// Change-capture tools do this, after which PostgreSQL refuses to change the rows of a table that has no key.
	if err := server.Run("psql", server.URL(name), "-c", "CREATE PUBLICATION capture FOR ALL TABLES"); err != nil {
		t.Fatal(err)
	}
	return server.URL(name)
}

// Main runs the tests, and then stops the server if one of them needed it.
func Main(m *testing.M) {
	defer func() {
		if serving != nil && serving.Process != nil {
			_ = serving.Process.Signal(syscall.SIGQUIT)
			_ = serving.Wait()
		}
		_ = os.RemoveAll(folder)
	}()
	m.Run()
}

var (
	folder    string
	server    *pgserver.Server
	serving   *exec.Cmd
	databases atomic.Int64
)

var start = sync.OnceValues(func() (admin *sql.DB, err error) {
	if folder, err = os.MkdirTemp("/tmp", "trestle-pg-"); err != nil { // A socket's path has to be short.
		return nil, err
	}
	if server, err = pgserver.New(folder, 0); err != nil {
		return nil, err
	}
	if err := server.Init(); err != nil {
		return nil, err
	}
	serving = server.Command("fsync=off", "max_connections=300")
	if err := serving.Start(); err != nil {
		return nil, err
	}
	if admin, err = sql.Open("pgx", server.URL("postgres")); err != nil {
		return nil, err
	}
	admin.SetMaxOpenConns(1)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	return admin, server.Await(ctx)
})
