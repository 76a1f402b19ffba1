package protocol

import (
	"unique"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// LotSize is the most payments in a lot. The Vault cuts each group of a fast deposit into lots, from the group's start.
	LotSize = 96
	// LotRowSize is the bytes of a lot in a delivery's table: its terms and its ID.
	LotRowSize = 2 * common.HashLength
	// MaxFillFeeBps is the highest fee that a deposit can offer.
	MaxFillFeeBps = 500
)

// Offer is what a fast deposit offers to whoever pays its recipient before the mint.
type Offer struct {
	FeeBps uint16 // the ten-thousandths of each payment that the filler keeps
	FillBy uint64 // the last time at which a fill is taken, in Unix seconds by Brindle's clock
}

// IsZero reports whether nothing is offered, which makes a plain deposit.
func (o Offer) IsZero() bool { return o == Offer{} }

// Fee returns what a filler keeps of a payment.
func (o Offer) Fee(amount Amount) Amount { return amount * Amount(o.FeeBps) / 10_000 }

// LotID names a lot by what its depositor chose, so no reorg changes it. ref is the first payment's reference.
func LotID(sender common.Address, ref common.Hash, offer Offer, payments []byte) common.Hash {
	return crypto.Keccak256Hash(addressWord(sender), ref[:], word(uint64(offer.FeeBps)), word(offer.FillBy), crypto.Keccak256(payments))
}

// Lot is consecutive fast deposits that one filler pays together. Their header is a hash of all these fields.
type Lot struct {
	ID       common.Hash
	Sender   common.Address
	Deadline uint64
	First    uint64 // the number of its first entry
	// OddKind is the kind in the lot's terms XOR Deposit, so it is zero in every lot that a Vault makes.
	// SECURITY: the Minter takes any kind there, and a reader that lost it could not read a forged delivery.
	OddKind Kind
}

// ParseLot decodes a lot from its terms and its ID.
func ParseLot(terms, id common.Hash) Lot {
	return Lot{
		ID: id, Sender: common.Address(terms[1:]), Deadline: Uint40(terms[1+common.AddressLength:]),
		First: uint64(terms[HeaderSize])<<40 | Uint40(terms[HeaderSize+1:]), OddKind: Kind(terms[0]) ^ Deposit,
	}
}

// Terms returns the header that a plain deposit would have had, and then the number of the first entry.
func (l Lot) Terms() common.Hash {
	plain := Entry{Kind: Deposit ^ l.OddKind, Sender: l.Sender, Detail: l.Deadline}
	return common.Hash(append(plain.AppendHeader(nil), word(l.First)[HeaderSize:]...))
}

// Entry returns a fast deposit of the lot.
func (l Lot) Entry(recipient common.Address, amount Amount) Entry {
	terms := l.Terms()
	hash := crypto.Keccak256(terms[:], l.ID[:])
	return Entry{FastDeposit, common.Address(hash), recipient, amount, Uint40(hash[common.AddressLength:]), unique.Make(l)}
}

// Lot returns a fast deposit's lot, if the entry was given it.
func (e Entry) Lot() (_ Lot, found bool) {
	if e.lot == (unique.Handle[Lot]{}) {
		return Lot{}, false
	}
	return e.lot.Value(), true
}

// WithLot returns the entry with its lot. It returns any other lot's entry as it is.
func (e Entry) WithLot(lot Lot) Entry {
	if whole := lot.Entry(e.Recipient, e.Amount); whole.Bare() == e.Bare() {
		return whole
	}
	return e
}

// Bare returns only what the lane's hash covers. Compare entries in this form, since a void one is delivered without its lot.
func (e Entry) Bare() Entry {
	e.lot = unique.Handle[Lot]{}
	return e
}

// Lots finds lots by the header of their entries. The zero value has none.
type Lots struct{ byHeader map[Entry]unique.Handle[Lot] }

// Add adds a lot.
func (l *Lots) Add(lot Lot) {
	if l.byHeader == nil {
		l.byHeader = map[Entry]unique.Handle[Lot]{}
	}
	header := lot.Entry(common.Address{}, 0)
	l.byHeader[header.Bare()] = header.lot
}

// AddTable adds the lots of a delivery's table.
func (l *Lots) AddTable(table []byte) {
	for ; len(table) >= LotRowSize; table = table[LotRowSize:] {
		l.Add(ParseLot(common.Hash(table), common.Hash(table[common.HashLength:])))
	}
}

// Attach gives a fast deposit its lot. It reports false for one whose lot it lacks.
func (l *Lots) Attach(e *Entry) (isWhole bool) {
	if e.Kind != FastDeposit {
		return true
	}
	e.lot, isWhole = l.byHeader[Entry{Kind: FastDeposit, Sender: e.Sender, Detail: e.Detail}]
	return isWhole
}

// AppendLots appends the rows that a delivery's table needs for consecutive entries.
func AppendLots(table []byte, entries []Entry) []byte {
	for i, entry := range entries {
		if lot, found := entry.Lot(); found && (i == 0 || entries[i-1].lot != entry.lot) {
			terms := lot.Terms()
			table = append(append(table, terms[:]...), lot.ID[:]...)
		}
	}
	return table
}
