package judge

import (
	"fmt"
	"time"

	"trestle.example/trestle/protocol"
)

// Handover follows the move from one deployment to its successor. The two ledgers move in either order, and either node may
// lag, so it compares the ends only once the other ledger has a block that was stamped after the first end moved.
type Handover struct {
	openBy, retiredBy [2]time.Time
	// Reported outlasts a restart, so that a handover which the admin has answered is not reported again.
	Reported bool
}

// Check reports an end that was retired while the other was open or had transfers under way, which a quorum of honest
// signers never endorses. No block that existed when the states were read may be stamped later than now.
func (h *Handover) Check(states [2]State, now time.Time) (finding Finding, found bool) {
	date := func(since *time.Time, holds bool) {
		if !holds {
			*since = time.Time{} // A reorg has undone it.
		} else if since.IsZero() {
			*since = now
		}
	}
	for _, side := range protocol.Sides {
		own, other := states[side], states[side.Other()]
		date(&h.openBy[side], !own.Waiting)
		date(&h.retiredBy[side], own.Retired)
		if h.Reported || !own.Retired || !other.Block.Time.After(h.retiredBy[side]) || (other.Closed && consumedAll(own, other) && consumedAll(other, own)) {
			continue
		}
		h.Reported = true
		return Finding{Kind: BadHandover, Side: side, Block: own.Block, Summary: fmt.Sprintf(
			"The %s was handed over by %s, but at its later %s the %s was still open or had transfers under way.",
			side.Contract(), clock(h.retiredBy[side]), other.Block, side.Other().Contract())}, true
	}
	return Finding{}, false
}

func consumedAll(inbox, outbox State) bool {
	for lane, cursor := range inbox.Cursors {
		if cursor.Position != outbox.Outbox[lane].Position {
			return false
		}
	}
	return true
}

// Comparable reports whether the two slacks may be added. A waiting end's reserve follows its predecessor's transfers, and
// those have all ended only once the other end has opened.
func (h *Handover) Comparable(states [2]State) bool {
	for _, side := range protocol.Sides {
		other := side.Other()
		if states[side].Waiting && (states[other].Waiting || h.openBy[other].IsZero() || !states[side].Block.Time.After(h.openBy[other])) {
			return false
		}
	}
	return true
}
