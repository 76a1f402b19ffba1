package client

import "trestle.example/trestle/protocol"

// Final returns each ledger's newest block that is final in every lane, as of the last Advance. It is zero before the first.
func (t *Tracker) Final() (blocks [len(protocol.Sides)]uint64) {
	for side, l := range t.ledgers() {
		if l.view != nil {
			blocks[side] = l.state.Finality().FinalBlock(protocol.Lanes-1, l.view.head.Number)
		}
	}
	return blocks
}
