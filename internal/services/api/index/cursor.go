package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Cursor is a position in both ledgers' changes. Changes are derived from the facts, block by block and in a fixed order, so a
// cursor means the same to every index of the same ledgers.
type Cursor [2]Point

// Point is a position in one ledger's changes.
type Point struct {
	Block uint64
	// Hash shows whether a reorg has replaced the block. It is zero if the block was already final when it was indexed.
	Hash  common.Hash
	Phase int // which of the block's phases is under way
	Done  Pos // the last fact that has been read in that phase
	// Final is each lane's first block whose ends have not been announced as final. Keeping it here means that a change of
	// the lane's confirmations neither skips a block nor repeats one.
	Final [protocol.Lanes]uint64
	// Anchor identifies the facts of the blocks that are taken as final, so that an index which never saw Hash can tell
	// whether they still stand. It is zero if it is not known.
	Anchor uint64
	// Reach is the last height that a Reorg listed, until the point gets there, and ReachAnchor identifies the facts up to it.
	// The list may have made void changes stand again, so the reader must be told if those blocks are replaced in turn.
	Reach, ReachAnchor uint64
	// Unmatched is the last block in which a fill was passed over for want of its deposit. Fills up to there are announced
	// again when their deposits are delivered.
	Unmatched uint64

	astray bool   // Hash is not known to be on the ledger, nor to have left it.
	listed uint64 // the next height to list, while a reorg takes several changes
}

// FirstOpen is the first block that is not yet final in every lane. All changes of earlier blocks have been read.
func (p Point) FirstOpen() uint64 { return min(slices.Min(p.Final[:]), p.Block) }

// Serves reports whether the changes after p include all those after another point, and nothing but repeats besides.
func (p Point) Serves(other Point) bool {
	other.Unmatched = max(other.Unmatched, p.Unmatched)
	return p == other
}

// IsAtEnd reports whether all changes of the point's block have been read.
func (p Point) IsAtEnd() bool { return p.Phase == len(phases) }

// IsBeforeEndOf reports whether another point is the end of a block, which this one has yet to reach.
func (p Point) IsBeforeEndOf(other Point) bool {
	return other.IsAtEnd() && (p.Block < other.Block || p.Block == other.Block && p.Phase < other.Phase)
}

// anchored is the block before which Anchor covers the facts.
func (p Point) anchored() uint64 {
	if p.Hash == (common.Hash{}) {
		return p.Block + 1
	}
	return p.FirstOpen()
}

// Astray returns a point whose branch the index does not know. Reading from it gives a Reorg, and then every change again
// that was not final.
func (p Point) Astray() Point {
	p.astray = true
	return p
}

// Now returns the cursor after all changes up to these blocks.
func (t Tips) Now() (cursor Cursor) {
	for side, tip := range t {
		cursor[side] = Point{Block: tip.Number, Hash: tip.Hash, Phase: len(phases)}
		for lane := range protocol.Lanes {
			cursor[side].Final[lane] = tip.State.Finality().FinalBlock(lane, tip.Number) + 1
		}
	}
	return cursor
}

// Beginning is the cursor before all changes.
func Beginning(deployment protocol.Deployment) Cursor {
	return Before([2]uint64{deployment.Ashgrove.DeployedAt, deployment.Brindle.DeployedAt})
}

// Before is the cursor before the changes of a block of each side.
func Before(blocks [2]uint64) (cursor Cursor) {
	for side, first := range blocks {
		cursor[side] = Point{Block: first, Final: [protocol.Lanes]uint64{first, first, first}}
	}
	return cursor
}

const pointFormat = "%d.%d.%x.%d.%d.%d.%x.%d.%x.%x"

// Append appends the point's half of a cursor's text.
func (p Point) Append(to []byte) []byte {
	to = fmt.Appendf(to, pointFormat, p.Block, p.Phase, int64(p.Done), p.Final[0], p.Final[1], p.Final[2], p.Anchor, p.Reach, p.ReachAnchor, p.Hash[:])
	if p.Unmatched != 0 {
		to = fmt.Appendf(to, ".%d", p.Unmatched)
	}
	return to
}

