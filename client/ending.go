package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// refusedFor is how long an order that the ledger refuses, or that is withheld, waits before it is judged again.
const refusedFor = 3 * time.Second

// finalTime returns the time of the newest block that is final in every lane.
func (v *view) finalTime(ctx context.Context) (uint64, error) {
	number, err := v.deepestFinal(ctx)
	if err != nil {
		return 0, err
	}
	final, err := v.header(ctx, number)
	return final.Time, err
}

// keepSendable returns those offers with unused references that are in time, valid and not withheld, and judges the others.
//
// SECURITY: whoever holds an order can have it paid, whatever refuses it now. So this and conclude are the only places that give
// one up: when its time is up in a final block, or its reference is used in one.
func (s *Sponsor) keepSendable(ctx context.Context, at *view, offers []*Offer) (sendable []*Offer, _ error) {
	for _, o := range offers {
		switch {
		case o.isUsed(): // The ledger does not count another spelling, or a batch of version 1.
			o.Err = &UsedError{[]Use{o.order.found.Use}}
		case o.order.ValidBefore <= at.head.Time:
			o.Err = ErrTimeUp
		case o.IsWithheld:
			o.Err = ErrWithheld
		default:
			o.Err = CheckOrder(s.client.deployment, o.order.Order)
		}
		if o.Err == nil {
			sendable = append(sendable, o)
		} else if o.Wait = refusedFor; o.order.ValidBefore <= at.head.Time {
			final, err := at.finalTime(ctx)
			if err != nil {
				return nil, err
			} else if o.order.ValidBefore <= final {
				o.Wait = 0
			}
		}
	}
	return sendable, nil
}

// dateEnds sets the Final of those offers that have ended.
func (s *Sponsor) dateEnds(ctx context.Context, at *view, offers []*Offer) error {
	ended := slices.DeleteFunc(offers, func(o *Offer) bool { return !o.IsPaid() && (o.Err == nil || o.Wait != 0) })
	if len(ended) == 0 {
		return nil
	}
	final, err := at.finalAsOf(ctx)
	for _, o := range ended {
		o.Final = final
	}
	return err
}

// finalAsOf names the newest block that is final in the fastest lane, and none of the other ledger.
func (v *view) finalAsOf(ctx context.Context) (transfer.AsOf, error) {
	rule, err := v.rule(ctx)
	if err != nil {
		return transfer.AsOf{}, err
	}
	final, err := v.header(ctx, rule.FinalBlock(0, v.head.Number))
	var blocks [len(protocol.Sides)]transfer.Block
	blocks[v.side] = transfer.Block{Number: final.Number, Hash: final.Hash, Time: final.Time}
	return transfer.NewAsOf(blocks[protocol.Ashgrove], blocks[protocol.Brindle]), err
}

// FinalAsOf names a ledger's newest block that is final in the fastest lane, and none of the other ledger.
func (c *Client) FinalAsOf(ctx context.Context, side protocol.Side) (transfer.AsOf, error) {
	at, err := c.source(side.Outbound()).lookCurrent(ctx)
	if err != nil {
		return transfer.AsOf{}, err
	}
	return at.finalAsOf(ctx)
}

// isValidSignature is both the selector and the answer of ERC-1271.
var isValidSignature = []byte{0x16, 0x26, 0xba, 0x7e}

// isGenuine reports whether the sender signed an order whose recipient and amount its reference has paid in a transaction.
// Anyone can copy those from the ledger.
func (c *Client) isGenuine(ctx context.Context, at *view, a Authorization, paidIn common.Hash) (bool, error) {
	if a.IsSignedByKey(c.deployment) {
		return true, nil
	}
	const word = common.HashLength
	offset, size := common.BigToHash(bigOf(2*word)), common.BigToHash(bigOf(uint64(len(a.Signature))))
	input := slices.Concat(isValidSignature, c.digest(a).Bytes(), offset[:], size[:], a.Signature, make([]byte, -len(a.Signature)&(word-1)))
	answers, err := bridge.Bundle(ctx, at.RPC, at.head.Hash, bridge.Word(a.From, nil), bridge.Word(a.From, input))
	if err != nil || amountOf(answers[0]) == 0 {
		return false, err
	} else if bytes.HasPrefix(answers[1], isValidSignature) {
		return true, nil
	}
	tx, err := at.nodes.Transaction(ctx, paidIn) // The account may have changed its owners since.
	if err != nil {
		return false, err
	}
	a.TokenSignature = nil
	call := c.authorizedStep(a).Data
	if a.Direction == protocol.Deposits {
		call = call[:len(call)-word] // The token's signature is no part of the order's.
	}
	return bytes.Contains(tx.Data(), call), nil
}
