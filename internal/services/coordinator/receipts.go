package coordinator

import (
	"context"
	"errors"
	"math/big"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// inferReceipt takes the one batch of ours in the head, and the account's balance before and after that block. A receipt
// has a log for every mint, which a node cannot be asked to leave out. But the fee gives the gas that was used, and
// a batch that has lost its block uses little, while one that has run out uses all.
func (r *Relayer) inferReceipt(tx *pendingTx, before, after *big.Int) {
	price := r.sender.PricePaid()
	if before == nil || after == nil || price == nil || !tx.done {
		return
	}
	gas, rest := new(big.Int).QuoRem(new(big.Int).Sub(before, after), price, new(big.Int))
	if used := gas.Uint64(); rest.Sign() == 0 && gas.IsUint64() && tx.size() >= pieceSize && used > tx.gas/2 && used < tx.gas-tx.gas/256 {
		tx.receipt = ethrpc.Receipt{Block: r.head.Number, BlockHash: r.head.Hash, Succeeded: true, GasUsed: used}
	}
}

// readReceipts reads the receipts of mined batches, because only a receipt tells our success from a rival's.
func (r *Relayer) readReceipts(ctx context.Context) read {
	mined, ledger := r.mined, r.destination.RPC
	if len(mined) == 0 {
		return nil
	}
	r.mined = nil // A failed read is not retried, since receipts only tune fees, failover and metrics.
	return func() func() error {
		receipts, err := ethrpc.Each(ctx, ledger, len(mined), func(ctx context.Context, i int) (ethrpc.Receipt, error) {
			if mined[i].receipt.Succeeded {
				return mined[i].receipt, nil
			}
			receipt, err := ledger.Receipt(ctx, mined[i].Hash)
			if errors.Is(err, ethrpc.ErrNotFound) {
				err = nil // Another transaction of ours took its nonce.
			}
			return receipt, err
		})
		return func() error {
			for i, receipt := range receipts {
				if receipt != (ethrpc.Receipt{}) {
					r.applyReceipt(mined[i], receipt, i == len(mined)-1)
				}
			}
			return err
		}
	}
}

func (r *Relayer) applyReceipt(tx pendingTx, receipt ethrpc.Receipt, isLast bool) {
	r.metrics.count(receipt)
	if receipt.Block <= tx.at.height+1 && !tx.isEarly {
		r.lateBatches = 0
	} else if !tx.wasPricedOut {
		r.lateBatches++
	}
	if tx.isEarly && receipt.Block == r.deliveredAt {
		r.unsteadyUntil = receipt.Block + unsteadyFor
	}
	if !receipt.Succeeded && receipt.GasUsed > tx.gas-tx.gas/8 && r.options.Route.Direction == protocol.Deposits && tx.plannedOn >= r.gas.forkedAt {
		r.gas.ranOutAt = r.receiptsJob.ended
	}
	switch {
	case receipt.Succeeded:
		if r.failover.won(receipt.Block); tx.isUnderbid && !r.failover.active {
			r.failover.takeOver(receipt.Block)
			r.abandon()
		}
		if tx.wasRisked && receipt.Block == r.head.Number && r.failedAt != r.head.Hash {
			r.simulateNext = false
		}
		if tx.done && tx.size() >= smallBatch {
			r.usedPerEntry = receipt.GasUsed / tx.size()
		}
		r.deliveredAt, r.contest.losses = receipt.Block, 0
		r.noteLateNews(tx, receipt.Block)
		r.learnGas(tx.batch, receipt.GasUsed+tx.payoutGas, r.receiptsJob.ended)
		r.sender.DecayFee()
		r.feeSettledAt = receipt.Block
	case !tx.done:
		r.options.Log.Info("a batch reverted with its work undone", "tx", tx.Hash)
		// A higher fee cures only one kind of revert: a rival has used the block's one delivery for a smaller batch.
		// A turn cures that too, and more cheaply.
		if r.status.HasSlot() && r.lastDeliveryAt() >= receipt.Block && receipt.Block != r.feeSettledAt && !r.takesTurns() {
			r.sender.BumpFee()
			r.feeSettledAt = receipt.Block
		}
	case r.status.HasSlot() && r.backlog > 0 && receipt.Block < r.failover.distrustUntil:
		// This rival stopped when we last left it the work. A backlog has no blocks to spare for finding that out again.
	case isLast && !tx.isUnderbid: // A rival that won only the earlier batches has not taken over.
		r.failover.lost(receipt.Block)
	}
}
