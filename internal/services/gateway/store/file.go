package store

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

const (
	isCopy     = "it is a copy, which may lack what came after it was made"
	isReplaced = "its file has been replaced by an older one"
)

var errReplacedWhileOpen = fmt.Errorf("%w: its file was replaced while a gateway had it open; stop the gateway, and restore it again first", ErrStale)

var errOlderHasFile = errors.New("a gateway of an older release has its file open; stop that one first")

// file tells an SQLite file from a copy that has been put in its place. SQLite itself cannot: it applies whatever log lies beside
// a file, and so mixes a crashed database's newest pages with a backup's.
//
// The file's header has a generation, which rises with each checkpoint. A stamp beside it has the last one that was synced.
type file struct {
	path string
	// handle stays open, because closing any handle of a file drops all of the process's locks on it.
	handle *os.File
	// inUse is shared by all who have the database open.
	inUse      *flock.Flock
	generation atomic.Int64
}

// stamp is stored as JSON.
type stamp struct {
	Generation int64
	// Born is when the stamp's own file was created, which no copy keeps. It is 0 if the file system does not say.
	Born int64
	// Doubt is why the database needs a recovery, until the database itself says so.
	Doubt string `json:",omitempty"`
}

func fileAt(path string) (_ *file, err error) {
	f := new(file)
	if f.handle, err = os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o640); err != nil {
		return nil, err
	}
	if f.path, err = filepath.EvalSymlinks(path); err != nil { // SQLite keeps its log beside the real file.
		return nil, errors.Join(err, f.handle.Close())
	}
	f.inUse = flock.New(f.path+"-open", flock.SetPermissions(0o644))
	return f, nil
}

// openFile comes before SQLite's own. It returns why the database may have lost data, or "".
func openFile(ctx context.Context, path string, keepsSchema bool) (_ *file, doubt string, _ error) {
	f, err := fileAt(path)
	if err != nil {
		return nil, "", err
	}
	isAlone, err := f.inUse.TryLock()
	if err == nil && !isAlone {
		_, err = f.inUse.TryRLockContext(ctx, 10*time.Millisecond)
	}
	if err == nil {
		err = f.reopen() // Whoever had the lock may have replaced the file.
	}
	if err == nil {
		if doubt, err = f.inspect(isAlone); err == nil {
			err = f.needChecksums(ctx, doubt, isAlone, keepsSchema)
		}
	}
	if err == nil && isAlone {
		if err = f.inUse.Unlock(); err == nil {
			_, err = f.inUse.TryRLockContext(ctx, 10*time.Millisecond)
		}
	}
	if err != nil {
		f.close()
		return nil, "", err
	}
	return f, doubt, nil
}

// checksums also says whether the file has schema 12 or before. Those releases write pages without checksums, even to a file that
// an interrupted upgrade has given them, so the first page then says nothing of the others.
func (f *file) checksums(ctx context.Context) (_ database.Checksums, isOlder bool, _ error) {
	sums, err := database.ChecksumsOf(f.handle)
	if err != nil {
		return sums, false, err
	}
	tables, err := database.UncheckedTables(ctx, f.path)
	return sums, slices.Contains(tables, "gateway_state") && !slices.ContainsFunc(tables, laterTable.MatchString), err
}

// laterTable has two names, so that no damage to one makes a file pass for an older one.
var laterTable = regexp.MustCompile(`^gateway_(routes|spare_keys)$`)

// needChecksums adds them to a new file, to one of schema 12 or before, and to a backup that another program wrote.
func (f *file) needChecksums(ctx context.Context, doubt string, isAlone, keepsSchema bool) error {
	switch sums, isOlder, err := f.checksums(ctx); {
	case isOlder && keepsSchema:
		return ErrOlder
	case err != nil, sums == database.RightChecksums && (!isOlder || !isAlone):
		return err
	case sums == database.WrongChecksums && !isOlder && (doubt == "" || !isAlone): // It is damaged or being written, and SQLite finds out which.
		return nil
	case !isAlone:
		return errOlderHasFile
	}
	if err := database.AddChecksums(ctx, f.path); err != nil {
		return fmt.Errorf("copy its file, to give each page a checksum: %w", err)
	}
	return f.reopen()
}

// reopen moves the handle to a file that has taken the place of its own.
func (f *file) reopen() error {
	own, ownErr := f.handle.Stat()
	named, err := os.Stat(f.path)
	if err = cmp.Or(ownErr, err); err != nil || os.SameFile(own, named) {
		return err
	}
	replaced, err := os.Open(f.path)
	if err != nil {
		return err
	}
	replaced, f.handle = f.handle, replaced
	return replaced.Close()
}

func (f *file) close() { _, _ = f.handle.Close(), f.inUse.Close() } // Neither has been written to.

