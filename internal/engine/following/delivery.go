package following

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/transfer"
)

// findDelivery returns the latest delivery of a number in an epoch or before it. A later repair may have rewound the end
// of that delivery, so it also returns the last number for which it is the latest.
func (s *Snapshot) findDelivery(ctx context.Context, lane int, number, through, epoch uint64) (_ bridge.Run, last uint64, _ error) {
	return s.findDeliveryNear(ctx, lane, number, through, epoch, 0)
}

// findDeliveryNear is findDelivery that first tries a block, unless that is zero.
func (s *Snapshot) findDeliveryNear(ctx context.Context, lane int, number, through, epoch, seenIn uint64) (_ bridge.Run, last uint64, _ error) {
	tip := s.Inbox.Cursors[lane]
	if run, isThere := s.recent(inbox, lane, number); isThere && epoch == s.Inbox.Epoch {
		return run, run.End.Count, nil
	}
	if epoch < s.Inbox.Epoch {
		repair, err := s.repairOf(ctx, epoch)
		if err != nil {
			return bridge.Run{}, 0, err
		}
		tip = repair.Previous[lane]
	}
	contract, last := s.Destination.Bridge, tip.Count
	for ; epoch > 0; epoch-- {
		repair, err := s.repairOf(ctx, epoch-1)
		if err != nil {
			return bridge.Run{}, 0, err
		}
		if number > repair.Cursors[lane].Count {
			contract.DeployedAt = repair.block
			break
		}
		tip, last = repair.Previous[lane], min(last, repair.Cursors[lane].Count)
	}
	key := laneEpoch{lane, epoch}
	if s.inboxLogs[key] == nil {
		s.inboxLogs[key] = &reading.LaneLog{Contract: contract, Lane: lane, Event: bridge.DeliveredTopic, Tip: bridge.TallyOf(tip)}
	}
	if seenIn != 0 {
		s.inboxLogs[key].Hint(number, seenIn)
	}
	run, err := s.inboxLogs[key].Find(ctx, number, through)
	return run, min(last, run.End.Count), err
}

func (s *Snapshot) destinationTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.Destination.Head.Number, s.rule.Required(lane, block))
}
