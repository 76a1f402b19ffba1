package sending

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// A filler pays a lot, and is repaid only by a deposit that makes the very same lot. A reorg that drops the deposit leaves the fill,
// so a lot is sent again whole or not at all, and its payments are given another lot or an end only after FillsOf has answered.

// lotted is where a fast deposit lies in its batch. It is zero for any other payment.
type lotted struct {
	lot                common.Hash
	group, place, size int // Its place is in the lot, which has that size.
}

// lotsOf cuts a batch as the Vault does, and returns the indexes of each lot's orders.
func lotsOf(limits protocol.LaneLimits, orders []LinkedOrder) (lots [][]int) {
	for _, group := range groupIndexes(limits, orders) {
		lots = slices.AppendSeq(lots, slices.Chunk(group, protocol.LotSize))
	}
	return lots
}

func lotID(from common.Address, offer protocol.Offer, orders []LinkedOrder, lot []int) common.Hash {
	var payments []byte
	for _, i := range lot {
		payments = protocol.AppendPayment(payments, orders[i].To, orders[i].Amount)
	}
	return protocol.LotID(from, orders[lot[0]].Ref, offer, payments)
}

// inLots returns a batch's orders as the Vault takes them, each with its lot.
func inLots(limits protocol.LaneLimits, from common.Address, offer protocol.Offer, orders []LinkedOrder) (placed []LinkedOrder) {
	if offer.IsZero() {
		return orders
	}
	for group, indexes := range groupIndexes(limits, orders) {
		for lot := range slices.Chunk(indexes, protocol.LotSize) {
			id := lotID(from, offer, orders, lot)
			for place, i := range lot {
				placed = append(placed, orders[i])
				placed[len(placed)-1].lotted = lotted{id, group, place, len(lot)}
			}
		}
	}
	return placed
}

// wholeLots leaves out the orders whose lots lack any other.
func wholeLots(orders []LinkedOrder) []LinkedOrder {
	count := map[common.Hash]int{}
	for i := range orders {
		count[orders[i].lot]++
	}
	return slices.DeleteFunc(slices.Clone(orders), func(o LinkedOrder) bool { return count[o.lot] < o.size })
}

// linkedOf takes orders as they are sent.
func linkedOf(orders []Order) []LinkedOrder {
	linked := make([]LinkedOrder, len(orders))
	for i, order := range orders {
		linked[i] = LinkedOrder{To: order.To, Amount: order.Amount, Ref: order.Ref()}
	}
	return linked
}

// Lots returns the indexes of the fast deposits that make each lot of a batch. SendBatch makes the same lot of those alone.
func (c *Client) Lots(ctx context.Context, batch []Order) ([][]int, error) {
	at, err := c.Source(protocol.Deposits).LookAnyway(ctx)
	if err != nil {
		return nil, err
	}
	state, err := at.State(ctx)
	if err != nil {
		return nil, err
	}
	return lotsOf(state.Limits(), linkedOf(allAsSent(batch))), nil
}
