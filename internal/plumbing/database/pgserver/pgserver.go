// Package pgserver sets up a PostgreSQL server of this machine's installation, for tests and the lab. It trusts every client.
package pgserver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

// Server is a folder that holds a server's data.
type Server struct {
	Folder string
	// Port is where it listens on 127.0.0.1. If it is zero, the server has only a socket in Folder, whose path has to be short.
	Port int

	programs string
	as       *syscall.Credential
}

// Find returns the folder of PostgreSQL's programs.
func Find() (string, error) {
	if path, err := exec.LookPath("initdb"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return filepath.Dir(debian[len(debian)-1]), nil
	}
	return "", errors.New("PostgreSQL's initdb is neither on the PATH nor in /usr/lib/postgresql")
}

// New makes a server's folder. PostgreSQL will not start as root, so root's servers run as nobody, who must be able to reach it.
func New(folder string, port int) (s *Server, err error) {
	s = &Server{Port: port}
	if s.programs, err = Find(); err != nil {
		return nil, err
	}
	if s.Folder, err = filepath.Abs(folder); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(folder, 0o700); err != nil || os.Geteuid() != 0 {
		return s, err
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	s.as = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return s, os.Chown(folder, uid, gid)
}

// Data is the server's data directory.
func (s *Server) Data() string { return filepath.Join(s.Folder, "data") }

// Init creates the data directory, with an empty database named postgres, unless it exists.
func (s *Server) Init() error {
	if _, err := os.Stat(filepath.Join(s.Data(), "PG_VERSION")); err == nil {
		return nil
	}
	return s.Run("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--auth=trust", "--username=trestle", s.Data())
}

// Run runs one of PostgreSQL's programs as the folder's owner.
func (s *Server) Run(program string, args ...string) error {
	if output, err := s.command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// Command returns the command that serves, not yet started. Each setting is "name=value". SIGQUIT stops the server at once.
func (s *Server) Command(settings ...string) *exec.Cmd {
	args := []string{"-D", s.Data(), "-k", s.Folder, "-h", ""}
	if s.Port != 0 {
		args = []string{"-D", s.Data(), "-k", "", "-h", "127.0.0.1", "-p", strconv.Itoa(s.Port)}
	}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	return s.command("postgres", args...)
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.programs, program), args...)
	command.Dir, command.SysProcAttr = s.Folder, &syscall.SysProcAttr{Credential: s.as}
	return command
}

// URL is the location of one of the server's databases.
func (s *Server) URL(database string) string {
	if s.Port != 0 {
		return fmt.Sprintf("postgres://trestle@127.0.0.1:%d/%s?sslmode=disable", s.Port, database)
	}
	return fmt.Sprintf("postgres://trestle@/%s?host=%s", database, s.Folder)
}

// Await returns once the server takes connections.
func (s *Server) Await(ctx context.Context) error {
	for {
		connection, err := pgx.Connect(ctx, s.URL("postgres"))
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// Follow takes the place of Init. It makes the server a standby of another, under the name "standby".
func (s *Server) Follow(primary *Server, name string) error {
	return s.Run("pg_basebackup", "--dbname", primary.URL("postgres")+"&application_name="+name, "--pgdata", s.Data(),
		"--write-recovery-conf", "--create-slot", "--slot="+name, "--checkpoint=fast", "--no-sync")
}

// Promote makes a running standby a primary.
func (s *Server) Promote() error { return s.Run("pg_ctl", "promote", "--pgdata", s.Data()) }
