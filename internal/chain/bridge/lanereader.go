package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	// ErrSearching means that a LaneReader has made progress but has no answer yet, so the call should be repeated.
	ErrSearching = errors.New("still searching the ledger for the entry")
	// ErrBadLogs means that the node's logs lack an entry that its contract has counted, or contradict the contract.
	// A reorg during the call, or a node behind a load balancer that lags, can cause that for a moment.
	ErrBadLogs = errors.New("the node's logs do not agree with the contract")
)

const (
	// MaxPageChunks is the most chunks in one log query. Their 4,096 logs take about 5 MB at worst.
	MaxPageChunks = 16
	maxRange      = 2_000 // blocks in one query, which most providers allow
	// minRange is where ranges start. A node without a log index decodes every busy block in a range, so a range is
	// widened only when it has proved too narrow.
	minRange = 32
	// maxWindows is the most ranges that one call reads in each direction, in parallel.
	maxWindows   = 16
	maxLocations = 64
	// relaxAfter is how many queries must succeed in a row before a limit that the node imposed is tried again.
	relaxAfter = 4
)

// LaneReader reads one lane of an outbox or an inbox by entry number. A call costs one round trip (two if the node
// refuses it) and a bounded reply, whatever the blocks hold. Delivered payouts and fast deposits take one more, for their tables.
// It is not safe for concurrent use.
//
// Every query names the chunks that it wants, so the only difficulty is to name the right blocks. The reader remembers
// the blocks of entries that it has seen, and reads forward from the nearest. Without one nearby, it searches backward
// from the nearest later entry, following each log's pointer over the blocks in which the lane was idle. A search
// therefore takes a round trip for every 32,000 busy blocks since the entry, and does not depend on the bridge's age.
//
// The results are the node's word. They can come from a branch that is being replaced, so check them against a hash
// that is known: the contract's, or a quorum's.
type LaneReader struct {
	contract Bridge
	lane     int
	events   []common.Hash
	since    uint64 // the first block that can hold an entry

	known  []location // newest last. They are hints, since a reorg can move an entry.
	search search
	tables tables // those of the last call
	// forward is the length of the next forward range. chunks and blocks are the limits that the node accepts.
	forward, chunks, blocks uint64
	successes               int
}

// location says that an entry is in a block.
type location struct{ number, block uint64 }

// search is what the calls so far have shown about an entry that they did not find: it is in the blocks from to to.
type search struct {
	number, from, to uint64
	rounds           int
	isRetry          bool
}

// OutboxLane returns a reader of the entries that were queued in a lane.
func (b Bridge) OutboxLane(lane int) *LaneReader {
	return b.newLaneReader(lane, QueueTopics, 0)
}

// InboxLane returns a reader of the entries that were delivered in a lane since a block, with their results.
// A repair can make an inbox consume a number again, so no repair may lie between that block and the tip.
func (b Bridge) InboxLane(lane int, since uint64) *LaneReader {
	return b.newLaneReader(lane, DeliveryTopics, since)
}

func (b Bridge) newLaneReader(lane int, events []common.Hash, since uint64) *LaneReader {
	return &LaneReader{
		contract: b, lane: lane, events: events, since: max(since, b.DeployedAt, 1),
		forward: minRange, chunks: MaxPageChunks, blocks: maxRange,
	}
}

// Forget drops what the reader knows of where entries are. Calling it after a reorg only saves a round trip.
func (r *LaneReader) Forget() { r.known, r.search = nil, search{} }

// Learn tells the reader of a run that was found elsewhere, which shortens the search for entries near it.
// It ignores a blank run.
func (r *LaneReader) Learn(run Run) {
	if run.End.Count > 0 {
		r.learn(run)
	}
}

// Read returns consecutive runs, from the one that holds entry after+1 toward entry through. It returns at least that
// first run, and often stops early. tip is the lane as the contract reports it at some block, and must reach through.
// The first and last runs can hold entries outside the range, and even beyond the tip.
func (r *LaneReader) Read(ctx context.Context, tip Tally, after, through uint64) ([]Run, error) {
	through = min(through, (protocol.ChunkOf(after+1)+r.chunks)*protocol.ChunkSize)
	var chunks []uint64
	for chunk := protocol.ChunkOf(after + 1); after < through && chunk <= protocol.ChunkOf(through); chunk++ {
		chunks = append(chunks, chunk)
	}
	runs, err := r.fetch(ctx, tip, after+1, through, chunks)
	if err != nil {
		return nil, err
	}
	wanted := []int{0}
	for n := 1; n < len(runs) && runs[n].First() <= through && runs[n].Before.Count == runs[n-1].End.Count; n++ {
		wanted = append(wanted, n)
	}
	return r.accept(ctx, tip, runs, wanted)
}

