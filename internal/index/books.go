package index

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// ErrBadLogs means that a node left a log out, or made one up.
var ErrBadLogs = errors.New("the node's logs do not add up to the contract's own counts")

// Books are one end's totals, as its logs add up. Every event that the index stores moves one of them, so a
// missing log shows when they are compared with the contract's:
//
//	Queued, Delivered             a lane's count and hash
//	Voided                        the inbox's value, which leaves void entries out
//	Skipped                       its refund would be Queued without it
//	Parked, DebtPaid, DebtVoided  the sum owed
//	Repaired                      the epoch
type Books struct {
	Outbox, Inbox [protocol.Lanes]Tally
	Owed          protocol.Amount
	Epoch         uint64
}

// Tally is a prefix of a lane, and its value.
type Tally struct {
	protocol.Position
	Value protocol.Amount
}

func tallyOf(count uint64, hash common.Hash, value *big.Int) Tally {
	return Tally{protocol.Position{Count: count, Hash: hash}, protocol.Amount(value.Uint64())}
}

func openingBooks(deployment protocol.Deployment, side Side) (books Books) {
	outbox, inbox := deployment.Route(side.Outbound()).Origin(), deployment.Route(side.Other().Outbound()).Origin()
	for lane := range protocol.Lanes {
		books.Outbox[lane].Position, books.Inbox[lane].Position = outbox[lane], inbox[lane]
	}
	return books
}

// books are the totals by the contract's own word.
func (s *State) books() Books {
	books := Books{Owed: s.Owed, Epoch: s.Epoch}
	for lane := range protocol.Lanes {
		sent, cursor := s.Outbox[lane], s.Cursors[lane]
		books.Outbox[lane], books.Inbox[lane] = tallyOf(sent.Count, sent.Hash, sent.Value), tallyOf(cursor.Count, cursor.Hash, cursor.Value)
	}
	return books
}

// clerk turns one ledger's logs into facts, and keeps the books.
type clerk struct {
	side   Side
	bridge chain.Bridge
	books  Books
	facts  Facts

	at Place // of the last fact
	// notes are outcomes that have been logged ahead of their Delivered event, by number.
	notes map[uint64]*Consumed
	skip  *Consumed // the note whose refund comes next
}

var minter = bindings.NewMinter()

var entries = map[common.Hash]func(*clerk, *types.Log) error{
	chain.QueuedTopic:                    (*clerk).queued,
	topic("Delivered"):                   decoding(chain.Endpoint.UnpackDeliveredEvent, (*clerk).delivered),
	topic("Voided"):                      decoding(chain.Endpoint.UnpackVoidedEvent, (*clerk).voided),
	topic("Parked"):                      decoding(chain.Endpoint.UnpackParkedEvent, (*clerk).parked),
	topic("DebtPaid"):                    decoding(chain.Endpoint.UnpackDebtPaidEvent, (*clerk).debtPaid),
	topic("DebtVoided"):                  decoding(chain.Endpoint.UnpackDebtVoidedEvent, (*clerk).debtVoided),
	topic("Repaired"):                    decoding(chain.Endpoint.UnpackRepairedEvent, (*clerk).repaired),
	minter.GetABI().Events["Skipped"].ID: decoding(minter.UnpackSkippedEvent, (*clerk).skipped),
}

func topic(event string) common.Hash { return chain.Endpoint.GetABI().Events[event].ID }

func decoding[Event any](unpack func(*types.Log) (*Event, error), enter func(*clerk, *Event) error) func(*clerk, *types.Log) error {
	return func(c *clerk, log *types.Log) error {
		event, err := unpack(log)
		if err != nil {
			return err
		}
		return enter(c, event)
	}
}

// enter takes the logs of whole blocks, whose BlockTimestamp is set.
func (c *clerk) enter(logs []types.Log) error {
	c.notes = map[uint64]*Consumed{}
	for i := range logs {
		log := &logs[i]
		if len(log.Topics) == 0 || entries[log.Topics[0]] == nil {
			continue
		}
		// Left to itself, the decoder would hand back an event with nil numbers.
		if log.Address != c.bridge.Bridge || (len(log.Data) == 0 && log.Topics[0] != topic("Voided")) {
			return fmt.Errorf("%w: block %d has a log that the bridge cannot have made", ErrBadLogs, log.BlockNumber)
		}
		c.at = Place{max(c.at.Pos, PosOf(c.side, log.BlockNumber)), log.TxHash, log.BlockTimestamp}
		if err := entries[log.Topics[0]](c, log); err != nil {
			return fmt.Errorf("%w: block %d: %w", ErrBadLogs, log.BlockNumber, err)
		}
	}
	if len(c.notes) > 0 {
		return fmt.Errorf("%w: an outcome has no delivery", ErrBadLogs)
	}
	return nil
}

