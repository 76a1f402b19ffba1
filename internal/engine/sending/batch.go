package sending

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxBatch is the most orders in a batch. Under Amsterdam, a ledger's blocks may hold fewer that have texts.
const MaxBatch = 500

// SendBatch sends many orders of one direction in one transaction, so that either all of them are paid or
// none is. It returns once they are in a block. It first approves their total where an allowance is needed and is less.
// An account can have any number of batches in flight. Consecutive numbers in one lane cost the least gas.
// The orders must have one speed, filler's fee, last ledger and refund address, and all or none must be rows.
// Texts are sent in the order given, and numbers after them in ascending order. All deposits get the shortest of their lifetimes.
//
// It is safe to call again. If one transaction has paid all of the orders, SendBatch returns that transaction. If any of
// the references has been used otherwise, the error is a *UsedError that names them. It is ErrTooLarge if the ledger needs smaller batches.
func (c *Client) SendBatch(ctx context.Context, key reading.Key, orders []Order) (Sent, error) {
	return c.sendBatch(ctx, key, orders, false)
}

func (c *Client) sendBatch(ctx context.Context, key reading.Key, orders []Order, willWait bool) (Sent, error) {
	if err := c.validateBatch(orders); err != nil {
		return Sent{}, err
	}
	orders = withShortestLifetime(allAsSent(orders))
	p := &payment{from: key.Address(), orders: orders, willWait: willWait}
	allowance := c.newDraw(orders[0].Direction, p.from, totalOf(orders))
	defer allowance.end()
	return c.sendOnce(ctx, key, p, func(at *reading.View, state reading.LedgerState) (step, error) {
		batch := bindings.Batch{Batches: reading.OldBatchesOf(p.found), Groups: groupsOf(state.Limits(), orders)}
		most, spare := workOf(orders[0], batch.Groups)
		// An estimate would only say that it reverts. The spare gas must fit a transaction, but is not worth a refusal for a small block.
		prices, inAnyBlock := tariff.At(at.Head), tariff.At(ethrpc.Header{IsAmsterdam: at.Head.IsAmsterdam})
		if len(orders) > 1 && !(prices.Holds(most) && inAnyBlock.Holds(most.Plus(spare, tariff.Batch))) {
			return step{}, reading.Refuse("%w: it may take %d gas, in %d runs of texts or of consecutive numbers in one lane, and a transaction holds %d; "+
				"send it in parts, sort texts by amount, or keep a series of numbers for each lane",
				txmgr.ErrTooMuchGas, prices.Of(most.Plus(spare)), len(batch.Groups), prices.Most())
		}
		if approval, err := allowance.approval(ctx, at); approval.isApproval || err != nil {
			return approval, err
		}
		return step{Call: Call{Data: c.packBatch(orders[0], batch)}, spare: spare}, nil
	})
}

// isTooLarge reports whether the nodes refuse a batch that they might take in parts.
func (p *payment) isTooLarge(err error) bool {
	return len(p.orders) > 1 && (errors.Is(err, txmgr.ErrTooMuchGas) || ethrpc.IsGasTooHigh(err) || ethrpc.IsOutOfGas(err))
}

// packBatch returns the calldata of a batch, with the terms and the lifetime of its first order.
func (c *Client) packBatch(first Order, batch bindings.Batch) []byte {
	home, offer, lifetime := reading.BigOf(c.Deployment.Ashgrove.ChainID), bridge.PackOffer(first.offer()), first.asDeposit().Lifetime
	switch isDeposit := first.Direction == protocol.Deposits; {
	case isDeposit && first.IsRow:
		return bridge.Endpoint.PackDepositRows(offer, batch)
	case first.Fast:
		return bridge.Endpoint.PackDepositFast(lifetime, offer, batch)
	case isDeposit:
		return bridge.Endpoint.PackDepositMany(lifetime, batch)
	case first.IsRow:
		return bridge.Minter.PackBurnRows(home, batch)
	case first.Onward != "":
		return bridge.Minter.PackBurnOnward(reading.BigOf(c.lastChain(first)), first.RefundTo, batch)
	}
	return bridge.Minter.PackBurnMany(home, batch)
}

// withShortestLifetime gives some orders the one deadline that the Vault keeps for a batch. None is then minted later than it may be.
func withShortestLifetime(orders []Order) []Order {
	shortest := slices.MinFunc(orders, func(a, b Order) int {
		return cmp.Compare(cmp.Or(a.Lifetime, transfer.DefaultLifetime), cmp.Or(b.Lifetime, transfer.DefaultLifetime))
	})
	orders = slices.Clone(orders)
	for i := range orders {
		orders[i].Lifetime = shortest.Lifetime
	}
	return orders
}

