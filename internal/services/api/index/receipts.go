package index

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// No filter can split a block's fills, fees and forwardings, but a transaction's gas bounds its own. So a block that has more of
// them than a reply holds is read from its receipts.

const receiptsPerPage = ethrpc.MaxParallel

// readReceipts reads the next events without a chunk of the block that a feed names.
func (ix *Indexer) readReceipts(ctx context.Context, block common.Hash, f feed) (p page, err error) {
	listed, err := ethrpc.Ask[struct {
		Hashes []common.Hash `json:"transactions"`
	}](ctx, ix.nodes, nil, "eth_getBlockByHash", block, false)
	rest := listed.Hashes[min(f.Chunk, uint64(len(listed.Hashes))):]
	var replies [][]types.Log
	if err == nil {
		replies, err = ethrpc.Each(ctx, ix.nodes, min(len(rest), receiptsPerPage), func(ctx context.Context, i int) ([]types.Log, error) {
			return ix.unchunkedOf(ctx, block, rest[i])
		})
	}
	if p.logs = slices.Concat(replies...); err != nil { // The query may have failed for another reason than its size.
		var again error
		if p.logs, again = ix.nodes.Logs(ctx, ethereum.FilterQuery{BlockHash: &block, Addresses: ix.bridge.Sources(), Topics: [][]common.Hash{unchunkedTopics}}); again != nil {
			return page{}, errors.Join(again, err)
		}
	} else if f.Chunk += receiptsPerPage; len(rest) > receiptsPerPage {
		p.unread = []feed{f}
	}
	return p, p.followRepairs()
}

func (ix *Indexer) unchunkedOf(ctx context.Context, block, tx common.Hash) ([]types.Log, error) {
	type receipt struct {
		Block common.Hash    `json:"blockHash"`
		Logs  ethrpc.LogList `json:"logs"`
	}
	sources := ix.bridge.Sources()
	found, err := ethrpc.Ask(ctx, ix.nodes, func(r *receipt) {
		// SECURITY: any other contract in the transaction can log a lookalike of the bridge's events.
		r.Logs = ethrpc.Comparable(slices.DeleteFunc(r.Logs, func(log types.Log) bool {
			return !slices.Contains(sources, log.Address) || !hasTopic(log, unchunkedTopics...)
		}))
	}, "eth_getTransactionReceipt", tx)
	if err == nil && found.Block != block {
		err = errReorged
	}
	return found.Logs, err
}
