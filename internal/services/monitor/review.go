package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

const (
	// reviewBatch is how many deliveries of a lane one step reviews, so that catching up never holds back the heads for long.
	reviewBatch = 4
	// reviewPage is the most chunks, and the most blocks, in one query for deliveries.
	reviewPage = bridge.MaxPageChunks
	// orderBlocks is how many blocks after an early delivery are searched for an entry that shows when it was made.
	orderBlocks = 1_000
	// orderTime is how much of the source is searched for the delivery of such an entry. Deposits become final, and are minted, that often.
	orderTime = 12 * time.Second
	// leadBlocks is how many blocks before an early mint are searched for one that allowed it. The default ledgers need 35.
	leadBlocks = 40
	// reviewRetryLimit is how long the review retries something unreadable before it skips it. The time is summed over a
	// whole pass, because hundreds of deliveries can depend on one unreadable block.
	reviewRetryLimit = 5 * time.Minute
	// orderRetryLimit is how much of that time goes to logs that could turn a suspicion into proof.
	orderRetryLimit = time.Minute
)

var errUnordered = errors.New("read the logs that show when a delivery was made")

// ReviewPass is a review of the deliveries from the block Top back to Bookmark.Reviewed. Top is zero between passes.
type ReviewPass struct {
	Top uint64 `json:"top"`
	// Next is each lane's cursor before the deliveries that have been reviewed.
	Next [protocol.Lanes]Pointer `json:"next"`
}

// Pointer is a cursor's count, and the block that moved it there.
type Pointer struct {
	Count uint64 `json:"count"`
	Block uint64 `json:"block"`
}

// review checks an inbox's final deliveries for having come too early. A forgery stays in the cursor's hash for good, but a
// true entry that was delivered early leaves no trace in the state. So only the review can find one that happened while the
// monitor was down. It goes backward, because each cursor and each log names the block of the delivery before it.
type review struct {
	inbox, source *follower
	lookback      time.Duration

	sourceSettings LedgerConfig
	maxBackdating  time.Duration // of the inbox's ledger

	lanes     [protocol.Lanes]laneReview
	startedAt time.Time // when the present pass began, or zero
	seen      sightings
	undated   bool // some of them have yet to be stamped
}

type laneReview struct {
	// twice is set while deliveries look early. Most are on time, and one answer to each request is enough to say so.
	twice bool

	reader bridge.CheckedReader // of the source
	queue  []*judge.Claim       // the last entry that each block of a page consumed, oldest first. Their hashes may be blank.
	before Pointer              // the cursor before that page
	halved int                  // how often the node's refusals have halved the page

	retries  backoff
	stuckFor time.Duration // the sum of the waits in this pass
}

// dropReaders forgets the readers of the source, which have copies of its addresses.
func (r *review) dropReaders() {
	for lane := range r.lanes {
		r.lanes[lane].reader = bridge.CheckedReader{}
	}
}

// floor is the oldest block that the pass has to review. A cure answers everything before it.
func (r *review) floor() uint64 {
	return max(r.inbox.bookmark.Reviewed+1, r.inbox.uncuredFrom())
}

// step reviews a few deliveries of every lane.
func (r *review) step(ctx context.Context, now time.Time) (result judge.Result, err error) {
	pass, final := &r.inbox.bookmark.Review, r.inbox.final
	if pass.Top == 0 {
		if final.Number <= r.inbox.bookmark.Reviewed {
			return result, nil
		}
		pass.Top = final.Number
		for lane, cursor := range final.cursors {
			pass.Next[lane] = Pointer{cursor.Count, cursor.Block}
			r.lanes[lane] = laneReview{twice: r.lanes[lane].twice, reader: r.lanes[lane].reader, halved: max(r.lanes[lane].halved-1, 0)}
		}
	}
	if r.startedAt = cmp.Or(r.startedAt, now); pass.Top > final.Number {
		return result, nil // The node has gone back to before the pass began.
	}
	results, err := ethrpc.Each(ctx, r.inbox.RPC, protocol.Lanes, func(ctx context.Context, lane int) (judge.Result, error) {
		return r.stepLane(ctx, lane, now)
	})
	for _, found := range results {
		result.Findings, result.Suspicions = append(result.Findings, found.Findings...), append(result.Suspicions, found.Suspicions...)
	}
	if !slices.ContainsFunc(pass.Next[:], func(next Pointer) bool { return next.Block >= r.floor() }) {
		r.inbox.bookmark.Reviewed, *pass, r.startedAt = pass.Top, ReviewPass{}, time.Time{}
	}
	return result, err
}

