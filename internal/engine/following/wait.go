package following

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// returnBlocks is how many blocks Wait allows for a reorged transaction to reappear in a mempool.
	returnBlocks = 3
	// stuckBlocks is how many it allows for one that is in a mempool to reappear in a block.
	stuckBlocks = 10
)

// WaitOptions adjust a wait. The zero value waits until the transfers have ended, and reports no progress.
type WaitOptions struct {
	// Final also waits for finality on the destination ledger.
	Final bool
	// Spendable ends the wait once each recipient has its money, even if a filler has yet to be repaid. With Final, that payment must be final.
	Spendable bool
	// Only, if set, leaves out the transfers that it does not match, unless it matches none.
	Only func(transfer.Transfer) bool
	// Progress is called with the transfers whenever something about them has changed.
	Progress func([]transfer.Transfer)
	// Trouble is called with each new error that Wait will retry, such as an unreachable ledger.
	Trouble func(error)
	// Unproved is called in place of Progress, at each look, while a ledger's newest block is older than MaxHeadAge.
	// That is good enough to deliver a transfer, which the contracts make safe. Never report it, or act on it otherwise.
	Unproved func([]transfer.Transfer)
}

// Wait follows a transaction's transfers until all have ended, and returns them. Check their stages, because a
// transfer can end without paying its recipient. With an error, Wait returns the state that it last saw.
//
// A transaction that reverted is not the end of its order, which another may have carried or may yet carry. The error is
// then ErrUnconfirmed. Send the order again, which finds that other transaction if there is one.
func (c *Follower) Wait(ctx context.Context, tx common.Hash, options WaitOptions) ([]transfer.Transfer, error) {
	return c.Follow(ctx, tx, nil, options)
}

// Follow is Wait. A caller that has seen the transaction carry its order, and can resend that, passes isOurs. Only the
// order's transfer is then followed, and ErrResend says that the transaction no longer has it.
func (c *Follower) Follow(ctx context.Context, tx common.Hash, isOurs func(transfer.Transfer) bool, options WaitOptions) ([]transfer.Transfer, error) {
	return (&waiter{WaitOptions: options, client: c, tx: tx, isOurs: isOurs}).run(ctx)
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
	return a.Error() == b.Error() || reading.HasReason(a, ethrpc.Stale) && reading.HasReason(b, ethrpc.Stale) // The age is in the text.
}

// heads returns the head that each ledger has last announced.
func (c *Follower) heads(ctx context.Context) [2]common.Hash {
	ashgrove, _ := c.Ledgers[protocol.Ashgrove].Watched().Head(ctx)
	brindle, _ := c.Ledgers[protocol.Brindle].Watched().Head(ctx)
	return [2]common.Hash{ashgrove.Hash, brindle.Hash}
}

// awaitBlock waits for other heads, or until it is time to look again anyway. It reports false if ctx ended first.
func (c *Follower) awaitBlock(ctx context.Context, heads [2]common.Hash) bool {
	for since := time.Now(); service.Sleep(ctx, reading.PollEvery/4); {
		if heads != c.heads(ctx) || time.Since(since) >= reading.RecheckEvery {
			return true
		}
	}
	return false
}

var ErrResend = errors.New("the order must be sent again")

type waiter struct {
	WaitOptions
	client *Follower
	tx     common.Hash
	isOurs func(transfer.Transfer) bool // nil, except for follow

	last      []transfer.Transfer
	lastErr   error
	inBlock   *transfer.Transfer // the first transfer, as it was when the transaction was last seen in a block
	droppedAt uint64             // the source's height when the transaction was found to have left its block
}

// poll returns the error that ends the wait, or else one that it will retry.
func (w *waiter) poll(ctx context.Context) (over bool, _ error) {
	both, err := w.client.Look(ctx)
	if reading.HasReason(err, ethrpc.CatchingUp) && w.isOurs != nil {
		return true, ErrResend // A reorg may have left the ledger shorter than the payment's block.
	} else if err != nil {
		return false, err
	}
	transfers, err := w.client.statusAt(ctx, both, w.tx)
	isPending := err == nil && transfers[0].Stage == transfer.Pending
	switch {
	case errors.Is(err, reading.ErrUnknown) || errors.Is(err, errUnshown) || isPending && (w.inBlock != nil || w.isOurs != nil):
		return w.dropped(ctx, both, err)
	case err != nil:
		return errors.Is(err, reading.ErrVersion1) && both.Hearsay() == nil || reading.HasReason(err, ethrpc.Unchecked), err
	}
	if w.isOurs != nil {
		if transfers = slices.DeleteFunc(transfers, func(t transfer.Transfer) bool { return !w.isOurs(t) }); len(transfers) == 0 {
			return true, ErrResend // A reorg has made it fail.
		}
	}
	if w.Only != nil && slices.ContainsFunc(transfers, w.Only) {
		transfers = slices.DeleteFunc(transfers, func(t transfer.Transfer) bool { return !w.Only(t) })
	}
	if w.droppedAt = 0; !isPending && both.Hearsay() == nil {
		w.inBlock = &transfers[0]
	}
	if err := vouchFor(both, transfers, nil); err != nil {
		if w.Unproved != nil {
			w.Unproved(transfers)
		}
		return false, err
	}
	w.report(transfers)
	if slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return !w.isOver(t) }) {
		return false, nil
	}
	if failed := transfers[0]; failed.Stage == transfer.Failed {
		return true, fmt.Errorf("%w in another: transaction %s reverted%s; send the same order again, which finds its payment if there is one",
			reading.ErrUnconfirmed, w.tx, paidByClause(failed.PaidBy))
	}
	return true, nil
}

