package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
)

const (
	maxMatchBlocks = 64 // in one query for repayments
	// usualFillBlocks is how far back a fill is looked for before the state is asked, which a node soon prunes.
	usualFillBlocks = 4_096
)

// matchState is what matching repayments with their fills has revealed about the node's limits.
type matchState struct {
	blocks  uint64 // in the next query
	retries backoff
}

// noteUnmatched records the new blocks of Brindle that can have repaid a filler, and those that a reorg may have replaced.
func (f *follower) noteUnmatched(extends bool) {
	if f.Fills == (common.Address{}) {
		return
	}
	b := &f.bookmark
	if !extends {
		b.Listed = min(b.Listed, f.finalHeight())
	}
	var delivered uint64
	for _, cursor := range f.state.Cursors {
		delivered = max(delivered, cursor.Block)
	}
	// A range that ends at the last delivery joins the next one, so a backlog stays one range.
	if from := max(b.Listed, f.DeployedAt) + 1; delivered >= from {
		b.Unmatched, b.Listed = b.Unmatched.with(from, delivered), delivered
	}
	b.Unmatched = b.Unmatched.below(f.head.Number + 1)
}

func (m *Monitor) matchErrand(w *watcher, oldest, now time.Time) errand {
	given := w.bookmark.Unmatched
	if len(given) == 0 || w.match.retries.waits(now) {
		return nil
	}
	f := w.snapshot()
	return func(ctx context.Context) func(time.Time) {
		result, err := f.matchRepayments(ctx, oldest)
		return func(now time.Time) {
			if w.match = f.match; f.branch == w.branch {
				w.bookmark.Unmatched = w.bookmark.Unmatched.replacing(given, f.bookmark.Unmatched)
			}
			_ = w.match.retries.note(now, err) // The backoff keeps the error.
			m.record(w, result, now)
		}
	}
}

// matchRepayments checks the newest blocks that have not been, back to the last cure or to oldest.
func (f *follower) matchRepayments(ctx context.Context, oldest time.Time) (result judge.Result, _ error) {
	b := &f.bookmark
	blocks, size := b.Unmatched.newest(), max(f.match.blocks, 1)
	top, err := f.asking(false).block(ctx, blocks.To)
	if err != nil {
		return result, err
	}
	if blocks.To <= f.state.CuredAt || top.Time.Before(oldest) {
		b.Unmatched = nil
		return result, nil
	}
	from := max(blocks.From, f.state.CuredAt+1, blocks.To+1-min(size, blocks.To))
	repayments, err := f.repaymentsIn(ctx, from, blocks.To)
	if err == nil {
		result, err = f.judgeRepayments(ctx, repayments, top)
	}
	switch {
	case err == nil:
		f.match.blocks = min(2*size, maxMatchBlocks)
	case from < blocks.To:
		f.match.blocks = (blocks.To + 1 - from) / 2
		return result, nil
	case f.match.retries.delay < maxRetryDelay:
		return result, fmt.Errorf("check the repayments of fillers in block %d: %w", from, err)
	default: // One block must not hold up the older ones.
		result.Suspicions = []judge.Finding{{Summary: fmt.Sprintf("The repayments of fillers in block %d could not be checked: %v.", from, err)}}
	}
	b.Unmatched = b.Unmatched.below(from)
	return result, nil
}

// repaymentsIn reads whole deliveries only if some blocks have a repayment.
func (f *follower) repaymentsIn(ctx context.Context, from, to uint64) (repayments []bridge.Repayment, _ error) {
	query := ethereum.FilterQuery{Addresses: f.Ends(), Topics: [][]common.Hash{{bridge.RepaidTopic}}}
	logs, err := logsIn(ctx, f.once, query, from, to)
	if err != nil || len(logs) == 0 {
		return nil, err
	}
	query.Topics[0] = slices.Concat(bridge.DeliveryTopics, bridge.TableTopics)
	if logs, err = logsIn(ctx, f.RPC, query, from, to); err != nil {
		return nil, err
	}
	events, err := f.Decode(logs)
	for _, event := range events {
		if delivery, is := event.Value.(bridge.Delivery); is {
			repayments = append(repayments, delivery.Repayments()...)
		}
	}
	return repayments, err
}

// judgeRepayments looks for each repayment's fill. top is a block from before they were read, and is not older than any.
func (f *follower) judgeRepayments(ctx context.Context, open []bridge.Repayment, top judge.Block) (result judge.Result, err error) {
	isProved := false
	for _, since := range []uint64{max(f.DeployedAt, top.Number-min(top.Number, usualFillBlocks)), f.DeployedAt} {
		if open, err = f.asking(false).Unfilled(ctx, open, since); err != nil || len(open) == 0 {
			return result, err
		}
		if isProved, err = f.provesUnfilled(ctx, open[0]); err != nil || isProved {
			break
		}
	}
	if err != nil {
		return result, err
	}
	block, err := f.block(ctx, open[0].Block)
	if err != nil {
		return result, err
	}
	// SECURITY: a repayment on one branch has no fill on another.
	if stands, err := f.isCanonical(ctx, top.Number, top.Hash); err != nil || !stands {
		return result, fmt.Errorf("the %s node does not confirm block %d, which it may have replaced", f.side, top.Number)
	}
	finding := f.state.Finding(f.side, judge.Unfilled, fmt.Sprintf("In block %d, %s, and the Minter logged no such fill.", block.Number, open[0]))
	if finding.Block, finding.Lane, finding.Tx = block, open[0].Lane, open[0].Tx; isProved {
		return judge.Result{Findings: []judge.Finding{finding}}, nil
	}
	return judge.Result{Suspicions: []judge.Finding{finding}}, nil
}

// provesUnfilled looks for a state that lacks the fill, and after which none was logged.
// SECURITY: anyone can fill a lot long before its deposit, and a node may have dropped such old logs. So logs alone pause nothing.
func (f *follower) provesUnfilled(ctx context.Context, repayment bridge.Repayment) (bool, error) {
	for back := uint64(1); back <= repayment.Block-f.DeployedAt; back *= 2 {
		before, err := f.block(ctx, repayment.Block-back)
		if err != nil {
			return false, err
		}
		fill, err := f.FillOf(ctx, before.Hash, repayment.Lot)
		if err != nil {
			break // That state is pruned.
		}
		if !repayment.IsCoveredBy(fill.Filler, fill.Unpaid) {
			unfilled, err := f.Unfilled(ctx, []bridge.Repayment{repayment}, before.Number+1)
			return len(unfilled) > 0, err
		}
	}
	return false, nil
}
