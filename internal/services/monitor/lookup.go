package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// A failed query waits before it is retried, because it can take seconds to fail.
const (
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 16 * time.Second
)

const (
	// statesPerStep is how many missing blocks of a lane's search one step reads into the tally cache.
	statesPerStep = ethrpc.MaxParallel
	// patience is how many steps may look for a final entry in the logs before old states are searched as well.
	patience = 3
	// claimBlocks is how many blocks up to a cursor's last move are searched for the deliveries that made a claim.
	claimBlocks = 8
	// keptRuns is as many as the verifier has pending claims.
	keptRuns = 512
)

// backoff spaces out the attempts at something that keeps failing.
type backoff struct {
	err     error
	delay   time.Duration
	retryAt time.Time
}

// try calls attempt. If the last attempt failed too recently, it returns that error again instead.
func (b *backoff) try(now time.Time, attempt func() error) error {
	if b.waits(now) {
		return b.err
	}
	return b.note(now, attempt())
}

func (b *backoff) waits(now time.Time) bool { return b.err != nil && now.Before(b.retryAt) }

// note takes the outcome of an attempt, and returns it.
func (b *backoff) note(now time.Time, err error) error {
	if err == nil || errors.Is(err, bridge.ErrSearching) {
		*b = backoff{}
		return err
	}
	b.err, b.delay = err, min(max(2*b.delay, firstRetryDelay), maxRetryDelay)
	b.retryAt = now.Add(b.delay)
	return err
}

// outboxLookup implements judge.EntryLookup from what has been read of an outbox, and notes the entries that it lacks. Its
// errands then read some of those, so a step costs the same however many claims are pending.
type outboxLookup struct {
	source   *follower
	settings LedgerConfig
	lanes    [protocol.Lanes]laneLookup
}

// laneLookup has two ways to an entry, and each works where the other fails. Logs need no old state. States need no log,
// but show only where each block ended.
type laneLookup struct {
	reader      bridge.CheckedReader
	runs        []bridge.Run // the last that were found
	logs, state inquiry
	misses      int // calls of the reader since it last found something
}

// inquiry lists the entries that the verifier's last run asked for. A failure concerns only the oldest of them.
type inquiry struct {
	wanted []uint64
	tried  uint64
	backoff
}

// ask notes an entry, and returns the reason why there is no answer.
func (q *inquiry) ask(number uint64) error {
	q.wanted = append(q.wanted, number)
	if number == q.tried && q.err != nil {
		return q.err
	}
	return judge.ErrStillSearching
}

// errand returns the errand that reads the wanted entries, which it passes in ascending order. keep takes the outcome of a read.
func (q *inquiry) errand(now time.Time, read func(ctx context.Context, wanted []uint64) error, keep func(error)) errand {
	wanted := slices.Compact(slices.Sorted(slices.Values(q.wanted)))
	if wanted[0] != q.tried {
		q.tried, q.backoff = wanted[0], backoff{}
	}
	if q.waits(now) {
		return nil
	}
	return func(ctx context.Context) func(time.Time) {
		err := read(ctx, wanted)
		return func(time.Time) { keep(q.note(now, err)) }
	}
}

func newOutboxLookup(source *follower, settings LedgerConfig) outboxLookup {
	l := outboxLookup{source: source, settings: settings}
	for lane := range l.lanes {
		l.lanes[lane].reader = source.CheckedOutboxLane(lane)
	}
	return l
}

func (l *outboxLookup) outbox() judge.Source {
	source := *l.source.outbox
	if source.Tagged {
		source.MinFinality, source.TagGrace = l.settings.MinFinalityTime.Duration, l.settings.MaxHeadAge.Duration
	}
	return source
}

// begin prepares for a run of the verifier.
func (l *outboxLookup) begin() {
	for i := range l.lanes {
		lane := &l.lanes[i]
		lane.logs.wanted, lane.state.wanted = nil, nil
	}
}

