package checker

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// The events that both ends share are decoded with the vault's binding.
var (
	vaultABI     = bindings.NewVault()
	minterABI    = bindings.NewMinter()
	inboxABI     = bindings.NewInbox()
	escrowABI    = bindings.NewEscrow()
	mintABI      = bindings.NewBackedToken()
	tokenABI     = bindings.NewDollarToken()
	forwarderABI = bindings.NewForwarder()

	eventNames = namesOfEvents(vaultABI.GetABI(), minterABI.GetABI(), inboxABI.GetABI(), escrowABI.GetABI(), mintABI.GetABI(), tokenABI.GetABI(), forwarderABI.GetABI())
)

func namesOfEvents(contracts ...abi.ABI) map[common.Hash]string {
	names := map[common.Hash]string{}
	for _, contract := range contracts {
		for name, event := range contract.Events {
			names[event.ID] = name
		}
	}
	return names
}

// events is what one transaction's logs say.
type events struct {
	tx       *common.Hash
	atVault  bool
	treasury common.Address
	// hasForeignLog says that another route's Vault or Escrow took part.
	hasForeignLog bool
	moves         []move
	queued        []entry
	delivered     []delivery
	payments      []payment
	tables        map[common.Hash][]byte // of recipients, by their true hashes
	outcomes      map[place]outcome      // of the skipped and parked entries, until their Delivered log
	parked        map[place]debt
	debts         []debt
	refused       []common.Address
	paused        *bool
	caps          *Caps
	booked        *int64         // by the admin
	repaired      *[lanes]uint64 // the new cursors

	lots       map[lotHeader]*lot
	fills      []fill
	repayments [][]place
	payees     map[place]common.Address // the fillers that those are minted to

	forwarder    common.Address
	parcels      [][]*held
	parcelMoves  []parcelMove
	notForwarded map[place]bool

	// objections say where the logs contradict their format, or one another.
	objections []string
}

func (e *events) object(format string, args ...any) {
	e.objections = append(e.objections, fmt.Sprintf(format, args...))
}