// stepLane skips what stays unreadable, so that it cannot hide other deliveries. The cursor's hash still covers the skipped
// deliveries' contents, so only their timing goes unchecked.
func (r *review) stepLane(ctx context.Context, lane int, now time.Time) (result judge.Result, err error) {
	state, next := &r.lanes[lane], &r.inbox.bookmark.Review.Next[lane]
	if next.Block < r.floor() {
		return result, nil
	}
	err = state.retries.try(now, func() (err error) {
		state.stuckFor += state.retries.delay
		if len(state.queue) == 0 {
			if err := r.readPage(ctx, lane, *next); err != nil {
				if !errors.Is(err, bridge.ErrSearching) && state.stuckFor >= reviewRetryLimit {
					*next = Pointer{}
				}
				return err
			}
		}
		result, err = r.judgeBatch(ctx, lane, now)
		if err != nil && !errors.Is(err, bridge.ErrSearching) && state.stuckFor >= reviewRetryLimit {
			state.queue = state.queue[1:]
		}
		if len(state.queue) == 0 {
			*next = state.before
		}
		return err
	})
	if errors.Is(err, bridge.ErrSearching) {
		return result, nil
	}
	return result, err
}

// readPage queues the deliveries that led to a cursor, as far back as one query reaches.
func (r *review) readPage(ctx context.Context, lane int, cursor Pointer) error {
	state := &r.lanes[lane]
	size, last := uint64(reviewPage>>state.halved), protocol.ChunkOf(cursor.Count)
	runs, err := r.inbox.deliveries(ctx, lane, last-min(last, size-1), last, max(r.floor(), cursor.Block-min(cursor.Block, size-1)), cursor.Block)
	if err != nil && size > 1 {
		state.halved++
		return bridge.ErrSearching
	} else if err != nil {
		return err
	}
	for _, run := range slices.Backward(runs) {
		if run.End.Count != cursor.Count {
			continue // It is either beyond the cursor, or before a missing log, which the next page then fails to find.
		}
		if len(state.queue) == 0 || state.queue[0].MovedAt != run.Block {
			state.queue = slices.Insert(state.queue, 0, &judge.Claim{
				Lane: lane, End: run.End, MovedAt: run.Block, Block: judge.Block{Number: run.Block, Hash: run.BlockHash}, Tx: run.Tx,
			})
		}
		cursor = Pointer{run.Before.Count, run.Before.Block}
	}
	if state.before = cursor; len(state.queue) == 0 {
		return fmt.Errorf("the %s node has no log of the delivery of entry %d of lane %d, which its state includes", r.inbox.side, cursor.Count, lane)
	}
	return nil
}

// judgeBatch judges the first deliveries in a lane's queue, and removes them.
func (r *review) judgeBatch(ctx context.Context, lane int, now time.Time) (result judge.Result, err error) {
	state := &r.lanes[lane]
	state.queue = slices.DeleteFunc(state.queue, func(c *judge.Claim) bool { return c.MovedAt < r.floor() })
	var numbers []uint64
	batch := reviewBatch
	if state.twice {
		batch /= 2
	}
	for _, claim := range state.queue[:min(batch, len(state.queue))] {
		// Otherwise either the source's node is behind, or the verifier will report this delivery.
		if claim.End.Count <= r.source.outbox.Final[lane].Count {
			numbers = append(numbers, claim.End.Count)
		}
	}
	blocks, err := r.queuedAt(ctx, lane, numbers)
	if err != nil {
		return result, err
	}
	unordered := make([]error, len(blocks))
	verdicts, err := ethrpc.Each(ctx, r.inbox.RPC, len(blocks), func(ctx context.Context, i int) (judge.Result, error) {
		verdict, err := r.judge(ctx, state.queue[i], blocks[i], state.twice)
		if errors.Is(err, errUnordered) {
			unordered[i], err = err, nil
		}
		return verdict, err
	})
	if err != nil {
		return result, err
	}
	looksEarly := slices.ContainsFunc(verdicts, func(v judge.Result) bool { return len(v.Findings)+len(v.Suspicions) > 0 })
	if looksEarly != state.twice {
		state.twice, state.reader = looksEarly, bridge.CheckedReader{}
		if looksEarly {
			return result, bridge.ErrSearching
		}
	}
	for i, verdict := range verdicts {
		if r.inbox.bookmark.Reviewed == 0 && state.queue[i].Block.Time.Before(now.Add(-r.lookback)) {
			state.before = Pointer{}
			continue
		}
		result.Findings, result.Suspicions = append(result.Findings, verdict.Findings...), append(result.Suspicions, verdict.Suspicions...)
	}
	if err := cmp.Or(unordered...); err != nil && state.stuckFor < orderRetryLimit {
		return result, err
	}
	state.queue = state.queue[len(verdicts):]
	return result, nil
}

