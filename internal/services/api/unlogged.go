package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A transaction that waits for a block, or has failed in one, leaves no log, so only the nodes know of it. They are asked while
// node_rate has room, and briefly. Without their word, a hash that the index lacks is not denied.

const (
	// nodeWait is how long an answer waits for the nodes.
	nodeWait     = time.Second
	keptReceipts = 1 << 14
	// receiptCost is the requests for a receipt: itself, its block, and the indexed block, which the node must hold.
	receiptCost = 3
)

// These say why the nodes' word is missing.
var (
	errRateSpent   = errors.New("node_rate is spent")
	errNodesSilent = errors.New("its nodes do not answer, or do not agree")
)

// keptReceipt is what the nodes said of a transaction that sent nothing.
type keptReceipt struct {
	ethrpc.Receipt // zero if it was in no indexed block
	side           protocol.Side
	tip            common.Hash // the index's, at that time
}

// holdsAt reports whether the same is true of the blocks up to tip. A block that has no summary is too old to doubt.
func (k keptReceipt) holdsAt(tip *index.Summary, history index.History) bool {
	if k.tip == tip.Hash || k.BlockHash == (common.Hash{}) {
		return k.tip == tip.Hash
	}
	summary := history.At(k.Block)
	return k.Block <= tip.Number && history.Has(tip.Number, tip.Hash) && (summary == nil || summary.Hash == k.BlockHash)
}

// linkCost is the further request by which nodesAt checks a reply of a lone URL.
func (s *server) linkCost(side protocol.Side) int {
	if s.ledgers[side].nodes.IsOneURL() {
		return 1
	}
	return 0
}

// nodesAt returns a ledger's nodes, for answers that are of an indexed block's branch.
func (s *server) nodesAt(side protocol.Side, tip *index.Summary) *ethrpc.Quorum {
	return s.ledgers[side].nodes.Linked(ethrpc.Header{Number: tip.Number, Hash: tip.Hash})
}

// receipt returns a transaction's receipt in the blocks up to tip, or zero if it is in none.
func (s *server) receipt(ctx context.Context, side protocol.Side, tx common.Hash, tip *index.Summary) (ethrpc.Receipt, error) {
	if kept, isKept := s.receipts.Get(tx); isKept && kept.side == side && kept.holdsAt(tip, s.store.History(side)) {
		return kept.Receipt, nil
	}
	if !s.limiter.admitToNodes(ctx, receiptCost+s.linkCost(side), 0) {
		return ethrpc.Receipt{}, errRateSpent
	}
	// SECURITY: a node that lacks tip has no vote. With one that lies, it would hide a receipt.
	receipt, err := s.nodesAt(side, tip).Receipt(ctx, tx)
	if err != nil && !errors.Is(err, ethrpc.ErrNotFound) {
		return ethrpc.Receipt{}, errNodesSilent
	}
	s.receipts.Add(tx, keptReceipt{receipt, side, tip.Hash})
	return receipt, nil
}

// findUnlogged describes a transaction that the index lacks, if it is pending or has failed. An error says why it cannot tell.
func (s *server) findUnlogged(ctx context.Context, tx common.Hash, tips index.Tips) (*index.Transfer, error) {
	if !s.limiter.admitToNodes(ctx, 1, receiptCost) {
		return nil, errRateSpent
	}
	ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
	defer cancel()
	var found [2]*index.Transfer
	var doubts [2]error
	var requests sync.WaitGroup
	for _, side := range protocol.Sides {
		requests.Go(func() { found[side], doubts[side] = s.findUnloggedOn(ctx, side, tx, tips[side]) })
	}
	requests.Wait()
	if t := cmp.Or(found[:]...); t != nil {
		return t, nil
	}
	return nil, cmp.Or(doubts[:]...)
}

func (s *server) findUnloggedOn(ctx context.Context, side protocol.Side, tx common.Hash, tip *index.Summary) (*index.Transfer, error) {
	shown, err := s.ledgers[side].nodes.Transaction(ctx, tx)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, errNodesSilent
	}
	receipt, err := s.receipt(ctx, side, tx, tip)
	if err != nil || receipt.Succeeded {
		return nil, err
	}
	if receipt.BlockHash == (common.Hash{}) && s.linkCost(side) > 0 {
		if !s.limiter.charge(ctx, 1, 0) {
			err = errRateSpent
		} else if s.nodesAt(side, tip).CheckWaiting(ctx, shown) != nil {
			err = errNodesSilent
		}
	}
	if err != nil {
		s.receipts.Remove(tx)
		return nil, err
	}
	t := index.Describe(transfer.Facts{Inclusion: transfer.InMempool, ID: transfer.ID{Direction: side.Outbound()}, Source: transfer.Tx{Hash: tx}})
	return withReceipt(t, receipt, tip), nil
}

// withReceipt calls a transaction that is in no outbox failed, if it is in a block.
func withReceipt(t *index.Transfer, receipt ethrpc.Receipt, tip *index.Summary) *index.Transfer {
	if receipt.BlockHash == (common.Hash{}) {
		return t
	}
	return t.FailedIn(receipt.Block, tip)
}

// addReceipts finds which of a page's reorged transactions have returned to a block, and sent nothing there. One that the
// nodes say nothing of stays reorged, which claims only that it has sent no transfer.
func (s *server) addReceipts(ctx context.Context, transfers []*index.Transfer, tips index.Tips) (hasAsked bool) {
	orphans := map[common.Hash][]int{}
	for i, t := range transfers {
		if t.Stage == transfer.Reorged {
			orphans[t.Source.Hash] = append(orphans[t.Source.Hash], i)
		}
	}
	if len(orphans) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
	defer cancel()
	var requests sync.WaitGroup
	for tx, places := range orphans {
		requests.Go(func() {
			side := transfers[places[0]].Direction.Source()
			receipt, _ := s.receipt(ctx, side, tx, tips[side])
			for _, i := range places {
				transfers[i] = withReceipt(transfers[i], receipt, tips[side])
			}
		})
	}
	requests.Wait()
	return true
}
