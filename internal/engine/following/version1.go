package following

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// maxSkewSeconds is how long before a transfer's block its delivery may be stamped, by the other ledger's clock.
const maxSkewSeconds = 1800

// oldTracer follows the transfers that one transaction sent through version 1. That was drained before it handed over, so
// its logs show how each ended. Its searches go forward from the transaction's time, and its transfers share them.
type oldTracer struct {
	*tracer
	routes   reading.Memo[common.Hash, oldRoute]
	outcomes map[oldChunk]*reading.LaterLogs
	debts    map[common.Address]*reading.LaterLogs
}

// oldRoute is where to look for the deliveries of a transaction.
type oldRoute struct {
	end  common.Address
	from uint64
}

type oldChunk struct {
	oldRoute
	lane  int
	chunk uint64
}

// byOldLogs describes the transfers of version 1 in a transaction's logs, if there are any.
func (tr *tracer) byOldLogs(ctx context.Context, source *reading.View, logs []types.Log) (transfers []transfer.Transfer, _ error) {
	ends, err := version1.Ends(ctx, source.Bridge, source.Head.Hash)
	logs = slices.DeleteFunc(slices.Clone(logs), func(log types.Log) bool { return !slices.Contains(ends, log.Address) })
	if err != nil || len(logs) == 0 {
		return nil, err
	}
	old := &oldTracer{tracer: tr, outcomes: map[oldChunk]*reading.LaterLogs{}, debts: map[common.Address]*reading.LaterLogs{}}
	for i := range logs {
		for _, sent := range version1.TransfersOf(&logs[i]) {
			if sent.Kind == protocol.Refund {
				continue
			}
			t, err := old.follow(ctx, source.Side.Outbound(), sent)
			if err != nil {
				return nil, err
			}
			transfers = append(transfers, t)
		}
	}
	if len(transfers) == 0 {
		return nil, fmt.Errorf("transaction %s %w: it sent no transfer, so ask by the one that did", logs[0].TxHash, reading.ErrVersion1)
	}
	return transfers, nil
}

func (tr *oldTracer) follow(ctx context.Context, direction protocol.Direction, sent version1.Transfer) (t transfer.Transfer, _ error) {
	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return t, err
	}
	ending, err := tr.endingOf(ctx, s, sent)
	if err != nil {
		return t, err
	}
	f := transfer.Facts{
		ID: transfer.ID{Direction: direction, Lane: sent.Lane, Number: sent.Count}, Entry: sent.Entry, Ref: sent.Ref,
		Source:   s.sourceTx(sent.Log.TxHash, sent.Log.BlockNumber, sent.Lane),
		Delivery: &transfer.Delivery{Entry: sent.Entry, Outcome: ending.Outcome, Tx: s.destinationTx(ending.Log.TxHash, ending.Log.BlockNumber, sent.Lane)},
	}
	if ending.Outcome.Skipped() {
		f.Delivery.Refund, err = tr.refundOf(ctx, s.Destination, sent, ending)
	} else if ending.Outcome == protocol.Parked {
		err = tr.addOldDebt(ctx, s, &f, placeOf(ending.Log))
	}
	if err != nil {
		return t, err
	}
	t = s.way.Describe(&f)
	t.Version1 = true
	return t, nil
}

func (tr *oldTracer) endingOf(ctx context.Context, s *Snapshot, sent version1.Transfer) (ending version1.Ending, _ error) {
	route, err := tr.routes.Get(ctx, sent.Log.TxHash, func() (oldRoute, error) { return s.routeOf(ctx, sent.Log) })
	if err != nil {
		return ending, err
	}
	chunk := oldChunk{route, sent.Lane, sent.Chunk()}
	if tr.outcomes[chunk] == nil {
		tr.outcomes[chunk] = s.Destination.LogsFrom(sent.OutcomeFilter(route.end), route.from)
	}
	found, err := tr.outcomes[chunk].ReadUntil(ctx, func(logs []types.Log) (found bool) {
		ending, found = sent.EndingIn(logs)
		return found
	})
	if err == nil && !found {
		err = fmt.Errorf("transaction %s %w: version 1 has yet to deliver it, or a repair voided it, or the nodes lack old logs", sent.Log.TxHash, reading.ErrVersion1)
	}
	return ending, err
}

