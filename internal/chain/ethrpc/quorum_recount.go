package ethrpc

import (
	"context"
	"slices"
	"sync"
	"time"
)

// count runs a question's poll. Sound nodes differ for a moment in every reorg. So while the poll waits for a node that may be
// dead, those that have replied are asked again, and once most agree, their new replies are the result. For At, see poll.run.
//
// SECURITY: only a majority ends the poll, so a liar cannot cut off a slow node.
func (asked question[T]) count(ctx context.Context, q *Quorum, p poll[T]) (_ []reply[T], areFresh bool) {
	if q.pinned != nil || q.isBestEffort || len(q.dialled) == 0 {
		return p.run(ctx, q), false
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	began, wait, agreed, isRecounting := time.Now(), p.wait, make(chan []reply[T], 1), false
	p.wait = func(replies []reply[T]) time.Duration {
		limit := wait(replies)
		if limit <= 0 || isRecounting {
			return limit
		}
		heard := those(replies, func(err error) bool { return isVote(err) || asked.isLacked(err) })
		if isRecounting = q.isMost(len(heard)) && len(those(heard, isVote)) > 0; isRecounting {
			go func() {
				if fresh := asked.recount(ctx, q, heard, askEvery+time.Since(began)); fresh != nil {
					agreed <- fresh
					end()
				}
			}()
		}
		return limit
	}
	replies := p.run(ctx, q)
	select {
	case fresh := <-agreed:
		return fresh, true
	default:
		return replies, false
	}
}

// recount asks the nodes of some replies again, ever more rarely, until most answer alike or lack the block. It returns nil if ctx ends first.
func (asked question[T]) recount(ctx context.Context, q *Quorum, replies []reply[T], delay time.Duration) []reply[T] {
	for fresh := slices.Clone(replies); pause(ctx, delay); delay *= 2 {
		var requests sync.WaitGroup
		for i, old := range replies {
			requests.Go(func() { fresh[i].answer, fresh[i].err = asked.ask(ctx, q.seats[old.member]) })
		}
		requests.Wait()
		if q.isMost(len(commonest(fresh, ballotOf(asked.key)))) || q.isMost(len(those(fresh, asked.isLacked))) {
			return fresh
		}
	}
	return nil
}

// isLacked is lacks, but not for a node that is only busy or failing.
func (asked question[T]) isLacked(err error) bool { return asked.lacks(err) && !IsTransient(err) }
