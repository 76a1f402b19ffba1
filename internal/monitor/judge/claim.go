package judge

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Claim is a quorum's word, taken by an inbox, that a prefix of a lane is final at the source.
// A running hash covers every entry before it, so a true claim vouches for the lane's whole past.
type Claim struct {
	Lane int
	// End has no hash if the claim is a cursor's due count, of which the inbox keeps only the number.
	End protocol.Position
	// Entries are the last ones up to End, if the claim was read from a delivery's log.
	Entries []protocol.Entry
	Block   Block
	Tx      common.Hash
	// MadeBy is a moment at which the claim had certainly been made.
	MadeBy time.Time

	cleared  bool // it has matched a final prefix
	refuted  bool
	accepted bool // it was standing when the admin resumed
}

func (c *Claim) isCount() bool { return c.End.Hash == (common.Hash{}) }

// First is the number of the first of Entries.
func (c *Claim) First() uint64 { return c.End.Count - uint64(len(c.Entries)) + 1 }

// Source is an outbox, as the monitor's own node shows it.
type Source struct {
	Head  Block
	Tip   [protocol.Lanes]Tally
	Final [protocol.Lanes]Tally
}

// Witness returns the source's running hash after one of its final entries.
type Witness func(lane int, number uint64) (common.Hash, error)

type verdict int

const (
	undecided verdict = iota
	sound
	conflicting // with a final entry
	overdue     // the source has had its time to show the entries as final, and has not
)

func (c *Claim) judge(source Source, witness Witness, skew time.Duration) (verdict, error) {
	if c.End.Count == 0 {
		return sound, nil
	}
	final := source.Final[c.Lane]
	at := min(c.End.Count, final.Count)
	if unripe := c.End.Count - at; !c.isCount() && unripe <= uint64(len(c.Entries)) {
		position := final.Position
		if at < final.Count {
			hash, err := witness(c.Lane, at)
			if err != nil {
				return undecided, err
			}
			position = protocol.Position{Count: at, Hash: hash}
		}
		// Folding on from the last final entry exposes a forgery that hides at the start of a long delivery.
		for _, entry := range c.Entries[uint64(len(c.Entries))-unripe:] {
			position = position.Extend(entry)
		}
		if position != c.End {
			return conflicting, nil
		}
	}
	switch {
	case c.End.Count <= final.Count:
		return sound, nil
	case c.cleared && c.End.Count <= source.Tip[c.Lane].Count:
		return undecided, nil // A shorter branch takes confirmations away, and is nobody's fault.
	case c.TooEarly(source.Head, skew):
		return overdue, nil
	default:
		return undecided, nil
	}
}

// TooEarly is given a source block at which the claim's entries were not final, and reports whether that proves
// the claim wrong. SECURITY: only a block stamped later than the claim does. A node that lags, or a ledger that
// has halted, shows no such block, so neither can pause an honest bridge.
func (c *Claim) TooEarly(notFinalAt Block, skew time.Duration) bool {
	return !c.MadeBy.IsZero() && notFinalAt.Time.After(c.MadeBy.Add(skew))
}

// Premature is the finding for a claim that TooEarly has proved wrong, though its entries have since become final.
func (c *Claim) Premature(inbox Side, notFinalAt Block) Finding {
	return c.finding(inbox, Premature, fmt.Sprintf("by %s, but on %s that entry was still not final at %s",
		clock(c.MadeBy), inbox.Other(), notFinalAt))
}

func (c *Claim) condemn(inbox Side, why verdict, source Source) Finding {
	tip, final := source.Tip[c.Lane].Count, source.Final[c.Lane].Count
	kind, reason := Forgery, fmt.Sprintf("and that is not what %s made final (up to entry %d, at %s)", inbox.Other(), final, source.Head)
	if why == overdue {
		reason = fmt.Sprintf("by %s, but at its later %s, %s had only %d entries in that lane, %d of them final",
			clock(c.MadeBy), source.Head, inbox.Other(), tip, final)
		if c.End.Count <= tip {
			kind = Premature
		}
	}
	if c.cleared {
		kind, reason = DeepReorg, reason+", although it had matched before"
	}
	return c.finding(inbox, kind, reason)
}

func (c *Claim) finding(inbox Side, kind Kind, reason string) Finding {
	did := "consumed"
	if c.isCount() {
		did = "took a signed checkpoint for"
	}
	return Finding{
		Kind: kind, Side: inbox, Lane: c.Lane, Block: c.Block, Tx: c.Tx, Claim: c,
		Summary: fmt.Sprintf("The %s %s lane %d up to entry %d, %s.", inbox.Contract(), did, c.Lane, c.End.Count, reason),
	}
}
