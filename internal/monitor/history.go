package monitor

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/monitor/judge"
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
	return append(slices.Clip(r.below(from)), BlockRange{from, to})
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

// replayState is what reading old blocks has revealed about the node's limits.
type replayState struct {
	failures int    // steps in a row that could not read an old state
	blocks   uint64 // in the next query for the vault's outflows
	retries  backoff
}

// replayBacking compares the vault's slack in each missed block with the slack in its parent, back to the last resume or to
// oldest. This finds a loss that a larger donation in the same period hides from the current state.
func (f *follower) replayBacking(ctx context.Context, now, oldest time.Time) (result judge.Result, err error) {
	b := &f.bookmark
	if len(b.Unreplayed) == 0 {
		return result, nil
	}
	blocks := b.Unreplayed.newest()
	count := int(min(replayBlocks, blocks.To-blocks.From+1))
	states, err := ethrpc.Each(ctx, f.RPC, count+1, func(ctx context.Context, i int) (judge.State, error) { return f.stateAt(ctx, blocks.To-uint64(i)) })
	// The states are newest first, and the older ones may have been pruned.
	for i := 0; i < count && states[i].Reserve != nil && states[i+1].Reserve != nil; i++ {
		after, before := states[i], states[i+1]
		if after.Block.Number <= b.Resume.Number || after.Block.Time.Before(oldest) || before.Waiting {
			b.Unreplayed = nil
			return result, nil
		}
		b.Unreplayed, f.replay.failures = b.Unreplayed.below(after.Block.Number), 0
		if finding, found := new(judge.NewBaseline(f.side, before)).Check(f.side, after); found && before.HasSlack() {
			result.Findings = append(result.Findings, finding)
		}
	}
	if err == nil {
		return result, nil
	}
	if f.replay.failures++; f.replay.failures < replayAttempts {
		return result, nil
	}
	return result, f.replay.retries.try(now, func() (err error) {
		result.Suspicions, err = f.replayOutflows(ctx, oldest)
		return err
	})
}
