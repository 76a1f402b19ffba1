package txmgr

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// These are waits in blocks. On a ledger that makes none, idleBlock stands for each.
const (
	// bumpAfter is how long a transaction waits before it is sent again.
	bumpAfter = 3
	// stuckAfter is long enough for another run that is still going to have raised its own fee.
	stuckAfter = 2 * bumpAfter

	idleBlock = 5 * time.Second
)

// moment is a ledger's height, and a time at which it was the newest.
type moment struct {
	block uint64
	time  time.Time
}

func momentAt(head ethrpc.Header) moment { return moment{head.Number, time.Now()} }

func (m moment) hasWaited(at position, blocks uint64) bool {
	return at.head.Number >= m.block+blocks || min(time.Since(m.time), time.Since(at.since)) >= time.Duration(blocks)*idleBlock
}

// front is the account's first free nonce, which holds up all later ones, and since when a job has seen it there.
type front struct {
	nonce uint64
	since moment
}

func (r *run) watchFront(at position) {
	// A transaction that a block takes leaves the mempools, and a reorg need not put it back. The job may never have seen that block.
	if r.slot != nil && (r.slot.nonce < at.included || at.included < r.front.nonce) {
		r.slot.isAccepted = false
	}
	if r.front.nonce == at.included && !r.front.since.time.IsZero() {
		return
	}
	r.account.mu.Lock()
	// Of a row of stuck transactions, each has waited as long as the first.
	isNextInRow := at.included == r.account.afterStuck && r.front.nonce+1 == at.included && r.slot != nil && r.slot.nonce > at.included
	r.account.mu.Unlock()
	if r.front.nonce, r.trouble = at.included, nil; !isNextInRow {
		r.front.since = momentAt(at.head)
	}
}

func (r *run) isStuck(nonce uint64, at position) bool {
	return nonce == at.included && r.front.since.hasWaited(at, stuckAfter)
}

// mayReplaceStuck allows a slot one bid for each block. Otherwise two programs would outbid each other for as long as a ledger halts.
func (r *run) mayReplaceStuck(s *slot, at position) bool {
	return r.isStuck(s.nonce, at) && (!s.isAccepted || s.at.block != at.head.Number)
}

// nameBlocker explains the refusal of an offer for a slot whose nonce another program's stuck transaction has.
func (r *run) nameBlocker(err error, s *slot, at position) error {
	if ethrpc.IsReplacementUnderpriced(err) && !r.mayReplace(s, at) && r.isStuck(s.nonce, at) {
		return fmt.Errorf("%w: %w", &BlockedError{r.account.key.Address(), s.nonce}, err)
	}
	return err
}

// waitingSince is when a slot's transaction was last sent, or came to the front if that was later.
func (r *run) waitingSince(s *slot, at position) moment {
	if s.nonce == at.included && r.front.since.time.After(s.at.time) {
		return r.front.since
	}
	return s.at
}

// waiting is what a transaction's wait says about its fee.
type waiting int

const (
	waitsItsTurn waiting = iota
	passedOver           // A block could have included it, and did not.
	mustRise             // An urgent job was passed over, or the ledger may make no block until it is offered more.
)

func (r *run) howWaiting(s *slot, at position) waiting {
	since := r.waitingSince(s, at)
	switch hasNewBlock := at.head.Number > since.block; {
	case s.nonce != at.included:
	case hasNewBlock && !r.IsUrgent:
		return passedOver
	case hasNewBlock || r.MayIdle && since.hasWaited(at, bumpAfter):
		return mustRise
	}
	return waitsItsTurn
}

// moveIntoGap gives the job an earlier nonce if nothing holds one, as after a reorg. Its old transaction may still be
// included, which a Once job cannot allow.
func (r *run) moveIntoGap(ctx context.Context, at position) (isGap bool, _ error) {
	if r.isOnce() || r.isOrdered || r.slot.nonce == at.included {
		return false, nil
	}
	pending, err := r.account.pendingNonce(ctx, time.Now())
	if err != nil {
		return false, err
	}
	s := r.account.takeBetween(max(pending, at.included), r.slot.nonce)
	if s == nil {
		return false, nil
	}
	d, err := r.draft(ctx, at)
	if err == nil {
		err = r.offer(ctx, s, at, d)
	}
	if err == nil {
		r.slot, s = s, r.slot
	}
	r.account.release(s)
	return true, err
}

// clearFront deals with the first free nonce, if it holds up the job and no other job looks after it.
func (r *run) clearFront(ctx context.Context, at position) error {
	if r.slot != nil && r.slot.nonce <= at.included || !r.front.since.hasWaited(at, bumpAfter) {
		return nil
	}
	pending, err := r.account.pendingNonce(ctx, time.Now().Add(-retryEvery))
	isEmpty := pending <= at.included
	if canTakeGap := r.slot == nil && isEmpty || r.slot != nil && !r.isOnce() && pending < r.slot.nonce; canTakeGap || err != nil {
		return err
	}
	s := r.account.take(at.included)
	if s == nil {
		return nil
	}
	defer r.account.release(s)
	isStuck := r.isStuck(s.nonce, at)
	blocked := &BlockedError{r.account.key.Address(), s.nonce}
	mayReplace := r.Replace != ReplaceNever && r.mayReplaceStuck(s, at)
	switch {
	case s.isAccepted: // A job that has ended left it, and said that it may still be included.
		if !r.waitingSince(s, at).hasWaited(at, bumpAfter) {
			return nil
		}
		err := r.account.offerAgain(ctx, s, at.head, r.howWaiting(s, at), mayReplace, func() error {
			if s.isOutdated(at.head) {
				return r.account.put(ctx, s, at.head, EmptyCall(), mayReplace)
			}
			return r.account.put(ctx, s, at.head, callOf(s.tx), mayReplace)
		})
		return r.nameBlocker(err, s, at)
	case !isEmpty && !isStuck:
		return nil
	case isEmpty:
		return Stop(&GapError{Free: s.nonce, Nonce: r.slot.nonce})
	case !mayReplace && len(r.result.Sent) == 0:
		return Stop(blocked)
	case !mayReplace:
		return blocked
	}
	if err := r.account.put(ctx, s, at.head, EmptyCall(), true); err != nil {
		return err
	}
	r.account.mu.Lock()
	r.account.afterStuck = s.nonce + 1
	r.account.mu.Unlock()
	if !r.isOrdered {
		return nil
	}
	if r.slot != nil {
		pending = r.slot.nonce
	}
	return r.account.withdraw(ctx, at.head, s.nonce+1, pending)
}

// withdraw puts an empty call in place of each transaction in a range of nonces that the account did not send. A Sequence does that
// behind one that was stuck. They are an earlier program's copies of its calls, which would revert, or be stuck for a block each.
func (a *Account) withdraw(ctx context.Context, head ethrpc.Header, from, before uint64) error {
	d, err := a.draft(ctx, head, EmptyCall())
	for err == nil {
		s := a.takeBetween(from, before)
		if s == nil {
			break
		}
		if !s.isAccepted {
			err = a.offer(ctx, s, d, true, unrecorded)
		}
		from = s.nonce + 1
		a.release(s)
	}
	return err
}
