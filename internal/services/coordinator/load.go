package coordinator

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/protocol"
)

// These are upper bounds on the parts of a delivery. lab/sim holds them to the bytecode.
const (
	envelopeBytes    = 1_000 // the transaction's own fields, and the ABI's offsets and padding
	attestationBytes = 320   // without its signatures

	baseGas      = 280_000 // cursors, caps and the Slot
	laneGas      = 50_000  // for each lane after the first, since the base leaves room for one lane's share
	signatureGas = 8_000
	segmentGas   = 3_000
	rowGas       = 1_500
	// Every entry that is carried is hashed. One that is consumed is also checked and logged.
	foldDepositGas, admitDepositGas = 170, 650
	foldReleaseGas, admitReleaseGas = 380, 50
	skipGas                         = 15_000 // to queue a refund
	parkGas                         = 20_000 // to try one payout by itself, and record the debt

	// A lot is listed even if its entries are only carried. Each piece of it that is consumed looks for a fill, and may repay it.
	listLotGas, takeFillGas = 1_500, 16_000
	// The Forwarder is paid once, and logs each onward burn. It records each piece of a segment as a parcel.
	forwarderGas, holdGas, parcelGas = 20_000, 650, 34_000
)

// expiryMargin is how many seconds late a batch can be included, and still have the gas to refund what has expired by then.
const expiryMargin = 60

// limits say what fits one transaction.
type limits struct {
	side                  protocol.Side // the destination
	maxBytes, maxGas      uint64
	fixedBytes, fixedGas  uint64
	gasPerEntry           uint64 // of a mint or a payout whose price is not known
	extraFixed, extraEach uint64 // the surcharge, for the batch and for each entry
	payoutGas             uint64
	tariff                tariff.Tariff
	blockGas              uint64 // zero if a block has no limit
	ignoresPrices         bool
}

// limitsOf takes the gas that the Escrow gives its token for a payout, which must still be left at the last one.
func limitsOf(side protocol.Side, ledger LedgerConfig, threshold, payoutGas uint64) limits {
	return limits{
		side: side, maxBytes: ledger.MaxTxBytes, maxGas: ledger.MaxTxGas, gasPerEntry: ledger.GasPerEntry, payoutGas: payoutGas,
		fixedBytes: envelopeBytes + protocol.Lanes*(attestationBytes+threshold*uint64(len(protocol.Signature{}))),
		fixedGas:   baseGas + payoutGas*64/63 + protocol.Lanes*threshold*signatureGas,
	}
}

func (l limits) surcharge(entries uint64) uint64 { return l.extraFixed + entries*l.extraEach }

// load is the bytes and the gas of a batch that is being filled.
type load struct {
	limits
	time, latestDeadline       uint64
	bytes, execution, consumed uint64
	// rows is the Vault's table, and tells whether each recipient is paid or only carried.
	rows map[common.Address]bool
	// last is each lane's last entry that is carried, and unspent what is left of the price of its present piece.
	last    [protocol.Lanes]*heldEntry
	unspent [protocol.Lanes]uint64
	// settled is each lane's last entry that is consumed.
	settled       [protocol.Lanes]*heldEntry
	paysForwarder bool
}

func newLoad(limits limits, time uint64) *load {
	return &load{limits: limits, time: time, latestDeadline: math.MaxUint64, execution: limits.fixedGas, rows: map[common.Address]bool{}}
}

// gas is at least the ledger's floor.
func (l *load) gas() uint64 {
	return max(l.execution+l.bytes*params.TxDataNonZeroGasEIP2028, l.tariff.Floor(l.fixedBytes+l.bytes))
}

