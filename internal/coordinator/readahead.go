package coordinator

import (
	"context"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
)

// readAhead is a source whose newest block's logs are fetched in the background. A full Ashgrove block's take
// seconds to arrive, and a courier that waited for them would leave the Minter's blocks unused meanwhile.
// Like the courier, it is not safe for concurrent use.
type readAhead struct {
	chain.Ledger
	filter  ethereum.FilterQuery // the only one that the courier asks for by a block's hash
	arrived func()

	block common.Hash
	logs  chan []types.Log // gets one value, which is nil after a failure
}

// has starts to fetch a block's logs, and tells whether that is over.
func (r *readAhead) has(ctx context.Context, block common.Hash) bool {
	if block != r.block {
		query, logs := r.filter, make(chan []types.Log, 1)
		query.BlockHash, r.block, r.logs = &block, block, logs
		go func() {
			found, err := r.Ledger.Logs(ctx, query)
			if err != nil {
				found = nil // Logs asks again, and reports the error.
			}
			logs <- found
			r.arrived()
		}()
	}
	return len(r.logs) > 0
}

// Logs hands out what was fetched, once, so that a node's bad answer is not kept.
func (r *readAhead) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.BlockHash != nil && *query.BlockHash == r.block && len(r.logs) > 0 {
		r.block = common.Hash{}
		if logs := <-r.logs; logs != nil {
			return logs, nil
		}
	}
	return r.Ledger.Logs(ctx, query)
}
