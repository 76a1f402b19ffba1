package store

import (
	"context"
	"slices"
)

// A webhook's row has the requests that its sender has set aside, and since when it has had any. They hold up no pruning.
var asideMigration = migration{statements: "CREATE TABLE gateway_aside (webhook TEXT PRIMARY KEY, since BIGINT NOT NULL, body BYTEA NOT NULL)"}

const deleteAside = "DELETE FROM gateway_aside WHERE webhook = $1"

// Aside returns what SaveExcept last kept.
func (f *Feed) Aside(ctx context.Context) ([]byte, error) {
	return reading(ctx, f.store, func(t *session) ([]byte, error) {
		bodies, err := column[[]byte](t, "SELECT body FROM gateway_aside WHERE webhook = $1", f.name)
		return slices.Concat(bodies...), err
	})
}

// SaveExcept is Save, and also replaces the requests that the webhook has yet to take. A position of zero leaves that as it is.
func (f *Feed) SaveExcept(ctx context.Context, position int64, aside []byte) error {
	return f.write(ctx, func(t *session) error {
		if len(aside) == 0 {
			t.exec(deleteAside, f.name)
		} else {
			t.exec("INSERT INTO gateway_aside VALUES ($1, $2, $3) ON CONFLICT (webhook) DO UPDATE SET body = excluded.body", f.name, t.now, aside)
		}
		if position != 0 {
			f.moveTo(t, position)
		}
		return nil
	})
}