func (l *blockTree) decode(receipt *types.Receipt) (*events, error) {
	e := &events{
		tx: new(receipt.TxHash), atVault: l.chain == protocol.Ashgrove, treasury: l.treasury,
		tables: map[common.Hash][]byte{}, outcomes: map[place]outcome{}, parked: map[place]debt{},
		lots: map[lotHeader]*lot{}, payees: map[place]common.Address{}, forwarder: l.contracts.Forwarder, notForwarded: map[place]bool{},
	}
	// Brindle's token is its custodian too.
	contracts := [...]common.Address{l.contracts.Token, l.contracts.End, l.contracts.Custodian, l.contracts.Inbox, l.contracts.Forwarder}
	decoders := [...]func(string, *types.Log) error{e.addTokenEvent, e.addEndEvent, e.addCustodianEvent, e.addInboxEvent, e.addForwarderEvent}
	for _, log := range receipt.Logs {
		e.hasForeignLog = e.hasForeignLog || l.foreign[log.Address]
		for i, contract := range contracts {
			if log.Address != contract || len(log.Topics) == 0 {
				continue
			}
			if err := decoders[i](eventNames[log.Topics[0]], log); err != nil {
				return nil, fmt.Errorf("decode log %d of transaction %s: %w", log.Index, receipt.TxHash, err)
			}
		}
	}
	if len(e.outcomes) > 0 {
		e.object("an entry was skipped or parked without being delivered")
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

func (e *events) addEndEvent(name string, log *types.Log) error {
	switch name {
	case "Queued":
		return with(log, vaultABI.UnpackQueuedEvent, e.addQueued)
	case "Paid":
		return with(log, minterABI.UnpackPaidEvent, e.addPaid)
	case "Recipients":
		return with(log, vaultABI.UnpackRecipientsEvent, func(r *bindings.VaultRecipients) {
			if crypto.Keccak256Hash(r.Table) == r.Hash {
				e.tables[r.Hash] = r.Table
			}
		})
	case "Delivered":
		return with(log, vaultABI.UnpackDeliveredEvent, e.addDelivered)
	case "Skipped":
		return with(log, minterABI.UnpackSkippedEvent, func(s *bindings.MinterSkipped) { e.outcomes[place{int(s.Lane), s.Number}] = skipped })
	case "Offered":
		return with(log, vaultABI.UnpackOfferedEvent, func(o *bindings.VaultOffered) { e.addLot(o.Terms, o.Lot, o.Offer.FeeBps) })
	case "LotsGiven":
		return with(log, minterABI.UnpackLotsGivenEvent, e.addLotsGiven)
	case "Filled":
		return with(log, minterABI.UnpackFilledEvent, e.addFilled)
	case "Repaid":
		return with(log, minterABI.UnpackRepaidEvent, e.addRepaid)
	case "NotForwarded":
		return with(log, vaultABI.UnpackNotForwardedEvent, e.addNotForwarded)
	case "Paused", "Resumed":
		e.paused = new(name == "Paused")
	}
	return nil
}

func (e *events) addCustodianEvent(name string, log *types.Log) error {
	switch name {
	case "Parked":
		return with(log, escrowABI.UnpackParkedEvent, func(p *bindings.EscrowParked) {
			at := place{int(p.Lane), p.Number}
			e.outcomes[at], e.parked[at] = parked, e.addDebt(added, p.Creditor, p.Position, p.Amount)
		})
	case "DebtPaid":
		return with(log, escrowABI.UnpackDebtPaidEvent, func(d *bindings.EscrowDebtPaid) { e.addDebt(paid, d.Creditor, d.Position, d.Amount) })
	case "DebtStruck":
		return with(log, escrowABI.UnpackDebtStruckEvent, func(d *bindings.EscrowDebtStruck) { e.addDebt(struck, d.Creditor, d.Position, d.Amount) })
	case "DebtRestored":
		return with(log, escrowABI.UnpackDebtRestoredEvent, func(d *bindings.EscrowDebtRestored) {
			e.addDebt(restored, d.Creditor, d.Position, d.Amount)
			e.addDebt(added, d.Creditor, d.NewPosition, d.Amount)
		})
	case "Refilled":
		return with(log, escrowABI.UnpackRefilledEvent, func(r *bindings.EscrowRefilled) { e.booked = new(amountOf(r.Total)) })
	case "Rebooked":
		return with(log, mintABI.UnpackRebookedEvent, func(r *bindings.BackedTokenRebooked) { e.booked = new(amountOf(r.Supply)) })
	case "RefusalSet":
		return with(log, mintABI.UnpackRefusalSetEvent, func(r *bindings.BackedTokenRefusalSet) { e.refused = append(e.refused, r.Recipient) })
	}
	return nil
}

func (e *events) addDebt(what change, creditor common.Address, position, amount *big.Int) debt {
	d := debt{what, span{amountOf(position), amountOf(amount)}, creditor, e.tx}
	e.debts = append(e.debts, d)
	return d
}

func (e *events) addInboxEvent(name string, log *types.Log) error {
	switch name {
	case "CapsSet":
		return with(log, inboxABI.UnpackCapsSetEvent, func(c *bindings.InboxCapsSet) {
			e.caps = &Caps{int64(min(c.Limits.Daily, maxAmount)), int64(min(c.Limits.Burst, maxAmount)), int64(c.Limits.RefillSeconds)}
		})
	case "Repaired":
		return e.addRepair(log)
	}
	return nil
}

// addRepair takes the new cursors from the logged call.
func (e *events) addRepair(log *types.Log) error {
	repaired, err := inboxABI.UnpackRepairedEvent(log)
	if err != nil {
		return err
	}
	arguments, err := inboxABI.GetABI().Methods["repair"].Inputs.Unpack(repaired.Call[min(4, len(repaired.Call)):])
	if err != nil {
		return err
	}
	e.repaired = new([lanes]uint64)
	for lane, cursor := range abi.ConvertType(arguments[0], new(bindings.IInboxRepair)).(*bindings.IInboxRepair).Cursors {
		e.repaired[lane] = cursor.Count
	}
	return nil
}

func with[Event any](log *types.Log, unpack func(*types.Log) (*Event, error), use func(*Event)) error {
	event, err := unpack(log)
	if err == nil {
		use(event)
	}
	return err
}

// maxAmount is far above any honest sum, and low enough that adding a few cannot overflow.
const maxAmount = 1 << 60

func amountOf(value *big.Int) int64 {
	if !value.IsUint64() {
		return maxAmount
	}
	return int64(min(value.Uint64(), maxAmount))
}
