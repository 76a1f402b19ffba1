package checker

import (
	"encoding/binary"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
)

// The events that both ends share are decoded with the vault's binding.
var (
	vaultABI  = bindings.NewVault()
	minterABI = bindings.NewMinter()
	tokenABI  = bindings.NewDollarToken()

	eventNames = namesOfEvents(&bindings.VaultMetaData, &bindings.MinterMetaData, &bindings.DollarTokenMetaData)
)

func namesOfEvents(contracts ...*bind.MetaData) map[common.Hash]string {
	names := map[common.Hash]string{}
	for _, contract := range contracts {
		parsed, err := contract.ParseABI()
		if err != nil {
			panic(err) // the bindings are generated
		}
		for name, event := range parsed.Events {
			names[event.ID] = name
		}
	}
	return names
}

// events is what one transaction's logs say.
type events struct {
	tx         *common.Hash
	moves      []move
	queued     []entry
	delivered  []entry
	outcomes   map[place]outcome // of the delivered entries that were not credited
	uncredited map[place]bool    // as the Delivered logs say
	paidDebts  []debt
	voidDebts  []debt
	refused    []common.Address
	paused     *bool
	caps       *Caps
	repaired   *[lanes]uint64 // the new cursors
	misfiled   []place        // entries whose log names another chunk, so that no reader would find them
}

func (l *blockTree) decode(receipt *types.Receipt) (*events, error) {
	e := &events{tx: new(receipt.TxHash), outcomes: map[place]outcome{}, uncredited: map[place]bool{}}
	for _, log := range receipt.Logs {
		if len(log.Topics) == 0 {
			continue
		}
		var err error
		switch name := eventNames[log.Topics[0]]; log.Address {
		case l.token:
			err = e.addTokenEvent(name, log)
		case l.bridge:
			err = e.addBridgeEvent(name, log)
		}
		if err != nil {
			return nil, fmt.Errorf("decode log %d of transaction %s: %w", log.Index, receipt.TxHash, err)
		}
	}
	return e, nil
}

func (e *events) addTokenEvent(name string, log *types.Log) error {
	switch name {
	case "Transfer":
		return with(log, tokenABI.UnpackTransferEvent, func(t *bindings.DollarTokenTransfer) {
			e.moves = append(e.moves, move{t.From, t.To, amountOf(t.Value)})
		})
	case "Blacklisted":
		return with(log, tokenABI.UnpackBlacklistedEvent, func(b *bindings.DollarTokenBlacklisted) {
			e.refused = append(e.refused, b.Account)
		})
	}
	return nil
}

func (e *events) addBridgeEvent(name string, log *types.Log) error {
	switch name {
	case "Queued":
		return with(log, vaultABI.UnpackQueuedEvent, func(q *bindings.VaultQueued) {
			e.queued = append(e.queued, e.unpack(q.Lane, q.Chunk, q.Previous, q.Records, recordSize)...)
		})
	case "Delivered":
		return with(log, vaultABI.UnpackDeliveredEvent, func(d *bindings.VaultDelivered) {
			for _, entry := range e.unpack(d.Lane, d.Chunk, d.Previous, d.Entries, entrySize) {
				e.delivered = append(e.delivered, entry)
				e.uncredited[entry.place] = d.Uncredited.Bit(int((entry.number-1)%chunkSize)) == 1
			}
		})
	case "Skipped":
		return with(log, minterABI.UnpackSkippedEvent, func(s *bindings.MinterSkipped) { e.outcomes[place{int(s.Lane), s.Number}] = skipped })
	case "Parked":
		return with(log, vaultABI.UnpackParkedEvent, func(p *bindings.VaultParked) { e.outcomes[place{int(p.Lane), p.Number}] = parked })
	case "Voided":
		return with(log, vaultABI.UnpackVoidedEvent, func(v *bindings.VaultVoided) { e.outcomes[place{int(v.Lane), v.Number}] = voided })
	case "DebtPaid":
		return with(log, vaultABI.UnpackDebtPaidEvent, func(d *bindings.VaultDebtPaid) {
			e.paidDebts = append(e.paidDebts, debt{d.Creditor, amountOf(d.Amount)})
		})
	default:
		return e.addAdminEvent(name, log)
	}
}

func (e *events) addAdminEvent(name string, log *types.Log) error {
	switch name {
	case "Paused", "Resumed":
		e.paused = new(name == "Paused")
	case "RefusalSet":
		return with(log, minterABI.UnpackRefusalSetEvent, func(r *bindings.MinterRefusalSet) { e.refused = append(e.refused, r.Recipient) })
	case "CapsSet":
		return with(log, vaultABI.UnpackCapsSetEvent, func(c *bindings.VaultCapsSet) {
			e.caps = &Caps{int64(min(c.Limits.Daily, maxAmount)), int64(min(c.Limits.Burst, maxAmount)), int64(c.Limits.RefillSeconds)}
		})
	case "DebtVoided":
		return with(log, vaultABI.UnpackDebtVoidedEvent, func(d *bindings.VaultDebtVoided) {
			e.voidDebts = append(e.voidDebts, debt{d.Creditor, int64(d.Amount.Sign()) * amountOf(new(big.Int).Abs(d.Amount))})
		})
	case "Repaired":
		return e.addRepair(log)
	}
	return nil
}

// addRepair takes the new cursors from the logged call. The plan is the first argument of both ends' repair.
func (e *events) addRepair(log *types.Log) error {
	repaired, err := vaultABI.UnpackRepairedEvent(log)
	if err != nil {
		return err
	}
	arguments, err := minterABI.GetABI().Methods["repair"].Inputs.Unpack(repaired.Call[min(4, len(repaired.Call)):])
	if err != nil {
		return err
	}
	e.repaired = new([lanes]uint64)
	for lane, cursor := range abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair).Cursors {
		e.repaired[lane] = cursor.Count
	}
	return nil
}

// An entry is kind (1 byte), sender (20), recipient (20), amount (6) and detail (5). A record adds a reference (32).
const (
	entrySize  = 52
	recordSize = entrySize + 32
	chunkSize  = 64
)

// unpack splits a log's entries, which lie size bytes apart and follow on from previous.
func (e *events) unpack(lane uint8, chunk uint64, previous bindings.Tally, packed []byte, size int) (entries []entry) {
	for number := previous.Count + 1; len(packed) >= size; number, packed = number+1, packed[size:] {
		at := place{int(lane), number}
		if (number-1)/chunkSize != chunk {
			e.misfiled = append(e.misfiled, at)
		}
		entries = append(entries, entry{
			place: at,
			terms: terms{
				kind:      kind(packed[0]),
				sender:    common.Address(packed[1:21]),
				recipient: common.Address(packed[21:41]),
				amount:    int64(bigEndian(packed[41:47])),
			},
			detail: bigEndian(packed[47:entrySize]),
			tx:     e.tx,
		})
	}
	return entries
}

func with[Event any](log *types.Log, unpack func(*types.Log) (*Event, error), use func(*Event)) error {
	event, err := unpack(log)
	if err == nil {
		use(event)
	}
	return err
}

func bigEndian(short []byte) uint64 {
	var word [8]byte
	copy(word[len(word)-len(short):], short)
	return binary.BigEndian.Uint64(word[:])
}

// maxAmount is far above any honest sum, and low enough that adding a few cannot overflow.
const maxAmount = 1 << 60

func amountOf(value *big.Int) int64 {
	if !value.IsUint64() {
		return maxAmount
	}
	return int64(min(value.Uint64(), maxAmount))
}
