package version1

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

var (
	voidedTopic   = crypto.Keccak256Hash([]byte("Voided(uint8,uint64,uint64)"))
	repairedTopic = crypto.Keccak256Hash([]byte("Repaired(uint64,(uint64,uint128,uint64,bytes32)[3],uint64,bytes)"))
)

// planOffset is where a Repaired log has the arguments of its call: after three tallies, a block, an offset, a length and a selector.
const planOffset = 15*common.HashLength + 4

// HistoryFilter selects the logs of an old end that Totals add up, and its handover.
func HistoryFilter(end common.Address) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{end}, Topics: [][]common.Hash{{
		QueuedTopic, deliveryTopic, voidedTopic, skipTopic, parkingTopic, debtPaidTopic, debtVoidedTopic, repairedTopic, closedTopic, HandedOverTopic,
	}}}
}

// Event is what a log says. Its Value is a Queued, a Consumed, a DebtChange or a Repair.
type Event struct {
	Log   *types.Log
	Value any
}

// Queued is a transfer, with its lane before it.
type Queued struct {
	Transfer
	Before bridge.LaneTotal
}

// Consumed is an entry that an inbox took.
type Consumed struct {
	protocol.Entry
	Lane   int
	Number uint64
	Ending
}

// DebtChange changes the sum that a creditor is owed. One that EndsAll is a payment that left nothing.
type DebtChange struct {
	Creditor        common.Address
	Change          int64
	IsPaid, EndsAll bool
}

// Repair is a repair's plan, with the cursors that it found.
type Repair struct {
	bindings.IInboxRepair
	Before [protocol.Lanes]bridge.LaneTotal
}

// Totals are the sums of an old end's logs.
type Totals struct {
	Outbox, Inbox   [protocol.Lanes]bridge.LaneTotal
	Epoch, Closings uint64
	// Owed is negative if the end has paid more of a predecessor's debts than it has added.
	Owed int64
}

// OpeningTotals returns those of an end that has just been deployed.
func OpeningTotals(old protocol.Deployment, side protocol.Side) Totals {
	opening := bridge.OpeningTotals(old, side)
	return Totals{Outbox: opening.Outbox, Inbox: opening.Inbox}
}

// Totals returns what the end's logs must add up to, given its Debts.
func (s Status) Totals(owed, inherited protocol.Amount) Totals {
	none := bridge.Books{Owed: common.Big0}
	none.Ratio.Assets, none.Ratio.Claims = common.Big0, common.Big0
	lanes := s.Status.Totals(none)
	return Totals{lanes.Outbox, lanes.Inbox, s.Epoch, s.Closings, int64(owed) - int64(inherited)}
}

// Debts returns what the old Vault owes at a block, and what it took over from its own predecessor.
func Debts(ctx context.Context, heir bridge.Bridge, at common.Hash) (owed, inherited protocol.Amount, _ error) {
	var sums [2]protocol.Amount
	ends, err := Ends(ctx, heir, at)
	for i := 0; err == nil && i < min(len(ends), len(sums)); i++ {
		var sum *big.Int
		if sum, err = bridge.View(ctx, heir.RPC, ends[i], at, bridge.Escrow.PackTotalOwed(), bridge.Escrow.UnpackTotalOwed); err == nil {
			sums[i] = protocol.Amount(sum.Uint64())
		}
	}
	return sums[0], sums[1], err
}

var errGap = errors.New("a log does not follow from those before it")

// Add decodes the logs of HistoryFilter in the next whole blocks, and adds them up. After an error the totals are of no use.
func (t *Totals) Add(logs []types.Log) ([]Event, error) {
	d := decoder{Totals: t, endings: map[uint64]Ending{}}
	for i := range logs {
		if d.log = &logs[i]; len(d.log.Topics) == 0 {
			return nil, errGap
		}
		if err := d.decode(); err != nil {
			return nil, fmt.Errorf("block %d: %w", d.log.BlockNumber, err)
		}
	}
	return d.events, nil
}

