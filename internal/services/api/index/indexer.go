package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// stateKept is how many blocks back any node can be asked for state.
	stateKept = 64
	// leastUnsettled is the fewest blocks under the head that each get a summary.
	leastUnsettled = 8
	// maxHeaders limits the headers that are requested at once.
	maxHeaders = ethrpc.MaxParallel
	// A span covers at most maxBlocks, and no fewer than minBlocks however many queries have failed, so that one commit holds
	// a whole reorg.
	maxBlocks, minBlocks = 2_000, 8
	// calmPages are read after a refusal before a span grows again.
	calmPages = 16
)

var errReorged = errors.New("the ledger changed while it was being read")

// Indexer copies one ledger's events into the store. It has no goroutine and no clock.
type Indexer struct {
	// CurrentAt is the last time at which the caller knows the index to have been current, if it does. A finality tag that
	// moves without a block is taken to have moved then.
	CurrentAt uint64
	// Now is a time, by the caller's clock, at which it already had the head that it passes to Step.
	Now uint64
	// HoldsBack, if set, is asked about the next block. If it agrees, no blocks are added that deliver entries which the other
	// side's index does not show confirmed.
	HoldsBack func(next ethrpc.Header) bool

	store   *Store
	side    protocol.Side
	nodes   *ethrpc.Quorum
	bridge  bridge.Bridge
	opening bridge.Totals
	// deepest is the most confirmations that a lane needed at the last state that was read.
	deepest uint64
	// blocks and chunks size the log queries. They shrink when a query fails, because providers' limits are not published.
	blocks, chunks uint64
	// width is the most blocks in one query of a span of up to minBlocks, for a provider that refuses even those.
	width uint64
	// calm is how many more pages keep blocks and width, so that a provider's limit does not refuse every other page.
	calm int
	// staged is the span whose logs are being collected in the store, if any. It is read from the store on the first step.
	staged                *span
	started, hasCommitted bool
	// forked is set when the ledger's next block did not follow the tip.
	forked bool
	// recheck is set when logs did not add up. The error may be in blocks indexed earlier, so the next step verifies those.
	recheck bool
	// disputed is the state whose fees the logs did not lead to, if that is why.
	disputed *State
}

// NewIndexer returns an indexer that continues from what the store has.
func NewIndexer(store *Store, deployment protocol.Deployment, side protocol.Side, nodes *ethrpc.Quorum) *Indexer {
	opening := bridge.OpeningTotals(deployment, side)
	opening.Owed = owedBias
	return &Indexer{
		store: store, side: side, nodes: nodes, bridge: bridge.Bridge{RPC: nodes, End: deployment.End(side)},
		opening: opening, blocks: maxBlocks, chunks: maxChunks, width: minBlocks,
	}
}

// span is a run of blocks that will be committed together. It is saved as JSON while its logs are staged.
type span struct {
	Base     common.Hash // of the block that it follows, or zero
	From, To uint64
	// Headers has the last block, and every block if the span is staged or near the head.
	Headers map[uint64]ethrpc.Header
	// State is that of the last block, unless the node had pruned it.
	State *reading
	// Unread has the feeds that may have more logs in these blocks.
	Unread []feed
}

// Step reads one page of logs, and reports whether there is more to do. The page usually holds whole blocks, which Step
// commits. A block that is too large for a page is staged in the store, out of readers' sight, until its last page has been read.
// At the head, a step takes one round trip however many blocks are new.
//
// A head that is one of the indexed blocks comes from a lagging node, and is ignored. Any other is followed even if it is lower
// than the tip, so the caller must pass such a head only if it is current. After a reorg, one commit both removes the old
// blocks and adds the new ones, so a transfer that merely moved never appears to be missing.
func (ix *Indexer) Step(ctx context.Context, head ethrpc.Header) (more bool, err error) {
	history := ix.store.History(ix.side)
	tip := history.Tip()
	if head.Number < ix.bridge.DeployedAt || head.Number > maxBlock || lags(history, head) {
		return false, nil
	}
	if tip != nil && head.Hash == tip.Hash {
		return false, ix.followTag(ctx, history)
	}
	if err := ix.start(ctx, head); err != nil {
		return false, err
	}
	if ix.staged != nil && head.Number+stateKept < ix.staged.To {
		ix.staged = nil
	}
	s, blocks, width, forked := ix.staged, ix.blocks, ix.width, ix.forked
	var logs []types.Log
	if s == nil {
		s, logs, err = ix.readFirstPage(ctx, history, head)
	} else {
		s, logs, err = ix.readNextPage(ctx, *s, head)
	}
	var waits bool
	if err == nil && ix.staged == nil && s.State != nil && ix.HoldsBack != nil && ix.HoldsBack(s.Headers[s.From]) {
		waits, err = ix.store.wouldHold(ctx, ix.side, s.State.Totals)
	}
	switch {
	case err != nil:
	case waits:
		// The first block may fit by itself, and the other side may be waiting for it. A reorg is still not split.
		if first := s.Headers[max(s.From, tip.Number)]; first.Hash != (common.Hash{}) && first.Number < s.To {
			return ix.Step(ctx, first)
		}
		return false, nil
	case len(s.Unread) > 0:
		if err = ix.store.write(ctx, func(t *session) error { return t.stage(ix.side, s, logs, ix.staged == nil) }); err == nil {
			ix.staged = s
		} else {
			err = errors.Join(err, ix.store.recover(ctx))
		}
	default:
		err = ix.commit(ctx, history, s, logs)
	}

	ix.recheck = errors.Is(err, ErrBadLogs) || (ix.recheck && err != nil)
	if errors.Is(err, ErrBadLogs) || errors.Is(err, errReorged) || errors.Is(err, errMoved) {
		ix.staged = nil
	}
	if err == nil {
		ix.forked, ix.disputed = false, nil
		return ix.staged != nil || s.To < head.Number, nil
	}
	if ix.blocks < blocks || ix.width < width || (ix.forked && !forked) { // The next step will ask differently, so it need not wait.
		return true, nil
	}
	return false, err
}