// groupsOf makes a group of each run of texts in a lane, and of each run of consecutive numbers in a lane. The texts keep their
// order, because callers match a batch's transfers by position. The numbers ascend, which is the order in which they cost least.
func groupsOf(limits protocol.LaneLimits, orders []Order) []bindings.Group {
	groups, _ := taggedGroupsOf(limits, linkedOf(orders))
	return groups
}

// taggedGroupsOf is groupsOf, and also returns the tags in the order of the groups.
func taggedGroupsOf(limits protocol.LaneLimits, orders []LinkedOrder) (groups []bindings.Group, tags []byte) {
	sorted := make([]LinkedOrder, 0, len(orders))
	for _, indexes := range groupIndexes(limits, orders) {
		var group bindings.Group
		for _, i := range indexes {
			if orders[i].isText() {
				group.Texts = append(group.Texts, orders[i].Ref[:]...)
			} else {
				group.FirstRef = orders[indexes[0]].Ref
			}
			group.Payments, sorted = protocol.AppendPayment(group.Payments, orders[i].To, orders[i].Amount), append(sorted, orders[i])
		}
		groups = append(groups, group)
	}
	return groups, packTags(sorted)
}

// groupIndexes returns the indexes of each group's orders. Orders that have their lots stay in those groups.
func groupIndexes(limits protocol.LaneLimits, orders []LinkedOrder) (groups [][]int) {
	var texts, numbered []int
	for i := range orders {
		if orders[i].isText() {
			texts = append(texts, i)
		} else {
			numbered = append(numbered, i)
		}
	}
	slices.SortFunc(numbered, func(a, b int) int { return orders[a].Ref.Cmp(orders[b].Ref) })
	var before *LinkedOrder
	for _, i := range append(texts, numbered...) {
		o := &orders[i]
		if before == nil || o.group != before.group || limits.LaneOf(o.Amount) != limits.LaneOf(before.Amount) || !o.isText() && o.Ref != protocol.RefPlus(before.Ref, 1) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], before = append(groups[len(groups)-1], i), o
	}
	return groups
}

// workOf returns the most that some groups take as an estimate finds them, and what they may take besides. Other transactions can get
// in ahead, and use higher numbers or move the boundaries of the chunks.
func workOf(like Order, groups []bindings.Group) (most, spare tariff.Work) {
	runs := uint64(0)
	for _, group := range groups {
		count := uint64(len(group.Payments) / protocol.PaymentSize)
		_, first, isNumbered := protocol.SplitRef(group.FirstRef)
		if most = most.Plus(paymentWork(!isNumbered, like.IsRow).Times(count)); like.Fast {
			most = most.Plus(tariff.Lot.Times(count/protocol.LotSize + 1))
		}
		if like.IsRow {
			most = most.Plus(tariff.RunOfTexts)
		}
		if isNumbered {
			runs += 1 + (first%128+count-1)/128
		} else {
			most = most.Plus(tariff.RunOfTexts)
		}
	}
	return most, tariff.RunOfNumbers.Times(max(runs, 1))
}

// paymentWork is the most that one payment of a batch takes, apart from its group.
func paymentWork(isText, isRow bool) (work tariff.Work) {
	if work = tariff.Payment; isText {
		work = work.Plus(tariff.Text)
	}
	if isRow {
		work = work.Plus(tariff.Row)
	}
	return work
}

func (c *Client) validateBatch(orders []Order) error {
	if len(orders) == 0 || len(orders) > MaxBatch {
		return reading.Refuse("a batch holds 1 to %d orders, not %d", MaxBatch, len(orders))
	} else if orders[0].IsRow && len(orders) > MaxRows {
		return reading.Refuse("%w: it holds up to %d rows of a payroll", reading.ErrTooLarge, MaxRows)
	}
	seen := map[common.Hash]bool{}
	var inWindow []uint64
	for i, order := range orders {
		switch err := c.validateOwn(order); {
		case err != nil:
			return blame(orders, i, err)
		case order.Direction != orders[0].Direction:
			return reading.Refuse("a batch holds deposits or burns, not both")
		case order.terms() != orders[0].terms():
			return reading.Refuse("the orders of a batch must have one speed, filler's fee, last ledger and refund address, and all or none must be rows")
		case seen[order.Ref()]:
			return reading.Refuse("the batch has %s twice", ReferenceOf(order))
		}
		seen[order.Ref()] = true
		if number, isInWindow := order.windowNumber(); isInWindow {
			inWindow = append(inWindow, number)
		}
	}
	if len(inWindow) > 0 {
		return checkWindowSpan(slices.Min(inWindow), slices.Max(inWindow))
	}
	return nil
}

// checkWindowSpan refuses a number that would make another of the same call expire, before its payment could be seen.
func checkWindowSpan(lowest, number uint64) error {
	if number >= lowest+reading.WindowSize {
		return reading.Refuse("the numbers %d and %d do not fit one window of %d; send the lower first, or use another series", lowest, number, reading.WindowSize)
	}
	return nil
}
