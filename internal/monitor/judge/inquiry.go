package judge

import (
	"errors"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// maxPending bounds memory while the source is out of sight.
const maxPending = 512

// Inquiry follows one inbox, and holds its claims until the source has borne them out or refuted them.
type Inquiry struct {
	inbox Side
	skew  time.Duration

	pending []*Claim
	// cursors stay under watch once cleared, since a reorg that is too deep can still take their entries away.
	cursors [protocol.Lanes]*Claim
	due     [protocol.Lanes]uint64
	latest  State
	// trusted is each cursor's value when the admin resumed, or else when it was first seen.
	trusted [protocol.Lanes]*big.Int
}

// NewInquiry allows the source's timestamps to be ahead of the monitor's clock by skew.
func NewInquiry(inbox Side, skew time.Duration) *Inquiry { return &Inquiry{inbox: inbox, skew: skew} }

// Forgive drops the claims that were made before the admin resumed.
func (q *Inquiry) Forgive(resume Block) {
	q.pending = slices.DeleteFunc(q.pending, func(c *Claim) bool { return c.Block.Number < resume.Number })
	q.cursors, q.due, q.trusted = [protocol.Lanes]*Claim{}, [protocol.Lanes]uint64{}, [protocol.Lanes]*big.Int{}
}

// Observe takes the inbox's state at a new head, and the deliveries that led to it. Those are optional: they
// make a conflict show sooner, and give it a transaction. accepted is the state that the admin last resumed, if any.
// A claim outlives its block, since an orphaned forgery proves as much about the keys as any other.
func (q *Inquiry) Observe(state State, deliveries []*Claim, accepted *State) {
	q.latest = state
	for _, claim := range deliveries {
		q.pending = append(q.pending, claim)
		q.cursors[claim.Lane] = claim
	}
	for lane, cursor := range state.Cursors {
		if known := q.cursors[lane]; known == nil || known.End != cursor.Position {
			q.cursors[lane] = &Claim{
				Lane: lane, End: cursor.Position, Block: state.Block,
				accepted: accepted != nil && accepted.Cursors[lane].Position == cursor.Position,
			}
			q.pending = append(q.pending, q.cursors[lane])
		}
		if due := state.Due[lane]; due > cursor.Count && due != q.due[lane] {
			q.due[lane] = due
			q.pending = append(q.pending, &Claim{
				Lane: lane, End: protocol.Position{Count: due}, Block: state.Block,
				accepted: accepted != nil && accepted.Due[lane] == due,
			})
		}
		if q.trusted[lane] == nil {
			q.trusted[lane] = cursor.Value
		}
	}
	// SECURITY: the oldest claims are kept, since the source reaches them first. Were they dropped, a thief who kept
	// going would stay ahead of a lagging node for ever. The cursors' hashes cover those that are left out.
	if len(q.pending) > maxPending {
		kept := slices.DeleteFunc(q.pending[maxPending:], func(c *Claim) bool {
			return c != q.cursors[c.Lane] && (!c.isCount() || c.End.Count != q.due[c.Lane])
		})
		q.pending = q.pending[:maxPending+len(kept)]
	}
}

// Stamp dates the claims that have no date yet, and reports whether there were any.
// SECURITY: now must have been read after they were, or a process frozen in between would date them too early.
func (q *Inquiry) Stamp(now time.Time) (stamped bool) {
	for _, claim := range slices.Concat(q.pending, q.cursors[:]) {
		if claim != nil && claim.MadeBy.IsZero() {
			claim.MadeBy, stamped = now, true
		}
	}
	return stamped
}

// Judge tries every claim against the source. One that the witness cannot speak to stays pending.
func (q *Inquiry) Judge(source Source, witness Witness) (findings []Finding, err error) {
	for _, claim := range q.cursors {
		if claim != nil && (claim.cleared || claim.accepted) && !slices.Contains(q.pending, claim) {
			q.pending = append(q.pending, claim)
		}
	}
	var failures [protocol.Lanes]error
	q.pending = slices.DeleteFunc(q.pending, func(claim *Claim) (decided bool) {
		if failures[claim.Lane] != nil {
			return false
		}
		var verdict verdict
		if verdict, failures[claim.Lane] = claim.judge(source, witness, q.skew); verdict == undecided {
			return false
		}
		if verdict != sound && (claim.cleared || !claim.accepted) {
			findings = append(findings, claim.condemn(q.inbox, verdict, source))
			claim.accepted = false
		}
		claim.cleared, claim.refuted = verdict == sound, verdict != sound
		return true
	})
	return findings, errors.Join(failures[:]...)
}

// Unrepaired lists the lanes with which the admin resumed, although the source does not bear their cursors out.
func (q *Inquiry) Unrepaired() (lanes []int) {
	for lane, claim := range q.cursors {
		if claim != nil && claim.accepted && claim.refuted {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// Unverified is the value that the inbox has consumed beyond what the source, if it has been seen, shows as final.
func (q *Inquiry) Unverified(source *Source) *big.Int {
	total := new(big.Int)
	for lane, known := range q.trusted {
		if known == nil {
			continue
		}
		if source != nil && source.Final[lane].Value.Cmp(known) > 0 {
			known = source.Final[lane].Value
		}
		if beyond := new(big.Int).Sub(q.latest.Cursors[lane].Value, known); beyond.Sign() > 0 {
			total.Add(total, beyond)
		}
	}
	return total
}
