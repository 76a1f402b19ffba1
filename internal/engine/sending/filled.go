package sending

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// lotsPerQuestion fits a bundle.
const lotsPerQuestion = 1_000

// fillSearch finds out whether a filler has already paid the recipients of some deposits that are yet to be sent.
//
// SECURITY: a reorg that drops a filled deposit frees its reference. The fill is all that is left of it, under an ID that depends
// on its fee, so every fee that a client can offer is tried. The order is not changed to fit, since a stranger can fill any lot.
type fillSearch struct {
	questions []bridge.Question
	fees      []uint16 // of each lot that they ask about
	own       uint16   // the orders' fee, whose lots come first
}

func (c *Client) newFillSearch(limits protocol.LaneLimits, p docket) (s fillSearch) {
	record := c.Deployment.Brindle.Fills
	if c.skips.has(skipFills) || p.orders[0].Direction != protocol.Deposits || record == (common.Address{}) {
		return s
	}
	refs := make([]common.Hash, len(p.orders))
	for i, order := range p.orders {
		refs[i] = order.Ref()
	}
	s.own = p.orders[0].FillFeeBps
	var lots [][32]byte
	for i := range uint16(MaxFillFeeBps + 1) {
		if feeBps := (s.own + i) % (MaxFillFeeBps + 1); feeBps != 0 {
			more := lotsAt(feeBps, limits, p.from, p.orders, refs)
			lots, s.fees = append(lots, more...), append(s.fees, slices.Repeat([]uint16{feeBps}, len(more))...)
		}
	}
	for asked := range slices.Chunk(lots, lotsPerQuestion) {
		s.questions = append(s.questions, bridge.Word(record, bridge.Fills.PackFirstFilled(asked)))
	}
	return s
}

// filledFee returns the fee of the first lot that is filled, or 0.
func (s fillSearch) filledFee(answers [][]byte) uint16 {
	for i, answer := range answers {
		fees := s.fees[i*lotsPerQuestion : min((i+1)*lotsPerQuestion, len(s.fees))]
		if first := reading.AmountOf(answer); answer != nil && first < protocol.Amount(len(fees)) { // A block from before a move has no record.
			return fees[first]
		}
	}
	return 0
}

// refusal refuses deposits that have been filled, unless they make the lot that will repay their filler.
func (s fillSearch) refusal(ctx context.Context, found *conditions, d docket) error {
	if fee := s.filledFee(found.answers); fee != 0 && fee != s.own {
		return found.dated(fmt.Errorf("a filler has already paid the recipient under this reference, for a fast deposit that is not on %s, as after a reorg; "+
			"to repay that filler and pay nobody twice, send it again as a fast deposit with a filler's fee of %d ten-thousandths", found.Source.Title, fee))
	}
	if len(s.questions) == 0 {
		return nil
	} else if behind := found.Destination.Behind; behind != nil {
		return fmt.Errorf("whether a filler has already paid the recipient is not known: %w", behind)
	}
	return checkNoStrayFill(ctx, found, d)
}

// lotsAt returns the IDs of the lots that the Vault would make of some orders, had they offered a fee.
func lotsAt(feeBps uint16, limits protocol.LaneLimits, from common.Address, orders []Order, refs []common.Hash) (ids [][32]byte) {
	offered := make([]LinkedOrder, len(orders))
	for i, order := range orders {
		if order.IsRow {
			order.Amount = order.least()
		}
		order.Fast, order.FillFeeBps = true, feeBps
		offered[i] = LinkedOrder{To: order.To, Amount: min(order.asSent().Amount, limits.Max()), Ref: refs[i]}
	}
	for _, lot := range lotsOf(limits, offered) {
		ids = append(ids, lotID(from, protocol.Offer{FeeBps: feeBps, FillBy: fillBy}, offered, lot))
	}
	return ids
}
