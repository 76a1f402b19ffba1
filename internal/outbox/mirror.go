// Package outbox keeps a verified copy of the unsettled part of an outbox, and cuts it into checkpoints.
//
// Mirror is the copy and does no I/O. Follower feeds it from a ledger. Signers and coordinators each run
// their own, and arrive at the same checkpoints without talking.
package outbox

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Mirror holds every entry that an outbox took in a range of blocks.
//
// A *block* is where an entry is. A *height* is the chain's length when it becomes final, which is
// later by its lane's depth. Checkpoints belong to heights.
type Mirror struct {
	rules chain.Rules
	lanes [protocol.Lanes]lane
	// The range is (baseBlock, tipBlock].
	baseBlock, tipBlock uint64
}

type lane struct {
	base  protocol.Position // at the end of baseBlock
	items []item
}

type item struct {
	entry protocol.Entry
	hash  [32]byte // with this entry
	block uint64
}

// NewMirror starts an empty range at a block, at whose end the outbox stood at base.
func NewMirror(rules chain.Rules, block uint64, base protocol.Checkpoint) *Mirror {
	mirror := &Mirror{rules: rules, baseBlock: block, tipBlock: block}
	for i := range mirror.lanes {
		mirror.lanes[i].base = base[i]
	}
	return mirror
}

// Append adds the next block, if its entries lead exactly to what the contract itself reports.
func (m *Mirror) Append(entries []chain.Queued, reported protocol.Checkpoint) error {
	block := m.tipBlock + 1
	items, err := link(entries, block, block, m.Tip(), reported)
	if err != nil {
		return err
	}
	for i := range m.lanes {
		m.lanes[i].items = append(m.lanes[i].items, items[i]...)
	}
	m.tipBlock = block
	return nil
}

// Prepend extends the range back to block from, if the entries lead exactly to its old start.
func (m *Mirror) Prepend(from uint64, entries []chain.Queued) error {
	start := m.base()
	for _, entry := range slices.Backward(entries) {
		start[entry.Lane] = entry.Before
	}
	items, err := link(entries, from, m.baseBlock, start, m.base())
	if err != nil {
		return err
	}
	for i := range m.lanes {
		m.lanes[i] = lane{start[i], append(items[i], m.lanes[i].items...)}
	}
	m.baseBlock = from - 1
	return nil
}

// link checks that entries lie in blocks from to to, in order, and fold from start to end.
//
// SECURITY: this is what catches a node that leaves out, repeats or alters a log.
func link(entries []chain.Queued, from, to uint64, start, end protocol.Checkpoint) (items [protocol.Lanes][]item, err error) {
	position, block := start, from
	for _, entry := range entries {
		if entry.Before != position[entry.Lane] || entry.Block < block || entry.Block > to {
			return items, fmt.Errorf("the node's log of lane %d, entry %d, in block %d is out of sequence",
				entry.Lane, entry.Before.Count+1, entry.Block)
		}
		position[entry.Lane], block = entry.Before.Extend(entry.Entry), entry.Block
		items[entry.Lane] = append(items[entry.Lane], item{entry.Entry, position[entry.Lane].Hash, block})
	}
	if position != end {
		return items, fmt.Errorf("the node's logs of blocks %d to %d lead to %s, but the contract is at %s",
			from, to, position, end)
	}
	return items, nil
}

// Rewind forgets the blocks after the given one, which must not be before the range.
func (m *Mirror) Rewind(block uint64) {
	for i := range m.lanes {
		m.lanes[i].items = m.lanes[i].items[:m.lanes[i].countThrough(block)]
	}
	m.tipBlock = block
}

// Prune forgets what is needed only for checkpoints that lie wholly within settled.
func (m *Mirror) Prune(settled protocol.Checkpoint) {
	height := min(m.nextHeight(settled)-1, m.tipBlock)
	block := finalBlock(height, m.rules.Deepest())
	if block <= m.baseBlock {
		return
	}
	for i := range m.lanes {
		lane := &m.lanes[i]
		dropped := lane.countThrough(block)
		lane.base, lane.items = lane.position(dropped), lane.items[dropped:]
	}
	m.baseBlock = block
}

// Covers reports whether the mirror reaches back to every checkpoint that is not wholly within settled.
func (m *Mirror) Covers(settled protocol.Checkpoint) bool {
	return m.Oldest() <= m.tipBlock && m.At(m.Oldest()).Within(settled)
}

