package api

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// progress is how far a receiver has been told.
//
// The receiver may also hold events of a branch that this index never saw: from the other replica, or from this one before it
// lost its disk or its last save. So the sender lists the hashes of all blocks as they become final, and once, when it has
// reached the head after a start, of those that are not final yet. A request of an old branch may arrive after that, so it lists
// them all again when it is too late for any such request.
type progress struct {
	cursor   index.Cursor
	unlisted [2]uint64 // the first block whose hash has not been listed as final
	// unconfirmed is the first block that has been listed only once.
	unconfirmed [2]uint64

	// The blocks before due are to be listed again now, and those before marked a while after markedAt.
	due, marked [2]uint64
	markedAt    int64

	// wasFull means that the last request had no room for all that was due. The next begins with the lists, or a backlog of
	// events would keep them out.
	wasFull bool

	placed   bool    // The cursor has been compared with the index.
	reviewed [2]bool // The blocks that are not final have been listed.
	losses   uint64  // the store's, after each of which both are done again
}

const progressFormat = "%s %d %d %d %d"

func (p progress) String() string {
	return fmt.Sprintf(progressFormat, p.cursor, p.unlisted[0], p.unlisted[1], p.unconfirmed[0], p.unconfirmed[1])
}

// advance adds the next changes to a request, and moves past those that fit.
func (p *progress) advance(snapshot *index.Snapshot, account *common.Address, out *outgoing) error {
	for side := 0; !p.placed && side < len(p.cursor); side++ {
		known, err := snapshot.Knows(protocol.Side(side), p.cursor[side])
		if err != nil {
			return err
		}
		if !known {
			p.cursor[side] = p.cursor[side].Astray()
		}
	}
	p.placed = true
	if p.wasFull {
		if err := p.addLists(snapshot, out, true); err != nil {
			return err
		}
	}
	defer func() { p.wasFull = out.isFull }()
	for range readsPerBody {
		changes, next, err := snapshot.Changes(p.cursor, account, max(out.maxBytes/readsPerBody/leastEventBytes, 1))
		if err != nil {
			return err
		}
		if len(changes) == 0 && next == p.cursor {
			break
		}
		for _, change := range changes {
			if !out.add(change) {
				return nil
			}
			p.moveTo(change.After)
		}
		p.moveTo(next)
	}
	return p.addLists(snapshot, out, len(out.events) > 0)
}

func (p *progress) addLists(snapshot *index.Snapshot, out *outgoing, hasRequest bool) error {
	if err := p.relist(snapshot, out); err != nil {
		return err
	}
	return p.list(snapshot, out, hasRequest)
}

// list adds the lists that are due for the first time. Some are only worth adding to a request that is made anyway.
func (p *progress) list(snapshot *index.Snapshot, out *outgoing, hasRequest bool) error {
	for _, side := range protocol.Sides {
		point, tip := p.cursor[side], snapshot.Tips[side]
		open, atHead := point.FirstOpen(), point.Hash == tip.Hash
		from, through := p.unlisted[side], tip.Number
		switch {
		case snapshot.Behind[side]:
			continue
		case atHead && !p.reviewed[side]:
		case open >= from+index.MaxHashes, open >= from+listEvery && (atHead || hasRequest):
			through = open - 1
		default:
			continue
		}
		list, err := snapshot.ListBlocks(index.Blocks, side, from, through)
		if err != nil {
			return err
		}
		if out.add(list) {
			p.unlisted[side] = min(list.Through+1, open)
			p.reviewed[side] = p.reviewed[side] || list.Through >= min(tip.Number, open+index.MaxHashes-1)
		}
	}
	return nil
}

// relist adds the lists that are due for the second time.
func (p *progress) relist(snapshot *index.Snapshot, out *outgoing) error {
	for _, side := range protocol.Sides {
		if snapshot.Behind[side] || p.unconfirmed[side] >= p.due[side] || p.due[side] > snapshot.Tips[side].Number {
			continue
		}
		list, err := snapshot.ListBlocks(index.Blocks, side, p.unconfirmed[side], p.due[side]-1)
		if err != nil {
			return err
		}
		if out.add(list) {
			p.unconfirmed[side] = list.Through + 1
		}
	}
	return nil
}

// moveTo sets the cursor. A reorg that is too deep takes it back to blocks that were listed, and they must be listed again.
func (p *progress) moveTo(cursor index.Cursor) {
	p.cursor = cursor
	for side, point := range cursor {
		open := min(p.unlisted[side], point.FirstOpen())
		p.unlisted[side], p.unconfirmed[side] = open, min(p.unconfirmed[side], open)
		p.due[side], p.marked[side] = min(p.due[side], open), min(p.marked[side], open)
	}
}
