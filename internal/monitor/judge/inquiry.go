package judge

import (
	"errors"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// maxPending bounds memory while the source is out of sight. Dropping the oldest claims hides no forgery,
// because each cursor's hash covers them.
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
	for i := 0; len(q.pending) > maxPending; {
		if claim := q.pending[i]; claim == q.cursors[claim.Lane] || claim.End.Count == q.due[claim.Lane] {
			i++
			if i == len(q.pending) {
				break
			}
			continue
		}
		q.pending = slices.Delete(q.pending, i, i+1)
	}
}

// Stamp dates the claims that have no date yet, and reports whether there were any.
// SECURITY: now must have been read after they were, or a process frozen in between would date them too early.
func (q *Inquiry) Stamp(now time.Time) (stamped bool) {
	for _, claim := range q.pending {
		if claim.MadeBy.IsZero() {
			claim.MadeBy, stamped = now, true
		}
	}
	for _, claim := range q.cursors {
		if claim != nil && claim.MadeBy.IsZero() {
			claim.MadeBy = now
		}
	}
	return stamped
}

// Judge tries every claim against the source. One that the witness cannot speak to stays pending.
func (q *Inquiry) Judge(source Source, witness Witness) (findings []Finding, err error) {
	for _, claim := range q.cursors {
		if claim != nil && claim.cleared && !slices.Contains(q.pending, claim) {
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
		}
		claim.cleared = verdict == sound
		return true
	})
	return findings, errors.Join(failures[:]...)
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
