package reading

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// parallelReads is the most requests that one search has open at once.
	parallelReads = 16
	// A search starts with ranges that nearly every provider allows, and widens them while the node agrees.
	CommonSpan = 2_000
	maxSpan    = 128_000
)

// ErrNoLog means that the nodes do not show a log which the contracts' state proves.
var ErrNoLog = ethrpc.ErrNoLog

// AddressTopic returns an address as an event indexes it.
func AddressTopic(address common.Address) common.Hash { return common.BytesToHash(address[:]) }

// Filter selects some contracts' logs by their topics. A zero topic matches any.
func Filter(contracts []common.Address, topics ...common.Hash) ethereum.FilterQuery {
	query := ethereum.FilterQuery{Addresses: contracts, Topics: make([][]common.Hash, len(topics))}
	for i, topic := range topics {
		if topic != (common.Hash{}) {
			query.Topics[i] = []common.Hash{topic}
		}
	}
	return query
}

// Between limits a query to some blocks.
func Between(query ethereum.FilterQuery, from, to uint64) ethereum.FilterQuery {
	query.FromBlock, query.ToBlock = BigOf(from), BigOf(to)
	return query
}

// rangeReader reads rare events, such as those of one account, in several ranges of blocks at once.
type rangeReader struct {
	node         ethrpc.Client
	query        ethereum.FilterQuery
	span, widest uint64 // the blocks in a range, and the most that the node may accept
	ranges       int    // how many to read together
}

// NewRangeReader returns a reader that starts with ranges which nearly every provider allows.
func NewRangeReader(node ethrpc.Client, query ethereum.FilterQuery) *rangeReader {
	return &rangeReader{node: node, query: query, span: CommonSpan, widest: maxSpan, ranges: 1}
}

// Read makes one round of requests at the end of some blocks. It returns the logs newest first, and the number
// of blocks that it covered.
func (r *rangeReader) Read(ctx context.Context, from, to uint64) (logs []types.Log, blocks uint64, _ error) {
	for {
		blocks = min(to-from+1, uint64(r.ranges)*r.span)
		pages, err := ethrpc.Each(ctx, r.node, int((blocks-1)/r.span+1), func(ctx context.Context, i int) ([]types.Log, error) {
			near, far := uint64(i)*r.span, min(uint64(i+1)*r.span, blocks)-1
			page, err := r.node.Logs(ctx, Between(r.query, to-far, to-near))
			slices.Reverse(page)
			return page, err
		})
		if err == nil || r.span == 1 || ctx.Err() != nil {
			r.span, r.ranges = min(4*r.span, r.widest), min(4*r.ranges, parallelReads)
			return slices.Concat(pages...), blocks, err
		}
		// Providers word their limits in too many ways to tell them from other errors, so any error narrows the range.
		r.span = max(r.span/4, 1)
		r.widest = r.span
	}
}

// SearchBack visits the logs up to a block, newest first, until one is the last that is wanted.
func (v *View) SearchBack(ctx context.Context, query ethereum.FilterQuery, to uint64, isLast func(*types.Log) (bool, error)) error {
	for reader, end := NewRangeReader(v.RPC, query), to+1; end > v.DeployedAt; {
		logs, blocks, err := reader.Read(ctx, v.DeployedAt, end-1)
		if err != nil {
			return err
		}
		for i := range logs {
			if found, err := isLast(&logs[i]); found || err != nil {
				return err
			}
		}
		end -= blocks
	}
	return ErrNoLog
}

// LaterLogs has the logs of a query from one block on, oldest first, as far as they have been read.
type LaterLogs struct {
	reader           *rangeReader
	First, next, end uint64
	logs             []types.Log
}

// LogsFrom reads nothing until ReadUntil is called.
func (v *View) LogsFrom(query ethereum.FilterQuery, first uint64) *LaterLogs {
	return &LaterLogs{reader: NewRangeReader(v.RPC, query), First: first, next: first, end: v.Head.Number + 1}
}

// ReadUntil doubles the blocks that it has read until their logs are enough. It reports false if the blocks run out first.
func (l *LaterLogs) ReadUntil(ctx context.Context, isEnough func([]types.Log) bool) (bool, error) {
	for !isEnough(l.logs) {
		if l.next >= l.end {
			return false, nil
		}
		var more []types.Log
		stop := min(l.next+max(l.next-l.First, CommonSpan), l.end)
		for end := stop; end > l.next; {
			logs, blocks, err := l.reader.Read(ctx, l.next, end-1)
			if err != nil {
				return false, err
			}
			more, end = append(more, logs...), end-blocks
		}
		slices.Reverse(more)
		l.logs, l.next = append(l.logs, more...), stop
	}
	return true, nil
}