// AppendCursor appends a cursor's text, given those of its points.
func AppendCursor(to []byte, points [2][]byte) []byte {
	return append(append(append(to, points[0]...), '-'), points[1]...)
}

func (c Cursor) String() string {
	return string(AppendCursor(nil, [2][]byte{c[0].Append(nil), c[1].Append(nil)}))
}

// ParseCursor reads the form that String writes.
func ParseCursor(text string) (c Cursor, err error) {
	first, second, _ := strings.Cut(text, "-")
	valid := true
	for side, part := range []string{first, second} {
		var hash []byte
		point := &c[side]
		// The round trip below catches errors.
		_, _ = fmt.Sscanf(part, pointFormat+".%d", &point.Block, &point.Phase, &point.Done, &point.Final[0], &point.Final[1], &point.Final[2],
			&point.Anchor, &point.Reach, &point.ReachAnchor, &hash, &point.Unmatched)
		point.Hash = common.BytesToHash(hash)
		valid = valid && max(point.Block, point.Reach) <= maxBlock && point.Unmatched <= point.Block && point.Phase >= 0 && point.Phase <= len(phases) && point.Done >= 0
	}
	if !valid || c.String() != text {
		return Cursor{}, errors.New("it is not the id of any message")
	}
	return c, nil
}

// Elsewhere prepares a cursor for use with another index. That index may have seen other reorgs, so its orphans have other
// keys.
func (c Cursor) Elsewhere() Cursor {
	for side := range c {
		if phases[min(c[side].Phase, len(phases)-1)].kind == WasReorged {
			c[side].Done = 0
		}
	}
	return c
}

var (
	selectFork    = prepare("SELECT parted FROM @forks WHERE hash = $1")
	selectSummary = prepare("SELECT pos FROM @marks WHERE pos = $1 AND hash = $2")
)

// Knows reports whether the index has, or had before a reorg, the block that a point is in.
func (s *Snapshot) Knows(side protocol.Side, point Point) (bool, error) {
	if point.Hash == (common.Hash{}) {
		return true, nil
	}
	if has, err := s.scan(selectSummary, []any{PosOf(side, point.Block), point.Hash[:]}, new(Pos)); has || err != nil {
		return has, err
	}
	return s.scan(selectFork, []any{point.Hash[:]}, new(Pos))
}

var (
	selectLastBlock = prepare("SELECT hash FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")
	selectBlocks    = prepare("SELECT pos, hash FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos LIMIT $3")
	selectBlock     = prepare("SELECT hash FROM @blocks WHERE pos = $1")
)

// anchor shortens the hash of the last block with facts before the given one, which stands for all facts so far. It is never zero.
func (s *Snapshot) anchor(side protocol.Side, before uint64) (uint64, error) {
	var hash common.Hash
	_, err := s.scan(selectLastBlock, []any{PosOf(side, 0), PosOf(side, before)}, &hash)
	return uint64(fingerprint(hash)) | 1, err
}

// Holds reports whether the facts that a point takes as final still stand, or else the index knows where they were replaced.
func (s *Snapshot) Holds(side protocol.Side, point Point) (bool, error) {
	if point.Anchor == 0 || point.anchored() > s.Tips[side].Number+1 {
		return true, nil
	}
	anchor, err := s.anchor(side, point.anchored())
	if err != nil || anchor == point.Anchor {
		return true, err
	}
	return s.scan(selectFork, []any{point.Hash[:]}, new(Pos))
}

// Now returns the cursor after all changes so far.
func (s *Snapshot) Now() (cursor Cursor, err error) {
	cursor = s.Tips.Now()
	for side := 0; side < len(cursor) && err == nil; side++ {
		cursor[side].Anchor, err = s.anchor(protocol.Side(side), cursor[side].anchored())
	}
	return cursor, err
}
