package index

import (
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Side is one of the two ledgers.
type Side int

// The sides.
const (
	Ashgrove Side = iota
	Brindle
)

// Sides lists both.
var Sides = [2]Side{Ashgrove, Brindle}

// SourceOf returns the side whose outbox a direction reads.
func SourceOf(direction protocol.Direction) Side {
	if direction == protocol.Deposits {
		return Ashgrove
	}
	return Brindle
}

// Outbound is the direction that begins at this side.
func (s Side) Outbound() protocol.Direction { return protocol.Directions[s] }

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

func (s Side) String() string { return s.Outbound().Source() }

// Pos is a fact's key: 1 bit of side, 38 of block, and 24 that count the facts of that block.
// So a block, and all that a reorg replaces, is a range of keys.
type Pos int64

const (
	ordinalBits = 24
	blockBits   = 38
	maxBlock    = 1<<blockBits - 2
)

// PosOf returns the key before all facts of a block.
func PosOf(side Side, block uint64) Pos {
	return Pos(side)<<(blockBits+ordinalBits) | Pos(block)<<ordinalBits
}

// Side is the ledger that logged the fact.
func (p Pos) Side() Side { return Side(p >> (blockBits + ordinalBits)) }

// Block is the block that logged it.
func (p Pos) Block() uint64 { return uint64(p>>ordinalBits) & (1<<blockBits - 1) }

// end is the key after all facts of the side.
func (s Side) end() Pos { return PosOf(s, maxBlock+1) }

// Place is where a fact was logged.
type Place struct {
	Pos  Pos
	Tx   common.Hash
	Time uint64 // of the block
}

// Item is an entry under its number, in an outbox or an inbox.
type Item struct {
	Place
	Lane   int
	Number uint64
	protocol.Entry
}

// Sent is an entry that an outbox took.
type Sent struct {
	Item
	Previous int64 // the fingerprint of the lane before it
	Ref      common.Hash
}

// fingerprint is enough of a running hash to tell that an inbox has left its source's history.
func fingerprint(hash common.Hash) int64 { return int64(binary.BigEndian.Uint64(hash[:])) }

// Outcome is what an inbox did with an entry. The values are stored, and the schema names Parked's.
type Outcome int

// The outcomes.
const (
	Credited Outcome = iota
	Parked
	Voided
	Refused
	Expired
)

// Consumed is an entry that an inbox took. It need not be the one that the source has under that number.
type Consumed struct {
	Item
	Outcome Outcome
	Refund  uint64 // the refund's number, if it was refused or had expired
	Settled Pos    // the Debt that paid or voided it, if it was parked
}

// Debt is a change in what the Vault owes.
type Debt struct {
	Place
	Creditor common.Address
	Change   int64
	Paid     bool // A fall that is no payment is a repair's.
}

// Voids is a word of 256 marks that a repair wrote.
type Voids struct {
	Pos  Pos
	Lane int
	Word uint64
	Bits common.Hash
}

// Facts are those of some blocks of one ledger, each kind in the ledger's order.
type Facts struct {
	Sent     []Sent
	Consumed []Consumed
	Debts    []Debt
	Voids    []Voids
}

// Mark is a block up to which a ledger has been indexed.
type Mark struct {
	Number uint64
	Hash   common.Hash
	Time   uint64
	Books  Books
	// State is nil if the nodes no longer had it. Then the logs so far have yet to be checked, at a later block.
	State *State
}

// State is what the contracts said at a block.
type State struct {
	chain.Status
	chain.Rules
	Owed    protocol.Amount
	Reserve protocol.Amount // the backing on Ashgrove, and the supply on Brindle
	Minimum protocol.Amount
	Fee     *big.Int
	// TokenStopped means that the dollar is paused, or has blocked the Vault.
	TokenStopped bool
}
