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

// This file holds all of the code that knows how the contracts log transfers.

var minterEvents = bindings.NewMinter()

// The first topic of each event that concerns transfers.
var (
	QueuedTopic     = Endpoint.GetABI().Events["Queued"].ID
	DeliveredTopic  = Endpoint.GetABI().Events["Delivered"].ID
	ParkedTopic     = Endpoint.GetABI().Events["Parked"].ID
	DebtPaidTopic   = Endpoint.GetABI().Events["DebtPaid"].ID
	DebtVoidedTopic = Endpoint.GetABI().Events["DebtVoided"].ID
	RepairedTopic   = Endpoint.GetABI().Events["Repaired"].ID
	voidedTopic     = Endpoint.GetABI().Events["Voided"].ID
	PausedTopic     = Endpoint.GetABI().Events["Paused"].ID
	ResumedTopic    = Endpoint.GetABI().Events["Resumed"].ID
	skippedTopic    = minterEvents.GetABI().Events["Skipped"].ID
)

// DeliveryTopics lists the events that an inbox logs about the entries of a chunk.
var DeliveryTopics = []common.Hash{DeliveredTopic, voidedTopic, skippedTopic, ParkedTopic}

// TransferTopics lists the events that record transfers, debts and repairs, for use in a log filter.
var TransferTopics = []common.Hash{QueuedTopic, DeliveredTopic, voidedTopic, skippedTopic, ParkedTopic, DebtPaidTopic, DebtVoidedTopic, RepairedTopic}

// Run is a Queued or a Delivered event: between 1 and 64 consecutive entries of one chunk of a lane.
type Run struct {
	Lane    int
	Before  Tally             // the lane before the first entry
	End     protocol.Position // the lane after the last entry
	Entries []protocol.Entry
	Refs    []common.Hash // of each entry, if they were queued
	// uncredited has bit (number-1)%64 set for each delivered entry that was voided, skipped or parked.
	uncredited uint64
	Results    []Result // for each entry, if they were delivered and the run came from Decode or a LaneReader

	Block     uint64
	BlockHash common.Hash
	Tx        common.Hash
	Index     uint // of the log in its block

	// Checked is set by LaneReader.Find if the contract's tip, or the next log in the reply, confirms the entries.
	Checked bool
}

// First is the number of the first entry.
func (r Run) First() uint64 { return r.Before.Count + 1 }

// Has reports whether the entry with that number is in the run.
func (r Run) Has(number uint64) bool { return r.Before.Count < number && number <= r.End.Count }

// Entry returns the entry with that number, which must be in the run.
func (r Run) Entry(number uint64) protocol.Entry { return r.Entries[number-r.First()] }

// At returns the lane as it was with count entries, which must be between Before.Count and End.Count. The value
// counts every entry, as an outbox does. An inbox leaves out those that it voids.
func (r Run) At(count uint64) Tally {
	if count == r.Before.Count {
		return r.Before
	}
	position, value := r.Before.Position, uint64(0)
	for _, entry := range r.Entries[:count-r.Before.Count] {
		position, value = position.Extend(entry), value+uint64(entry.Amount)
	}
	return Tally{position, new(big.Int).Add(r.Before.Value, new(big.Int).SetUint64(value)), r.Block}
}

// Queued lists the entries of a Queued event one by one.
func (r Run) Queued() []Queued {
	entries, position := make([]Queued, len(r.Refs)), r.Before.Position
	for i, ref := range r.Refs {
		entries[i] = Queued{r.Entries[i], r.Lane, position, ref, r.Block, r.BlockHash, r.Tx}
		position = position.Extend(r.Entries[i])
	}
	return entries
}

// Queued is one entry of an outbox.
type Queued struct {
	protocol.Entry
	Lane int
	// Before is the end of the lane before this entry was appended.
	Before    protocol.Position
	Ref       common.Hash
	Block     uint64
	BlockHash common.Hash
	Tx        common.Hash
}

// Number is the entry's number in its lane, counting from 1.
func (q Queued) Number() uint64 { return q.Before.Count + 1 }

