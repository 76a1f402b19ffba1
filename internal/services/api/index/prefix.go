package index

import (
	"context"
	"errors"
	"sync/atomic"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// isPrefix reports whether an inbox's cursor is a prefix of a lane of the source's outbox. It is not after a forgery, after a
// deep reorg, or while the source's index lags.
func (s *Snapshot) isPrefix(source protocol.Side, lane int, cursor protocol.Position) (bool, error) {
	if outbox := s.Tips[source].Totals.Outbox[lane]; cursor.Count >= outbox.Count {
		return cursor == outbox.Position, nil
	}
	next, err := s.sent(source, lane, cursor.Count+1)
	return next != nil && next.Previous == fingerprint(cursor.Hash), err
}

// laneFits has what is known of whether each lane's two ends fit together, and of the fees. All snapshots of one pair of blocks share it.
type laneFits struct {
	tips     Tips
	bySource [2][protocol.Lanes]atomic.Pointer[bool]
	tariffs  [2]atomic.Pointer[tariffs]
}

// hasDiverged reports whether a lane's two ends do not fit together at the snapshot's blocks.
func (s *Snapshot) hasDiverged(source protocol.Side, lane int) (bool, error) {
	known := &s.fits.bySource[source][lane]
	if known.Load() == nil {
		fits, err := s.isPrefix(source, lane, s.Tips[source.Other()].Totals.Inbox[lane].Position)
		if err != nil {
			return false, err
		}
		known.Store(&fits)
	}
	return !*known.Load(), nil
}

// isConfirmedPrefix reports whether a cursor is a prefix of what the source has confirmed in a lane.
func (s *Snapshot) isConfirmedPrefix(source protocol.Side, lane int, cursor protocol.Position) (bool, error) {
	if is, err := s.isPrefix(source, lane, cursor); !is {
		return false, err
	}
	last, err := s.sent(source, lane, cursor.Count)
	return last == nil || s.isConfirmed(last), err
}

// wouldHold reports whether a later state of a destination has deliveries that would leave a lane's transfers held. Those of a
// lane that does not fit now count too, so that a source that lags can catch up with the lane.
func (s *Store) wouldHold(ctx context.Context, destination protocol.Side, later bridge.Totals) (would bool, _ error) {
	err := s.Read(ctx, nil, func(snapshot *Snapshot) error {
		for lane, next := range later.Inbox {
			if next == snapshot.Tips[destination].Totals.Inbox[lane] {
				continue
			}
			if fits, err := snapshot.isConfirmedPrefix(destination.Other(), lane, next.Position); !fits {
				would = true
				return err
			}
		}
		return nil
	})
	if errors.Is(err, ErrUnchecked) {
		return false, nil
	}
	return would, err
}