// isSearching reports whether the verifier waits for a query of logs that has not failed.
func (l *outboxLookup) isSearching() bool {
	return slices.ContainsFunc(l.lanes[:], func(lane laneLookup) bool { return len(lane.logs.wanted) > 0 && lane.logs.err == nil })
}

// forget drops the logs that a reorg may have orphaned.
func (l *outboxLookup) forget() {
	for lane := range l.lanes {
		l.lanes[lane].runs = nil
	}
}

// Locate implements judge.EntryLookup.
func (l *outboxLookup) Locate(lane int, number uint64) (judge.Location, error) {
	cache, isFinal := l.source.cache, number <= l.source.outbox.Final[lane].Count
	i, exact := cache.holding(lane, number)
	location := judge.Location{Around: []judge.Tally{cache[i].outbox[lane]}}
	switch {
	case !exact && isFinal && l.lanes[lane].misses < patience:
		return location, judge.ErrStillSearching
	case !isFinal && l.source.outbox.Tagged:
		// The node may have no state near the entry. But an entry that was final is on every branch, so its block is no
		// older than the last block that is known to lack it.
		if !exact {
			i--
		}
		if i >= 0 {
			location.EarliestFinal = blockOf(cache[i].Header).Time.Add(l.settings.MinFinalityTime.Duration)
		}
	case !exact:
		return location, l.lanes[lane].state.ask(number)
	case !isFinal:
		location.EarliestFinal = l.settings.timing(l.source, l.source.status.Depth()).EarliestFinal(lane, blockOf(cache[i].Header))
	}
	return location, nil
}

// Hash implements judge.EntryLookup.
func (l *outboxLookup) Hash(lane int, number uint64) (common.Hash, error) {
	if tip := l.source.cache.tip(lane, number); tip.Count == number {
		return tip.Hash, nil
	}
	for _, run := range l.lanes[lane].runs {
		if run.Has(number) {
			return run.At(number).Hash, nil
		}
	}
	return common.Hash{}, l.lanes[lane].logs.ask(number)
}

// logsErrand reads the logs that the verifier's last run asked for. Like the next two, it costs at most three round trips.
// SECURITY: what was read before a reorg is dropped, because the entries of another branch would look like a conflict.
func (w *watcher) logsErrand(lane int, now time.Time) errand {
	l, state := &w.lookup, &w.lookup.lanes[lane]
	if len(state.logs.wanted) == 0 {
		return nil
	}
	source, reader := l.source.snapshot(), state.reader
	var runs []bridge.Run
	return state.logs.errand(now, func(ctx context.Context, wanted []uint64) (err error) {
		runs, err = source.findQueued(ctx, reader, lane, wanted)
		return err
	}, func(err error) {
		w.stale = true
		if state.misses++; err != nil || source.branch != l.source.branch {
			return
		}
		// Under a tag, claims stay pending for as long as this node's tag is late, and each needs its run at every step.
		if source.outbox.Tagged {
			runs = append(runs, state.runs[:min(len(state.runs), keptRuns)]...)
		}
		state.runs, state.misses = runs, 0
	})
}

func (w *watcher) statesErrand(lane int, now time.Time) errand {
	l, state := &w.lookup, &w.lookup.lanes[lane]
	if len(state.state.wanted) == 0 {
		return nil
	}
	source := l.source.snapshot()
	var samples []sample
	return state.state.errand(now, func(ctx context.Context, wanted []uint64) (err error) {
		samples, err = source.readStates(ctx, lane, wanted[0])
		return err
	}, func(error) {
		if w.stale = true; source.branch == l.source.branch {
			l.source.cache.add(samples...)
		}
	})
}

