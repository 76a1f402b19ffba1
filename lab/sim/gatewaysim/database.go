package gatewaysim

import (
	"fmt"
	"os"
	"path/filepath"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/must"
)

// server is an SQLite file that replicas share as they would share PostgreSQL: through connections that can fail, and behind one
// lock that a frozen writer loses. It knows nothing of the gateway's tables.
type server struct {
	w    *world
	path string
	// own stays open, so that a replica's end leaves the file and its log as a crash would.
	own   *database.DB
	lock  chan struct{}
	conns []*conn
	// users counts the processes that may have its files open.
	users int

	isDown bool
	// flaky is the chance that a commit fails, and that one which succeeds loses its answer.
	flaky float64
}

func (w *world) newServer() *server {
	return &server{w: w, path: filepath.Join(must.Get(os.MkdirTemp(w.folder, "data")), "gateway.db"), lock: make(chan struct{}, 1)}
}

func (s *server) exec(statement string, args ...any) {
	if s.own == nil {
		s.own = must.Get(database.Open(s.path, database.Options{ChecksPages: true}))
	}
	must.Get(s.own.Reader.Exec(statement, args...))
}

// cut ends the connections of a process, or of all if that is nil. What they have not committed is lost.
func (s *server) cut(p *process) {
	for _, c := range s.conns {
		if p == nil || c.process == p {
			c.cut()
		}
	}
}

// backUp returns the path of a copy.
func (s *server) backUp() string {
	path := filepath.Join(s.w.folder, fmt.Sprintf("backup-%d.db", len(s.w.backups)))
	s.exec("VACUUM INTO ?", path)
	return path
}

// overwrite copies a backup over the file of a stopped gateway, and leaves that file's log beside it.
func (s *server) overwrite(backup string) {
	log, err := os.ReadFile(s.path + "-wal")
	if s.own != nil {
		s.own.Close()
		s.own = nil
	}
	must.Do(os.WriteFile(s.path, must.Get(os.ReadFile(backup)), 0o600))
	if err == nil {
		must.Do(os.WriteFile(s.path+"-wal", log, 0o600))
	}
}

// goBack gives the tables the rows of a backup, and leaves no other trace, like a disk's snapshot or a standby that was behind.
func (s *server) goBack(backup string) {
	s.cut(nil)
	s.exec("ATTACH ? AS backup", backup)
	var script string
	must.Do(s.own.Reader.QueryRow(`SELECT group_concat(printf('DELETE FROM main.%s; INSERT INTO main.%s SELECT * FROM backup.%s;', name, name, name), '')
		FROM backup.sqlite_schema WHERE type = 'table'`).Scan(&script))
	s.exec("BEGIN;" + script + "COMMIT; DETACH backup")
}
