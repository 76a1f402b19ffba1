package following

import (
	"context"
	"fmt"
	"slices"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/transfer"
)

// An inbox can have entries that its source does not show confirmed because they are forged, or because the source is read at a
// block from before they were confirmed. Timestamps cannot tell which: a ledger that catches up after a stall backdates its blocks.

func isHeld(t transfer.Transfer) bool { return t.Leg().Stage == transfer.Held }

// isPaused reports that both ends are, so the source's next blocks bring confirmations, but no entries.
func (s *Snapshot) isPaused() bool { return s.Outbox.Paused && s.Inbox.Paused }

func (s *Snapshot) mayLag(question string) error {
	return fmt.Errorf("%w %s: %s has delivered transfers that %s block %d does not show as confirmed. Ask again, or use other nodes",
		reading.ErrCannotTell, question, s.Destination.Title, s.Source.Title, s.Source.Head.Number)
}

// checkHolds returns an error if a transfer is held, and its source's next blocks may mend that. They cannot once the ledgers
// disagree about an entry that is confirmed.
func (tr *tracer) checkHolds(ctx context.Context, transfers []transfer.Transfer) error {
	for _, t := range transfers {
		leg := t.Leg()
		if leg.Stage != transfer.Held || leg.Source.Confirmations.Reached() {
			continue
		}
		s, err := tr.snapshot(ctx, leg.Direction)
		if err != nil {
			return err
		}
		if s.isPaused() {
			entry, err := s.Entry(ctx, leg.ID.Lane, leg.ID.Number, leg.Source.Block)
			if err != nil {
				return err
			}
			if diverged, err := s.hasDiverged(ctx, entry); err != nil {
				return err
			} else if diverged {
				continue
			}
		}
		if taken := s.Inbox.Cursors[leg.ID.Lane].Count; taken < leg.ID.Number {
			last, err := s.run(ctx, leg.ID.Lane, max(taken, 1), 0)
			if err != nil {
				return fmt.Errorf("look at the front of the lane: %w", err)
			}
			if s.sourceTx(last.Tx, last.Block, leg.ID.Lane).Confirmations.Reached() {
				continue
			}
		}
		return s.mayLag("where " + t.ID.String() + " is")
	}
	return nil
}

// checkWhole returns an error if the transfers of a delivery in a block may be cut short. A list that has one which is held is
// left to checkHolds, and a repair has settled every earlier delivery.
func (tr *tracer) checkWhole(s *Snapshot, block uint64, transfers []transfer.Transfer) error {
	if !tr.lacksEntries || slices.ContainsFunc(transfers, isHeld) || s.isPaused() || block <= s.Inbox.RepairedAt {
		return nil
	}
	return s.mayLag("what else it delivered")
}
