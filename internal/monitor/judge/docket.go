package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Kind is a reason to pause.
type Kind string

// The names appear in alerts, metrics and the names of evidence files.
const (
	Forgery     Kind = "forgery"     // an inbox consumed what the source does not have
	Premature   Kind = "premature"   // an inbox consumed numbers that were not final
	DeepReorg   Kind = "deep_reorg"  // the source lost entries that were final, and consumed
	Unexplained Kind = "unexplained" // the backing or the supply changed without a transfer
	Shortfall   Kind = "shortfall"   // the backing does not cover the supply and what is in flight
	Unverified  Kind = "unverified"  // more was consumed out of the monitor's sight than its operator allows
)

// Finding is one proof that the bridge is not sound.
type Finding struct {
	Kind Kind `json:"kind"`
	// Side is where it shows, and Block the block of that side in which it was first seen.
	Side    Side        `json:"side"`
	Lane    int         `json:"lane"`
	Block   Block       `json:"block"`
	Tx      common.Hash `json:"transaction,omitzero"`
	Summary string      `json:"summary"`
	Details []string    `json:"details,omitempty"`
	// Since is when it last recurred, as far as is known.
	Since   time.Time `json:"since"`
	FoundAt time.Time `json:"found_at"`
	Claim   *Claim    `json:"-"`
}

// ID is the same for one finding across restarts.
func (f Finding) ID() string {
	return fmt.Sprintf("%s-%d-%s-%d", f.Side, f.Block.Number, f.Kind, f.Lane)
}

// Docket holds the findings that the admin has not yet answered by resuming. Nothing else closes one.
type Docket struct {
	Open    []Finding `json:"open"`
	Resumed [2]Block  `json:"resumed"`
}

// Raise adds a finding, unless it predates its side's last resume or repeats one that is open.
func (d *Docket) Raise(finding Finding) {
	if finding.Block.Number < d.Resumed[finding.Side].Number {
		return
	}
	i := slices.IndexFunc(d.Open, func(open Finding) bool {
		return open.Side == finding.Side && open.Kind == finding.Kind && open.Lane == finding.Lane
	})
	if i < 0 {
		d.Open = append(d.Open, finding)
	} else if finding.Since.After(d.Open[i].Since) {
		d.Open[i].Since = finding.Since
	}
}

// Resume closes what had shown on a side before the admin resumed it.
func (d *Docket) Resume(side Side, at Block) {
	d.Resumed[side] = at
	d.Open = slices.DeleteFunc(d.Open, func(f Finding) bool { return f.Side == side && f.Block.Number < at.Number })
}

// MustPause reports whether a side has to be paused. Any finding pauses both, but the admin resumes one at a time,
// and in either order. Heights on two ledgers cannot be compared, so the far side goes by its resume's timestamp.
func (d *Docket) MustPause(side Side) bool {
	return slices.ContainsFunc(d.Open, func(f Finding) bool { return f.Side == side || !d.Resumed[side].Time.After(f.Since) })
}
