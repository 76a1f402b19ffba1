package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// The bounds of RecentSenders: the ledger's last blocks, and in those the last chunks of each lane.
const (
	recentBlocks = 100_000
	recentChunks = 256
)

// RecentSenders returns the accounts that have lately sent a transfer which matches. The ledger has no index of references
// across senders, so it reads the logs of each lane's last 65,000 transfers, within the last 100,000 blocks.
func (c *Client) RecentSenders(ctx context.Context, direction protocol.Direction, matches func(ref common.Hash, paid Payment) bool) (map[common.Address]bool, error) {
	if err := checkDirection(direction); err != nil {
		return nil, err
	}
	return read(ctx, c, func(both views) (map[common.Address]bool, error) {
		v, senders := both[direction.Source()], map[common.Address]bool{}
		state, err := v.state(ctx)
		for lane := 0; err == nil && lane < protocol.Lanes; lane++ {
			err = v.eachRecent(ctx, lane, state.Outbox[lane].Count, func(used ownRef, paid Payment) {
				if matches(used.ref, paid) {
					senders[used.owner] = true
				}
			})
		}
		if err != nil {
			return nil, v.named(err)
		}
		return senders, v.behind
	})
}

// eachRecent visits the last entries of a lane that has so many.
func (v *view) eachRecent(ctx context.Context, lane int, count uint64, visit func(ownRef, Payment)) error {
	oldest, end := max(v.DeployedAt, v.head.Number-min(v.head.Number, recentBlocks)), v.head.Number+1
	for pages := recentChunks / bridge.MaxPageChunks; pages > 0 && count > 0 && end > oldest; pages-- {
		var chunks []uint64
		for ; count > 0 && len(chunks) < bridge.MaxPageChunks; count = protocol.ChunkOf(count) * protocol.ChunkSize {
			chunks = append(chunks, protocol.ChunkOf(count))
		}
		reader := newRangeReader(v.RPC, v.ChunkFilter([]common.Hash{bridge.QueuedTopic}, lane, chunks...))
		for isWhole := false; !isWhole && end > oldest; {
			logs, blocks, err := reader.read(ctx, oldest, end-1)
			end -= blocks
			for i := 0; err == nil && i < len(logs); i++ {
				err = eachUse(v.Bridge, &logs[i], func(used ownRef, _ uint64, paid *Payment, entry entryID) {
					if visit(used, *paid); entry.number == count+1 {
						isWhole, end = true, paid.Block+1 // The page before this one ends in that block at the latest.
					}
				})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
