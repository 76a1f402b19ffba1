package sending

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Quote is QuoteOrder for a caller that knows only the amount.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (reading.Quote, error) {
	return c.QuoteOrder(ctx, common.Address{}, Order{Direction: direction, Amount: amount})
}

// QuoteOrder describes an order before it is sent, by the check that Send makes of a new payment. The sender, the recipient
// and the reference may be left out, and are then not checked. It does not check that the sender can pay for gas.
//
// An order that is invalid, or whose amount is out of range, has no quote: the error is ErrRefused.
func (c *Client) QuoteOrder(ctx context.Context, from common.Address, order Order) (reading.Quote, error) {
	complete := order
	if complete.To = cmp.Or(order.To, common.MaxAddress); ReferenceOf(order) == (reading.Reference{}) {
		complete.Reference = "any"
	}
	var senders []common.Address
	if from != (common.Address{}) {
		senders = append(senders, from)
	}
	if err := complete.validateIn(c.Network, c.Route); err != nil {
		return reading.Quote{}, err
	}
	order = order.asSent()
	return reading.Read(ctx, c.Reader, func(both reading.Views) (reading.Quote, error) {
		if err := both.Behind(); err != nil {
			return reading.Quote{}, err
		}
		var stop string // Send learns that from its trial run.
		if home := both[protocol.Ashgrove]; order.Direction == protocol.Deposits {
			var err error
			if stop, err = home.DollarStop(ctx, senders, home.FeaturesAhead(ctx)); err != nil {
				return reading.Quote{}, err
			}
		}
		found, err := c.readConditions(ctx, both, senders, []Order{order})
		if err != nil {
			return reading.Quote{}, err
		}
		if err := checkAmount(found.Outbox, order.Amount); err != nil {
			return reading.Quote{}, fmt.Errorf("%w (as of %s)", err, both.AsOf().Blocks(c.Deployment))
		}
		quote := found.quote(c, from, order)
		if found.queue.AtBest().Wait(quote.Lane, order.Amount) != found.queue.Wait(quote.Lane, order.Amount) {
			return reading.Quote{}, errUnreadQueue
		}
		if quote.Refusal == "" {
			judge := c
			if ReferenceOf(order) == (reading.Reference{}) {
				judge = c.Skipping(skipLost)
			}
			verdicts := make([]Verdict, 1) // An unknown sender is like no lost transfer's.
			if err = judge.lookFurther(ctx, found, docket{from: cmp.Or(from, common.MaxAddress), orders: []Order{order}}, verdicts); verdicts[0].Err != nil {
				quote.Refusal = verdicts[0].Err.Error()
			}
		}
		if err == nil && quote.Fast != nil {
			err = found.addFills(ctx, &quote, order)
		}
		if stop != "" && quote.Refusal == "" {
			quote.Refusal = "the deposit would revert, because " + stop
		}
		quote.Fits = quote.Fits && quote.Refusal == ""
		return quote, err
	})
}

func (c *conditions) quote(judge *Client, from common.Address, order Order) reading.Quote {
	lane := c.Outbox.Limits().LaneOf(order.Amount)
	wait := c.queue.Wait(lane, order.Amount)
	quote := reading.Quote{
		Fits:           wait == 0,
		Lane:           lane,
		Confirmations:  c.Outbox.Depth().WithTagLag(c.tagLag).Required(lane, c.Source.Head.Number+1),
		FinalityTag:    c.Outbox.Tag(),
		Signatures:     uint64(c.Inbox.Threshold),
		Paused:         c.Outbox.Paused || c.Inbox.Paused,
		Closed:         c.Outbox.InPhase() != bridge.Open || c.features.DepositsClosed || order.Direction == protocol.Deposits && c.IsWindingDown(),
		WindingDown:    c.IsWindingDown(),
		PaidOut:        reading.SharedOf(bridge.Ratio(c.Books.Ratio), order.Amount),
		Room:           c.Status().Room(lane),
		Ahead:          c.Status().InFlight(lane),
		CapWaitSeconds: uint64((wait + time.Second - 1) / time.Second),
		WouldExpire:    order.Direction == protocol.Deposits && transfer.Outlasts(wait+c.overrun, order.Lifetime),
		Minimum:        minimumOf(c.Outbox),
		Maximum:        c.Outbox.Limits().Max(),
		FeeWei:         c.Outbox.Fee(order.Amount),
		AsOf:           c.views.AsOf(),
	}
	if order.Fast {
		quote.Fast = &reading.FastQuote{FeeBps: order.FillFeeBps, Fee: order.Amount - order.least(), Received: order.least()}
	}
	if refusal := c.verdictOn(judge.Skipping(skipRecipient), from, order).Err; refusal != nil {
		quote.Fits, quote.Refusal = false, reading.ReasonOf(refusal).Error()
	}
	return quote
}
