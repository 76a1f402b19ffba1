package monitor

import (
	"errors"

	"trestle.example/trestle/internal/chain/bridge"
)

// maxUnlistedEnds bounds the addresses that a node can add to the monitor's filters.
const maxUnlistedEnds = 16

// followMoves adds an end in service that the deployment file lacks, so that the next step can read its ledger again.
// SECURITY: a forgotten file must not leave the bridge unwatched. Unlike a client, a monitor can take its node's word for the
// address, because it only reads logs there and sends pauses.
func (m *Monitor) followMoves(headErrs [2]error) {
	for side, w := range m.watchers {
		moved, hasMoved := errors.AsType[bridge.MovedError](headErrs[side])
		if !hasMoved || w.unlistedEnds == maxUnlistedEnds {
			continue
		}
		w.unlistedEnds++
		w.Earlier, w.End.Bridge = w.Ends(), moved.InService

		// The other watcher's readers of this outbox have copies of the old addresses.
		other := m.watchers[w.side.Other()]
		other.lookup = newOutboxLookup(w.follower, w.settings)
		other.review.dropReaders()
	}
}
