package following

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// chunksAtOnce keeps a reply under 2 MB, however many logs each entry has.
const chunksAtOnce = 8

// logsByChunk returns a transaction's logs of transfers, from a block that has too many to read at once. It needs no state of
// that block: each lane is searched for the block's entries, which are then read a few chunks at a time.
func logsByChunk(ctx context.Context, v *reading.View, block uint64, tx common.Hash) ([]types.Log, error) {
	status, err := v.Status(ctx, v.Head.Hash)
	if err != nil {
		return nil, err
	}
	ofOthers := func(log types.Log) bool { return log.TxHash != tx }
	logs, err := v.RPC.Logs(ctx, reading.Between(reading.Filter([]common.Address{v.Custodian}, bridge.DebtPaidTopic), block, block))
	if err != nil {
		if logs, err = v.PaymentsIn(ctx, v.Head.Hash, block); err != nil {
			return nil, err
		}
	}
	unchunked := reading.Filter(v.Sources())
	unchunked.Topics = [][]common.Hash{{bridge.FilledTopic, bridge.FeesPaidTopic, bridge.ForwardedTopic, bridge.ReturnedTopic}}
	others, err := v.RPC.Logs(ctx, reading.Between(unchunked, block, block))
	if err != nil {
		return nil, err
	}
	logs = slices.DeleteFunc(append(logs, others...), ofOthers)
	for lane := range protocol.Lanes {
		stretches, err := (&Snapshot{Destination: v, Inbox: status}).deliveryStretches(ctx, lane, block)
		if err != nil {
			return nil, err
		}
		outbox := stretch{LaneLog: &reading.LaneLog{Contract: v.Bridge, Lane: lane, Event: bridge.QueuedTopic, Tip: bridge.TallyOf(status.Outbox[lane])}}
		for _, part := range append(stretches, outbox) {
			found, err := part.logsOf(ctx, block, ofOthers)
			if err != nil {
				return nil, err
			}
			logs = append(logs, found...)
		}
	}
	slices.SortFunc(logs, func(a, b types.Log) int { return cmp.Compare(a.Index, b.Index) })
	return slices.CompactFunc(logs, func(a, b types.Log) bool { return a.Index == b.Index }), nil // Two epochs can share a chunk.
}

// stretch is a lane's entries after a count, in which each number was logged once.
type stretch struct {
	*reading.LaneLog
	after uint64
}

// deliveryStretches returns the inbox's lane in each epoch that has a part of a block.
func (s *Snapshot) deliveryStretches(ctx context.Context, lane int, block uint64) (stretches []stretch, _ error) {
	tip, isReached := s.Inbox.Cursors[lane], true
	for epoch := s.Inbox.Epoch; isReached; epoch-- {
		part := stretch{LaneLog: &reading.LaneLog{Contract: s.Destination.Bridge, Lane: lane, Event: bridge.DeliveredTopic, Tip: bridge.TallyOf(tip)}}
		if isReached = epoch > 0; isReached {
			began, err := s.repairOf(ctx, epoch-1)
			if err != nil {
				return nil, err
			}
			part.after, part.Contract.DeployedAt = began.Cursors[lane].Count, began.block
			tip, isReached = began.Previous[lane], began.block >= block
		}
		if part.Contract.DeployedAt <= block {
			stretches = append(stretches, part)
		}
	}
	return stretches, nil
}

// countAt returns the stretch's count at the end of a block. It looks back from the tip in doubling steps, and then bisects.
func (s stretch) countAt(ctx context.Context, block uint64) (uint64, error) {
	low, high := s.after, max(s.Tip.Count, s.after)
	for step := uint64(1); low < high; step = min(2*step, high) {
		run, err := s.Find(ctx, high+1-min(step, (high-low+1)/2), 0)
		switch {
		case err != nil:
			return 0, err
		case run.Block <= block:
			low = min(run.End.Count, high)
		case run.Before.Block <= block && run.Before.Count >= low: // Each run names the block of the one before.
			return run.Before.Count, nil
		default:
			high = max(run.Before.Count, low)
		}
	}
	return low, nil
}

// logsOf returns the logs of a block that are not left out.
func (s stretch) logsOf(ctx context.Context, block uint64, leaveOut func(types.Log) bool) (kept []types.Log, _ error) {
	before, err := s.countAt(ctx, block-1)
	if err != nil {
		return nil, err
	}
	last, err := s.countAt(ctx, block)
	if err != nil {
		return nil, err
	}
	events := bridge.QueueTopics
	if s.Event == bridge.DeliveredTopic {
		events = bridge.DeliveryTopics
	}
	for before < last {
		var chunks []uint64
		for chunk := protocol.ChunkOf(before + 1); chunk <= protocol.ChunkOf(last) && len(chunks) < chunksAtOnce; chunk++ {
			chunks = append(chunks, chunk)
		}
		logs, err := s.Contract.RPC.Logs(ctx, reading.Between(s.Contract.ChunkFilter(events, s.Lane, chunks...), block, block))
		if err != nil {
			return nil, err
		}
		through := min(last, (chunks[len(chunks)-1]+1)*protocol.ChunkSize)
		tables, err := s.Contract.Recipients(ctx, slices.DeleteFunc(slices.Clone(logs), leaveOut))
		if err != nil {
			return nil, err
		}
		runs, err := s.Contract.ParseRuns(logs)
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			if run.Has(before + 1) {
				before = run.End.Count
			}
		}
		if before < through {
			return nil, fmt.Errorf("entry %d of lane %d is in block %d: %w", before+1, s.Lane, block, reading.ErrNoLog)
		}
		kept = append(kept, slices.DeleteFunc(append(logs, tables...), leaveOut)...)
	}
	return kept, nil
}
