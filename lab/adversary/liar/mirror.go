package liar

import (
	"context"
	"errors"
	"slices"
	"sort"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// keptConsumed is how many entries a mirror keeps from before the cursor, for replays.
const keptConsumed = 4_096

// mirror is a copy of one lane of an outbox, from a little before the inbox's cursor to the end. An honest service
// may not hold a whole backlog, but an attacker can afford to.
type mirror struct {
	reader *bridge.LaneReader
	// items are consecutive. The first only says where the mirror starts, and its entry is not set.
	items []item
}

// item is an entry, the lane after it, and the block that queued it.
type item struct {
	protocol.Position
	entry protocol.Entry
	block uint64
}

// sync makes the mirror end at tip.
func (m *mirror) sync(ctx context.Context, tip bridge.Tally, cursor uint64) error {
	start := min(cursor, tip.Count) - min(cursor, tip.Count, keptConsumed)
	if _, held := m.position(start); held {
		m.items = m.items[start-m.items[0].Count:]
	} else if len(m.items) > 0 && m.items[0].Count < start {
		m.items = nil
	}
	for len(m.items) == 0 || m.items[len(m.items)-1].Position != tip.Position {
		after := start
		if len(m.items) > 0 {
			after = m.items[len(m.items)-1].Count
		}
		switch {
		case len(m.items) == 0 && after == tip.Count:
			m.items = []item{{Position: tip.Position, block: tip.Block}}
		case after >= tip.Count:
			m.dropBlock()
		default:
			runs, err := m.reader.Read(ctx, tip, after, tip.Count)
			if err != nil && !errors.Is(err, bridge.ErrSearching) {
				return err
			}
			m.extend(runs, after, tip.Count)
		}
	}
	return nil
}

func (m *mirror) extend(runs []bridge.Run, after, through uint64) {
	if len(runs) == 0 {
		return
	}
	from := runs[0].At(after)
	if len(m.items) == 0 {
		m.items = []item{{Position: from.Position, block: from.Block}}
	}
	if m.items[len(m.items)-1].Position != from.Position {
		m.dropBlock()
		return
	}
	end := from.Position
	for _, run := range runs {
		for run.Has(end.Count+1) && end.Count < through {
			entry := run.Entry(end.Count + 1)
			end = end.Extend(entry)
			m.items = append(m.items, item{end, entry, run.Block})
		}
	}
}

// dropBlock forgets the entries of the newest block, which a reorg has replaced.
func (m *mirror) dropBlock() {
	newest := m.items[len(m.items)-1].block
	m.items = m.items[:slices.IndexFunc(m.items, func(i item) bool { return i.block == newest })]
	m.reader.Forget()
}

// position returns the lane as it was with count entries.
func (m *mirror) position(count uint64) (position protocol.Position, held bool) {
	if len(m.items) == 0 || count < m.items[0].Count || count > m.items[len(m.items)-1].Count {
		return position, false
	}
	return m.items[count-m.items[0].Count].Position, true
}

// after returns the lane as it was after a block.
func (m *mirror) after(block uint64) (position protocol.Position, held bool) {
	if i := sort.Search(len(m.items), func(i int) bool { return m.items[i].block > block }); i > 0 {
		return m.items[i-1].Position, true
	}
	return position, false
}

// entries returns those that follow a count, up to another. The mirror must hold both positions.
func (m *mirror) entries(after, through uint64) (entries []protocol.Entry) {
	for _, i := range m.items[after+1-m.items[0].Count : through+1-m.items[0].Count] {
		entries = append(entries, i.entry)
	}
	return entries
}
