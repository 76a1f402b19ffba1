package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Lanes is the number of amount tiers. Each has its own depth and its own consecutive numbers.
const Lanes = 3

// MaxAmount is the largest transfer.
const MaxAmount = 250_000 * Unit

// LaneLimits are the largest transfer of each lane.
var LaneLimits = [Lanes]Amount{1_000 * Unit, 25_000 * Unit, MaxAmount}

// LaneOf returns the lane that carries a transfer of that amount.
func LaneOf(amount Amount) int {
	switch {
	case amount <= LaneLimits[0]:
		return 0
	case amount <= LaneLimits[1]:
		return 1
	default:
		return 2
	}
}

// Kind says what an entry asks of the other ledger.
type Kind uint8

// Ashgrove's outbox holds deposits. Brindle's holds burns, and refunds of the deposits that it skipped.
const (
	Deposit Kind = 1 + iota
	Burn
	Refund
)

func (k Kind) String() string {
	switch k {
	case Deposit:
		return "deposit"
	case Burn:
		return "burn"
	case Refund:
		return "refund"
	default:
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
}

// Entry is one transfer as an outbox records it.
type Entry struct {
	Kind      Kind
	Sender    common.Address
	Recipient common.Address
	Amount    Amount
	// Detail is a deposit's deadline in Unix seconds, a refund's deposit number, or zero for a burn.
	Detail uint64
}

// EntrySize is the length of a packed entry:
//
//	offset  size  field
//	     0     1  kind
//	     1    20  sender
//	    21    20  recipient
//	    41     6  amount
//	    47     5  detail
const EntrySize = 52

// Append appends the entry's packed form. Amount and Detail lose whatever does not fit their fields.
func (e Entry) Append(to []byte) []byte {
	var amount, detail [8]byte
	binary.BigEndian.PutUint64(amount[:], uint64(e.Amount))
	binary.BigEndian.PutUint64(detail[:], e.Detail)

	to = append(to, byte(e.Kind))
	to = append(to, e.Sender[:]...)
	to = append(to, e.Recipient[:]...)
	to = append(to, amount[2:]...)
	return append(to, detail[3:]...)
}

// UnpackEntries splits packed entries, such as those of a Delivered event.
func UnpackEntries(packed []byte) ([]Entry, error) {
	if len(packed)%EntrySize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of %d-byte entries", len(packed), EntrySize)
	}
	entries := make([]Entry, 0, len(packed)/EntrySize)
	for ; len(packed) > 0; packed = packed[EntrySize:] {
		var amount, detail [8]byte
		copy(amount[2:], packed[41:47])
		copy(detail[3:], packed[47:52])
		entries = append(entries, Entry{
			Kind:      Kind(packed[0]),
			Sender:    common.Address(packed[1:21]),
			Recipient: common.Address(packed[21:41]),
			Amount:    Amount(binary.BigEndian.Uint64(amount[:])),
			Detail:    binary.BigEndian.Uint64(detail[:]),
		})
	}
	return entries, nil
}

// Position is a prefix of one lane: how many entries it has, and their running hash.
// Entries are numbered from 1, so Count is also the number of the last one.
type Position struct {
	Count uint64      `json:"count"`
	Hash  common.Hash `json:"hash"`
}

// Extend returns the position after one more entry.
func (p Position) Extend(e Entry) Position {
	var buffer [common.HashLength + EntrySize]byte
	return Position{Count: p.Count + 1, Hash: crypto.Keccak256Hash(e.Append(append(buffer[:0], p.Hash[:]...)))}
}