// Find returns the run that holds each of some entries, whose numbers must ascend from 1 or more to at most the tip's.
// It returns at least the first, and often stops early. It reads only those entries' chunks.
func (r *LaneReader) Find(ctx context.Context, tip Tally, numbers ...uint64) ([]Run, error) {
	numbers = numbers[:min(uint64(len(numbers)), r.chunks)]
	chunks := make([]uint64, len(numbers))
	for i, number := range numbers {
		chunks[i] = protocol.ChunkOf(number)
	}
	runs, err := r.fetch(ctx, tip, numbers[0], numbers[len(numbers)-1], slices.Compact(chunks))
	if err != nil {
		return nil, err
	}
	var wanted []int
	for _, number := range numbers {
		i := slices.IndexFunc(runs, func(run Run) bool { return run.Has(number) })
		if i < 0 {
			break
		}
		wanted = append(wanted, i)
	}
	return r.accept(ctx, tip, runs, wanted)
}

// Await repeats a LaneReader's call until it has an answer. It is for commands: a service repeats the call in its
// next step instead, so that the step stays short.
func Await[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		if result, err := call(); !errors.Is(err, ErrSearching) || ctx.Err() != nil {
			return result, err
		}
	}
}

// accept returns the runs of a reply at some indexes, or as many as one round of queries can resolve.
func (r *LaneReader) accept(ctx context.Context, tip Tally, reply []Run, wanted []int) ([]Run, error) {
	runs := make([]Run, len(wanted))
	for n, i := range wanted {
		runs[n] = reply[i]
	}
	r.learn(runs[0]) // The search is not repeated if the node refuses the tables.
	runs, err := r.resolve(ctx, runs)
	if err != nil {
		return nil, err
	}
	// SECURITY: this is what catches a node that leaves out, repeats or alters a log.
	for n := range runs {
		run, next := &runs[n], wanted[n]+1
		hasNext := next < len(reply) && reply[next].Before.Count == run.End.Count
		if hasNext && reply[next].Before.Position != run.End {
			return nil, r.contradicted(reply[next].First())
		}
		if run.Has(tip.Count) && run.End != tip.Position && run.At(tip.Count).Position != tip.Position {
			return nil, r.contradicted(tip.Count)
		}
		run.Checked = hasNext || run.Has(tip.Count)
	}
	r.learn(runs[len(runs)-1])
	return runs, nil
}

func (r *LaneReader) contradicted(number uint64) error {
	r.Forget()
	return fmt.Errorf("%w, at entry %d of lane %d", ErrBadLogs, number, r.lane)
}

// window is one log query.
type window struct {
	from, to uint64
	chunks   []uint64
}

// fetch makes one round of queries, and returns the runs of the chunks from the one that holds entry first on.
func (r *LaneReader) fetch(ctx context.Context, tip Tally, first, last uint64, chunks []uint64) ([]Run, error) {
	if first == 0 || first > last || last > tip.Count {
		return nil, fmt.Errorf("lane %d has %d entries, so entries %d to %d cannot be read", r.lane, tip.Count, first, last)
	}
	below, above := r.around(tip, first)
	s := search{number: first, from: below.block, to: above.block}
	if r.search.number == first {
		s = search{first, max(s.from, r.search.from), min(s.to, r.search.to), r.search.rounds, r.search.isRetry}
	}
	if s.from > s.to {
		return nil, r.giveUp(s)
	}

	var windows []window
	var ahead window // It takes several queries if the node serves few blocks at a time.
	if reach := min(r.forward, maxWindows*r.blocks); first-below.number <= above.number-first || s.to-s.from < reach {
		_, end := r.around(tip, last)
		ahead = window{s.from, min(max(end.block, s.to), s.from+reach-1), chunks}
		for ; s.from <= ahead.to && len(windows) < maxWindows; s.from = windows[len(windows)-1].to + 1 {
			windows = append(windows, window{s.from, min(s.from+r.blocks-1, ahead.to), chunks})
		}
	}
	readsForward := len(windows) > 0
	// Reading forward cannot skip idle blocks, so it is not relied on twice, nor when the later entry is near.
	if !readsForward || s.rounds > 0 || protocol.ChunkOf(above.number) <= protocol.ChunkOf(last) {
		wanted := chunks
		// The later entry's chunk only shortens the search, so it is left out for a node that takes no more than one.
		if r.chunks > 1 && !slices.Contains(chunks, protocol.ChunkOf(above.number)) {
			wanted = []uint64{chunks[0], protocol.ChunkOf(above.number)}
		}
		growth := min(s.rounds, 2)
		for range min(1<<(2*growth), maxWindows) {
			if s.from > s.to {
				break
			}
			length := min(minRange<<(3*growth), r.blocks, s.to-s.from+1)
			windows = append(windows, window{s.to + 1 - length, s.to, wanted})
			s.to -= length
		}
	}

	runs, err := r.query(ctx, windows)
	if err != nil {
		return nil, err
	}
	found := slices.IndexFunc(runs, func(run Run) bool { return run.Has(first) })
	if readsForward {
		r.adjustForward(ahead, runs, last)
	}
	if found >= 0 {
		r.search = search{}
		return runs[found:], nil
	}
	// The earliest later run points back to the lane's previous change, which can be far before the blocks searched.
	if i := slices.IndexFunc(runs, func(run Run) bool { return run.First() > first }); i >= 0 {
		r.learn(runs[i])
	}
	s.rounds++
	if r.search = s; s.from > s.to {
		return nil, r.giveUp(s)
	}
	return nil, ErrSearching
}

