package reading

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// LastRepair returns when the destination of a direction was last repaired, or zero if it never was. Before then, a transfer may have
// been delivered whose reference is now unused.
func (c *Reader) LastRepair(ctx context.Context, direction protocol.Direction) (time.Time, error) {
	return Read(ctx, c, func(both Views) (time.Time, error) {
		v := both[direction.Destination()]
		state, err := v.State(ctx)
		if err != nil || state.RepairedAt == 0 {
			return time.Time{}, cmp.Or(err, v.Behind)
		}
		block, err := v.Header(ctx, state.RepairedAt)
		return time.Unix(int64(block.Time), 0), cmp.Or(err, v.Behind)
	})
}

// BlockHash returns the hash of a ledger's block, or zero if the ledger is shorter. It tells apart networks that have the same chain IDs.
func (c *Reader) BlockHash(ctx context.Context, side protocol.Side, number uint64) (common.Hash, error) {
	return Read(ctx, c, func(both Views) (common.Hash, error) {
		v := both[side]
		if number > v.Head.Number {
			return common.Hash{}, v.Behind
		}
		block, err := v.Header(ctx, number)
		return block.Hash, cmp.Or(err, v.Behind)
	})
}
