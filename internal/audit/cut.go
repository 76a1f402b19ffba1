package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	catchUpWithin = time.Minute
	askEvery      = 250 * time.Millisecond
)

// chooseCut picks the pair of blocks to audit.
//
// An inbox that is ahead of its source has been robbed, or else the source's node is behind. To accuse nobody
// falsely, it waits until both nodes have moved past the moment in question, and looks again.
func chooseCut(ctx context.Context, ledgers Ledgers, upTo Heights) (*Snapshot, error) {
	first, err := look(ctx, ledgers, upTo)
	if err != nil || upTo != (Heights{}) || !first.isAheadOf(first) {
		return first, err
	}

	moment, deadline := max(first.Ashgrove.Head.Time, first.Brindle.Head.Time), time.Now().Add(catchUpWithin)
	for {
		later, err := look(ctx, ledgers, upTo)
		switch {
		case err != nil || !later.isAheadOf(later):
			return later, err
		case first.isAheadOf(later) && min(later.Ashgrove.Head.Time, later.Brindle.Head.Time) > moment:
			return later, nil
		case time.Now().After(deadline) || !service.Sleep(ctx, askEvery):
			return nil, fmt.Errorf(
				"an inbox has consumed entries that its source's node does not show, and that node is not keeping up "+
					"(ashgrove is at block %d of %s, brindle at block %d of %s): use a node that is, or name the blocks to audit",
				later.Ashgrove.Head.Number, clock(later.Ashgrove.Head.Time), later.Brindle.Head.Number, clock(later.Brindle.Head.Time))
		}
	}
}

func clock(unix uint64) string { return time.Unix(int64(unix), 0).UTC().Format(time.RFC3339) }

// isAheadOf reports whether an inbox of s has been told of entries that the outboxes of sources do not have.
func (s *Snapshot) isAheadOf(sources *Snapshot) bool {
	for _, direction := range protocol.Directions {
		outbox := sources.Destination(direction.Reverse()).Status.Outbox
		for lane, cursor := range s.Destination(direction).Status.Cursors {
			if max(cursor.Count, cursor.Due) > outbox[lane].Count {
				return true
			}
		}
	}
	return false
}

func look(ctx context.Context, ledgers Ledgers, upTo Heights) (*Snapshot, error) {
	s := &Snapshot{Ashgrove: End{Name: "ashgrove"}, Brindle: End{Name: "brindle"}}
	return s, errors.Join(s.Ashgrove.look(ctx, ledgers.Ashgrove, upTo.Ashgrove), s.Brindle.look(ctx, ledgers.Brindle, upTo.Brindle))
}

func (e *End) look(ctx context.Context, bridge chain.Bridge, height *uint64) (err error) {
	if height == nil {
		e.Head, err = bridge.Ledger.Head(ctx)
	} else {
		e.Head, err = bridge.Ledger.HeaderByNumber(ctx, *height)
	}
	if err == nil {
		e.Status, err = bridge.Status(ctx, e.Head.Hash)
	}
	if err == nil {
		e.Rules, err = bridge.Rules(ctx, e.Head.Hash)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", e.Name, err)
	}
	return nil
}
