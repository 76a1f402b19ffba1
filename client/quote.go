package client

import (
	"context"
	"errors"
	"math/big"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Quote is what a transfer of some amount would meet if it were sent now.
type Quote struct {
	Lane int `json:"lane"`
	// Confirmations on the source, and then Signatures, are what it must wait for.
	Confirmations uint64 `json:"confirmations"`
	Signatures    uint64 `json:"signatures"`
	// Paused means that one end or both are paused, and Send would refuse.
	Paused bool `json:"paused"`
	// Room is what the destination's caps would let this lane deliver now, and Ahead is what the lane already
	// carries. If both that and the amount do not fit, the transfer may wait for the caps to refill.
	Room    protocol.Amount `json:"room"`
	Ahead   protocol.Amount `json:"ahead"`
	Fits    bool            `json:"fits"`
	Minimum protocol.Amount `json:"minimum"`
	FeeWei  *big.Int        `json:"fee_wei"` // in the source's coin, besides gas; tokens cross one for one
}

// Quote describes a transfer before it is sent.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (Quote, error) {
	if err := errors.Join(checkDirection(direction), checkSize(amount)); err != nil {
		return Quote{}, refuse("%w", err)
	}
	v, err := c.look(ctx, direction)
	if err != nil {
		return Quote{}, err
	}
	return v.quote(ctx, amount)
}

func (v *view) quote(ctx context.Context, amount protocol.Amount) (Quote, error) {
	lane := protocol.LaneOf(amount)
	q := Quote{
		Lane:          lane,
		Confirmations: v.rules.Depths[lane],
		Signatures:    uint64(v.inbox.Threshold),
		Paused:        v.outbox.Paused || v.inbox.Paused,
		Room:          v.flow().Room(lane),
		Ahead:         v.flow().InFlight(lane),
		Fits:          v.flow().Fits(amount),
	}

	var err error
	if q.Minimum, err = v.source.amount(ctx, v.source.contract, v.sourceHead, chain.Endpoint.PackMinimum()); err != nil {
		return Quote{}, err
	}
	q.FeeWei, err = v.source.fee(ctx, v.sourceHead)
	return q, err
}
