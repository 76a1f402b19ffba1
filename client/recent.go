package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

// The bounds of RecentSenders: the ledger's last blocks, and in those the last chunks of each lane.
const (
	recentBlocks = 100_000
	recentChunks = 256
)

// The bounds of AllSenders: the transfers of a direction, and the rounds of requests for a lane.
const (
	mostSearched = 1_000_000
	mostRounds   = 1_000
)

// RecentSenders returns the accounts that have lately sent a transfer which matches. The ledger has no index of references
// across senders, so it reads the logs of each lane's last 65,000 transfers, within the last 100,000 blocks.
func (c *Client) RecentSenders(ctx context.Context, direction protocol.Direction, matches func(ref common.Hash, paid Payment) bool) (map[common.Address]bool, error) {
	return c.SendersSince(ctx, direction, 0, matches)
}

// SendersSince is RecentSenders from a block of the source on. It reads no logs of a lane that has been idle since.
func (c *Client) SendersSince(ctx context.Context, direction protocol.Direction, block uint64, matches func(ref common.Hash, paid Payment) bool) (map[common.Address]bool, error) {
	return c.senders(ctx, direction, matches, func(v *view, ctx context.Context, state ledgerState, visit func(ownRef, Payment)) error {
		return v.eachRecent(ctx, state, block, visit)
	})
}

// Sighting is a transfer that a search has found.
type Sighting struct {
	From common.Address
	Ref  common.Hash
	Payment
}

// SentSince returns the transfers that match, from a time on or a little earlier, within the bounds of RecentSenders.
func (c *Client) SentSince(ctx context.Context, direction protocol.Direction, since time.Time, matches func(ref common.Hash, paid Payment) bool) ([]Sighting, error) {
	if err := checkDirection(direction); err != nil {
		return nil, err
	}
	return read(ctx, c, func(both views) (found []Sighting, _ error) {
		v := both[direction.Source()]
		first, err := v.blockBefore(ctx, since)
		if err != nil {
			return nil, err
		}
		state, err := v.state(ctx)
		if err == nil {
			err = v.eachRecent(ctx, state, first, func(used ownRef, paid Payment) {
				if matches(used.ref, paid) {
					found = append(found, Sighting{used.owner, used.ref, paid})
				}
			})
		}
		return found, cmp.Or(v.named(err), v.behind)
	})
}

// blockBefore returns a block from before a time, by steps that double. It returns 0 if that is no recent block.
func (v *view) blockBefore(ctx context.Context, at time.Time) (uint64, error) {
	for back := uint64(8); back < min(recentBlocks, v.head.Number); back *= 2 {
		if header, err := v.header(ctx, v.head.Number-back); err != nil || int64(header.Time) < at.Unix() {
			return header.Number, err
		}
	}
	return 0, nil
}

// AllSenders is RecentSenders for every transfer of this bridge, and of one that it took over. The error is ErrCannotTell if the direction has had over
// 1,000,000, or if the nodes do not show them all.
func (c *Client) AllSenders(ctx context.Context, direction protocol.Direction, matches func(ref common.Hash, paid Payment) bool) (map[common.Address]bool, error) {
	return c.senders(ctx, direction, matches, (*view).eachEver)
}

