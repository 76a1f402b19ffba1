// Package database opens SQLite or PostgreSQL, and lets both run SQL that is written once, for PostgreSQL.
package database

import (
	"database/sql"
	"database/sql/driver"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"modernc.org/sqlite"
)

// SQLite's own clock has only milliseconds, and tests cannot replace it. trestle_now() is this program's, in Unix microseconds.
func init() {
	sqlite.MustRegisterScalarFunction("trestle_now", 0, func(*sqlite.FunctionContext, []driver.Value) (driver.Value, error) {
		return time.Now().UnixMicro(), nil
	})
}

// Options says how a database is used.
type Options struct {
	// IsDurable makes SQLite sync each commit to disk. Without it, a power cut can lose the last commits, but never part of one.
	// PostgreSQL's own settings decide that for it.
	IsDurable bool
	// ChecksPages makes SQLite keep and check a checksum in each page. The file must come from AddChecksums.
	ChecksPages bool
	// MapsPages makes SQLite's readers take pages straight from the system's cache, unless it ChecksPages. The file must never
	// shrink, and an error of the disk then ends the process. journal/look-ups.md has the gain.
	MapsPages bool
	// Readers and Writers are the sizes of the two pools. Each has at least one connection, and SQLite has one writer.
	Readers, Writers int
	// Patience is how long Watch waits for one of PostgreSQL's answers. Zero means for ever.
	Patience time.Duration
}

// DB is an open database. Writers have connections of their own, so that no number of readers can keep them waiting.
type DB struct {
	Reader, Writer *sql.DB
	IsPostgres     bool
	// Snapshot begins a transaction whose reads all see the same state.
	Snapshot sql.TxOptions
	// Path is SQLite's file, and LogPath its write-ahead log. They are empty for PostgreSQL.
	Path, LogPath string

	patience patience
	// generation rises whenever all connections are to be replaced.
	generation atomic.Uint64
}

// IsPostgres reports whether a location is a PostgreSQL URL and not the path of an SQLite file.
func IsPostgres(location string) bool {
	return strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://")
}

// mostIdle gives a server back the connections that only a burst needed, since all replicas share its max_connections.
const mostIdle = 10 * time.Second

// Open prepares to use the database at a path or a PostgreSQL URL. The first query connects, and creates an SQLite file.
func Open(location string, options Options) (*DB, error) {
	if IsPostgres(location) {
		// A standby refuses this level, so no balancer can give a read to one that lags. For a reader it costs no more than repeatable read.
		db := &DB{IsPostgres: true, Snapshot: sql.TxOptions{Isolation: sql.LevelSerializable, ReadOnly: true}}
		db.patience.usual = options.Patience
		hosts := &connector{url: location, db: db}
		db.Reader, db.Writer = sql.OpenDB(hosts), sql.OpenDB(hosts)
		db.Reader.SetConnMaxIdleTime(mostIdle)
		db.Writer.SetConnMaxIdleTime(mostIdle)
		return db.sized(options.Readers, options.Writers), nil
	}
	path, err := filepath.Abs(location)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o750)
	}
	if err != nil {
		return nil, err
	}
	synchronous := "&_pragma=synchronous(normal)"
	if options.IsDurable {
		synchronous = "&_pragma=synchronous(full)&_pragma=fullfsync(on)"
	}
	// A large commit fills the writer's cache, which then takes about twice the 24 MB that it is given here.
	reader := fileURL(path) + "?_pragma=busy_timeout(10000)"
	if options.ChecksPages {
		registerChecked()
		reader += "&vfs=" + checkedVFS
	}
	writer := reader + "&_txlock=immediate&_pragma=journal_mode(wal)" + synchronous +
		"&_pragma=cache_size(-24576)&_pragma=wal_autocheckpoint(8192)&_pragma=journal_size_limit(268435456)"
	if options.MapsPages && !options.ChecksPages {
		registerMapped()
		reader += "&vfs=" + mappedVFS + "&_pragma=mmap_size(1)" // Any size makes it ask the VFS for each page.
	}
	db := &DB{Path: path, LogPath: path + "-wal"}
	var readErr, writeErr error
	db.Reader, readErr = sql.Open("sqlite", reader)
	db.Writer, writeErr = sql.Open("sqlite", writer)
	if err := errors.Join(readErr, writeErr); err != nil {
		db.Close()
		return nil, err
	}
	return db.sized(options.Readers, 1), nil
}

func (db *DB) sized(readers, writers int) *DB {
	for pool, connections := range map[*sql.DB]int{db.Reader: readers, db.Writer: writers} {
		pool.SetMaxOpenConns(max(connections, 1))
		pool.SetMaxIdleConns(max(connections, 1))
	}
	return db
}

var toSQLite = strings.NewReplacer("BIGINT PRIMARY KEY", "INTEGER PRIMARY KEY", "BYTEA", "BLOB", "$", "?", "greatest(", "max(", "least(", "min(")

// Adapt returns a statement as this database takes it.
func (db *DB) Adapt(text string) string {
	if db.IsPostgres {
		return text
	}
	return toSQLite.Replace(text)
}

// Close waits for running queries and closes the database.
func (db *DB) Close() {
	for _, pool := range []*sql.DB{db.Reader, db.Writer} {
		if pool != nil {
			_ = pool.Close() // Everything has been committed already.
		}
	}
}
