package following

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// tracer follows transfers for one request. It takes a snapshot of each direction when that is first needed.
type tracer struct {
	client *Follower
	views  reading.Views
	// windows has the logs that a Forward has read of those views.
	windows   [len(protocol.Sides)]window
	snapshots map[protocol.Direction]*Snapshot
	// lacksEntries means that a delivery has used numbers which the source does not show.
	lacksEntries bool
	// omitsFees spares a request for each block, where no order with a fee is expected.
	omitsFees bool
	// others has the tracers of the routes that onward burns go to, by chain ID. One that cannot be read is nil.
	others map[uint64]*tracer
	// lastLedgers is a Tracker's, or nil.
	lastLedgers *lastLedgers
	// forwards has the onward deposits of the transaction that was last asked for one.
	forwards map[common.Hash][]bridge.Run
}

func (tr *tracer) snapshot(ctx context.Context, direction protocol.Direction) (s *Snapshot, err error) {
	if s = tr.snapshots[direction]; s != nil {
		return s, nil
	}
	if s, err = tr.client.TakeSnapshot(ctx, direction, tr.views); err == nil {
		err = s.readFinality(ctx, tr.views)
	}
	if err != nil {
		return nil, err
	}
	s.windows = [boxes]window{outbox: tr.windows[direction.Source()], inbox: tr.windows[direction.Destination()]}
	if tr.snapshots == nil {
		tr.snapshots = map[protocol.Direction]*Snapshot{}
	}
	tr.snapshots[direction] = s
	return s, nil
}

// unknown returns a negative answer. It is final if no later block can change it.
func (tr *tracer) unknown(isFinal bool, format string, args ...any) error {
	asOf := tr.views.AsOf()
	return &reading.UnknownError{AsOf: asOf, Blocks: asOf.Blocks(tr.client.Deployment), Detail: fmt.Sprintf(format, args...), IsFinal: isFinal}
}

// noTransfer is the answer for a transaction that succeeded. Until that is final, a call through a contract may do otherwise on another branch.
func (tr *tracer) noTransfer(on *reading.View, tx transfer.Tx) error {
	asOf, isFinal := tr.views.AsOf(), tx.Confirmations.Reached()
	detail := fmt.Sprintf("Transaction %s ran in %s block %d, and neither sent nor delivered a transfer", tx.Hash, on.Title, tx.Block)
	if on.Side == protocol.Brindle {
		detail += ". An instant payment is such a transaction, because it does not cross the bridge. So is a fill: ask by its deposit"
	}
	return &reading.UnknownError{AsOf: asOf, Ran: &reading.Ran{Ledger: on.Side.String(), Block: tx.Block, Final: isFinal}, Blocks: asOf.Blocks(tr.client.Deployment), Detail: detail, IsFinal: isFinal}
}

// trace describes an entry of an outbox, and its refund or its second leg if it has one.
func (tr *tracer) trace(ctx context.Context, direction protocol.Direction, entry bridge.Queued) (transfer.Transfer, error) {
	return tr.traceWith(ctx, direction, entry, Hints{})
}

func (tr *tracer) traceWith(ctx context.Context, direction protocol.Direction, entry bridge.Queued, hints Hints) (_ transfer.Transfer, err error) {
	r := &records{tracer: tr, entry: entry, hints: hints}
	if r.Snapshot, err = tr.snapshot(ctx, direction); err != nil {
		return transfer.Transfer{}, err
	}
	sent := gather.Sent{
		Entry: entry.Entry, Lane: entry.Lane, Number: entry.Number(), Tx: r.sourceTx(entry.Tx, entry.Block, entry.Lane),
		Owner: entry.Owner, Ref: entry.Ref, Offer: entry.Offer,
	}
	if !tr.omitsFees {
		if sent.Fee, err = r.orderFee(ctx); err != nil {
			return transfer.Transfer{}, err
		}
	}
	return gather.Describe(ctx, &r.way, &sent, r)
}

func (tr *tracer) byID(ctx context.Context, id transfer.ID) (transfer.Transfer, error) {
	s, err := tr.snapshot(ctx, id.Direction)
	if err != nil {
		return transfer.Transfer{}, err
	}
	if count := s.Outbox.Outbox[id.Lane].Count; id.Number > count {
		return transfer.Transfer{}, tr.unknown(false, "That lane has %d. A transfer that is not yet in a block has no ID, so ask by its transaction", count)
	}
	entry, err := s.Entry(ctx, id.Lane, id.Number, 0)
	if err != nil {
		return transfer.Transfer{}, fmt.Errorf("%s exists, but its transaction was not found: %w", id, err)
	}
	return tr.trace(ctx, id.Direction, entry)
}

// expect tells the snapshots which entries a transaction's events name.
func (tr *tracer) expect(ctx context.Context, direction protocol.Direction, events []bridge.Event) error {
	for _, event := range events {
		switch value := event.Value.(type) {
		case bridge.Queued:
			tr.snapshots[direction].through[value.Lane] = value.Number()
		case bridge.Delivery:
			s, err := tr.snapshot(ctx, direction.Reverse())
			if err != nil {
				return err
			}
			s.through[value.Lane] = min(value.End.Count, s.Outbox.Outbox[value.Lane].Count)
		}
	}
	return nil
}

// traceDelivered describes the source's transfers that one Delivered event lists, and those that it holds up by taking their numbers.
func (tr *tracer) traceDelivered(ctx context.Context, direction protocol.Direction, run bridge.Run) (transfers []transfer.Transfer, _ error) {
	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return nil, err
	}
	if run.Block > s.Inbox.RepairedAt { // A repair may have had its numbers delivered again.
		s.delivered[run.Lane] = run
	}
	sent := s.Outbox.Outbox[run.Lane].Count
	for number := run.First(); run.Has(number) && number <= sent; number++ {
		entry, err := s.Entry(ctx, run.Lane, number, 0)
		if err != nil {
			first := transfer.ID{Direction: direction, Lane: run.Lane, Number: run.First()}.On(tr.client.Route)
			return nil, fmt.Errorf("it delivered entries from %s on, which were not all found: %w", first, err)
		}
		t, err := tr.trace(ctx, direction, entry)
		if err != nil {
			return nil, err
		}
		if entry.Bare() == run.Entry(number).Bare() || t.Stage == transfer.Held {
			transfers = append(transfers, t)
		}
	}
	tr.lacksEntries = tr.lacksEntries || run.End.Count > sent
	return transfers, nil
}
