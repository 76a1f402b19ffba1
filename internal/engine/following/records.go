package following

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// records implements gather.Records for one entry, by asking the nodes.
type records struct {
	*Snapshot
	tracer *tracer
	entry  bridge.Queued
	hints  Hints

	// Taken sets these if the entry was delivered as it was sent.
	delivery place
	result   *bridge.Result
	// wasFilled means that a delivery took the entry's fill, so that the Minter's state no longer shows it.
	wasFilled bool
	// isHeld means that the lanes have diverged, so that a delivery under another number may have taken it.
	isHeld bool
}

func (r *records) id() transfer.ID {
	return transfer.ID{Direction: r.way.Direction, Lane: r.entry.Lane, Number: r.entry.Number()}.On(r.way.Route)
}

func (r *records) Taken(ctx context.Context) (_ *gather.Taken, err error) {
	lane, number := r.entry.Lane, r.entry.Number()
	if number > r.Inbox.Cursors[lane].Count {
		return nil, nil
	}
	run := r.delivered[lane]
	if !run.Has(number) {
		if run, _, err = r.findDeliveryNear(ctx, lane, number, r.through[lane], r.Inbox.Epoch, r.hints.DeliveredIn); err != nil {
			return nil, fmt.Errorf("%s has consumed %s, but the delivery was not found: %w", r.Destination.Title, r.id(), err)
		}
	}
	result := &run.Results[number-run.First()]
	taken := &gather.Taken{Entry: run.Entry(number), Tx: r.destinationTx(run.Tx, run.Block, lane), Outcome: result.Outcome, Filler: result.Filler}
	if result.Parcel != nil {
		taken.ForwardBy = result.Parcel.ForwardBy
	}
	if r.isHeld = taken.Bare() != r.entry.Bare(); !r.isHeld {
		r.delivery, r.result, r.wasFilled = place{run.Block, run.Index, run.Tx}, result, result.Filler != common.Address{}
	}
	return taken, nil
}

// lastBlock is that of the entry's delivery, or else the destination's newest.
func (r *records) lastBlock() uint64 {
	if r.result == nil {
		return r.Destination.Head.Number
	}
	return r.delivery.block
}

func (r *records) Voided(ctx context.Context) (repair transfer.Tx, copies []transfer.Copy, _ error) {
	repair, found, err := r.copiesOf(ctx, r.id(), r.entry.Entry, r.lastBlock())
	own, _ := r.entry.Lot()
	for _, c := range found {
		lot, _ := c.Lot()
		tookFill := c.filler != common.Address{} && lot.ID == own.ID && c.number-lot.First == r.entry.Number()-own.First
		copies, r.wasFilled = append(copies, c.Copy), r.wasFilled || tookFill
	}
	return repair, copies, err
}

func (r *records) IsVoid(ctx context.Context) (bool, error) { return r.isVoid(ctx, r.id()) }

func (r *records) HasDiverged(ctx context.Context) (_ bool, err error) {
	r.isHeld, err = r.hasDiverged(ctx, r.entry)
	return r.isHeld, err
}

func (r *records) Signatures(ctx context.Context) uint64 { return r.signatures(ctx, r.id()) }

func (r *records) Books(ctx context.Context) (gather.Books, error) {
	books, amount := &r.Snapshot.Books, func(value *big.Int) protocol.Amount { return reading.AmountOf(value.Bytes()) }
	isStopped, err := r.isTokenStopped(ctx)
	return gather.Books{
		Held: amount(books.Held), Owed: amount(books.Owed), MintRoom: amount(books.MintRoom), Ratio: bridge.Ratio(books.Ratio), IsTokenStopped: isStopped,
	}, err
}

// Due reads none of the entries ahead, because each Queued event has the lane's cumulative value.
func (r *records) Due(ctx context.Context) (protocol.Amount, error) {
	run, err := r.run(ctx, r.entry.Lane, r.entry.Number(), r.entry.Block)
	if err != nil {
		return 0, err
	}
	return r.valueUpTo(ctx, r.entry.Lane, run.At(r.entry.Number()))
}

func (r *records) Front(ctx context.Context) (protocol.Entry, error) {
	front, err := r.Entry(ctx, r.entry.Lane, r.Inbox.Cursors[r.entry.Lane].Count+1, 0)
	return front.Entry, err
}

// Refund finds the refund in the block where Brindle skipped the deposit.
func (r *records) Refund(ctx context.Context) (*transfer.Transfer, error) {
	s, err := r.tracer.snapshot(ctx, protocol.Payouts)
	if err != nil {
		return nil, err
	}
	entry, err := s.Entry(ctx, r.entry.Lane, r.result.Refund, r.delivery.block)
	if err == nil && entry.Kind != protocol.Refund {
		err = errors.New("the ledger changed while it was being read; ask again")
	}
	if err != nil {
		return nil, err
	}
	refund, err := r.tracer.trace(ctx, protocol.Payouts, entry)
	return &refund, err
}

func (r *records) Ratio(ctx context.Context) (bridge.Ratio, error) { return r.ratioAt(ctx, r.delivery) }

func (r *records) Settlements(ctx context.Context) ([]gather.Settlement, error) {
	return r.settlementsOf(ctx, bridge.Range{Creditor: gather.Payee(r.entry.Entry), Position: r.result.Position, Amount: r.entry.Amount}, r.entry.Lane)
}

// Obstacle returns what blocks the delivery of a signed entry, if anything does.
func (s *Snapshot) Obstacle(ctx context.Context, entry bridge.Queued) (transfer.Reason, error) {
	return gather.Obstacle(ctx, &s.way, entry.Lane, entry.Entry, &records{Snapshot: s, entry: entry})
}

// orderFees has the fees of some orders.
type orderFees map[reading.OwnRef]transfer.OrderFee

func feesIn(events []bridge.Event) orderFees {
	fees := orderFees{}
	for _, event := range events {
		paid, _ := event.Value.(bridge.FeesPaid)
		for _, fee := range paid.Fees {
			fees[reading.OwnRef{Owner: fee.Owner, Hash: fee.Ref}] = transfer.OrderFee{Amount: fee.Amount, Recipient: paid.Collector}
		}
	}
	return fees
}

// orderFee costs a request for each block, unless the request has the transaction's receipt. No log says which entries are orders.
func (r *records) orderFee(ctx context.Context) (_ transfer.OrderFee, err error) {
	v := r.Source
	if r.entry.Ref == (common.Hash{}) || v.Rows == (common.Address{}) { // An order has a reference, and older ends take no fees.
		return transfer.OrderFee{}, nil
	}
	fees, isKnown := r.ownFees[r.entry.Tx]
	if !isKnown {
		fees, err = r.fees.Get(ctx, r.entry.Block, func() (orderFees, error) {
			var err error
			logs, isThere := r.windows[outbox].logsIn(r.entry.Block, bridge.FeesPaidTopic)
			if !isThere {
				logs, err = v.RPC.Logs(ctx, reading.Between(reading.Filter(v.Ends(), bridge.FeesPaidTopic), r.entry.Block, r.entry.Block))
			}
			events, undecoded := v.Decode(logs)
			return feesIn(events), errors.Join(err, undecoded)
		})
	}
	if err != nil { // The block may have more of them than a reply holds.
		if own, unread := receiptOf(ctx, v, r.entry.Tx); unread == nil {
			fees, err = feesIn(own.events), nil
			r.ownFees = map[common.Hash]orderFees{r.entry.Tx: fees}
		}
	}
	return fees[reading.OwnRef{Owner: r.entry.Owner, Hash: r.entry.Ref}], err
}
