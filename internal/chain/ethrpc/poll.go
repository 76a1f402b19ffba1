package ethrpc

import (
	"context"
	"errors"
	"sync"
	"time"
)

// How long the other nodes may owe a reply, once those that have replied could settle a question without them.
const (
	// untilAllReply is for a question that they cannot settle yet.
	untilAllReply time.Duration = -1
	// briefly is for an answer that the others could improve only a little.
	briefly = 20 * time.Millisecond
	// aMoment is for one that they could overturn, and that the caller can unlearn.
	aMoment = 100 * time.Millisecond
	// patience is for one that it cannot.
	patience     = time.Second
	longPatience = 4 * time.Second
)

type reply[T any] struct {
	member int
	answer T
	err    error
}

// poll is one request to every node at once.
type poll[T any] struct {
	ask func(context.Context, *seat) (T, error)
	// wait says, after each reply, how long the others are still worth. That time runs from when a node fell silent, so one that
	// hangs is waited for once, and not once for each request.
	wait func([]reply[T]) time.Duration
	// isOfHeads means that a node which lags has a say, and that a reply may come from memory and so shows no sign of life.
	isOfHeads bool
	// late, if set, is given each reply of a dialled node that comes after the poll has ended.
	late func(reply[T])
	// isAtHash means that the answer never changes. A node that lags is then asked once it has caught up, and its reply is late.
	isAtHash bool
}

// gather returns the replies in the order of their arrival.
func (p poll[T]) gather(ctx context.Context, q *Quorum) (replies []reply[T]) {
	if len(q.seats) == 1 || q.isSerial {
		for i, node := range q.seats {
			answer, err := p.ask(ctx, node)
			replies = append(replies, reply[T]{i, answer, err})
		}
		return replies
	}
	asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	began, arrived, owing := time.Now(), make(chan reply[T], len(q.seats)), map[int]bool{}
	var requests sync.WaitGroup
	for i, node := range q.seats {
		lacked := node.lacks.Load()
		hasSay := lacked == 0 || p.isOfHeads || q.countsLaggards && node.height.Load()+1 >= lacked
		if owing[i] = true; q.isBestEffort && !hasSay {
			delete(owing, i)
			replies = append(replies, reply[T]{member: i, err: errLags})
			if p.isAtHash && len(q.dialled) > 0 {
				requests.Go(func() {
					if node.reaches(asking, lacked) {
						answer, err := p.ask(asking, node)
						p.late(reply[T]{i, answer, err})
					}
				})
				continue
			}
		}
		isCounted := owing[i]
		node.owesSince.CompareAndSwap(nil, &began)
		requests.Go(func() {
			answer, err := p.ask(asking, node)
			switch wasHeard := asking.Err() == nil && !isTimeout(err) && !errors.Is(err, errSilent); {
			case wasHeard && !p.isOfHeads:
				node.owesSince.Store(nil)
			case wasHeard, time.Since(began) < patience:
				node.owesSince.CompareAndSwap(&began, nil)
			}
			if isCounted {
				arrived <- reply[T]{i, answer, err}
			}
		})
	}
	replies = p.collect(ctx, q, began, replies, arrived, owing)
	if len(q.dialled) == 0 {
		cancel()
		requests.Wait()
		return replies
	}
	// SECURITY: the requests outlast the poll, or a liar could call off a transaction's copies by answering first.
	// A late reply also shows that its node is alive, and keeps its connection open.
	go func() {
		defer cancel()
		defer time.AfterFunc(longPatience, cancel).Stop()
		for range len(owing) {
			if got := <-arrived; p.late != nil {
				p.late(got)
			}
		}
		requests.Wait()
	}()
	return replies
}

// collect adds replies for as long as they are worth waiting for, and removes their nodes from owing.
func (p poll[T]) collect(ctx context.Context, q *Quorum, began time.Time, replies []reply[T], arrived chan reply[T], owing map[int]bool) []reply[T] {
	var overdue <-chan time.Time
	for len(owing) > 0 {
		select {
		case <-overdue:
			return replies
		case <-ctx.Done():
			for i := range owing {
				replies = append(replies, reply[T]{member: i, err: ctx.Err()})
			}
			return replies
		case got := <-arrived:
			delete(owing, got.member)
			replies, overdue = append(replies, got), nil
		}
		limit := p.wait(replies)
		if limit == 0 {
			return replies
		}
		if limit != untilAllReply {
			left := time.Millisecond // for a reply from memory
			for i := range owing {   // What took the others long is slow for all.
				left = max(left, time.Until(q.seats[i].silentSince(began).Add(limit+2*time.Since(began))))
			}
			overdue = time.After(left)
		}
	}
	return replies
}

// reaches waits until the node has named a head of that height, and returns false if ctx ends first.
func (s *seat) reaches(ctx context.Context, height uint64) bool {
	for s.height.Load() < height {
		if !pause(ctx, askEvery) {
			return false
		}
	}
	return true
}

// silentSince returns when a request began, or the earlier time since which the node has long given no reply at all.
func (s *seat) silentSince(began time.Time) time.Time {
	if since := s.owesSince.Load(); since != nil && began.Sub(*since) >= patience {
		return *since
	}
	return began
}