// add consumes a lane's next entry, and carries some more as proof. It changes nothing and returns false if they do not fit.
func (l *load) add(lane int, entry *heldEntry, proof []heldEntry) bool {
	before := *l
	if entry.opensPiece || l.last[lane] == nil {
		l.unspent[lane] = uint64(entry.pieceGas)
	}
	if l.last[lane] == nil && l.consumed > 0 {
		l.execution += laneGas
	}
	newRows := l.carry(lane, proof)
	l.consumed++
	l.execution += l.settle(lane, entry) + l.openPiece(lane, entry)

	if l.fixedBytes+l.bytes > l.maxBytes || l.gas()+l.surcharge(l.consumed) > l.maxGas || len(l.rows) > protocol.MaxRows {
		for _, recipient := range newRows {
			delete(l.rows, recipient)
		}
		*l = before
		return false
	}
	if l.hasRow(entry) {
		l.rows[entry.Recipient] = true
	}
	return true
}

// hasRow reports whether an entry's recipient is in the Vault's table.
func (l *load) hasRow(entry *heldEntry) bool {
	return l.side == protocol.Ashgrove && entry.Kind != protocol.OnwardBurn
}

func (l *load) carry(lane int, entries []heldEntry) (newRows []common.Address) {
	for i := range entries {
		entry := &entries[i]
		if last := l.last[lane]; last == nil || !entry.SharesSegment(last.Entry) {
			l.bytes, l.execution = l.bytes+protocol.SegmentHeadSize, l.execution+segmentGas
			if entry.Kind == protocol.FastDeposit {
				l.bytes, l.execution = l.bytes+protocol.LotRowSize, l.execution+listLotGas
			}
		}
		switch l.last[lane] = entry; {
		case l.side == protocol.Brindle:
			l.bytes, l.execution = l.bytes+protocol.PaymentSize, l.execution+foldDepositGas
		case !l.hasRow(entry):
			l.bytes, l.execution = l.bytes+protocol.OnwardSize, l.execution+foldReleaseGas
		default:
			l.bytes, l.execution = l.bytes+protocol.ReleaseSize, l.execution+foldReleaseGas
			if _, isListed := l.rows[entry.Recipient]; !isListed {
				l.bytes, l.execution = l.bytes+common.AddressLength, l.execution+rowGas
				l.rows[entry.Recipient], newRows = false, append(newRows, entry.Recipient)
			}
		}
	}
	return newRows
}

// openPiece returns the gas that the inbox spends once on the part of a segment that lies in one chunk, if the entry is its first.
func (l *load) openPiece(lane int, entry *heldEntry) (gas uint64) {
	last := l.settled[lane]
	switch l.settled[lane] = entry; {
	case last != nil && !entry.opensChunk && entry.SharesSegment(last.Entry):
	case entry.Kind == protocol.FastDeposit:
		gas = takeFillGas
	case entry.Kind == protocol.OnwardBurn:
		// Anyone can make every entry a parcel, so its new slot must not be left for gasModel to learn as the price of an entry.
		newSlotGas := l.tariff.Of(tariff.Work{Amsterdam: 2_000, Slots: 1})
		if gas = parcelGas + newSlotGas; !l.paysForwarder {
			gas, l.paysForwarder = gas+forwarderGas+l.gasPerEntry+newSlotGas, true
		}
	}
	return gas
}

// settle returns the gas to carry out an entry.
func (l *load) settle(lane int, entry *heldEntry) (gas uint64) {
	switch {
	case entry.Kind == protocol.OnwardBurn && entry.isRefused: // The token refuses the Forwarder, so its refund address is paid.
		return l.gasPerEntry + parkGas
	case entry.Kind == protocol.OnwardBurn:
		return holdGas
	case !entry.isAppraised || l.ignoresPrices:
		return l.gasPerEntry
	case l.side == protocol.Ashgrove:
		if gas = admitReleaseGas; !l.rows[entry.Recipient] {
			gas += l.gasPerEntry
		}
		if entry.isRefused {
			gas += parkGas
		}
		return gas
	}
	// Nothing says which of a piece's mints are the costly ones, so those that a batch takes first count as such.
	gas = min(l.unspent[lane], max(l.gasPerEntry, uint64(entry.meanGas)))
	l.unspent[lane] -= gas
	if entry.isRefused || entry.isExpiredAt(l.time+expiryMargin, l.latestDeadline) {
		gas += skipGas
	}
	return gas + admitDepositGas
}
