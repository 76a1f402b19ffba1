package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// recheckEvery is how often Wait looks again when neither ledger has a new block, because signatures may have arrived.
	recheckEvery = time.Second
	// returnBlocks is how many blocks Wait allows for a reorged transaction to reappear in a mempool.
	returnBlocks = 3
	// stuckBlocks is how many it allows for one that is in a mempool to reappear in a block.
	stuckBlocks = 10
)

// WaitOptions adjust a wait. The zero value waits until the transfers have ended, and reports no progress.
type WaitOptions struct {
	// Final also waits for finality on the destination ledger.
	Final bool
	// Progress is called with the transfers whenever something about them has changed.
	Progress func([]transfer.Transfer)
	// Trouble is called with each new error that Wait will retry, such as an unreachable ledger.
	Trouble func(error)
	// Unproved is called in place of Progress, at each look, while the client cannot tell whether what the nodes show is so.
	// That is good enough to deliver a transfer, which the contracts make safe. Never report it, or act on it otherwise.
	Unproved func([]transfer.Transfer)
}

// Wait follows a transaction's transfers until all have ended, and returns them. Check their stages, because a
// transfer can end without paying its recipient. With an error, Wait returns the state that it last saw.
//
// A transaction that reverted is not the end of its order, which another may have carried or may yet carry. The error is
// then ErrUnconfirmed. Send the order again, which finds that other transaction if there is one.
func (c *Client) Wait(ctx context.Context, tx common.Hash, options WaitOptions) ([]transfer.Transfer, error) {
	return (&waiter{WaitOptions: options, client: c, tx: tx, news: sinceAsked(ctx)}).run(ctx)
}

func (w *waiter) run(ctx context.Context) ([]transfer.Transfer, error) {
	for {
		heads := w.client.heads(ctx)
		over, err := w.poll(ctx)
		if over {
			return w.last, err
		}
		if err != nil && ctx.Err() == nil && w.Trouble != nil && (w.lastErr == nil || !isSameTrouble(w.lastErr, err)) {
			w.Trouble(err)
		}
		if ctx.Err() == nil {
			w.lastErr = err
		}
		if !w.client.awaitBlock(ctx, heads) {
			return w.last, fmt.Errorf("stopped waiting, which does not stop the transfer: %w", errors.Join(ctx.Err(), w.lastErr))
		}
	}
}

func isSameTrouble(a, b error) bool {
	return a.Error() == b.Error() || hasReason(a, ethrpc.Stale) && hasReason(b, ethrpc.Stale) // The age is in the text.
}

// heads returns the cached head of each ledger. It sends no request.
func (c *Client) heads(ctx context.Context) [2]common.Hash {
	ashgrove, _ := c.ashgrove.nodes.Head(ctx)
	brindle, _ := c.brindle.nodes.Head(ctx)
	return [2]common.Hash{ashgrove.Hash, brindle.Hash}
}

// awaitBlock waits for other heads, or until it is time to look again anyway. It reports false if ctx ended first.
func (c *Client) awaitBlock(ctx context.Context, heads [2]common.Hash) bool {
	for since := time.Now(); sleep(ctx, pollEvery/4); {
		if heads != c.heads(ctx) || time.Since(since) >= recheckEvery {
			return true
		}
	}
	return false
}

var errResend = errors.New("the order must be sent again")

type waiter struct {
	WaitOptions
	client *Client
	tx     common.Hash
	// isOurs is set by a caller that has seen the transaction carry its order, and can resend that. Only the order's
	// transfer is then followed, and errResend says that the transaction no longer has it.
	isOurs func(transfer.Transfer) bool

	last      []transfer.Transfer
	lastErr   error
	inBlock   *transfer.Transfer // the first transfer, as it was when the transaction was last seen in a block
	missing   absence
	news      *absence // since the wait began
	droppedAt uint64   // the source's height when the transaction was found to have left its block
}

