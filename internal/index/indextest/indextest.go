// Package indextest runs a test against both of the index's databases.
package indextest

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the driver "pgx"

	"trestle.example/trestle/internal/tooltest"
)

// Each runs a test on SQLite and on PostgreSQL. Each call of fresh returns the location of a new, empty database.
// The test's package must call Main from its TestMain.
func Each(t *testing.T, test func(t *testing.T, fresh func() string)) {
	t.Parallel()
	t.Run("sqlite", func(t *testing.T) {
		test(t, func() string { return filepath.Join(t.TempDir(), "index.db") })
	})
	t.Run("postgres", func(t *testing.T) {
		test(t, func() string { return Postgres(t) })
	})
}

// Postgres returns the location of a new, empty PostgreSQL database.
func Postgres(t testing.TB) string {
	_, err := findInitdb()
	tooltest.Require(t, "PostgreSQL", err)
	location, err := newDatabase(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return location
}

// Main runs the tests, and then stops the server if one of them needed it.
func Main(m *testing.M) {
	defer func() {
		if server != nil && server.Process != nil {
			_ = server.Process.Signal(syscall.SIGQUIT) // at once, with no checkpoint
			_ = server.Wait()
		}
		_ = os.RemoveAll(folder)
	}()
	m.Run()
}

var (
	folder    string
	server    *exec.Cmd
	databases atomic.Int64
)

// The server listens only on a socket in its own folder, so it needs no free port.
func location(database string) string {
	return fmt.Sprintf("postgres://trestle@/%s?host=%s", database, folder)
}

func newDatabase(ctx context.Context) (string, error) {
	admin, err := start()
	if err != nil {
		return "", fmt.Errorf("start PostgreSQL: %w", err)
	}
	name := fmt.Sprint("index", databases.Add(1))
	_, err = admin.ExecContext(ctx, "CREATE DATABASE "+name)
	return location(name), err
}

var start = sync.OnceValues(func() (*sql.DB, error) {
	initdb, err := findInitdb()
	if err == nil {
		folder, err = os.MkdirTemp("/tmp", "trestle-pg-") // A socket's path has to be short.
	}
	var as *syscall.SysProcAttr
	if err == nil {
		as, err = unprivileged()
	}
	if err != nil {
		return nil, err
	}
	data := filepath.Join(folder, "data")
	setup := exec.Command(initdb, "--no-sync", "--no-locale", "--auth=trust", "--username=trestle", data)
	setup.Dir, setup.SysProcAttr = folder, as
	if output, err := setup.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	server = exec.Command(filepath.Join(filepath.Dir(initdb), "postgres"), "-F", "-D", data, "-k", folder, "-h", "", "-N", "300")
	server.Dir, server.SysProcAttr = folder, as
	if err := server.Start(); err != nil {
		return nil, err
	}
	admin, err := sql.Open("pgx", location("postgres"))
	if err != nil {
		return nil, err
	}
	admin.SetMaxOpenConns(1)
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := admin.Ping(); err == nil || time.Now().After(deadline) {
			return admin, err
		}
	}
})

func findInitdb() (string, error) {
	if path, err := exec.LookPath("initdb"); err == nil {
		return filepath.EvalSymlinks(path)
	}
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return debian[len(debian)-1], nil
	}
	return "", errors.New("initdb is neither on the PATH nor in /usr/lib/postgresql")
}

// unprivileged hands the folder to nobody if the tests run as root, as which PostgreSQL will not start.
func unprivileged() (*syscall.SysProcAttr, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}}, os.Chown(folder, uid, gid)
}
