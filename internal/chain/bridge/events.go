package bridge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// The first topic of each event that concerns transfers.
var (
	QueuedTopic       = Endpoint.GetABI().Events["Queued"].ID
	DeliveredTopic    = Endpoint.GetABI().Events["Delivered"].ID
	RecipientsTopic   = Endpoint.GetABI().Events["Recipients"].ID
	PausedTopic       = Endpoint.GetABI().Events["Paused"].ID
	ResumedTopic      = Endpoint.GetABI().Events["Resumed"].ID
	SkippedTopic      = Minter.GetABI().Events["Skipped"].ID
	RepairedTopic     = Inbox.GetABI().Events["Repaired"].ID
	ParkedTopic       = Escrow.GetABI().Events["Parked"].ID
	DebtPaidTopic     = Escrow.GetABI().Events["DebtPaid"].ID
	DebtStruckTopic   = Escrow.GetABI().Events["DebtStruck"].ID
	DebtRestoredTopic = Escrow.GetABI().Events["DebtRestored"].ID
	CorrectedTopic    = Escrow.GetABI().Events["Corrected"].ID
	LossSharedTopic   = Escrow.GetABI().Events["LossShared"].ID
)

// DeliveryTopics lists the events about the delivery of a chunk's entries. Recipients has no chunk: see Bridge.Recipients.
var DeliveryTopics = []common.Hash{DeliveredTopic, SkippedTopic, ParkedTopic}

// TransferTopics lists the events that record transfers, debts and cures, for use in a log filter.
var TransferTopics = []common.Hash{
	QueuedTopic, DeliveredTopic, RecipientsTopic, SkippedTopic, RepairedTopic,
	ParkedTopic, DebtPaidTopic, DebtStruckTopic, DebtRestoredTopic, CorrectedTopic, LossSharedTopic,
}

// Sources lists the contracts that log those events, for use in a log filter.
func (b Bridge) Sources() []common.Address { return append(b.Ends(), b.Inbox, b.Custodian) }

// ChunkFilter selects the given events of some chunks of a lane, which bounds the reply whatever the blocks hold.
// The caller adds the blocks.
func (b Bridge) ChunkFilter(events []common.Hash, lane int, chunks ...uint64) ethereum.FilterQuery {
	topics := make([]common.Hash, len(chunks))
	for i, chunk := range chunks {
		topics[i] = topicOf(chunk)
	}
	return ethereum.FilterQuery{Addresses: b.Sources(), Topics: [][]common.Hash{events, {topicOf(uint64(lane))}, topics}}
}

func topicOf(value uint64) (topic common.Hash) {
	binary.BigEndian.PutUint64(topic[common.HashLength-8:], value)
	return topic
}

// Delivery is a Delivered event.
type Delivery struct{ Run }

// Result is what an inbox did with one entry.
type Result struct {
	Outcome protocol.Outcome
	Refund  uint64 // if the entry was skipped, the number of its refund in the same lane of Brindle's outbox
	// Position is where a parked entry lies in its creditor's line.
	Position protocol.Amount
}

// Repair is a Repaired event. Its Epoch is the one that it ended.
type Repair struct {
	bindings.IInboxRepair
	Previous         [protocol.Lanes]bindings.Tally // the cursors that it found
	PreviousRepairAt uint64                         // a block, or zero
}

// ParseRepair decodes a Repaired event.
func ParseRepair(log *types.Log) (Repair, error) {
	event, err := Inbox.UnpackRepairedEvent(log)
	if err != nil || len(event.Call) < 4 {
		return Repair{}, errors.Join(impossible("Repaired"), err)
	}
	arguments, err := Inbox.GetABI().Methods["repair"].Inputs.Unpack(event.Call[4:])
	if err != nil {
		return Repair{}, fmt.Errorf("decode a repair's plan: %w", err)
	}
	return Repair{*abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair), event.Previous, event.PreviousRepairAt}, nil
}

func impossible(event string) error {
	return fmt.Errorf("the node sent a %s event that the bridge cannot have logged", event)
}

// Correction is a Corrected event. The logs just before it say what the admin corrected.
type Correction struct{ Number, PreviousAt uint64 }

// Paused is true for a Paused event, and false for a Resumed event.
type Paused bool

// Event is a log that concerns transfers, with its decoded value.
type Event struct {
	Log *types.Log
	// Value is a Queued, a Delivery, a Debt, a Paused, a Repair, a Correction or the Ratio of a LossShared.
	// A log of several queued entries gives several events.
	Value any
}

