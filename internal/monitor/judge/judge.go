// Package judge holds the monitor's decisions. It does no I/O and reads no clock.
//
// An Inquiry decides whether what an inbox consumed is what the other ledger made final. Books decide whether
// a token moved without a transfer. Both produce Findings, and the Docket decides which ledgers those keep paused.
package judge

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Side is one of the two ledgers.
type Side int

// The two sides index arrays.
const (
	Ashgrove Side = iota
	Brindle
)

// Sides lists both.
var Sides = [2]Side{Ashgrove, Brindle}

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

func (s Side) String() string { return [...]string{"ashgrove", "brindle"}[s] }

// Contract names the bridge's contract on this side.
func (s Side) Contract() string { return [...]string{"Vault", "Minter"}[s] }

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
}

// State is one end of the bridge, and its token, at one block.
type State struct {
	Block   Block                  `json:"block"`
	Paused  bool                   `json:"paused"`
	Epoch   uint64                 `json:"epoch"`
	Outbox  [protocol.Lanes]Tally  `json:"outbox"`
	Cursors [protocol.Lanes]Tally  `json:"cursors"`
	Due     [protocol.Lanes]uint64 `json:"due"`
	// Reserve is the backing on Ashgrove, and the supply on Brindle.
	Reserve *big.Int `json:"reserve"`
}

// Dollars writes an amount in base units, of any size and sign, as a decimal.
func Dollars(amount *big.Int) string {
	text := new(big.Rat).SetFrac(amount, big.NewInt(int64(protocol.Unit))).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

func clock(t time.Time) string { return t.UTC().Format(time.RFC3339) }
