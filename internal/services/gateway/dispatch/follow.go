package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// reviewEvery spaces out the visits that may find nothing new, which a pause or a paid debt calls for in every open batch.
	reviewEvery = 100 * time.Millisecond
	// retryAfter is how long a batch is left alone after a visit has failed.
	retryAfter = time.Second
)

// errand is why a batch is visited.
type errand int

const (
	toFindInBlock errand = iota
	toCatchUp
	toReview
	toFollowOnward // These wait for another route's nodes.
	errands
)

// visitors is how many batches of one queue are in memory at once. Each errand has its own, so a slow visit holds up none of another kind.
// A visit takes up to ten round trips in turn, so these must cover 20 visits a second to nodes that are far away.
var visitors = [errands]int{toFindInBlock: 8, toCatchUp: 16, toReview: 8, toFollowOnward: 16}

// follower decides which open batch of one queue to visit next. Between visits it keeps about 600 bytes for a batch, and nothing for a member.
type follower struct {
	*leader
	queue store.Queue

	mu         sync.Mutex
	open       []*followed // roughly oldest first
	visiting   [errands]int
	reviewedAt time.Time
}

// followed is an open batch.
type followed struct {
	number   int64
	unsentAt uint64 // a final block of Brindle from before it was sealed, unless it is inherited
	findings
	isStale       bool // It has changed since its last visit began.
	isVisited     bool
	isJustCarried bool // since its last visit began, which may have read it as uncarried
	visitedAt     time.Time
	failure       error // of its last visit
}

// findings are what a visit leaves behind.
type findings struct {
	watch    *following.Watch // nil once every member has ended, and until an inherited batch is reviewed
	isUnseen bool             // No member has been seen in a block.
	isOnward bool             // A block has an onward member.
	// hasUnwatched means that a member was passed over. Its watch does not show when a retry pays it.
	hasUnwatched bool
	// lacksOrder means that a customer's order in it is in no block. If the batch counts as carried, a reorg has dropped it: isDropped.
	lacksOrder, isDropped bool
	// final has the final blocks with which its stored progress is known to agree.
	final [len(protocol.Sides)]uint64
}

func (f *follower) add(b *followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open = append(f.open, b)
	f.metrics.open.WithLabelValues(f.queue.String()).Set(float64(len(f.open)))
}

// lowerToFollowed lowers some final blocks to those with which all open batches agree.
func (f *follower) lowerToFollowed(final *[len(protocol.Sides)]uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.open {
		for side := range final {
			final[side] = min(final[side], b.final[side])
		}
	}
}

// find returns an open batch, or nil.
func (f *follower) find(number int64) *followed {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.open, func(b *followed) bool { return b.number == number }); i >= 0 {
		return f.open[i]
	}
	return nil
}

// noteCarried has a batch visited again if members have left it, or if it may have an order that nothing carries any longer.
func (f *follower) noteCarried(b *followed, hasLeavers bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b.isStale = b.isStale || hasLeavers || b.lacksOrder
	b.isJustCarried = true
}

// run visits batches until ctx ends.
func (f *follower) run(ctx context.Context) {
	f.blocks.await(ctx, f.queue)
	again := service.NewWake()
	service.Loop(ctx, f.options.Log.With("task", "follow", "queue", f.queue.String()), again, reviewEvery, func(ctx context.Context) (failure error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		var doubtful *followed // that which has waited longest
		now, final, failing := time.Now(), f.blocks.Final(), 0.0
		for _, b := range f.open {
			if b.failure != nil {
				failure, failing = b.failure, failing+1
			}
			switch urgency := f.urgencyOf(b, now); {
			case urgency == following.Moved && b.isUnseen:
				f.begin(ctx, b, toFindInBlock, again)
			case urgency != following.Unchanged && b.isOnward:
				f.begin(ctx, b, toFollowOnward, again)
			case urgency == following.Moved && b.failure == nil: // Batches that keep failing must not crowd out the others.
				f.begin(ctx, b, toCatchUp, again)
			case urgency != following.Unchanged && b.visitedAt.IsZero(): // It is inherited, and its news may be overdue.
				f.begin(ctx, b, toReview, again)
			case urgency != following.Unchanged && (doubtful == nil || b.visitedAt.Before(doubtful.visitedAt)):
				doubtful = b
			case urgency == following.Unchanged && !b.isVisited && !b.isStale && !b.hasUnwatched:
				b.final = final
			}
		}
		if doubtful != nil && now.Sub(f.reviewedAt) >= reviewEvery {
			f.reviewedAt = now
			f.begin(ctx, doubtful, toReview, again)
		}
		f.metrics.failing.WithLabelValues(f.queue.String()).Set(failing)
		return failure
	})
}

func (f *follower) urgencyOf(b *followed, now time.Time) following.Urgency {
	switch {
	case b.isVisited || b.failure != nil && now.Sub(b.visitedAt) < retryAfter:
		return following.Unchanged
	case b.isStale:
		return following.Moved
	case b.watch == nil:
		return following.Doubtful
	}
	return f.blocks.Due(b.watch, now)
}

// begin starts a visit, if its errand has a visitor to spare. The caller holds mu.
func (f *follower) begin(ctx context.Context, b *followed, why errand, again service.Wake) {
	if f.visiting[why] == visitors[why] {
		return
	}
	last := b.watch
	if b.isStale || b.hasUnwatched || why == toReview {
		last = nil
	}
	f.visiting[why]++
	b.isVisited, b.isStale, b.isJustCarried = true, false, false
	f.tasks.Go(func() {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		final := f.blocks.Final()
		found, err := f.visit(step, b.number, b.unsentAt, last)
		if found.isDropped && f.carriers[f.queue] != nil {
			f.carryAgain(ctx, b.number)
		}
		found.final = final
		f.conclude(b, why, found, err)
		again.Poke()
	})
}

func (f *follower) conclude(b *followed, why errand, found findings, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.visiting[why]--
	if b.isVisited, b.visitedAt, b.failure = false, time.Now(), err; err != nil {
		b.isStale = true
		return
	}
	if found.watch == nil {
		f.open = slices.DeleteFunc(f.open, func(other *followed) bool { return other == b })
	}
	b.isStale = b.isStale || b.isJustCarried && found.lacksOrder
	b.findings = found
	f.metrics.open.WithLabelValues(f.queue.String()).Set(float64(len(f.open)))
}
