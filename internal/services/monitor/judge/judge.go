// Package judge holds the monitor's decisions. It does no I/O and reads no clock.
//
// A DeliveryVerifier checks that an inbox consumed only what the other ledger made final, a Baseline that no token moved
// without a transfer, and a Pair that the two ledgers' books and resumes fit each other. They produce Findings, and
// Incidents decides which ends stay paused.
package judge

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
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

// State is the state of one ledger's contracts and token at one block.
type State struct {
	Block   Block
	Outbox  [protocol.Lanes]Tally
	Cursors [protocol.Lanes]Tally
	Books   *bridge.Books // nil if they could not be read
	Paused  bool
	Waiting bool // version 1 has yet to hand over
	// Epoch counts the repairs, and Cures counts those and the corrections of the books.
	Epoch, Cures uint64
	// RepairedAt, CuredAt and ResumedAt are the blocks of the last of each, or zero.
	RepairedAt, CuredAt, ResumedAt uint64
	// OtherCures is what the last resume named.
	OtherCures uint64
}

// Dollars formats an amount in base units, of any size and sign, as a decimal.
func Dollars(amount *big.Int) string {
	text := new(big.Rat).SetFrac(amount, big.NewInt(int64(protocol.Unit))).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

func clock(t time.Time) string { return t.UTC().Format(time.RFC3339) }
