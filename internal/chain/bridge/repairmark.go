package bridge

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// RepairMark returns what signed orders and linked batches must name, given the status of the same block. It makes a request only after a repair.
func (b Bridge) RepairMark(ctx context.Context, status Status, at common.Hash) (common.Hash, error) {
	if status.RepairedAt == 0 {
		return common.Hash{}, nil
	}
	mark, err := View(ctx, b.RPC, status.Contracts.Endpoint, at, Endpoint.PackRepairMark(), Endpoint.UnpackRepairMark)
	if ethrpc.IsRevert(err) { // The ends of release 0.2.0 have no mark.
		return common.Hash{}, nil
	}
	return mark, err
}
