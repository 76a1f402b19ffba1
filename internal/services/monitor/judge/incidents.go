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

// These names appear in alerts, in metrics and in the names of evidence files. The first five prove that something has
// happened, and stand until a cure. The others describe the present, and end with their cause.
const (
	Forgery        Kind = "forgery"         // an inbox consumed what the source does not have
	Premature      Kind = "premature"       // an inbox consumed entries before they can have been final
	DeepReorg      Kind = "deep_reorg"      // the source lost final entries that an inbox had consumed
	Unexplained    Kind = "unexplained"     // dollars left the Escrow, or the supply changed, without a transfer
	Unfilled       Kind = "unfilled"        // a fast deposit was minted to a filler that had not paid its recipient
	Shortfall      Kind = "shortfall"       // the booked dollars do not cover the claims
	FalseResume    Kind = "false_resume"    // a resume names cures that the other ledger has not had
	Unverified     Kind = "unverified"      // an inbox consumed too much that the source's node does not show
	ForwarderShort Kind = "forwarder_short" // the Forwarder holds less than waits in it
)

// endsWithResume reports a kind that is dropped when its end is resumed, and is found anew if its cause has lasted.
func (k Kind) endsWithResume() bool { return k == Unverified || k == ForwarderShort }

// pausesBothEnds is false for a kind that leaves the backing and the other end unharmed.
func (k Kind) pausesBothEnds() bool { return k != FalseResume && k != ForwarderShort }

// Finding is one proof that the bridge is not sound.
type Finding struct {
	Kind Kind `json:"kind"`
	// Side is the ledger on which the problem shows, and Block is where it was first seen on that ledger.
	Side  protocol.Side `json:"side"`
	Lane  int           `json:"lane"`
	Block Block         `json:"block"`
	// Cures is how many that ledger had had by then. The next one answers the finding.
	Cures uint64 `json:"cures"`
	// OtherCures is how many the other ledger had had. Only a Shortfall has it, since that rests on both ledgers' books.
	OtherCures uint64      `json:"other_cures,omitempty"`
	Tx         common.Hash `json:"transaction,omitzero"`
	Summary    string      `json:"summary"`
	Details    []string    `json:"details,omitempty"`
	FoundAt    time.Time   `json:"found_at"`
	Claim      *Claim      `json:"-"`
}

// Finding returns a finding that shows in this state.
func (s State) Finding(side protocol.Side, kind Kind, summary string) Finding {
	return Finding{Kind: kind, Side: side, Block: s.Block, Cures: s.Cures, Summary: summary}
}

// ID identifies the finding, and stays the same across restarts.
func (f Finding) ID() string {
	return fmt.Sprintf("%s-%d-%s-%d-%d", f.Side, f.Block.Number, f.Kind, f.Lane, f.Cures)
}

func (f Finding) repeats(other Finding) bool {
	return f.Side == other.Side && f.Kind == other.Kind && f.Lane == other.Lane && f.Cures == other.Cures && f.OtherCures == other.OtherCures
}

// Incidents holds the findings. A resume ends only some kinds. A cure of a finding's ledger answers it, and any damage that the
// cure has left is then found anew.
type Incidents struct {
	Open []Finding `json:"open"`
	// Answered are kept until their cure is final and their end is resumed. They open again if a reorg removes the cure.
	Answered []Finding `json:"answered,omitempty"`
	// Cured is each ledger's last final cure, so that a node which goes back to before it reopens nothing.
	Cured [2]Cure `json:"cured,omitzero"`
}

// Cure is the number of a ledger's cure, its block, and a time by which it had been made.
type Cure struct {
	Number uint64    `json:"number"`
	Block  uint64    `json:"block"`
	MadeBy time.Time `json:"made_by"`
}

// follows reports whether a block may be an ancestor of the cure's.
// SECURITY: a height alone would also excuse every theft on a ledger that was rolled back, until it had regained that height.
func (c Cure) follows(block Block) bool { return block.Number < c.Block && !block.Time.After(c.MadeBy) }

// Raise adds a finding, unless it repeats one. One from before the last cure is answered already.
func (d *Incidents) Raise(finding Finding, heads *Pair) {
	if !slices.ContainsFunc(d.Open, finding.repeats) && !slices.ContainsFunc(d.Answered, finding.repeats) {
		d.Open = append(d.Open, finding)
		d.Settle(heads, finding.FoundAt)
	}
}

// Clear drops the findings of a kind that describes the present.
func (d *Incidents) Clear(side protocol.Side, kind Kind) {
	isOver := func(f Finding) bool { return f.Side == side && f.Kind == kind }
	d.Open, d.Answered = slices.DeleteFunc(d.Open, isOver), slices.DeleteFunc(d.Answered, isOver)
}

// Settle sorts the findings by the cures that the heads show.
func (d *Incidents) Settle(heads *Pair, now time.Time) {
	for side, head := range heads.States {
		last := &d.Cured[side]
		isNew := head.Cures != last.Number || head.CuredAt != last.Block
		if heads.isRead[side] && isNew && !last.follows(head.Block) && head.CuredAt <= heads.final[side] {
			*last = Cure{head.Cures, head.CuredAt, now.UTC()}
		}
	}
	all, wereOpen := d.All(), len(d.Open)
	d.Open, d.Answered = nil, nil
	for i, f := range all {
		head, cured := heads.States[f.Side], d.Cured[f.Side]
		if f.Kind.endsWithResume() && head.ResumedAt > f.Block.Number {
			continue
		}
		isOpen := i < wereOpen
		if heads.isRead[f.Side] {
			isOpen = f.Cures >= head.Cures && (f.Cures >= cured.Number || !cured.follows(head.Block))
		}
		if isOpen {
			d.Open = append(d.Open, f)
		} else if f.Cures >= head.Cures || head.CuredAt > heads.final[f.Side] || head.awaitsResume() {
			d.Answered = append(d.Answered, f)
		}
	}
}

func (s State) awaitsResume() bool { return s.Paused && s.ResumedAt < s.CuredAt }

// Reported returns the findings that the admin has to read. A cure may have answered one before anyone saw it, so it is
// reported until its end is resumed.
func (d *Incidents) Reported(heads *Pair) []Finding {
	cured := slices.DeleteFunc(slices.Clone(d.Answered), func(f Finding) bool { return !heads.States[f.Side].awaitsResume() })
	return slices.Concat(d.Open, cured)
}

// All returns the open findings, and then the answered ones.
func (d *Incidents) All() []Finding { return slices.Concat(d.Open, d.Answered) }

// MustPause reports whether an end has to be paused. Damage on the other ledger pauses it too, unless its resume names a
// later cure there: the monitor's node of that ledger is then lagging.
func (d *Incidents) MustPause(side protocol.Side, heads *Pair) bool {
	return slices.ContainsFunc(d.Open, func(f Finding) bool {
		if f.Kind.endsWithResume() && !heads.isRead[f.Side] {
			return false // It may have been resumed.
		}
		if other := f.Side.Other(); f.Kind == Shortfall && f.OtherCures < max(heads.States[other].Cures, heads.Expected(other)) {
			return false // If that cure has not ended it, it is found anew.
		}
		return f.Side == side || (f.Kind.pausesBothEnds() && f.Cures >= heads.Expected(f.Side))
	})
}
