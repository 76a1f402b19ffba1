package index

// A ledger that catches up after a stall stamps its new blocks with the times that it missed. Only a replica that was running
// meanwhile knows that they came later, and to it, nodes that lagged look the same.

// lateSighting is the seconds after its stamp from which a block counts as seen late.
const lateSighting = 20

// seenSlack is the seconds by which a replica may see a block later than a delivery that follows from it is stamped.
const seenSlack = 5

func (m *Summary) wasSeenLate() bool { return m.SeenAt > m.Time+lateSighting }

// mayBeBackdated reports whether a block was seen late, although the replica was following the other ledger in between.
func (m *Summary) mayBeBackdated(other History) bool {
	if !m.wasSeenLate() {
		return false
	}
	between := other.Before((m.Time + m.SeenAt) / 2)
	return between != nil && between.Time > m.Time && between.SeenAt != 0 && !between.wasSeenLate() && between.SeenAt < m.SeenAt
}

// cameInCatchUp is mayBeBackdated for a block after which the history soon reached the present, as it does not through nodes that keep lagging.
func (t History) cameInCatchUp(m *Summary, other History) bool {
	return m.mayBeBackdated(other) && !t.Before(m.SeenAt+lateSighting).wasSeenLate()
}
