package database

import (
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

var errMalformed = errors.New("the database's file is malformed")

// IsCorrupt reports whether an error means that a page of either database is damaged.
func IsCorrupt(err error) bool {
	if failure, is := errors.AsType[*pgconn.PgError](err); is {
		const dataCorrupted, indexCorrupted = "XX001", "XX002"
		return failure.Code == dataCorrupted || failure.Code == indexCorrupted
	}
	if failure, is := errors.AsType[*sqlite.Error](err); is {
		code := failure.Code()
		return code == sqlite3.SQLITE_IOERR_DATA || code&0xff == sqlite3.SQLITE_CORRUPT || code == sqlite3.SQLITE_NOTADB
	}
	return errors.Is(err, errMalformed)
}

// CheckIntegrity reads all of an SQLite database, and compares each index with its table.
func CheckIntegrity(ctx context.Context, db *sql.DB) error {
	var first string
	if err := db.QueryRowContext(ctx, "PRAGMA integrity_check(1)").Scan(&first); err != nil || first == "ok" {
		return err
	}
	return fmt.Errorf("%w: %s", errMalformed, strings.Join(strings.Fields(first), " "))
}

// Checksums is what the first page of an SQLite file says of all its pages.
type Checksums int

const (
	// NoChecksums is a file that has no room for them.
	NoChecksums Checksums = iota
	// WrongChecksums is a file that is damaged, or that another program wrote, as sqlite3 does a backup.
	WrongChecksums
	// RightChecksums is a file for Options.ChecksPages.
	RightChecksums
)

// ChecksumsOf takes an open file, because closing any handle of a file drops all of the process's locks on it.
func ChecksumsOf(file io.ReaderAt) (Checksums, error) {
	const pageSize, reserved, largest = 16, 20, 1 << 16
	page := make([]byte, largest)
	if _, err := file.ReadAt(page, 0); err != nil && !errors.Is(err, io.EOF) {
		return NoChecksums, err
	} else if page[reserved] == 0 {
		return NoChecksums, nil
	}
	size := int(binary.BigEndian.Uint16(page[pageSize:]))
	if size == 1 {
		size = largest
	}
	if page[reserved] != trailerSize || !isPageSize(size) || !isSound(page[:size], 1) {
		return WrongChecksums, nil
	}
	return RightChecksums, nil
}

// UncheckedTables returns the names of an SQLite file's tables, whatever its checksums are. It changes neither the file nor its log.
func UncheckedTables(ctx context.Context, path string) ([]string, error) {
	var names string
	err := using(fileURL(path)+"?mode=ro&_pragma=busy_timeout(10000)", func(db *sql.DB) error {
		return db.QueryRowContext(ctx, "SELECT coalesce(group_concat(name, ' '), '') FROM sqlite_schema WHERE type = 'table'").Scan(&names)
	})
	return strings.Fields(names), err
}

// AddChecksums replaces an SQLite file that nobody has open with a copy that has checksums. It first checks the file's integrity,
// since they would vouch for any damage. If it is interrupted, the file stays as it was.
func AddChecksums(ctx context.Context, path string) error {
	registerChecked()
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	draft := path + "-draft"
	removeDraft := func() {
		for _, suffix := range []string{"", "-journal", "-wal", "-shm"} {
			_ = os.Remove(draft + suffix) // One that stays fails the copy.
		}
	}
	removeDraft()
	defer removeDraft()
	checked := fileURL(draft) + "?vfs=" + checkedVFS
	if err := using(fileURL(path), func(db *sql.DB) error {
		if err := CheckIntegrity(ctx, db); err != nil {
			return err
		}
		_, err := db.ExecContext(ctx, "VACUUM INTO ?", fmt.Sprintf("%s&reserve=%d", checked, trailerSize))
		return err
	}); err != nil {
		return err
	}
	if _, err := os.Stat(path + "-wal"); err == nil { // SQLite deletes it when the last connection closes.
		return errors.New("another program has the file open")
	}
	// The change of mode also syncs the copy.
	if err := using(checked+"&_pragma=synchronous(full)&_pragma=fullfsync(on)", func(db *sql.DB) error {
		_, err := db.ExecContext(ctx, "PRAGMA journal_mode = wal")
		return errors.Join(err, os.Chmod(draft, old.Mode()))
	}); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return fsutil.SyncDir(filepath.Dir(path))
}

func using(name string, do func(*sql.DB) error) error {
	db, err := sql.Open("sqlite", name)
	if err != nil {
		return err
	}
	return errors.Join(do(db), db.Close())
}

func fileURL(path string) string { return (&url.URL{Scheme: "file", Path: path}).String() }
