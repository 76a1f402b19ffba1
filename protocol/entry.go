package protocol

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"unique"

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
const ChunkSize = 256

// ChunkOf returns the chunk that holds the entry with that number.
func ChunkOf(number uint64) uint64 { return (number - 1) / ChunkSize }

// IsMarked reports whether the marks of an entry's chunk have that entry. Nil has none.
func IsMarked(marks *big.Int, number uint64) bool {
	return marks != nil && marks.Bit(int((number-1)%ChunkSize)) == 1
}

// Kind says what an entry asks of the other ledger.
type Kind uint8

// Ashgrove's outbox holds deposits. Brindle's holds burns, and refunds of the deposits that it skipped.
const (
	Deposit Kind = 1 + iota
	Burn
	Refund
	FastDeposit   // a deposit that is offered to fillers
	OnwardBurn    // a burn whose dollars go on to another route's ledger
	OnwardDeposit // the second leg of one, whose refund goes to the burn's refund address
)

func (k Kind) String() string {
	if k < Deposit || k > OnwardDeposit {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return [...]string{
		Deposit: "deposit", Burn: "burn", Refund: "refund", FastDeposit: "fast deposit", OnwardBurn: "onward burn", OnwardDeposit: "onward deposit",
	}[k]
}

// IsDeposit reports whether the entry locked dollars, and asks for a mint.
func (k Kind) IsDeposit() bool { return k == Deposit || k == FastDeposit || k == OnwardDeposit }

// IsBurn reports whether the entry burned tokens.
func (k Kind) IsBurn() bool { return k == Burn || k == OnwardBurn }

// IsOnward reports whether the entry is a leg of an onward transfer.
func (k Kind) IsOnward() bool { return k == OnwardBurn || k == OnwardDeposit }

// Entry is one transfer as an outbox records it. A fast deposit's Sender and Detail are a hash of its lot, so read
// them through RefundTo and Deadline.
type Entry struct {
	Kind Kind
	// Sender is a deposit's depositor, an onward transfer's refund address, or the recipient that a refund's deposit skipped.
	// It is zero for a burn.
	Sender    common.Address
	Recipient common.Address
	Amount    Amount
	// Detail is a deposit's deadline in Unix seconds, a refund's deposit number, an onward burn's last chain, or zero for a burn.
	Detail uint64

	lot unique.Handle[Lot] // Equal lots have equal handles, so entries stay comparable.
}

// RefundTo is Sender for every kind: for a fast deposit it is the depositor, or zero if the entry lacks its lot.
func (e Entry) RefundTo() common.Address {
	if lot, _ := e.Lot(); e.Kind == FastDeposit {
		return lot.Sender
	}
	return e.Sender
}

// Deadline is the last time at which a deposit of any kind is minted, in Unix seconds. It is zero for any other entry, and
// for a fast deposit that lacks its lot.
func (e Entry) Deadline() uint64 {
	if e.Kind == Deposit || e.Kind == OnwardDeposit {
		return e.Detail
	}
	lot, _ := e.Lot()
	return lot.Deadline
}

// LastChain is the chain ID of the ledger that an onward burn goes to. It is zero for any other entry.
func (e Entry) LastChain() uint64 {
	if e.Kind == OnwardBurn {
		return e.Detail
	}
	return 0
}

// A packed entry is a header and a payment. These are their sizes in bytes.
const (
	HeaderSize  = 26 // kind (1), sender (20), detail (5)
	PaymentSize = 25 // recipient (20), amount (5)
	EntrySize   = HeaderSize + PaymentSize
)

// MaxAmount is the most that an entry can hold.
const MaxAmount Amount = 1<<40 - 1

// Append appends the entry's packed form. Amount and Detail are truncated to the sizes of their fields.
func (e Entry) Append(to []byte) []byte {
	return AppendPayment(e.AppendHeader(to), e.Recipient, e.Amount)
}

// AppendHeader appends the fields that the entries of one batch share.
func (e Entry) AppendHeader(to []byte) []byte {
	return AppendUint40(append(append(to, byte(e.Kind)), e.Sender[:]...), e.Detail)
}

// SameHeader reports whether two entries have one header.
func (e Entry) SameHeader(other Entry) bool {
	return e.Kind == other.Kind && e.Sender == other.Sender && e.Detail == other.Detail
}

// SharesSegment reports whether two entries can be delivered in one segment. Onward burns have their senders in its items.
func (e Entry) SharesSegment(other Entry) bool {
	return e.Kind == other.Kind && e.Detail == other.Detail && (e.Sender == other.Sender || e.Kind == OnwardBurn)
}

// Payment is an amount for a recipient.
type Payment struct {
	Recipient common.Address
	Amount    Amount
}

// PackPayments returns payments as the contracts take them.
func PackPayments(payments []Payment) []byte {
	packed := make([]byte, 0, len(payments)*PaymentSize)
	for _, payment := range payments {
		packed = AppendPayment(packed, payment.Recipient, payment.Amount)
	}
	return packed
}

// AppendPayment appends a payment's packed form.
func AppendPayment(to []byte, recipient common.Address, amount Amount) []byte {
	return AppendUint40(append(to, recipient[:]...), uint64(amount))
}

// AppendUint40 appends the low five bytes of a number, big-endian.
func AppendUint40(to []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint32(append(to, byte(value>>32)), uint32(value))
}

// Uint40 decodes the five bytes at the start of packed.
func Uint40(packed []byte) uint64 {
	return uint64(packed[0])<<32 | uint64(binary.BigEndian.Uint32(packed[1:]))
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
