package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// BackUp copies an SQLite database to a new file.
//
// SECURITY: sqlite3 neither checks nor writes checksums, so a restore of its copy could take damage for data.
func (s *Store) BackUp(ctx context.Context, path string) error {
	if s.db.IsPostgres {
		return errors.New("the database is PostgreSQL, so back it up with pg_basebackup")
	}
	if version, err := reading(ctx, s, func(t *session) (int64, error) { return t.version, nil }); err != nil {
		return err
	} else if version == 0 {
		return errors.New("no gateway has used the database; check data_dir")
	}
	path, err := filepath.Abs(path) // SQLite takes some other names for URLs.
	if err == nil {
		err = fsutil.WriteNew(path, nil, 0o600)
	}
	if err != nil {
		return err
	}
	if _, err = s.db.Reader.ExecContext(ctx, "VACUUM INTO ?", path); err == nil {
		return fsutil.SyncDir(filepath.Dir(path))
	}
	if database.IsCorrupt(err) {
		err = errors.Join(errCorrupt, s.MarkStale(ctx, isDamaged))
	}
	return errors.Join(err, os.Remove(path))
}