func (w *watcher) splitErrand(lane int, _ time.Time) errand {
	source := *w.lookup.source.outbox
	straddling := w.verifier.Straddling(lane, source)
	if straddling == nil {
		return nil
	}
	inbox, claim := w.snapshot(), *straddling
	return func(ctx context.Context) func(time.Time) {
		prefix := inbox.prefixOf(ctx, &claim, source.Final[lane].Count)
		return func(time.Time) {
			if prefix != nil {
				w.stale = true
				w.verifier.Add(prefix)
			}
		}
	}
}

// readStates reads the blocks before the oldest that is known to hold an entry.
func (f *follower) readStates(ctx context.Context, lane int, number uint64) ([]sample, error) {
	cache, oldest := f.cache, f.DeployedAt
	i, _ := cache.holding(lane, number)
	if i > 0 {
		oldest = cache[i-1].Number
	}
	if cache[i].Number <= oldest || (i == 0 && len(cache) == cachedBlocks) {
		return nil, fmt.Errorf("entry %d of lane %d is older than %s block %d, where the search ends", number, lane, f.side, cache[i].Number)
	}
	return f.ancestors(ctx, cache[i].Header, min(cache[i].Number-oldest, statesPerStep))
}

// findQueued returns the runs that hold the first of some entries, and perhaps more of them.
// SECURITY: one altered log would look like a forgery, so each is checked against the next or against the state.
func (f *follower) findQueued(ctx context.Context, reader bridge.CheckedReader, lane int, numbers []uint64) ([]bridge.Run, error) {
	tip := f.cache.tip(lane, numbers[0])
	reached, _ := slices.BinarySearch(numbers, tip.Count+1)
	runs, err := reader.Find(ctx, tip, numbers[:max(reached, 1)]...)
	// SECURITY: logs are requested by block number, and the entries of another branch would look like a conflict. So a
	// log counts only if its block is a known ancestor of the head, or is final.
	for _, run := range runs {
		// The tip is the end of a block, so nothing confirms what a log claims beyond it.
		if run.End.Count > tip.Count {
			return nil, fmt.Errorf("%w: the %s node's log of block %d has too many entries", bridge.ErrBadLogs, f.side, run.Block)
		}
		block, known := f.cache.at(run.Block)
		if (known && block.Hash != run.BlockHash) || (!known && run.Block > f.finalBlock(lane)) {
			return nil, fmt.Errorf("the %s node's logs of block %d are not those of its head's branch", f.side, run.Block)
		}
	}
	return runs, err
}

// uncuredFrom returns the first block whose deliveries may have come after the last cure. A repair can renumber those of its own.
func (f *follower) uncuredFrom() uint64 { return max(f.state.CuredAt, f.state.RepairedAt+1) }

// deliveriesOf reads some chunks of the deliveries that led to a claim. Those before the last cure do not count.
func (f *follower) deliveriesOf(ctx context.Context, claim *judge.Claim, first, last uint64) ([]bridge.Consumption, error) {
	from := max(claim.MovedAt+1-min(claimBlocks, claim.MovedAt), f.uncuredFrom())
	if from > claim.MovedAt {
		return nil, nil
	}
	return f.deliveries(ctx, claim.Lane, first, last, from, claim.MovedAt)
}

// prefixOf returns the part of a claim that ends at an entry, or nil if the logs do not show it.
// SECURITY: this only makes a conviction sooner. The whole claim stays pending, so a thief gains nothing if it fails.
func (f *follower) prefixOf(ctx context.Context, claim *judge.Claim, number uint64) *judge.Claim {
	consumed, _ := f.deliveriesOf(ctx, claim, protocol.ChunkOf(number), protocol.ChunkOf(number))
	i := slices.IndexFunc(consumed, func(c bridge.Consumption) bool { return c.Has(number) })
	if i < 0 {
		return nil
	}
	runs, err := f.Resolve(ctx, consumed[i])
	if err != nil {
		return nil
	}
	run := runs[0]
	return &judge.Claim{Lane: claim.Lane, End: run.At(number).Position, From: claim.From, MovedAt: run.Block, Block: claim.Block, Cures: claim.Cures, Tx: run.Tx}
}
