package store

import (
	"context"

	"trestle.example/trestle/protocol"
)

// Cursor has a final block of each ledger, or zero. Every payment's stored progress has taken in all that happened up to those blocks,
// so a new leader reads the ledgers' logs from there on.
type Cursor = [len(protocol.Sides)]uint64

// Cursor returns the last that was saved.
func (s *Store) Cursor(ctx context.Context) (Cursor, error) {
	return reading(ctx, s, func(t *session) (Cursor, error) { return t.state.Cursor, nil })
}

// SaveCursor stores one.
func (term *Term) SaveCursor(ctx context.Context, cursor Cursor) error {
	return term.together(ctx, part{do: func(t *session) error {
		t.state.Cursor = cursor
		return nil
	}})
}
