package index

import (
	"errors"
	"sort"

	"trestle.example/trestle/protocol"
)

// An inbox can have entries that its source does not show confirmed because they are forged, or because the source's block is
// from before they were confirmed. This file tells the two apart. A delivery's timestamp cannot: a ledger that catches up after a
// stall backdates its blocks by the whole stall.

// ErrMayLag means that the answer depends on which of the two it is, and that nothing shows that yet.
var ErrMayLag = errors.New("one ledger has delivered transfers that this replica has yet to see confirmed on the other")

// SeenBy returns a time by which a block existed, or one that never comes if none was recorded.
func (t History) SeenBy(block uint64) uint64 {
	if i := sort.Search(len(t), func(i int) bool { return t[i].Number >= block && t[i].SeenAt != 0 }); i < len(t) {
		return t[i].SeenAt
	}
	return maxTime
}

// hasOutlasted reports whether a delivery's source has a block that was made after the delivery. If the source still lacks the
// entry, it was forged.
func (s *Snapshot) hasOutlasted(delivery Pos) bool {
	source := delivery.Side().Other()
	return s.isVersion1 || (!s.Behind[source] && s.Tips[source].Time > s.histories[delivery.Side()].SeenBy(delivery.Block())+s.Skew)
}

// mayLag reports whether a lane's inbox is ahead of what the source has confirmed, and the source's next blocks may mend that.
// While both ends are paused, they bring confirmations, but no entries.
func (s *Snapshot) mayLag(source protocol.Side, lane int) (bool, error) {
	if s.isVersion1 {
		return false, nil
	}
	taken, queued := s.Tips[source.Other()].Totals.Inbox[lane].Count, s.Tips[source].Totals.Outbox[lane].Count
	diverged, displaced, err := s.divergence(source, lane)
	if err != nil {
		return false, err
	}
	if taken <= queued || displaced != nil {
		if last, err := s.sent(source, lane, min(taken, queued)); last == nil || s.isConfirmed(last) {
			return false, err
		}
	}
	if !diverged {
		return true, nil
	}
	if s.Tips[source].State.Paused && s.Tips[source.Other()].State.Paused {
		return false, nil
	}
	delivery, err := s.consumed(source.Other(), lane, min(taken, queued+1))
	return delivery != nil && !s.hasOutlasted(delivery.Pos), err
}

// checkLag returns ErrMayLag if a lane may lag.
func (s *Snapshot) checkLag(source protocol.Side, lane int) error {
	lags, err := s.mayLag(source, lane)
	if lags {
		return ErrMayLag
	}
	return err
}

func (s *Snapshot) isConfirmed(sent *Sent) bool {
	return s.txAt(sent.Place, sent.Lane).Confirmations.Reached()
}
