package database

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
)

// startPgpool returns the location of a Pgpool-II that gives the standby every query which it may.
func startPgpool(t *testing.T, primary, standby *databasetest.Server) string {
	onPath, _ := exec.LookPath("pgpool")
	program, err := exec.LookPath(cmp.Or(onPath, "/usr/sbin/pgpool"))
	tooltest.Require(t, "Pgpool-II", err)
	folder := must.Get(os.MkdirTemp("/tmp", "trestle-pgpool-")) // A socket's path has to be short.
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	must.Do(os.WriteFile(filepath.Join(folder, "pgpool.conf"), fmt.Appendf(nil, `backend_clustering_mode = 'streaming_replication'
listen_addresses = ''
pcp_listen_addresses = ''
port = 5432
socket_dir = '%[1]s'
unix_socket_directories = '%[1]s'
pcp_socket_dir = '%[1]s'
logdir = '%[1]s'
pid_file_name = '%[1]s/pid'
pool_passwd = ''
sr_check_user = 'trestle'
num_init_children = 4
backend_hostname0 = '%[2]s'
backend_port0 = 5432
backend_weight0 = 0
backend_hostname1 = '%[3]s'
backend_port1 = 5432
backend_weight1 = 1
`, folder, primary.Folder, standby.Folder), 0o600))
	must.Do(os.WriteFile(filepath.Join(folder, "pcp.conf"), nil, 0o600))
	pgpool := exec.Command(program, "-n", "-f", filepath.Join(folder, "pgpool.conf"), "-F", filepath.Join(folder, "pcp.conf"))
	pgpool.Stderr = t.Output()
	must.Do(pgpool.Start())
	t.Cleanup(func() {
		_ = pgpool.Process.Signal(os.Interrupt)
		_ = pgpool.Wait()
	})
	return "postgres://trestle@/postgres?connect_timeout=180&host=" + folder
}

func TestBehindPgpoolAProgramConnectsAndReadsWhatItWrote(t *testing.T) {
	t.Parallel()
	primary := databasetest.NewServer(t, "fsync=off")
	standby := primary.AddStandby("standby", "fsync=off", "recovery_min_apply_delay=1h")
	location := startPgpool(t, primary, standby)

	balanced := must.Get(Open(location+"&target_session_attrs=any", Options{}))
	defer balanced.Close()
	var isStandby string
	for deadline := time.Now().Add(3 * time.Minute); isStandby != "on"; time.Sleep(20 * time.Millisecond) {
		if err := balanced.Reader.QueryRowContext(t.Context(), "SHOW transaction_read_only").Scan(&isStandby); time.Now().After(deadline) {
			t.Fatal("Pgpool-II gives the standby no query:", err)
		}
	}

	db := must.Get(Open(location, Options{}))
	defer db.Close()
	if _, err := db.Writer.ExecContext(t.Context(), "CREATE TABLE t AS SELECT 7 AS written"); err != nil {
		t.Fatal(err)
	}
	snapshot := must.Get(db.Reader.BeginTx(t.Context(), &db.Snapshot))
	defer func() { _ = snapshot.Rollback() }()
	var written int
	if err := snapshot.QueryRowContext(t.Context(), "SELECT written FROM t").Scan(&written); written != 7 {
		t.Errorf("a reader sees %d, with the error %v", written, err)
	}
}
