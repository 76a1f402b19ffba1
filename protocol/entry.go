package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Lanes is the number of amount tiers. Each lane has its own confirmation depth and numbers its own entries.
const Lanes = 3

// LaneLimits are the largest transfer of each lane. They are set when a bridge is deployed.
type LaneLimits [Lanes]Amount

// DefaultLaneLimits are those of a new deployment. Running services read the real ones from the contracts.
var DefaultLaneLimits = LaneLimits{1_000 * Unit, 25_000 * Unit, 250_000 * Unit}

// Max is the largest transfer.
func (l LaneLimits) Max() Amount { return l[Lanes-1] }

// LaneOf returns the lane that carries a transfer of that amount.
func (l LaneLimits) LaneOf(amount Amount) (lane int) {
	for lane < Lanes-1 && amount > l[lane] {
		lane++
	}
	return lane
}

// ChunkSize is the number of consecutive entries whose events share a topic, by which a node can select them.
const ChunkSize = 64

// ChunkOf returns the chunk that holds the entry with that number.
func ChunkOf(number uint64) uint64 { return (number - 1) / ChunkSize }

// Kind says what an entry asks of the other ledger.
type Kind uint8

// Ashgrove's outbox holds deposits. Brindle's holds burns, and refunds of the deposits that it skipped.
const (
	Deposit Kind = 1 + iota
	Burn
	Refund
)

func (k Kind) String() string {
	if k < Deposit || k > Refund {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return [...]string{Deposit: "deposit", Burn: "burn", Refund: "refund"}[k]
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

// Append appends the entry's packed form. Amount and Detail are truncated to the sizes of their fields.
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

// ShortEntrySize is the length of an entry that a delivery writes short: shortMark, its recipient and its amount.
const (
	ShortEntrySize = 27
	shortMark      = 0xff
)

// CanBeShort reports whether a delivery may write the entry short when it follows previous, as in a sender's batch.
func (e Entry) CanBeShort(previous Entry) bool {
	return e.Kind == previous.Kind && e.Sender == previous.Sender && e.Detail == previous.Detail
}

// AppendShort appends the entry's short form, which only a delivery's calldata may use.
func (e Entry) AppendShort(to []byte) []byte {
	var full [EntrySize]byte
	return append(append(to, shortMark), e.Append(full[:0])[21:47]...)
}

// UnpackEntries splits packed entries, such as those of a Delivered event.
func UnpackEntries(packed []byte) ([]Entry, error) {
	if len(packed)%EntrySize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of %d-byte entries", len(packed), EntrySize)
	}
	entries := make([]Entry, 0, len(packed)/EntrySize)
	for ; len(packed) > 0; packed = packed[EntrySize:] {
		entries = append(entries, UnpackEntry(packed))
	}
	return entries, nil
}

// UnpackEntry decodes the entry at the start of packed, which must hold one.
func UnpackEntry(packed []byte) Entry {
	var amount, detail [8]byte
	copy(amount[2:], packed[41:47])
	copy(detail[3:], packed[47:52])
	return Entry{
		Kind:      Kind(packed[0]),
		Sender:    common.Address(packed[1:21]),
		Recipient: common.Address(packed[21:41]),
		Amount:    Amount(binary.BigEndian.Uint64(amount[:])),
		Detail:    binary.BigEndian.Uint64(detail[:]),
	}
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