func (c *Client) senders(
	ctx context.Context, direction protocol.Direction, matches func(common.Hash, Payment) bool,
	each func(*view, context.Context, ledgerState, func(ownRef, Payment)) error,
) (map[common.Address]bool, error) {
	if err := checkDirection(direction); err != nil {
		return nil, err
	}
	return read(ctx, c, func(both views) (map[common.Address]bool, error) {
		v, senders := both[direction.Source()], map[common.Address]bool{}
		state, err := v.state(ctx)
		if err == nil {
			err = each(v, ctx, state, func(used ownRef, paid Payment) {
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

func (v *view) eachRecent(ctx context.Context, state ledgerState, first uint64, visit func(ownRef, Payment)) (err error) {
	oldest := max(first, v.DeployedAt, v.head.Number-min(v.head.Number, recentBlocks))
	for lane := 0; err == nil && lane < protocol.Lanes; lane++ {
		if tip := state.Outbox[lane]; tip.BlockNumber >= oldest {
			_, err = v.eachLast(ctx, lane, tip.Count, recentChunks/bridge.MaxPageChunks, oldest, visit)
		}
	}
	return err
}

func (v *view) eachEver(ctx context.Context, state ledgerState, visit func(ownRef, Payment)) error {
	total, _ := extentOf(state.Status)
	old, err := v.oldEnds(ctx)
	if err != nil {
		return err
	}
	for _, end := range old {
		count, _ := extentOf(end)
		total += count
	}
	if total > mostSearched {
		return fmt.Errorf("%w: %d transfers are too many to search", ErrCannotTell, total)
	}
	for _, end := range old {
		if err := v.eachOld(ctx, end, visit); err != nil {
			return err
		}
	}
	for lane := range protocol.Lanes {
		count := state.Outbox[lane].Count
		if seen, err := v.eachLast(ctx, lane, count, mostRounds, v.DeployedAt, visit); err != nil {
			return err
		} else if seen != count {
			return fmt.Errorf("%w: a search of the nodes' logs found %d of lane %d's %d transfers", ErrCannotTell, seen, lane, count)
		}
	}
	return nil
}

// extentOf returns how many entries an outbox has, and the block of the last.
func extentOf(status bridge.Status) (count, last uint64) {
	for _, lane := range status.Outbox {
		count, last = count+lane.Count, max(last, lane.BlockNumber)
	}
	return count, last
}

// oldEnds returns the state of each end of version 1 that came before this bridge.
func (v *view) oldEnds(ctx context.Context) ([]bridge.Status, error) {
	ends, err := version1.Ends(ctx, v.Bridge, v.head.Hash)
	if err != nil {
		return nil, err
	}
	return ethrpc.Each(ctx, v.RPC, len(ends), func(ctx context.Context, i int) (bridge.Status, error) {
		heir := v.Bridge
		heir.Version1 = ends[i]
		status, err := version1.ReadStatus(ctx, heir, v.head.Hash)
		return status.Status, err
	})
}

// eachOld visits every deposit or burn of an end of version 1.
func (v *view) eachOld(ctx context.Context, old bridge.Status, visit func(ownRef, Payment)) error {
	count, last := extentOf(old)
	reader := newRangeReader(v.RPC, filter([]common.Address{old.Contracts.Endpoint}, version1.QueuedTopic))
	var seen uint64
	for end, rounds := last+1, 0; seen < count && end > 0 && rounds < mostRounds; rounds++ {
		logs, blocks, err := reader.read(ctx, 0, end-1)
		if err != nil {
			return err
		}
		end -= blocks
		for i := range logs {
			for _, sent := range version1.TransfersOf(&logs[i]) {
				if seen++; sent.Kind != protocol.Refund {
					visit(ownRef{sent.Sender, sent.Ref}, Payment{To: sent.Recipient, Amount: sent.Amount, Tx: logs[i].TxHash, Block: logs[i].BlockNumber, OtherBridge: logs[i].Address})
				}
			}
		}
	}
	if seen != count {
		return fmt.Errorf("%w: a search of the nodes' logs found %d of version 1's %d transfers", ErrCannotTell, seen, count)
	}
	return nil
}

// eachLast visits the entries in the last pages of a lane that has so many, back to a block, and counts them.
func (v *view) eachLast(ctx context.Context, lane int, count uint64, pages int, oldest uint64, visit func(ownRef, Payment)) (seen uint64, _ error) {
	for end, rounds := v.head.Number+1, 0; pages > 0 && count > 0 && end > oldest; pages-- {
		var chunks []uint64
		for ; count > 0 && len(chunks) < bridge.MaxPageChunks; count = protocol.ChunkOf(count) * protocol.ChunkSize {
			chunks = append(chunks, protocol.ChunkOf(count))
		}
		reader := newRangeReader(v.RPC, v.ChunkFilter([]common.Hash{bridge.QueuedTopic}, lane, chunks...))
		for isWhole := false; !isWhole && end > oldest && rounds < mostRounds; rounds++ {
			logs, blocks, err := reader.read(ctx, oldest, end-1)
			end -= blocks
			for i := 0; err == nil && i < len(logs); i++ {
				err = eachUse(v.Bridge, &logs[i], func(used ownRef, _ uint64, paid *Payment, entry entryID) {
					visit(used, *paid)
					if seen++; entry.number == count+1 {
						isWhole, end = true, paid.Block+1 // The page before this one ends in that block at the latest.
					}
				})
			}
			if err != nil {
				return seen, err
			}
		}
	}
	return seen, nil
}

// HasPending reports whether the nodes of a ledger hold a transaction of an account that is in no block yet. Only nodes that serve
// txpool_contentFrom show one behind a gap in its nonces.
func (c *Client) HasPending(ctx context.Context, side protocol.Side, account common.Address) (bool, error) {
	return read(ctx, c, func(both views) (bool, error) {
		v := both[side]
		included, err := v.RPC.Nonce(ctx, account, v.head.Hash)
		if err != nil {
			return false, v.named(err)
		}
		next, err := c.source(side.Outbound()).nodes.PendingNonce(ctx, account)
		if err != nil || next > included {
			return next > included, v.named(err)
		}
		return v.listsPending(ctx, account, included), ctx.Err()
	})
}

// mempoolTimeout bounds a request that many providers do not serve.
const mempoolTimeout = 5 * time.Second

// listsPending reports whether the nodes list a transaction of an account from a nonce on. The pending nonce leaves out those behind a gap.
func (v *view) listsPending(ctx context.Context, account common.Address, from uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, mempoolTimeout)
	defer cancel()
	type content map[string]map[uint64]struct{} // pending and queued, by nonce
	hasAny := func(pools *content) {            // The nodes need agree on no more.
		tidied := content{}
		for _, pool := range *pools {
			for nonce := range pool {
				if nonce >= from {
					tidied["any"] = nil
				}
			}
		}
		*pools = tidied
	}
	listed, err := ethrpc.Ask(ctx, v.nodes, hasAny, "txpool_contentFrom", account)
	return len(listed) > 0 || hasReason(err, ethrpc.Split)
}
