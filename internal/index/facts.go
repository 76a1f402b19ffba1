package index

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// Pos is a fact's primary key: 1 bit for the side, 38 for the block, and 24 for the fact's order in that block. One block, or
// everything that a reorg replaces, is therefore a range of keys.
type Pos int64

const (
	ordinalBits = 24
	blockBits   = 38
	maxBlock    = 1<<blockBits - 2
)

// PosOf returns the key before all facts of a block.
func PosOf(side protocol.Side, block uint64) Pos {
	return Pos(side)<<(blockBits+ordinalBits) | Pos(block)<<ordinalBits
}

// Side is the ledger that logged the fact.
func (p Pos) Side() protocol.Side { return protocol.Side(p >> (blockBits + ordinalBits)) }

// Block is the block that logged it.
func (p Pos) Block() uint64 { return uint64(p>>ordinalBits) & (1<<blockBits - 1) }

// endOf is the key after all facts of the side.
func endOf(s protocol.Side) Pos { return PosOf(s, maxBlock+1) }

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

// Sent is an entry that an outbox queued.
type Sent struct {
	Item
	Previous int64 // the fingerprint of the lane before it
	// Ahead is the value of all earlier entries of the lane, so the value between two entries takes no scan to find.
	Ahead protocol.Amount
	Ref   common.Hash
}

// fingerprint shortens a running hash. It is enough to detect that an inbox has diverged from its source.
func fingerprint(hash common.Hash) int64 { return int64(binary.BigEndian.Uint64(hash[:])) }

// Consumed is an entry that an inbox accepted. After a forgery, it differs from the source's entry with that number.
type Consumed struct {
	Item
	Outcome protocol.Outcome
	Refund  uint64 // the refund's number, if it was refused or had expired
	Settled Pos    // the Debt that paid or voided it, if it was parked
}

// Debt is a change in what the Vault owes.
type Debt struct {
	Place
	Creditor common.Address
	Change   int64
	Paid     bool // A decrease that is not a payment comes from a repair.
	InPart   bool // A payment left some of the debt unpaid, and so ends no payout. An increase with this set is a repair's.
	// ByHeir marks what a successor's repair did to this Vault's debt. A Change of zero is a strike of the successor's own debt,
	// made while some of this Vault's was struck, or one that Clears.
	ByHeir bool
	// Clears marks a strike that left the creditor owed nothing.
	Clears bool
}

// Inherited is a successor's payment or repair of a creditor's whole debt, which may include its own payouts. The key before it is free.
type Inherited struct {
	Debt
	AfterRepair protocol.Amount
}

// Voids is one 256-bit word that a repair wrote to the bitmap of void entries.
type Voids struct {
	Pos  Pos
	Lane int
	Word uint64
	Bits common.Hash
}

// Rewind is a repair's move of a lane's cursor from one count back to another.
type Rewind struct {
	Pos      Pos
	Lane     int
	From, To uint64
}

// Facts are the decoded events of some blocks of one ledger. Each slice is in the ledger's order.
type Facts struct {
	Sent     []Sent
	Consumed []Consumed
	Debts    []Debt
	Voids    []Voids
	Rewinds  []Rewind
	// Inherited comes after all of Debts.
	Inherited []Inherited
	// Blocks has the hash of each block that logged any of them.
	Blocks map[uint64]common.Hash
}

// Summary describes a ledger as of one indexed block.
type Summary struct {
	Number uint64
	Hash   common.Hash
	Time   uint64
	Totals bridge.Totals
	// Serial counts the side's commits, and shows when the database has gone back.
	Serial uint64
	// State is nil if the block was committed together with later ones, or if the nodes had pruned it. The logs so far are
	// then checked at a later block.
	State *State

	// tagStops are where the finality tag was before each move that it made while this was the newest block.
	tagStops []tagStop
}

// tagStop is a block that a finality tag had not passed by some time.
type tagStop struct{ block, until uint64 }

// State is the contracts' state at a block.
type State struct {
	bridge.Status
	// Owed is the Vault's debt, and Inherited is the debt that it took over from a predecessor.
	Owed, Inherited protocol.Amount
	Reserve         protocol.Amount // the backing on Ashgrove, and the supply on Brindle
	// Hourly is what was spent of the daily cap in this clock hour, and in each of the 24 before it.
	Hourly [25]protocol.Amount
	// TokenStopped means that the dollar is paused, or has blocked the Vault.
	TokenStopped bool
	// Heirs are the Vaults that have followed a retired one, newest first.
	Heirs []common.Address `json:",omitempty"`
	// HeirPayments is how many payments of debts they have made.
	HeirPayments protocol.Amount `json:",omitempty"`
	// HeirRepaired means that one of them has had a repair.
	HeirRepaired bool `json:",omitempty"`
	// TagLag is how many blocks the finality tag was behind this block when it was read, if there is a tag.
	TagLag uint64 `json:",omitempty"`
}

// Finality returns the rule that made the outbox's entries final when the state was read.
func (s *State) Finality() protocol.Confirmations { return s.Depth().WithTagLag(s.TagLag) }
