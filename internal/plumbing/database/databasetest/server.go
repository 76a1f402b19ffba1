package databasetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database/pgserver"
	"trestle.example/trestle/internal/testrig/tooltest"
)

// GatewaySettings are those of docs/runbooks/gateway-database.md.
var GatewaySettings = []string{"shared_buffers=1GB", "max_wal_size=4GB", "wal_compression=lz4", "autovacuum_naptime=10s"}

// Server is a PostgreSQL server that one test has to itself.
type Server struct {
	*pgserver.Server
	t       testing.TB
	serving *exec.Cmd
}

// NewServer starts a server. Each setting is "name=value".
func NewServer(t testing.TB, settings ...string) *Server {
	return newServer(t, (*pgserver.Server).Init, settings)
}

// NewPair starts a primary and its synchronous standby, as docs/runbooks/gateway-database.md says, and returns a URL that names both.
func NewPair(t testing.TB, settings ...string) (primary, standby *Server, location string) {
	primary = NewServer(t, settings...)
	standby = primary.AddStandby("standby", settings...)
	primary.check(primary.Run("psql", primary.URL("postgres"), "-c", "ALTER SYSTEM SET synchronous_standby_names = 'standby'", "-c", "SELECT pg_reload_conf()"))
	primary.check(primary.Run("psql", primary.URL("postgres"), "-c", "SET statement_timeout = '3min'", "-c", `DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync') LOOP PERFORM pg_sleep(0.02), pg_stat_clear_snapshot(); END LOOP; END $$`))
	return primary, standby, fmt.Sprintf("%s,%s", primary.URL("postgres"), standby.Folder)
}

// AddStandby starts a server that follows this one, under a name and a slot of that name.
func (s *Server) AddStandby(name string, settings ...string) *Server {
	return newServer(s.t, func(standby *pgserver.Server) error { return standby.Follow(s.Server, name) }, settings)
}

func newServer(t testing.TB, fill func(*pgserver.Server) error, settings []string) *Server {
	_, err := pgserver.Find()
	tooltest.Require(t, "PostgreSQL", err)
	s := &Server{t: t}
	folder, err := os.MkdirTemp("/tmp", "trestle-pg-")
	s.check(err)
	t.Cleanup(func() {
		s.Crash()
		_ = os.RemoveAll(folder)
	})
	s.Server, err = pgserver.New(folder, 0)
	s.check(err)
	s.check(fill(s.Server))
	s.Start(settings...)
	return s
}

// Start starts a server again after Crash.
func (s *Server) Start(settings ...string) {
	command := s.Command(settings...)
	s.check(command.Start())
	s.serving = command
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	s.check(s.Await(ctx))
}

// Crash ends all the server's processes at once, with no checkpoint, and returns the CPU time that they used.
func (s *Server) Crash() (used time.Duration) {
	if s.serving != nil {
		_ = s.serving.Process.Signal(syscall.SIGQUIT)
		_ = s.serving.Wait()
		used, s.serving = s.serving.ProcessState.UserTime()+s.serving.ProcessState.SystemTime(), nil
	}
	return used
}

func (s *Server) check(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}
