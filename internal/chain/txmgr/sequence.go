package txmgr

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Sequence is a growing list of calls, counted from zero. The ledger runs each of them at most once, and only after the one before.
// EnsureInOrder calls its functions one at a time.
type Sequence struct {
	// Progress says how far the calls have come at a head.
	Progress func(ctx context.Context, head ethrpc.Header) (Progress, error)
	// Next returns what to send for a call that the head lacks. Earlier ones may be pending, so it should set Gas. If it returns
	// a step towards the call, such as an approval, the later calls wait. After an error marked by Stop, they give up their nonces.
	Next func(ctx context.Context, head ethrpc.Header, index int) (_ Call, isStep bool, _ error)
	// Grown gets a value when there are more calls.
	Grown <-chan struct{}

	Replace Policy
	// Trouble is told the outcome of each attempt: why a call cannot be sent, or nil.
	Trouble func(error)
}

// Progress counts the calls of a Sequence that are in final blocks, those that are in any block, and all. Only Done may fall.
type Progress struct{ Final, Done, Total int }

// EnsureInOrder is Ensure for each call of a sequence, with ascending nonces, so that any number can be pending at once.
// A call keeps its nonce until it is final, so what a reorg drops is sent again in its place, and the rest stay good.
// Calls that only wait cost no requests. It returns when ctx ends.
func EnsureInOrder(ctx context.Context, account *Account, sequence Sequence) {
	l := &line{Sequence: sequence, account: account, watcher: run{account: account}}
	defer func() { l.release(l.calls) }()
	for {
		l.poll(ctx)
		select {
		case <-ctx.Done():
			return
		case <-l.Grown:
			l.polled = common.Hash{}
		case <-time.After(pollEvery):
		}
	}
}

// line is the state of EnsureInOrder.
type line struct {
	Sequence
	account *Account
	final   int
	calls   []*orderedRun // those that are not final

	watcher   run     // It sends nothing, and knows how long the first free nonce has stood still.
	inherited *uint64 // the nonce after the transactions that were pending at the start

	polled   common.Hash
	polledAt time.Time
	filledAt time.Time
}

type orderedRun struct {
	run
	isStep bool
}

func (l *line) poll(ctx context.Context) {
	at, err := l.account.look(ctx, time.Now().Add(-pollEvery))
	if err == nil && at.head.Hash == l.polled && time.Since(l.polledAt) < retryEvery {
		return
	}
	if err == nil {
		err = l.advance(ctx, at)
		l.polled, l.polledAt = at.head.Hash, time.Now()
	}
	if ctx.Err() == nil {
		l.Trouble(err)
	}
}

func (l *line) advance(ctx context.Context, at position) error {
	progress, err := l.Progress(ctx, at.head)
	if err != nil {
		return err
	}
	open := l.update(progress, at)
	if mustWait, err := l.awaitsInherited(ctx, at); mustWait || err != nil || len(open) == 0 {
		return err
	}
	next, err := l.send(ctx, at, open)
	return cmp.Or(err, l.fillGaps(ctx, at, open, next), open[0].clearFront(ctx, at))
}

// update brings the calls up to date with a head, and returns those that it lacks.
func (l *line) update(progress Progress, at position) (open []*orderedRun) {
	for index := l.final + len(l.calls); index < progress.Total; index++ {
		r := &orderedRun{run: run{account: l.account, isOrdered: true}}
		r.Job = Job{Replace: l.Replace, Next: func(ctx context.Context, head ethrpc.Header) (call Call, err error) {
			call, r.isStep, err = l.Next(ctx, head, index)
			return call, err
		}}
		l.calls = append(l.calls, r)
	}
	final := l.calls[:progress.Final-l.final]
	l.release(final)
	clear(final)
	l.final, l.calls = progress.Final, l.calls[len(final):]

	for i, r := range l.calls {
		r.watchFront(at)
		r.result.Sent = nil // Nobody asks for them, and they are large.
		if l.final+i < progress.Done && r.slot != nil && r.slot.nonce >= at.included {
			l.release(l.calls[i : i+1]) // Another program's copy has run.
		}
	}
	return l.calls[progress.Done-l.final:]
}

// awaitsInherited reports whether transactions from before the start are still going into blocks. They are probably the first
// calls, sent by a program that has died, and a copy that reverts costs nearly as much gas as the call.
func (l *line) awaitsInherited(ctx context.Context, at position) (bool, error) {
	if l.inherited == nil {
		pending, err := l.account.pendingNonce(ctx, time.Now())
		if err != nil {
			return false, err
		}
		l.inherited = &pending
	}
	if l.watcher.watchFront(at); at.included >= *l.inherited || l.watcher.front.since.hasWaited(at, bumpAfter) {
		*l.inherited = 0
	}
	return *l.inherited > 0, nil
}

// send gets calls into the mempool in order, as far as it can. It returns the nonce after the last that is there.
func (l *line) send(ctx context.Context, at position, open []*orderedRun) (next uint64, trouble error) {
	next = at.included
	for i, r := range open {
		if r.least = next; r.slot != nil && r.slot.nonce < next {
			l.release(open[i : i+1]) // It has reverted, or will.
		}
		var err error
		if !r.canRest(at) {
			err = r.send(ctx, at)
		}
		if trouble = cmp.Or(trouble, err); IsStop(err) {
			l.release(open[i:])
		}
		if r.slot == nil || !r.slot.isAccepted {
			break
		}
		if next = r.slot.nonce + 1; r.isStep {
			break
		}
	}
	return next, trouble
}

// fillGaps deals with the nonces below end that the mempool lacks. A call cannot move into one, so an empty call takes it.
func (l *line) fillGaps(ctx context.Context, at position, open []*orderedRun, end uint64) error {
	if l.filledAt.After(at.since) && time.Since(l.filledAt) < retryEvery {
		return nil
	}
	l.filledAt = time.Now()
	for from := at.included; ; {
		gap, err := l.account.pendingNonce(ctx, time.Now())
		if err != nil || gap < from || gap >= end {
			return err
		}
		s := l.account.take(gap)
		if s == nil {
			for _, r := range open {
				if r.slot != nil && r.slot.nonce == gap && time.Since(r.slot.at.time) >= retryEvery {
					r.slot.isAccepted = false
				}
			}
			return nil
		}
		s.isAccepted = false
		err = l.account.offerAgain(ctx, s, at.head, waitsItsTurn, false, func() error { return l.account.put(ctx, s, at.head, EmptyCall(), false) })
		if l.account.release(s); err != nil {
			return err
		}
		from = gap + 1
	}
}

func (l *line) release(calls []*orderedRun) {
	for _, r := range calls {
		l.account.release(r.slot)
		r.slot = nil
	}
}
