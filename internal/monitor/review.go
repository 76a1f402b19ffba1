package monitor

import (
	"context"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/monitor/judge"
)

// reviewBatch is how many deliveries one step reviews, so that catching up never holds back the heads for long.
const reviewBatch = 8

// review goes through one inbox's final deliveries in order, and asks of each whether it came too early.
// A forgery stays in the cursor's hash for good, but a true entry that was delivered early leaves no trace in the
// state. So this is what catches one that the monitor was not there to see.
type review struct {
	inbox, source *end
	finder        finder
	skew          time.Duration
	lookback      time.Duration

	queue []*judge.Claim
	next  uint64 // the first block not yet queued
}

func (r *review) step(ctx context.Context, now time.Time) (findings []judge.Finding, err error) {
	if err := r.fill(ctx, now); err != nil {
		return nil, err
	}
	for range min(reviewBatch, len(r.queue)) {
		claim := r.queue[0]
		if claim.End.Count > r.source.outbox.Final[claim.Lane].Count {
			break // Either the source's node is behind, or this is for the inquiry to condemn.
		}
		if claim.MadeBy.IsZero() {
			if err := r.date(ctx, claim); err != nil {
				return findings, err
			}
		}
		notFinalAt, err := r.lastBlockBeforeFinal(ctx, claim)
		if err != nil {
			return findings, err
		}
		if claim.TooEarly(notFinalAt, r.skew) {
			findings = append(findings, claim.Premature(r.inbox.side, notFinalAt))
		}
		r.queue = r.queue[1:]
	}
	r.inbox.bookmark.Reviewed = r.next
	if len(r.queue) > 0 {
		r.inbox.bookmark.Reviewed = r.queue[0].Block.Number
	}
	return findings, nil
}

// fill queues the next page of deliveries, once the last is done.
func (r *review) fill(ctx context.Context, now time.Time) (err error) {
	bookmark := &r.inbox.bookmark
	if r.next = max(r.next, bookmark.Reviewed); r.next == 0 {
		start, err := r.inbox.lastBlockBy(ctx, now.Add(-r.lookback), r.inbox.finalHeight())
		if err != nil {
			return err
		}
		r.next = start + 1
	}
	r.next = max(r.next, bookmark.Resume.Number)
	for len(r.queue) > 0 && r.queue[0].Block.Number < bookmark.Resume.Number {
		r.queue = r.queue[1:]
	}
	if len(r.queue) > 0 {
		return nil
	}
	for page, err := range chain.Pages(ctx, r.inbox.Ledger, r.inbox.filter(deliveredTopic), r.next, r.inbox.finalHeight()) {
		if err == nil {
			r.queue, err = claimsOf(page.Logs)
		}
		if err != nil {
			return err
		}
		if r.next = page.To + 1; len(r.queue) > 0 {
			break
		}
	}
	return nil
}

// date finds a moment by which a delivery had been made. SECURITY: not its own block's, because a reorg can move a
// transaction into an earlier block. The block that made it final cannot have been built before it was sent.
func (r *review) date(ctx context.Context, claim *judge.Claim) error {
	own, err := r.inbox.block(ctx, claim.Block.Number)
	if err != nil {
		return err
	}
	sealing, err := r.inbox.block(ctx, claim.Block.Number+r.inbox.rules.Deepest()-1)
	if err != nil {
		return err
	}
	claim.Block.Time, claim.MadeBy = own.Time, sealing.Time
	return nil
}

// lastBlockBeforeFinal returns the last source block at which the claim's last entry was one confirmation short.
func (r *review) lastBlockBeforeFinal(ctx context.Context, claim *judge.Claim) (judge.Block, error) {
	near := r.source.head.Number
	if len(r.finder.lanes[claim.Lane].entries) == 0 {
		var err error
		if near, err = r.source.lastBlockBy(ctx, claim.Block.Time, near); err != nil {
			return judge.Block{}, err
		}
	}
	queued, err := r.finder.find(ctx, claim.Lane, claim.End.Count, near)
	if err != nil {
		return judge.Block{}, err
	}
	return r.source.block(ctx, queued.Block+r.source.rules.Depths[claim.Lane]-2)
}
