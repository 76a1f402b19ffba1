package index

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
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
	Owner    common.Address // whose tokens moved, or the recipient that a refund's deposit skipped
	Previous int64          // the fingerprint of the lane before it
	// Ahead is the value of all earlier entries of the lane, so the value between two entries takes no scan to find.
	Ahead protocol.Amount
	Ref   common.Hash
	Offer protocol.Offer
	Fee   transfer.OrderFee
}

// accounts are those whose transfer it is. Some may be repeated.
func (s *Sent) accounts() [3]common.Address {
	if s.Kind.IsOnward() {
		return [...]common.Address{s.Owner, s.Recipient, s.RefundTo()}
	}
	return [...]common.Address{s.Owner, s.Recipient, s.Recipient}
}

// fingerprint shortens a running hash. It is enough to detect that an inbox has diverged from its source.
func fingerprint(hash common.Hash) int64 { return int64(binary.BigEndian.Uint64(hash[:])) }

// Consumed is an entry that an inbox accepted. After a forgery, it differs from the source's entry with that number.
type Consumed struct {
	Item
	Outcome protocol.Outcome
	Refund  uint64 // the refund's number, if it was refused or had expired
	Takers
}

// Takers say who got an entry in place of its recipient.
type Takers struct {
	Filler    common.Address // whose fill the delivery took
	ForwardBy uint64         // set if an onward burn was paid to the Forwarder
}

// Parked is a consumed entry that became a debt, with its position in its creditor's line. Its Recipient is that creditor.
type Parked struct {
	Item
	Position protocol.Amount
}

// Debt is a payment, a strike or a restoration of a range of a creditor's line.
type Debt struct {
	Place
	bridge.Debt
}

// Ratio is the share at which the Escrow pays from a key on.
type Ratio struct {
	Pos            Pos
	Assets, Claims protocol.Amount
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
	Parked   []Parked
	Debts    []Debt
	Voids    []Voids
	Rewinds  []Rewind
	Ratios   []Ratio
	Fills    []Fill
	Parcels  []Parcel
	Passages []Passage
	Credits  []Credit
	// Blocks has each block that logged any of them.
	Blocks map[uint64]transfer.Block

	feeChanges []feeChange
}

// Summary describes a ledger as of one indexed block.
type Summary struct {
	Number uint64
	Hash   common.Hash
	Time   uint64
	Totals bridge.Totals
	// HandedOverAt is the block in which the end of version 1 retired, or zero.
	HandedOverAt uint64 `json:",omitempty"`
	// SeenAt is when the block was indexed, or its Time if that is later. Older indexes did not record it.
	SeenAt uint64 `json:",omitempty"`
	// WasFinal has each lane's newest ancestor that was final on a branch that a reorg has replaced.
	WasFinal [protocol.Lanes]uint64 `json:",omitzero"`
	// Serial counts the side's commits, and shows when the database has gone back.
	Serial uint64
	// State is nil if the block was committed together with later ones, or if the nodes had pruned it. The logs so far are
	// then checked at a later block.
	State *State

	// tagStops are where the finality tag was before each move that it made while this was the newest block.
	tagStops []tagStop
}

// finalBlock returns a lane's newest block that has been final. A reorg to a shorter branch does not lower it, unless it replaces that block.
func (m *Summary) finalBlock(lane int) uint64 {
	if m.State == nil {
		return m.WasFinal[lane]
	}
	return max(m.WasFinal[lane], m.State.Finality().FinalBlock(lane, m.Number))
}

// ShareOf returns what the Escrow sends for a claim, given a summary of Ashgrove.
func (m *Summary) ShareOf(claim protocol.Amount) protocol.Amount {
	return gather.ShareOf(Ratio{Assets: m.Totals.Assets, Claims: m.Totals.Claims}.ofEscrow(), claim)
}

// Lacks returns what keeps the ledger's custodian from crediting an amount, if anything does.
func (m *Summary) Lacks(side protocol.Side, amount protocol.Amount) transfer.Reason {
	return m.books().Lacks(side, &m.State.Status, amount)
}

func (m *Summary) books() gather.Books {
	ratio := Ratio{Assets: m.Totals.Assets, Claims: m.Totals.Claims}.ofEscrow()
	return gather.Books{Held: m.State.Held, Owed: m.State.Owed, MintRoom: m.State.MintRoom, Ratio: ratio, IsTokenStopped: m.State.TokenStopped}
}

// tagStop is a block that a finality tag had not passed by some time.
type tagStop struct{ block, until uint64 }

// State is the contracts' state at a block.
type State struct {
	bridge.Status
	// These are the custodian's books. Held is the Escrow's dollars on Ashgrove, and the supply on Brindle.
	// Until version 1 has handed over, Held and Owed include its Vault's.
	Held, Booked, Owed, MintRoom protocol.Amount
	// Inherited is what the Vault of version 1 owes, or owed when it handed over.
	Inherited protocol.Amount
	// Hourly is what was spent of the daily cap in this clock hour, and in each of the 24 before it.
	Hourly [25]protocol.Amount
	// TokenStopped means that the dollar is paused, or has blocked the Escrow.
	TokenStopped bool
	MintStop     bridge.MintStop `json:",omitempty"`
	// DepositsClosed means that the admin has retired the route.
	DepositsClosed bool `json:",omitempty"`
	// HasArchive means that the ledger has the blocks whose facts are in version 1's tables.
	HasArchive bool `json:",omitempty"`
	// TagLag is how many blocks the finality tag was behind this block when it was read, if there is a tag.
	TagLag uint64 `json:",omitempty"`
}

// Finality returns the rule that made the outbox's entries final when the state was read.
func (s *State) Finality() protocol.Confirmations { return s.Depth().WithTagLag(s.TagLag) }
