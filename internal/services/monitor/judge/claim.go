package judge

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Claim is a quorum's statement, accepted by an inbox, that a prefix of a lane is final at the source. A running hash covers
// every earlier entry, so checking one claim checks the lane's whole history.
type Claim struct {
	Lane int
	End  protocol.Position
	// From is the cursor's count when the monitor saw it before, or zero. MovedAt is the block that moved it to End.
	From, MovedAt uint64
	Block         Block // in which the claim was seen
	Tx            common.Hash
	Cures         uint64 // of the inbox's ledger in that block
	// MadeBy is a time by which the claim had certainly been made.
	MadeBy time.Time

	// value is the cursor's sum at End, and epoch is the inbox's epoch. The value is nil if no state showed it.
	value *big.Int
	epoch uint64
	// exact means that value must equal the source's sum at End. See DeliveryVerifier.exactFrom.
	exact bool

	cleared bool   // the claim has matched a final prefix
	cured   bool   // a cure came after the delivery, and answers its timing
	splitAt uint64 // the last count for which Straddling returned the claim
}

// Source is an outbox, as the monitor's own node shows it.
type Source struct {
	Head  Block
	Tip   [protocol.Lanes]Tally
	Final [protocol.Lanes]Tally
	// MinFinality is zero, unless the operator counts on no block after Head becoming final for so long.
	MinFinality time.Duration
	// Tagged means that Final goes by a tag. The signers' nodes may report a tag up to TagGrace before this one does.
	Tagged   bool
	TagGrace time.Duration
}

// Timing is what the monitor assumes about a source ledger's blocks.
type Timing struct {
	// Skew is how far the ledger's timestamps may be ahead of the monitor's clock.
	Skew time.Duration
	// MinBlockTime is the least difference between the timestamps of a block and its parent.
	MinBlockTime time.Duration
	// Confirmations are what each lane waits for. No reorg is assumed to replace an entry's own block once it has them.
	Confirmations protocol.Confirmations
}

// EarliestFinal returns the earliest timestamp at which any branch can have made final an entry in a block. Every later
// block may have been replaced since, so none of their timestamps counts.
//
// For example, with 16 confirmations an entry in block 100 is final at height 115, and so not until 15 block times after
// block 100. One of the gaps is allowed to be as short as a second, since a branch's first block may come out of step.
func (t Timing) EarliestFinal(lane int, queued Block) time.Time {
	missing := t.Confirmations.FinalAt(lane, queued.Number) - queued.Number
	if missing == 0 {
		return queued.Time
	}
	return queued.Time.Add(time.Duration(missing-1)*t.MinBlockTime + min(t.MinBlockTime, time.Second))
}

// Location is what the source's state says about the block that queued an entry.
type Location struct {
	// Around holds the lane's tallies that were found nearest to the entry, even if the search then failed.
	Around []Tally
	// EarliestFinal is as Timing.EarliestFinal. It is zero if the entry is final or the search failed.
	EarliestFinal time.Time
}

// EntryLookup looks up one entry on the source's present branch. It answers from what has been read so far, and returns
// ErrStillSearching for an entry that it has yet to read.
type EntryLookup interface {
	// Locate reads only state, so it works where logs cannot be read.
	Locate(lane int, number uint64) (Location, error)
	// Hash returns the lane's running hash after the entry.
	Hash(lane int, number uint64) (common.Hash, error)
}

type verdict int

const (
	undecided   verdict = iota
	suspicious          // the entries are not final at a later block, but a reorg to a shorter branch could explain that
	sound               // the claim matches the source's final entries
	conflicting         // the claim differs from the source's final entries
	missing             // a later block of the source has fewer entries
	different           // a later block of the source has other entries
	premature           // no assumed reorg explains how the entries were final in time
)

// judge first compares the claim with the source's tallies. If they do not decide it, judge uses lookup.
func (c *Claim) judge(source Source, lookup EntryLookup, skew time.Duration) (verdict, error) {
	final, tip := source.Final[c.Lane], source.Tip[c.Lane]
	switch {
	case c.End.Count == 0:
		return sound, nil
	case c.contradicts(final):
		return conflicting, nil
	case c.End.Count == final.Count:
		return sound, nil
	case c.End.Count < final.Count:
		return c.matchFinal(lookup)
	// SECURITY: entries that are not final count as evidence only in a block stamped after the claim. Such a block includes
	// all that was final at the time, whatever reorg came between. A lagging node or a halted ledger shows no such block.
	case !c.Predates(source.Head.Time.Add(source.MinFinality), skew):
		return undecided, nil
	case c.End.Count > tip.Count:
		return missing, nil
	case c.contradicts(tip):
		return different, nil
	}
	verdict, err := c.matchUnconfirmed(lookup, skew)
	if verdict == suspicious && source.Tagged && !c.Predates(source.Head.Time.Add(-source.TagGrace), skew) {
		return undecided, err
	}
	return verdict, err
}