// ChunkFilter selects the given events of some chunks of a lane, which bounds the reply whatever the blocks hold.
// The caller adds the blocks.
func (b Bridge) ChunkFilter(events []common.Hash, lane int, chunks ...uint64) ethereum.FilterQuery {
	topics := make([]common.Hash, len(chunks))
	for i, chunk := range chunks {
		topics[i] = topicOf(chunk)
	}
	return ethereum.FilterQuery{Addresses: []common.Address{b.Bridge}, Topics: [][]common.Hash{events, {topicOf(uint64(lane))}, topics}}
}

func topicOf(value uint64) (topic common.Hash) {
	binary.BigEndian.PutUint64(topic[common.HashLength-8:], value)
	return topic
}

// The data of both events is a Tally in four words, and then the offset, the length and the bytes of the entries.
// Delivered has one more word after the Tally, which marks the entries that were not credited.
// Decoding them by hand lets ParseRun check every word's range, which the generated bindings do not.
const (
	wordSize   = common.HashLength
	runHeader  = 6 * wordSize
	recordSize = protocol.EntrySize + common.HashLength
)

var errImpossibleRun = errors.New("the node sent a log of entries that the bridge cannot have made")

// ParseRun decodes a Queued or a Delivered event. It refuses one from any other contract.
func (b Bridge) ParseRun(log *types.Log) (Run, error) {
	if log.Address != b.Bridge || len(log.Topics) < 3 || len(log.Data) < runHeader {
		return Run{}, errImpossibleRun
	}
	size, header, valid := uint64(recordSize), runHeader, log.Topics[0] == QueuedTopic
	var uncredited uint64
	if log.Topics[0] == DeliveredTopic && len(log.Data) >= runHeader+wordSize {
		uncredited = binary.BigEndian.Uint64(log.Data[5*wordSize-8:])
		size, header, valid = protocol.EntrySize, runHeader+wordSize, common.Hash(log.Data[4*wordSize:]) == topicOf(uncredited)
	}
	number := func(word []byte) uint64 {
		value := binary.BigEndian.Uint64(word[wordSize-8 : wordSize])
		valid = valid && common.Hash(word) == topicOf(value) && value < 1<<63
		return value
	}
	data, body := log.Data, log.Data[header:]
	lane, chunk, length := number(log.Topics[1][:]), number(log.Topics[2][:]), number(data[header-wordSize:])
	before := Tally{
		Position: protocol.Position{Count: number(data), Hash: common.Hash(data[3*wordSize:])},
		Value:    new(big.Int).SetBytes(data[wordSize : 2*wordSize]), Block: number(data[2*wordSize:]),
	}
	if !valid || lane >= protocol.Lanes || length == 0 || length%size != 0 || length > uint64(len(body)) || before.Block > log.BlockNumber ||
		protocol.ChunkOf(before.Count+1) != chunk || protocol.ChunkOf(before.Count+length/size) != chunk {
		return Run{}, errImpossibleRun
	}

	run := Run{Lane: int(lane), Before: before, End: before.Position, Block: log.BlockNumber, BlockHash: log.BlockHash, Tx: log.TxHash, Index: log.Index}
	run.uncredited = uncredited
	for record := range slices.Chunk(body[:length], int(size)) {
		entry := protocol.UnpackEntry(record)
		run.Entries, run.End = append(run.Entries, entry), run.End.Extend(entry)
		if size == recordSize {
			run.Refs = append(run.Refs, common.Hash(record[protocol.EntrySize:]))
		}
	}
	return run, nil
}

// Delivery is a Delivered event whose Results are known.
type Delivery struct{ Run }

// Result is what an inbox did with one entry.
type Result struct {
	Outcome protocol.Outcome
	Refund  uint64 // if the entry was skipped, the number of its refund in the same lane of Brindle's outbox
}

