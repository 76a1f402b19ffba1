package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/service"
)

const (
	// recheckEvery is how often Wait looks again when neither ledger has a new block, for signatures' sake.
	recheckEvery = time.Second
	// returnBlocks is how long a transaction that a reorg took gets to reappear in a node's pool.
	returnBlocks = 3
)

// WaitOptions adjust a wait. The zero value waits in silence until the transfers have ended.
type WaitOptions struct {
	// Final waits on until no reorg of the destination is expected to undo the end.
	Final bool
	// Progress is called with the transfers whenever something about them has changed.
	Progress func([]Transfer)
	// Trouble is called with each new error that the wait is riding out, such as a ledger out of reach.
	Trouble func(error)
}

// Wait follows a transaction's transfers until all have ended, and returns them. Look at their stages: not every
// end is the one hoped for. With an error, it returns what it last saw.
func (c *Client) Wait(ctx context.Context, tx common.Hash, options WaitOptions) ([]Transfer, error) {
	return (&waiter{WaitOptions: options, client: c, tx: tx}).run(ctx)
}

func (w *waiter) run(ctx context.Context) ([]Transfer, error) {
	for c := w.client; ; {
		heads := c.heads(ctx)
		if over, err := w.look(ctx); over {
			return w.last, err
		}
		for since := time.Now(); heads == c.heads(ctx) && time.Since(since) < recheckEvery; {
			if !service.Sleep(ctx, pollEvery/4) {
				return w.last, fmt.Errorf("stopped waiting, which does not stop the transfer: %w", errors.Join(ctx.Err(), w.trouble))
			}
		}
	}
}

// heads changes when either ledger does. It asks no node.
func (c *Client) heads(ctx context.Context) [2]common.Hash {
	ashgrove, _ := c.ashgrove.nodes.Head(ctx)
	brindle, _ := c.brindle.nodes.Head(ctx)
	return [2]common.Hash{ashgrove.Hash, brindle.Hash}
}

type waiter struct {
	WaitOptions
	client *Client
	tx     common.Hash
	// included means that the transaction has been in a block, and that the caller can send it anew. One that a
	// reorg has put back in the pool then counts as lost, since it may sit behind a dropped nonce for ever.
	included bool

	last    []Transfer
	trouble error
	lostAt  uint64 // the source's height when the transaction vanished
}

func (w *waiter) look(ctx context.Context) (over bool, err error) {
	transfers, err := w.client.Status(ctx, w.tx)
	if err == nil && w.included && transfers[0].Stage == Pending {
		err = ErrUnknown
	}
	switch {
	case errors.Is(err, ErrUnknown) && w.last == nil:
		return true, err
	case errors.Is(err, ErrUnknown):
		return w.lose(ctx)
	case err != nil:
		if ctx.Err() == nil && w.Trouble != nil && (w.trouble == nil || w.trouble.Error() != err.Error()) {
			w.Trouble(err)
		}
		w.trouble = err
		return false, nil
	}
	w.trouble = nil
	w.show(transfers)
	return !slices.ContainsFunc(transfers, func(t Transfer) bool { return !t.Ended() || (w.Final && !t.Final()) }), nil
}

// lose deals with a transaction that was known and no longer is.
func (w *waiter) lose(ctx context.Context) (over bool, err error) {
	was := w.last[0]
	head, err := w.client.source(was.Direction).head(ctx)
	if err != nil {
		w.trouble = err
		return false, nil
	}
	if was.Stage == Pending {
		return true, fmt.Errorf("%w: transaction %s has left the pool and is in no block, so it moved no money", ErrUnknown, w.tx)
	}
	if was.Stage != Reorged {
		w.lostAt = head.Number
		w.show([]Transfer{{Stage: Reorged, Reason: ForBlock, Direction: was.Direction, Source: Tx{Hash: w.tx}}})
	}
	return head.Number >= w.lostAt+returnBlocks, ErrReorged
}

func (w *waiter) show(transfers []Transfer) {
	if w.Progress != nil && !reflect.DeepEqual(transfers, w.last) {
		w.Progress(transfers)
	}
	w.last = transfers
}
