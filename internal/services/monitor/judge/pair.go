package judge

import (
	"fmt"
	"time"

	"trestle.example/trestle/protocol"
)

// Pair holds the newest state of each ledger, and judges what only both show. Either node may lag, so it first tells
// whether a state is as new as the other end expects.
type Pair struct {
	States [2]State
	// Skew is how far each ledger's timestamps may be ahead of the monitor's clock.
	Skew [2]time.Duration

	openings [2]opening
	final    [2]uint64
	isRead   [2]bool
}

// opening dates an end's last resume, or its takeover. Its own block cannot, since a sequencer's catch-up backdates blocks.
type opening struct {
	madeBy time.Time
	// laterAt is the first block of the other ledger that was seen to be stamped later, or zero.
	laterAt uint64
}

// Observe takes a ledger's head, and the number of its newest final block.
func (p *Pair) Observe(side protocol.Side, state State, final uint64) {
	if last := p.States[side]; state.ResumedAt != last.ResumedAt || state.OtherCures != last.OtherCures || state.Waiting != last.Waiting {
		p.openings[side] = opening{}
	}
	p.States[side], p.final[side], p.isRead[side] = state, final, true
	if other := &p.openings[side.Other()]; other.madeBy.IsZero() || !state.Block.Time.After(other.madeBy.Add(p.Skew[side])) {
		other.laterAt = 0
	} else if other.laterAt == 0 {
		other.laterAt = state.Block.Number
	}
}

// Stamp dates the resumes that have no date yet. The clock must have been read after the states.
func (p *Pair) Stamp(now time.Time) {
	for side, isRead := range p.isRead {
		if isRead && p.openings[side].madeBy.IsZero() {
			p.openings[side].madeBy = now
		}
	}
}

// Expected returns the cures of a ledger that the other end may count on: those that its resume names, unless a later block lacks them.
func (p *Pair) Expected(side protocol.Side) uint64 {
	named := p.States[side.Other()].OtherCures
	if p.openings[side.Other()].laterAt != 0 {
		return min(named, p.States[side].Cures)
	}
	return named
}

// lags reports whether a ledger's state may be from before the other end was resumed or taken over. Until version 1 has
// handed over one end, its transfers still change the books of both.
func (p *Pair) lags(side protocol.Side) bool {
	own, other := p.States[side], p.States[side.Other()]
	isDrained := !other.Waiting && p.openings[side.Other()].laterAt != 0
	return !p.isRead[side] || own.Cures < p.Expected(side) || (own.Waiting && !isDrained)
}

// Shortfall is Insolvency for states of which neither lags. known is false if their books could not be read.
func (p *Pair) Shortfall() (finding Finding, found, known bool) {
	if p.lags(protocol.Ashgrove) || p.lags(protocol.Brindle) {
		return Finding{}, false, p.isRead == [2]bool{true, true}
	}
	if p.States[protocol.Ashgrove].Books == nil || p.States[protocol.Brindle].Books == nil {
		return Finding{}, false, false
	}
	finding, found = Insolvency(p.States)
	return finding, found, true
}

// FalseResume reports an end whose resume names cures that the other ledger's later final blocks do not show.
// SECURITY: such a resume would make every node that lags, or ledger that stalls, an excuse for leaving the end running.
func (p *Pair) FalseResume(side protocol.Side) (finding Finding, found bool) {
	own, other, laterAt := p.States[side], p.States[side.Other()], p.openings[side].laterAt
	if own.OtherCures <= other.Cures || laterAt == 0 || laterAt > p.final[side.Other()] {
		return Finding{}, false
	}
	return own.Finding(side, FalseResume, fmt.Sprintf("The %s's resume in block %d names %d cures of %s, which has had only %d by its later %s.",
		side.Contract(), own.ResumedAt, own.OtherCures, side.Other(), other.Cures, other.Block)), true
}