func (s *Snapshot) routeOf(ctx context.Context, queued *types.Log) (oldRoute, error) {
	end, err := bridge.View(ctx, s.Source.RPC, queued.Address, s.Source.Head.Hash, bridge.Endpoint.PackRemote(), bridge.Endpoint.UnpackRemote)
	sentIn, unread := s.Source.RPC.HeaderByNumber(ctx, queued.BlockNumber)
	err = errors.Join(err, unread)
	from := sort.Search(int(s.Destination.Head.Number), func(number int) bool {
		if err != nil {
			return true
		}
		block, unread := s.Destination.RPC.HeaderByNumber(ctx, uint64(number))
		err = unread
		return block.Time+maxSkewSeconds >= sentIn.Time
	})
	return oldRoute{end, uint64(from)}, err
}

// refundOf follows the refund that Brindle queued in the block where it skipped a deposit.
func (tr *oldTracer) refundOf(ctx context.Context, brindle *reading.View, deposit version1.Transfer, skip version1.Ending) (*transfer.Transfer, error) {
	query := reading.Filter([]common.Address{skip.Log.Address}, version1.QueuedTopic, common.Hash{}, common.Hash{}, reading.AddressTopic(deposit.Recipient))
	logs, err := brindle.RPC.Logs(ctx, reading.Between(query, skip.Log.BlockNumber, skip.Log.BlockNumber))
	if err != nil {
		return nil, err
	}
	for i := range logs {
		for _, refund := range version1.TransfersOf(&logs[i]) {
			if refund.Kind == protocol.Refund && deposit.Kind == protocol.Deposit && refund.Lane == deposit.Lane && refund.Count == skip.Refund {
				t, err := tr.follow(ctx, protocol.Payouts, refund)
				return &t, err
			}
		}
	}
	return nil, fmt.Errorf("block %d has a refund: %w", skip.Log.BlockNumber, reading.ErrNoLog)
}

// addOldDebt gathers the facts about a payout that version 1 parked. It is owed until all that version 1 owed its creditor is paid.
func (tr *oldTracer) addOldDebt(ctx context.Context, s *Snapshot, f *transfer.Facts, parked place) error {
	v, creditor := s.Destination, f.Entry.Recipient
	if tr.debts[creditor] == nil || tr.debts[creditor].First > parked.block {
		vaults, err := version1.Ends(ctx, v.Bridge, v.Head.Hash)
		if err != nil {
			return err
		}
		tr.debts[creditor] = v.LogsFrom(version1.DebtFilter(vaults, creditor), parked.block)
	}
	var isPaid, isStruck bool
	_, err := tr.debts[creditor].ReadUntil(ctx, func(logs []types.Log) bool {
		return slices.ContainsFunc(logs, func(log types.Log) bool {
			if placeOf(&log).isAfter(parked) {
				if isPaid, isStruck = version1.EndsDebts(&log); isPaid {
					f.Delivery.DebtPayment = new(s.destinationTx(log.TxHash, log.BlockNumber, f.ID.Lane))
				}
			}
			return isPaid || isStruck
		})
	})
	if err == nil && !isPaid && !isStruck {
		isStruck, err = s.addInheritedDebt(ctx, f)
	}
	if isStruck {
		return fmt.Errorf("transaction %s %w: it became a debt to %s, part of whose debts a repair has struck", f.Source.Hash, reading.ErrVersion1, creditor)
	}
	if f.Delivery.DebtPayment != nil {
		f.Delivery.Fate = transfer.Fate{Paid: f.Entry.Amount}
	}
	return err
}

// addInheritedDebt follows the sum that version 1 left owing to a creditor, which heads its line in the Escrow.
func (s *Snapshot) addInheritedDebt(ctx context.Context, f *transfer.Facts) (isStruck bool, err error) {
	sum := transfer.Facts{ID: f.ID, Entry: f.Entry, Delivery: new(transfer.Delivery)}
	sum.Entry.Amount, err = s.Destination.Amount(ctx, s.Destination.Version1, bridge.Escrow.PackOwed(f.Entry.Recipient))
	if err == nil && sum.Entry.Amount == 0 {
		err = fmt.Errorf("version 1 has ended its debt to %s, but %w", f.Entry.Recipient, reading.ErrNoLog)
	}
	if err != nil || s.Inbox.InPhase() == bridge.Waiting {
		return false, err
	}
	if err = s.addDebt(ctx, &sum, 0); err != nil || sum.Delivery.Fate.Paid < sum.Entry.Amount {
		return sum.Delivery.Fate.Struck > 0, err
	}
	if f.Delivery.DebtPayment = sum.Delivery.DebtPayment; sum.Delivery.PaidOut != nil {
		share := reading.BigOf(uint64(*sum.Delivery.PaidOut))
		share.Mul(share, reading.BigOf(uint64(f.Entry.Amount))).Div(share, reading.BigOf(uint64(sum.Entry.Amount)))
		f.Delivery.PaidOut = new(protocol.Amount(share.Uint64()))
	}
	return false, nil
}
