package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// recheckEvery is how often Wait looks again when neither ledger has a new block, because signatures may have arrived.
	recheckEvery = time.Second
	// returnBlocks is how many blocks Wait allows for a reorged transaction to reappear in a mempool.
	returnBlocks = 3
)

// WaitOptions adjust a wait. The zero value waits until the transfers have ended, and reports no progress.
type WaitOptions struct {
	// Final also waits for finality on the destination ledger.
	Final bool
	// Progress is called with the transfers whenever something about them has changed.
	Progress func([]transfer.Transfer)
	// Trouble is called with each new error that Wait will retry, such as an unreachable ledger.
	Trouble func(error)
}

// Wait follows a transaction's transfers until all have ended, and returns them. Check their stages, because a
// transfer can end without paying its recipient. With an error, Wait returns the state that it last saw.
func (c *Client) Wait(ctx context.Context, tx common.Hash, options WaitOptions) ([]transfer.Transfer, error) {
	return (&waiter{WaitOptions: options, client: c, tx: tx}).run(ctx)
}

func (w *waiter) run(ctx context.Context) ([]transfer.Transfer, error) {
	for c := w.client; ; {
		heads := c.heads(ctx)
		if over, err := w.poll(ctx); over {
			return w.last, err
		}
		for since := time.Now(); heads == c.heads(ctx) && time.Since(since) < recheckEvery; {
			if !sleep(ctx, pollEvery/4) {
				return w.last, fmt.Errorf("stopped waiting, which does not stop the transfer: %w", errors.Join(ctx.Err(), w.lastErr))
			}
		}
	}
}

// heads returns the cached head of each ledger. It sends no request.
func (c *Client) heads(ctx context.Context) [2]common.Hash {
	ashgrove, _ := c.ashgrove.nodes.Head(ctx)
	brindle, _ := c.brindle.nodes.Head(ctx)
	return [2]common.Hash{ashgrove.Hash, brindle.Hash}
}

type waiter struct {
	WaitOptions
	client *Client
	tx     common.Hash
	// included means that the transaction has been in a block, and that the caller can resend it. If a reorg puts
	// it back in the mempool, it then counts as dropped, because it may be stuck behind a missing nonce forever.
	included bool

	last      []transfer.Transfer
	lastErr   error
	droppedAt uint64 // the source's height when the transaction vanished
}

func (w *waiter) poll(ctx context.Context) (over bool, err error) {
	transfers, err := w.client.Status(ctx, w.tx)
	if err == nil && w.included && transfers[0].Stage == transfer.Pending {
		err = ErrUnknown
	}
	switch {
	case errors.Is(err, ErrUnknown) && w.last == nil:
		return true, err
	case errors.Is(err, ErrUnknown):
		return w.dropped(ctx)
	case err != nil:
		if ctx.Err() == nil && w.Trouble != nil && (w.lastErr == nil || w.lastErr.Error() != err.Error()) {
			w.Trouble(err)
		}
		w.lastErr = err
		return false, nil
	}
	w.lastErr = nil
	w.report(transfers)
	return !slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return !t.Ended() || (w.Final && !t.Final()) }), nil
}

// dropped handles a transaction that the nodes knew earlier and no longer know.
func (w *waiter) dropped(ctx context.Context) (over bool, err error) {
	was := w.last[0]
	head, err := w.client.source(was.Direction).head(ctx)
	if err != nil {
		w.lastErr = err
		return false, nil
	}
	if was.Stage == transfer.Pending {
		return true, fmt.Errorf("%w: transaction %s has left the pool and is in no block, so it moved no money", ErrUnknown, w.tx)
	}
	if was.Source.Hash != w.tx || was.Kind == protocol.Refund.String() {
		// ErrReorged would say that the money is still the sender's, but it is in the Vault.
		return true, fmt.Errorf("%w: a reorg dropped the delivery %s, and its transfers will be delivered again; ask by their IDs",
			ErrUnknown, w.tx)
	}
	if was.Stage != transfer.Reorged {
		w.droppedAt = head.Number
		w.report(describeUnqueued(transfer.Orphaned, was.Direction, transfer.Tx{Hash: w.tx}))
	}
	return head.Number >= w.droppedAt+returnBlocks, ErrReorged
}

func (w *waiter) report(transfers []transfer.Transfer) {
	if w.Progress != nil && !reflect.DeepEqual(transfers, w.last) {
		w.Progress(transfers)
	}
	w.last = transfers
}
