package sending

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// refusedFor is how long an order that the ledger refuses, or that is withheld, waits before it is judged again.
const refusedFor = 3 * time.Second

// keepSendable returns those offers with unused references that are in time, valid and not withheld, and judges the others.
//
// SECURITY: whoever holds an order can have it paid, whatever refuses it now. So this and conclude are the only places that give
// one up: when its time is up in a final block, or its reference is used in one.
func (s *Sponsor) keepSendable(ctx context.Context, at *reading.View, offers []*Offer) (sendable []*Offer, _ error) {
	for _, o := range offers {
		switch {
		case o.isUsed(): // The ledger does not count another spelling, or a batch of version 1.
			o.Err = &reading.UsedError{Uses: []reading.Use{o.order.found.Use}}
		case o.order.ValidBefore <= at.Head.Time:
			o.Err = ErrTimeUp
		case o.IsWithheld:
			o.Err = ErrWithheld
		default:
			o.Err = CheckSigned(s.client.Network, s.client.Route, o.order.Authorization)
		}
		if o.Err == nil {
			sendable = append(sendable, o)
		} else if o.Wait = refusedFor; o.order.ValidBefore <= at.Head.Time {
			final, err := at.FinalTime(ctx)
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
func (s *Sponsor) dateEnds(ctx context.Context, at *reading.View, offers []*Offer) error {
	ended := slices.DeleteFunc(offers, func(o *Offer) bool { return !o.IsPaid() && (o.Err == nil || o.Wait != 0) })
	if len(ended) == 0 {
		return nil
	}
	final, err := at.FinalAsOf(ctx)
	for _, o := range ended {
		o.Final = final
	}
	return err
}

// isValidSignature is both the selector and the answer of ERC-1271.
var isValidSignature = []byte{0x16, 0x26, 0xba, 0x7e}

// isGenuine reports whether the sender signed an order whose recipient and amount its reference has paid in a transaction.
// Anyone can copy those from the ledger.
func (c *Client) isGenuine(ctx context.Context, at *reading.View, a Authorization, paidIn common.Hash) (bool, error) {
	if a.IsSignedByKey(c.Deployment) {
		return true, nil
	}
	const word = common.HashLength
	offset, size := common.BigToHash(reading.BigOf(2*word)), common.BigToHash(reading.BigOf(uint64(len(a.Signature))))
	input := slices.Concat(isValidSignature, c.digest(a).Bytes(), offset[:], size[:], a.Signature, make([]byte, -len(a.Signature)&(word-1)))
	answers, err := bridge.Bundle(ctx, at.RPC, at.Head.Hash, bridge.Word(a.From, nil), bridge.Word(a.From, input))
	if err != nil || reading.AmountOf(answers[0]) == 0 {
		return false, err
	} else if bytes.HasPrefix(answers[1], isValidSignature) {
		return true, nil
	}
	tx, err := at.Nodes.Transaction(ctx, paidIn) // The account may have changed its owners since.
	if err != nil {
		return false, err
	}
	a.TokenSignature = nil
	call := c.authorizedStep(a).Data
	if a.Direction == protocol.Deposits {
		call = call[:len(call)-word] // The token's signature is no part of the order's.
	}
	isPacked := a.Form == Full && bytes.Contains(tx.Data(), a.packedDepositHead()) && bytes.Contains(tx.Data(), a.Signature)
	return isPacked || bytes.Contains(tx.Data(), call), nil
}
