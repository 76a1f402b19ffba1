package sending

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// fillPatience is how long a fill may be on its way after its deposit has gone. A filler replaces one that has waited 3 s.
const fillPatience = 15 * time.Second

// ErrFillUndecided means that the destination's final blocks have yet to show whether a payment was filled.
var ErrFillUndecided = fmt.Errorf("%w yet whether a filler has paid it", reading.ErrCannotTell)

// Dropped is a batch of fast deposits, some of which the source lacks. A reorg may have dropped those after their fill.
type Dropped struct {
	From  common.Address
	Offer protocol.Offer
	// Orders are the whole batch, in the order in which it was given to be sent.
	Orders []LinkedOrder
	// Lacks reports whether the source lacks a reference. If it is nil, the source lacks all.
	Lacks func(ref common.Hash) bool
	// Since is a time after which no filler could see them in a block.
	Since time.Time
}

// DroppedBatch is for the orders of a call of SendBatch.
func DroppedBatch(from common.Address, batch []Order, since time.Time) Dropped {
	return Dropped{From: from, Offer: batch[0].offer(), Orders: linkedOf(allAsSent(batch)), Since: since}
}

// DroppedOrder is for a signed order.
func DroppedOrder(a Authorization, since time.Time) Dropped {
	return Dropped{From: a.From, Offer: protocol.Offer{FeeBps: a.FillFeeBps, FillBy: a.FillBy}, Orders: linkedOf([]Order{a.Order}), Since: since}
}

// Dropped is for a linked batch.
func (b LinkedBatch) Dropped(from common.Address, since time.Time) Dropped {
	return Dropped{From: from, Offer: b.offer(), Orders: b.Orders, Since: since}
}

func (b LinkedBatch) offer() protocol.Offer {
	return Order{Fast: b.FillFeeBps != 0, FillFeeBps: b.FillFeeBps}.offer()
}

// Fill is a filler's payment in a final block, which no deposit has repaid.
type Fill struct {
	Filler        common.Address
	Fee, Received protocol.Amount
	Tx            common.Hash
	Block         uint64
}

// Fills says which payments of a Dropped batch were filled.
type Fills struct {
	ByRef map[common.Hash]Fill
	// AsOf names final blocks.
	AsOf transfer.AsOf
	// Undecided is ErrFillUndecided, or nil if the answer is final for all that were asked about.
	Undecided error
}

// FillsOf answers for each batch whether its payments were filled. It asks nothing about a batch without an offer.
//
// SECURITY: a fill may be in no block yet, or in one that a reorg drops. So "yes" needs a final block, and "no" needs the newest block
// to lack the fill when a final one is already fillPatience newer than the drop.
func (c *Client) FillsOf(ctx context.Context, batches ...Dropped) ([]Fills, error) {
	if !slices.ContainsFunc(batches, func(b Dropped) bool { return !b.Offer.IsZero() }) {
		return make([]Fills, len(batches)), nil
	}
	return reading.Read(ctx, c.Reader, func(both reading.Views) ([]Fills, error) {
		var final [len(protocol.Sides)]transfer.Block
		for side, v := range both {
			number, err := v.DeepestFinal(ctx)
			if err != nil {
				return nil, err
			}
			header, err := v.Header(ctx, number)
			if err != nil {
				return nil, err
			}
			final[side] = transfer.Block{Number: header.Number, Hash: header.Hash, Time: header.Time}
		}
		state, _ := both[protocol.Ashgrove].State(ctx) // DeepestFinal has read it.
		asked := make([][]LinkedOrder, len(batches))
		for i, b := range batches {
			if !b.Offer.IsZero() {
				asked[i] = slices.DeleteFunc(inLots(state.Limits(), b.From, b.Offer, b.Orders), func(o LinkedOrder) bool { return b.Lacks != nil && !b.Lacks(o.Ref) })
			}
		}
		v, last := both[protocol.Brindle], final[protocol.Brindle]
		open, err := readOpenFills(ctx, v, lotsAmong(slices.Concat(asked...)))
		if err != nil {
			return nil, err
		}
		answers, logs := make([]Fills, len(batches)), map[common.Hash]types.Log{}
		for i, b := range batches {
			answer := &answers[i]
			answer.ByRef, answer.AsOf = map[common.Hash]Fill{}, transfer.NewAsOf(final[protocol.Ashgrove], last)
			for _, o := range asked[i] {
				if !open.has(o) {
					if int64(last.Time) < b.Since.Add(fillPatience).Unix() {
						answer.Undecided = ErrFillUndecided
					}
					continue
				}
				if _, isRead := logs[o.lot]; !isRead {
					if logs[o.lot], err = lastFillLog(ctx, v, o.lot); err != nil {
						return nil, err
					}
				}
				if log, fee := logs[o.lot], b.Offer.Fee(o.Amount); log.BlockNumber > last.Number {
					answer.Undecided = ErrFillUndecided
				} else {
					answer.ByRef[o.Ref] = Fill{open[o.lot].Filler, fee, o.Amount - fee, log.TxHash, log.BlockNumber}
				}
			}
		}
		return answers, nil
	})
}

// openFills has the destination's record of some lots.
type openFills map[common.Hash]bindings.FillOfOutput

// has reports whether a filler has paid an order, and awaits its deposit.
func (f openFills) has(o LinkedOrder) bool {
	record, isRead := f[o.lot]
	return isRead && record.Unpaid.Bit(o.place) == 1
}

func lotsAmong(orders []LinkedOrder) []common.Hash {
	lots := make([]common.Hash, len(orders))
	for i := range orders {
		lots[i] = orders[i].lot
	}
	return slices.Compact(lots)
}

func readOpenFills(ctx context.Context, v *reading.View, lots []common.Hash) (openFills, error) {
	open, questions := openFills{}, make([]bridge.Question, len(lots))
	for i, lot := range lots {
		questions[i] = bridge.Question{To: v.Fills, Input: bridge.Fills.PackFillOf(lot), Size: 2 * common.HashLength}
	}
	if len(lots) == 0 || v.Fills == (common.Address{}) {
		return open, nil
	}
	words, err := v.Words(ctx, questions...)
	if err != nil {
		return nil, v.Named(err)
	}
	for i, lot := range lots {
		open[lot] = bindings.FillOfOutput{Filler: common.BytesToAddress(words[2*i][:]), Unpaid: words[2*i+1].Big()}
	}
	return open, nil
}

func lastFillLog(ctx context.Context, v *reading.View, lot common.Hash) (found types.Log, _ error) {
	err := v.SearchBack(ctx, reading.Filter(v.Ends(), bridge.FilledTopic, lot), v.Head.Number, func(log *types.Log) (bool, error) {
		found = *log
		return true, nil
	})
	if err != nil {
		return found, fmt.Errorf("a filler has paid lot %s, but its transaction was not found: %w", lot, err)
	}
	return found, nil
}
