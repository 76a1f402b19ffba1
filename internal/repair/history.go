// Package repair works out, from the two ledgers' own records, what the bridge really carried out, and what
// would put its inboxes back on the true history. It does no I/O, so anyone with the same blocks gets the same bytes.
//
// Reckon has three steps:
//  1. match.go pairs each consumed entry with the source entry that it settled, if there is one;
//  2. mend.go derives the cursors and void marks that each inbox should have, and debts.go the debts to void;
//  3. calls.go encodes the difference as calls of repair, none too large for a transaction.
//
// A bridge is sound exactly when there is no difference and no shortfall, so the audit is built on this too.
package repair

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// History is all that both ends have done, up to one block of each ledger.
type History struct {
	Deposits, Payouts Flow
	Supply            protocol.Amount // of the backed token
	Balance           protocol.Amount // the Vault's dollars
	Owed              protocol.Amount
}

// Debt is all that was parked for one creditor between two payments. The Vault keeps it as one sum.
type Debt struct {
	Creditor common.Address
	Struck   protocol.Amount // what repairs have voided of it
	Paid     bool
}

// Flow returns one direction's part.
func (h *History) Flow(direction protocol.Direction) *Flow {
	if direction == protocol.Deposits {
		return &h.Deposits
	}
	return &h.Payouts
}

// Flow is one ledger's outbox, and the other's inbox.
type Flow struct {
	Lanes [protocol.Lanes]Lane
	// Repairs are the inbox's, oldest first. Their number is its epoch.
	Repairs []Applied
}

// Lane is one lane of a Flow.
type Lane struct {
	Seed     common.Hash // the hash of the empty lane
	Sent     []Sent      // entry n is at n-1
	Consumed []Consumed  // in the order of consumption, through every epoch
	Cursor   bindings.IInboxCursor
}

// Place is where on its ledger something happened.
type Place struct {
	Block uint64      `json:"block"`
	Tx    common.Hash `json:"tx"`
}

// Sent is an entry of an outbox.
type Sent struct {
	protocol.Entry
	Hash common.Hash // the lane's running hash, with this entry
	Place
}

// Outcome is what an inbox did with an entry.
type Outcome uint8

// Of two copies of one transfer, the one with the earlier outcome in this list counts as the true one,
// because what the later ones leave behind, a refund or a debt, can still be cancelled.
const (
	Credited Outcome = iota
	Skipped
	Parked
	Voided
)

// Consumed is an entry that an inbox took, on a quorum's word.
type Consumed struct {
	protocol.Entry
	After   protocol.Position // the cursor, with this entry
	Epoch   uint64
	Outcome Outcome
	Refund  uint64 // if Skipped: the number of its refund, in the same lane of Brindle's outbox
	Debt    *Debt  // if Parked: what it became part of
	Place
}

// Applied is a repair that ran.
type Applied struct {
	bindings.IInboxRepair
	Place
	Time uint64 // of its block
	// ResumedAt is the time at which the inbox went back to work, if this was its last repair before that.
	ResumedAt uint64
}

// isTrue reports whether a position is a prefix of the source.
func (l *Lane) isTrue(p protocol.Position) bool {
	return p.Count <= uint64(len(l.Sent)) && l.hashAt(p.Count) == p.Hash
}

func (l *Lane) hashAt(count uint64) common.Hash {
	if count == 0 {
		return l.Seed
	}
	return l.Sent[count-1].Hash
}

// valueOf sums the source entries that a set of numbers holds.
func (l *Lane) valueOf(holds func(number uint64) bool) *big.Int {
	sum, amount := new(big.Int), new(big.Int)
	for i, sent := range l.Sent {
		if holds(uint64(i + 1)) {
			sum.Add(sum, amount.SetUint64(uint64(sent.Amount)))
		}
	}
	return sum
}

const wordBits = 256

// marks are one lane's void marks, in the contract's words.
type marks map[uint64]*big.Int

// marksAfter replays some repairs. A mark outlives both its entry's consumption and later repairs.
func marksAfter(repairs []Applied, lane int) marks {
	words := marks{}
	for _, applied := range repairs {
		for _, word := range applied.Voids {
			if int(word.Lane) == lane {
				words[word.Index] = word.Bits
			}
		}
	}
	return words
}

func (m marks) word(index uint64) *big.Int {
	if bits, found := m[index]; found {
		return bits
	}
	return new(big.Int)
}

func (m marks) has(number uint64) bool {
	bits, found := m[number/wordBits]
	return found && bits.Bit(int(number%wordBits)) == 1
}

func (m marks) add(number uint64) {
	bits := m.word(number / wordBits)
	m[number/wordBits] = bits.SetBit(bits, int(number%wordBits), 1)
}

func position(tally bindings.Tally) protocol.Position {
	return protocol.Position{Count: tally.Count, Hash: tally.Hash}
}