// lags reports whether a head may be an ancestor of the tip. One that has no summary to compare with is given the benefit of
// the doubt, unless it is further back than a current node can be.
func lags(history History, head ethrpc.Header) bool {
	tip := history.Tip()
	if tip == nil || head.Number >= tip.Number {
		return false
	}
	if summary := history.At(head.Number); summary != nil {
		return summary.Hash == head.Hash
	}
	return head.Number+stateKept > tip.Number
}

// followTag updates the tip when a finality tag moves without a new block, as it does on an idle rollup. It changes only
// the history in memory, since the next step after a restart does it again.
func (ix *Indexer) followTag(ctx context.Context, history History) error {
	tip := *history.Tip()
	if tip.State == nil || tip.State.TagLag == 0 {
		return nil
	}
	rule, err := ix.finality(ctx, tip.State.Status, tip.Number, tip.Hash)
	if err != nil || rule.TagLag >= tip.State.TagLag {
		return err
	}
	tip.tagStops = append(slices.Clip(tip.tagStops), tagStop{tip.Number - tip.State.TagLag, ix.CurrentAt})
	tip.State = new(*tip.State)
	tip.State.TagLag = rule.TagLag
	ix.store.committing.Lock()
	defer ix.store.committing.Unlock()
	if ix.store.History(ix.side).Tip() == history.Tip() {
		ix.store.histories[ix.side].Store(new(append(slices.Clone(history[:len(history)-1]), &tip)))
	}
	return nil
}

func (ix *Indexer) start(ctx context.Context, head ethrpc.Header) (err error) {
	if ix.started {
		return nil
	}
	if _, err = ix.readState(ctx, head.Number, head.Hash); err == nil { // It sets deepest.
		ix.staged, err = ix.store.stagedSpan(ctx, ix.side)
	}
	ix.started = err == nil
	return err
}

// findBase returns the newest indexed block that is still canonical, or nil if the whole side must be read again.
// Unless there is a sign of a reorg it assumes the tip, which the next block's header will confirm.
func (ix *Indexer) findBase(ctx context.Context, history History, head ethrpc.Header) (*Summary, error) {
	if tip := history.Tip(); tip == nil || (!ix.recheck && (tip.Hash == head.Parent || (!ix.forked && tip.Number+1 < head.Number))) {
		return tip, nil
	}
	headers := map[uint64]ethrpc.Header{head.Number: head}
	for i, summary := range slices.Backward(history) {
		if summary.Number > head.Number {
			continue
		}
		if _, known := headers[summary.Number]; !known {
			var numbers []uint64
			for _, older := range history[max(0, i+1-min(2*(len(history)-i)+2, maxHeaders)) : i+1] {
				numbers = append(numbers, older.Number)
			}
			if err := ix.readHeaders(ctx, headers, numbers); err != nil {
				return nil, err
			}
		}
		if headers[summary.Number].Hash != summary.Hash {
			continue
		}
		if !ix.recheck {
			return summary, nil
		}
		if summary.State != nil && ix.stands(ctx, summary) {
			return summary, nil
		}
	}
	return nil, nil
}

