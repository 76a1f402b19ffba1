package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// StampSlack is how long before its arrival a block may be stamped, because timestamps are whole seconds.
//
// SECURITY: it does not apply to a block that must be newer than a question, since nodes can lag by as little.
const StampSlack = 2 * time.Second

// IdleWait is how long a command waits for a block of a ledger that may never make one.
const IdleWait = 30 * time.Second

// ErrIdle is the ErrCannotTell for a ledger that has made none in that time.
var ErrIdle = cannotTell(Stale, "the nodes have shown no new block, so the ledger is idle or they are cut off; any transaction there would show which")

// ErrNotShown goes with an ErrCannotTell for something that the nodes lack, and cannot deny.
var ErrNotShown = errors.New("the nodes do not show it")

// AwaitNewBlock returns once most nodes have a block that was made after it was called. Until then, nodes that have just been
// cut off look current. The limit on a head's age ends the wait. A ledger that may idle is given IdleWait.
func AwaitNewBlock(ctx context.Context, ledger Client, fresh Freshness) error {
	began, first := fresh.now().Unix(), common.Hash{}
	for giveUpAt := fresh.now().Add(IdleWait); ; {
		view, err := Agreed(ctx, ledger, fresh)
		if err == nil {
			if first = cmp.Or(first, view.Block.Hash); view.Block.Hash != first && int64(view.Block.Time) > began {
				break
			}
		} else if first == (common.Hash{}) || view != nil || fresh.now().Unix() > began+int64(cmp.Or(fresh.MaxAge, DefaultMaxAge).Seconds()) {
			return err // Nodes that have agreed may differ for a moment, as in every reorg.
		}
		if fresh.MayIdle() && fresh.now().After(giveUpAt) {
			return cmp.Or(err, ErrIdle)
		}
		if !pause(ctx, pollEvery/2) {
			return fmt.Errorf("%w: the nodes have shown no new block since the question: %w", ErrCannotTell, ctx.Err())
		}
	}
	return nil
}

// Question is when something was first asked of a bridge's ledgers, and which heads they had then. Any block that was made
// since shows that a ledger's nodes are current.
type Question struct {
	At    time.Time // by this machine's clock
	Since time.Time // the same, or a ledger's time if that was later. It is zero until the first look.
	Seen  [2]common.Hash
	// IsFarEnough, once set, reports whether a block is as far on as other people's nodes were after the question.
	IsFarEnough func(side int, block uint64) bool
	// Kept is the last reading of their heads that IsFarEnough allows for. KeptAt is when it was added, unless it is the first.
	Kept   any
	KeptAt time.Time
	// Headless is when too few of them were first found to have a head, or zero if they have since.
	Headless time.Time
	// Paid is the block, if any, that holds a payment which the asker has sent since. It is new, however it is stamped.
	Paid [2]uint64
	// PaidAt is the stamp of the first head that was seen with that payment.
	PaidAt time.Time
	// Unwitnessed is when the asker first needed others to confirm the time, and found that too few had.
	Unwitnessed time.Time
	// IsAwaited means that the asker has already waited for a new block of both ledgers.
	IsAwaited bool
	// AsOf names the blocks of the last answer that was not final.
	AsOf string
}

type (
	questionKey struct{}
	hintKey     struct{}
)

// Asking returns a context whose calls are parts of one question, so that they wait for a new block only once. They must not
// run at the same time.
func Asking(ctx context.Context) context.Context {
	return context.WithValue(ctx, questionKey{}, QuestionOf(ctx))
}

// QuestionOf returns the question that a context is part of, or else a new one.
func QuestionOf(ctx context.Context) *Question {
	if question, ok := ctx.Value(questionKey{}).(*Question); ok {
		return question
	}
	return new(Question)
}

// ForHint returns a context for an answer that nobody relies on, and that therefore waits for no new block.
func ForHint(ctx context.Context) context.Context { return context.WithValue(ctx, hintKey{}, true) }

// IsForHint reports whether ForHint made a context.
func IsForHint(ctx context.Context) bool { return ctx.Value(hintKey{}) != nil }