func (c *clerk) next() Place {
	c.at.Pos++
	return c.at
}

func (c *clerk) queued(log *types.Log) error {
	queued, err := c.bridge.ParseQueued(log)
	if err != nil {
		return err
	}
	lane := &c.books.Outbox[queued.Lane]
	if queued.Before != lane.Position {
		return fmt.Errorf("entry %d of lane %d does not follow the one before", queued.Before.Count+1, queued.Lane)
	}
	*lane = Tally{lane.Extend(queued.Entry), lane.Value + queued.Amount}
	if (queued.Kind == protocol.Refund) != (c.skip != nil) {
		return errors.New("skips and refunds do not pair up")
	}
	if c.skip != nil {
		c.skip.Refund, c.skip = lane.Count, nil
	}
	c.facts.Sent = append(c.facts.Sent, Sent{Item{c.next(), queued.Lane, lane.Count, queued.Entry}, fingerprint(queued.Before.Hash), queued.Ref})
	return nil
}

func (c *clerk) delivered(event *bindings.VaultDelivered) error {
	delivered, err := protocol.UnpackEntries(event.Entries)
	if err != nil || event.Lane >= protocol.Lanes {
		return errors.New("a delivery is malformed")
	}
	lane := &c.books.Inbox[event.Lane]
	for _, entry := range delivered {
		lane.Position = lane.Extend(entry)
		var consumed Consumed
		if note := c.notes[lane.Count]; note != nil {
			consumed = *note
			delete(c.notes, lane.Count)
		}
		if consumed.Outcome != Voided {
			lane.Value += entry.Amount
		}
		consumed.Item = Item{c.next(), int(event.Lane), lane.Count, entry}
		c.facts.Consumed = append(c.facts.Consumed, consumed)
	}
	if lane.Count != event.Count || lane.Hash != event.Hash || len(c.notes) > 0 {
		return fmt.Errorf("the delivery up to %d of lane %d does not follow the one before", event.Count, event.Lane)
	}
	return nil
}

func (c *clerk) voided(event *bindings.VaultVoided) error {
	c.notes[event.Number] = &Consumed{Outcome: Voided}
	return nil
}

func (c *clerk) skipped(event *bindings.MinterSkipped) error {
	c.skip = &Consumed{Outcome: Refused}
	if event.Reason != 0 {
		c.skip.Outcome = Expired
	}
	c.notes[event.Number] = c.skip
	return nil
}

func (c *clerk) parked(event *bindings.VaultParked) error {
	c.notes[event.Number] = &Consumed{Outcome: Parked}
	return c.owe(event.Creditor, event.Amount.Int64(), false)
}

func (c *clerk) debtPaid(event *bindings.VaultDebtPaid) error {
	return c.owe(event.Creditor, -event.Amount.Int64(), true)
}

func (c *clerk) debtVoided(event *bindings.VaultDebtVoided) error {
	return c.owe(event.Creditor, -event.Amount.Int64(), false)
}

func (c *clerk) owe(creditor common.Address, change int64, paid bool) error {
	if int64(c.books.Owed)+change < 0 {
		return errors.New("more was settled than was owed")
	}
	c.books.Owed += protocol.Amount(change)
	c.facts.Debts = append(c.facts.Debts, Debt{c.next(), creditor, change, paid})
	return nil
}

func (c *clerk) repaired(event *bindings.VaultRepaired) error {
	c.books.Epoch++
	for lane, cursor := range event.Plan.Cursors {
		if c.books.Inbox[lane].Hash != event.Plan.Found[lane] {
			return fmt.Errorf("a repair found lane %d elsewhere than its deliveries left it", lane)
		}
		c.books.Inbox[lane] = tallyOf(cursor.Count, cursor.Hash, cursor.Value)
	}
	for _, word := range event.Plan.Voids {
		c.facts.Voids = append(c.facts.Voids, Voids{c.next().Pos, int(word.Lane), word.Index, common.BigToHash(word.Bits)})
	}
	return nil
}