type decoder struct {
	*Totals
	log     *types.Log
	endings map[uint64]Ending // by number, of the entries that the next delivery does not credit
	events  []Event
}

func (d *decoder) emit(value any) { d.events = append(d.events, Event{d.log, value}) }

func (d *decoder) topic(i int) common.Hash { return d.log.Topics[min(i, len(d.log.Topics)-1)] }

func (d *decoder) number(word int) uint64 { return wordAt(d.log.Data, word).Big().Uint64() }

func (d *decoder) decode() error {
	switch d.topic(0) {
	case QueuedTopic:
		for _, sent := range TransfersOf(d.log) {
			lane := &d.Outbox[sent.Lane]
			if lane.Count+1 != sent.Count || (lane.Count == d.number(0) && lane.Position != positionBefore(d.log)) {
				return errGap
			}
			d.emit(Queued{sent, *lane})
			*lane = bridge.LaneTotal{Position: sent.Position, Value: lane.Value + sent.Amount}
		}
	case deliveryTopic:
		return d.delivery()
	case voidedTopic:
		d.endings[d.number(0)] = Ending{Outcome: protocol.Voided}
	case skipTopic:
		d.endings[d.number(0)] = skipIn(d.log)
	case parkingTopic:
		d.endings[d.number(0)] = Ending{Outcome: protocol.Parked}
		d.changeDebt(3, DebtChange{Change: int64(d.number(1))})
	case debtPaidTopic, debtVoidedTopic: // A restoration voids a negative amount.
		endsAll, isStruck := EndsDebts(d.log)
		d.changeDebt(1, DebtChange{Change: -int64(d.number(0)), IsPaid: !isStruck, EndsAll: endsAll})
	case repairedTopic:
		return d.repair()
	case closedTopic:
		d.Closings++
	}
	return nil
}

func (d *decoder) changeDebt(creditorTopic int, debt DebtChange) {
	debt.Creditor = common.BytesToAddress(d.topic(creditorTopic).Bytes())
	d.Owed += debt.Change
	d.emit(debt)
}

func (d *decoder) delivery() error {
	lane := int(d.topic(1).Big().Uint64() % protocol.Lanes)
	cursor, entries := &d.Inbox[lane], d.log.Data[min(entriesOffset, len(d.log.Data)):]
	if cursor.Position != positionBefore(d.log) {
		return errGap
	}
	for packed := range slices.Chunk(entries[:len(entries)-len(entries)%entryLength], entryLength) {
		ending, isUncredited := d.endings[cursor.Count+1]
		// SECURITY: without this, a node that left out an outcome's log would make that entry look credited.
		if isUncredited != (d.number(4)>>(cursor.Count%entriesPerChunk)&1 == 1) {
			return errGap
		}
		entry := entryOf(packed)
		if cursor.Position = positionAfter(cursor.Position, packed); ending.Outcome != protocol.Voided {
			cursor.Value += entry.Amount
		}
		d.emit(Consumed{entry, lane, cursor.Count, ending})
	}
	clear(d.endings)
	return nil
}

func (d *decoder) repair() error {
	arguments, err := bridge.Inbox.GetABI().Methods["repair"].Inputs.Unpack(d.log.Data[min(planOffset, len(d.log.Data)):])
	if err != nil {
		return fmt.Errorf("decode a repair's plan: %w", err)
	}
	plan := *abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair)
	d.emit(Repair{plan, d.Inbox})
	for lane, cursor := range plan.Cursors {
		if d.Inbox[lane].Hash != plan.Found[lane] {
			return errGap
		}
		d.Inbox[lane] = bridge.LaneTotal{Position: protocol.Position{Count: cursor.Count, Hash: cursor.Hash}, Value: protocol.Amount(plan.Values[lane].Uint64())}
	}
	d.Epoch++
	return nil
}