// stands reports whether the node still shows the state with which a block was indexed. If it has pruned that, the check that
// the block passed then stands, unless the block's fees may be the ones in dispute.
func (ix *Indexer) stands(ctx context.Context, summary *Summary) bool {
	state, err := ix.readState(ctx, summary.Number, summary.Hash)
	if err != nil {
		return ix.disputed == nil || ix.disputed.chargesAs(summary.State)
	}
	return state.Totals == summary.Totals && state.chargesAs(summary.State)
}

// readHeaders adds the headers of the given blocks to those already known, in one round trip.
func (ix *Indexer) readHeaders(ctx context.Context, known map[uint64]ethrpc.Header, numbers []uint64) error {
	numbers = slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool { return known[number].Hash != common.Hash{} })
	headers, err := ethrpc.Each(ctx, ix.bridge.RPC, len(numbers), func(ctx context.Context, i int) (ethrpc.Header, error) {
		header, err := ix.bridge.RPC.HeaderByNumber(ctx, numbers[i])
		if err == nil && header.Number != numbers[i] {
			err = errReorged
		}
		return header, err
	})
	if err != nil {
		return err
	}
	for _, header := range headers {
		known[header.Number] = header
	}
	return nil
}

// readFirstPage chooses the next span and reads a page of it.
func (ix *Indexer) readFirstPage(ctx context.Context, history History, head ethrpc.Header) (*span, []types.Log, error) {
	base, err := ix.findBase(ctx, history, head)
	if err != nil {
		return nil, nil, err
	}
	s, totals := &span{Base: base.hash(), From: ix.bridge.DeployedAt, Headers: map[uint64]ethrpc.Header{head.Number: head}}, ix.opening
	if base != nil {
		s.From, totals = base.Number+1, base.Totals
	}
	// The span must reach least, so that a reorg of ordinary depth is never split across commits.
	least, unsettled := s.From, max(ix.deepest, leastUnsettled)
	if tip := history.Tip(); tip != nil && tip.Number > s.From && tip.Number-s.From < unsettled {
		least = tip.Number
	}
	numbers := []uint64{s.From}
	if least == s.From && s.From+2*unsettled < head.Number {
		s.To = min(head.Number-unsettled, s.From+ix.blocks-1)
		if s.From+stateKept+unsettled < head.Number { // The oldest state that nodes keep shows whether a cap explains a wait.
			s.To = min(s.To, head.Number-stateKept)
		}
	} else {
		for s.To = s.From; s.To < head.Number && uint64(len(numbers)) < ix.blocks && (len(numbers) < maxHeaders || s.To < least); s.To++ {
			numbers = append(numbers, s.To+1)
		}
	}

	var page page
	query := s.blocks()
	tasks := []ethrpc.Task{
		func(ctx context.Context) error { return ix.readHeaders(ctx, s.Headers, numbers) },
		func(ctx context.Context) (err error) {
			page, err = ix.readPage(ctx, query, s.From, head, feedsAfter(totals), true)
			return err
		},
	}
	if s.To == head.Number {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			s.State, err = ix.readState(ctx, head.Number, head.Hash)
			return err
		})
	}
	if err := ix.bridge.RPC.Parallel(ctx, tasks...); err != nil {
		return nil, nil, fmt.Errorf("read blocks %d to %d: %w", s.From, s.To, err)
	}
	if base != nil && s.Headers[s.From].Parent != base.Hash {
		ix.forked = true
		return nil, nil, errReorged
	}
	logs, err := ix.cut(ctx, s, page, min(least, s.To), head)
	return s, logs, err
}

// cut ends a span at the last block that its first page has whole, or at least if that is later. It then reads whatever the
// span still lacks, and returns the span's logs.
func (ix *Indexer) cut(ctx context.Context, s *span, page page, least uint64, head ethrpc.Header) ([]types.Log, error) {
	for _, unread := range page.unread {
		s.To = min(s.To, max(unread.since, least+1)-1)
	}
	var numbers []uint64 // Some nodes leave the block's time out of a log.
	for _, log := range page.logs {
		if log.BlockTimestamp == 0 && log.BlockNumber <= s.To && !slices.Contains(numbers, log.BlockNumber) {
			if numbers = append(numbers, log.BlockNumber); len(numbers) == maxHeaders {
				s.To = max(log.BlockNumber, least)
			}
		}
	}
	s.Unread = slices.DeleteFunc(page.unread, func(f feed) bool { return f.since > s.To })
	if err := ix.readHeaders(ctx, s.Headers, append(numbers, s.To)); err != nil {
		return nil, err
	}
	if s.To != head.Number {
		var err error
		if s.State, err = ix.readState(ctx, s.To, s.Headers[s.To].Hash); err != nil && s.To+stateKept > head.Number {
			return nil, err
		}
	}
	for number, header := range s.Headers {
		if parent, known := s.Headers[number-1]; known && header.Parent != parent.Hash {
			return nil, errReorged
		}
	}
	logs := slices.DeleteFunc(page.logs, func(log types.Log) bool { return log.BlockNumber > s.To })
	return logs, s.stamp(logs)
}

