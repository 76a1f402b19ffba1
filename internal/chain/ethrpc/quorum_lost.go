package ethrpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// run is gather, but ends once most nodes have had the block of At and lost it. No reply that is still owed could
// change that, so a node that hangs is not waited for. One that is only slow is, for as long as most nodes may hold the block.
func (p poll[T]) run(ctx context.Context, q *Quorum) []reply[T] {
	if q.pinned == nil || q.isBestEffort || len(q.dialled) == 0 {
		return p.gather(ctx, q)
	}
	block, _ := q.Head(ctx) // That of At needs no request.
	ctx, end := context.WithCancel(ctx)
	defer end()
	wait, watch := p.wait, sync.OnceFunc(func() { q.watchPinned(ctx, block, end) })
	p.wait = func(replies []reply[T]) time.Duration {
		if slices.ContainsFunc(replies, func(got reply[T]) bool { return isMoved(got.err) && q.seats[got.member].hasReached(block) }) {
			watch()
		}
		return wait(replies)
	}
	return p.gather(ctx, q)
}

func (s *seat) hasReached(block Header) bool {
	return s.height.Load() >= block.Number || s.heads.Contains(block.Hash)
}

// watchPinned keeps asking the nodes that have reached the block of At whether they hold it, and calls lost once most do not.
func (q *Quorum) watchPinned(ctx context.Context, block Header, lost func()) {
	var losses atomic.Int32
	for _, node := range q.seats {
		if !node.hasReached(block) {
			continue
		}
		go func() {
			for delay := askEvery; pause(ctx, delay); delay += askEvery {
				if isMoved(holds(ctx, node, block)) {
					if q.isMost(int(losses.Add(1))) {
						lost()
					}
					return
				}
			}
		}()
	}
}
