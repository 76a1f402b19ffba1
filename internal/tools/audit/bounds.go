package audit

import (
	"context"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// minBlockWithin is how long a reader waits for the height that it was asked for.
const minBlockWithin = 5 * time.Second

// Bounds say which blocks of a ledger a command may answer from.
type Bounds struct {
	MaxAge   time.Duration // zero for ethrpc.DefaultMaxAge
	MinBlock uint64
	Now      func() time.Time // time.Now if nil
}

// Freshness holds each ledger's bounds, indexed by protocol.Side.
type Freshness [2]Bounds

// Time returns the time against which a block's age is measured.
func (b Bounds) Time() time.Time {
	if b.Now != nil {
		return b.Now()
	}
	return time.Now()
}

// Head returns the newest block that most of the nodes have. If that is out of bounds, it comes with an error that matches
// ethrpc.ErrCannotTell.
func (b Bounds) Head(ctx context.Context, nodes *ethrpc.Quorum) (ethrpc.Header, error) {
	head, err := nodes.Head(ctx)
	if err != nil {
		return ethrpc.Header{}, err
	}
	if head.Number < b.MinBlock {
		soon, cancel := context.WithTimeout(ctx, minBlockWithin)
		defer cancel()
		if later, err := nodes.WaitFor(soon, b.MinBlock); err == nil {
			head = later
		}
	}
	return head, ethrpc.Behind(head, b.MinBlock, b.MaxAge, b.Time())
}
