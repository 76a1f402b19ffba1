package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A transaction that waits for a block, or has failed in one, leaves no log, so only the nodes know of it. They are asked while
// node_rate has room, and briefly. Without their word an answer says less, and is still true.

const (
	// nodeWait is how long an answer waits for the nodes.
	nodeWait     = time.Second
	keptReceipts = 1 << 14
)

// receipt returns a transaction's receipt if it is in an indexed block up to tip, and zero if most nodes show none there.
func (l *indexedLedger) receipt(ctx context.Context, tx common.Hash, tip *index.Summary) (ethrpc.Receipt, error) {
	receipt, err := l.nodes.Receipt(ctx, tx)
	switch {
	case errors.Is(err, ethrpc.ErrNotFound), err == nil && receipt.Block > tip.Number:
		return ethrpc.Receipt{}, nil
	case err == nil && !l.holds(receipt, tip):
		return ethrpc.Receipt{}, errors.New("the nodes are on another branch than the index")
	}
	return receipt, err
}

// holds reports whether a receipt's block leads up to tip. A block that has no summary is too old to doubt.
func (l *indexedLedger) holds(receipt ethrpc.Receipt, tip *index.Summary) bool {
	history := l.store.History(l.side)
	summary := history.At(receipt.Block)
	return receipt.Block <= tip.Number && history.Has(tip.Number, tip.Hash) && (summary == nil || summary.Hash == receipt.BlockHash)
}

// findUnlogged describes a transaction that the index lacks, if it is pending or has failed. hasAsked is false if the nodes
// could not say.
func (s *server) findUnlogged(ctx context.Context, tx common.Hash, tips index.Tips) (_ *index.Transfer, hasAsked bool) {
	if !s.limiter.admitToNodes(ctx, 2) {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
	defer cancel()
	var said [2]struct {
		receipt           ethrpc.Receipt
		receiptErr, txErr error
	}
	var requests sync.WaitGroup
	for side, ledger := range s.ledgers {
		requests.Go(func() { said[side].receipt, said[side].receiptErr = ledger.receipt(ctx, tx, tips[side]) })
		requests.Go(func() { _, said[side].txErr = ledger.nodes.Transaction(ctx, tx) })
	}
	requests.Wait()

	hasAsked = true
	for _, side := range protocol.Sides {
		facts := transfer.Facts{Inclusion: transfer.InMempool, ID: transfer.ID{Direction: side.Outbound()}, Source: transfer.Tx{Hash: tx}}
		switch nodes := said[side]; {
		case nodes.receiptErr != nil:
			hasAsked = false
		case nodes.receipt.Succeeded:
			return nil, true
		case nodes.receipt.BlockHash != (common.Hash{}):
			return index.Describe(facts).FailedIn(nodes.receipt.Block, tips[side]), true
		case nodes.txErr == nil:
			return index.Describe(facts), true
		case !errors.Is(nodes.txErr, ethrpc.ErrNotFound):
			hasAsked = false
		}
	}
	return nil, hasAsked
}

// orphanReceipt is what the nodes said of a transaction that a reorg removed.
type orphanReceipt struct {
	ethrpc.Receipt             // zero if it was in no indexed block
	tip            common.Hash // the index's, at that time
}

// addReceipts finds which of a page's reorged transactions have returned to a block, and sent nothing there.
func (s *server) addReceipts(ctx context.Context, transfers []*index.Transfer, tips index.Tips) {
	type orphan struct {
		side protocol.Side
		tx   common.Hash
	}
	// known returns the receipt that holds at the tips, which is zero unless the transaction has returned.
	known := func(o orphan) (ethrpc.Receipt, bool) {
		kept, _ := s.receipts.Get(o.tx)
		if kept.tip == tips[o.side].Hash || (kept.BlockHash != (common.Hash{}) && s.ledgers[o.side].holds(kept.Receipt, tips[o.side])) {
			return kept.Receipt, true
		}
		return ethrpc.Receipt{}, false
	}
	var asked []orphan
	var requests sync.WaitGroup
	for _, t := range transfers {
		o := orphan{t.Direction.Source(), t.Source.Hash}
		if t.Stage != transfer.Reorged || slices.Contains(asked, o) {
			continue
		}
		if _, isKnown := known(o); isKnown || !s.limiter.admitToNodes(ctx, 1) {
			continue
		}
		asked = append(asked, o)
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
			defer cancel()
			if receipt, err := s.ledgers[o.side].receipt(ctx, o.tx, tips[o.side]); err == nil {
				s.receipts.Add(o.tx, orphanReceipt{receipt, tips[o.side].Hash})
			}
		})
	}
	requests.Wait()
	for i, t := range transfers {
		if side := t.Direction.Source(); t.Stage == transfer.Reorged {
			if receipt, _ := known(orphan{side, t.Source.Hash}); receipt.BlockHash != (common.Hash{}) {
				transfers[i] = t.FailedIn(receipt.Block, tips[side])
			}
		}
	}
}
