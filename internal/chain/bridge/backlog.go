package bridge

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// Backlog is the Minter's record of a lane's deposits that are refunded for a day after LapsesAt, whatever their deadlines.
type Backlog struct{ Count, LapsesAt uint64 }

// EndsAt is the last timestamp at which it has an effect.
func (b Backlog) EndsAt() uint64 { return b.LapsesAt + 24*3600 }

// HasLapsed reports whether it has a deposit refunded in a block with that timestamp.
func (b Backlog) HasLapsed(number, time uint64) bool {
	return number <= b.Count && b.LapsesAt < time && time <= b.EndsAt()
}

// Backlogs reads those of all lanes. The Minter of release 0.2.0 has none.
func Backlogs(ctx context.Context, node ethrpc.Client, minter common.Address, at common.Hash) (lanes [protocol.Lanes]Backlog, _ error) {
	var questions []Question
	for lane := range uint8(protocol.Lanes) {
		questions = append(questions, Question{To: minter, Input: Minter.PackBacklogOf(lane), Size: 2 * common.HashLength})
	}
	answers, err := Bundle(ctx, node, at, questions...)
	if err != nil {
		return lanes, err
	}
	for lane, answer := range answers {
		if found, err := Minter.UnpackBacklogOf(answer); err == nil {
			lanes[lane] = Backlog{found.Count.Uint64(), found.LapsesAt.Uint64()}
		}
	}
	return lanes, nil
}
