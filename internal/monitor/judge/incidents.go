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

// These names appear in alerts, in metrics and in the names of evidence files. The first four prove that something has
// happened, and stand until a cure. The others describe the present, and end with their cause.
const (
	Forgery     Kind = "forgery"      // an inbox consumed what the source does not have
	Premature   Kind = "premature"    // an inbox consumed entries before they can have been final
	DeepReorg   Kind = "deep_reorg"   // the source lost final entries that an inbox had consumed
	Unexplained Kind = "unexplained"  // dollars left the Escrow, or the supply changed, without a transfer
	Shortfall   Kind = "shortfall"    // the booked dollars do not cover the claims
	FalseResume Kind = "false_resume" // a resume names cures that the other ledger has not had
	Unverified  Kind = "unverified"   // an inbox consumed more than max_unverified while the source could not be read
)

// Finding is one proof that the bridge is not sound.
type Finding struct {
	Kind Kind `json:"kind"`
	// Side is the ledger on which the problem shows, and Block is where it was first seen on that ledger.
	Side  protocol.Side `json:"side"`
	Lane  int           `json:"lane"`
	Block Block         `json:"block"`
	// Cures is how many that ledger had had by then. The next one answers the finding.
	Cures   uint64      `json:"cures"`
	Tx      common.Hash `json:"transaction,omitzero"`
	Summary string      `json:"summary"`
	Details []string    `json:"details,omitempty"`
	FoundAt time.Time   `json:"found_at"`
	Claim   *Claim      `json:"-"`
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
	return f.Side == other.Side && f.Kind == other.Kind && f.Lane == other.Lane && f.Cures == other.Cures
}

// Incidents holds the findings. A resume answers none of them. A cure of a finding's ledger does, and any damage that the
// cure has left is then found anew.
type Incidents struct {
	Open []Finding `json:"open"`
	// Answered are kept until their cure is final, and open again if a reorg removes it.
	Answered []Finding `json:"answered,omitempty"`
	// Cured is each ledger's last final cure, so that a node which goes back to before it reopens nothing.
	Cured [2]Cure `json:"cured,omitzero"`
}

// Cure is the number of a ledger's cure, and its block.
type Cure struct {
	Number uint64 `json:"number"`
	Block  uint64 `json:"block"`
}

// Raise adds a finding, unless it repeats one. One from before the last cure is answered already.
func (d *Incidents) Raise(finding Finding, heads *Pair) {
	if !slices.ContainsFunc(d.Open, finding.repeats) && !slices.ContainsFunc(d.Answered, finding.repeats) {
		d.Open = append(d.Open, finding)
		d.Settle(heads)
	}
}

// Clear drops the findings of a kind that describes the present.
func (d *Incidents) Clear(side protocol.Side, kind Kind) {
	isOver := func(f Finding) bool { return f.Side == side && f.Kind == kind }
	d.Open, d.Answered = slices.DeleteFunc(d.Open, isOver), slices.DeleteFunc(d.Answered, isOver)
}

// Settle sorts the findings by the cures that the heads show.
func (d *Incidents) Settle(heads *Pair) {
	for side, head := range heads.States {
		if heads.isRead[side] && head.Block.Number >= d.Cured[side].Block && head.CuredAt <= heads.final[side] {
			d.Cured[side] = Cure{head.Cures, head.CuredAt}
		}
	}
	all, wereOpen := slices.Concat(d.Open, d.Answered), len(d.Open)
	d.Open, d.Answered = nil, nil
	for i, f := range all {
		head, cured := heads.States[f.Side], d.Cured[f.Side]
		isOpen := i < wereOpen
		if heads.isRead[f.Side] {
			isOpen = f.Cures >= head.Cures && (f.Cures >= cured.Number || head.Block.Number >= cured.Block)
		}
		if isOpen {
			d.Open = append(d.Open, f)
		} else if f.Cures >= head.Cures || head.CuredAt > heads.final[f.Side] {
			d.Answered = append(d.Answered, f)
		}
	}
}

// MustPause reports whether an end has to be paused. Damage on the other ledger pauses it too, unless its resume names a
// later cure there: the monitor's node of that ledger is then lagging.
func (d *Incidents) MustPause(side protocol.Side, heads *Pair) bool {
	return slices.ContainsFunc(d.Open, func(f Finding) bool {
		return f.Side == side || (f.Kind != FalseResume && f.Cures >= heads.Expected(f.Side))
	})
}
