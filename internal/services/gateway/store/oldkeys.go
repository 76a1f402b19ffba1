package store

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// ErrOldKeysUnread refuses a payment of the treasury under an unknown key, which may be an old one.
var ErrOldKeysUnread = errors.New("the gateway has yet to read from the ledgers the idempotency keys that an earlier release has pruned")

// Schemas 1 and 2 kept nothing of a payment that they pruned, or that was older than a recovery's look-back. The ledgers still have the
// tags of those old keys. gateway_old_keys is like gateway_found, but its payments are in the books, and no request takes their place.
var oldKeysMigration = migration{
	statements: "CREATE TABLE gateway_old_keys (likeness BIGINT, ref BIGINT, body BYTEA NOT NULL, PRIMARY KEY (likeness, ref))",
	fill: func(t *session) error {
		for _, side := range protocol.Sides {
			t.state.OldKeys[side].IsUnread = t.state.PrunedEvent != 0 || t.state.CutBlocks[side] != 0 // A payment's events go first.
		}
		return nil
	},
}

// OldKeys is how far one ledger's old keys have been read.
type OldKeys struct {
	IsUnread bool
	// Next is the newest link that has yet to be read, and is final. It is zero at first.
	Next reads.ChainEnd `json:",omitzero"`
}

func (s *state) lacksOldKeys() bool { return s.OldKeys != [len(protocol.Sides)]OldKeys{} }

// OldKeys returns what SaveOldKeys stored.
func (s *Store) OldKeys(ctx context.Context, side protocol.Side) (OldKeys, error) {
	return reading(ctx, s, func(t *session) (OldKeys, error) { return t.state.OldKeys[side], nil })
}

// SaveOldKeys stores some payments that have no tails, and how far that has brought the reading, unless it has ended.
func (s *Store) SaveOldKeys(ctx context.Context, side protocol.Side, reached OldKeys, found []Found) error {
	return s.write(ctx, func(t *session) error {
		if t.state.OldKeys[side].IsUnread {
			t.state.OldKeys[side], t.state.HasOldKeys = reached, t.state.HasOldKeys || len(found) > 0
			t.addFound("gateway_old_keys", found)
		}
		return nil
	})
}

func (t *session) oldKeysLike(candidates []*candidate) (foundByTag, error) {
	if !t.state.HasOldKeys {
		return nil, nil
	}
	return t.selectFound("gateway_old_keys", "likeness", mapped(candidates, (*candidate).places)...)
}

// checkOldKeys refuses a payment whose key may have paid its recipient before, unless the ledger itself would not pay it again.
// For a new key it returns another refusal, or nil.
//
// SECURITY: a tag cannot tell a repeat from a new key that shares it, so this neither pays nor says that it has paid.
// By its tag alone, a long history would refuse most new keys.
func (t *session) checkOldKeys(p Payment, old foundByTag, otherwise error) error {
	switch {
	case p.IsRefill || p.Request.Order != nil:
		return otherwise
	case t.state.lacksOldKeys():
		return ErrOldKeysUnread
	case len(old) == 0:
		return otherwise
	}
	spellings := []Likeness{p.likeness(), p.respelled().likeness()}
	if spellings[0].Text != (common.Hash{}) && slices.ContainsFunc(spellings, old.has) {
		return nil
	}
	for _, l := range spellings {
		if i := slices.IndexFunc(old[l.Tag], func(f Found) bool { return f.Recipient == l.Recipient }); i >= 0 {
			return old[l.Tag][i].doubt(t.store.route)
		}
	}
	return otherwise
}
