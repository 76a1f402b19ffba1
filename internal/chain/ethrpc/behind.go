package ethrpc

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	// DefaultMaxAge is the limit on a head's age where none is configured.
	DefaultMaxAge = time.Minute
	// DefaultMaxAhead is the least by which a block may be stamped in the future.
	DefaultMaxAhead = 30 * time.Second
)

// Behind returns a *CannotTellError if a reader whose newest block is that one must not answer: it has not reached the height
// atLeast, or the block is older than maxAge, or as far in the future. A zero maxAge stands for DefaultMaxAge.
//
// A nil result does not show that the block is the ledger's newest, which nothing can. An idle ledger looks the same as nodes
// that are cut off, so on a ledger that makes no empty blocks maxAge must be longer than its longest idle time.
func Behind(newest Header, atLeast uint64, maxAge time.Duration, now time.Time) error {
	const latest = 1 << 40 // Later times overflow.
	age, maxAge := now.Sub(time.Unix(int64(min(newest.Time, latest)), 0)), cmp.Or(maxAge, DefaultMaxAge)
	switch {
	case age > maxAge:
		return cannotTell(Stale, "the newest block, %d, is %s old, and the limit is %s: the node may be cut off, the ledger idle, or this clock wrong",
			newest.Number, age.Round(time.Second), maxAge)
	case age < -max(maxAge, DefaultMaxAhead):
		return cannotTell(Future, "block %d is stamped %s in the future: the node or this clock is wrong", newest.Number, age.Abs().Round(time.Second))
	case newest.Number < atLeast:
		return catchingUp(newest.Number, atLeast)
	}
	return nil
}

func catchingUp(have, want uint64) error {
	return cannotTell(CatchingUp, "the newest block is %d, and the answer needs block %d", have, want)
}

// Reason says why nothing can be concluded from a ledger's nodes.
type Reason string

// The reasons.
const (
	TooFew     Reason = "too_few"     // No more than half of the nodes answered.
	Split      Reason = "split"       // They answered, and no more than half of them alike.
	Stale      Reason = "stale"       // The newest block is too old.
	Future     Reason = "future"      // The newest block is stamped in the future.
	CatchingUp Reason = "catching_up" // The newest block is lower than the answer needs.
	Moved      Reason = "moved"       // The block of Quorum.At is no longer on the ledger. A new head may do.
	Unchecked  Reason = "unchecked"   // The one URL may be a load balancer, and nothing can check this reply.
)

// ErrCannotTell matches every *CannotTellError.
var ErrCannotTell = errors.New("cannot tell")

// CannotTellError means that the nodes gave nothing to rest an answer on. It never matches ErrNotFound.
type CannotTellError struct {
	Reason Reason
	Detail string
}

func (e *CannotTellError) Error() string { return "cannot tell: " + e.Detail }

// Is makes errors.Is match ErrCannotTell.
func (*CannotTellError) Is(target error) bool { return target == ErrCannotTell }

// ReasonOf returns the reason of the *CannotTellError in err, or the empty one.
func ReasonOf(err error) Reason {
	if cannot, ok := errors.AsType[*CannotTellError](err); ok {
		return cannot.Reason
	}
	return ""
}

func cannotTell(reason Reason, format string, args ...any) error {
	return &CannotTellError{reason, fmt.Sprintf(format, args...)}
}