// queuedAt returns the source's block that holds each of some entries. It may stop before the last.
func (r *review) queuedAt(ctx context.Context, lane int, numbers []uint64) (blocks []uint64, err error) {
	for _, number := range numbers {
		i, exact := r.source.cache.holding(lane, number)
		if tally := r.source.cache[i].outbox[lane]; exact || tally.Count == number {
			blocks = append(blocks, tally.Block)
		} else {
			break
		}
	}
	if len(blocks) > 0 || len(numbers) == 0 {
		return blocks, nil
	}
	state := &r.lanes[lane]
	state.reader = cmp.Or(state.reader, r.source.asking(state.twice).CheckedOutboxLane(lane))
	runs, err := r.source.findQueued(ctx, state.reader, lane, numbers)
	for _, run := range runs {
		blocks = append(blocks, run.Block)
	}
	return blocks, err
}

// judge reports a delivery that looks early. Two normal events make an honest delivery look early: a reorg of the source
// to a shorter branch, and a catch-up of the inbox's ledger, whose blocks then carry old timestamps. With errUnordered,
// the result is a suspicion that another attempt may prove.
func (r *review) judge(ctx context.Context, claim *judge.Claim, queuedAt uint64, twice bool) (result judge.Result, err error) {
	rule := r.source.status.Depth()
	timing := r.sourceSettings.timing(r.source, rule)
	// SECURITY: a reorg can move a transaction into an earlier block, so its own block's timestamp may be too early. The
	// block that made it final cannot have been built before it was sent.
	var own, finalizing, notFinalAt judge.Block
	err = r.inbox.RPC.Parallel(ctx,
		r.inbox.dating(&own, claim.MovedAt, twice),
		r.inbox.dating(&finalizing, r.inbox.status.Depth().FinalAt(protocol.Lanes-1, claim.MovedAt), twice),
		r.source.dating(&notFinalAt, rule.FinalAt(claim.Lane, queuedAt)-1, twice))
	if err != nil {
		return result, err
	}
	claim.Block.Time, claim.MadeBy, claim.Cures = own.Time, finalizing.Time, r.inbox.state.Cures
	// SECURITY: the verifier cannot judge a delivery's timing if the source's node shows no block between it and its finality.
	seen := r.seen[laneCursor{claim.Lane, claim.End.Count, claim.Cures}]
	witnessed := !seen.onTime && !seen.by.IsZero() && notFinalAt.Time.After(seen.by.Add(timing.Skew))
	if witnessed {
		claim.MadeBy = seen.by
	}
	if !claim.Predates(notFinalAt.Time, timing.Skew) {
		// A burn waits for less time than a release takes to become final, so MadeBy is too late to show any early
		// release. The delivery's own block does show it, though a reorg may have moved an honest one there.
		if claim.MadeBy = cmp.Or(seen.about, own.Time); !seen.onTime && claim.Predates(notFinalAt.Time, timing.Skew) {
			result.Suspicions = append(result.Suspicions, claim.Premature(r.inbox.side, notFinalAt))
		}
		return result, nil
	}
	var queued judge.Block
	if err := r.source.dating(&queued, queuedAt, twice)(ctx); err != nil {
		return result, err
	}
	finding, allowance := claim.Premature(r.inbox.side, notFinalAt), timing.Skew+r.maxBackdating
	if witnessed {
		allowance = timing.Skew
	}
	// SECURITY: the state holds only the last change of confirmations. An entry from before it may have needed fewer still.
	provable := queuedAt > rule.ChangedAt
	earliest := timing.EarliestFinal(claim.Lane, queued)
	proven := (witnessed || r.maxBackdating > 0) && claim.Predates(notFinalAt.Time, allowance) && claim.Predates(earliest, allowance)
	if provable && !proven && twice {
		finalBy := min(notFinalAt.Time.Unix(), earliest.Unix())
		if proven, err = r.predatesSigning(ctx, claim, uint64(finalBy)); err != nil {
			return result, err
		}
	}
	if provable && !proven && twice && queuedAt <= notFinalAt.Number {
		proven, err = r.precedes(ctx, claim, queued)
	}
	if provable && proven {
		result.Findings = append(result.Findings, finding)
	} else {
		result.Suspicions = append(result.Suspicions, finding)
	}
	return result, err
}

