package client

import (
	"cmp"
	"context"
	"time"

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
