package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A transaction that a reorg removed may return to a block and fail there. That leaves no log, so only the nodes know of it.

const (
	keptReceipts = 1 << 14
	// receiptsPerCharge is how many receipts count as one request that needs a node.
	receiptsPerCharge = 10
)

// orphanReceipt is what the nodes said of such a transaction.
type orphanReceipt struct {
	ethrpc.Receipt             // zero if it was in no indexed block
	tip            common.Hash // the index's, for which it holds
}

// markFailed changes a page's reorged transfers to failed where their transactions have returned. Its error is an HTTP response.
func (s *server) markFailed(ctx context.Context, page *TransferPage) error {
	for _, side := range protocol.Sides {
		isOrphan := func(t Transfer) bool { return t.Stage == transfer.Reorged && t.Direction == side.Outbound() }
		var txs []common.Hash
		for _, t := range page.Transfers {
			if isOrphan(t) && !slices.Contains(txs, t.Source.Hash) {
				txs = append(txs, t.Source.Hash)
			}
		}
		receipts, err := s.receiptsOf(ctx, s.ledgers[side], page.tips[side], txs)
		if err != nil {
			return err
		}
		for i, t := range page.Transfers {
			if receipt := receipts[t.Source.Hash]; isOrphan(t) && receipt.BlockHash != (common.Hash{}) {
				failed := s.render(&index.Transfer{Transfer: transfer.Describe(transfer.Facts{
					Inclusion: transfer.Reverted, ID: transfer.ID{Direction: t.Direction}, Source: failedAt(t.Source.Hash, receipt.Block, page.tips[side]),
				})})
				failed.Kind, failed.Sender, failed.Recipient, failed.Amount, failed.Ref = t.Kind, t.Sender, t.Recipient, t.Amount, t.Ref
				if receipt.Succeeded {
					failed.Explanation = fmt.Sprintf("After a reorg the transaction returned to %s, and this time it sent nothing.", s.contracts.Name(side))
				}
				page.Transfers[i] = *failed
			}
		}
	}
	return nil
}

// receiptsOf returns the receipts that transactions have in the blocks up to tip.
func (s *server) receiptsOf(ctx context.Context, ledger *indexedLedger, tip *index.Summary, txs []common.Hash) (map[common.Hash]ethrpc.Receipt, error) {
	receipts := map[common.Hash]ethrpc.Receipt{}
	txs = slices.DeleteFunc(txs, func(tx common.Hash) bool {
		known, _ := s.receipts.Get(tx)
		receipts[tx] = known.Receipt
		return known.tip == tip.Hash
	})
	if len(txs) == 0 {
		return receipts, nil
	}
	for range slices.Chunk(txs, receiptsPerCharge) {
		if err := s.limiter.admitToNodes(ctx); err != nil {
			return nil, err
		}
	}
	found, err := ethrpc.Each(ctx, ledger.nodes, len(txs), func(ctx context.Context, i int) (ethrpc.Receipt, error) {
		receipt, err := ledger.receipt(ctx, txs[i])
		if errors.Is(err, ethrpc.ErrNotFound) || (err == nil && receipt.Block > tip.Number) {
			return ethrpc.Receipt{}, nil
		}
		return receipt, err
	})
	if err != nil {
		return nil, errNodesDiffer(ledger.name)
	}
	history := s.store.History(ledger.side)
	for i, receipt := range found {
		isIncluded := receipt.BlockHash != common.Hash{}
		if summary := history.At(receipt.Block); isIncluded && (!history.Has(tip.Number, tip.Hash) || (summary != nil && summary.Hash != receipt.BlockHash)) {
			return nil, errNotIndexedYet
		}
		receipts[txs[i]] = receipt
		s.receipts.Add(txs[i], orphanReceipt{receipt, tip.Hash})
	}
	return receipts, nil
}