// predatesSigning reports whether no block before a mint allowed an honest signer to sign at an Ashgrove block with that timestamp.
// It compares timestamps of the ledgers alone, so it holds whatever the clocks said, and however far a block was backdated.
func (r *review) predatesSigning(ctx context.Context, claim *judge.Claim, timestamp uint64) (bool, error) {
	rule := r.inbox.status.Depth()
	// SECURITY: the rule must have applied on either side of the last change of confirmations, which is all that the state holds.
	mayIdle := !r.inbox.MakesEmptyBlocks && min(rule.Current[protocol.Lanes-1], rule.Previous[protocol.Lanes-1]) == 1
	if r.inbox.side != protocol.Brindle || claim.MovedAt <= rule.ChangedAt || mayIdle || !protocol.LeadApplies(r.inbox.End, rule, claim.MovedAt) {
		return false, nil
	}
	own := uint64(claim.Block.Time.Unix())
	if rule.SignableUntil(own, protocol.MaxPace) < timestamp {
		return true, nil
	} else if own+protocol.MaxLead >= timestamp {
		return false, nil
	}
	times, err := ethrpc.Each(ctx, r.inbox.RPC, int(min(leadBlocks, claim.MovedAt)), func(ctx context.Context, i int) (uint64, error) {
		var block judge.Block
		err := r.inbox.dating(&block, claim.MovedAt-1-uint64(i), true)(ctx)
		return uint64(block.Time.Unix()), err
	})
	for i := 0; err == nil && i+1 < len(times) && rule.SignableUntil(times[i], times[i]-times[i+1]) < timestamp; i++ {
		if rule.SignableUntil(times[i], protocol.MaxPace) < timestamp {
			return true, nil
		}
	}
	return false, err
}

// precedes reports whether a delivery is known to have been made before a final block of the source, without any clock. It was if
// that block had consumed an entry which the inbox's ledger had queued no earlier than the delivery. A log that is missing proves nothing.
func (r *review) precedes(ctx context.Context, claim *judge.Claim, block judge.Block) (bool, error) {
	query := ethereum.FilterQuery{Addresses: r.source.Ends(), Topics: [][]common.Hash{{bridge.DeliveredTopic}}}
	blocks := uint64(max(orderTime/max(r.sourceSettings.MinBlockTime.Duration, time.Second), 1))
	logs, err := logsInTime(ctx, r.source.RPC, query, block.Number+1-min(blocks, block.Number), block.Number)
	if err != nil {
		return false, fmt.Errorf("%w: %w", errUnordered, err)
	}
	var newest [protocol.Lanes]bridge.Consumption
	for i := range logs {
		if consumed, err := r.source.ParseConsumption(&logs[i]); err == nil && (consumed.Block < block.Number || consumed.BlockHash == block.Hash) {
			newest[consumed.Lane] = consumed
		}
	}
	found, err := ethrpc.Each(ctx, r.inbox.RPC, protocol.Lanes, func(ctx context.Context, lane int) (bool, error) {
		if newest[lane].End.Count == 0 {
			return false, nil
		}
		runs, err := r.source.Resolve(ctx, newest[lane])
		if err != nil {
			return false, err
		}
		end := runs[0].End
		query := r.inbox.ChunkFilter([]common.Hash{bridge.QueuedTopic}, lane, protocol.ChunkOf(end.Count))
		logs, err := logsInTime(ctx, r.inbox.RPC, query, claim.MovedAt, min(claim.MovedAt+orderBlocks, r.inbox.head.Number))
		return slices.ContainsFunc(logs, func(log types.Log) bool {
			run, err := r.inbox.ParseQueued(&log)
			return err == nil && run.Block >= claim.MovedAt && run.Lane == lane && run.Has(end.Count) && run.At(end.Count).Hash == end.Hash
		}), err
	})
	if isFound := slices.Contains(found, true); isFound || err == nil {
		return isFound, nil
	}
	return false, fmt.Errorf("%w: %w", errUnordered, err)
}

// dating returns a task that reads a block's header, unless the cache has it.
func (f *follower) dating(block *judge.Block, height uint64, twice bool) ethrpc.Task {
	return func(ctx context.Context) (err error) {
		if cached, found := f.cache.at(height); found {
			*block = blockOf(cached.Header)
			return nil
		}
		*block, err = f.asking(twice).block(ctx, height)
		return err
	}
}
