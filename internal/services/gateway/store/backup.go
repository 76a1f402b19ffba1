package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// BackUp copies an SQLite database to a new file.
//
// SECURITY: sqlite3 neither checks nor writes checksums, so a restore of its copy could take damage for data.
func (db *DB) BackUp(ctx context.Context, path string) error {
	if db.db.IsPostgres {
		return errors.New("the database is PostgreSQL, so back it up with pg_basebackup")
	}
	if isUsed, err := across(ctx, db, func(routes []*session) (bool, error) {
		err := loadStates(routes...)
		return slices.ContainsFunc(routes, func(t *session) bool { return t.version > 0 }), err
	}); err != nil {
		return err
	} else if !isUsed {
		return errors.New("no gateway has used the database; check data_dir")
	}
	path, err := filepath.Abs(path) // SQLite takes some other names for URLs.
	if err == nil {
		err = fsutil.WriteNew(path, nil, 0o600)
	}
	if err != nil {
		return err
	}
	if _, err = db.db.Reader.ExecContext(ctx, "VACUUM INTO ?", path); err == nil {
		return fsutil.SyncDir(filepath.Dir(path))
	}
	if database.IsCorrupt(err) && errors.Is(db.CheckWhole(ctx), ErrForeign) {
		err = errors.Join(errCorrupt, db.MarkAllStale(ctx, isDamaged))
	}
	return errors.Join(err, os.Remove(path))
}
