package protocol

import (
	"fmt"
	"slices"
	"time"
)

// FinalityTag names the block that a ledger's nodes must report before the entries in it are final.
type FinalityTag uint8

// With NoTag, the default, confirmations alone decide.
const (
	NoTag FinalityTag = iota
	TagSafe
	TagFinalized
)

// MaxLifetime is the greatest lifetime of a deposit. The Vault shortens a longer one to it.
const MaxLifetime = 26 * time.Hour

// TagAllowance is what a Vault with a tag adds to the lifetime of every deposit.
const TagAllowance = 2 * time.Hour

// LateTag is how far a tag can be behind the head before finality counts as stalled.
const LateTag = TagAllowance / 2

var tagNames = []string{"none", "safe", "finalized"}

// String returns the tag as JSON-RPC spells it.
func (t FinalityTag) String() string { return tagNames[min(t, TagFinalized)] }

// MarshalText implements encoding.TextMarshaler.
func (t FinalityTag) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *FinalityTag) UnmarshalText(text []byte) error {
	i := slices.Index(tagNames, string(text))
	if i < 0 {
		return fmt.Errorf("the finality tag %q is not one of %q", text, tagNames)
	}
	*t = FinalityTag(i)
	return nil
}

// SharedBlocks returns the blocks whose outbox a signer signs when the given block is final by a tag, oldest first: the last
// two multiples of each power of two up to 4,096. Signers whose tags are d blocks apart therefore have a block in common
// that is less than 2d behind the earlier tag.
func SharedBlocks(final uint64) (blocks []uint64) {
	for step := uint64(1); step <= 4_096; step *= 2 {
		last := final - final%step
		blocks = append(blocks, last, last-min(last, step))
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

// Confirmations say when an outbox's entries are final. An entry's own block is its first confirmation. Entries in
// blocks up to and including ChangedAt need Previous, later ones need Current, and no entry is final before those
// ahead of it in its lane.
//
// The methods give the same answer for any copy that was read at or after the block in question, because the contract
// refuses a second change until every entry from before the first is final.
//
// With a Tag, every lane waits for that tag and for the last lane's confirmations. The methods then assume that the tag is
// always TagLag blocks behind the head. So they say exactly what is final at the height at which TagLag was read, and
// give an estimate for any other height.
type Confirmations struct {
	Current, Previous [Lanes]uint64
	ChangedAt         uint64
	Tag               FinalityTag
	TagLag            uint64
}

// WithTagLag returns the rule for a tag that is so many blocks behind the head. It does not change a rule without a tag.
func (c Confirmations) WithTagLag(blocks uint64) Confirmations {
	if c.Tag != NoTag {
		c.TagLag = blocks
	}
	return c
}

func (c Confirmations) withoutTag() Confirmations {
	c.Tag, c.TagLag = NoTag, 0
	return c
}

// FixedConfirmations returns confirmations that have never changed.
func FixedConfirmations(lanes [Lanes]uint64) Confirmations {
	return Confirmations{Current: lanes, Previous: lanes}
}

// FinalAt returns the height of the chain at which a block's entries in a lane become final.
func (c Confirmations) FinalAt(lane int, block uint64) uint64 {
	if c.Tag != NoTag {
		return max(c.withoutTag().FinalAt(Lanes-1, block), block+c.TagLag)
	}
	if block <= c.ChangedAt {
		return block + c.Previous[lane] - 1
	}
	if c.ChangedAt == 0 {
		return block + c.Current[lane] - 1
	}
	return max(block+c.Current[lane], c.ChangedAt+c.Previous[lane]) - 1
}

// Required returns the number of confirmations that a block's entries in a lane need.
func (c Confirmations) Required(lane int, block uint64) uint64 {
	return c.FinalAt(lane, block) + 1 - block
}

// FinalBlock returns the newest block whose entries in a lane are final at a height, or 0 if there is none.
func (c Confirmations) FinalBlock(lane int, height uint64) uint64 {
	if c.Tag != NoTag {
		return min(c.withoutTag().FinalBlock(Lanes-1, height), height-min(height, c.TagLag))
	}
	under := func(confirmations uint64) uint64 { return height + 1 - min(confirmations, height+1) }
	if block := under(c.Previous[lane]); block < c.ChangedAt {
		return block
	}
	return max(c.ChangedAt, under(c.Current[lane]))
}

// Deepest returns a number of confirmations that makes a block final in every lane, under either rule.
func (c Confirmations) Deepest() uint64 {
	return max(c.Current[Lanes-1], c.Previous[Lanes-1], c.TagLag+1)
}
