package following

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// addDelivery gathers the facts about an entry whose number the inbox has consumed. If the entry was skipped, it also
// returns the number of the refund, which the caller must describe.
func (s *Snapshot) addDelivery(ctx context.Context, f *transfer.Facts) (refund uint64, err error) {
	lane, number := f.ID.Lane, f.ID.Number
	run := s.delivered[lane]
	if !run.Has(number) {
		if run, _, err = s.findDelivery(ctx, lane, number, s.through[lane], s.Inbox.Epoch); err != nil {
			return 0, fmt.Errorf("%s has consumed %s, but the delivery was not found: %w", s.Destination.Title, f.ID, err)
		}
	}
	f.Delivery = &transfer.Delivery{Entry: run.Entry(number), Tx: s.destinationTx(run.Tx, run.Block, lane)}
	if f.Delivery.Entry != f.Entry {
		return 0, nil
	}
	result := run.Results[number-run.First()]
	f.Delivery.Outcome = result.Outcome
	switch result.Outcome {
	case protocol.Voided:
		err = s.addCopies(ctx, f, run.Block)
	case protocol.Parked:
		err = s.addDebt(ctx, f, result.Position)
	case protocol.Credited:
		var ratio bridge.Ratio
		ratio, err = s.ratioAt(ctx, place{block: run.Block, index: run.Index})
		f.Delivery.PaidOut = reading.SharedOf(ratio, f.Entry.Amount)
	}
	return result.Refund, err
}

// findDelivery returns the latest delivery of a number in an epoch or before it. A later repair may have rewound the end
// of that delivery, so it also returns the last number for which it is the latest.
func (s *Snapshot) findDelivery(ctx context.Context, lane int, number, through, epoch uint64) (_ bridge.Run, last uint64, _ error) {
	tip := s.Inbox.Cursors[lane]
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
	run, err := s.inboxLogs[key].Find(ctx, number, through)
	return run, min(last, run.End.Count), err
}

func (s *Snapshot) destinationTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.Destination.Head.Number, s.rule.Required(lane, block))
}