// poll returns the error that ends the wait, or else one that it will retry.
func (w *waiter) poll(ctx context.Context) (over bool, _ error) {
	both, err := w.client.look(ctx)
	if err != nil {
		return false, err
	}
	_, _ = w.news.provedBy(both)
	transfers, err := w.client.statusAt(ctx, both, w.tx)
	isPending := err == nil && transfers[0].Stage == transfer.Pending
	switch {
	case w.isOurs != nil && w.inBlock == nil && (isPending || errors.Is(err, ErrUnknown)):
		return true, errResend
	case errors.Is(err, errNoTransfers) && both.hearsay() != nil:
		return false, both.hearsay()
	case errors.Is(err, errNoTransfers) && w.inBlock == nil && w.last == nil:
		return true, err
	case errors.Is(err, ErrUnknown) || isPending && w.inBlock != nil:
		return w.dropped(both, err)
	case err != nil:
		return false, err
	}
	if w.isOurs != nil {
		if transfers = slices.DeleteFunc(transfers, func(t transfer.Transfer) bool { return !w.isOurs(t) }); len(transfers) == 0 {
			return true, errResend // A reorg has made it fail.
		}
	}
	if w.missing, w.droppedAt = (absence{}), 0; !isPending && both.hearsay() == nil {
		w.inBlock = &transfers[0]
	}
	isCurrent, doubt := w.news.showsCurrent(both, restOn(transfers...)...)
	if err := both.vouchFor(transfers...); err != nil || !isCurrent {
		if w.Unproved != nil {
			w.Unproved(transfers)
		}
		return false, cmp.Or(err, doubt)
	}
	w.news.AsOf = "" // An earlier answer's blocks do not date this one.
	both.date(transfers)
	w.report(transfers)
	if slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return !t.Ended() || (w.Final && !t.Final()) }) {
		return false, nil
	}
	if transfers[0].Stage == transfer.Failed {
		return true, fmt.Errorf("%w in another: transaction %s reverted; send the same order again, which finds its payment if there is one",
			ErrUnconfirmed, w.tx)
	}
	return true, nil
}

// dropped handles a transaction that is in no block. denial is nil if a reorg has put it back in a mempool.
func (w *waiter) dropped(both views, denial error) (over bool, _ error) {
	was, sides := w.inBlock, protocol.Sides[:]
	isDelivery := was != nil && (was.Source.Hash != w.tx || was.Kind == protocol.Refund.String())
	if was != nil && !isDelivery {
		sides = []protocol.Side{was.Direction.Source()}
	}
	proved, doubt := w.missing.provedBy(both, sides...)
	if hearsay := both.hearsay(); hearsay != nil {
		proved, doubt = false, hearsay
	} else if was != nil && !isDelivery && both[sides[0]].view.Block.Number < was.Source.Block {
		proved = false // The block that most nodes have can step back a little, when one of them changes sides.
	}
	switch {
	case doubt != nil && w.isOurs != nil:
		return true, errResend // That needs no proof, because it cannot pay twice.
	case !proved:
		return false, doubt
	case was == nil:
		return true, denial
	case isDelivery:
		// ErrReorged would say that no money has moved, but it is in the Vault.
		return true, fmt.Errorf("%w: a reorg dropped the delivery %s, and its transfers will be delivered again; ask by their IDs",
			ErrUnknown, w.tx)
	}
	height := both[sides[0]].view.Block.Number
	if w.droppedAt == 0 {
		w.droppedAt = height
		w.report(describeUnqueued(transfer.Orphaned, was.Direction, transfer.Tx{Hash: w.tx}))
	}
	switch {
	case height < w.droppedAt+returnBlocks:
		return false, nil
	case w.isOurs != nil:
		return true, errResend
	case denial != nil:
		return true, fmt.Errorf("as of %s, %w", both[sides[0]].asOf(), ErrReorged)
	case height < w.droppedAt+stuckBlocks:
		return false, nil
	}
	return true, fmt.Errorf("%w: a reorg put transaction %s back in the pool, perhaps behind a nonce that it freed; send the same order again",
		ErrUnconfirmed, w.tx)
}

func (w *waiter) report(transfers []transfer.Transfer) {
	isSame := func(a, b transfer.Transfer) bool { a.AsOf = b.AsOf; return reflect.DeepEqual(a, b) }
	if w.Progress != nil && !slices.EqualFunc(transfers, w.last, isSame) {
		w.Progress(transfers)
	}
	w.last = transfers
}
