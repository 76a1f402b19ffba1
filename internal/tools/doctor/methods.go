package doctor

import (
	"context"
	"errors"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// checkSendersMethods makes the reads that only a service which sends transactions needs. Another of its nodes may serve them.
func (r *Report) checkSendersMethods(ctx context.Context, e *ledgerView, subject string) {
	check := func(method string, err error) {
		if err != nil && !errors.Is(err, ethrpc.ErrNotFound) {
			r.add(Warning, subject, "use a node that serves "+method, "without %s, transactions may be late or never sent: %v", method, err)
		}
	}
	_, err := e.RPC.Nonce(ctx, e.Bridge.Bridge, e.head.Hash)
	check("eth_getTransactionCount", err)
	_, err = e.RPC.SuggestTip(ctx)
	check("eth_maxPriorityFeePerGas", err)
	_, err = e.RPC.Tips(ctx, e.head.Number)
	check("eth_feeHistory", err)
	_, err = e.RPC.Receipt(ctx, e.head.Hash) // No transaction has a block's hash.
	check("eth_getTransactionReceipt", err)
}
