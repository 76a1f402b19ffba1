package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Quote gives the conditions that a new transfer would meet.
type Quote struct {
	// Fits means that Send would accept the transfer, and that the caps would not hold it back.
	Fits bool `json:"fits"`
	// Refusal is the reason that Send would give for refusing it, if it would.
	Refusal string `json:"refusal,omitempty"`

	Lane int `json:"lane"`
	// The transfer must wait for this many Confirmations on the source, and then for this many Signatures.
	Confirmations uint64 `json:"confirmations"`
	Signatures    uint64 `json:"signatures"`
	// FinalityTag, if set, is what the transfer really waits for. Confirmations is then how far that tag is behind now.
	FinalityTag protocol.FinalityTag `json:"finality_tag,omitempty"`
	// Paused means that either contract is paused.
	Paused bool `json:"paused"`
	// Closed means that the bridge takes no such transfers: it has not opened yet, or this is a deposit in a wind-down.
	Closed      bool `json:"closed"`
	WindingDown bool `json:"winding_down"`
	// PaidOut is what a burn would really pay, once a loss has been shared.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`
	// Room is what the destination's caps would let this lane deliver now, and Ahead is the value already
	// in flight in the lane. If Ahead and the amount do not fit in Room together, the transfer may wait for the caps to refill.
	Room  protocol.Amount `json:"room"`
	Ahead protocol.Amount `json:"ahead"`
	// CapWaitSeconds estimates that wait. WouldExpire means that it would outlast a deposit's lifetime.
	CapWaitSeconds uint64 `json:"cap_wait_s"`
	WouldExpire    bool   `json:"would_expire"`

	Minimum protocol.Amount `json:"minimum"`
	Maximum protocol.Amount `json:"maximum"`
	FeeWei  *big.Int        `json:"fee_wei"` // paid in the source's native token, in addition to gas

	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// Quote is QuoteOrder for a caller that knows only the amount.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (Quote, error) {
	return c.QuoteOrder(ctx, common.Address{}, Order{Direction: direction, Amount: amount})
}

// QuoteOrder describes an order before it is sent, by the check that Send makes of a new payment. The sender, the recipient
// and the reference may be left out, and are then not checked. It does not check that the sender can pay for gas.
//
// An order that is invalid, or whose amount is out of range, has no quote: the error is ErrRefused.
func (c *Client) QuoteOrder(ctx context.Context, from common.Address, order Order) (Quote, error) {
	complete := order
	if complete.To = cmp.Or(order.To, common.MaxAddress); ReferenceOf(order) == (Reference{}) {
		complete.Reference = "any"
	}
	var senders []common.Address
	if from != (common.Address{}) {
		senders = append(senders, from)
	}
	if err := complete.validate(c.deployment); err != nil {
		return Quote{}, err
	}
	return read(ctx, c, func(both views) (Quote, error) {
		if err := both.behind(); err != nil {
			return Quote{}, err
		}
		found, err := c.readConditions(ctx, both, senders, []Order{order})
		if err != nil {
			return Quote{}, err
		}
		if err := found.checkAmount(order.Amount); err != nil {
			return Quote{}, fmt.Errorf("%w (as of %s)", err, both.asOf().Blocks(c.deployment))
		}
		quote := found.quote(from, order)
		if found.queue.AtBest().Wait(quote.Lane, order.Amount) != found.queue.Wait(quote.Lane, order.Amount) {
			return Quote{}, errUnreadQueue
		}
		if quote.Refusal == "" && ReferenceOf(order) != (Reference{}) { // An unknown sender is like no lost transfer's.
			if err = found.checkNotLost(ctx, cmp.Or(from, common.MaxAddress), []Order{order}); errors.Is(err, ErrRefused) {
				quote.Refusal, err = reasonOf(err).Error(), nil
			}
		}
		if err == nil && order.Direction == protocol.Deposits && quote.Refusal == "" {
			quote.Refusal, err = found.source.dollarStop(ctx, senders)
		}
		quote.Fits = quote.Fits && quote.Refusal == ""
		return quote, err
	})
}

// dollarStop says how the dollar's issuer stops deposits, if it does. Send learns that from its simulation.
func (v *view) dollarStop(ctx context.Context, senders []common.Address) (string, error) {
	parties := append([]common.Address{v.Custodian}, senders...)
	questions, stops := []bridge.Question{bridge.Word(v.Token, token.PackPaused())}, []string{"has paused it"}
	for _, party := range parties {
		questions, stops = append(questions, bridge.Word(v.Token, token.PackIsBlacklisted(party))), append(stops, "has blacklisted "+party.Hex())
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
	for i, answer := range answers {
		if amountOf(answer) != 0 {
			return "the deposit would revert, because the dollar's issuer " + stops[i], nil
		}
	}
	return "", v.named(err)
}

func (c *conditions) quote(from common.Address, order Order) Quote {
	lane := c.outbox.Limits().LaneOf(order.Amount)
	wait := c.queue.Wait(lane, order.Amount)
	quote := Quote{
		Fits:           wait == 0,
		Lane:           lane,
		Confirmations:  c.outbox.Depth().WithTagLag(c.tagLag).Required(lane, c.source.head.Number+1),
		FinalityTag:    c.outbox.Tag(),
		Signatures:     uint64(c.inbox.Threshold),
		Paused:         c.outbox.Paused || c.inbox.Paused,
		Closed:         c.outbox.InPhase() != bridge.Open || order.Direction == protocol.Deposits && c.isWindingDown(),
		WindingDown:    c.isWindingDown(),
		PaidOut:        sharedOf(bridge.Ratio(c.books.Ratio), order.Amount),
		Room:           c.status().Room(lane),
		Ahead:          c.status().InFlight(lane),
		CapWaitSeconds: uint64((wait + time.Second - 1) / time.Second),
		WouldExpire:    order.Direction == protocol.Deposits && transfer.Outlasts(wait+c.overrun, order.Lifetime),
		Minimum:        c.minimum(),
		Maximum:        c.outbox.Limits().Max(),
		FeeWei:         c.outbox.Fee(order.Amount),
		AsOf:           c.views.asOf(),
	}
	if refusal := c.refusal(from, []Order{order}); refusal != nil {
		quote.Fits, quote.Refusal = false, reasonOf(refusal).Error()
	}
	return quote
}