// readNextPage continues a staged span, and returns a copy of it that has moved on.
func (ix *Indexer) readNextPage(ctx context.Context, s span, head ethrpc.Header) (*span, []types.Log, error) {
	if head.Number < s.To {
		return nil, nil, fmt.Errorf("the node does not have block %d, which is half read", s.To)
	}
	var page page
	var pageErr error
	now := map[uint64]ethrpc.Header{head.Number: head}
	err := ix.bridge.RPC.Parallel(ctx,
		func(ctx context.Context) error { return ix.readHeaders(ctx, now, []uint64{s.To}) },
		func(ctx context.Context) error {
			if i := slices.IndexFunc(s.Unread, func(f feed) bool { return f.Block != 0 }); i >= 0 {
				page, pageErr = ix.readReceipts(ctx, s.Headers[s.Unread[i].Block].Hash, s.Unread[i])
				page.unread = slices.Concat(s.Unread[:i], page.unread, s.Unread[i+1:])
			} else {
				page, pageErr = ix.readPage(ctx, s.blocks(), s.From, head, s.Unread, false)
			}
			return nil // A reorg may be why it fails, so the header decides.
		})
	if err == nil && now[s.To].Hash != s.Headers[s.To].Hash {
		ix.forked = true
		return nil, nil, errReorged
	}
	if err = errors.Join(err, pageErr); err != nil {
		return nil, nil, fmt.Errorf("read blocks %d to %d: %w", s.From, s.To, err)
	}
	s.Unread = page.unread
	return &s, page.logs, s.stamp(page.logs)
}

// stamp gives each log its block's time, and checks that it is from the span's branch.
func (s *span) stamp(logs []types.Log) error {
	for i := range logs {
		log := &logs[i]
		if log.BlockNumber < s.From || log.BlockNumber > s.To {
			return fmt.Errorf("%w: it sent one of block %d, unasked", ErrBadLogs, log.BlockNumber)
		}
		if header, known := s.Headers[log.BlockNumber]; known {
			if log.BlockHash != header.Hash {
				return errReorged
			}
			log.BlockTimestamp = header.Time
		}
	}
	return nil
}

// commit turns a span's logs into facts, and stores them if they add up to the contract's totals.
func (ix *Indexer) commit(ctx context.Context, history History, s *span, logs []types.Log) error {
	batch, c := Batch{Side: ix.side}, collector{side: ix.side, bridge: ix.bridge, totals: ix.opening}
	if s.Base != (common.Hash{}) {
		if batch.Base = history.At(s.From - 1); batch.Base.hash() != s.Base {
			return errMoved
		}
		c.totals, c.handedOverAt = batch.Base.Totals, batch.Base.HandedOverAt
	}
	for number := s.To; ; number-- {
		header, known := s.Headers[number]
		if known {
			batch.Summaries = append(batch.Summaries, &Summary{Number: number, Hash: header.Hash, Time: header.Time, SeenAt: max(header.Time, ix.Now)})
		}
		if !known || number == s.From {
			break
		}
	}
	if s.State != nil {
		batch.Summaries[0].State = &s.State.State
	}
	slices.Reverse(batch.Summaries)
	c.unfinished = batch.Summaries

	batch.collect = func(t *session) error {
		add := func(logs []types.Log) error {
			facts, err := c.add(logs)
			if err != nil {
				return err
			}
			return t.addFacts(ix.side, facts)
		}
		var err error
		if ix.staged == nil {
			err = add(logs)
		} else if err = t.stage(ix.side, s, logs, false); err == nil {
			err = t.replayStaged(ix.side, add)
		}
		if err != nil {
			return err
		}
		if c.finish(s.To + 1); s.State != nil && !c.addsUpTo(s.State) {
			return fmt.Errorf("%w, at block %d", ErrBadLogs, s.To)
		}
		if s.State != nil {
			if err = t.checkFees(ix.side, batch.Summaries.Tip()); errors.Is(err, ErrBadLogs) {
				ix.disputed = &s.State.State
			}
		}
		return errors.Join(err, t.clearStaged(ix.side))
	}
	if err := ix.store.Commit(ctx, batch); err != nil {
		return fmt.Errorf("store blocks %d to %d: %w", s.From, s.To, err)
	}
	ix.staged, ix.hasCommitted = nil, true
	return nil
}
