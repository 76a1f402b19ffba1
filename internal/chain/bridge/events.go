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
	OfferedTopic      = Endpoint.GetABI().Events["Offered"].ID
	FeesPaidTopic     = Endpoint.GetABI().Events["FeesPaid"].ID
	NotForwardedTopic = Endpoint.GetABI().Events["NotForwarded"].ID
	LotsGivenTopic    = Minter.GetABI().Events["LotsGiven"].ID
	FilledTopic       = Minter.GetABI().Events["Filled"].ID
	RepaidTopic       = Minter.GetABI().Events["Repaid"].ID
	NotRepaidTopic    = Minter.GetABI().Events["NotRepaid"].ID
	HeldTopic         = Forwarder.GetABI().Events["Held"].ID
	ForwardedTopic    = Forwarder.GetABI().Events["Forwarded"].ID
	ReturnedTopic     = Forwarder.GetABI().Events["Returned"].ID
)

// These list events for use in a log filter.
var (
	// QueueTopics are about the queuing of a chunk's entries.
	QueueTopics = []common.Hash{QueuedTopic, OfferedTopic}
	// DeliveryTopics are about the delivery of a chunk's entries.
	DeliveryTopics = []common.Hash{DeliveredTopic, SkippedTopic, ParkedTopic, RepaidTopic, NotRepaidTopic, HeldTopic, NotForwardedTopic}
	// TableTopics are about the tables to which deliveries refer. They have no chunk: see Bridge.Recipients.
	TableTopics = []common.Hash{RecipientsTopic, LotsGivenTopic}
	// TransferTopics are all that record transfers, debts and cures.
	TransferTopics = slices.Concat(QueueTopics, DeliveryTopics, TableTopics, []common.Hash{
		RepairedTopic, DebtPaidTopic, DebtStruckTopic, DebtRestoredTopic, CorrectedTopic, LossSharedTopic,
		FilledTopic, FeesPaidTopic, ForwardedTopic, ReturnedTopic,
	})
)

// Sources lists the contracts that log those events, for use in a log filter.
func (b Bridge) Sources() []common.Address {
	sources := append(b.Ends(), b.Inbox, b.Custodian)
	if b.Forwarder != (common.Address{}) {
		sources = append(sources, b.Forwarder)
	}
	return sources
}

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

	// Filler paid a fast deposit's recipient. It was minted the entry if that is credited, and otherwise has lost it.
	// Nothing shows that a node has left this out, but Bridge.FillOf tells of a fill until its delivery.
	Filler common.Address
	// An onward burn that is not void has one of these. Its dollars went to the Forwarder, which holds them as transfer
	// number - Parcel.First, or else they were paid to its refund address or parked for it.
	Parcel       *protocol.Parcel
	NotForwarded bool
}

// fits reports whether an inbox could have done this with an entry.
//
// SECURITY: the lane's hash covers an entry's kind but not its result, and readers rely on the two fitting together.
func (r Result) fits(number uint64, entry protocol.Entry) bool {
	switch {
	case r.Outcome == protocol.Voided:
		return r == Result{Outcome: protocol.Voided}
	case r.Filler != common.Address{} && entry.Kind != protocol.FastDeposit:
		return false
	case r.Parcel != nil:
		return r.Outcome == protocol.Credited && !r.NotForwarded && entry.Kind == protocol.OnwardBurn && holds(r.Parcel, number, entry)
	case r.NotForwarded != (entry.Kind == protocol.OnwardBurn):
		return false
	case entry.Kind.IsDeposit():
		return r.Outcome != protocol.Parked
	}
	return !r.Outcome.Skipped()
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
	// Value is a Queued, a Delivery, a Debt, a Paused, a Repair, a Correction, the Ratio of a LossShared, a Filled,
	// a FeesPaid, the protocol.Parcel of a Held, a Forwarded or a Returned. A log of several queued entries gives several events.
	Value any
}

// Decode turns the bridge's logs, in ledger order, into events. It leaves out the logs that do not concern transfers.
//
// For an entry that is neither credited nor void, Parked or Skipped is logged before the Delivered event that lists it,
// with the same lane and chunk. Decode joins them into one Delivery, so the logs must be those of whole transactions, or
// of whole chunks of QueueTopics, and of DeliveryTopics with their tables in any place. It fails if one of them is missing.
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
	lane   common.Hash // as a topic
	number uint64
}

var (
	errLoneOutcome = errors.New("an outcome has no delivery")
	errNoLot       = errors.New("the log of a fast deposit's lot is missing or false")
)

// decoder remembers what has been logged ahead of a Queued or a Delivered event.
type decoder struct {
	contracts Bridge
	sources   []common.Address
	results   map[entryID]*Result
	lots      protocol.Lots
	offers    map[common.Hash]offered
}

func (b Bridge) newDecoder() *decoder {
	return &decoder{contracts: b, sources: b.Sources(), results: map[entryID]*Result{}, offers: map[common.Hash]offered{}}
}

// result returns what is known so far of an entry in the lane of a log.
func (d *decoder) result(log *types.Log, number uint64) *Result {
	id := entryID{log.Topics[1], number}
	if d.results[id] == nil {
		d.results[id] = new(Result)
	}
	return d.results[id]
}

func (d *decoder) finish() error {
	if len(d.results) > 0 {
		return errLoneOutcome
	}
	return nil
}

func (d *decoder) decode(log *types.Log) (value any, err error) {
	if len(log.Topics) == 0 || !slices.Contains(d.sources, log.Address) {
		return nil, errors.New("it has a log that the bridge cannot have made")
	}
	switch log.Topics[0] {
	case QueuedTopic:
		run, err := d.contracts.ParseQueued(log)
		if err == nil {
			err = d.attachOffers(&run)
		}
		return run, err
	case OfferedTopic:
		return nil, d.noteOffered(log)
	case RepaidTopic, NotRepaidTopic:
		return nil, d.noteFiller(log)
	case NotForwardedTopic:
		return nil, d.noteNotForwarded(log)
	case HeldTopic:
		return d.noteHeld(log)
	case ForwardedTopic:
		return ParseForwarded(log)
	case ReturnedTopic:
		return ParseReturned(log)
	case FilledTopic:
		return ParseFilled(log)
	case FeesPaidTopic:
		return ParseFeesPaid(log)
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
		if err == nil {
			result := d.result(log, debt.Number)
			result.Outcome, result.Position = protocol.Parked, debt.Position
		}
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
		result := d.result(log, event.Number)
		if result.Outcome, result.Refund = protocol.Refused, event.Refund; event.Reason != 0 {
			result.Outcome = protocol.Expired
		}
	}
	return nil, nil
}

// setResults takes the results that were logged. The mask has the entries that were skipped or parked.
func (r *Run) setResults(mask *big.Int, results map[entryID]*Result) error {
	logged := new(big.Int)
	for id, result := range results {
		if id.lane != topicOf(uint64(r.Lane)) || !r.Has(id.number) {
			return errLoneOutcome
		}
		if r.Results[id.number-r.First()] = *result; result.Outcome != protocol.Credited {
			logged.SetBit(logged, int(id.number-r.First()), 1)
		}
	}
	// SECURITY: without this, a node that left out an outcome's log would make that entry look credited.
	if logged.Cmp(mask) != 0 {
		return fmt.Errorf("the logs of what became of entries %d to %d of lane %d are missing or false", r.First(), r.End.Count, r.Lane)
	}
	return nil
}
