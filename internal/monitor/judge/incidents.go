package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Kind is a reason to pause.
type Kind string

// These names appear in alerts, in metrics and in the names of evidence files.
const (
	Forgery     Kind = "forgery"      // an inbox consumed what the source does not have
	Premature   Kind = "premature"    // an inbox consumed entries before they can have been final
	DeepReorg   Kind = "deep_reorg"   // the source lost final entries that an inbox had consumed
	Unexplained Kind = "unexplained"  // the backing or the supply changed without a transfer
	Shortfall   Kind = "shortfall"    // the backing does not cover the supply and what is in flight
	BadHandover Kind = "bad_handover" // an end was handed over before both ends were closed and drained
	Unverified  Kind = "unverified"   // an inbox consumed more than max_unverified while the source could not be read
)

// Finding is one proof that the bridge is not sound.
type Finding struct {
	Kind Kind `json:"kind"`
	// Side is the ledger on which the problem shows, and Block is where it was first seen on that ledger.
	Side    protocol.Side `json:"side"`
	Lane    int           `json:"lane"`
	Block   Block         `json:"block"`
	Tx      common.Hash   `json:"transaction,omitzero"`
	Summary string        `json:"summary"`
	Details []string      `json:"details,omitempty"`
	// Since is the last known time at which the problem occurred.
	Since   time.Time `json:"since"`
	FoundAt time.Time `json:"found_at"`
	// Pauses are the blocks in which Side's pause has been seen to begin, since it last ran and this was last found.
	// There is more than one if a reorg has moved the pause.
	Pauses []common.Hash `json:"pauses,omitempty"`
	Claim  *Claim        `json:"-"`
}

// ID identifies the finding, and stays the same across restarts.
func (f Finding) ID() string {
	return fmt.Sprintf("%s-%d-%s-%d", f.Side, f.Block.Number, f.Kind, f.Lane)
}

// Incidents holds the open findings. A finding is closed only when the admin resumes its ledger.
type Incidents struct {
	Open    []Finding `json:"open"`
	Resumed [2]Block  `json:"resumed"`
	// LastPause is the block in which the pause that each side last showed began.
	LastPause [2]common.Hash `json:"last_pause,omitzero"`
}

// Raise adds a finding, unless it predates its side's last resume or repeats one that is open.
func (d *Incidents) Raise(finding Finding) {
	if finding.Block.Number < d.Resumed[finding.Side].Number {
		return
	}
	i := slices.IndexFunc(d.Open, func(open Finding) bool {
		return open.Side == finding.Side && open.Kind == finding.Kind && open.Lane == finding.Lane
	})
	if i < 0 {
		d.Open = append(d.Open, finding)
	} else if d.Open[i].Pauses = nil; finding.Since.After(d.Open[i].Since) {
		d.Open[i].Since = finding.Since
	}
}

// Resume closes a side's findings that are older than the admin's resume.
func (d *Incidents) Resume(side protocol.Side, at Block) {
	d.Resumed[side] = at
	d.Open = slices.DeleteFunc(d.Open, func(f Finding) bool { return f.Side == side && f.Block.Number < at.Number })
}

// Move notes that a reorg has put a side's last resume into another block. That closes nothing, because the admin sent it
// before anything that has been found since.
func (d *Incidents) Move(side protocol.Side, to Block) {
	d.Resumed[side].Number = min(d.Resumed[side].Number, to.Number)
}

// NoteRunning takes the state of a side that is running, and the pause that the other side's last resume names. That resume has not
// answered the side's findings if it is no later than the state, or if its pause is over or was seen to be removed. Their own blocks
// cannot show that, because a sequencer's catch-up backdates them.
func (d *Incidents) NoteRunning(side protocol.Side, state State, named protocol.NamedPause) {
	removed := named.BeganIn(d.LastPause[side]) && state.Block.Number >= named.PausedAt()
	unanswered := removed || state.ResumedAt >= named.PausedAt() || !state.Block.Time.Before(d.Resumed[side.Other()].Time)
	for i := range d.Open {
		if f := &d.Open[i]; f.Side == side {
			if f.Pauses = nil; unanswered {
				d.outlastResume(f)
			}
		}
	}
}

// NotePause takes the state of a side that is paused, the block in which that began, and the pause that the other side's last
// resume names. That resume answers only the findings which led to that pause, or to an earlier one that a lagging node shows.
//
// SECURITY: the pause's timestamp cannot show that, and neither can when the monitor saw it. A sequencer's catch-up looks just like
// a node that lags.
func (d *Incidents) NotePause(side protocol.Side, state State, began common.Hash, named protocol.NamedPause) {
	d.LastPause[side] = began
	mayBeEarlier := state.ResumedAt < named.ResumedAt() && state.Block.Number < named.PausedAt()
	for i := range d.Open {
		if f := &d.Open[i]; f.Side == side {
			// SECURITY: a node that has gone back to before the last resume shows the pause of an earlier incident.
			if state.ResumedAt >= d.Resumed[side].Number && !slices.Contains(f.Pauses, began) {
				f.Pauses = append(slices.Clip(f.Pauses), began)
			}
			if !mayBeEarlier && !named.BeganIn(began) && !slices.ContainsFunc(f.Pauses, named.BeganIn) {
				d.outlastResume(f)
			}
		}
	}
}

// outlastResume dates a finding so that the other side's last resume does not answer it.
func (d *Incidents) outlastResume(f *Finding) {
	if resumed := d.Resumed[f.Side.Other()].Time; resumed.After(f.Since) {
		f.Since = resumed
	}
}

// MustPause reports whether a side has to be paused. Any finding pauses both, but the admin resumes them one at a time and
// in either order. Heights on two ledgers cannot be compared, so the other side's resume is compared by timestamp,
// once NoteRunning or NotePause has corrected the finding's.
func (d *Incidents) MustPause(side protocol.Side) bool {
	return slices.ContainsFunc(d.Open, func(f Finding) bool {
		return f.Side == side || !d.Resumed[side].Time.After(f.Since)
	})
}