// contradicts reports whether a prefix of the source's lane rules the claim out.
func (c *Claim) contradicts(prefix Tally) bool {
	// SECURITY: comparing values catches a forged cursor that stops inside a block whose logs cannot be read.
	if c.exact && c.End.Count <= prefix.Count && c.value.Cmp(prefix.Value) > 0 {
		return true
	}
	return c.End.Count == prefix.Count && c.End.Hash != prefix.Hash
}

// matchFinal judges a claim that ends before the source's last final entry.
func (c *Claim) matchFinal(lookup EntryLookup) (verdict, error) {
	hash, err := lookup.Hash(c.Lane, c.End.Count)
	if err != nil {
		// The error to report is the first one. A search that fails still returns the tallies that it reached.
		location, _ := lookup.Locate(c.Lane, c.End.Count)
		if slices.ContainsFunc(location.Around, c.contradicts) {
			return conflicting, nil
		}
		return undecided, err
	}
	if hash != c.End.Hash {
		return conflicting, nil
	}
	return sound, nil
}

// matchUnconfirmed judges a claim whose last entry a later block of the source holds, with too few confirmations.
func (c *Claim) matchUnconfirmed(lookup EntryLookup, skew time.Duration) (verdict, error) {
	location, err := lookup.Locate(c.Lane, c.End.Count)
	switch {
	case slices.ContainsFunc(location.Around, c.contradicts):
		return different, nil
	case err != nil:
		return undecided, err
	case !c.cured && c.Predates(location.EarliestFinal, skew):
		return premature, nil
	}
	hash, err := lookup.Hash(c.Lane, c.End.Count)
	if err == nil && hash != c.End.Hash {
		return different, nil
	}
	return suspicious, err
}

// Predates reports whether the claim was certainly made before a timestamp of the source.
func (c *Claim) Predates(timestamp time.Time, skew time.Duration) bool {
	return !c.MadeBy.IsZero() && timestamp.After(c.MadeBy.Add(skew))
}

// Premature returns the finding for a claim that was made before its entries were final.
func (c *Claim) Premature(inbox protocol.Side, notFinalAt Block) Finding {
	return c.finding(inbox, Premature, fmt.Sprintf("by %s, but on %s that entry was still not final at %s",
		clock(c.MadeBy), inbox.Other(), notFinalAt))
}

func (c *Claim) findingFor(inbox protocol.Side, why verdict, source Source) Finding {
	tip, final := source.Tip[c.Lane].Count, source.Final[c.Lane].Count
	later := fmt.Sprintf("by %s, but at its later %s, %s", clock(c.MadeBy), source.Head, inbox.Other())
	if !c.Predates(source.Head.Time, 0) {
		later = fmt.Sprintf("by %s, before any block could be final that follows %s, at which %s", clock(c.MadeBy), source.Head, inbox.Other())
	}
	kind, reason := Forgery, fmt.Sprintf("and that is not what %s made final (up to entry %d, at %s)", inbox.Other(), final, source.Head)
	switch why {
	case missing:
		reason = fmt.Sprintf("%s had only %d entries in that lane, %d of them final", later, tip, final)
	case different:
		reason = later + " had other entries under those numbers"
	case premature:
		kind, reason = Premature, fmt.Sprintf("%s had made only %d entries final, and no assumed reorg explains that", later, final)
	default:
	}
	if c.cleared {
		kind, reason = DeepReorg, reason+", although it had matched before"
	}
	return c.finding(inbox, kind, reason)
}

func (c *Claim) finding(inbox protocol.Side, kind Kind, reason string) Finding {
	return Finding{
		Kind: kind, Side: inbox, Lane: c.Lane, Block: c.Block, Cures: c.Cures, Tx: c.Tx, Claim: c,
		Summary: fmt.Sprintf("The %s consumed lane %d up to entry %d, %s.", inbox.Contract(), c.Lane, c.End.Count, reason),
	}
}
