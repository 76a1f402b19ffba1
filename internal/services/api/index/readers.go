package index

import (
	"cmp"
	"slices"

	"trestle.example/trestle/protocol"
)

// Fingerprint identifies a ledger's facts up to a block. It changes only if a reorg changes them.
func (s *Snapshot) Fingerprint(side protocol.Side, block uint64) (uint64, error) {
	return s.anchor(side, block+1)
}

var selectNextBlockTime = prepare("SELECT time FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos LIMIT 1")

// UnreadSince returns the time of the oldest block that the index knows, and that a reader has not finished. It is zero if there is none.
func (s *Snapshot) UnreadSince(side protocol.Side, point Point) (unix uint64, err error) {
	next := point.Block
	if point.IsAtEnd() {
		next++
	}
	_, err = s.scan(selectNextBlockTime, []any{PosOf(side, next), PosOf(side, s.Tips[side].Number+1)}, &unix)
	// A block without facts can make earlier ones final.
	history := s.histories[side]
	if i := slices.IndexFunc(history, func(m *Summary) bool { return m.Number >= next }); i >= 0 {
		unix = min(cmp.Or(unix, history[i].Time), history[i].Time)
	}
	return unix, err
}
