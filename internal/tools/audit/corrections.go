package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/history"
)

var (
	refilledTopic = bridge.Escrow.GetABI().Events["Refilled"].ID
	executedTopic = bridge.Governance.GetABI().Events["Executed"].ID
)

// readCorrections returns the Escrow's corrections, oldest first. They are linked as repairs are, so it takes one query for each
// block that has any.
func readCorrections(ctx context.Context, end bridge.Bridge, status bridge.Status) (corrections []history.Correction, err error) {
	query := ethereum.FilterQuery{
		Addresses: []common.Address{end.Custodian, status.Contracts.Governance},
		Topics: [][]common.Hash{{
			bridge.CorrectedTopic, bridge.DebtStruckTopic, bridge.DebtRestoredTopic, bridge.LossSharedTopic, refilledTopic, executedTopic,
		}},
	}
	var logs []types.Log
	for number, block := status.Cures-status.Epoch, status.CorrectedAt; number > 0; number-- {
		if len(logs) == 0 || logs[0].BlockNumber != block {
			if logs, err = logsOf(ctx, end, query, block, block); err != nil {
				return nil, fmt.Errorf("read the correction in block %d: %w", block, err)
			}
		}
		correction, previousAt, isWhole := findCorrection(logs, number)
		if !isWhole {
			return nil, fmt.Errorf("%w: block %d lacks a log of correction %d", bridge.ErrBadLogs, block, number)
		}
		corrections, block = append(corrections, correction), previousAt
	}
	slices.Reverse(corrections)
	return corrections, nil
}

// findCorrection reads a block's logs back from a correction's Corrected to the first log of its call.
//
// SECURITY: no hash covers these logs, and without one a true debt that was struck would go unnoticed. So their indexes must have no gap.
func findCorrection(logs []types.Log, number uint64) (c history.Correction, previousAt uint64, isWhole bool) {
	last := slices.IndexFunc(logs, func(log types.Log) bool {
		event, err := bridge.Escrow.UnpackCorrectedEvent(&log)
		if err == nil {
			c.Place, previousAt = placeOf(log), event.PreviousAt
		}
		return err == nil && event.Number == number
	})
	for i := last - 1; i >= 0 && logs[i].Index+1 == logs[i+1].Index && len(logs[i].Topics) > 0; i-- {
		if debt, err := bridge.ParseDebt(&logs[i]); err == nil {
			c.Debts = append(c.Debts, debt)
			continue
		}
		if shared, err := bridge.Escrow.UnpackLossSharedEvent(&logs[i]); err == nil {
			c.Ratio = bridge.Ratio(shared.Ratio)
		}
		slices.Reverse(c.Debts)
		c.Books = logs[i].Topics[0] == refilledTopic || c.Ratio.IsShared()
		return c, previousAt, c.Books || logs[i].Topics[0] == executedTopic
	}
	return history.Correction{}, 0, false
}
