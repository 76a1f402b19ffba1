package store

import (
	"context"
	"errors"
	"fmt"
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
	if err != nil {
		return err
	} else if _, err := os.Lstat(path); err == nil { // The copy may take long.
		return fmt.Errorf("write %s: %w", path, os.ErrExist)
	}
	// SECURITY: the name appears last, since an empty file would pass for the backup of a new database.
	err = fsutil.FillNew(path, 0o600, func(draft *os.File) error {
		_, err := db.db.Reader.ExecContext(ctx, "VACUUM INTO ?", draft.Name())
		return err
	})
	if database.IsCorrupt(err) && errors.Is(db.CheckWhole(ctx), ErrForeign) {
		return errors.Join(errCorrupt, db.MarkAllStale(ctx, isDamaged))
	}
	return err
}
