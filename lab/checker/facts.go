package checker

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/scenario"
)

const lanes = len(scenario.LaneLimits)

type kind uint8

// The kinds of entry, as the contracts number them.
const (
	deposit kind = iota + 1
	burn
	refund
	// These three are read as deposits and burns that have a lot, or that go onward.
	fastDeposit
	onwardBurn
	onwardDeposit
)

// instant is the kind of a payment from the float, which is no entry.
const instant kind = math.MaxUint8

func (k kind) String() string {
	if k == instant {
		return "instant payment"
	}
	if k < deposit || k > refund {
		return fmt.Sprintf("entry of kind %d", uint8(k))
	}
	return [...]string{"deposit", "burn", "refund"}[k-deposit]
}

// place is an entry's position in an outbox. A reorg may give it to another entry.
type place struct {
	lane   int
	number uint64 // from 1
}

func (p place) String() string { return fmt.Sprintf("%d/%d", p.lane, p.number) }

// terms is who pays whom how much: the part of an entry that no reorg changes. A burn has no sender, and the
// sender of an onward transfer is its refund address.
type terms struct {
	kind              kind
	sender, recipient common.Address
	amount            int64
}

func (t terms) String() string {
	return fmt.Sprintf("%s of %s to %s", t.kind, dollars(t.amount), t.recipient)
}

// entry is an outbox entry, or what an inbox was told is one.
type entry struct {
	place
	terms
	detail uint64         // a deposit's deadline, the number of the deposit that a refund is for, or an onward burn's last chain ID
	owner  common.Address // whose money an outbox says that it took; an inbox is not told
	tx     *common.Hash   // the transaction that queued or consumed it

	isOnward bool
	lot      *lot // of a fast deposit
}

func (e *entry) sameAs(other *entry) bool {
	if e.lot != nil && other.lot != nil {
		return e.lot.header == other.lot.header && e.recipient == other.recipient && e.amount == other.amount
	}
	return e.terms == other.terms && e.detail == other.detail && e.isOnward == other.isOnward && e.lot == other.lot
}

func (e *entry) isFlood() bool { return e.kind != refund && e.owner == scenario.Flooder }

func (e *entry) expiredAt(timestamp uint64) bool { return e.kind == deposit && timestamp > e.detail }

// outcome is what an inbox did with an entry.
type outcome uint8

const (
	credited outcome = iota
	skipped          // refunded instead of minted
	parked           // recorded as owed
	voided           // passed over by order of a repair
	lost             // consumed, but the token shows no credit
)

func (o outcome) String() string {
	return [...]string{"credited", "refunded", "recorded as owed", "voided", "lost"}[o]
}

// delivery is an entry that an inbox consumed.
type delivery struct {
	entry
	outcome outcome
	// payee gets the money: the recipient, or else a filler, the Forwarder or a refund address.
	payee    common.Address
	isRepaid bool // to a filler
}

// filler is the one that was repaid, or zero.
func (d *delivery) filler() common.Address {
	if !d.isRepaid {
		return common.Address{}
	}
	return d.payee
}

// move is one Transfer event of a token. The zero address stands for minting and burning.
type move struct {
	from, to common.Address
	amount   int64
}

// gap is a run of entries that a cursor moved past without consuming them.
type gap struct {
	lane        int
	first, last uint64
}

// reverted is a transaction that failed.
type reverted struct {
	tx          common.Hash
	whilePaused bool
}

// tally is a ledger's state after a block, worked out from events alone.
type tally struct {
	queuedCount [lanes]uint64
	cursor      [lanes]uint64
	holding     int64 // the Escrow's balance on Ashgrove, the supply on Brindle
	booked      int64 // the part of that which the bridge's own transfers and the admin's corrections explain
	owed        int64
	paused      bool
	caps        Caps
	spent       int64   // all that the inbox has consumed
	expired     int64   // the part of that which was expired deposits, and so does not count toward the daily cap
	flooded     int     // transfers that floods have queued
	burstSpent  float64 // what is missing from the burst bucket
	gas         Gas
	// waiting counts the onward transfers in the Forwarder, by the route that they are for.
	waiting [scenario.MaxDestinations + 2]int32
}

// block is all that the checker keeps of a block. It never changes once inspected.
type block struct {
	tally
	parent    *block
	hash      common.Hash
	number    uint64
	timestamp uint64
	published time.Time
	use       blockUse

	isCounterfeit bool

	queued     []entry
	delivered  []delivery
	payments   []payment
	fillings   []filling
	departures []departure
	gaps       []gap
	moves      []move
	debts      []debt
	reverted   []reverted
	findings   []finding
}

// dollars writes base units as whole units.
func dollars(amount int64) string {
	return strconv.FormatFloat(units(amount), 'f', -1, 64)
}

func laneOf(amount int64) int {
	for lane, limit := range scenario.LaneLimits {
		if amount <= int64(limit)*scenario.Unit {
			return lane
		}
	}
	return lanes - 1
}
