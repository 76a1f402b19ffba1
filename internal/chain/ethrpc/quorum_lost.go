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

// orUntilJoined has a poll ended once a node that lacked the block of At has it, so that it is asked again, and one that hangs is
// not waited for. That happens once for a question, or a liar could keep cutting off a slow node.
func orUntilJoined[T any](ctx context.Context, q *Quorum, wait func([]reply[T]) time.Duration, once *sync.Once, end func()) func([]reply[T]) time.Duration {
	if q.pinned == nil || q.isBestEffort || len(q.dialled) == 0 {
		return wait
	}
	return func(replies []reply[T]) time.Duration {
		limit, lacking := wait(replies), those(replies, isMoved)
		if limit == longPatience && len(lacking) > 0 && len(those(replies, isVote)) > 0 {
			once.Do(func() {
				go func() {
					for pause(ctx, askEvery) {
						if holds(ctx, q.seats[lacking[0].member], q.pinned.Header) == nil {
							end()
						}
					}
				}()
			})
		}
		return limit
	}
}
