package judge

import (
	"fmt"
	"math/big"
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
	// LedTo is the one of those that was seen to descend from the Block of a loss. It stands when that loss is read again.
	LedTo common.Hash `json:"led_to,omitzero"`
	// AbsentAt is the height of a block, on another branch and no lower than Block, that is known to lack this delivery, or zero.
	AbsentAt uint64 `json:"absent_at,omitempty"`
	Claim    *Claim `json:"-"`

	onBranch bool // Block is known to be an ancestor of the head
}

func (f Finding) isLoss() bool { return f.Kind == Unexplained || f.Kind == Shortfall }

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
	if max(finding.Block.Number, finding.AbsentAt) < d.Resumed[finding.Side].Number {
		return
	}
	i := slices.IndexFunc(d.Open, func(open Finding) bool {
		return open.Side == finding.Side && open.Kind == finding.Kind && open.Lane == finding.Lane
	})
	if i < 0 {
		finding.onBranch = finding.Kind == Unexplained
		d.Open = append(d.Open, finding)
		return
	}
	open := &d.Open[i]
	open.AbsentAt = max(open.AbsentAt, finding.AbsentAt)
	if open.Pauses = nil; finding.Block.Hash != open.Block.Hash {
		open.LedTo = common.Hash{}
	}
	if finding.Since.After(open.Since) {
		open.Since = finding.Since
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

// Postdate notes that a side's last resume was made after a block with that timestamp.
func (d *Incidents) Postdate(side protocol.Side, after time.Time) {
	if !d.Resumed[side].Time.After(after) {
		d.Resumed[side].Time = after.Add(time.Second)
	}
}

// Evidence is what the monitor's nodes show of one side, and the word of the other side's last resume.
type Evidence struct {
	State State
	Named protocol.NamedPause
	// Cleared are the lanes whose cursors are known to be true.
	Cleared [protocol.Lanes]bool
	// Short is the shortfall, or nil if there is none. ShortAt is the timestamp of Ashgrove's state in it.
	Short   *big.Int
	ShortAt time.Time
}

// Accepts reports whether the resume names the very damage of a finding, so that it does not matter which block has the pause.
func (e Evidence) Accepts(f *Finding) bool {
	accepted := e.Named.Shortfall()
	if accepted == nil || e.Named.PausedAt() <= e.Named.ResumedAt() || e.State.ResumedAt != e.Named.ResumedAt() {
		return false
	}
	if f.isLoss() {
		// SECURITY: a small change of the supply would fit into a shortfall that was the Vault's.
		return accepted.Sign() > 0 && (e.Short == nil || e.Short.Cmp(accepted) <= 0) && (f.Side == protocol.Ashgrove || e.isNamed(f.Side))
	}
	// SECURITY: a forgery that a reorg has removed is not in the cursors that the admin saw.
	return f.Kind == Forgery && !e.Cleared[f.Lane] && !e.Named.AuditedIn(e.State.Epoch) && e.isNamed(f.Side)
}

func (e Evidence) isNamed(side protocol.Side) bool {
	return e.Named.StoppedAt(e.State.Consumed(), e.State.NamedSlack(side))
}

// movedOn reports whether the supply of a paused Minter is not what a resume at that time names. An older state may lack what the admin saw.
func (e Evidence) movedOn(f *Finding, resumed time.Time) bool {
	return f.Side == protocol.Brindle && f.isLoss() && e.Named.StoppedIn(e.State.Epoch) && !e.isNamed(f.Side) && !e.State.Block.Time.Before(resumed)
}

// exceeds reports whether the shortfall is more than a resume at that time accepts. An older state of Ashgrove may just lack the refill.
func (e Evidence) exceeds(resumed time.Time) bool {
	accepted := e.Named.Shortfall()
	return accepted != nil && e.Short != nil && e.Short.Cmp(accepted) > 0 && !e.ShortAt.Before(resumed)
}

// mayPrecede reports whether a state with that finding may be an ancestor of the one that the resume names, as a lagging node shows.
func (e Evidence) mayPrecede(f *Finding) bool {
	overlooked := f.Kind == Forgery && e.Named.AuditedIn(e.State.Epoch) && f.Block.Number > e.State.RepairedAt
	lacksResume := e.State.ResumedAt < e.Named.ResumedAt() && e.State.Block.Number >= e.Named.ResumedAt()
	return max(e.State.Block.Number, f.AbsentAt) < e.Named.PausedAt() && !overlooked && !lacksResume
}

// NoteRunning takes the evidence of a side that is running. The other side's last resume has not answered its findings if it is no
// later than the state, if the pause that it names is over or has been removed, or if the shortfall has grown. Their own blocks
// cannot show that, because a sequencer's catch-up backdates them.
func (d *Incidents) NoteRunning(side protocol.Side, e Evidence) {
	resumed := d.Resumed[side.Other()].Time
	unanswered := e.State.ResumedAt >= e.Named.PausedAt() || !e.State.Block.Time.Before(resumed) || e.exceeds(resumed)
	for i := range d.Open {
		if f := &d.Open[i]; f.Side == side {
			// A lagging node may be showing an orphaned branch. If a loss there is more than was accepted, that is a shortfall.
			removed := !e.mayPrecede(f) && !e.Accepts(f) && (!f.isLoss() || e.Named.BeganIn(d.LastPause[side]))
			if f.Pauses, f.LedTo = nil, (common.Hash{}); unanswered || removed {
				d.outlastResume(f)
			}
		}
	}
}

// NotePause takes the evidence of a side that is paused, and the block in which that began. The other side's last resume answers only the
// findings whose damage it names, or which led to the pause that it names, or to an earlier one that a lagging node shows. It answers
// none if the shortfall has grown, and no change of the supply that it does not name.
//
// SECURITY: the pause's timestamp cannot show that, and neither can when the monitor saw it. A sequencer's catch-up looks just like
// a node that lags.
func (d *Incidents) NotePause(side protocol.Side, began common.Hash, e Evidence) {
	d.LastPause[side] = began
	for i := range d.Open {
		if f := &d.Open[i]; f.Side == side {
			// SECURITY: a node that has gone back to before the last resume shows the pause of an earlier incident.
			if e.State.ResumedAt >= d.Resumed[side].Number && !slices.Contains(f.Pauses, began) {
				if f.Pauses = append(slices.Clip(f.Pauses), began); f.onBranch {
					f.LedTo = began
				}
			}
			named := e.Named.BeganIn(began) || slices.ContainsFunc(f.Pauses, e.Named.BeganIn) || (f.LedTo != common.Hash{} && e.Named.BeganIn(f.LedTo))
			mayBeEarlier := e.State.ResumedAt < e.Named.ResumedAt() && e.mayPrecede(f)
			if resumed := d.Resumed[side.Other()].Time; e.exceeds(resumed) || e.movedOn(f, resumed) || (!named && !mayBeEarlier && !e.Accepts(f)) {
				d.outlastResume(f)
			}
			if e.State.ResumedAt >= d.Resumed[side].Number && !e.Cleared[f.Lane] {
				f.AbsentAt = 0 // The next resume may name this pause, which has the delivery.
			}
		}
	}
}

// NoteFork notes that a side's head is not known to descend from the one before.
func (d *Incidents) NoteFork(side protocol.Side) {
	for i := range d.Open {
		d.Open[i].onBranch = d.Open[i].onBranch && d.Open[i].Side != side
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
