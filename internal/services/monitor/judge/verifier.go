package judge

import (
	"cmp"
	"errors"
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
	// exactFrom is the point from which each cursor's value is the sum of exactly the entries up to its count. That holds
	// from the start, but a repair can add entries further on that were already paid, until the cursor has passed them.
	exactFrom [protocol.Lanes]struct{ epoch, count uint64 }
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

// Observe records the inbox's state at a new head. A claim is kept even if its block is orphaned, because an orphaned forgery
// still proves that the keys are stolen.
func (v *DeliveryVerifier) Observe(state State) {
	for lane, cursor := range state.Cursors {
		// SECURITY: a cure answers the findings before it, so each cursor that it leaves in place is judged again.
		if known := v.cursors[lane]; known == nil || known.End != cursor.Position || known.Cures != state.Cures {
			claim := &Claim{Lane: lane, End: cursor.Position, MovedAt: cursor.Block, Block: state.Block, Cures: state.Cures}
			// Only a paused end is cured, so a later delivery in the cure's block needs a resume there.
			claim.cured = cursor.Block < state.CuredAt || (cursor.Block == state.CuredAt && state.ResumedAt != state.CuredAt)
			if known != nil && known.End == cursor.Position {
				claim.From, claim.MadeBy = known.From, known.MadeBy
			} else if known != nil && known.End.Count < cursor.Count {
				claim.From = known.End.Count
			}
			v.cursors[lane], v.pending = claim, append(v.pending, claim)
		}
		v.cursors[lane].value, v.cursors[lane].epoch = cursor.Value, state.Epoch
	}
	// SECURITY: the oldest claims are kept, because the source's node reaches them first. If they were dropped, a thief who
	// kept forging would stay ahead of a lagging node for ever. The cursors' hashes cover the dropped claims.
	if len(v.pending) > maxPending {
		kept := slices.DeleteFunc(v.pending[maxPending:], func(c *Claim) bool { return c != v.cursors[c.Lane] })
		v.pending = v.pending[:maxPending+len(kept)]
	}
}

// Straddling returns a claim that went from before the source's last final entry of a lane to beyond it, or nil. The inbox's
// hash at that entry can convict such a claim at once, so the caller should read it and pass it to Add.
func (v *DeliveryVerifier) Straddling(lane int, source Source) *Claim {
	final := source.Final[lane].Count
	for _, c := range v.pending {
		if c.Lane == lane && c.From < final && final < c.End.Count && c.splitAt != final && !c.cured && !c.cleared {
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
		if !c.cleared && c.End.Count > source.Final[c.Lane].Count && !c.Predates(source.Head.Time, v.skew) {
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
		if claim != nil && claim.cleared && !slices.Contains(v.pending, claim) {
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
			if !claim.cleared && !claim.cured {
				result.Suspicions = append(result.Suspicions, claim.Premature(v.inbox, source.Head))
			}
			return false
		case sound:
		default:
			result.Findings = append(result.Findings, claim.findingFor(v.inbox, verdict, source))
		}
		claim.cleared = verdict == sound
		return true
	})
	return result, errors.Join(failures[:]...)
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
