package audit

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/history"
)

// readRepairs returns an inbox's repairs, oldest first. The state names the block of the last repair, and each repair's log
// names the one before, so it takes one query for each and none for the blocks between.
func readRepairs(ctx context.Context, end bridge.Bridge, ledger LedgerState) ([]history.Repair, error) {
	var repairs []history.Repair
	for epoch, block := ledger.Status.Epoch, ledger.Status.RepairedAt; epoch > 0; epoch-- {
		query := filter(end.Inbox, []common.Hash{bridge.RepairedTopic}, []common.Hash{common.BigToHash(new(big.Int).SetUint64(epoch))})
		logs, err := logsOf(ctx, end, query, block, block)
		if err != nil {
			return nil, fmt.Errorf("read the repair in block %d: %w", block, err)
		} else if len(logs) != 1 {
			return nil, fmt.Errorf("%w: block %d lacks repair %d", bridge.ErrBadLogs, block, epoch)
		}
		applied, err := bridge.ParseRepair(&logs[0])
		if err != nil {
			return nil, err
		}
		repairs = append(repairs, history.Repair{
			IInboxRepair: applied.IInboxRepair, Previous: applied.Previous, Place: placeOf(logs[0]),
			Resumed: block <= ledger.Status.LastPause.ResumedAt,
		})
		block = applied.PreviousRepairAt
	}
	slices.Reverse(repairs)
	return repairs, nil
}