// Decode turns the bridge's logs, in ledger order, into events. It leaves out the logs that do not concern transfers.
//
// For an entry that is neither credited nor void, Parked or Skipped is logged before the Delivered event that lists it,
// with the same lane and chunk. Decode joins them into one Delivery, so the logs must be those of whole transactions, or
// of whole chunks of DeliveryTopics with their Recipients in any place. It fails if one of them is missing.
func (b Bridge) Decode(logs []types.Log) ([]Event, error) {
	events, d, known := make([]Event, 0, len(logs)), b.newDecoder(), tablesIn(logs)
	for i := range logs {
		log := &logs[i]
		value, err := d.decode(log)
		switch run, isRun := value.(Run); {
		case err != nil || value == nil:
		case !isRun:
			events = append(events, Event{log, value})
		case run.Notes == nil:
			err = known.resolve(&run)
			events = append(events, Event{log, Delivery{run}})
		default:
			for _, queued := range run.Queued() {
				events = append(events, Event{log, queued})
			}
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", log.BlockNumber, err)
		}
	}
	return events, d.finish()
}

// ParseRuns decodes the Queued and Delivered events among some logs. It does not resolve them.
func (b Bridge) ParseRuns(logs []types.Log) (runs []Run, _ error) {
	d := b.newDecoder()
	for i := range logs {
		value, err := d.decode(&logs[i])
		if err != nil {
			return nil, err
		}
		if run, isRun := value.(Run); isRun {
			runs = append(runs, run)
		}
	}
	return runs, d.finish()
}

type entryID struct {
	lane   int
	number uint64
}

var errLoneOutcome = errors.New("an outcome has no delivery")

// decoder remembers the results that have been logged ahead of their Delivered event.
type decoder struct {
	contracts Bridge
	sources   []common.Address
	results   map[entryID]Result
}

func (b Bridge) newDecoder() decoder { return decoder{b, b.Sources(), map[entryID]Result{}} }

func (d decoder) finish() error {
	if len(d.results) > 0 {
		return errLoneOutcome
	}
	return nil
}

func (d decoder) decode(log *types.Log) (value any, err error) {
	if len(log.Topics) == 0 || !slices.Contains(d.sources, log.Address) {
		return nil, errors.New("it has a log that the bridge cannot have made")
	}
	switch log.Topics[0] {
	case QueuedTopic:
		return d.contracts.ParseQueued(log)
	case DeliveredTopic:
		defer clear(d.results)
		return d.contracts.parseDelivered(log, d.results)
	case PausedTopic, ResumedTopic:
		return Paused(log.Topics[0] == PausedTopic), nil
	case RepairedTopic:
		return ParseRepair(log)
	case DebtPaidTopic, DebtStruckTopic, DebtRestoredTopic:
		return ParseDebt(log)
	case ParkedTopic:
		debt, err := ParseDebt(log)
		d.results[entryID{debt.Lane, debt.Number}] = Result{Outcome: protocol.Parked, Position: debt.Position}
		return debt, err
	case CorrectedTopic:
		event, err := Escrow.UnpackCorrectedEvent(log)
		if err != nil || len(log.Data) == 0 {
			return nil, impossible("Corrected")
		}
		return Correction{event.Number, event.PreviousAt}, nil
	case LossSharedTopic:
		event, err := Escrow.UnpackLossSharedEvent(log)
		if err != nil || len(log.Data) == 0 {
			return nil, impossible("LossShared")
		}
		return Ratio(event.Ratio), nil
	case SkippedTopic:
		event, err := Minter.UnpackSkippedEvent(log)
		if err != nil || len(log.Data) == 0 {
			return nil, impossible("Skipped")
		}
		result := Result{Outcome: protocol.Refused, Refund: event.Refund}
		if event.Reason != 0 {
			result.Outcome = protocol.Expired
		}
		d.results[entryID{int(event.Lane), event.Number}] = result
	}
	return nil, nil
}

// setUncredited takes the results of the entries that were skipped or parked.
func (r *Run) setUncredited(mask *big.Int, results map[entryID]Result) error {
	logged := new(big.Int)
	for id, result := range results {
		if id.lane != r.Lane || !r.Has(id.number) {
			return errLoneOutcome
		}
		r.Results[id.number-r.First()] = result
		logged.SetBit(logged, int(id.number-r.First()), 1)
	}
	// SECURITY: without this, a node that left out an outcome's log would make that entry look credited.
	if logged.Cmp(mask) != 0 {
		return fmt.Errorf("the logs of what became of entries %d to %d of lane %d are missing or false", r.First(), r.End.Count, r.Lane)
	}
	return nil
}
