package monitor

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/monitor/judge"
)

// This file reads the blocks that the monitor missed. That work runs after the heads have been checked and any pause has
// been sent. It makes a fixed number of requests in each step, and keeps its progress in the Bookmark.
const (
	replayBlocks = 2 // blocks in one step whose backing is compared with their parent's
	// replayAttempts is how many steps in a row must fail to read an old state before it is assumed to be pruned.
	replayAttempts = 3
)

// BlockRange is the blocks From to To, inclusive.
type BlockRange struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// BlockRanges are ranges that remain to be read, oldest first. They are read from the newest block downward.
// No method changes its receiver, so copies of a Bookmark may share them.
type BlockRanges []BlockRange

func (r BlockRanges) with(from, to uint64) BlockRanges {
	older := r.below(from)
	if last := len(older) - 1; last >= 0 && older[last].To+1 == from {
		older, from = older[:last], older[last].From
	}
	return append(older, BlockRange{from, to})
}

// below returns the part that is older than a block.
func (r BlockRanges) below(number uint64) (older BlockRanges) {
	for _, blocks := range r {
		if blocks.From < number {
			older = append(older, BlockRange{blocks.From, min(blocks.To, number-1)})
		}
	}
	return older
}

func (r BlockRanges) newest() BlockRange { return r[len(r)-1] }

// replacing returns the ranges with left in place of given. It keeps the newer blocks that have been added since r was given.
func (r BlockRanges) replacing(given, left BlockRanges) BlockRanges {
	if len(given) == 0 {
		return r
	}
	for _, blocks := range r {
		if top := given.newest().To; blocks.To > top {
			left = left.with(max(blocks.From, top+1), blocks.To)
		}
	}
	return left
}

// replayBacking compares the Escrow's surplus in each missed block with that in its parent, back to the last cure or to
// oldest. This finds a loss that a larger gift in the same period hides from the current state.
func (f *follower) replayBacking(ctx context.Context, oldest time.Time) (result judge.Result) {
	b := &f.bookmark
	if len(b.Unreplayed) == 0 {
		return result
	}
	blocks := b.Unreplayed.newest()
	count := 1 + int(min(replayBlocks, blocks.To-blocks.From+1))
	states, err := f.asking(false).statesUpTo(ctx, blocks.To, count)
	// One answer to each request is enough to show that nothing changed.
	if slices.ContainsFunc(states, func(s judge.State) bool { return s.Surplus().Cmp(states[0].Surplus()) != 0 }) {
		states, err = f.statesUpTo(ctx, blocks.To, count)
	}
	for i := 1; i < len(states); i++ {
		after, before := states[i-1], states[i]
		if after.Cures < f.state.Cures || after.Block.Time.Before(oldest) || before.Waiting {
			b.Unreplayed = nil
			return result
		}
		b.Unreplayed, f.replayFailures = b.Unreplayed.below(after.Block.Number), 0
		if finding, found := judge.BaselineAt(before).Check(f.side, after); found {
			result.Findings = append(result.Findings, finding)
		}
	}
	// The token's logs cover the blocks whose state is pruned. Only a few are given up at a time, twice as many after each
	// failure, since the node may just have had a bad moment.
	if err != nil && len(b.Unreplayed) > 0 {
		if _, err := f.asking(false).statesUpTo(ctx, f.head.Number, 1); err != nil {
			f.replayFailures = 0 // A node that serves no state has not shown that it lacks the old one.
		} else if f.replayFailures++; f.replayFailures >= replayAttempts {
			next := b.Unreplayed.newest().To + 1
			b.Unreplayed = b.Unreplayed.below(next - min(next, 1<<min(f.replayFailures-replayAttempts, 32)))
		}
	}
	return result
}
