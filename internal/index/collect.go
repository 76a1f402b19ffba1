package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// ErrBadLogs means that a node left a log out, or made one up.
var ErrBadLogs = errors.New("the node's logs do not add up to the contract's own counts")

// collector turns one ledger's events into facts, and keeps the totals that they add up to.
type collector struct {
	side   protocol.Side
	bridge bridge.Bridge
	heirs  []common.Address
	totals bridge.Totals
	facts  Facts
	at     Place // of the last fact
	// unfinished has the summaries whose blocks may have more logs.
	unfinished History
}

// add takes the next logs, whose BlockTimestamp is set, and returns their facts.
func (c *collector) add(logs []types.Log) (Facts, error) {
	var inherited []types.Log // These come last, since a retired Vault logs nothing about transfers.
	logs = slices.DeleteFunc(slices.Clone(logs), func(log types.Log) bool {
		isHeirs := slices.Contains(c.heirs, log.Address)
		if isHeirs {
			inherited = append(inherited, log)
		}
		return isHeirs
	})
	events, err := c.bridge.Decode(logs)
	if err != nil {
		return Facts{}, fmt.Errorf("%w: %w", ErrBadLogs, err)
	}
	c.facts = Facts{Blocks: map[uint64]common.Hash{}}
	for _, event := range events {
		log := event.Log
		c.enter(log)
		c.addFacts(event)
		if err := c.totals.Add(event); err != nil {
			return Facts{}, fmt.Errorf("%w: block %d: %w", ErrBadLogs, log.BlockNumber, err)
		}
	}
	for i := range inherited {
		if err := c.addInherited(&inherited[i]); err != nil {
			return Facts{}, err
		}
	}
	return c.facts, nil
}

// enter moves on to a log's block and transaction.
func (c *collector) enter(log *types.Log) {
	c.finish(log.BlockNumber)
	c.at = Place{max(c.at.Pos, PosOf(c.side, log.BlockNumber)), log.TxHash, log.BlockTimestamp}
	c.facts.Blocks[log.BlockNumber] = log.BlockHash
}

// finish records the totals so far in the summaries of the blocks before the given one.
func (c *collector) finish(block uint64) {
	for ; len(c.unfinished) > 0 && c.unfinished[0].Number < block; c.unfinished = c.unfinished[1:] {
		c.unfinished[0].Totals = c.totals
	}
}

// addFacts must be called before the event is added to the totals.
func (c *collector) addFacts(event bridge.Event) {
	switch e := event.Value.(type) {
	case bridge.Queued:
		item := Item{c.next(), e.Lane, e.Number(), e.Entry}
		c.facts.Sent = append(c.facts.Sent, Sent{item, fingerprint(e.Before.Hash), c.totals.Outbox[e.Lane].Value, e.Ref})
	case bridge.Delivery:
		for i, result := range e.Results {
			item := Item{c.next(), e.Lane, e.First() + uint64(i), e.Entries[i]}
			c.facts.Consumed = append(c.facts.Consumed, Consumed{Item: item, Outcome: result.Outcome, Refund: result.Refund})
		}
	case bridge.Debt:
		c.facts.Debts = append(c.facts.Debts, Debt{c.next(), e.Creditor, e.Change, e.Paid, e.Remaining > 0 || e.Restored, false, clears(e)})
	case bridge.Repair:
		for lane, cursor := range e.Cursors {
			if from := c.totals.Inbox[lane].Count; cursor.Count < from {
				c.facts.Rewinds = append(c.facts.Rewinds, Rewind{c.next().Pos, lane, from, cursor.Count})
			}
		}
		for _, word := range e.Voids {
			c.facts.Voids = append(c.facts.Voids, Voids{c.next().Pos, int(word.Lane), word.Index, common.BigToHash(word.Bits)})
		}
	}
}

func (c *collector) next() Place {
	c.at.Pos++
	return c.at
}
