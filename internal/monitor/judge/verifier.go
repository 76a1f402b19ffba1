package judge

import (
	"cmp"
	"errors"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

// maxPending bounds memory while the source cannot be read.
const maxPending = 512

// ErrStillSearching means that an EntryLookup has no answer yet, and that nothing has failed.
var ErrStillSearching = errors.New("still searching the outbox")

// DeliveryVerifier follows one inbox, and keeps each of its claims until the source confirms or refutes it.
type DeliveryVerifier struct {
	inbox protocol.Side
	skew  time.Duration

	pending []*Claim
	// cursors are checked again after they have been cleared, because a deep reorg can still remove their entries.
	cursors [protocol.Lanes]*Claim
	latest  State
	// trusted is each cursor's value when the admin resumed, or else when it was first seen.
	trusted [protocol.Lanes]*big.Int
	// exactFrom is the point from which each cursor's value is the sum of exactly the entries up to its count. That holds
	// from the start, but a repair can add entries further on that were already paid, until the cursor has passed them.
	exactFrom [protocol.Lanes]struct{ epoch, count uint64 }

	// TrueAt is the highest block in which each cursor is known to have been true. The caller keeps it across a restart.
	TrueAt [protocol.Lanes]Height
}

// Height is a block's number, and the inbox's epoch in it.
type Height struct {
	Block uint64 `json:"block"`
	Epoch uint64 `json:"epoch"`
}

// Result is the outcome of a check.
type Result struct {
	// Findings are proof, and pause the bridge.
	Findings []Finding
	// Suspicions have an innocent explanation too, and only raise an alert.
	Suspicions []Finding
}

// NewDeliveryVerifier returns a verifier that allows the source's timestamps to be ahead of the clock by skew.
func NewDeliveryVerifier(inbox protocol.Side, skew time.Duration) *DeliveryVerifier {
	return &DeliveryVerifier{inbox: inbox, skew: skew}
}

// DropBefore drops the claims that were made before the admin resumed.
func (v *DeliveryVerifier) DropBefore(resume Block) {
	v.pending = slices.DeleteFunc(v.pending, func(c *Claim) bool { return c.Block.Number < resume.Number })
	v.cursors, v.trusted = [protocol.Lanes]*Claim{}, [protocol.Lanes]*big.Int{}
}

// Observe records the inbox's state at a new head. A claim is kept even if its block is orphaned, because an orphaned forgery
// still proves that the keys are stolen. Unless accepted is nil, the last resume accepted no other cursors than those.
func (v *DeliveryVerifier) Observe(state State, accepted *[protocol.Lanes]protocol.Position) {
	v.latest = state
	for lane, cursor := range state.Cursors {
		if known := v.cursors[lane]; known == nil || known.End != cursor.Position {
			// SECURITY: the admin did not accept a cursor that moved in the resume's own block, because a thief can
			// deliver right after the resume.
			claim := &Claim{Lane: lane, End: cursor.Position, MovedAt: cursor.Block, Block: state.Block}
			claim.accepted = cursor.Block < state.ResumedAt && (accepted == nil || accepted[lane] == cursor.Position)
			if known != nil && known.End.Count < cursor.Count {
				claim.From = known.End.Count
			}
			v.cursors[lane], v.pending = claim, append(v.pending, claim)
		}
		v.cursors[lane].value, v.cursors[lane].epoch = cursor.Value, state.Epoch
		v.cursors[lane].heldAt = max(v.cursors[lane].heldAt, state.Block.Number)
		if v.trusted[lane] == nil {
			v.trusted[lane] = cursor.Value
		}
	}
	// SECURITY: the oldest claims are kept, because the source's node reaches them first. If they were dropped, a thief who
	// kept forging would stay ahead of a lagging node for ever. The cursors' hashes cover the dropped claims.
	if len(v.pending) > maxPending {
		kept := slices.DeleteFunc(v.pending[maxPending:], func(c *Claim) bool { return c != v.cursors[c.Lane] })
		v.pending = v.pending[:maxPending+len(kept)]
	}
}

// Outlast dates by the head each cursor that was first seen below a resume, once the head shows that a reorg has removed that resume.
// SECURITY: a finding from below the last resume is discarded, and the new branch may have a forgery there.
func (v *DeliveryVerifier) Outlast(resume Block, accepted *[protocol.Lanes]protocol.Position) {
	if v.latest.ResumedAt >= resume.Number || v.latest.Block.Number < resume.Number {
		return
	}
	for lane, claim := range v.cursors {
		if claim.Block.Number < resume.Number && !claim.accepted && (accepted == nil || accepted[lane] != claim.End) {
			if claim.Block = v.latest.Block; claim.refuted && !slices.Contains(v.pending, claim) {
				v.pending = append(v.pending, claim)
			}
		}
	}
}

// Straddling returns a claim that went from before the source's last final entry of a lane to beyond it, or nil. The inbox's
// hash at that entry can convict such a claim at once, so the caller should read it and pass it to Add.
func (v *DeliveryVerifier) Straddling(lane int, source Source) *Claim {
	final := source.Final[lane].Count
	for _, c := range v.pending {
		if c.Lane == lane && c.From < final && final < c.End.Count && c.splitAt != final && !c.accepted && !c.cleared {
			c.splitAt = final
			return c
		}
	}
	return nil
}

// Add adds a claim that was read from a delivery's log.
func (v *DeliveryVerifier) Add(claim *Claim) { v.pending = append(v.pending, claim) }

// AwaitsDate reports whether a claim that is not final at the source has yet to be stamped.
func (v *DeliveryVerifier) AwaitsDate(source Source) bool {
	return slices.ContainsFunc(v.pending, func(c *Claim) bool { return c.MadeBy.IsZero() && c.End.Count > source.Final[c.Lane].Count })
}

// AwaitsBlock reports whether a claim can be decided only by a newer block of the source, and whether one stamped now would do.
func (v *DeliveryVerifier) AwaitsBlock(source Source, now time.Time) (awaits, due bool) {
	for _, c := range v.pending {
		if !c.cleared && !c.accepted && c.End.Count > source.Final[c.Lane].Count && !c.Predates(source.Head.Time, v.skew) {
			awaits, due = true, due || c.Predates(now.Truncate(time.Second), v.skew)
		}
	}
	return awaits, due
}

// Stamp dates the claims that have no date yet, and reports whether there were any.
// SECURITY: the clock must be read after the claims, or a process that froze in between would date them too early.
func (v *DeliveryVerifier) Stamp(now time.Time) (stamped bool) {
	for _, claim := range slices.Concat(v.pending, v.cursors[:]) {
		if claim != nil && claim.MadeBy.IsZero() {
			claim.MadeBy, stamped = now, true
		}
	}
	return stamped
}

// Verify checks every pending claim against the source.
// SECURITY: a failure on one claim does not skip the others, so an unreadable block cannot hide a later forgery.
func (v *DeliveryVerifier) Verify(source Source, lookup EntryLookup) (result Result, err error) {
	for _, claim := range v.cursors {
		if claim != nil && (claim.cleared || claim.accepted) && !slices.Contains(v.pending, claim) {
			v.pending = append(v.pending, claim)
		}
	}
	var failures [protocol.Lanes]error
	v.pending = slices.DeleteFunc(v.pending, func(claim *Claim) (done bool) {
		final := source.Final[claim.Lane]
		v.checkExact(claim, final)
		verdict, err := claim.judge(source, lookup, v.skew)
		failures[claim.Lane] = cmp.Or(failures[claim.Lane], err)
		switch verdict {
		case undecided:
			// SECURITY: claims that cannot be looked up must not fill the queue, or newer ones would be dropped before
			// the source had reached them. The cursor's hash covers a claim that the cursor has passed.
			unreadable := err != nil && !errors.Is(err, ErrStillSearching) && claim.End.Count <= final.Count
			return unreadable && claim.End.Count < v.cursors[claim.Lane].End.Count
		case suspicious:
			if !claim.cleared && !claim.accepted {
				result.Suspicions = append(result.Suspicions, claim.Premature(v.inbox, source.Head))
			}
			return false
		case sound:
			if claim.heldAt > v.TrueAt[claim.Lane].Block {
				v.TrueAt[claim.Lane] = Height{claim.heldAt, claim.epoch}
			}
		default:
			if claim.cleared || !claim.accepted {
				result.Findings = append(result.Findings, v.convict(claim, verdict, source))
				claim.accepted = false
			}
		}
		claim.cleared, claim.refuted = verdict == sound, verdict != sound
		return true
	})
	for lane, claim := range v.cursors {
		if claim != nil && claim.refuted && (claim.accepted || v.latest.Paused) {
			v.TrueAt[lane] = Height{} // The admin's resumes go by this branch from now on.
		}
	}
	return result, errors.Join(failures[:]...)
}

// convict returns the finding for a claim. Within an epoch a cursor covers all before it, so none that was true descends from the claim.
func (v *DeliveryVerifier) convict(claim *Claim, why verdict, source Source) Finding {
	finding := claim.findingFor(v.inbox, why, source)
	if known := v.TrueAt[claim.Lane]; !claim.cleared && claim.value != nil && claim.epoch == known.Epoch && known.Block >= claim.Block.Number {
		finding.AbsentAt = known.Block
	}
	return finding
}

// checkExact works out whether a claim's value can be compared with the source's.
func (v *DeliveryVerifier) checkExact(claim *Claim, final Tally) {
	if claim.value == nil {
		return
	}
	from := &v.exactFrom[claim.Lane]
	if claim.epoch != from.epoch && claim.End == final.Position && claim.value.Cmp(final.Value) == 0 {
		from.epoch, from.count = claim.epoch, claim.End.Count
	}
	claim.exact = claim.epoch == from.epoch && claim.End.Count >= from.count
}

// Unrepaired lists the lanes that the admin resumed although their cursors do not match the source.
func (v *DeliveryVerifier) Unrepaired() (lanes []int) {
	for lane, claim := range v.cursors {
		if claim != nil && claim.accepted && claim.refuted {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// Cleared reports, for each lane, whether the source has borne its cursor out.
func (v *DeliveryVerifier) Cleared() (lanes [protocol.Lanes]bool) {
	for lane, claim := range v.cursors {
		lanes[lane] = claim != nil && claim.cleared
	}
	return lanes
}

// Unverified returns the value that the inbox has consumed beyond what the source shows as final. source may be nil.
// A tag passes minutes of traffic at once, and not at the same moment on every node, so under a tag the head is the measure.
func (v *DeliveryVerifier) Unverified(source *Source) *big.Int {
	total := new(big.Int)
	for lane, known := range v.trusted {
		if known == nil {
			continue
		}
		if source != nil && source.Final[lane].Value.Cmp(known) > 0 {
			known = source.Final[lane].Value
		}
		if source != nil && source.Tagged && source.Tip[lane].Value.Cmp(known) > 0 {
			known = source.Tip[lane].Value
		}
		if beyond := new(big.Int).Sub(v.latest.Cursors[lane].Value, known); beyond.Sign() > 0 {
			total.Add(total, beyond)
		}
	}
	return total
}
