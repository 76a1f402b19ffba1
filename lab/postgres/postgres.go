// Package postgres runs the system's PostgreSQL as a member of a lab network, alone or under Patroni. Every setting that concerns durability
// keeps its default, so a commit is on disk before it is confirmed.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"trestle.example/trestle/internal/plumbing/database/pgserver"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

const (
	owner = "trestle"
	// nobody is the account that takes root's place, as which PostgreSQL will not run.
	nobody = 65534
	// connectionsPerClient is twice what a gateway holds, since those that it has given up on may linger.
	connectionsPerClient = 40
)

func (config Config) settings() []string {
	return []string{
		"--shared_buffers=1GB", "--max_wal_size=4GB", "--wal_compression=lz4", "--autovacuum_naptime=10s",
		"--dynamic_shared_memory_type=mmap", // A kill would leak the default kind, in /dev/shm.
		fmt.Sprint("--max_connections=", 100+connectionsPerClient*config.Clients),
	}
}

// Config is the server's file.
type Config struct {
	DataDir  string `toml:"data_dir"` // relative to the working directory
	Listen   string `toml:"listen"`
	Ops      string `toml:"ops"` // serves /readyz
	Password string `toml:"password"`
	// Clients is how many gateway processes use the server.
	Clients int      `toml:"clients"`
	Patroni *Patroni `toml:"patroni,omitempty"`
}

// URL is the location of the database. Of several servers, a client uses the one that takes writes.
func URL(password string, addresses ...string) string {
	location := url.URL{Scheme: "postgres", User: url.UserPassword(owner, password), Host: strings.Join(addresses, ","), Path: "postgres", RawQuery: "sslmode=disable"}
	if len(addresses) > 1 {
		location.RawQuery += "&target_session_attrs=read-write"
	}
	return location.String()
}

// Find returns the folder of PostgreSQL's programs.
func Find() (string, error) {
	programs, err := pgserver.Find()
	if err != nil {
		return "", fmt.Errorf("gateway-db cannot run: %w. Install PostgreSQL (on Debian, `apt-get install postgresql`), "+
			"or set database = \"sqlite\" under [gateway] in the scenario", err)
	}
	return programs, nil
}

// Run serves until ctx ends. It creates the database on the first start.
func Run(ctx context.Context, config Config) error {
	host, port, err := net.SplitHostPort(config.Listen)
	if err != nil {
		return err
	}
	c, err := openCluster(config.DataDir)
	if err != nil {
		return err
	}
	defer c.folder.Close()
	check := config.probe
	if config.Patroni != nil {
		check = config.checkMachine
	}
	listener, err := net.Listen("tcp", config.Ops)
	if err != nil {
		return err
	}
	ops := &http.Server{Handler: readiness(check), ReadHeaderTimeout: time.Minute}
	go func() { _ = ops.Serve(listener) }()
	defer ops.Close()

	// A crash leaves this lock empty, or naming an ID that is in use again. Holding the port shows that no server is running.
	if err := os.RemoveAll(filepath.Join(config.DataDir, clusterDir, lockFile)); err != nil {
		return err
	}
	if config.Patroni != nil {
		return c.runPatroni(ctx, config)
	}
	if err := c.create(ctx, config.Password); err != nil {
		return fmt.Errorf("create the database: %w", err)
	}
	server := c.command(ctx, "postgres", append([]string{"-D", c.path(clusterDir), "-h", host, "-p", port, "-k", ""}, config.settings()...)...)
	server.Cancel = func() error { return server.Process.Signal(syscall.SIGINT) } // SIGTERM would wait for the clients.
	if err := server.Run(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func readiness(check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// probe connects to the server.
func (config Config) probe(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, URL(config.Password, config.Listen))
	if err != nil {
		return err
	}
	return connection.Close(ctx)
}

// What the data folder holds.
const (
	clusterDir   = "cluster"
	draftDir     = "draft" // the cluster, until initdb has finished
	passwordFile = "password"
	lockFile     = "postmaster.pid" // within the cluster
)

// cluster is a data folder, and the programs that work on it.
type cluster struct {
	programs string
	folder   *os.File
	isRoot   bool
}

func openCluster(dir string) (c cluster, err error) {
	if c.programs, err = Find(); err != nil {
		return c, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return c, err
	}
	c.isRoot = os.Geteuid() == 0
	if c.folder, err = os.Open(dir); err != nil {
		return c, err
	}
	return c, c.handOver()
}

// handOver gives the folder to the account that the programs run as. A rewind leaves copies that are root's.
func (c cluster) handOver() error {
	if !c.isRoot {
		return nil
	}
	return filepath.WalkDir(c.folder.Name(), func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Lchown(path, nobody, nobody))
	})
}

// path names a file for the programs. Root's folders may be closed to them, so they are given this one already open.
func (c cluster) path(name string) string {
	if c.isRoot {
		return "/dev/fd/3/" + name
	}
	return filepath.Join(c.folder.Name(), name)
}

// command runs one of PostgreSQL's programs.
func (c cluster) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	return c.program(ctx, filepath.Join(c.programs, name), args...)
}

func (c cluster) program(ctx context.Context, path string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, args...)
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{}
	if c.isRoot {
		command.Dir, command.ExtraFiles = "/", []*os.File{c.folder}
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return command
}

// create makes the cluster unless it exists. It appears whole or not at all.
func (c cluster) create(ctx context.Context, password string) error {
	dir := c.folder.Name()
	if _, err := os.Stat(filepath.Join(dir, clusterDir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := errors.Join(os.RemoveAll(filepath.Join(dir, draftDir)), fsutil.Replace(filepath.Join(dir, passwordFile), []byte(password), 0o600), c.handOver())
	if err != nil {
		return err
	}
	initdb := c.command(ctx, "initdb", "--no-locale", "--data-checksums", "--encoding=UTF8", "--auth=scram-sha-256", "--username="+owner,
		"--pwfile="+c.path(passwordFile), c.path(draftDir))
	if err := initdb.Run(); err != nil {
		return err
	}
	// The gateways may be on other hosts.
	err = fsutil.Replace(filepath.Join(dir, draftDir, "pg_hba.conf"), []byte("host all all all scram-sha-256\n"), 0o600)
	if err := errors.Join(err, c.handOver()); err != nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(dir, draftDir), filepath.Join(dir, clusterDir)), c.folder.Sync())
}