// Debt is a change in what the Vault owes one creditor.
type Debt struct {
	Creditor common.Address
	// Change is positive when a payout was parked, or a repair restored a debt. It is negative when the debt was paid or a
	// repair voided it.
	Change         int64
	Paid, Restored bool
	// Remaining is what a payment left unpaid. Only a payment that leaves nothing ends the creditor's parked payouts.
	Remaining protocol.Amount
	// AfterRepair is what the creditor was owed once a repair had voided or restored this sum.
	AfterRepair protocol.Amount
	// Payment is the number of a payment to this creditor, and PreviousPaidAt is the block of the one before it.
	Payment, PreviousPaidAt uint64
	// Lane and Number identify the payout that was parked.
	Lane   int
	Number uint64
}

// ParseDebt decodes a Parked, DebtPaid or DebtVoided event.
func ParseDebt(log *types.Log) (Debt, error) {
	switch {
	case len(log.Topics) == 0 || len(log.Data) == 0:
	case log.Topics[0] == ParkedTopic:
		if e, err := Endpoint.UnpackParkedEvent(log); err == nil {
			return Debt{Creditor: e.Creditor, Change: e.Amount.Int64(), Lane: int(e.Lane), Number: e.Number}, nil
		}
	case log.Topics[0] == DebtPaidTopic:
		if e, err := Endpoint.UnpackDebtPaidEvent(log); err == nil {
			return Debt{
				Creditor: e.Creditor, Change: -e.Amount.Int64(), Paid: true, Remaining: protocol.Amount(e.Remaining.Uint64()),
				Payment: e.Payment.Uint64(), PreviousPaidAt: e.PreviousPaidAt,
			}, nil
		}
	default:
		if e, err := Endpoint.UnpackDebtVoidedEvent(log); err == nil {
			return Debt{Creditor: e.Creditor, Change: -e.Amount.Int64(), Restored: e.Amount.Sign() < 0, AfterRepair: protocol.Amount(e.Remaining.Uint64())}, nil
		}
	}
	return Debt{}, errors.New("the node sent a debt event that the contract cannot have logged")
}

// Repair is a Repaired event. Its Epoch is the one that it ended.
type Repair struct {
	bindings.IInboxRepair
	Previous         [protocol.Lanes]bindings.Tally // the cursors that it found
	PreviousRepairAt uint64                         // a block, or zero
	Struck           []bindings.IVaultDebt          // the debts that it voided (or restored, if negative), if it was the Vault's
}

// ParseRepair decodes a Repaired event of either contract.
func ParseRepair(log *types.Log) (Repair, error) {
	event, err := Endpoint.UnpackRepairedEvent(log)
	if err != nil || len(event.Call) < 4 {
		return Repair{}, errors.Join(errors.New("the node sent a Repaired event that the bridge cannot have logged"), err)
	}
	method := minterEvents.GetABI().Methods["repair"]
	if vault := Endpoint.GetABI().Methods["repair"]; slices.Equal(event.Call[:4], vault.ID) {
		method = vault
	}
	arguments, err := method.Inputs.Unpack(event.Call[4:])
	if err != nil {
		return Repair{}, fmt.Errorf("decode a repair's plan: %w", err)
	}
	repair := Repair{*abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair), event.Previous, event.PreviousRepairAt, nil}
	if len(arguments) > 1 {
		repair.Struck = *abi.ConvertType(arguments[1], new([]bindings.IVaultDebt)).(*[]bindings.IVaultDebt)
	}
	return repair, nil
}

// Paused is true for a Paused event, and false for a Resumed event.
type Paused bool

// Event is a log that concerns transfers, with its decoded value.
type Event struct {
	Log *types.Log
	// Value is a Queued, a Delivery, a Debt, a Paused or a Repair. A log of several queued entries gives several events.
	Value any
}