// giveUp ends a search that has run out of blocks. The hints may have been wrong, so it starts again without them once.
func (r *LaneReader) giveUp(s search) error {
	err := r.contradicted(s.number)
	if s.isRetry {
		return err
	}
	r.search = search{number: s.number, to: math.MaxUint64, isRetry: true}
	return ErrSearching
}

// around returns the nearest known entries at or before, and at or after, the one with that number.
func (r *LaneReader) around(tip Tally, number uint64) (below, above location) {
	below, above = location{0, r.since}, location{tip.Count, tip.Block}
	for _, known := range append(slices.Clip(r.known), above) {
		if known.block > tip.Block || known.block < r.since || known.number > tip.Count {
			continue
		}
		if known.number <= number && known.number >= below.number {
			below = known
		}
		if known.number >= number && known.number < above.number {
			above = known
		}
	}
	return below, above
}

// Hint is Learn for one entry.
func (r *LaneReader) Hint(number, block uint64) {
	r.known = append(slices.DeleteFunc(r.known, func(known location) bool { return known.number == number }), location{number, block})
	r.known = r.known[max(0, len(r.known)-maxLocations):]
}

func (r *LaneReader) learn(run Run) {
	r.Hint(run.Before.Count, run.Before.Block)
	r.Hint(run.First(), run.Block)
	r.Hint(run.End.Count, run.Block)
}

// adjustForward makes the next forward range about twice as long as the blocks that held this page.
func (r *LaneReader) adjustForward(read window, runs []Run, last uint64) {
	if i := slices.IndexFunc(runs, func(run Run) bool { return run.Has(last) && run.Block <= read.to }); i >= 0 {
		r.forward = min(max(2*(runs[i].Block-read.from+1), minRange), maxRange)
	} else {
		r.forward = min(4*r.forward, maxRange)
	}
}

// query returns the runs of all the windows, in the order of their numbers.
func (r *LaneReader) query(ctx context.Context, windows []window) ([]Run, error) {
	pages, err := ethrpc.Each(ctx, r.contract.RPC, len(windows), func(ctx context.Context, i int) ([]Run, error) {
		return r.read(ctx, windows[i])
	})
	if errors.Is(err, ErrBadLogs) {
		return nil, err
	}
	if err != nil {
		return nil, r.shrink(ctx, windows, err)
	}
	if r.successes++; r.successes >= relaxAfter {
		r.chunks, r.blocks = min(2*r.chunks, MaxPageChunks), min(2*r.blocks, maxRange)
	}
	runs := slices.Concat(pages...)
	slices.SortStableFunc(runs, func(a, b Run) int { return cmp.Compare(a.First(), b.First()) })
	return runs, nil
}

func (r *LaneReader) read(ctx context.Context, w window) (runs []Run, err error) {
	query := r.contract.ChunkFilter(r.events, r.lane, w.chunks...)
	query.FromBlock, query.ToBlock = new(big.Int).SetUint64(w.from), new(big.Int).SetUint64(w.to)
	logs, err := r.contract.RPC.Logs(ctx, query)
	if err != nil {
		return nil, err
	}
	if runs, err = r.contract.ParseRuns(logs); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadLogs, err)
	}
	for _, run := range runs {
		if run.Lane != r.lane || run.Block < w.from || run.Block > w.to || (run.Notes != nil) != (r.events[0] == QueuedTopic) {
			return nil, fmt.Errorf("%w: it sent a log that was not asked for", ErrBadLogs)
		}
	}
	return runs, nil
}

// shrink halves the next queries, if the node works and so must have objected to these. Providers word their limits
// in too many ways for the text of the error to tell.
func (r *LaneReader) shrink(ctx context.Context, windows []window, cause error) error {
	var blocks uint64
	for _, w := range windows {
		blocks = max(blocks, w.to-w.from+1)
	}
	cause = fmt.Errorf("read the logs of lane %d from block %d: %w", r.lane, windows[0].from, cause)
	if r.blocks == 1 && r.chunks == 1 {
		return cause
	}
	if _, err := r.contract.RPC.HeaderByNumber(ctx, windows[0].to); err != nil {
		return cause
	}
	r.blocks, r.chunks, r.successes = max(min(r.blocks, max(blocks, minRange))/2, 1), max(r.chunks/2, 1), 0
	return fmt.Errorf("%w: %w", ErrSearching, cause)
}
