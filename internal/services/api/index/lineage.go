package index

import (
	"context"
	"crypto/rand"
	"errors"

	"trestle.example/trestle/protocol"
)

// PostgreSQL is a process of its own, which may come back with an older disk, an empty one, or the one that it had before those.
// Each time that is noticed, the database gets a new random name for its lineage, so that no other copy can pass for it.

const lineageSetting = "lineage"

// Losses counts the times that the database was found to be another than this process had written. After each, it may be arbitrarily old.
func (s *Store) Losses() uint64 { return s.losses.Load() }

func (s *Store) recover(ctx context.Context) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	return s.reload(ctx)
}

// reload takes the database as it is now. The caller holds s.committing.
func (s *Store) reload(ctx context.Context) error {
	if err := s.create(ctx); err != nil {
		return err
	}
	return s.load(ctx)
}

func (s *Store) load(ctx context.Context) error {
	var histories [2]History
	var lineage string
	err := s.read(ctx, func(t *session) error {
		_, err := t.scan(selectSetting, []any{lineageSetting}, &lineage)
		for side := 0; err == nil && side < len(histories); side++ {
			histories[side], err = t.summaries(protocol.Side(side), historyLength)
		}
		return err
	})
	if err != nil {
		return err
	}
	known := s.lineage.Load()
	isLoss := known != nil && (*known != lineage || !s.hasWritten(protocol.Ashgrove, histories) || !s.hasWritten(protocol.Brindle, histories))
	if isLoss {
		s.losses.Add(1)
		lineage = rand.Text()
	}
	s.lineage.Store(&lineage)
	for side, history := range histories {
		s.lastCommits[side].Store(&[2]History{history, history})
		s.histories[side].Store(&history)
	}
	if isLoss {
		s.db.Reconnect() // Some connections may lead to the other copy.
		err = s.SaveSetting(ctx, lineageSetting, lineage)
	}
	return errors.Join(err, s.loadHorizon(ctx))
}

// hasWritten reports whether a side ends with this process's last commit, or with one whose reply was lost.
func (s *Store) hasWritten(side protocol.Side, found [2]History) bool {
	is := func(own History) bool {
		return own.serial() == found[side].serial() && own.Tip().hash() == found[side].Tip().hash()
	}
	return is(s.History(side)) || is(s.lastCommits[side].Load()[1])
}
