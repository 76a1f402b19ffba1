package coordinator

import (
	"context"
	"errors"
	"strings"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

const (
	maxBatchesInFlight = 64 // what a stock transaction pool queues for one account
	// A batch that a block this much younger has passed over is taken to be underpriced or lost.
	inclusionGrace = 2 * time.Second
)

// flight is a batch that has been sent.
type flight struct {
	batch
	txmgr.Sent
	at moment
	// done is whether its work had been done, by anyone, when its nonce was used up.
	done bool
}

// hasRoomInFlight reports whether another batch may be sent before those in flight are included.
func (c *Courier) hasRoomInFlight() bool {
	if c.options.Route.Direction == protocol.Deposits {
		return len(c.inFlight) == 0 // The Minter takes one delivery a block.
	}
	var entries uint64
	for _, sent := range c.inFlight {
		entries += sent.size()
	}
	return len(c.inFlight) < maxBatchesInFlight && entries < c.options.Limits.MaxEntriesInFlight
}

// review compares the batches in flight with a new head, whose chain includes that many of our transactions.
// Whenever the rest can no longer be counted on, they are abandoned and planned anew from the cursors.
// That one rule covers reorgs, rivals, lost transactions and low fees.
func (c *Courier) review(ctx context.Context, included uint64, now time.Time) {
	cursors := c.cursors()
	for len(c.inFlight) > 0 && c.inFlight[0].Nonce < included {
		landed := c.inFlight[0]
		landed.done = landed.doneBy(cursors)
		c.wary = c.wary || !landed.done
		c.inFlight, c.landed = c.inFlight[1:], append(c.landed, landed)
	}
	if len(c.inFlight) > 0 {
		next := c.inFlight[0]
		switch {
		case next.Nonce != included || !within(next.from, cursors):
			c.options.Log.Info("the ledger is not where our batches assumed; planning anew", "block", c.head.Number)
		case next.at.missedBy(c.head, now, inclusionGrace):
			c.options.Log.Info("a batch was passed over; offering more", "tx", next.Hash)
			c.sender.Overtake(ctx)
		default:
			return
		}
	}
	c.inFlight = nil
	c.sender.Abandon()
}

// account reads what became of the batches that landed. Only a receipt tells our success from a rival's.
func (c *Courier) account(ctx context.Context) error {
	if len(c.landed) == 0 {
		return nil
	}
	landed := c.landed
	c.landed = nil // Nothing here is worth a retry: it tunes fees, duty and metrics.
	for i, flight := range landed {
		outcome, err := c.destination.Ledger.Outcome(ctx, flight.Hash)
		if errors.Is(err, chain.ErrNotFound) {
			continue // Another transaction of ours took its nonce.
		}
		if err != nil {
			return err
		}
		c.metrics.count(outcome)
		switch {
		case outcome.Succeeded:
			c.duty.won(outcome.Block)
			c.sender.Relax()
		case !flight.done:
			// Perhaps a rival took the block's slot with less than we had.
			c.options.Log.Info("a batch reverted with its work undone", "tx", flight.Hash)
			c.sender.Outbid()
		case i == len(landed)-1: // To be first with a part of the work is no reason to leave the rest to a rival.
			c.duty.lost(outcome.Block)
		}
	}
	return nil
}

// isLasting tells a trial's failure that the next block would repeat. A trial runs in the head block,
// whose slot may be taken; and a node that cannot run it at all says nothing about the batch.
func isLasting(err error) bool {
	return chain.IsRevert(err) && !strings.Contains(err.Error(), "AlreadyDeliveredInThisBlock")
}
