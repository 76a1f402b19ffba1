package txmgr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	pollEvery = 100 * time.Millisecond
	// retryEvery is how often a job tries again without a new block. A ledger may make none until it has a transaction.
	retryEvery = time.Second
	// maxFalseStarts is how many heads a job tries before it has sent anything. A reorg or pruning can take a head's state away.
	maxFalseStarts = 3
)

// Ensure sends a job's call, raises its fee and sends it again, until the ledger shows the effect. Any number of calls may
// run at once, and those for which there is no room wait their turn.
//
// Until a transaction is signed, any error ends it, unless Later has marked it. From then on only ctx and errors marked by Stop do, and what is in
// Result.Sent may still be included.
func Ensure(ctx context.Context, account *Account, job Job) (Result, error) {
	if err := account.jobs.Acquire(ctx, 1); err != nil {
		return Result{Sent: job.Earlier}, err
	}
	makeRoom := sync.OnceFunc(func() { account.jobs.Release(1) })
	defer makeRoom()
	r := &run{Job: job, account: account, result: Result{Sent: slices.Clone(job.Earlier)}}
	defer func() { account.release(r.slot) }()

	for after, falseStarts := time.Now(), 0; ; after = time.Now().Add(-pollEvery) {
		finished, err := r.poll(ctx, after)
		if r.shownAt != nil { // A job that waits to be final takes no room in the mempool.
			makeRoom()
		}
		switch {
		case finished:
			return r.result, nil
		case ctx.Err() != nil:
			return r.result, errors.Join(ctx.Err(), r.trouble)
		case IsStop(err):
			return r.result, err
		case err != nil && len(r.result.Sent) == 0 && r.shownAt == nil && !isLater(err):
			if falseStarts++; falseStarts == maxFalseStarts || !r.hasHeadMoved(ctx) {
				return r.result, err
			}
			continue
		case err != nil:
			r.report(ctx, err)
		}
		select {
		case <-ctx.Done():
			return r.result, errors.Join(ctx.Err(), r.trouble)
		case <-time.After(pollEvery):
		}
	}
}

// run is the state of one call of Ensure.
type run struct {
	Job
	account *Account
	result  Result
	slot    *slot // nil until the job has a nonce
	front   front
	trouble error
	// A call of a Sequence is ordered. It takes no nonce below least.
	isOrdered bool
	least     uint64

	polled   common.Hash // the head of the last attempt
	polledAt time.Time
	checked  common.Hash    // the last head that Done has answered for
	shownAt  *ethrpc.Header // the block since which the effect shows, or nil
}

func (r *run) isOnce() bool { return !r.isOrdered && (r.Once || r.Done == nil || r.Nonce != nil) }

// poll does what the newest head calls for. It only reports the errors of a job that is waiting its turn.
func (r *run) poll(ctx context.Context, after time.Time) (finished bool, _ error) {
	at, err := r.account.look(ctx, after)
	switch {
	case err != nil && r.polledAt.IsZero():
		if r.Done != nil && at.since.IsZero() && at.head.Hash != (common.Hash{}) && r.check(ctx, at) == nil && r.shownAt != nil {
			r.result.Head = at.head
			return r.isFinal(ctx, at) // A job that is done already needs no nonce.
		}
		return false, err
	case err != nil:
		r.report(ctx, err)
		return false, nil
	case at.head.Hash == r.polled && time.Since(r.polledAt) < retryEvery:
		return false, nil
	}
	if r.watchFront(at); !r.canRest(at) {
		if err := r.account.busy.Acquire(ctx, 1); err != nil {
			return false, err
		}
		defer r.account.busy.Release(1)
		if newer, err := r.account.look(ctx, after); err == nil { // The wait may have been long.
			at = newer
			r.watchFront(at)
		}
	}
	defer func() { r.polled, r.polledAt = at.head.Hash, time.Now() }()
	if r.result.Head = at.head; !r.canRest(at) {
		if err := r.check(ctx, at); err != nil {
			return false, err
		}
		if r.shownAt != nil {
			return r.isFinal(ctx, at)
		}
		if err = r.send(ctx, at); errors.Is(err, ErrCannotPay) && (r.slot == nil || !r.slot.isAccepted) {
			err = Stop(err)
		}
		if IsStop(err) || err != nil && len(r.result.Sent) == 0 {
			return false, err
		}
	}
	if err = cmp.Or(r.clearFront(ctx, at), err); err == nil || IsStop(err) {
		return false, err
	}
	r.report(ctx, err)
	return false, nil
}