func (o WaitOptions) isOver(t transfer.Transfer) bool {
	if o.Spendable && t.Fill != nil && (t.Fill.Final || !o.Final) {
		return true
	}
	return t.Ended() && (t.Final() || !o.Final)
}

// dropped handles a transaction that has no transfer in any block. denial is nil if the transaction is in a mempool.
func (w *waiter) dropped(ctx context.Context, both reading.Views, denial error) (over bool, _ error) {
	was, isUnshown := w.inBlock, errors.Is(denial, errUnshown)
	switch {
	case w.isOurs != nil && (was == nil || both.Behind() != nil || isUnshown):
		return true, ErrResend // That needs no proof, because it cannot pay twice.
	case isUnshown && was == nil:
		return true, denial
	case isUnshown: // It has the time to show again that it would have after a reorg.
		height := both[was.Direction.Source()].Head.Number
		w.droppedAt = cmp.Or(w.droppedAt, height)
		return height >= w.droppedAt+returnBlocks, denial
	case was == nil:
		err := vouchFor(both, nil, denial)
		return errors.Is(err, reading.ErrUnknown), err
	case both.Behind() != nil:
		return false, both.Behind()
	case !both.AsOf().Reaches(blockOf(w.tx, *was)):
		return false, nil // The block that most nodes have can step back, when one of them changes sides.
	case was.Source.Hash != w.tx || was.Kind == protocol.Refund.String():
		return true, (&tracer{client: w.client, views: both}).unknown(false,
			"A reorg dropped the delivery %s, and its transfers will be delivered again, unless it was a forgery that a repair undid; ask by their IDs", w.tx)
	}
	source := both[was.Direction.Source()]
	facts := transfer.Facts{Inclusion: transfer.Orphaned, Source: transfer.Tx{Hash: w.tx}, PaidBy: paidBy(ctx, source, was.Sender, was.Ref)}
	reorged := w.client.describeUnqueued(facts, was.Direction)
	if err := (&tracer{client: w.client, views: both}).addUnbackedFill(ctx, &reorged[0], was); err != nil {
		return false, err
	}
	reorged[0].AsOf = both.AsOf()
	w.report(reorged)
	if w.droppedAt == 0 {
		w.droppedAt = source.Head.Number
	}
	switch blocks := source.Head.Number - min(w.droppedAt, source.Head.Number); {
	case blocks < returnBlocks:
		return false, nil
	case w.isOurs != nil:
		return true, ErrResend
	case denial != nil:
		return true, fmt.Errorf("%w (as of %s)%s", reading.ErrReorged, both.AsOf().Blocks(w.client.Deployment), paidByClause(facts.PaidBy))
	case blocks < stuckBlocks:
		return false, nil
	}
	return true, fmt.Errorf("%w: a reorg put transaction %s back in the pool, perhaps behind a nonce that it freed%s; send the same order again",
		reading.ErrUnconfirmed, w.tx, paidByClause(facts.PaidBy))
}

// blockOf returns the block that a transfer showed a transaction in, whether that sent it or delivered it.
func blockOf(tx common.Hash, t transfer.Transfer) transfer.MinBlock {
	if t.Destination != nil && t.Destination.Hash == tx {
		return transfer.MinBlockOn(t.Direction.Destination(), t.Destination.Block)
	}
	return transfer.MinBlockOn(t.Direction.Source(), t.Source.Block)
}

func paidByClause(tx common.Hash) string {
	if tx == (common.Hash{}) {
		return ""
	}
	return fmt.Sprintf(", and its reference was paid by transaction %s", tx)
}

func (w *waiter) report(transfers []transfer.Transfer) {
	isSame := func(a, b transfer.Transfer) bool { return reflect.DeepEqual(timeless(a), timeless(b)) }
	if w.Progress != nil && !slices.EqualFunc(transfers, w.last, isSame) {
		w.Progress(transfers)
	}
	w.last = transfers
}

// timeless returns a transfer without the blocks of which it is true.
func timeless(t transfer.Transfer) transfer.Transfer {
	if t.AsOf = (transfer.AsOf{}); t.Onward != nil && t.Onward.Deposit != nil {
		t.Onward = new(*t.Onward)
		t.Onward.Deposit = new(timeless(*t.Onward.Deposit))
	}
	return t
}
