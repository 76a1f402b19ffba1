package checker

import (
	"encoding/binary"
	"fmt"
	"math/big"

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
	tx        *common.Hash
	moves     []move
	queued    []entry
	delivered []entry
	outcomes  map[place]outcome // of the delivered entries that were not credited
	paidDebts []debt
	voidDebts []debt
	refused   []common.Address
	paused    *bool
	caps      *caps
	repaired  *[lanes]uint64 // the new cursors
}

func (l *ledger) decode(receipt *types.Receipt) (*events, error) {
	e := &events{tx: new(receipt.TxHash), outcomes: map[place]outcome{}}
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
			queued := terms{kind(q.Kind), q.Sender, q.Recipient, amountOf(q.Amount)}
			e.queued = append(e.queued, entry{place{int(q.Lane), q.Number}, queued, q.Detail.Uint64(), e.tx})
		})
	case "Delivered":
		return with(log, vaultABI.UnpackDeliveredEvent, e.addDelivered)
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
			e.caps = &caps{int64(min(c.DailyCap, maxAmount)), int64(min(c.BurstCap, maxAmount))}
		})
	case "DebtVoided":
		return with(log, vaultABI.UnpackDebtVoidedEvent, func(d *bindings.VaultDebtVoided) {
			e.voidDebts = append(e.voidDebts, debt{d.Creditor, amountOf(d.Amount)})
		})
	case "Repaired":
		return with(log, vaultABI.UnpackRepairedEvent, func(r *bindings.VaultRepaired) {
			e.repaired = new([lanes]uint64)
			for lane, cursor := range r.Plan.Cursors {
				e.repaired[lane] = cursor.Count
			}
		})
	}
	return nil
}

// addDelivered unpacks entries of 52 bytes: kind (1), sender (20), recipient (20), amount (6), detail (5).
func (e *events) addDelivered(d *bindings.VaultDelivered) {
	const size = 52
	count := len(d.Entries) / size
	for i := range count {
		packed := d.Entries[i*size:]
		e.delivered = append(e.delivered, entry{
			place: place{int(d.Lane), d.Count - uint64(count-1-i)},
			terms: terms{
				kind:      kind(packed[0]),
				sender:    common.Address(packed[1:21]),
				recipient: common.Address(packed[21:41]),
				amount:    int64(bigEndian(packed[41:47])),
			},
			detail: bigEndian(packed[47:size]),
			tx:     e.tx,
		})
	}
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
