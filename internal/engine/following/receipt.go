package following

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
)

var tokenTransferTopic = reading.Token.GetABI().Events["Transfer"].ID

type receipt struct {
	Block     hexutil.Uint64 `json:"blockNumber"`
	BlockHash common.Hash    `json:"blockHash"`
	Status    hexutil.Uint64 `json:"status"`
	Logs      ethrpc.LogList `json:"logs"`

	events []bridge.Event
}

// receiptOf returns a transaction's receipt. The error is ErrNotFound if the nodes have none up to the view's block.
func receiptOf(ctx context.Context, v *reading.View, tx common.Hash) (*receipt, error) {
	if kept, isKept := v.Receipts.Load(tx); isKept {
		if err := holdsReceipt(ctx, v, kept.(*receipt)); !errors.Is(err, ethrpc.ErrNotFound) {
			return kept.(*receipt), err
		}
	}
	found, err := fetchReceipt(ctx, v, tx)
	if err == nil {
		v.Receipts.Store(tx, found)
	}
	return found, err
}

func fetchReceipt(ctx context.Context, v *reading.View, tx common.Hash) (*receipt, error) {
	found, err := ethrpc.Ask(ctx, v.Nodes, (*receipt).tidy, "eth_getTransactionReceipt", tx)
	switch {
	case errors.Is(err, ethrpc.ErrNotFound) || reading.HasReason(err, ethrpc.Moved) || err != nil && ctx.Err() != nil:
		return nil, err
	case err != nil:
		return receiptFromLogs(ctx, v, tx, err)
	}
	if uint64(found.Block) > v.Head.Number {
		return nil, ethrpc.ErrNotFound
	}
	return &found, found.decode(v)
}

// tidy leaves what the nodes must agree on. Nearly all of a delivery's logs are the token's, one for each recipient, and no answer uses those.
func (r *receipt) tidy() {
	r.Logs = ethrpc.Comparable(slices.DeleteFunc(r.Logs, func(log types.Log) bool { return len(log.Topics) > 0 && log.Topics[0] == tokenTransferTopic }))
}

func (r *receipt) decode(v *reading.View) (err error) {
	sources := v.Sources()
	// SECURITY: any other contract in the transaction can log a lookalike of the bridge's events.
	r.events, err = v.Decode(slices.DeleteFunc(slices.Clone(r.Logs), func(log types.Log) bool { return !slices.Contains(sources, log.Address) }))
	return err
}

// holdsReceipt returns ErrNotFound unless a receipt's block is one of the view's. Some kinds of node keep the receipts
// of a block that a reorg has replaced.
func holdsReceipt(ctx context.Context, v *reading.View, found *receipt) error {
	block, err := v.RPC.HeaderByNumber(ctx, uint64(found.Block))
	if err == nil && block.Hash != found.BlockHash {
		return ethrpc.ErrNotFound
	}
	return err
}

// receiptFromLogs stands in for a receipt that the nodes will not send, because other contracts in the transaction have logged
// too much. It returns their refusal if the bridge's logs of that block cannot tell what the transaction did.
func receiptFromLogs(ctx context.Context, v *reading.View, tx common.Hash, refusal error) (*receipt, error) {
	found, err := ethrpc.Ask[receipt](ctx, v.Nodes, nil, "eth_getTransactionByHash", tx) // It names its block as a receipt does.
	if err == nil {
		err = holdsReceipt(ctx, v, &found)
	}
	if errors.Is(err, ethrpc.ErrNotFound) && ethrpc.IsTooLarge(refusal) {
		return nil, err
	} else if err != nil {
		return nil, refusal
	}
	block := uint64(found.Block)
	query := reading.Filter(v.Sources())
	query.Topics = [][]common.Hash{bridge.TransferTopics}
	logs, err := v.RPC.Logs(ctx, reading.Between(query, block, block))
	logs = slices.DeleteFunc(logs, func(log types.Log) bool { return log.TxHash != tx })
	// One that reverts leaves no logs, so it has succeeded if it has any, or if its receipt is too large.
	if err != nil || len(logs) == 0 && ethrpc.IsTooLarge(refusal) {
		logs, err = logsByChunk(ctx, v, block, tx)
	}
	if err == nil {
		found.events, err = v.Decode(logs)
	}
	if err != nil || len(logs) == 0 && !ethrpc.IsTooLarge(refusal) {
		return nil, errors.Join(refusal, err)
	}
	found.Status = 1
	return &found, nil
}
