package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

var errUnconfirmed = errors.New("it does not repeat its denial beside that block, and may be a load balancer")

// checkDenial asks again for a transaction that a node has denied, in one batch with the view's block. It returns an error if
// the reply lacks the block, or has the transaction. Where batches are not served, the denial stands.
//
// SECURITY: a load balancer can send the block's request to a current node, and the transaction's to one that lags. A denial
// names no block, so only a batch ties the two together. A WebSocket does so already.
func (v *View) checkDenial(ctx context.Context, of Client, tx common.Hash) error {
	one, ok := of.(member)
	if !ok || one.nodes[0].subscribes() {
		return nil
	}
	var block *wireHeader
	var shown *json.RawMessage
	batch := []rpc.BatchElem{
		{Method: "eth_getBlockByNumber", Args: []any{hexutil.Uint64(v.Block.Number), false}, Result: &block},
		{Method: "eth_getTransactionByHash", Args: []any{tx}, Result: &shown},
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := one.nodes[0].connect(ctx)
	if err == nil {
		err = client.BatchCallContext(ctx, batch)
	}
	err = cmp.Or(err, batch[0].Error, batch[1].Error)
	if isRateLimit(err) || err == nil && (block == nil || block.Hash != v.Block.Hash || shown != nil) {
		return errUnconfirmed
	}
	return nil
}