// canRest reports whether the job only has to wait, for room or for its transaction. It then makes no request of its own.
func (r *run) canRest(at position) bool {
	switch {
	case r.shownAt != nil:
		return false
	case r.slot == nil:
		return !r.isOnce() && !r.account.hasRoom()
	case r.slot.isOutdated(at.head):
		return false
	}
	return r.slot.isAccepted && at.included <= r.slot.nonce && !r.waitingSince(r.slot, at).hasWaited(at, bumpAfter)
}

// check finds out whether the head shows the effect.
func (r *run) check(ctx context.Context, at position) error {
	if r.Done == nil {
		return r.checkReceipts(ctx, at)
	}
	if at.head.Hash == r.checked {
		return nil
	}
	isDone, err := r.Done(ctx, at.head)
	stands := r.shownAt != nil && at.head.Parent == r.checked
	if err == nil && isDone && r.shownAt != nil && !stands {
		stands, err = r.holds(ctx, at, r.shownAt.Number, r.shownAt.Hash)
	}
	switch {
	case err != nil:
		return err
	case !isDone:
		r.shownAt = nil
	case !stands:
		r.shownAt, r.result.Block = &at.head, at.head.Number
	}
	r.checked = at.head.Hash
	return nil
}

func (r *run) checkReceipts(ctx context.Context, at position) error {
	r.shownAt, r.result.Receipt, r.result.Tx = nil, nil, common.Hash{}
	var failure error
	for _, sent := range slices.Backward(r.result.Sent) {
		if sent.Nonce() >= at.included {
			continue
		}
		receipt, err := r.account.ledger.Receipt(ctx, sent.Hash())
		isOnBranch := false
		if err == nil {
			isOnBranch, err = r.holds(ctx, at, receipt.Block, receipt.BlockHash)
		}
		if isOnBranch {
			if r.result.Tx, r.result.Receipt, r.result.Block = sent.Hash(), &receipt, receipt.Block; !receipt.Succeeded {
				return Stop(fmt.Errorf("transaction %s is in block %d, but %w", sent.Hash(), receipt.Block, ErrReverted))
			}
			r.shownAt = &ethrpc.Header{Number: receipt.Block, Hash: receipt.BlockHash}
			return nil
		}
		if !errors.Is(err, ethrpc.ErrNotFound) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// holds reports whether a block is on the nodes' branch, and no newer than the head.
func (r *run) holds(ctx context.Context, at position, number uint64, hash common.Hash) (bool, error) {
	if number >= at.head.Number {
		return hash == at.head.Hash, nil
	}
	header, err := r.account.ledger.HeaderByNumber(ctx, number)
	return err == nil && header.Hash == hash, err
}

func (r *run) isFinal(ctx context.Context, at position) (bool, error) {
	if r.Final == nil {
		return true, nil
	}
	isFinal, err := r.Final(ctx, at.head, r.shownAt.Number)
	return isFinal && err == nil, err
}

// send offers the job's call, at a head that lacks its effect.
func (r *run) send(ctx context.Context, at position) error {
	switch {
	case r.slot == nil && len(r.Earlier) > 0:
		return r.resume(ctx, at)
	case r.slot == nil && r.isOnce():
		return r.beginOnce(ctx, at)
	case r.slot != nil && at.included <= r.slot.nonce:
		if isGap, err := r.moveIntoGap(ctx, at); isGap || err != nil {
			return err
		}
		err := r.account.offerAgain(ctx, r.slot, at.head, r.howWaiting(r.slot, at), r.mayReplace(r.slot, at), func() error {
			d, err := r.draft(ctx, at)
			if err != nil {
				return err
			}
			return r.offer(ctx, r.slot, at, d)
		})
		return r.nameBlocker(err, r.slot, at)
	case r.isOnce():
		return Stop(fmt.Errorf("nonce %d, as of block %d: %w", r.slot.nonce, at.head.Number, ErrNonceTaken))
	}
	return r.begin(ctx, at)
}

// resume takes up the last transaction of an earlier Ensure. Offering that again shows whether another program has its nonce by now.
func (r *run) resume(ctx context.Context, at position) error {
	last := r.Earlier[len(r.Earlier)-1]
	if r.slot = r.account.take(last.Nonce()); r.slot == nil {
		return nil
	}
	if r.slot.tx == nil {
		r.slot.tx, r.slot.floor, r.slot.isAmsterdam = last, last, at.head.IsAmsterdam
	}
	return r.send(ctx, at)
}

// begin sends the call with a new nonce, behind whatever is pending.
func (r *run) begin(ctx context.Context, at position) error {
	r.account.release(r.slot)
	r.slot = nil
	d, err := r.draft(ctx, at)
	if err != nil {
		return err
	}
	from, err := r.account.pendingNonce(ctx, time.Now())
	if err != nil {
		return err
	}
	for range maxAttempts {
		if r.slot = r.account.takeNext(max(from, r.least)); r.slot == nil {
			return err
		}
		err = r.account.offer(ctx, r.slot, d, false, r.signed)
		if err == nil {
			if !r.isOrdered { // A Sequence has waited for what was ahead of it already.
				r.front.since = r.slot.at
			}
			r.noteTaken()
		}
		if !ethrpc.IsRefusal(err) || ethrpc.IsUnderpriced(err) && !ethrpc.IsReplacementUnderpriced(err) {
			return err
		}
		from = r.slot.nonce + 1
		r.account.release(r.slot)
		if r.slot = nil; !ethrpc.IsReplacementUnderpriced(err) { // Otherwise another program was quicker to take the nonce.
			r.account.noteRefusal(from - 1)
			break
		}
	}
	return err
}

// beginOnce binds the job to its nonce, unless a transaction of another program has that nonce and may still be included.
//
// SECURITY: the job never lets go of it. A node can refuse a transaction and still get it into a block.
func (r *run) beginOnce(ctx context.Context, at position) (err error) {
	d, err := r.draft(ctx, at)
	var pending uint64
	if err == nil && r.Replace != ReplaceAtOnce {
		pending, err = r.account.pendingNonce(ctx, time.Now())
	}
	if err != nil {
		return err
	}
	if r.Nonce != nil {
		r.slot = r.account.take(*r.Nonce)
	} else {
		r.slot = r.account.takeBetween(at.included, math.MaxUint64)
	}
	if r.slot == nil {
		return nil
	}
	if pending > r.slot.nonce && !r.mayReplace(r.slot, at) {
		r.account.release(r.slot)
		r.slot = nil
		return nil
	}
	return r.offer(ctx, r.slot, at, d)
}

func (r *run) draft(ctx context.Context, at position) (draft, error) {
	call, err := r.Next(ctx, at.head)
	if err != nil {
		return draft{}, err
	}
	d, err := r.account.draft(ctx, at.head, call)
	if r.IsUrgent {
		d.maxTip = r.account.maxFee
	}
	return d, err
}

func (r *run) offer(ctx context.Context, s *slot, at position, d draft) error {
	err := r.account.offer(ctx, s, d, r.mayReplace(s, at), r.signed)
	if err == nil {
		r.noteTaken()
	}
	return err
}

func (r *run) noteTaken() {
	if r.trouble = nil; r.Taken != nil {
		r.Taken()
	}
}

// mayReplace reports whether the job may outbid an unknown transaction that has a slot's nonce.
func (r *run) mayReplace(s *slot, at position) bool {
	return r.Replace == ReplaceAtOnce || r.Replace == ReplaceStuck && r.mayReplaceStuck(s, at)
}

func (r *run) signed(tx *types.Transaction) error {
	if slices.ContainsFunc(r.result.Sent, func(sent *types.Transaction) bool { return sent.Hash() == tx.Hash() }) {
		return nil
	}
	if r.Signed != nil {
		if err := r.Signed(tx); err != nil {
			return Stop(err)
		}
	}
	r.result.Sent = append(r.result.Sent, tx)
	return nil
}

func (r *run) hasHeadMoved(ctx context.Context) bool {
	at, err := r.account.look(ctx, time.Now())
	return err == nil && at.head.Hash != r.result.Head.Hash
}

func (r *run) report(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	if r.Trouble != nil && (r.trouble == nil || r.trouble.Error() != err.Error()) {
		r.Trouble(err)
	}
	r.trouble = err
}
