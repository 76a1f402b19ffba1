package following

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// errUnshown comes with ErrCannotTell, in place of the ErrUnknown of a transaction that the nodes do not show.
var errUnshown = errors.New("retry a payment only with the same reference")

// sighting is what one ledger's nodes show of a transaction. Both of its errors are ErrNotFound if they show nothing.
type sighting struct {
	transfers          []transfer.Transfer
	shown              *types.Transaction
	inBlock, inMempool error
}

func (s *sighting) isFound() bool {
	return s.inBlock == nil || errors.Is(s.inBlock, reading.ErrUnknown) || errors.Is(s.inBlock, reading.ErrVersion1)
}

// byTransaction describes the transfers of a transaction on either ledger. It asks both for the receipt, the transaction and
// their state at once, so that no answer waits for another.
func (tr *tracer) byTransaction(ctx context.Context, tx common.Hash) ([]transfer.Transfer, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var seen [len(tr.views)]sighting
	var tasks []ethrpc.Task
	for side, v := range tr.views {
		on, own := &seen[side], &tracer{client: tr.client, views: tr.views}
		tasks = append(tasks, func(ctx context.Context) error {
			if on.transfers, on.inBlock = own.inBlock(ctx, v, tx); on.isFound() {
				stop()
			}
			return nil
		}, func(ctx context.Context) error {
			on.shown, on.inMempool = v.Nodes.Transaction(ctx, tx)
			return nil
		}, func(ctx context.Context) error {
			_, _ = v.State(ctx) // Whoever needs the state gets the error.
			return nil
		})
	}
	_ = tr.views.Together(ctx, tasks...)
	if i := slices.IndexFunc(seen[:], func(on sighting) bool { return on.isFound() }); i >= 0 {
		return seen[i].transfers, seen[i].inBlock
	}
	var failure error
	for side, on := range seen {
		if errors.Is(on.inBlock, ethrpc.ErrNotFound) && on.inMempool == nil {
			on.inMempool = tr.views[side].Nodes.CheckWaiting(ctx, on.shown)
		}
		switch {
		case !errors.Is(on.inBlock, ethrpc.ErrNotFound):
			failure = errors.Join(failure, tr.views[side].Named(on.inBlock))
		case on.inMempool == nil:
			return tr.client.describeUnqueued(transfer.Facts{Inclusion: transfer.InMempool, Source: transfer.Tx{Hash: tx}}, protocol.Side(side).Outbound()), nil
		case !errors.Is(on.inMempool, ethrpc.ErrNotFound):
			failure = errors.Join(failure, tr.views[side].Named(on.inMempool))
		}
	}
	if failure != nil {
		return nil, fmt.Errorf("%w what became of %s: %w", reading.ErrCannotTell, tx, failure)
	}
	for _, v := range tr.views {
		if doubt := v.Nodes.CheckDenial(); doubt != nil {
			return nil, fmt.Errorf("%w; %w", v.Named(doubt), errUnshown)
		}
	}
	return nil, tr.unknown(false, "The nodes show no transaction %s, in a block or waiting for one. Another node may hold it, "+
		"and another transaction may carry the same order, so retry only with the same reference", tx)
}

// inBlock describes a transaction's transfers. The error is ErrNotFound if none of a view's blocks has the transaction.
func (tr *tracer) inBlock(ctx context.Context, v *reading.View, tx common.Hash) (transfers []transfer.Transfer, _ error) {
	included, err := receiptOf(ctx, v, tx)
	if err != nil {
		return nil, err
	}
	err = tr.views.Together(ctx,
		func(ctx context.Context) error { return holdsReceipt(ctx, v, included) },
		func(ctx context.Context) error {
			var err error
			if transfers, err = tr.byReceipt(ctx, v.Side.Outbound(), tx, included); errors.Is(err, ethrpc.ErrNotFound) {
				return fmt.Errorf("%w: %s", reading.ErrCannotTell, err.Error()) // It is not the transaction that is missing.
			}
			return err
		})
	return transfers, err
}

func (tr *tracer) byReceipt(ctx context.Context, direction protocol.Direction, tx common.Hash, included *receipt) ([]transfer.Transfer, error) {
	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return nil, err
	}
	source, placed := s.Source, s.sourceTx(tx, uint64(included.Block), protocol.Lanes-1) // With no amount, it is held to the deepest lane.
	if included.Status != 1 {
		return tr.client.describeUnqueued(transfer.Facts{Inclusion: transfer.Reverted, Source: placed, PaidBy: paidInPlaceOf(ctx, source, tx)}, direction), nil
	}
	if err := tr.expect(ctx, direction, included.events); err != nil {
		return nil, err
	}
	s.ownFees = map[common.Hash]orderFees{tx: feesIn(included.events)}
	var sent, delivered, paid []transfer.Transfer
	for _, event := range included.events {
		var found []transfer.Transfer
		switch value := event.Value.(type) {
		case bridge.Queued:
			var t transfer.Transfer
			t, err = tr.trace(ctx, direction, value)
			sent = append(sent, t)
		case bridge.Delivery:
			found, err = tr.traceDelivered(ctx, direction.Reverse(), value.Run)
			delivered = append(delivered, found...)
		case bridge.Debt:
			if value.Kind == bridge.DebtPaid {
				found, err = tr.traceDebtPayment(ctx, value, event.Log)
				paid = append(paid, found...)
			}
		case bridge.Forwarded:
			found, err = tr.traceParcel(ctx, value.ID, value.Transfers, event.Log.BlockNumber)
			paid = append(paid, found...)
		case bridge.Returned:
			found, err = tr.traceParcel(ctx, value.ID, value.Transfers, event.Log.BlockNumber)
			paid = append(paid, found...)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(delivered) > 0 {
		if err := tr.checkWhole(tr.snapshots[direction.Reverse()], placed.Block, delivered); err != nil {
			return nil, err
		}
	}
	// A refund is shown with its deposit. Alone, it would pass for a payment to whoever asks about this delivery.
	refunds := map[transfer.ID]bool{}
	for _, t := range delivered {
		if t.Refund != nil {
			refunds[t.Refund.ID] = true
		}
	}
	sent = slices.DeleteFunc(sent, func(t transfer.Transfer) bool { return refunds[t.ID] })
	// One transaction can pay a debt in several parts.
	paid = slices.CompactFunc(paid, func(a, b transfer.Transfer) bool { return a.ID == b.ID })
	if transfers := slices.Concat(sent, delivered, paid); len(transfers) > 0 {
		return transfers, nil
	}
	if transfers, err := tr.byOldLogs(ctx, source, included.Logs); err != nil || len(transfers) > 0 {
		return transfers, err
	}
	if slices.ContainsFunc(included.events, isDelivery) {
		return nil, tr.unknown(false, "Transaction %s is in %s block %d, and delivered entries that their source does not show. "+
			"The source's nodes may be behind, or the delivery forged", tx, source.Title, placed.Block)
	}
	return nil, tr.noTransfer(source, placed)
}

func isDelivery(event bridge.Event) bool {
	_, is := event.Value.(bridge.Delivery)
	return is
}

// describeUnqueued describes a transaction that has put nothing in the outbox.
func (c *Follower) describeUnqueued(facts transfer.Facts, direction protocol.Direction) []transfer.Transfer {
	facts.ID.Direction = direction
	t := transfer.Describe(facts)
	t.SetRoute(c.Route)
	return []transfer.Transfer{t}
}