// Height is the newest block held.
func (m *Mirror) Height() uint64 { return m.tipBlock }

// Oldest is the lowest height that At can answer for.
func (m *Mirror) Oldest() uint64 {
	if m.base().Total() == 0 {
		return 0
	}
	return m.baseBlock + m.rules.Deepest() - 1
}

// Horizon is the greatest height that At can answer for. Beyond Height, that is a forecast:
// it holds if the chain grows without a reorg.
func (m *Mirror) Horizon() uint64 { return m.tipBlock + m.rules.Depths[0] - 1 }

// At returns all that is final at a height between Oldest and Horizon.
func (m *Mirror) At(height uint64) (final protocol.Checkpoint) {
	for i := range m.lanes {
		final[i] = m.lanes[i].position(m.lanes[i].countThrough(finalBlock(height, m.rules.Depths[i])))
	}
	return final
}

// Checkpoints yields the checkpoints that follow one, through a height. Each height's newly final
// entries are taken lane by lane, with a checkpoint after every CheckpointSize of them and at their end.
func (m *Mirror) Checkpoints(after protocol.Checkpoint, through uint64) iter.Seq[protocol.Checkpoint] {
	return func(yield func(protocol.Checkpoint) bool) {
		for next := after; m.nextHeight(next) <= through; {
			end, left := m.At(m.nextHeight(next)), m.rules.CheckpointSize
			for i := range next {
				taken := min(end[i].Count-min(next[i].Count, end[i].Count), left)
				if taken > 0 {
					next[i], _ = m.Position(i, next[i].Count+taken)
				}
				left -= taken
			}
			if !yield(next) {
				return
			}
		}
	}
}

// Tip is the end of every lane, final or not.
func (m *Mirror) Tip() (tip protocol.Checkpoint) {
	for i, lane := range m.lanes {
		tip[i] = lane.position(len(lane.items))
	}
	return tip
}

// Position returns a lane as it was with count entries, if that is within the range.
func (m *Mirror) Position(laneIndex int, count uint64) (protocol.Position, bool) {
	lane := m.lanes[laneIndex]
	if count < lane.base.Count || count-lane.base.Count > uint64(len(lane.items)) {
		return protocol.Position{}, false
	}
	return lane.position(int(count - lane.base.Count)), true
}

// Conflicts reports a lane in which the mirror has another hash at the same count.
func (m *Mirror) Conflicts(with protocol.Checkpoint) (laneIndex int, conflict bool) {
	for i, theirs := range with {
		if ours, known := m.Position(i, theirs.Count); known && ours != theirs {
			return i, true
		}
	}
	return 0, false
}

// Entries yields a lane's entries after one number and through another, both within the range.
func (m *Mirror) Entries(laneIndex int, after, through uint64) iter.Seq[protocol.Entry] {
	lane := m.lanes[laneIndex]
	return func(yield func(protocol.Entry) bool) {
		for count := after; count < through; count++ {
			if !yield(lane.items[count-lane.base.Count].entry) {
				return
			}
		}
	}
}

// nextHeight is the first height at which an entry beyond after becomes final.
func (m *Mirror) nextHeight(after protocol.Checkpoint) uint64 {
	height := uint64(math.MaxUint64)
	for i, lane := range m.lanes {
		if next := after[i].Count - min(lane.base.Count, after[i].Count); next < uint64(len(lane.items)) {
			height = min(height, lane.items[next].block+m.rules.Depths[i]-1)
		}
	}
	return height
}

func (m *Mirror) base() (base protocol.Checkpoint) {
	for i, lane := range m.lanes {
		base[i] = lane.base
	}
	return base
}

// finalBlock is the newest block with depth confirmations at a height. A block is its own first.
func finalBlock(height, depth uint64) uint64 { return height + 1 - min(depth, height+1) }

// position is the lane with its first n items.
func (l lane) position(n int) protocol.Position {
	if n == 0 {
		return l.base
	}
	return protocol.Position{Count: l.base.Count + uint64(n), Hash: l.items[n-1].hash}
}

func (l lane) countThrough(block uint64) int {
	return sort.Search(len(l.items), func(i int) bool { return l.items[i].block > block })
}
