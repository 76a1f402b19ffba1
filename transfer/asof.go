package transfer

import (
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// AsOf names one block of each ledger. An answer is true of exactly those blocks, and claims nothing about later ones.
type AsOf struct {
	Ashgrove     uint64      `json:"ashgrove" doc:"The height of the block of the Vault's chain."`
	Brindle      uint64      `json:"brindle" doc:"The height of the block of the Minter's chain."`
	AshgroveHash common.Hash `json:"ashgrove_hash"`
	BrindleHash  common.Hash `json:"brindle_hash"`
	AshgroveTime time.Time   `json:"ashgrove_time"`
	BrindleTime  time.Time   `json:"brindle_time"`
	Time         time.Time   `json:"time" doc:"The earlier of the two blocks' timestamps."`
}

// Block is a block of one ledger. Its Time is in Unix seconds.
type Block struct {
	Number uint64
	Hash   common.Hash
	Time   uint64
}

// lastSecond ends the year 9999. A sender can name a later time, which JSON cannot hold.
const lastSecond = 253_402_300_799

func clock(seconds uint64) time.Time { return time.Unix(int64(min(seconds, lastSecond)), 0).UTC() }

// NewAsOf names two blocks.
func NewAsOf(ashgrove, brindle Block) AsOf {
	return AsOf{
		Ashgrove: ashgrove.Number, AshgroveHash: ashgrove.Hash, AshgroveTime: clock(ashgrove.Time),
		Brindle: brindle.Number, BrindleHash: brindle.Hash, BrindleTime: clock(brindle.Time),
		Time: clock(min(ashgrove.Time, brindle.Time)),
	}
}

// Block returns the block of one ledger.
func (a AsOf) Block(side protocol.Side) Block {
	if side == protocol.Ashgrove {
		return Block{a.Ashgrove, a.AshgroveHash, uint64(a.AshgroveTime.Unix())}
	}
	return Block{a.Brindle, a.BrindleHash, uint64(a.BrindleTime.Unix())}
}

// Reaches reports whether both blocks are at least as high as a caller asked.
func (a AsOf) Reaches(least MinBlock) bool {
	return a.Ashgrove >= least[protocol.Ashgrove] && a.Brindle >= least[protocol.Brindle]
}

// Blocks returns text such as "Ashgrove block 12 and Brindle block 140". The deployment names the ledgers.
func (a AsOf) Blocks(d protocol.Deployment) string {
	return fmt.Sprintf("%s block %d and %s block %d", d.Name(protocol.Ashgrove), a.Ashgrove, d.Name(protocol.Brindle), a.Brindle)
}

// MinBlock is the least height of each ledger, by side, that an answer may be as of. Sending returns one, and a reader
// that is given it sees the payment. Zero asks for nothing. In text it is "ashgrove:123", "brindle:456" or both with a comma.
type MinBlock [len(protocol.Sides)]uint64

// MinBlockOn asks for a height of one ledger.
func MinBlockOn(side protocol.Side, height uint64) (m MinBlock) {
	m[side] = height
	return m
}

// ParseMinBlock reads the form that String writes. If a ledger is named twice, the greater height counts, so a caller can
// join the values of several payments with commas. Empty text asks for nothing.
func ParseMinBlock(text string) (MinBlock, error) {
	var heights Heights
	if err := heights.UnmarshalText([]byte(text)); err != nil {
		return MinBlock{}, err
	}
	only := protocol.OnlyRoute(protocol.Deployment{})
	least, err := heights.ByRoute(protocol.Network{only}, "")
	return least[only.Name], err
}

// Max returns the greater height of each ledger.
func (m MinBlock) Max(other MinBlock) MinBlock {
	for side := range m {
		m[side] = max(m[side], other[side])
	}
	return m
}

func (m MinBlock) String() string {
	var parts []string
	if height := m[protocol.Ashgrove]; height > 0 {
		parts = append(parts, fmt.Sprintf("ashgrove:%d", height))
	}
	if height := m[protocol.Brindle]; height > 0 {
		parts = append(parts, fmt.Sprintf("brindle:%d", height))
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (m MinBlock) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *MinBlock) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMinBlock(string(text))
	return err
}