// Decode turns the bridge's logs, in ledger order, into events. It leaves out the logs that do not concern transfers.
//
// An inbox logs nothing for an entry that it credits. For any other entry it logs Voided, Parked or Skipped, before
// the Delivered event that lists the entry and with the same lane and chunk. Decode joins them into one Delivery, so
// the logs must be those of whole transactions, or of whole chunks of DeliveryTopics. It fails if one of them is missing.
func (b Bridge) Decode(logs []types.Log) ([]Event, error) {
	events, d := make([]Event, 0, len(logs)), decoder{Bridge: b, results: map[entryID]*Result{}}
	for i := range logs {
		log := &logs[i]
		if len(log.Topics) == 0 || log.Address != b.Bridge {
			return nil, fmt.Errorf("block %d has a log that the bridge cannot have made", log.BlockNumber)
		}
		if log.Topics[0] == QueuedTopic {
			run, err := b.ParseRun(log)
			if err != nil {
				return nil, fmt.Errorf("block %d: %w", log.BlockNumber, err)
			}
			for _, queued := range run.Queued() {
				events = append(events, Event{log, queued})
			}
			continue
		}
		value, err := d.decode(log)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", log.BlockNumber, err)
		}
		if value != nil {
			events = append(events, Event{log, value})
		}
	}
	if len(d.results) > 0 {
		return nil, errors.New("an outcome has no delivery")
	}
	return events, nil
}

// parseRuns decodes the Queued and Delivered events among some logs, without listing the entries one by one.
func (b Bridge) parseRuns(logs []types.Log) (runs []Run, err error) {
	if len(logs) > 0 && len(logs[0].Topics) > 0 && logs[0].Topics[0] == QueuedTopic {
		runs = make([]Run, len(logs))
		for i := range logs {
			if runs[i], err = b.ParseRun(&logs[i]); err != nil {
				return nil, err
			}
		}
		return runs, nil
	}
	events, err := b.Decode(logs)
	for _, event := range events {
		if delivery, ok := event.Value.(Delivery); ok {
			runs = append(runs, delivery.Run)
		}
	}
	return runs, err
}

type entryID struct {
	lane   int
	number uint64
}

// decoder remembers the results that have been logged ahead of their Delivered event.
type decoder struct {
	Bridge  Bridge
	results map[entryID]*Result
}

func (d decoder) decode(log *types.Log) (value any, err error) {
	switch log.Topics[0] {
	case DeliveredTopic:
		return d.delivered(log)
	case PausedTopic, ResumedTopic:
		return Paused(log.Topics[0] == PausedTopic), nil
	case RepairedTopic:
		return ParseRepair(log)
	case DebtPaidTopic, DebtVoidedTopic:
		return ParseDebt(log)
	case ParkedTopic:
		debt, err := ParseDebt(log)
		d.results[entryID{debt.Lane, debt.Number}] = &Result{Outcome: protocol.Parked}
		return debt, err
	case voidedTopic:
		event, err := Endpoint.UnpackVoidedEvent(log)
		if err != nil {
			return nil, fmt.Errorf("decode a Voided event: %w", err)
		}
		d.results[entryID{int(event.Lane), event.Number}] = &Result{Outcome: protocol.Voided}
	case skippedTopic:
		event, err := minterEvents.UnpackSkippedEvent(log)
		if err != nil || len(log.Data) == 0 {
			return nil, errors.New("the node sent a Skipped event that the contract cannot have logged")
		}
		result := &Result{protocol.Refused, event.Refund}
		if event.Reason != 0 {
			result.Outcome = protocol.Expired
		}
		d.results[entryID{int(event.Lane), event.Number}] = result
	}
	return nil, nil
}

func (d decoder) delivered(log *types.Log) (Delivery, error) {
	run, err := d.Bridge.ParseRun(log)
	if err != nil {
		return Delivery{}, err
	}
	run.Results = make([]Result, len(run.Entries))
	var logged uint64
	for id, result := range d.results {
		if id.lane != run.Lane || !run.Has(id.number) {
			return Delivery{}, errors.New("an outcome has no delivery")
		}
		run.Results[id.number-run.First()] = *result
		logged |= 1 << ((id.number - 1) % protocol.ChunkSize)
	}
	// SECURITY: without this, a node that left out an outcome's log would make that entry look credited.
	if logged != run.uncredited {
		return Delivery{}, fmt.Errorf("the logs of what became of entries %d to %d of lane %d are missing or false", run.First(), run.End.Count, run.Lane)
	}
	clear(d.results)
	return Delivery{run}, nil
}
