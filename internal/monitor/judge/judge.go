// Package judge holds the monitor's decisions. It does no I/O and reads no clock.
//
// A DeliveryVerifier checks that an inbox consumed only what the other ledger made final. Baseline and Solvency check that
// no token moved without a transfer, and Handover that a move to a successor stranded nothing. They produce Findings, and
// Incidents decides which ledgers stay paused.
package judge

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Block identifies a block.
type Block struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
	Time   time.Time   `json:"time"`
}

func (b Block) String() string { return fmt.Sprintf("block %d (%s)", b.Number, clock(b.Time)) }

// Tally is a prefix of a lane, with the sum of its amounts.
type Tally struct {
	protocol.Position
	Value *big.Int `json:"value"`
	Block uint64   `json:"block"` // in which the lane last changed
}

// State is the state of one ledger's bridge contract and token at one block.
type State struct {
	Block   Block                 `json:"block"`
	Paused  bool                  `json:"paused"`
	Epoch   uint64                `json:"epoch"`
	Outbox  [protocol.Lanes]Tally `json:"outbox"`
	Cursors [protocol.Lanes]Tally `json:"cursors"`
	// PausedAt, ResumedAt and RepairedAt are the blocks in which the last pause began, of the last resume and of the last
	// repair, or zero.
	PausedAt   uint64 `json:"paused_at"`
	ResumedAt  uint64 `json:"resumed_at"`
	RepairedAt uint64 `json:"repaired_at"`
	// Answered is the ID of the pause that a resume in this block ended, if there was one.
	Answered uint64 `json:"answered"`
	// Reserve is the backing on Ashgrove, and the supply on Brindle. For a retired end it is that of the successor, less
	// the effect of the successor's own transfers, so that a handover changes no slack.
	Reserve *big.Int `json:"reserve"`

	// Waiting means that this is a successor to which nothing has been handed yet. Closed stays true once it is Retired.
	Waiting bool `json:"waiting,omitempty"`
	Closed  bool `json:"closed,omitempty"`
	Retired bool `json:"retired,omitempty"`
	// Superseded means that the end is retired and its Reserve cannot be worked out any more.
	Superseded bool `json:"superseded,omitempty"`
}

// Consumed returns the cursors' positions.
func (s State) Consumed() (positions [protocol.Lanes]protocol.Position) {
	for lane, cursor := range s.Cursors {
		positions[lane] = cursor.Position
	}
	return positions
}

// Dollars formats an amount in base units, of any size and sign, as a decimal.
func Dollars(amount *big.Int) string {
	text := new(big.Rat).SetFrac(amount, big.NewInt(int64(protocol.Unit))).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

func clock(t time.Time) string { return t.UTC().Format(time.RFC3339) }
