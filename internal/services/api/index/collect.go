package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrBadLogs means that a node left a log out, or made one up.
var ErrBadLogs = errors.New("the node's logs do not add up to the contract's own counts")

// collector turns one ledger's events into facts, and keeps the totals that they add up to.
type collector struct {
	side         protocol.Side
	bridge       bridge.Bridge
	totals       bridge.Totals
	facts        Facts
	at           Place // of the last fact
	handedOverAt uint64
	// unfinished has the summaries whose blocks may have more logs.
	unfinished History
}

// add takes the logs of the next transactions, whose BlockTimestamp is set, and returns their facts.
func (c *collector) add(logs []types.Log) (Facts, error) {
	c.facts = Facts{Blocks: map[uint64]transfer.Block{}}
	own := make([]types.Log, 0, len(logs))
	for _, log := range logs {
		if log.Address == c.bridge.Version1 && hasTopic(log, version1.HandedOverTopic) {
			c.handedOverAt, c.facts.Blocks[log.BlockNumber] = log.BlockNumber, blockOf(&log)
			continue
		}
		own = append(own, log)
	}
	events, err := c.bridge.Decode(own)
	if err != nil {
		return Facts{}, fmt.Errorf("%w: %w", ErrBadLogs, err)
	}
	for i := range own {
		log := &own[i]
		if err := c.addFeeChange(log); err != nil {
			return Facts{}, err
		}
		for ; len(events) > 0 && events[0].Log == log; events = events[1:] {
			c.enter(log)
			c.addFacts(events[0])
			if err := c.totals.Add(events[0]); err != nil {
				return Facts{}, fmt.Errorf("%w: block %d: %w", ErrBadLogs, log.BlockNumber, err)
			}
		}
	}
	return c.facts, nil
}

func hasTopic(log types.Log, events ...common.Hash) bool {
	return len(log.Topics) > 0 && slices.Contains(events, log.Topics[0])
}

// addsUpTo reports whether the logs so far account for a state.
func (c *collector) addsUpTo(state *reading) bool {
	hasTakenOver := c.bridge.Version1 != common.Address{} && state.InPhase() != bridge.Waiting
	return c.totals == state.Totals && (c.handedOverAt > 0 || !hasTakenOver)
}

// enter moves on to a log's block and transaction.
func (c *collector) enter(log *types.Log) {
	c.finish(log.BlockNumber)
	c.at = Place{max(c.at.Pos, PosOf(c.side, log.BlockNumber)), log.TxHash, log.BlockTimestamp}
	c.facts.Blocks[log.BlockNumber] = blockOf(log)
}

func blockOf(log *types.Log) transfer.Block {
	return transfer.Block{Number: log.BlockNumber, Hash: log.BlockHash, Time: log.BlockTimestamp}
}

// finish records the totals so far in the summaries of the blocks before the given one.
func (c *collector) finish(block uint64) {
	for ; len(c.unfinished) > 0 && c.unfinished[0].Number < block; c.unfinished = c.unfinished[1:] {
		if c.unfinished[0].Totals = c.totals; c.handedOverAt <= c.unfinished[0].Number {
			c.unfinished[0].HandedOverAt = c.handedOverAt
		}
	}
}

// addFacts must be called before the event is added to the totals.
func (c *collector) addFacts(event bridge.Event) {
	switch e := event.Value.(type) {
	case bridge.Queued:
		item := Item{c.next(), e.Lane, e.Number(), e.Entry}
		c.facts.Sent = append(c.facts.Sent, Sent{
			Item: item, Owner: cmp.Or(e.Owner, e.RefundTo()), Previous: fingerprint(e.Before.Hash), Ahead: c.totals.Outbox[e.Lane].Value, Ref: e.Ref, Offer: e.Offer,
		})
	case bridge.Delivery:
		for i, result := range e.Results {
			c.addConsumed(Item{c.next(), e.Lane, e.First() + uint64(i), e.Entries[i]}, result)
		}
	case bridge.Filled:
		c.facts.Fills = append(c.facts.Fills, Fill{c.take(countBits(e.Paid)), e})
	case bridge.Forwarded:
		c.facts.Passages = append(c.facts.Passages, Passage{c.take(countBits(e.Transfers)), wasForwarded, e.ID, e.Transfers})
	case bridge.Returned:
		c.facts.Passages = append(c.facts.Passages, Passage{c.take(countBits(e.Transfers)), wasReturned, e.ID, e.Transfers})
	case bridge.FeesPaid:
		c.addOrderFees(e)
	case bridge.Debt:
		if e.Kind != bridge.DebtParked {
			c.facts.Debts = append(c.facts.Debts, Debt{c.next(), e})
		}
	case bridge.Ratio:
		c.facts.Ratios = append(c.facts.Ratios, Ratio{c.next().Pos, amountOf(e.Assets), amountOf(e.Claims)})
	case bridge.Repair:
		for lane, cursor := range e.Cursors {
			if from := c.totals.Inbox[lane].Count; cursor.Count < from {
				c.facts.Rewinds = append(c.facts.Rewinds, Rewind{c.next().Pos, lane, from, cursor.Count})
			}
		}
		for _, word := range e.Voids {
			c.facts.Voids = append(c.facts.Voids, Voids{c.next().Pos, int(word.Lane), word.Chunk, common.BigToHash(word.Bits)})
		}
	}
}

func (c *collector) addConsumed(item Item, result bridge.Result) {
	consumed := Consumed{Item: item, Outcome: result.Outcome, Refund: result.Refund, Takers: Takers{Filler: result.Filler}}
	switch {
	case result.Outcome == protocol.Parked:
		item.Recipient = gather.Payee(item.Entry)
		c.facts.Parked = append(c.facts.Parked, Parked{item, result.Position})
	case result.Outcome != protocol.Credited:
	case result.Filler != common.Address{}:
		c.facts.credit(item.Place, result.Filler, repaidCredit, item.Amount)
	case result.NotForwarded:
		c.facts.credit(item.Place, item.RefundTo(), returnedCredit, (&Summary{Totals: c.totals}).ShareOf(item.Amount))
	case result.Parcel != nil:
		if consumed.ForwardBy = result.Parcel.ForwardBy; item.Number == result.Parcel.First {
			c.facts.Parcels = append(c.facts.Parcels, Parcel{item.Pos, *result.Parcel})
		}
	}
	c.facts.Consumed = append(c.facts.Consumed, consumed)
}

// addOrderFees gives fees to their orders, which their call has just queued.
func (c *collector) addOrderFees(paid bridge.FeesPaid) {
	at, fees := c.next(), make(map[usedRef]protocol.Amount, len(paid.Fees))
	for _, fee := range paid.Fees {
		fees[usedRef{fee.Owner, fee.Ref}] = fee.Amount
		c.facts.credit(at, paid.Collector, feesCredit, fee.Amount)
	}
	for i := len(c.facts.Sent) - 1; i >= 0 && c.facts.Sent[i].Tx == at.Tx && len(fees) > 0; i-- {
		order := &c.facts.Sent[i]
		if fee, isPaid := fees[usedRef{order.Owner, order.Ref}]; isPaid {
			order.Fee = transfer.OrderFee{Amount: fee, Recipient: paid.Collector}
			delete(fees, usedRef{order.Owner, order.Ref})
		}
	}
}

func (c *collector) next() Place { return c.take(1) }

// take returns the last of so many keys.
func (c *collector) take(keys int) Place {
	c.at.Pos += Pos(keys)
	return c.at
}