// doubt returns why the database may have lost data, or "". It also says whether any log beside the file is another file's, and fails if its own is damaged.
func (f *file) doubt() (why string, isOtherLog bool, _ error) {
	last, born, err := f.readStamp()
	isStamped := err == nil
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", false, err
	}
	switch generation, isBackup, err := f.header(); { // It is read second, so another process cannot make it seem behind.
	case err != nil:
		return "", false, err
	case generation < last.Generation:
		return isReplaced, true, nil
	case isBackup, !isStamped && generation > 0, last.Born != born:
		return isCopy, isBackup, nil
	}
	if err = database.CheckLog(f.path); database.IsCorrupt(err) {
		err = damaged(err.Error())
	}
	return last.Doubt, false, err
}

// inspect is doubt, but also records it, and sets aside another file's log.
func (f *file) inspect(isAlone bool) (string, error) {
	why, isOtherLog, err := f.doubt()
	switch {
	case why == "":
		return "", err
	case isOtherLog && !isAlone:
		return "", errReplacedWhileOpen
	case isOtherLog:
		if err := os.Rename(f.path+"-wal", f.path+"-wal.orphan"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return why, f.writeStamp(stamp{Doubt: why})
}

// header reads the file itself, without its log. A backup that VACUUM INTO or a dump made has never had one.
func (f *file) header() (generation int64, isBackup bool, _ error) {
	const writeVersion, withoutLog, userVersion = 18, 1, 60
	var header [100]byte
	if _, err := f.handle.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, false, err
	}
	return int64(binary.BigEndian.Uint32(header[userVersion:])), header[writeVersion] == withoutLog, nil
}

// checkSame fails once the open file has been overwritten.
func (f *file) checkSame() error {
	least := f.generation.Load()
	generation, isBackup, err := f.header()
	if err == nil && least > 0 && (isBackup || generation < least) {
		return errReplacedWhileOpen
	}
	return err
}

// checkInPlace fails once the open file has been deleted, or another has taken its name.
func (f *file) checkInPlace() error {
	open, err := f.handle.Stat()
	if named, _ := os.Stat(f.path); err == nil && !os.SameFile(open, named) {
		return errReplacedWhileOpen
	}
	return err
}

func (f *file) stampPath() string { return f.path + "-stamp" }

func (f *file) readStamp() (last stamp, born int64, _ error) {
	stored, err := os.Open(f.stampPath())
	if err != nil {
		return last, 0, err
	}
	defer stored.Close()
	if json.NewDecoder(stored).Decode(&last) != nil {
		last = stamp{Doubt: isCopy} // The gateway writes only whole ones.
	}
	return last, birthOf(stored), nil
}

func (f *file) writeStamp(next stamp) error {
	temp, err := os.CreateTemp(filepath.Dir(f.path), filepath.Base(f.stampPath())+".*")
	if err != nil {
		return err
	}
	next.Born = birthOf(temp)
	if err = errors.Join(json.NewEncoder(temp).Encode(next), temp.Chmod(0o644), temp.Sync(), temp.Close()); err == nil {
		err = os.Rename(temp.Name(), f.stampPath())
	}
	if err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return fsutil.SyncDir(filepath.Dir(f.path))
}

// adopt makes the file the one that later ones are compared with. Any doubt must be in the database by now.
func (f *file) adopt(ctx context.Context, writer *sql.DB) error {
	if last, _, err := f.readStamp(); err != nil || last.Doubt != "" {
		if err := f.writeStamp(stamp{}); err != nil {
			return err
		}
	}
	return f.checkpoint(ctx, writer)
}

// checkpoint begins a generation, and a new log. By itself, SQLite starts its log afresh only at a moment when nobody is reading.
// Writes wait while this does, so it gives up on a long reader, such as a backup.
func (f *file) checkpoint(ctx context.Context, writer *sql.DB) error {
	generation, err := nextGeneration(ctx, writer)
	if err != nil {
		return err
	}
	conn, err := writer.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx = context.WithoutCancel(ctx)
	var isBusy bool
	var logged, copied int64
	_, hurrying := conn.ExecContext(ctx, "PRAGMA busy_timeout = 50")
	copying := conn.QueryRowContext(ctx, "PRAGMA wal_checkpoint(RESTART)").Scan(&isBusy, &logged, &copied)
	_, waiting := conn.ExecContext(ctx, "PRAGMA busy_timeout = 10000")
	// SECURITY: only a checkpoint that copies the whole log syncs the file. A stamp that ran ahead of the file would cost it its log.
	if err := errors.Join(hurrying, copying, waiting, conn.Close()); err != nil || logged < 0 || copied < logged {
		return err
	}
	raise(&f.generation, generation)
	return f.writeStamp(stamp{Generation: generation})
}

func nextGeneration(ctx context.Context, writer *sql.DB) (generation int64, _ error) {
	tx, err := writer.BeginTx(ctx, nil)
	if err != nil {
		return 0, err
	}
	defer func() { _ = tx.Rollback() }() // This fails only if the transaction has ended already.
	if err := tx.QueryRow("SELECT user_version + 1 FROM pragma_user_version").Scan(&generation); err != nil {
		return 0, err
	}
	if _, err := tx.Exec(fmt.Sprint("PRAGMA user_version = ", generation)); err != nil {
		return 0, err
	}
	return generation, tx.Commit()
}
