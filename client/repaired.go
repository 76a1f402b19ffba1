package client

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// LastRepair returns when the destination of a direction was last repaired, or zero if it never was. Before then, a transfer may have
// been delivered whose reference is now unused.
func (c *Client) LastRepair(ctx context.Context, direction protocol.Direction) (time.Time, error) {
	return read(ctx, c, func(both views) (time.Time, error) {
		v := both[direction.Destination()]
		state, err := v.state(ctx)
		if err != nil || state.RepairedAt == 0 {
			return time.Time{}, cmp.Or(err, v.behind)
		}
		block, err := v.header(ctx, state.RepairedAt)
		return time.Unix(int64(block.Time), 0), cmp.Or(err, v.behind)
	})
}

// BlockHash returns the hash of a ledger's block, or zero if the ledger is shorter. It tells apart networks that have the same chain IDs.
func (c *Client) BlockHash(ctx context.Context, side protocol.Side, number uint64) (common.Hash, error) {
	return read(ctx, c, func(both views) (common.Hash, error) {
		v := both[side]
		if number > v.head.Number {
			return common.Hash{}, v.behind
		}
		block, err := v.header(ctx, number)
		return block.Hash, cmp.Or(err, v.behind)
	})
}
