// Package history works out what the bridge really carried out, and so what state its contracts should have. The audit
// reports the result, and package repair turns the same result into calls.
//
// It starts from the contracts' present state and their repairs, and looks up only the entries that it needs. A cursor
// whose hash is that of a prefix of the source proves every delivery since the last repair, so an honest lane costs one
// lookup at any age. Otherwise Reconcile walks back to the point of divergence, pairs each later delivery with the source
// entry that it settled, if there is one (match.go), and derives the cursors and void marks that each inbox should have
// (reconcile.go) and the debts to strike or restore (debts.go). A bridge is sound when the contracts already match those and
// the books cover every claim.
package history

import (
	"cmp"
	"iter"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// History is the state of both contracts at one block of each ledger, with access to their logs up to those blocks.
//
// Lookups return no error, which keeps the matching readable. After a failure they find nothing, and whoever supplied
// them must discard the result of Reconcile.
type History struct {
	Deposits, Payouts Channel
	Books
	// Corrections lists the Escrow's, oldest first.
	Corrections []Correction
	// Creditors looks up the Escrow's records of some accounts.
	Creditors func([]common.Address) []bridge.Creditor
}

// Books are the sums that the two custodians keep.
type Books struct {
	Supply, BookedSupply protocol.Amount // of the backed token
	Balance, Booked      protocol.Amount // the Escrow's dollars
	Owed                 protocol.Amount
	Ratio                bridge.Ratio
	// Waiting tells, by side, that version 1 has yet to hand over, so that the sums mean nothing.
	Waiting [2]bool
}

// Channel returns the record of one direction.
func (h *History) Channel(direction protocol.Direction) *Channel {
	return [...]*Channel{&h.Deposits, &h.Payouts}[direction.Source()]
}

// Channel is the record of one ledger's outbox and of the other ledger's inbox.
type Channel struct {
	Lanes [protocol.Lanes]Lane
	// Repairs lists the inbox's repairs, oldest first. The inbox's epoch is the length of this list.
	Repairs []Repair
}

// Lane is one lane of a Channel.
type Lane struct {
	LaneLogs
	Seed           common.Hash // the hash of the empty lane
	Outbox, Cursor bindings.Tally
}

// LaneLogs looks up the entries of one lane by number.
type LaneLogs interface {
	// Prefix returns the source's tally after count entries, which is at most the number that it has.
	Prefix(count uint64) bindings.Tally
	// Stamp returns the time of one of the source's blocks.
	Stamp(block uint64) uint64
	// Sent yields the source's entries above after, up to and including last.
	Sent(after, last uint64) iter.Seq[Sent]
	// Consumed does the same for the entries that the inbox consumed in one epoch.
	Consumed(epoch, after, last uint64) iter.Seq[Consumed]
}

// Place is where an event was logged on its ledger.
type Place struct {
	Block uint64      `json:"block"`
	Tx    common.Hash `json:"tx"`
	Index uint        `json:"-"` // of the log in its block
}

// Compare orders two places of one ledger.
func (p Place) Compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Block, other.Block), cmp.Compare(p.Index, other.Index))
}

// Sent is an entry of an outbox.
type Sent struct {
	protocol.Entry
	After protocol.Position // the lane, with this entry
	Place
}

// Consumed is an entry that an inbox accepted with a quorum's signatures.
type Consumed struct {
	protocol.Entry
	After protocol.Position // the cursor, with this entry
	Epoch uint64
	bridge.Result
	Place
}

// Repair is a repair call that was executed.
type Repair struct {
	bindings.IInboxRepair
	Previous [protocol.Lanes]bindings.Tally // the cursors before it
	Place
	// Resumed means that the inbox has been resumed at some time since.
	Resumed bool
}

// Epoch returns the cursor of a lane at the start of an epoch and at its end, which for the present epoch is now.
func (c *Channel) Epoch(lane int, epoch uint64) (start, end bindings.Tally) {
	start, end = bindings.Tally{Hash: c.Lanes[lane].Seed, Value: new(big.Int)}, c.Lanes[lane].Cursor
	if epoch > 0 {
		applied := c.Repairs[epoch-1]
		cursor := applied.Cursors[lane]
		start = bindings.Tally{Count: cursor.Count, Value: applied.Values[lane], BlockNumber: applied.Block, Hash: cursor.Hash}
	}
	if epoch < uint64(len(c.Repairs)) {
		end = c.Repairs[epoch].Previous[lane]
	}
	return start, end
}

// isTrue reports whether a position is a prefix of the source.
func (l *Lane) isTrue(p protocol.Position) bool {
	return p.Count <= l.Outbox.Count && l.Prefix(p.Count).Hash == p.Hash
}

func (l *Lane) all() numbers { return between(0, l.Outbox.Count) }

// readThrough is the longest gap between wanted entries that is cheaper to read than to skip with another lookup.
const readThrough = 256

// sent yields the source's entries that have these numbers.
func (l *Lane) sent(set numbers) iter.Seq[Sent] {
	return func(yield func(Sent) bool) {
		for _, s := range join(set, readThrough) {
			for sent := range l.Sent(s.after, s.last) {
				if set.has(sent.After.Count) && !yield(sent) {
					return
				}
			}
		}
	}
}

// valueOf sums source entries. A long span costs two lookups, however long it is.
func (l *Lane) valueOf(set numbers) *big.Int {
	sum, short := new(big.Int), numbers{}
	for _, s := range set {
		if s.last-s.after <= readThrough && len(set) > 1 {
			short = append(short, s)
		} else {
			sum.Add(sum, l.Prefix(s.last).Value).Sub(sum, l.Prefix(s.after).Value)
		}
	}
	for sent := range l.sent(short) {
		sum.Add(sum, big.NewInt(int64(sent.Amount)))
	}
	return sum
}

func position(tally bindings.Tally) protocol.Position {
	return protocol.Position{Count: tally.Count, Hash: tally.Hash}
}
