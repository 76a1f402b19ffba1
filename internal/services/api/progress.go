package api

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

const (
	// readsPerRound is in how many parts a round is read from the index. Each covers a few blocks at most.
	readsPerRound = 16
	// listEvery is how many blocks must have become final before a request is made only to list their hashes.
	listEvery = 8
	// relistAfter is twice the age at which a receiver refuses a request.
	relistAfter = 10 * time.Minute
)

// outgoing is the changes of a round, as they are read.
type outgoing struct {
	most    int // Each ledger may have about half.
	changes []index.Change
}

// progress is how far a receiver has been told of this bridge, and of the bridge that it took over.
type progress struct {
	position
	version1 position
}

// advance adds the next changes to a round. Those of version 1 happened first.
func (p *progress) advance(snapshot *index.Snapshot, account *common.Address, out *outgoing) error {
	if old, before := snapshot.Version1, p.version1.cursor; old != nil {
		old.Behind = snapshot.Behind
		if err := p.version1.advance(old, account, out); err != nil || p.version1.cursor != before {
			return err
		}
	}
	return p.position.advance(snapshot, account, out)
}

// position is how far a receiver has been told of one bridge.
//
// The receiver may also hold events of a branch that this index never saw: from the other replica, or from this one before it
// lost its disk or its last save. So the sender lists the hashes of all blocks as they become final, and once, when it has
// reached the head after a start, of those that are not final yet. A request of an old branch may arrive after that, so it lists
// them all again when it is too late for any such request.
type position struct {
	cursor   index.Cursor
	unlisted [2]uint64 // the first block whose hash has not been listed as final
	// unconfirmed is the first block that has been listed only once.
	unconfirmed [2]uint64

	// The blocks before due are to be listed again now, and those before marked a while after markedAt.
	due, marked [2]uint64
	markedAt    int64

	placed   bool    // The cursor has been compared with the index.
	reviewed [2]bool // The blocks that are not final have been listed.
	losses   uint64  // the store's, after each of which both are done again
}

const positionFormat = "%s %d %d %d %d"

func (p position) String() string {
	return fmt.Sprintf(positionFormat, p.cursor, p.unlisted[0], p.unlisted[1], p.unconfirmed[0], p.unconfirmed[1])
}

// parsePosition reads the form that String writes. Any other text means a bridge's beginning.
func parsePosition(saved string, bridge protocol.Deployment, now time.Time) (p position) {
	var cursor string
	// The comparison below catches errors.
	_, _ = fmt.Sscanf(saved, positionFormat, &cursor, &p.unlisted[0], &p.unlisted[1], &p.unconfirmed[0], &p.unconfirmed[1])
	if p.cursor, _ = index.ParseCursor(cursor); p.String() != saved {
		start := index.Beginning(bridge)
		p = position{cursor: start, unlisted: [2]uint64{start[0].Block, start[1].Block}}
		p.unconfirmed = p.unlisted
	}
	p.marked, p.markedAt = p.unlisted, now.Unix()
	return p
}

// refresh notes what has to be done again, because the database has gone back or lists have become as old as relistAge.
func (p *position) refresh(losses uint64, now time.Time, relistAge time.Duration) {
	if p.losses != losses {
		p.placed, p.reviewed, p.losses = false, [2]bool{}, losses
	}
	if now.Sub(time.Unix(p.markedAt, 0)) > relistAge {
		p.due, p.marked, p.markedAt = p.marked, p.unlisted, now.Unix()
	}
}

// advance adds the next changes to a round, and moves past them.
func (p *position) advance(snapshot *index.Snapshot, account *common.Address, out *outgoing) error {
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
	for range readsPerRound {
		changes, next, err := snapshot.Changes(p.cursor, account, max(out.most/readsPerRound/len(p.cursor), 1))
		if err != nil {
			return err
		}
		if len(changes) == 0 && next == p.cursor {
			break
		}
		for _, change := range changes {
			p.moveTo(change.After)
		}
		p.moveTo(next)
		out.changes = append(out.changes, changes...)
	}
	if err := p.relist(snapshot, out); err != nil {
		return err
	}
	return p.list(snapshot, out, len(out.changes) > 0)
}

// list adds the lists that are due for the first time. Some are only worth adding to a request that is made anyway.
func (p *position) list(snapshot *index.Snapshot, out *outgoing, hasRequest bool) error {
	for _, side := range protocol.Sides {
		first, end := snapshot.Heights(side)
		open, atHead := min(p.cursor[side].FirstOpen(), end), p.cursor[side].Hash == snapshot.Tips[side].Hash
		from, through := max(p.unlisted[side], first), end-1
		switch {
		case snapshot.Behind[side] || from >= end:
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
		out.changes, p.unlisted[side] = append(out.changes, list), min(list.Through+1, open)
		p.reviewed[side] = p.reviewed[side] || list.Through >= min(end-1, open+index.MaxHashes-1)
	}
	return nil
}

// relist adds the lists that are due for the second time.
func (p *position) relist(snapshot *index.Snapshot, out *outgoing) error {
	for _, side := range protocol.Sides {
		first, end := snapshot.Heights(side)
		from, due := max(p.unconfirmed[side], first), min(p.due[side], end)
		if snapshot.Behind[side] || from >= due || p.due[side] > snapshot.Tips[side].Number {
			continue
		}
		list, err := snapshot.ListBlocks(index.Blocks, side, from, due-1)
		if err != nil {
			return err
		}
		out.changes, p.unconfirmed[side] = append(out.changes, list), list.Through+1
	}
	return nil
}

// moveTo sets the cursor. A reorg that is too deep takes it back to blocks that were listed, and they must be listed again.
func (p *position) moveTo(cursor index.Cursor) {
	p.cursor = cursor
	for side, point := range cursor {
		open := min(p.unlisted[side], point.FirstOpen())
		p.unlisted[side], p.unconfirmed[side] = open, min(p.unconfirmed[side], open)
		p.due[side], p.marked[side] = min(p.due[side], open), min(p.marked[side], open)
	}
}
