package store

import (
	"context"

	"trestle.example/trestle/internal/plumbing/database"
)

// Standbys answers also while no commit does. It returns zero for SQLite. It is for operators, and decides nothing about lost data.
func (db *DB) Standbys(ctx context.Context) (found database.Standbys, err error) {
	if db.db.IsPostgres {
		err = db.base.peek(ctx, func(t *session) (err error) {
			found, err = t.standbys()
			return err
		})
	}
	return found, err
}

func (t *session) standbys() (found database.Standbys, _ error) {
	err := t.each(func(row scanner) error { return row.Scan(found.Columns()...) }, database.SelectStandbys)
	return found, err
}

func (t *session) checkStandby() error {
	found, err := t.standbys()
	if found.IsStuck {
		return database.ErrNoStandby
	}
	return err
}
