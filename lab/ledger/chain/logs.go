package chain

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/filters"
)

const summarizedBlocks = 16_384

// logSearch answers eth_getLogs with go-ethereum's filter, after trimming from both ends of the range the blocks that
// cannot match. A real node has a log index for that, which costs too much with dozens of nodes on one machine. Without
// either, a query decodes every busy block in its range, because thousands of logs set every bit of a bloom filter.
type logSearch struct {
	geth    *filters.FilterAPI
	backend *eth.Ethereum

	// mu is held while a block is summarized, so that queries which arrive together decode a large block once.
	mu        sync.Mutex
	summaries lru.BasicLRU[common.Hash, summary]
}

// summary has, for each kind of log in a block, the least and the greatest third topic. That is all it takes to find
// the blocks of one lane's chunk.
type summary map[logKind][2]common.Hash

// logKind holds a log's second topic only if that is small, as a lane is. An account would make a kind for each log.
type logKind struct {
	address       common.Address
	event, second common.Hash
	anySecond     bool
}

func newLogSearch(backend *eth.Ethereum) *logSearch {
	system := filters.NewFilterSystem(backend.APIBackend, filters.Config{LogCacheSize: 16, Timeout: 5 * time.Minute, LogQueryLimit: 1000})
	return &logSearch{geth: filters.NewFilterAPI(system), backend: backend, summaries: lru.NewBasicLRU[common.Hash, summary](summarizedBlocks)}
}

func (s *logSearch) GetLogs(ctx context.Context, query filters.FilterCriteria) ([]*types.Log, error) {
	if query.FromBlock == nil || query.ToBlock == nil || query.FromBlock.Sign() < 0 || query.FromBlock.Cmp(query.ToBlock) >= 0 {
		return s.geth.GetLogs(ctx, query)
	}
	blocks, from, to := s.backend.BlockChain(), query.FromBlock.Uint64(), query.ToBlock.Uint64()
	last, trimmed := blocks.GetCanonicalHash(to), query
	for from < to && ctx.Err() == nil && s.rulesOut(from, query) {
		from++
	}
	for from < to && ctx.Err() == nil && s.rulesOut(to, query) {
		to--
	}
	trimmed.FromBlock, trimmed.ToBlock = new(big.Int).SetUint64(from), new(big.Int).SetUint64(to)
	logs, err := s.geth.GetLogs(ctx, trimmed)
	if blocks.GetCanonicalHash(query.ToBlock.Uint64()) != last { // The summaries may be of another branch.
		return s.geth.GetLogs(ctx, query)
	}
	return logs, err
}

// rulesOut reports that a block of the present branch has no log that matches.
func (s *logSearch) rulesOut(number uint64, query filters.FilterCriteria) bool {
	header := s.backend.BlockChain().GetHeaderByNumber(number)
	if header == nil {
		return false
	}
	topics := append(slices.Clone(query.Topics), nil, nil, nil)
	for kind, span := range s.summarize(header) {
		within := func(topic common.Hash) bool { return span[0].Cmp(topic) <= 0 && topic.Cmp(span[1]) <= 0 }
		if admits(query.Addresses, kind.address) && admits(topics[0], kind.event) && (kind.anySecond || admits(topics[1], kind.second)) &&
			(len(topics[2]) == 0 || slices.ContainsFunc(topics[2], within)) {
			return false
		}
	}
	return true
}

func admits[T comparable](wanted []T, value T) bool {
	return len(wanted) == 0 || slices.Contains(wanted, value)
}

func (s *logSearch) summarize(header *types.Header) summary {
	if header.Bloom == (types.Bloom{}) {
		return nil
	}
	hash := header.Hash()
	s.mu.Lock()
	defer s.mu.Unlock()
	kinds, known := s.summaries.Get(hash)
	if known {
		return kinds
	}
	kinds = summary{}
	for _, log := range slices.Concat(rawdb.ReadLogs(s.backend.ChainDb(), hash, header.Number.Uint64())...) {
		var topics [3]common.Hash
		copy(topics[:], log.Topics)
		kind := logKind{address: log.Address, event: topics[0], second: topics[1]}
		if kind.second.Cmp(common.Hash{common.HashLength - 1: 0xff}) > 0 {
			kind.second, kind.anySecond = common.Hash{}, true
		}
		span, seen := kinds[kind]
		if !seen || topics[2].Cmp(span[0]) < 0 {
			span[0] = topics[2]
		}
		if topics[2].Cmp(span[1]) > 0 {
			span[1] = topics[2]
		}
		kinds[kind] = span
	}
	s.summaries.Add(hash, kinds)
	return kinds
}
