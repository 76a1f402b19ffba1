package bridge

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

// FeeInWei adds up a lane's fee and the mark.
func FeeInWei(gwei, mark uint64) *big.Int {
	fee := new(big.Int).SetUint64(gwei)
	return fee.Mul(fee, big.NewInt(params.GWei)).Add(fee, new(big.Int).SetUint64(mark))
}

// Fee returns the native token, in wei, that a transfer of that amount must be sent with. It needs ReadFeeMark.
func (s Status) Fee(amount protocol.Amount) *big.Int {
	return FeeInWei(s.Terms.FeesGwei[s.Limits().LaneOf(amount)], s.FeeMark)
}

// ReadFeeMark completes the status of a block for a caller that pays or states fees. It makes a request only after a repair.
func (b Bridge) ReadFeeMark(ctx context.Context, status *Status, at common.Hash) error {
	if status.RepairedAt == 0 {
		return nil
	}
	fee, err := View(ctx, b.RPC, status.Contracts.Endpoint, at, Endpoint.PackFeeFor(common.Big1), Endpoint.UnpackFeeFor)
	if err == nil {
		status.FeeMark = fee.Mod(fee, big.NewInt(params.GWei)).Uint64()
	}
	return err
}
